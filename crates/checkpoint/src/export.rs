//! A checkpoint as one plain safetensors file, made from the store alone and a few parts at a time.

use std::cmp::Reverse;
use std::fs::{
    File, {self},
};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use futures_util::{StreamExt, stream};
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use serde_json::json;
use stepwise_graph::Variable;
use stepwise_ledger::format::decode_manifest;
use stepwise_ledger::saved;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::Checkpoint;
use stepwise_protocol::control::{Recipe, Source};
use stepwise_protocol::{Piece, Rows};

use crate::direct::BLOCK_BYTES;
use crate::format::Entry;
use crate::{Result, Selection, Store, StoreError};

/// How many parts an export reads from the store at once.
const PARTS_IN_FLIGHT: usize = 4;
/// An export makes the rows that were never saved from their initializer, in slices of about this size.
const INITIALIZED_BYTES: usize = 4 << 20;
/// An increment's rows that lie within this much of the file are put in by one read and one write.
const WINDOW_BYTES: usize = 64 << 10;

/// A checkpoint that has been found, and the variables of it that are wanted.
pub struct Export {
    store: Store,
    checkpoint: Checkpoint,
    variables: Vec<(Variable, Recipe)>,
}

/// Where one variable goes in the file.
struct Target<'a> {
    file: &'a File,
    variable: &'a Variable,
    start: usize,
}

fn row_bytes(variable: &Variable) -> usize {
    variable.row_shape().iter().product::<usize>() * variable.dtype.size()
}

fn bytes(variable: &Variable) -> usize {
    variable.sharding().rows * row_bytes(variable)
}

/// Makes a rename durable, unless the user may write to the folder and not read it.
fn sync_folder_of(path: &Path) -> io::Result<()> {
    match File::open(path.with_file_name(".")) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        folder => folder?.sync_all(),
    }
}

fn refusal(store: &Store, workspace: &str, why: &str) -> StoreError {
    StoreError::Invalid(format!("cannot export '{workspace}' from {}: {why}", store.location()))
}

/// A workspace as its newest manifest has it. The store must be [in its present life](Store::as_shown).
pub async fn read_manifest(store: &Store, workspace: &str) -> Result<Metadata> {
    let mut gone = None;
    // A running cluster may replace the manifest between the listing and the reading.
    let manifest = loop {
        let names = store.list(&saved::manifests_prefix(workspace)).await?;
        let newest = saved::newest_manifest(&names).filter(|&name| Some(name) != gone.as_ref());
        let name = newest.ok_or_else(|| refusal(store, workspace, "there is no such workspace"))?;
        match store.get(name).await? {
            Some(manifest) => break manifest,
            None => gone = Some(name.clone()),
        }
    };
    decode_manifest(&manifest)
        .map_err(|flaw| refusal(store, workspace, &format!("its manifest is damaged: {flaw}")))
}

impl Export {
    /// Finds a workspace's checkpoint: the one with this id or name, or else the one last saved or restored.
    pub async fn find(
        store: Store,
        workspace: &str,
        id: Option<&str>,
        selection: &Selection,
    ) -> Result<Self> {
        let store = store.as_shown().await?;
        let metadata = read_manifest(&store, workspace).await?;
        let state =
            metadata.choose_checkpoint(id).map_err(|why| refusal(&store, workspace, &format!("it {why}")))?;
        selection.check(state)?;
        let variables = selection.of(state).into_iter().map(|saved| {
            (saved.declaration.variable.clone(), saved.declaration.recipe_for_rows(Some(saved), saved.rows()))
        });
        let mut variables: Vec<_> = variables.collect();
        // The format allows no gaps, so this is how every tensor comes to be aligned.
        variables.sort_by_key(|(variable, _)| Reverse(variable.dtype.size()));
        Ok(Self { store, checkpoint: metadata.summary_of(state), variables })
    }

    /// Which checkpoint it is.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// The size of the variables.
    pub fn bytes(&self) -> u64 {
        self.variables.iter().map(|(variable, _)| bytes(variable) as u64).sum()
    }

    /// Writes the file, which appears only once it is whole and durable. `progress` is told the size of each
    /// stretch of rows as it is first written. It blocks its thread while it writes.
    pub async fn write(&self, path: &Path, progress: impl Fn(u64)) -> Result<()> {
        let draft = PathBuf::from(format!("{}.{}.unfinished", path.display(), std::process::id()));
        let write = async {
            // Whoever opened the draft before it had the old file's mode could go on reading it.
            let mode = if path.exists() { 0o600 } else { 0o666 };
            let file = File::options().read(true).write(true).create_new(true).mode(mode).open(&draft)?;
            // A file that was kept from other users must stay so. Some file systems have no modes.
            let _ = copy_access(path, &file);
            self.fill(&file, &progress).await?;
            file.sync_all()?;
            fs::rename(&draft, path)?;
            sync_folder_of(path)
        };
        write.await.map_err(|error| {
            let _ = fs::remove_file(&draft);
            error.downcast().unwrap_or_else(|error| StoreError::Unavailable {
                place: path.display().to_string(),
                reason: error.to_string(),
            })
        })
    }

    async fn fill(&self, file: &File, progress: &impl Fn(u64)) -> io::Result<()> {
        let header = self.header()?;
        file.write_all_at(&header, 0)?;
        let mut start = header.len();
        for (variable, Recipe { source, implicit, saved, .. }) in &self.variables {
            let target = Target { file, variable, start };
            let mut told = 0;
            let mut tell = |written: u64| {
                let news = written.min(bytes(variable) as u64 - told);
                told += news;
                progress(news);
            };
            file.set_len((start + bytes(variable)) as u64)?;
            let Source { init, parts: first_parts } = source;
            // The file starts out as zeros.
            let unfilled = if init.is_zero() && !first_parts.is_empty() { &[] } else { &implicit[..] };
            let count = INITIALIZED_BYTES.div_ceil(row_bytes(variable).max(1));
            let slices = unfilled
                .iter()
                .flat_map(|rows| rows.clone().step_by(count).map(|first| first..rows.end.min(first + count)));
            for rows in slices {
                let values =
                    init.rows(variable.dtype, &variable.shape, rows.clone()).map_err(io::Error::other)?;
                tell(target.lay(&Piece { rows: Rows::Range(rows), values })?);
            }
            let parts = stream::iter(first_parts.iter().chain(saved));
            let mut pieces = parts.map(|part| self.store.read_part(part)).buffered(PARTS_IN_FLIGHT);
            while let Some(piece) = pieces.next().await {
                tell(target.lay(&piece.map_err(io::Error::other)?)?);
            }
            start += bytes(variable);
        }
        Ok(())
    }

    fn header(&self) -> io::Result<Vec<u8>> {
        let Checkpoint { id, step, .. } = self.checkpoint();
        let mut header = json!({"__metadata__": {"checkpoint": id, "step": step.to_string()}});
        let mut start = 0;
        for (variable, _) in &self.variables {
            if header.get(&variable.name).is_some() {
                return Err(io::Error::other(format!("safetensors reserves the name '{}'", variable.name)));
            }
            let span = start..start + bytes(variable);
            start = span.end;
            header[&variable.name] = json!(Entry::new(variable.dtype, &variable.shape, span));
        }
        let mut text = header.to_string().into_bytes();
        text.resize((size_of::<u64>() + text.len()).next_multiple_of(BLOCK_BYTES) - size_of::<u64>(), b' ');
        Ok([&(text.len() as u64).to_le_bytes()[..], &text].concat())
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

impl Target<'_> {
    /// Gives the bytes written, unless they only replace others.
    fn lay(&self, Piece { rows, values }: &Piece) -> io::Result<u64> {
        let width = row_bytes(self.variable);
        let offset = |row: usize| (self.start + row * width) as u64;
        let end = match rows {
            Rows::Range(range) => range.end,
            Rows::Listed(ids) => ids.values::<i64>().last().map_or(0, |&last| last as usize + 1),
        };
        if (values.dtype(), values.row_shape()) != (self.variable.dtype, self.variable.row_shape())
            || end > self.variable.sharding().rows
        {
            return Err(io::Error::other(format!("a part of '{}' does not fit it", self.variable.name)));
        }
        let ids = match rows {
            Rows::Listed(ids) => ids.values::<i64>(),
            Rows::Range(range) => {
                self.file.write_all_at(values.bytes(), offset(range.start))?;
                return Ok(values.bytes().len() as u64);
            }
        };
        let (mut changed, mut window) = (values.bytes().chunks_exact(width.max(1)), Vec::new());
        let window_of = |id: i64| id as usize * width / WINDOW_BYTES;
        for near in ids.chunk_by(|&one, &other| window_of(one) == window_of(other)) {
            let (first, last) = (near[0] as usize, near[near.len() - 1] as usize);
            window.resize((last + 1 - first) * width, 0);
            self.file.read_exact_at(&mut window, offset(first))?;
            for (&id, row) in near.iter().zip(&mut changed) {
                window[(id as usize - first) * width..][..width].copy_from_slice(row);
            }
            self.file.write_all_at(&window, offset(first))?;
        }
        Ok(0)
    }
}
