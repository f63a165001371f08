//! Has the old versions that saves and reads have pinned give way to steps.
//!
//! Rule: a step never fails for memory that a save or a read holds. Its refusal says that those were in the way, so the leader tries
//! it again, and the task remembers how much room its user wants. That user's turns then go to moving pinned versions to disk, until
//! there is so much. Other users' steps go on between the slices.
//!
//! The values that a step's own writes replace follow the same rule, once the leader has found no other way to make it fit.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use stepwise_protocol::WorkspaceId;
use stepwise_shard::{Old, Shard};
use stepwise_tensor::account::charging;

use super::disk::Displaced;
use super::{Holder, Memory, SLACK, Shards};

/// The nanoseconds for which a task keeps the room that a user's step has lacked.
const WANTED_FOR: i64 = 600_000_000_000;
/// How much of a pinned version goes to disk in one turn.
const SLICE_BYTES: usize = 4 << 20;
/// A file takes a page at least, so a shard whose writes have replaced less keeps that in memory.
const LEAST_SPILLED_BYTES: usize = 4 << 10;

/// A shard on disk keeps its pinned rows in memory up to one part in this many of what it caches.
const PINNED_BESIDE_CACHE: usize = 8;

/// The room that one user's steps want beside pinned versions.
#[derive(Clone, Copy, Default)]
pub(super) struct Want {
    bytes: usize,
    pub until: i64,
}

impl Memory {
    /// Whether pinned versions have lately been in any step's way.
    #[inline]
    pub fn is_cramped(&self) -> bool {
        !self.wants.is_empty()
    }

    /// Whether all that could go to disk is what steps have replaced, so that no save or read can be to blame for a shortage.
    pub fn pins_only_replaced_values(&self) -> bool {
        self.pins_only_replaced_values
    }

    /// Notes that pinned versions are in this user's way. A refusal shows only part of what a step needs, so it is given twice that.
    pub fn want_room_for(&mut self, holder: &Holder, now: i64) {
        let want = self.wants.entry(holder.id).or_default();
        let bytes = holder.refused_bytes.load(Relaxed).saturating_mul(2).max(self.budget.limit / SLACK);
        *want = Want { bytes: bytes.max(want.bytes), until: now + WANTED_FOR };
        self.measured = 0..0;
    }

    /// Moves a slice of the pinned versions to disk, if they are in this user's way. False if they are not, or the disk has no room.
    #[cold]
    pub fn make_room_for(&mut self, holder: &Holder, shards: &mut Shards) -> bool {
        let Some(want) = self.wants.get(&holder.id) else { return false };
        let lacks_room = !self.budget.has_room_for(want.bytes.saturating_sub(holder.steps.load(Relaxed)));
        let is_wanted = self.pins_hinder_writes || lacks_room && self.budget.pinned.load(Relaxed) > 0;
        let helps = |_: &Shard, kind| lacks_room || kind == Old::PinnedVersion;
        let has_moved = is_wanted && self.shelve_some(shards, Some(holder), helps);
        if has_moved {
            self.count(shards);
        }
        has_moved
    }

    /// Shelves what is pinned of shards on disk early, since the rows that they cache would otherwise give way to it.
    pub(super) fn shelve_beside_caches(&self, shards: &mut Shards) {
        let is_crowded = |shard: &Shard, kind| {
            let value = shard.value();
            kind == Old::PinnedRows
                && value.is_on_disk()
                && shard.pinned_row_bytes() > value.memory_bytes() / PINNED_BESIDE_CACHE
        };
        // If there is no room for them there, they stay.
        for _ in 0..if self.budget.has_disk_for_rows { shards.len() } else { 0 } {
            if !self.shelve_some(shards, None, is_crowded) {
                break;
            }
        }
    }

    /// How many of so many `bytes`, which one shard's writes have replaced, may go to disk.
    pub(super) fn spillable(&self, workspace: WorkspaceId, bytes: usize) -> usize {
        if bytes >= LEAST_SPILLED_BYTES && self.spilling.values().any(|&it| it == workspace) {
            bytes
        } else {
            0
        }
    }

    /// Moves a slice of the best candidate that `helps` to disk, for a user's step or for none yet. False if the disk has room for none.
    ///
    /// Rule: training goes on while the store is away, however many rows it changes under a save that waits.
    pub(super) fn shelve_some(
        &self,
        shards: &mut Shards,
        wanter: Option<&Holder>,
        helps: impl Fn(&Shard, Old) -> bool,
    ) -> bool {
        let Some(volume) = &self.volume else { return false };
        let mut candidates = Vec::new();
        for (&key, shard) in shards.iter_mut() {
            let may_spill = self.spillable(key.0, shard.old_bytes().replaced) > 0;
            let all = shard.candidates().into_iter().filter(|it| helps(shard, it.kind));
            candidates.extend(all.filter(|it| it.kind != Old::Replaced || may_spill).map(|it| (it, key)));
        }
        candidates.sort();
        // One user's disk may be full while another's has room.
        candidates.into_iter().any(|(candidate, key)| {
            let _charging = self.owners.get(&key.0).map(|owner| {
                // Whoever holds the most must give way, so its owner may want the room only because others have taken it.
                let is_displaced = wanter.is_some_and(|it| it.id != owner.id || owner.is_beside_others());
                match is_displaced && candidate.kind == Old::PinnedVersion {
                    true => charging(Arc::new(Displaced(owner.writes.disk.clone()))),
                    false => owner.charging_writes(&[]),
                }
            });
            shards.get_mut(&key).is_some_and(|shard| shard.shelve(volume, candidate, SLICE_BYTES).is_ok())
        })
    }
}
