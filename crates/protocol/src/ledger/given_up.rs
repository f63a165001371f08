//! The copies that were given up with no step committed since, and so may still be whole.
//!
//! A record can commit long after it was proposed, when the masters regain a quorum. By then the copy that it gives
//! up may be back, and the one that it keeps may be gone. So a new leader starts with both, and chooses again. That
//! risks nothing: like any holder, each must say that it has the committed version before it is trusted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stepwise_planner::TaskId;

use super::change::Edit;
use super::workspace::Book;
use crate::ShardId;

/// The former holders of each shard that is short of copies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct GivenUp(BTreeMap<ShardId, Vec<TaskId>>);

impl GivenUp {
    /// Takes note of an edit that is about to be made to `book`.
    pub fn follow(&mut self, edit: &Edit, book: &Book) {
        match edit {
            Edit::Holders(shard, holders) => {
                let entry = &book.catalog[&shard.variable];
                let mut former = self.0.remove(shard).unwrap_or_default();
                if holders.len() < entry.copies as usize {
                    former.extend(entry.holders(shard.index).filter(|task| !holders.contains(task)));
                    self.0.insert(*shard, former);
                }
            }
            Edit::Commit(_)
            | Edit::RollBack(_)
            | Edit::MoveVariable(..)
            | Edit::DropVariable(_)
            | Edit::Reshard(..)
            | Edit::Recut(..) => self.0.clear(),
            _ => {}
        }
    }

    /// Makes them standbys again, where their machine has no other copy.
    pub fn reinstate(&mut self, book: &mut Book) {
        for (shard, former) in std::mem::take(&mut self.0) {
            let Some(entry) = book.catalog.get_mut(&shard.variable) else { continue };
            for task in former {
                if entry.holders(shard.index).all(|holder| holder.machine != task.machine) {
                    entry.standbys[shard.index as usize].push(task);
                }
            }
        }
    }
}
