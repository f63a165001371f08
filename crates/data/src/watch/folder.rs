//! A look at a file system. It lists only the folders whose times have changed, which works on a network's too.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, DirEntry};
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use super::Change;
use crate::object::{DEEPEST, is_hidden, size_and_stamp};
use crate::watchdog::blocking;

/// How many of a followed folder's old files and quiet folders each look asks about.
const SWEPT_A_LOOK: usize = 256;
/// A followed folder that has changed within so long is asked about at each look, as are those above it.
const BUSY_FOR: Duration = Duration::from_secs(600);
/// Two changes to a folder may give it the same time if they are this close, on the coarsest file systems.
const COARSEST_TICK: Duration = Duration::from_secs(2);

/// The folders under a root, by their paths from it, which end in `/` unless they are empty.
#[derive(Default)]
pub(super) struct Tree {
    folders: BTreeMap<String, Folder>,
    /// Those that have changed lately, and when.
    busy: BTreeMap<String, Instant>,
    /// The folders and the files that the sweep has yet to ask about. A folder is listed again whatever its time says.
    unswept: Vec<String>,
    /// The quiet folders whose times are yet to be asked for. They come round sooner than the sweep does.
    unasked: Vec<String>,
}

struct Folder {
    stamp: u64,
    /// When it was first seen to have that, and how long afterwards it was last listed.
    since: Instant,
    listed_after: Duration,
    entries: HashMap<String, Entry>,
    /// How often it has been listed.
    listings: u64,
}

struct Entry {
    /// There is none for a folder.
    stamp: Option<u64>,
    listing: u64,
}

impl Folder {
    /// Whether a change may be hiding behind its time. The waits between listings double.
    fn is_in_doubt(&self) -> bool {
        self.listed_after < COARSEST_TICK && self.since.elapsed() >= 2 * self.listed_after
    }
}

fn stamp_of(path: &str) -> io::Result<u64> {
    blocking(|| fs::metadata(path)).map(|found| size_and_stamp(&found).1)
}

/// Only a link needs asking.
fn is_folder(entry: &DirEntry) -> bool {
    entry.file_type().is_ok_and(|it| it.is_dir() || it.is_symlink() && entry.path().is_dir())
}

impl Tree {
    pub fn look(&mut self, root: &str) -> io::Result<Vec<Change>> {
        let (mut changes, is_first) = (Vec::new(), self.folders.is_empty());
        if self.unasked.is_empty() {
            self.unasked.extend(self.folders.keys().cloned());
        }
        self.busy.retain(|_, changed| changed.elapsed() < BUSY_FOR);
        let quiet = self.unasked.split_off(self.unasked.len().saturating_sub(SWEPT_A_LOOK));
        let mut asked = BTreeMap::from_iter(self.busy.keys().cloned().chain(quiet).map(|it| (it, false)));
        asked.insert(String::new(), false);
        self.sweep(root, &mut asked, &mut changes);
        while let Some((path, is_due)) = asked.pop_first() {
            if !path.is_empty() && !self.is_entry(&path) {
                continue;
            }
            let before = changes.len();
            match self.list(root, &path, is_due, &mut asked, &mut changes) {
                // The folder above says that it has gone.
                Err(error) if !path.is_empty() && is_gone(&error) => {}
                outcome => outcome.map_err(|it| io::Error::new(it.kind(), format!("{path}{it}")))?,
            }
            if changes.len() > before && !is_first {
                let above = path.match_indices('/').map(|(at, _)| (path[..=at].into(), Instant::now()));
                self.busy.extend(above);
            }
        }
        Ok(changes)
    }

    /// Whether the folder above this one had it when that was last listed.
    fn is_entry(&self, folder: &str) -> bool {
        let (above, own) = split(folder);
        self.folders.get(above).is_some_and(|it| it.entries.contains_key(own))
    }

    fn sweep(&mut self, root: &str, asked: &mut BTreeMap<String, bool>, changes: &mut Vec<Change>) {
        if self.unswept.is_empty() {
            for (path, folder) in &self.folders {
                let files = folder.entries.iter().filter(|(_, entry)| entry.stamp.is_some());
                self.unswept.extend(files.map(|(own, _)| format!("{path}{own}")).chain([path.clone()]));
            }
        }
        for name in self.unswept.split_off(self.unswept.len().saturating_sub(SWEPT_A_LOOK)) {
            if name.is_empty() || name.ends_with('/') {
                asked.insert(name, true);
                continue;
            }
            let (path, own) = split(&name);
            let entry = self.folders.get_mut(path).and_then(|folder| folder.entries.get_mut(own));
            if let (Some(entry), Ok(stamp)) = (entry, stamp_of(&format!("{root}/{name}")))
                && entry.stamp.replace(stamp) != Some(stamp)
            {
                changes.push((name, Some(stamp)));
            }
        }
    }

    /// Lists a folder if it may have changed. Any new folders in it are added to those to ask about.
    fn list(
        &mut self,
        root: &str,
        path: &str,
        is_due: bool,
        asked: &mut BTreeMap<String, bool>,
        changes: &mut Vec<Change>,
    ) -> io::Result<()> {
        if path.matches('/').count() > DEEPEST {
            return Err(io::Error::other(" goes too deep"));
        }
        let (stamp, now) = (stamp_of(&format!("{root}/{path}"))?, Instant::now());
        let new = || Folder {
            stamp,
            since: now,
            listed_after: Duration::ZERO,
            entries: HashMap::new(),
            listings: 0,
        };
        let folder = self.folders.entry(path.into()).or_insert_with(new);
        if std::mem::replace(&mut folder.stamp, stamp) != stamp {
            folder.since = now;
        } else if !is_due && !folder.is_in_doubt() {
            return Ok(());
        }
        folder.listings += 1;
        let (listing, mut entries) = (folder.listings, blocking(|| fs::read_dir(format!("{root}/{path}")))?);
        // A call to the system for each would cost more than the listing does.
        while let some = blocking(|| entries.by_ref().take(SWEPT_A_LOOK).collect::<io::Result<Vec<_>>>())?
            && !some.is_empty()
        {
            for entry in some {
                let own = entry.file_name().into_string().unwrap_or_else(|it| it.to_string_lossy().into());
                let is_plain = entry.file_type().is_ok_and(|it| it.is_file());
                let is_folder = !is_plain && blocking(|| is_folder(&entry));
                let own = if is_folder { own + "/" } else { own };
                if let Some(known) = folder.entries.get_mut(&own) {
                    known.listing = listing;
                    continue;
                }
                let name = format!("{path}{own}");
                // One that cannot be asked about is told of all the same, and then cannot be read.
                let stamp = (!is_folder).then(|| stamp_of(&format!("{root}/{name}")).unwrap_or(0));
                if is_folder && !is_hidden(&own) {
                    asked.insert(name, true);
                } else {
                    changes.push((name, stamp.or(Some(0))));
                }
                folder.entries.insert(own, Entry { stamp, listing });
            }
        }
        blocking(|| drop(entries));
        folder.listed_after = now - folder.since;
        let gone = Vec::from_iter(folder.entries.extract_if(|_, entry| entry.listing != listing));
        gone.into_iter().for_each(|(own, _)| self.forget(format!("{path}{own}"), changes));
        Ok(())
    }

    fn forget(&mut self, name: String, changes: &mut Vec<Change>) {
        match self.folders.remove(&name) {
            Some(folder) => {
                folder.entries.into_keys().for_each(|own| self.forget(name.clone() + &own, changes))
            }
            None => changes.push((name, None)),
        }
    }
}

fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// The path of the folder that a file or a folder is in, and its own name.
fn split(name: &str) -> (&str, &str) {
    name.split_at(name.trim_end_matches('/').rfind('/').map_or(0, |at| at + 1))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::object::list_folder;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]
        #[test]
        fn the_changes_add_up_to_a_listing(events in prop::collection::vec((0..4u8, 0..4usize, 0..3u8), 1..30)) {
            let folder = tempfile::tempdir().unwrap();
            let (root, mut tree, mut names) = (folder.path().to_str().unwrap(), Tree::default(), BTreeSet::new());
            for (event, place, file) in events {
                let above = format!("{root}/{}", ["", "a", "a/b=1", "_log"][place]);
                match event {
                    0 if place > 0 => drop(fs::remove_dir_all(above)),
                    1 => drop(fs::remove_file(format!("{above}/{file}"))),
                    _ => fs::create_dir_all(&above).and_then(|()| fs::write(format!("{above}/{file}"), "x")).unwrap(),
                }
                for (name, stamp) in tree.look(root).unwrap() {
                    if stamp.is_some() { names.insert(name) } else { names.remove(&name) };
                }
                prop_assert_eq!(&names, &BTreeSet::from_iter(list_folder(root, usize::MAX).unwrap()));
            }
        }
    }
}
