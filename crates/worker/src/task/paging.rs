//! Which of a task's shards keep their rows on its disk, and how much memory is left for those and for elastic ones.

use std::sync::Arc;

use stepwise_graph::Occupancy;
use stepwise_protocol::control::Chore;
use stepwise_shard::{Disk, Volume};
use stepwise_tensor::Tensor;

use super::load::shape_of;
use crate::executor::Shards;

/// Shards that are elastic or on disk grow until a task's shards take this many hundredths of its memory. The rest is for steps and old versions.
const SHARDS_PERCENT: usize = 75;
/// A new shard goes to disk unless it and the others that are not there take at most this many hundredths of the memory.
const WHOLE_PERCENT: usize = 25;
/// A row of fewer bytes than this gains little on disk, since it leaves an entry in an index. Its shard may take twice that share.
const NARROW_ROW_BYTES: usize = 64;
/// So may a shard of up to this part of the memory, which is most likely a dense weight.
const SMALL_SHARE: usize = 64;

/// A task's disk for rows.
pub struct Paging {
    volume: Volume,
    memory_bytes: usize,
}

impl Paging {
    /// For a task with this limit.
    pub fn new(disk: Arc<dyn Disk>, memory_bytes: usize) -> Self {
        Self { volume: Volume::new(disk), memory_bytes }
    }

    /// See [`Volume::loss`].
    #[inline]
    pub(super) fn loss(&self) -> Option<&str> {
        self.volume.loss()
    }

    fn share(&self, percent: usize) -> usize {
        self.memory_bytes.saturating_mul(percent) / 100
    }

    /// How large a new shard may be to stay off the disk, beside others that take so much.
    pub(super) fn room_beside(&self, whole_bytes: usize) -> usize {
        self.share(WHOLE_PERCENT).saturating_sub(whole_bytes)
    }

    /// Where the shard that a chore makes is to keep its rows, if not in memory. A sparse one stores few, and always has them there.
    pub(super) fn volume_for(&self, chore: &Chore, whole_bytes: usize) -> Option<&Volume> {
        let (dtype, shape) = match chore {
            Chore::Load(recipe) | Chore::LoadSuccessor(recipe) if recipe.is_elastic => {
                return Some(&self.volume);
            }
            Chore::Copy(pass) if pass.elastic.is_some() => return Some(&self.volume),
            Chore::Load(recipe) | Chore::LoadSuccessor(recipe) if !recipe.is_sparse => {
                (recipe.dtype, shape_of(recipe))
            }
            Chore::Copy(pass) if !pass.is_sparse => (pass.dtype, pass.shape.clone()),
            _ => return None,
        };
        let (size, rows) = (Tensor::bytes_for(dtype, &shape).ok()?, *shape.first()?);
        let is_favoured =
            size < rows.saturating_mul(NARROW_ROW_BYTES) || size <= self.memory_bytes / SMALL_SHARE;
        let room = self.share(WHOLE_PERCENT << usize::from(is_favoured)).saturating_sub(whole_bytes);
        (size > room && size > 0).then_some(&self.volume)
    }

    /// Gives the shards on disk the memory that the others leave.
    pub(super) fn share_memory(&self, shards: &Shards) {
        let others = shards.values().map(|shard| shard.value()).filter(|value| !value.is_on_disk());
        self.volume
            .keep_within(self.share(SHARDS_PERCENT).saturating_sub(others.map(|it| it.memory_bytes()).sum()));
    }
}

/// Lets each elastic shard of a task with no disk grow into the memory that the shards leave, or to the least that the leader counts it for.
///
/// Rule: a table that outgrows its task fails its own writes, and leaves room for everybody's steps.
pub(super) fn limit_growth(shards: &mut Shards, memory_bytes: usize) {
    let taken = shards.values().map(|shard| shard.value().memory_bytes()).sum();
    let room = (memory_bytes / 100 * SHARDS_PERCENT).saturating_sub(taken);
    for shard in shards.values_mut().filter(|shard| shard.value().is_elastic()) {
        let least = Occupancy::least_bytes(shard.value().size() as u64) as usize;
        shard.limit_growth(least.max(shard.value().memory_bytes() + room));
    }
}
