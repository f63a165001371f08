//! Which of a task's shards keep their rows on its disk, and how much memory each has for its busy ones.

use std::sync::Arc;

use stepwise_protocol::control::Chore;
use stepwise_shard::{Disk, Volume};
use stepwise_tensor::Tensor;

use super::load::shape_of;
use crate::executor::Shards;

/// The shards of a task with a disk take this many hundredths of its memory. The rest is for steps and old versions.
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
        (size > room).then_some(&self.volume)
    }

    /// Divides the memory that the other shards leave among those on disk, by how much each stores. Each has some room to grow.
    pub(super) fn share_memory(&self, shards: &mut Shards) {
        let (mut room, mut count, mut stored) = (self.share(SHARDS_PERCENT), 0, 0);
        for value in shards.values().map(|shard| shard.value()) {
            match value.is_on_disk() {
                true => (count, stored) = (count + 1, stored + value.stored_bytes()),
                false => room = room.saturating_sub(value.memory_bytes()),
            }
        }
        for shard in shards.values_mut().filter(|shard| shard.value().is_on_disk()) {
            let weight = (shard.value().stored_bytes() + room / count) as f64 / (stored + room + 1) as f64;
            shard.keep_within((room as f64 * weight) as usize);
        }
    }
}
