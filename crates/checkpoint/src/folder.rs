//! A store in a folder, on one box or a shared file system. Everything here blocks.
//!
//! Rule: each operation holds the folder open, and reaches both its files and the identity through that handle. By path, it could
//! meet another folder that had taken the store's place for just that moment.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use rustix::fs::OFlags;
use rustix::io::Errno;
use stepwise_ledger::manifest::{FENCES, MANIFESTS, PART_DRAFT, RECORD_DRAFT};
use stepwise_protocol::StoreIdentity;

use crate::error::Away;
use crate::object::{Created, Fetched, MAX_RECORD_BYTES, Mode, Room, buffer};
use crate::stride::Disk;
use crate::watchdog::{Watchdog, note_progress};
use crate::{direct, identity};

/// How often a swap is tried, while others that are made at the same time call it off.
const MOST_SWAPS: usize = 8;

pub(crate) struct Folder {
    root: PathBuf,
    pub watchdog: Watchdog,
    disk: Disk,
    /// The name of a part whose folders have all been synced.
    anchor: Mutex<Option<PathBuf>>,
    /// The device and the inode of the folder that has all its records, and the last manifest or fence that it created there.
    last_record: Mutex<Option<((u64, u64), String)>>,
}

/// The folder that was in the store's place when an operation began.
pub(crate) struct Held<'a> {
    folder: &'a Folder,
    /// This leads to it through the handle, wherever it has been moved to.
    root: PathBuf,
    handle: File,
    /// The identity that it must show.
    identity: Option<StoreIdentity>,
}

impl Folder {
    pub fn new(root: PathBuf) -> Self {
        let (watchdog, disk, anchor, last_record) = Default::default();
        Self { root, watchdog, disk, anchor, last_record }
    }

    pub fn make_root(&self) -> io::Result<()> {
        fs::create_dir_all(&self.root)?;
        // A folder that we may not open is not one that we made.
        let mut folders = self.root.ancestors().filter_map(|folder| File::open(folder).ok());
        folders.try_for_each(|folder| ignoring(folder.sync_all(), ErrorKind::InvalidInput))
    }

    pub fn hold(&self, identity: Option<StoreIdentity>) -> io::Result<Held<'_>> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let handle = match rustix::fs::open(&self.root, flags, rustix::fs::Mode::empty()) {
            Err(Errno::NOENT | Errno::NOTDIR) => return Err(io::Error::other(Away::NoFolder)),
            handle => File::from(handle?),
        };
        let link = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
        // A process that has no `/proc` can only go by the path.
        let root = if link.is_symlink() { link } else { self.root.clone() };
        Ok(Held { folder: self, root, handle, identity })
    }
}

impl Held<'_> {
    /// A folder that has been moved aside still shows the identity. But it may be half removed, and nobody will look for a file there.
    fn require_root(&self) -> io::Result<()> {
        match (self.handle.metadata(), fs::metadata(&self.folder.root)) {
            (Ok(held), Ok(in_place)) if (held.dev(), held.ino()) == (in_place.dev(), in_place.ino()) => {
                Ok(())
            }
            _ => Err(io::Error::other(Away::NoFolder)),
        }
    }

    pub fn require_identity(&self) -> io::Result<()> {
        let Some(expected) = self.identity else { return Ok(()) };
        let shown = self.fetch(identity::NAME, 0..=MAX_RECORD_BYTES, &Room::Memory)?;
        let contents = if let Fetched::Whole(contents) = &shown { Some(contents.bytes()) } else { None };
        identity::mismatch(expected, contents)
            .map_or(Ok(()), |why| Err(io::Error::other(Away::OtherStore(why))))
    }

    pub fn put(&self, name: &str, head: &[u8], body: &[u8], mode: Mode) -> io::Result<Created> {
        let path = self.root.join(name);
        let (file, draft) = self.start_draft(name, mode, || self.require_identity())?;
        let written =
            direct::write(&file, head, body, self.folder.disk.stride()).and_then(|()| file.sync_all());
        let published = written.and_then(|()| match mode {
            Mode::Replace => fs::rename(&draft, &path),
            Mode::IfAbsent => fs::hard_link(&draft, &path),
        });
        // Gone already after a rename, and harmless if it stays.
        let _ = fs::remove_file(&draft);
        let outcome = match published {
            Ok(()) => Created::New,
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Created::AlreadyThere,
            Err(error) => return Err(error),
        };
        self.sync_folders(Path::new(name), mode)?;
        // A leader creates a fence only in a store that it has found not to have gone back.
        if matches!(mode, Mode::IfAbsent)
            && (name.starts_with(FENCES) || name.starts_with(MANIFESTS) && self.has_last_record()?)
        {
            *self.folder.last_record.lock().unwrap_or_else(PoisonError::into_inner) =
                Some((self.inode()?, name.into()));
        }
        Ok(outcome)
    }

    /// Whether it is the folder that has been written to, or a copy of that which is no older.
    fn has_last_record(&self) -> io::Result<bool> {
        let last = self.folder.last_record.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let Some((inode, name)) = last else { return Ok(true) };
        Ok(inode == self.inode()? || self.root.join(name).try_exists()?)
    }

    fn inode(&self) -> io::Result<(u64, u64)> {
        self.handle.metadata().map(|it| (it.dev(), it.ino()))
    }

    /// Replaces a file at the root if it has the `old` contents, and says whether it then has the `new`.
    ///
    /// A writer makes its draft, deletes all others, and only then compares and renames. So of two that overlap, one loses its draft or
    /// sees the other's contents. Unlike a lock, that lets nobody wait for a process that is paused.
    pub fn swap(&self, name: &str, old: &[u8], new: &[u8]) -> io::Result<bool> {
        let path = self.root.join(name);
        let attempt = |file: File, draft: &Path| {
            file.write_all_at(new, 0).and_then(|()| file.sync_all())?;
            let drafts = self.list(&format!("{name}."))?.into_iter().filter(|it| it.ends_with(PART_DRAFT));
            for other in drafts.map(|it| self.root.join(it)).filter(|it| it != draft) {
                ignoring(fs::remove_file(other), ErrorKind::NotFound)?;
            }
            match fs::read(&path)? {
                found if found == old => fs::rename(draft, &path).map(|()| true),
                found => Ok(found == new),
            }
        };
        for _ in 0..MOST_SWAPS {
            let (file, draft) = self.start_draft(name, Mode::Replace, || self.require_identity())?;
            let outcome = attempt(file, &draft);
            let _ = fs::remove_file(&draft);
            if !outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
                return self.sync_folders(Path::new(name), Mode::IfAbsent).and(outcome);
            }
        }
        Ok(false)
    }

    /// No other file is ever given the new name, so if that is taken, it is by an earlier try.
    pub fn link(&self, from: &str, to: &str) -> io::Result<()> {
        // The draft keeps the new folder from being removed.
        let (_, draft) = self.start_draft(to, Mode::Replace, || self.require_identity())?;
        let linked = fs::hard_link(self.root.join(from), self.root.join(to));
        let _ = fs::remove_file(&draft);
        ignoring(linked, ErrorKind::AlreadyExists)?;
        File::open(self.root.join(to))?.sync_all()?;
        self.sync_folders(Path::new(to), Mode::Replace)
    }

    /// Syncs every level, since whoever made a folder or won a race may die before syncing it. But each sync flushes
    /// the disk, and a save puts many parts in one folder. Only empty folders are removed, so while an earlier part is
    /// still there, the levels above are those that were synced for it. It fails if the store has left its place meanwhile.
    fn sync_folders(&self, name: &Path, mode: Mode) -> io::Result<()> {
        let anchor = || self.folder.anchor.lock().unwrap_or_else(PoisonError::into_inner);
        let sibling = anchor().clone().filter(|part| part != name && part.parent() == name.parent());
        let levels = if sibling.is_some_and(|part| self.root.join(part).exists()) { 1 } else { usize::MAX };
        for folder in self.folders_above(&self.root.join(name)).chain([self.root.as_path()]).take(levels) {
            note_progress();
            File::open(folder)?.sync_all()?;
        }
        if matches!(mode, Mode::Replace) {
            *anchor() = Some(name.into());
        }
        self.require_root()
    }

    /// It takes the draft back if the store fails a `look` once that is made, as one does that is being emptied.
    fn start_draft(
        &self,
        name: &str,
        mode: Mode,
        look: impl Fn() -> io::Result<()>,
    ) -> io::Result<(File, PathBuf)> {
        let ending = match mode {
            Mode::Replace => PART_DRAFT,
            Mode::IfAbsent => RECORD_DRAFT,
        };
        let draft = self.root.join(format!("{name}.{:016x}{ending}", RandomState::new().hash_one(name)));
        let attempt = || {
            self.require_root()?;
            look()?;
            fs::create_dir_all(draft.parent().expect("it is under the root"))?;
            File::create_new(&draft)
        };
        // A delete may remove a folder between our making it and using it.
        let file = attempt().or_else(|_| attempt()).or_else(|_| attempt())?;
        if let Err(error) = look() {
            if fs::remove_file(&draft).is_ok() {
                let _ = self.folders_above(&draft).try_for_each(fs::remove_dir);
            }
            return Err(error);
        }
        Ok((file, draft))
    }

    /// Rule: a file is believed to be missing only once its folders have been opened. Until then an NFS client may answer from memory.
    fn look_up<T>(&self, name: &str, look: impl Fn(PathBuf) -> io::Result<T>) -> io::Result<T> {
        let path = self.root.join(name);
        match look(path.clone()) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let folders: Vec<_> = self.folders_above(&path).chain([self.root.as_path()]).collect();
                folders.into_iter().rev().for_each(|folder| drop(fs::read_dir(folder)));
                look(path)
            }
            found => found,
        }
    }

    pub fn fetch(
        &self,
        name: &str,
        sizes: std::ops::RangeInclusive<u64>,
        room: &Room,
    ) -> io::Result<Fetched> {
        let file = match self.look_up(name, File::open) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return self.require_root().map(|()| Fetched::Missing);
            }
            opened => opened?,
        };
        let size = file.metadata()?.len();
        if !sizes.contains(&size) {
            return Ok(Fetched::WrongSize(size));
        }
        let mut contents = buffer(size, room)?;
        direct::read(&file, contents.bytes_mut())?;
        Ok(Fetched::Whole(contents))
    }

    pub fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        let size = match self.look_up(name, fs::metadata) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            found => Some(found?.len()),
        };
        self.require_root().and_then(|()| self.require_identity()).map(|()| size)
    }

    pub fn read_ranges(&self, name: &str, ranges: &[std::ops::Range<u64>]) -> io::Result<Vec<u8>> {
        direct::read_ranges(&File::open(self.root.join(name))?, ranges)
    }

    pub fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        let mut folders = vec![prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)].to_string()];
        while let Some(folder) = folders.pop() {
            let entries = match fs::read_dir(self.root.join(&folder)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                entries => entries?,
            };
            for entry in entries {
                let entry = entry?;
                note_progress();
                let name = format!("{folder}{}", entry.file_name().to_string_lossy());
                match (name.starts_with(prefix), entry.file_type()?.is_dir()) {
                    (true, true) => folders.push(name + "/"),
                    (true, false) => names.push(name),
                    _ => {}
                }
            }
        }
        self.require_root().and_then(|()| self.require_identity()).map(|()| names)
    }

    pub fn list_folders(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.root.join(folder)) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            entries => Some(entries?),
        };
        let mut names = Vec::new();
        for entry in entries.into_iter().flatten() {
            let entry = entry?;
            note_progress();
            if entry.file_type()?.is_dir() {
                names.push(format!("{folder}{}/", entry.file_name().to_string_lossy()));
            }
        }
        self.require_root().and_then(|()| self.require_identity()).map(|()| names)
    }

    /// Durable, so that a manifest cannot come back after its parts are gone.
    ///
    /// Rule: a file is garbage only beside the record that has made it so. A backup that is moved into the store's place shows the same
    /// identity, and may be the only one. So nothing is deleted in a folder that lacks the last record.
    pub fn delete(&self, name: &str) -> io::Result<()> {
        self.require_identity()?;
        if !self.has_last_record()? {
            let why = "another folder has taken its place, and lacks the last record that was written there";
            return Err(io::Error::other(Away::OtherStore(why.into())));
        }
        let path = self.root.join(name);
        ignoring(fs::remove_file(&path), ErrorKind::NotFound)?;
        let gone = |folder| ignoring(fs::remove_dir(folder), ErrorKind::NotFound).is_ok();
        let kept = self.folders_above(&path).find(|&folder| !gone(folder)).unwrap_or(&self.root);
        ignoring(File::open(kept).and_then(|folder| folder.sync_all()), ErrorKind::NotFound)
    }

    /// The folders between a file and the root, innermost first.
    fn folders_above<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = &'a Path> {
        path.ancestors().skip(1).take_while(|&folder| folder != self.root)
    }
}

fn ignoring(outcome: io::Result<()>, harmless: ErrorKind) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == harmless { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const MANIFEST: &str = "manifests/night/1";
    const OURS: Option<StoreIdentity> =
        Some(StoreIdentity { store: stepwise_protocol::StoreId(1), life: None });

    /// Begins a write to a store at `root`, which suffers a `fault` just after it has been looked at.
    fn start_draft_as(root: &Path, fault: impl Fn()) -> io::Result<()> {
        fs::create_dir(root).unwrap();
        fs::write(root.join(identity::NAME), "1").unwrap();
        let (folder, has_gone) = (Folder::new(root.into()), Cell::new(false));
        let held = folder.hold(OURS).unwrap();
        let look_and_go = || {
            let seen = held.require_identity();
            if !has_gone.replace(true) {
                fault();
            }
            seen
        };
        let outcome = held.start_draft(MANIFEST, Mode::IfAbsent, look_and_go).map(drop);
        assert!(folder.hold(OURS).unwrap().put(MANIFEST, &[], &[], Mode::IfAbsent).is_err());
        outcome
    }

    #[test]
    fn a_store_that_goes_just_before_a_write_leaves_its_mount_point_empty() {
        let parent = tempfile::tempdir().unwrap();
        let (root, real) = (parent.path().join("store"), parent.path().join("real"));
        start_draft_as(&root, || fs::rename(&root, &real).and_then(|()| fs::create_dir(&root)).unwrap())
            .unwrap();
        assert_eq!(fs::read_dir(&root).unwrap().count(), 0);
        assert_eq!(fs::read_dir(real.join("manifests/night")).unwrap().count(), 1);
    }

    #[test]
    fn one_that_is_emptied_then_stays_empty() {
        let parent = tempfile::tempdir().unwrap();
        let root = parent.path().join("store");
        start_draft_as(&root, || fs::remove_file(root.join(identity::NAME)).unwrap()).unwrap_err();
        assert_eq!(fs::read_dir(&root).unwrap().count(), 0);
    }

    /// Holds a store, which is then moved aside for a copy of itself. Its removal has got as far as the manifest.
    fn hold_and_replace(folder: &Folder) -> Held<'_> {
        let fill = || {
            fs::create_dir_all(folder.root.join("manifests/night")).unwrap();
            [identity::NAME, MANIFEST]
                .iter()
                .for_each(|name| fs::write(folder.root.join(name), "1").unwrap());
        };
        fill();
        let (held, old) = (folder.hold(OURS).unwrap(), folder.root.with_extension("old"));
        fs::rename(&folder.root, &old).unwrap();
        fill();
        fs::remove_dir_all(old.join("manifests")).unwrap();
        held
    }

    #[test]
    fn one_that_has_been_replaced_is_not_believed_to_lack_a_file() {
        let parent = tempfile::tempdir().unwrap();
        let folder = Folder::new(parent.path().join("store"));
        let held = hold_and_replace(&folder);
        assert!(held.fetch(MANIFEST, 0..=1, &Room::Memory).is_err());
        assert!(held.list("manifests/").is_err() && held.list_folders("manifests/").is_err());
    }

    #[test]
    fn nor_does_a_write_succeed_that_has_ended_there() {
        let parent = tempfile::tempdir().unwrap();
        let folder = Folder::new(parent.path().join("store"));
        let held = hold_and_replace(&folder);
        assert!(held.put("part", &[], &[], Mode::Replace).is_err());
        fs::write(held.root.join("part"), "").unwrap();
        assert!(held.sync_folders(Path::new("part"), Mode::Replace).is_err());
    }
}
