//! The one comparison of the store's manifests with what the log knows it to have had. It is pure.
//!
//! What a backup lacks of an earlier life is written again. What the store lacks of its present life shows that it has gone back by other means.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_ledger::Ledger;
use stepwise_ledger::manifest::{
    ALLOWANCES, ManifestName, Marks, RANGE_TOMBSTONES, Serial, is_copy_mark, manifests_of, stem_of_folder,
};

use crate::durability::garbage::compaction::{copied_stems, count_tombstones};

/// The manifests and tombstones of each stem.
pub(in crate::durability) type ByStem = BTreeMap<String, BTreeSet<ManifestName>>;

/// What had counted when a listing began. Anything younger need not be in it.
#[derive(Debug)]
pub(in crate::durability) struct Expected {
    /// The newest manifest of each stem.
    pub(super) manifests: BTreeMap<String, Serial>,
    /// The folders and tombstones of the last drops.
    pub(super) drops: Vec<(String, Serial)>,
    /// The stems of the dropped workspaces in whose folders files had been seen.
    pub(super) littered_stems: BTreeSet<String>,
}

impl Expected {
    pub fn of(ledger: &Ledger) -> Self {
        let workspaces = ledger.workspaces.values();
        let published = workspaces
            .filter_map(|it| Some((stem_of_folder(&it.metadata.folder).into(), it.last_published?)));
        let manifests = published.chain(ledger.allowances_stored.map(|serial| (ALLOWANCES.into(), serial)));
        Self {
            manifests: manifests.collect(),
            drops: ledger.past_drops.iter().cloned().collect(),
            littered_stems: BTreeSet::new(),
        }
    }
}

/// What the store has forgotten, and what it need no longer keep.
#[derive(Debug, Default)]
pub(in crate::durability) struct Gaps {
    /// A file that it has had in its present life. If there is one, nothing is written again.
    pub regression: Option<String>,
    pub lacks_allowances: bool,
    /// Whether it lacks the newest manifest of any workspace. If so, it may lack parts of all of them.
    pub lacks_manifest: bool,
    /// The folders of the dropped workspaces that it would bring back.
    pub revived: Vec<String>,
    /// The folders whose drops are to be made again, because files have landed since.
    pub littered: Vec<String>,
    /// How many tombstones a compaction would delete.
    pub tombstones: usize,
    /// Those that a compaction must spare, though the log does not know them.
    pub copied_stems: Vec<String>,
    /// The manifests that `stepwise store copy` has brought under names that the log does not have.
    pub copies: Vec<ManifestName>,
}

/// Compares the `paths` of the manifests with what was `expected` before they were listed.
pub(in crate::durability) fn find_gaps(ledger: &Ledger, expected: &Expected, paths: &[String]) -> Gaps {
    let mut names: Vec<_> = paths.iter().filter_map(|path| ManifestName::parse(path)).collect();
    names.sort();
    let newest: BTreeMap<_, _> = names.iter().map(|name| (name.stem.as_str(), name)).collect();
    let is_lacking = |stem: &str| newest.get(stem).map(|name| &name.serial) < expected.manifests.get(stem);
    let marks = Marks::among(paths);
    let is_undone = |(folder, tombstone): &&(String, Serial)| {
        let stem = stem_of_folder(folder);
        ledger.past_drops.tombstone_of(folder) == Some(*tombstone)
            && newest.get(stem).is_some_and(|name| {
                !name.is_tombstone && name.serial < *tombstone && !marks.is_new_copy(name)
            })
            && ledger.unrecovered().all(|other| other != stem)
    };
    let undone = expected.drops.iter().filter(is_undone);
    let is_unused =
        |folder: &str| ledger.folders().all(|other| stem_of_folder(other) != stem_of_folder(folder));
    let revived: Vec<_> = undone.clone().filter(|(folder, _)| is_unused(folder)).collect();
    // A drop whose files are still being deleted goes on only in a store that has its tombstone.
    let unfinished =
        undone.filter(|(folder, tombstone)| ledger.dropped.get(folder) == Some(&Some(*tombstone)));

    // A range tombstone takes the place of what drops have left, even of drops that the log does not know.
    let compacted = newest.get(RANGE_TOMBSTONES).map(|name| name.serial);
    let stems = ledger.workspaces.values().map(|it| stem_of_folder(&it.metadata.folder));
    let stems = stems.filter(|stem| compacted <= Some(ledger.serial) || newest.contains_key(stem));
    // An operator is told to delete a damaged file of allowances.
    let stems = stems.chain(ledger.damaged_allowances.is_none().then_some(ALLOWANCES));
    let lacking = stems.filter(|stem| is_lacking(stem)).map(|stem| (stem, expected.manifests[stem], false));
    let lacks_manifest = ledger.workspaces.values().any(|it| is_lacking(stem_of_folder(&it.metadata.folder)));
    let undone =
        revived.iter().copied().chain(unfinished).filter(|(_, tombstone)| compacted < Some(*tombstone));
    let undone = undone.map(|(folder, tombstone)| (stem_of_folder(folder), *tombstone, true));
    let lost = lacking.chain(undone).find(|&(_, serial, _)| ledger.lives.must_have(serial));
    let is_untaken = |name: &ManifestName| {
        marks.is_new_copy(name) && ledger.folders().all(|folder| stem_of_folder(folder) != name.stem)
    };
    Gaps {
        littered: expected
            .littered_stems
            .iter()
            .filter_map(|stem| drop_to_repeat(ledger, stem, paths))
            .collect(),
        regression: lost.map(|(stem, serial, is_tombstone)| {
            ManifestName { stem: stem.into(), serial, is_tombstone }.path()
        }),
        lacks_allowances: is_lacking(ALLOWANCES),
        lacks_manifest,
        revived: revived.into_iter().map(|(folder, _)| folder.clone()).collect(),
        tombstones: count_tombstones(ledger, &names),
        copied_stems: copied_stems(ledger, &newest),
        copies: newest.values().filter(|name| is_untaken(name)).map(|&name| name.clone()).collect(),
    }
}

/// The folder whose drop would delete the files that have landed late under this stem, given the `paths` of all the manifests.
///
/// Rule: a dropped workspace's files are deleted again only if no manifest or copy, listed after them, may account for them.
fn drop_to_repeat(ledger: &Ledger, stem: &str, paths: &[String]) -> Option<String> {
    let drops = ledger.past_drops.iter().filter(|(folder, _)| stem_of_folder(folder) == stem);
    // A drop also deletes the files of older namesakes.
    let (folder, tombstone) = drops.max_by_key(|(_, tombstone)| tombstone)?;
    let prefix = manifests_of(stem);
    let mut paths = paths.iter().filter(|path| path.starts_with(&prefix));
    let is_live = ledger.workspaces.values().any(|it| stem_of_folder(&it.metadata.folder) == stem);
    let is_as_known = match paths.clone().filter_map(|path| ManifestName::parse(path)).max() {
        Some(newest) if newest.is_tombstone => newest.serial == *tombstone,
        Some(newest) => newest.serial > *tombstone && is_live,
        None => !is_live,
    };
    let is_in_use = ledger.folders().any(|it| it == folder) || ledger.unrecovered().any(|it| it == stem);
    (is_as_known && !is_in_use && !paths.any(|path| is_copy_mark(path))).then(|| folder.clone())
}
