//! The one comparison of a workspace's files with a listing of the store. Saves, inspections, restores and sweeps all go by it.
//!
//! It is pure, and the driver runs it, since a workspace may have a million parts.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::manifest::data_of;
use stepwise_ledger::part_lists::PartList;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::Part;
use twox_hash::XxHash3_128;

/// A save that looks for more files than this divides them among listings that can be made at the same time.
const NAMES_A_LISTING: usize = 8000;

/// What some folders of the store should hold.
#[derive(Debug, PartialEq)]
pub struct Needs {
    pub(crate) folders: Vec<String>,
    pub(crate) parts: Parts,
    /// The paths of any other files.
    pub(crate) files: Vec<String>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Parts {
    None,
    /// Those without which a save could not be restored. `written` has only its own layers.
    OfSave {
        written: Arc<SavedState>,
        base: Option<Arc<SavedState>>,
    },
    /// Those of every kept checkpoint and every variable's first value.
    OfWorkspace(Arc<Metadata>),
}

/// How a listing stands to some [`Needs`].
#[derive(Debug, Default, PartialEq)]
pub struct Comparison {
    /// Hashes of the paths, which take no time to drop.
    listed: FxHashSet<u128>,
    pub(crate) missing_parts: Vec<Part>,
    /// One of those that a rollback would need: of the base checkpoint, or of the first value of a variable which that lacks.
    pub(crate) missing_vital_part: Option<Part>,
    pub(crate) missing_files: Vec<String>,
}

impl Needs {
    /// All of a workspace's parts, and these other files of its folder.
    pub(crate) fn of_workspace(metadata: Arc<Metadata>, files: Vec<String>) -> Self {
        Self { folders: vec![data_of(&metadata.folder)], parts: Parts::OfWorkspace(metadata), files }
    }

    /// Just these files, each of which is looked for in its own folder.
    pub(crate) fn of_files(files: Vec<String>) -> Self {
        let mut folders = folders_of(files.iter());
        folders.dedup();
        Self { folders: folders.into_iter().map(Into::into).collect(), parts: Parts::None, files }
    }

    /// What to list.
    pub(crate) fn prefixes(&self) -> Vec<String> {
        if let Parts::OfSave { .. } = self.parts {
            let metadata = self.parts.metadata();
            let folders = folders_of(metadata.all_parts().map(|(_, part)| &part.path).chain(&self.files));
            if folders.len() > NAMES_A_LISTING {
                return cover(&folders).into_iter().map(Into::into).collect();
            }
        }
        self.folders.clone()
    }

    pub(crate) fn compare(&self, listed: impl Iterator<Item = String>) -> Comparison {
        let listed: FxHashSet<_> = listed.map(|path| hash(&path)).collect();
        let (metadata, is_missing) = (self.parts.metadata(), |path: &str| !listed.contains(&hash(path)));
        let if_missing = |(_, part): (_, &Part)| is_missing(&part.path).then(|| part.clone());
        let missing_parts: Vec<_> = metadata.all_parts().filter_map(if_missing).collect();
        let saved = metadata.base().into_iter().flat_map(|base| base.needed_parts());
        let missing_vital_part =
            missing_parts.first().and_then(|_| saved.chain(metadata.unsaved_parts()).find_map(if_missing));
        let missing_files = self.files.iter().filter(|path| is_missing(path)).cloned().collect();
        Comparison { listed, missing_parts, missing_vital_part, missing_files }
    }

    /// A rollback brings a dropped variable back, so a checkpoint keeps all of that one's first value too.
    pub(crate) fn unneeded(&self, listed: impl Iterator<Item = String>) -> Vec<String> {
        let metadata = self.parts.metadata();
        let first_values: Vec<_> =
            metadata.part_lists().filter(|it| matches!(it, PartList::FirstValue(_))).collect();
        let parts = metadata
            .needed_parts()
            .map(|(_, part)| part)
            .chain(first_values.iter().flat_map(PartList::parts));
        let needed: FxHashSet<_> = parts.map(|part| &part.path).chain(&self.files).collect();
        listed.filter(|path| !needed.contains(path)).collect()
    }
}

impl Parts {
    /// A workspace that has just these parts.
    fn metadata(&self) -> Arc<Metadata> {
        match self {
            Self::None => Arc::default(),
            Self::OfSave { written, base } => {
                let checkpoints = vec![Arc::new(written.stacked_on(base.as_ref()))];
                Arc::new(Metadata { checkpoints, ..Metadata::default() })
            }
            Self::OfWorkspace(metadata) => metadata.clone(),
        }
    }
}

impl Comparison {
    pub(crate) fn has(&self, path: &str) -> bool {
        self.listed.contains(&hash(path))
    }

    pub(crate) fn holds(&self, state: &SavedState) -> bool {
        state.needed_parts().all(|(_, part)| self.has(&part.path))
    }
}

/// The folder of each of these files, in order.
fn folders_of<'a>(paths: impl Iterator<Item = &'a String>) -> Vec<&'a str> {
    let mut folders: Vec<_> = paths.filter_map(|path| Some(&path[..=path.rfind('/')?])).collect();
    folders.sort();
    folders
}

/// Given the folder of each file, in order, prefixes that cover them all. Each is of one folder, or of at most [`NAMES_A_LISTING`] files.
fn cover<'a>(folders: &[&'a str]) -> Vec<&'a str> {
    let (Some(first), Some(last)) = (folders.first(), folders.last()) else { return Vec::new() };
    let shared = first.bytes().zip(last.bytes()).take_while(|(one, other)| one == other).count();
    if folders.len() <= NAMES_A_LISTING || first == last {
        return vec![&first[..first.floor_char_boundary(shared)]];
    }
    folders
        .chunk_by(|one, other| one.as_bytes().get(shared) == other.as_bytes().get(shared))
        .flat_map(cover)
        .collect()
}

fn hash(path: &str) -> u128 {
    XxHash3_128::oneshot(path.as_bytes())
}
