//! Applies a delta to an export in a folder, in place.
//!
//! Everything is checked first. Then the index takes the name of a marker, so that the folder is no export while its files change.
//! Each later step can be repeated, so after a crash the same delta finishes the work, and no other is accepted.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use safetensors::SafeTensors;

use crate::checksum::Checksum;
use crate::index::{self, Delta, Export, INDEX, Index, List, Replacement, Slice, hash};
use crate::lists::Listed;
use crate::lock::Lock;
use crate::{Error, Progress, Result, Shipment};

/// Changed rows are read and written together if no more than this lies between them.
const GAP_BYTES: usize = 4 << 10;
/// The most rows that are read and written together.
const WINDOW_ROWS: usize = 1024;
/// How the name of the index begins while a delta is being applied.
const MARKER: &str = "applying-";

/// The changes to one slice.
struct Change<'a> {
    slice: &'a Slice,
    width: usize,
    /// The rows' positions in the slice. With none, it is all of them.
    positions: Option<Vec<usize>>,
    rows: &'a [u8],
}

struct Application<'a> {
    folder: &'a Path,
    shipment: &'a Shipment,
    delta: &'a Delta,
    /// As the folder has it, whose files may have other names than the delta knows.
    base: &'a Export,
    new: &'a Export,
    /// The file of the base in which each of its slices is, and where.
    old_places: HashMap<&'a Slice, (&'a str, u64)>,
}

/// Makes the export in `folder` the one that `delta` leads to. Says whether it was not that already.
pub fn apply(folder: &Path, delta: &str, progress: &Progress) -> Result<bool> {
    if folder.to_string_lossy().starts_with("s3:") {
        return Err(Error::Refused(
            "a delta is applied in place, so its base must be in a folder: copy that first".into(),
        ));
    }
    let shipment = Shipment::open(delta)?;
    let Index { export: new, delta: Some(delta), .. } = shipment.index() else {
        return Err(Error::Refused(format!("{} is a full export, and no delta", shipment.location())));
    };
    let directory = File::open(folder).map_err(|error| match error.kind() {
        ErrorKind::NotFound => Error::Refused(format!("there is no export at {}", folder.display())),
        _ => at(folder)(error),
    })?;
    let _lock = Lock::wait(folder)?;
    let sync_folder = || directory.sync_all().map_err(at(folder));
    let (index, marker) =
        (folder.join(INDEX), folder.join(format!("{MARKER}{}", hash(&shipment.index().encode()))));
    // An index beside a marker has been copied there since, with its files.
    let is_resumed = !index.try_exists().map_err(at(&index))?;
    let found = read_index(folder, if is_resumed { &marker } else { &index })?;
    // The marker is the base's index until the new one takes its place, whole.
    let is_applied = is_applied(folder, &found, new, &delta.base)?;
    if is_applied && !is_resumed {
        return Ok(false);
    }
    let application = Application::new(folder, &shipment, delta, (&found.export, new));
    let patches = || (0..delta.files.len()).collect();
    if !is_resumed {
        found.export.files.iter().try_for_each(|file| application.check_layout(file))?;
        progress.run(patches(), |position| application.check_patch(position))?;
        progress.run(application.new_lists(), |list| application.list_after(list).map(drop))?;
        // Rule: a file is taken for this delta's own work only if it was made under this marker.
        let entries =
            fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>).map_err(at(folder))?;
        let mut markers = entries.iter().filter(|it| it.file_name().to_string_lossy().starts_with(MARKER));
        markers.try_for_each(|it| remove(&it.path()))?;
        remove_files(folder, new, &found.export)?;
        sync_folder()?;
        fs::rename(&index, &marker).map_err(at(&index))?;
    }
    sync_folder()?;
    if !is_applied {
        progress.run(new.files.iter().filter(|it| !folder.join(&it.name).exists()).collect(), |file| {
            application.make_file(file)
        })?;
        let lacking = application.new_lists().into_iter().filter(|it| !folder.join(&it.name).exists());
        progress.run(lacking.collect(), |list| application.make_list(list))?;
        sync_folder()?;
        progress.run(patches(), |position| application.write_patch(position))?;
        remove_files(folder, &found.export, new)?;
        let (bytes, draft) =
            (application.index_after(&found)?.encode(), folder.join(format!("{INDEX}.draft")));
        let write = |mut file: File| file.write_all(&bytes).and_then(|()| file.sync_all());
        File::create(&draft)
            .and_then(write)
            .and_then(|()| fs::rename(&draft, &marker))
            .map_err(at(&draft))?;
    }
    fs::rename(&marker, &index).map_err(at(&index))?;
    sync_folder().map(|()| true)
}

fn read_index(folder: &Path, path: &Path) -> Result<Index> {
    let place = folder.display().to_string();
    let bytes = fs::read(path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => Error::Refused(format!(
            "{place} has no {INDEX}. It is no export, or an unfinished one, or another delta was interrupted there and must be applied again"
        )),
        _ => at(path)(error),
    })?;
    Index::decode(&bytes, &place)
}

/// Rule: a delta is applied only to an export of the very values that it was made from.
fn is_applied(
    folder: &Path,
    Index { export: found, delta, .. }: &Index,
    new: &Export,
    base: &Export,
) -> Result<bool> {
    let Export { workspace, checkpoint, .. } = found;
    let why = if delta.is_some() {
        "is a delta itself".into()
    } else if found.matches(base) {
        return Ok(found.matches(new) && *checkpoint == new.checkpoint);
    } else if found.matches(new) {
        return Ok(true);
    } else if found.has_digest_of(base) && found.step == base.step {
        "was exported with other variables, types or sizes of files".into()
    } else if (workspace, checkpoint) == (&base.workspace, &base.checkpoint) {
        "is from another workspace of that name".into()
    } else {
        format!("is of '{checkpoint}' in '{workspace}'")
    };
    let Export { workspace, checkpoint, .. } = base;
    Err(Error::Refused(format!(
        "the delta applies to the export of '{checkpoint}' in '{workspace}', and {} {why}",
        folder.display()
    )))
}

/// Removes the files of one export that the other has no name for.
fn remove_files(folder: &Path, export: &Export, other: &Export) -> Result<()> {
    let staying: HashSet<_> = other.file_names().collect();
    export.file_names().filter(|it| !staying.contains(it)).try_for_each(|it| remove(&folder.join(it)))
}

fn remove(path: &Path) -> Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
        .map_err(at(path))
}

fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    |error| Error::File(path.display().to_string(), error)
}

impl<'a> Application<'a> {
    fn new(
        folder: &'a Path,
        shipment: &'a Shipment,
        delta: &'a Delta,
        (base, new): (&'a Export, &'a Export),
    ) -> Self {
        let places_in = |file: &'a index::File| {
            file.slices
                .iter()
                .zip(base.place(file).starts)
                .map(|(slice, start)| (slice, (file.name.as_str(), start)))
        };
        Self {
            folder,
            shipment,
            delta,
            base,
            new,
            old_places: base.files.iter().flat_map(places_in).collect(),
        }
    }

    fn check_layout(&self, file: &index::File) -> Result<()> {
        let (path, places) = (self.folder.join(&file.name), self.base.place(file));
        // A file that could not be written later is found out now.
        let opened = File::options().read(true).write(true).open(&path).map_err(at(&path))?;
        let mut header = vec![0; places.header.len()];
        if opened.metadata().map_err(at(&path))?.len() != places.bytes
            || opened.read_exact_at(&mut header, 0).is_err()
            || header != places.header
        {
            return Err(Error::Damaged(format!("{} is not what was exported", path.display())));
        }
        Ok(())
    }

    /// Checks one file of the delta, and that the base has the very rows that it replaces.
    fn check_patch(&self, position: usize) -> Result<()> {
        let (bytes, patch) = (self.shipment.read(position)?, &self.delta.files[position]);
        for change in self.changes(position, &bytes)? {
            let Some(positions) = &change.positions else { continue };
            let (path, start) = self.old_place(change.slice)?;
            let file = File::open(&path).map_err(at(&path))?;
            let (mut ids, mut found) =
                (positions.iter().map(|at| change.slice.rows.start + at), Checksum::default());
            let add = |row: &mut [u8], _: &[u8]| found.add(ids.next().expect("each row has one"), row);
            change.each_window(&file, start, false, add).map_err(at(&path))?;
            if patch.replacements.get(&change.slice.variable).and_then(|it| it.old) != Some(found) {
                return Err(Error::Refused(format!(
                    "{} does not have the rows that {} replaces. It has been altered since it was exported, or the older \
                     checkpoint is damaged in the store: export the newer one in full",
                    self.folder.display(),
                    patch.name
                )));
            }
        }
        Ok(())
    }

    /// The index of the new export. Its checksums follow from the base's and the delta's, and not from the files, so damage to a row
    /// that the delta leaves alone is still found by whoever reads it.
    fn index_after(&self, base: &Index) -> Result<Index> {
        let slices = base.export.files.iter().flat_map(|file| &file.slices);
        let before: HashMap<_, _> = slices.zip(base.checksums.iter().flatten().copied()).collect();
        let patches: HashMap<_, _> =
            self.delta.files.iter().map(|it| (it.target, &it.replacements)).collect();
        let after = |target, slice: &Slice| match patches.get(&target).and_then(|it| it.get(&slice.variable))
        {
            None => before.get(slice).copied(),
            Some(&Replacement { old: None, new }) => Some(new),
            Some(&Replacement { old: Some(old), new }) => before.get(slice).map(|it| it.replacing(old, new)),
        };
        let of_file =
            |(target, file): (usize, &index::File)| file.slices.iter().map(|it| after(target, it)).collect();
        let checksums: Option<_> = self.new.files.iter().enumerate().map(of_file).collect();
        Ok(self.shipment.index().applied(checksums.ok_or_else(|| self.contradiction())?))
    }

    fn contradiction(&self) -> Error {
        Error::Damaged(format!("{}/{INDEX} contradicts itself", self.shipment.location()))
    }

    /// Makes a file that the base lacks, with the slices that the base has elsewhere.
    fn make_file(&self, file: &index::File) -> Result<()> {
        let (places, path, draft) = (
            self.new.place(file),
            self.folder.join(&file.name),
            self.folder.join(format!("{}.draft", file.name)),
        );
        let mut target = File::create(&draft).map_err(at(&draft))?;
        target.write_all(&places.header).and_then(|()| target.set_len(places.bytes)).map_err(at(&draft))?;
        for (slice, start) in file.slices.iter().zip(places.starts) {
            let variable = &self.new.variables[&slice.variable];
            if self.base.variables.get(&slice.variable) == Some(variable) {
                let (old_path, old_start) = self.old_place(slice)?;
                let mut source = File::open(&old_path).map_err(at(&old_path))?;
                source
                    .seek(SeekFrom::Start(old_start))
                    .and(target.seek(SeekFrom::Start(start)))
                    .map_err(at(&draft))?;
                io::copy(&mut source.take((slice.rows.len() * variable.row_bytes()) as u64), &mut target)
                    .map_err(at(&draft))?;
            }
        }
        target.sync_all().and_then(|()| fs::rename(&draft, &path)).map_err(at(&path))
    }

    /// Those of the new export that the base lacks.
    fn new_lists(&self) -> Vec<&'a List> {
        let old: HashSet<_> = self.base.lists.iter().map(|it| &it.name).collect();
        self.new.lists.iter().filter(|it| !old.contains(&it.name)).collect()
    }

    /// The bytes of one of them, once they have been checked.
    fn list_after(&self, list: &List) -> Result<Vec<u8>> {
        let variable = &self.new.variables[&list.slice.variable];
        let change = self.delta.lists.iter().enumerate().find(|(_, it)| it.slice == list.slice);
        let changes = change.map_or(Ok(Listed::default()), |(position, change)| {
            let bytes = self.shipment.read(self.delta.files.len() + position)?;
            Listed::decode(change, variable, &bytes).ok_or_else(|| self.contradiction())
        })?;
        let is_replaced = change.is_some_and(|(_, it)| it.replaces);
        let base = self.base.lists.iter().find(|it| it.slice == list.slice && !is_replaced);
        let before = base.map_or(Ok(Listed::default()), |base| {
            let path = self.folder.join(&base.name);
            Listed::decode(base, variable, &fs::read(&path).map_err(at(&path))?)
                .ok_or_else(|| Error::Damaged(format!("{} is not what was exported", path.display())))
        })?;
        let after = before.under(&changes).encode(&list.slice, variable);
        after.filter(|(made, _)| made.checksum == list.checksum).map(|(_, bytes)| bytes).ok_or_else(|| {
            Error::Refused(format!(
                "{} does not have the rows that the delta builds on: export the newer checkpoint in full",
                self.folder.display()
            ))
        })
    }

    fn make_list(&self, list: &List) -> Result<()> {
        let (bytes, draft) = (self.list_after(list)?, self.folder.join(format!("{}.draft", list.name)));
        let write = |mut file: File| file.write_all(&bytes).and_then(|()| file.sync_all());
        File::create(&draft)
            .and_then(write)
            .and_then(|()| fs::rename(&draft, self.folder.join(&list.name)))
            .map_err(at(&draft))
    }

    fn write_patch(&self, position: usize) -> Result<()> {
        let (bytes, target) =
            (self.shipment.read(position)?, &self.new.files[self.delta.files[position].target]);
        let (path, starts) = (
            self.folder.join(&target.name),
            HashMap::<_, _>::from_iter(target.slices.iter().zip(self.new.place(target).starts)),
        );
        let file = File::options().read(true).write(true).open(&path).map_err(at(&path))?;
        for change in self.changes(position, &bytes)? {
            let written = match change.positions {
                Some(_) => change.each_window(&file, starts[change.slice], true, <[u8]>::copy_from_slice),
                None => file.write_all_at(change.rows, starts[change.slice]),
            };
            written.map_err(at(&path))?;
        }
        file.sync_data().map_err(at(&path))
    }

    fn changes<'b>(&'b self, position: usize, bytes: &'b [u8]) -> Result<Vec<Change<'b>>> {
        let patch = &self.delta.files[position];
        let misfit =
            || Error::Damaged(format!("{}/{} does not fit its index", self.shipment.location(), patch.name));
        let (tensors, mut changes) = (SafeTensors::deserialize(bytes).map_err(|_| misfit())?, Vec::new());
        for slice in &self.new.files[patch.target].slices {
            let tensor =
                |kind| tensors.tensor(&format!("{}.{kind}", slice.variable)).ok().map(|it| it.data());
            let Some(rows) = tensor("rows") else { continue };
            let position_of =
                |id: &[u8; 8]| (i64::from_le_bytes(*id) as usize).wrapping_sub(slice.rows.start);
            let positions: Option<Vec<_>> =
                tensor("ids").map(|ids| ids.as_chunks().0.iter().map(position_of).collect());
            let width = self.new.variables[&slice.variable].row_bytes();
            let are_in_order =
                |all: &Vec<usize>| all.is_sorted_by(|a, b| a < b) && all.last() < Some(&slice.rows.len());
            if rows.len() != width * positions.as_ref().map_or(slice.rows.len(), Vec::len)
                || !positions.as_ref().is_none_or(are_in_order)
            {
                return Err(misfit());
            }
            changes.push(Change { slice, width, positions, rows });
        }
        Ok(changes)
    }

    fn old_place(&self, slice: &Slice) -> Result<(PathBuf, u64)> {
        let place = self.old_places.get(slice).ok_or_else(|| self.contradiction());
        place.map(|&(name, start)| (self.folder.join(name), start))
    }
}

impl Change<'_> {
    /// Shows `visit` each listed row as the file has it, and its new value. What it makes of the former may be written back.
    fn each_window(
        &self,
        file: &File,
        start: u64,
        writes: bool,
        mut visit: impl FnMut(&mut [u8], &[u8]),
    ) -> io::Result<()> {
        let (width, positions) = (self.width, self.positions.as_deref().unwrap_or_default());
        let (mut new_rows, mut window) = (self.rows.chunks_exact(width.max(1)), Vec::new());
        for near in positions
            .chunk_by(|one, next| (next - one - 1) * width <= GAP_BYTES)
            .flat_map(|it| it.chunks(WINDOW_ROWS))
        {
            let offset = start + (near[0] * width) as u64;
            window.resize((near[near.len() - 1] + 1 - near[0]) * width, 0);
            if !writes || window.len() != near.len() * width {
                file.read_exact_at(&mut window, offset)?;
            }
            near.iter()
                .zip(&mut new_rows)
                .for_each(|(at, new)| visit(&mut window[(at - near[0]) * width..][..width], new));
            if writes {
                file.write_all_at(&window, offset)?;
            }
        }
        Ok(())
    }
}
