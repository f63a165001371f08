//! A checkpoint as one plain safetensors file. Several threads each make a stretch of it in memory, and write that once, past the page cache.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use serde_json::json;
use stepwise_checkpoint::{BLOCK_BYTES, Selection, Store, read_manifest};
use stepwise_ledger::catalog::SavedVariable;
use stepwise_protocol::client::Checkpoint;
use stepwise_tensor::{DType, Tensor};

use crate::file::{NOTES, header};
use crate::rows::{Parts, Reader, Stack};
use crate::work::{Progress, runtime};
use crate::{DirectFile, Error, Precision, Result, retired};

/// An export to one file is made and written in stretches of this size.
const STRETCH_BYTES: usize = 16 << 20;

/// Some bytes of the file, and the rows that have any of them, each with the place of its first.
struct Stretch<'a> {
    bytes: Range<usize>,
    stacks: Vec<(usize, Stack<'a>)>,
}

/// Writes the checkpoint with this id or name, or else the one last saved or restored. The file appears only once it is whole and durable.
/// Gives the checkpoint, and the size of the variables.
pub fn export_file(
    (store, workspace): (&str, &str),
    checkpoint: Option<&str>,
    selection: &Selection,
    path: &Path,
    progress: &Progress,
) -> Result<(Checkpoint, u64)> {
    let runtime = runtime()?;
    let store = runtime.block_on(Store::open(store)?.as_borne_out())?;
    let metadata = runtime.block_on(read_manifest(&store, workspace))?;
    let refusal =
        |why| Error::Refused(format!("cannot export '{workspace}' from {}: it {why}", store.location()));
    let state = metadata.choose_checkpoint(checkpoint).map_err(refusal)?;
    selection.check(state)?;
    let (checkpoint, mut variables) = (metadata.summary_of(state), selection.of(state));
    if variables.iter().any(|saved| saved.declaration.variable.name == NOTES) {
        return Err(Error::Refused(format!("safetensors reserves the name '{NOTES}'")));
    }
    // The format allows no gaps, so this is how every tensor comes to be aligned.
    variables.sort_by_key(|saved| Reverse(saved.declaration.variable.dtype.size()));
    let (header, reader) = (padded_header(&checkpoint, &variables), Reader::new(&store, &runtime));
    let bytes: u64 = variables.iter().map(|saved| saved.declaration.dense_bytes()).sum();
    let (failure, length) =
        (|error| Error::File(path.display().to_string(), error), header.len() as u64 + bytes);

    let draft =
        PathBuf::from(format!("{}.{:016x}.unfinished", path.display(), RandomState::new().hash_one(path)));
    let write = || {
        let file = begin(path, &draft, &header, length).map_err(failure)?;
        let write_stretch = |Stretch { bytes, stacks }: Stretch| {
            let mut room = Tensor::private(DType::Bool, &[STRETCH_BYTES])
                .map_err(|error| failure(io::Error::other(error)))?;
            let zeros = &mut room.bytes_mut()[..bytes.len()];
            for (place, stack) in stacks {
                let zeros = &mut zeros[place.saturating_sub(bytes.start)..];
                reader.fill(&stack, bytes.start.saturating_sub(place), zeros)?;
            }
            file.write_at(zeros, header.len() + bytes.start).map_err(failure)
        };
        progress.run(stretches(&variables), write_stretch)?;
        file.finish().map_err(failure)?;
        fs::rename(&draft, path).and_then(|()| sync_folder_of(path)).map_err(failure)
    };
    let written = write().inspect_err(|_| _ = fs::remove_file(&draft));
    written.map_err(|error| retired::explain(error, (&store, &runtime), workspace, [&**state]))?;
    Ok((checkpoint, bytes))
}

fn begin(path: &Path, draft: &Path, header: &[u8], length: u64) -> io::Result<DirectFile> {
    // Whoever opened the draft before it had the old file's mode could go on reading it.
    let mode = if path.exists() { 0o600 } else { 0o666 };
    let file = File::options().write(true).create_new(true).mode(mode).open(draft)?;
    // A file that was kept from other users must stay so. Some file systems have no modes.
    let _ = copy_access(path, &file);
    let file = DirectFile::new(file, length as usize);
    file.write_at(header, 0).map(|()| file)
}

fn padded_header(Checkpoint { id, step, .. }: &Checkpoint, variables: &[&SavedVariable]) -> Vec<u8> {
    let variables = variables.iter().map(|saved| &saved.declaration.variable);
    let tensors =
        variables.map(|it| (it.name.clone(), Precision::Float32.type_of(it.dtype), it.shape.clone()));
    let mut header = header(tensors, json!({"checkpoint": id, "step": step.to_string()}));
    header.resize(header.len().next_multiple_of(BLOCK_BYTES), b' ');
    let (length, text) = header.split_at_mut(size_of::<u64>());
    length.copy_from_slice(&(text.len() as u64).to_le_bytes());
    header
}

/// Places are counted from the end of the header.
fn stretches<'a>(variables: &[&'a SavedVariable]) -> Vec<Stretch<'a>> {
    let (mut stretches, mut parts, mut at) = (Vec::<Stretch>::new(), Parts::default(), 0);
    for saved in variables {
        let (start, width) = (at, saved.declaration.row_bytes() as usize);
        let end = start + saved.declaration.dense_bytes() as usize;
        while at < end {
            stretches.extend(
                at.is_multiple_of(STRETCH_BYTES).then(|| Stretch { bytes: at..at, stacks: Vec::new() }),
            );
            let stretch = stretches.last_mut().expect("the first begins at zero");
            let first = (at - start) / width;
            at = end.min(stretch.bytes.start + STRETCH_BYTES);
            stretch.bytes.end = at;
            stretch
                .stacks
                .push((start + first * width, parts.stack(saved, first..(at - start).div_ceil(width))));
        }
    }
    stretches
}

/// Makes a rename durable, unless the user may write to the folder and not read it.
fn sync_folder_of(path: &Path) -> io::Result<()> {
    match File::open(path.with_file_name(".")) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        folder => folder?.sync_all(),
    }
}

/// Gives a file the old one's group, mode and access list. Any other group gets no more than everybody does.
fn copy_access(path: &Path, file: &File) -> io::Result<()> {
    const ACCESS_LIST: &str = "system.posix_acl_access";
    const MOST_ATTRIBUTE_BYTES: usize = 64 << 10;
    let (old, mut entries) = (fs::metadata(path)?, vec![0; MOST_ATTRIBUTE_BYTES]);
    let _ = fremovexattr(file, ACCESS_LIST);
    let _ = fchown(file, None, Some(old.gid()));
    let is_same_group = file.metadata()?.gid() == old.gid();
    if is_same_group && let Ok(length) = getxattr(path, ACCESS_LIST, &mut entries[..]) {
        // With such a list, the mode's bits for the group are only a bound on its entries.
        fsetxattr(file, ACCESS_LIST, &entries[..length], XattrFlags::empty())?;
    }
    let allowed = if is_same_group { !0 } else { !0o070 | (old.mode() << 3) };
    file.set_permissions(fs::Permissions::from_mode(old.mode() & allowed))
}
