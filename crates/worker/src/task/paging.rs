//! Which of a task's shards keep their rows on its disk, and how much memory is left for those and for elastic ones.

use std::time::Duration;

use stepwise_graph::Occupancy;
use stepwise_program::TaskSpec;
use stepwise_protocol::control::Chore;
use stepwise_shard::Volume;
use stepwise_tensor::Tensor;

use super::load::shape_of;
use crate::executor::Shards;

/// The rest of a task's memory is for steps and old versions.
const SHARDS_PERCENT: usize = TaskSpec::SHARDS_PERCENT as usize;
/// Cached rows give way once a task's process has this many hundredths of its limit, by the system's count.
const RESIDENT_PERCENT: usize = 85;
/// The memory that they have given up comes back to them by half in this time.
const HALF_LIFE: Duration = Duration::from_secs(10);
/// They keep this many hundredths of its limit in any case, since each step must bring its rows into memory.
const LEAST_CACHED_PERCENT: usize = 25;
/// A new shard goes to disk unless it and the others that are not there take at most this many hundredths of the memory.
const WHOLE_PERCENT: usize = 25;
/// A row of fewer bytes than this gains little on disk, since it leaves an entry in an index. Its shard may take twice that share.
const NARROW_ROW_BYTES: usize = 64;
/// So may a shard of up to this part of the memory, which is most likely a dense weight.
const SMALL_SHARE: usize = 64;

/// A task's disk for rows.
pub(super) struct Paging {
    volume: Volume,
    memory_bytes: usize,
    /// The most that its process has lately had beside the caches, and when that was last worked out.
    other_bytes: (f64, Duration),
}

impl Paging {
    /// For a task with this limit.
    pub(super) fn new(volume: Volume, memory_bytes: usize) -> Self {
        Self { volume, memory_bytes, other_bytes: Default::default() }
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
            Chore::Load(recipe) | Chore::LoadSuccessor(recipe) | Chore::Preload(recipe)
                if recipe.is_elastic =>
            {
                return Some(&self.volume);
            }
            Chore::Copy(pass) if pass.elastic.is_some() => return Some(&self.volume),
            Chore::Load(recipe) | Chore::LoadSuccessor(recipe) | Chore::Preload(recipe)
                if !recipe.is_sparse =>
            {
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

    pub(super) fn crowded_bytes(&self) -> usize {
        self.share(RESIDENT_PERCENT)
    }

    pub(super) fn note_resident(&mut self, bytes: usize, now: Duration, shards: &Shards) {
        let (peak, then) = self.other_bytes;
        let faded = peak * 0.5f64.powf(now.saturating_sub(then).div_duration_f64(HALF_LIFE));
        self.other_bytes = (faded.max(bytes.saturating_sub(self.volume.memory_bytes()) as f64), now);
        if bytes > self.crowded_bytes() {
            self.share_memory(shards);
        }
    }

    /// Gives the shards on disk the memory that the others leave, and the rest of the process. In a task that is hardly larger than the process
    /// itself they still have [some](LEAST_CACHED_PERCENT).
    pub(super) fn share_memory(&self, shards: &Shards) {
        let others = shards.values().map(|shard| shard.value()).filter(|value| !value.is_on_disk());
        let planned = self.share(SHARDS_PERCENT).saturating_sub(others.map(|it| it.memory_bytes()).sum());
        let free = self.crowded_bytes().saturating_sub(self.other_bytes.0 as usize);
        self.volume.keep_within(planned.min(free.max(self.share(LEAST_CACHED_PERCENT))));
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
