//! The copies that a shard has gone on without, and that may still be whole at an older version.
//!
//! A machine that is given up has often only stalled. Its copy no longer counts, and no step reads or writes it, but its task is
//! told to keep it until the shard has enough copies again. If no step has written the shard since, it simply becomes a standby
//! again. Otherwise it catches up on the rows that have changed. That risks nothing: like any holder, it must say that it has
//! the committed version before it is trusted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stepwise_program::TaskId;
use stepwise_protocol::{ShardId, Version};

use super::change::Edit;
use super::metadata::Metadata;

/// One copy that has been left behind.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LaggingCopy {
    /// The task that has it.
    pub task: TaskId,
    /// The last version that was committed while it counted.
    pub version: Version,
}

/// The lagging copies of each shard that is short of live ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LaggingCopies(BTreeMap<ShardId, Vec<LaggingCopy>>);

impl LaggingCopies {
    /// The lagging copies of one shard.
    pub fn of(&self, shard: ShardId) -> &[LaggingCopy] {
        self.0.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// Every lagging copy, in order of shard.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, LaggingCopy)> {
        self.0.iter().flat_map(|(&shard, copies)| copies.iter().map(move |&copy| (shard, copy)))
    }

    /// Whether no step has written any of them since it was left behind, so that a new leader would take them all back.
    pub(super) fn have_missed_nothing(&self, metadata: &Metadata) -> bool {
        self.iter().all(|(shard, copy)| {
            metadata
                .catalog
                .get(&shard.variable)
                .is_none_or(|entry| entry.version_of(shard.index) == copy.version)
        })
    }

    /// Takes note of an edit that is about to be made to `metadata`.
    pub(super) fn follow(&mut self, edit: &Edit, metadata: &Metadata) {
        match edit {
            Edit::Holders(shard, holders) => {
                let entry = &metadata.catalog[&shard.variable];
                let mut lagging = self.0.remove(shard).unwrap_or_default();
                if holders.len() < entry.copies as usize {
                    lagging.extend(
                        entry
                            .holders(shard.index)
                            .map(|task| LaggingCopy { task, version: entry.version_of(shard.index) }),
                    );
                    lagging.retain(|copy| !holders.contains(&copy.task));
                    self.0.insert(*shard, lagging);
                }
            }
            Edit::RollBack(_)
            | Edit::MoveVariable(..)
            | Edit::DropVariable(_)
            | Edit::ReplaceVariable(_)
            | Edit::Reshard(..)
            | Edit::Resplit(..) => self.0.clear(),
            _ => {}
        }
    }

    /// Makes standbys again of those that have missed no step, where their machine has no other copy.
    ///
    /// A record can commit long after it was proposed, when the masters regain a quorum. By then the copy that it gives up may
    /// be back, and the one that it keeps may be gone. So a new leader starts with both, and chooses again.
    pub(super) fn reinstate(&mut self, metadata: &mut Metadata) {
        self.0.retain(|shard, lagging| {
            let Some(entry) = metadata.catalog.get_mut(&shard.variable) else { return false };
            let committed = entry.version_of(shard.index);
            for LaggingCopy { task, .. } in lagging.extract_if(.., |copy| copy.version == committed) {
                if entry.holders(shard.index).all(|holder| holder.machine != task.machine) {
                    entry.standbys[shard.index as usize].push(task);
                }
            }
            !lagging.is_empty() && entry.holders(shard.index).count() < entry.copies as usize
        });
    }
}
