//! Deletes files from a folder only for as long as it has not been put back from a backup.
//!
//! Each file is first moved into a folder with a name that no backup has, and the file system refuses that once this folder has gone.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// This ends the name of a bin.
const ENDING: &str = "deleting";
/// A bin that has not been used for this long was left by a master that died. Removing one that is in use only ends its deletion.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

/// The name of its folder, under the `root` of whichever store is in place. It has none if none could be made. A disk that is full must still take deletions.
pub(crate) struct Bin(Option<PathBuf>);

impl Bin {
    /// Makes one at the root of a store, and removes those that were abandoned there.
    pub fn new(root: &Path) -> Self {
        let name = PathBuf::from(random_name()).with_extension(ENDING);
        let folder = root.join(&name);
        if fs::create_dir(&folder).is_err() {
            return Self(None);
        }
        // This is the time by the file server's clock, which dated the others too.
        if let Some(now) = last_used(&folder) {
            let paths = fs::read_dir(root).into_iter().flatten().flatten().map(|entry| entry.path());
            paths.filter(|path| is_abandoned(path, now)).for_each(|path| _ = fs::remove_dir_all(path));
        }
        Self(Some(name))
    }

    /// Deletes a file, unless the bin has gone.
    pub fn discard(&self, root: &Path, file: &Path) -> io::Result<()> {
        let Some(folder) = self.folder(root) else { return fs::remove_file(file) };
        let moved = folder.join(random_name());
        match fs::rename(file, &moved) {
            Ok(()) => fs::remove_file(moved),
            // The file may be on another disk, or there may be no room for its new name.
            Err(error) if error.kind() != ErrorKind::NotFound && folder.try_exists()? => {
                fs::remove_file(file)
            }
            Err(_) => Ok(()),
        }
    }

    /// Whether its folder has been taken away, as by a backup that has come back.
    pub fn has_gone(&self, root: &Path) -> io::Result<bool> {
        self.folder(root).map_or(Ok(false), |folder| folder.try_exists().map(|exists| !exists))
    }

    /// Removes the bin, and says whether it had lasted. If not, files may have been spared.
    pub fn close(&self, root: &Path) -> bool {
        // A later deletion removes one that is left.
        self.folder(root).is_none_or(|folder| fs::remove_dir_all(&folder).is_ok() || folder.exists())
    }

    fn folder(&self, root: &Path) -> Option<PathBuf> {
        self.0.as_ref().map(|name| root.join(name))
    }
}

fn random_name() -> String {
    format!("{:016x}", RandomState::new().hash_one(ENDING))
}

fn last_used(bin: &Path) -> Option<SystemTime> {
    fs::metadata(bin).and_then(|it| it.modified()).ok()
}

fn is_abandoned(path: &Path, now: SystemTime) -> bool {
    let is_named = |stem: &str| stem.len() == 16 && u64::from_str_radix(stem, 16).is_ok();
    path.extension().is_some_and(|ending| ending == ENDING)
        && path.file_stem().and_then(|stem| stem.to_str()).is_some_and(is_named)
        && last_used(path).and_then(|at| now.duration_since(at).ok()).is_some_and(|age| age > ABANDONED_AFTER)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder::Folder;

    fn fill(root: &Path, names: &[&str]) {
        fs::create_dir_all(root).unwrap();
        names.iter().for_each(|name| fs::write(root.join(name), "").unwrap());
    }

    #[test]
    fn a_backup_that_comes_back_after_the_last_look_loses_nothing() {
        let put_away: [fn(&Path); 2] = [
            |root| fs::remove_dir_all(root).unwrap(),
            |root| fs::rename(root, root.with_extension("old")).unwrap(),
        ];
        for put_away in put_away {
            let parent = tempfile::tempdir().unwrap();
            let root = parent.path().join("store");
            fill(&root, &["first", "second", "manifest"]);
            let folder = Folder::new(root.clone());
            let bin = folder.hold(None).unwrap().open_bin("manifest").unwrap().unwrap();
            folder.hold(None).unwrap().delete("first", Some(&bin)).unwrap();
            assert!(!root.join("first").exists());

            put_away(&root);
            fill(&root, &["first", "second"]);
            folder.hold(None).unwrap().delete("second", Some(&bin)).unwrap();
            assert!(!bin.close(&root));
            assert!(folder.hold(None).unwrap().open_bin("manifest").unwrap().is_none());
            assert!(root.join("second").exists() && fs::read_dir(&root).unwrap().count() == 2);
        }
    }

    #[test]
    fn nor_does_one_lose_a_folder_that_has_yet_to_be_filled() {
        let parent = tempfile::tempdir().unwrap();
        let root = parent.path().join("store");
        fill(&root, &["manifest"]);
        let folder = Folder::new(root.clone());
        let bin = folder.hold(None).unwrap().open_bin("manifest").unwrap().unwrap();
        fs::remove_dir_all(&root).unwrap();
        fill(&root.join("parts/1"), &[]);
        folder.hold(None).unwrap().delete("parts/1/first", Some(&bin)).unwrap();
        assert!(root.join("parts/1").exists());
    }

    #[test]
    fn a_bin_that_was_abandoned_is_removed_and_one_in_use_is_not() {
        let root = tempfile::tempdir().unwrap();
        let [old, young] = [(); 2].map(|()| Bin::new(root.path()).folder(root.path()).unwrap());
        fill(&old, &["part"]);
        fs::File::open(&old).unwrap().set_modified(SystemTime::now() - 2 * ABANDONED_AFTER).unwrap();
        Bin::new(root.path());
        assert!(!old.exists() && young.exists());
    }
}
