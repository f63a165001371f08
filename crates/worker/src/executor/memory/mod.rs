//! Holds the sum of all steps' tensors to one process's memory, and decides whose steps fail when it is reached.
//!
//! The leader sees to it that shards and programs fit. The rest is for steps, and one user may have all of it while nobody else
//! wants any. Once it is full, the user who holds the most is refused any more, and loses the steps that are running.
//! Everybody else carries on meanwhile, so the limit may be passed for as long as that takes.

mod disk;
mod pins;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use stepwise_graph::NodeId;
use stepwise_protocol::client::Priority;
use stepwise_protocol::step::{Failure, Launch, Shortage};
use stepwise_protocol::{PlanId, StepKey, Version, WorkspaceId};
use stepwise_shard::{Old, Shard, Volume};
use stepwise_tensor::account::{Account, Charging, charging};
use stepwise_tensor::{Result, Tensor, TensorError, ensure, is_in_pool, leave_pool_room};

use self::disk::Disk;
use self::pins::Want;
use super::Shards;

/// The nanoseconds between two measurements of the shards.
const MEASURE_EVERY: i64 = 20_000_000;
/// The nanoseconds between two measurements of a process that has no shards.
const MEASURE_WITHOUT_SHARDS_EVERY: i64 = 1_000_000_000;
/// The nanoseconds between two measurements for each shard, while old versions count. They may go at any moment, and must not
/// then be held against anyone.
const MEASURE_EVERY_A_SHARD: i64 = 1000;
/// Steps may go over by this part of the limit, since the planner does not count a kernel's own scratch space.
const SLACK: usize = 16;
/// Pinned rows are spilled to disk once old versions take this many times the room that is still free.
const PINNED_PER_FREE: usize = 2;

/// The failure of an operation. If it had no room, other steps are taken to be to blame until the step's end has looked.
pub(super) fn failure_of(node: NodeId, error: TensorError) -> Failure {
    let is_crowded = match error.innermost() {
        TensorError::NoRoom(_) => Some(true),
        // One tensor is larger than the whole process, so nothing beside it is to blame.
        TensorError::TooLarge(_) => Some(false),
        _ => None,
    };
    let shortage = is_crowded.map(|is_crowded| Shortage { is_crowded, ..Shortage::default() });
    Failure { shortage, ..Failure::new(node, error) }
}

/// The memory of one task or agent.
pub(super) struct Memory {
    budget: Arc<Budget>,
    /// With none, old versions stay in memory.
    volume: Option<Volume>,
    /// The owner of each workspace that has run a step here.
    owners: BTreeMap<WorkspaceId, Arc<Holder>>,
    /// What each installed program takes.
    programs: BTreeMap<PlanId, usize>,
    /// What the buffers of each user's saves take. They have an allowance beside the limit, but count when a culprit is chosen.
    buffers: BTreeMap<u32, usize>,
    /// The last measurement stands between these times.
    measured: Range<i64>,
    measured_shards: usize,
    /// By user.
    wants: BTreeMap<u32, Want>,
    /// Whether a write has lacked room for the copies that pinned versions would take of it.
    pins_hinder_writes: bool,
    /// The whole values that each step's writes have replaced, and that shards keep until they hear of its commit.
    replaced: BTreeMap<(WorkspaceId, Version), usize>,
    /// The installed plans whose steps may spill those. In their workspaces they count as pinned.
    spilling: BTreeMap<PlanId, WorkspaceId>,
    /// Whether nothing else is pinned, in memory or on disk.
    pins_only_replaced_values: bool,
}

struct Budget {
    limit: usize,
    has_disk_for_rows: bool,
    /// What shards and programs take, with the old versions that count.
    taken: AtomicUsize,
    /// How much of that is for saves and reads, and could go to disk.
    pinned: AtomicUsize,
    /// What all steps hold.
    used: AtomicUsize,
    /// Whether a fold has made copies that the last measurement lacks, or writes have made enough to matter.
    is_stale: AtomicBool,
    /// What writes have made since that measurement.
    written: AtomicUsize,
    holders: Mutex<Vec<Weak<Holder>>>,
}

/// What one user holds.
pub(super) struct Holder {
    id: u32,
    budget: Arc<Budget>,
    steps: AtomicUsize,
    /// What writes have made or taken over: shards' new values, and what is needed to undo them or to read a snapshot.
    writes: Arc<Writes>,
    /// What the user's old versions take: how far that is above the size of the shards, and the rows that snapshots and saves keep.
    retained: AtomicUsize,
    /// The priority of the user's latest step. Each level counts as holding a quarter as much.
    level: AtomicUsize,
    was_refused: AtomicBool,
    /// What the user's steps would have held, had their last refusal been granted.
    refused_bytes: AtomicUsize,
}

/// What one user's shards were found to take.
#[derive(Clone, Copy, Default)]
struct Held {
    values: usize,
    /// What is kept beside those, outside any tensor.
    past: usize,
    /// Their old whole values. The account of writes lacks those that were loaded or streamed.
    old_values: usize,
    pinned_on_disk: usize,
}

/// A write is never refused memory, since it cannot stop half way.
struct Writes {
    budget: Arc<Budget>,
    bytes: AtomicUsize,
    disk: Arc<Disk>,
}

/// The room for the copies that one user's pinned versions take of a committed write. A fold that is refused it waits, and no step fails.
struct Folds(Arc<Holder>);

impl Memory {
    pub fn new(limit: usize, disk: Option<(Volume, bool)>) -> Self {
        let (volume, has_disk_for_rows) =
            disk.map_or((None, false), |(volume, for_rows)| (Some(volume), for_rows));
        let (taken, pinned, used, is_stale, written, holders) = Default::default();
        let budget =
            Arc::new(Budget { limit, has_disk_for_rows, taken, pinned, used, is_stale, written, holders });
        let (owners, programs, buffers, measured, measured_shards, wants, pins_hinder_writes) =
            Default::default();
        let (replaced, spilling, pins_only_replaced_values) = Default::default();
        Self {
            budget,
            volume,
            owners,
            programs,
            buffers,
            measured,
            measured_shards,
            wants,
            pins_hinder_writes,
            replaced,
            spilling,
            pins_only_replaced_values,
        }
    }

    pub fn holder_for(&mut self, launch: &Launch) -> Arc<Holder> {
        if launch.may_spill {
            self.spilling.insert(launch.plan, launch.key.workspace);
        }
        let holder =
            self.owners.entry(launch.key.workspace).or_insert_with(|| self.budget.holder(launch.tenant.id));
        holder.level.store(launch.priority as usize, Relaxed);
        holder.clone()
    }

    pub fn holder_of(&self, tenant: u32) -> Arc<Holder> {
        self.budget.holder(tenant)
    }

    pub fn owner_of(&self, workspace: WorkspaceId) -> Option<&Arc<Holder>> {
        self.owners.get(&workspace)
    }

    pub fn keep_only(&mut self, exists: impl Fn(&WorkspaceId) -> bool) {
        self.owners.retain(|workspace, _| exists(workspace));
        self.measured = 0..0;
    }

    pub fn note_program(&mut self, plan: PlanId, bytes: usize) {
        *self.programs.entry(plan).or_default() += bytes;
        self.measured = 0..0;
    }

    pub fn forget_program(&mut self, plan: PlanId) {
        self.programs.remove(&plan);
        self.spilling.remove(&plan);
        self.measured = 0..0;
    }

    pub fn note_buffers(&mut self, bytes_by_tenant: BTreeMap<u32, usize>) {
        self.buffers = bytes_by_tenant;
    }

    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.budget.has_room_for(bytes)
    }

    /// What a step's writes had replaced at the last measurement, and whether other steps' had replaced enough to matter.
    pub fn replaced_beside(&self, step: StepKey) -> (usize, bool) {
        let own = self.replaced.get(&(step.workspace, step.version())).copied().unwrap_or(0);
        (own, self.replaced.values().sum::<usize>() - own > self.budget.limit / SLACK)
    }

    pub fn forget_programs(&mut self) {
        self.programs.clear();
        self.spilling.clear();
        self.measured = 0..0;
    }

    /// Works out how much room the shards and programs leave, if that is due. If there is none, the shards give up what they keep
    /// only to be quick. If there is little, they spill the old rows that are pinned.
    #[inline]
    pub fn measure(&mut self, shards: &mut Shards, now: i64) {
        if !self.measured.contains(&now)
            || shards.len() != self.measured_shards
            || self.budget.is_stale.load(Relaxed)
        {
            self.measure_now(shards, now);
        }
    }

    #[inline(never)]
    fn measure_now(&mut self, shards: &mut Shards, now: i64) {
        self.budget.is_stale.store(false, Relaxed);
        self.budget.written.store(0, Relaxed);
        self.shelve_beside_caches(shards);
        let mut old = self.count(shards);
        // One slice each time keeps ahead of most jobs. Steps wait for more only if they would otherwise fail.
        while !self.budget.has_room_for(old / PINNED_PER_FREE)
            && self.shelve_some(shards, None, |_, kind| kind == Old::PinnedRows)
        {
            old = self.count(shards);
            if self.budget.has_room_for(0) {
                break;
            }
        }
        self.wants.retain(|_, want| now < want.until);
        let counts = old > self.budget.limit / SLACK || !self.budget.has_room_for(0) || self.is_cramped();
        let period = match shards.len() {
            count if counts => MEASURE_EVERY_A_SHARD * count as i64,
            0 => MEASURE_WITHOUT_SHARDS_EVERY,
            _ => MEASURE_EVERY,
        };
        (self.measured, self.measured_shards) = (now..now + period, shards.len());
    }

    /// Notes what shards, programs and old versions take, and gives the last of those.
    fn count(&mut self, shards: &mut Shards) -> usize {
        let mut held = BTreeMap::<Option<u32>, Held>::new();
        let (mut optional, mut pooled, mut pinned, mut spillable) = (0, 0, 0, 0);
        self.pins_hinder_writes = false;
        self.replaced.clear();
        for ((workspace, _), shard) in shards.iter_mut() {
            let mut replaced = 0;
            for (version, bytes) in shard.replaced_bytes() {
                replaced += bytes;
                *self.replaced.entry((*workspace, version)).or_default() += bytes;
            }
            let pins = shard.old_bytes();
            spillable += self.spillable(*workspace, pins.replaced);
            let own = held.entry(self.owners.get(workspace).map(|holder| holder.id)).or_default();
            let (needed, spare) = shard.past_bytes();
            own.values += shard.value().memory_bytes();
            pooled +=
                shard.value().tensor().map(Tensor::bytes).filter(|it| is_in_pool(it)).map_or(0, <[u8]>::len);
            own.past += needed;
            own.old_values += replaced + pins.pinned_whole;
            own.pinned_on_disk += pins.shelved;
            pinned += pins.pinned;
            self.pins_hinder_writes |= pins.hinder_writes;
            optional += spare;
        }
        let (values, mut old): (usize, _) = (held.values().map(|own| own.values).sum(), 0);
        let holders: BTreeMap<_, _> = self.owners.values().map(|holder| (holder.id, holder)).collect();
        let mut values_by_level = [0; Priority::ALL.len()];
        for (&id, holder) in &holders {
            values_by_level[holder.level.load(Relaxed)] += held.get(&Some(id)).map_or(0, |own| own.values);
        }
        for (id, holder) in holders {
            let Held { values, past, old_values, pinned_on_disk } =
                held.get(&Some(id)).copied().unwrap_or_default();
            let retained = holder.writes.bytes.load(Relaxed).saturating_sub(values).max(old_values) + past;
            holder.retained.store(retained + self.buffers.get(&id).unwrap_or(&0), Relaxed);
            let at_or_above: usize = values_by_level[holder.level.load(Relaxed)..].iter().sum();
            holder.writes.disk.reserved.store(at_or_above - values, Relaxed);
            holder.writes.disk.pinned.store(pinned_on_disk, Relaxed);
            old += retained;
        }
        let taken = values + old + self.programs.values().sum::<usize>();
        self.budget.taken.store(taken, Relaxed);
        self.budget.pinned.store((pinned + spillable).min(old), Relaxed);
        self.pins_only_replaced_values = spillable > 0
            && pinned == 0
            && !self.pins_hinder_writes
            && held.values().all(|it| it.pinned_on_disk == 0);
        leave_pool_room(self.budget.limit.saturating_sub(taken + optional - pooled));
        if optional > 0 && !self.budget.has_room_for(optional) {
            shards.values_mut().for_each(Shard::forget_restore_point);
        }
        old
    }

    /// The user whose steps must go, if the limit has been passed.
    #[inline]
    pub fn culprit(&self) -> Option<Arc<Holder>> {
        if self.budget.has_room_for(0) { None } else { self.budget.heaviest().filter(|it| it.weight(0) > 0) }
    }
}

impl Budget {
    fn holder(self: &Arc<Self>, id: u32) -> Arc<Holder> {
        let mut holders = self.holders.lock().unwrap_or_else(PoisonError::into_inner);
        holders.retain(|holder| holder.strong_count() > 0);
        holders.iter().filter_map(Weak::upgrade).find(|holder| holder.id == id).unwrap_or_else(|| {
            let (steps, retained, level, was_refused, refused_bytes) = Default::default();
            let writes = Arc::new(Writes {
                budget: self.clone(),
                bytes: 0.into(),
                disk: Arc::new(Disk::new(self.limit, self.has_disk_for_rows)),
            });
            let budget = self.clone();
            let holder =
                Arc::new(Holder { id, budget, steps, writes, retained, level, was_refused, refused_bytes });
            holders.push(Arc::downgrade(&holder));
            holder
        })
    }

    #[inline]
    fn has_room_for(&self, bytes: usize) -> bool {
        let wanted = (self.used.load(Relaxed) + self.taken.load(Relaxed)).saturating_add(bytes);
        wanted <= self.limit.saturating_add(self.limit / SLACK)
    }

    #[cold]
    fn heaviest(&self) -> Option<Arc<Holder>> {
        let holders = self.holders.lock().unwrap_or_else(PoisonError::into_inner);
        holders.iter().filter_map(Weak::upgrade).max_by_key(|holder| holder.weight(0))
    }
}

impl Holder {
    /// Charges the thread's new tensors to this user's steps.
    pub fn charging_steps(self: &Arc<Self>) -> Charging {
        charging(self.clone())
    }

    /// Charges them to this user's shards instead, along with `values`, which a shard may keep.
    pub fn charging_writes(&self, values: &[Tensor]) -> Charging {
        let account: Arc<dyn Account> = self.writes.clone();
        values.iter().for_each(|value| value.charge_to(&account));
        charging(account)
    }

    /// Charges what the thread reserves to this user's folds.
    pub fn charging_folds(self: &Arc<Self>) -> Charging {
        charging(Arc::new(Folds(self.clone())))
    }

    /// Counts tensors that another process has sent.
    pub fn receive(self: &Arc<Self>, tensors: &[Tensor]) {
        let account: Arc<dyn Account> = self.clone();
        tensors.iter().for_each(|tensor| tensor.charge_to(&account));
    }

    /// Whether a failure comes of a refusal of memory. A kernel that cannot return one panics, and only the flag shows that.
    pub fn take_refusal(&self, failure: &Failure) -> bool {
        self.was_refused.swap(false, Relaxed) || failure.shortage.is_some_and(|it| it.is_crowded)
    }

    /// Whether its last refusal was only for what saves and reads have pinned.
    pub fn was_behind_pins(&self) -> bool {
        self.writes.disk.was_behind_pins.load(Relaxed)
    }

    /// Notes that its steps lack room for `bytes` more, and says whether they would have it but for pinned versions.
    pub fn note_lack(&self, bytes: usize) -> bool {
        let Budget { limit, taken, pinned, used, .. } = &*self.budget;
        let (needed, pinned) = (self.steps.load(Relaxed).saturating_add(bytes), pinned.load(Relaxed));
        let room =
            limit.saturating_add(limit / SLACK).saturating_sub(taken.load(Relaxed).saturating_sub(pinned));
        let fits_beside_others = used.load(Relaxed).saturating_add(bytes) <= room;
        let is_behind_pins = pinned > 0 && needed <= room && (fits_beside_others || room < needed + pinned);
        self.refused_bytes.store(if is_behind_pins { needed } else { 0 }, Relaxed);
        self.writes.disk.was_behind_pins.store(is_behind_pins, Relaxed);
        is_behind_pins
    }

    /// Whether other users' steps hold enough to matter.
    pub fn is_beside_others(&self) -> bool {
        self.budget.used.load(Relaxed).saturating_sub(self.steps.load(Relaxed)) > self.budget.limit / SLACK
    }

    /// Notes that it cannot have `bytes` more, and says why.
    pub fn refuse(&self, bytes: usize) -> TensorError {
        self.was_refused.store(true, Relaxed);
        self.note_lack(bytes);
        let [steps, retained, taken] =
            [&self.steps, &self.retained, &self.budget.taken].map(|it| it.load(Relaxed));
        let room = self.budget.limit.saturating_sub(taken);
        TensorError::NoRoom(format!(
            "the limit 'task_memory' is {} bytes here, of which shards and programs leave {room} for all \
             steps. Your steps need {}, and your unsaved or pinned old versions hold {retained}",
            self.budget.limit,
            steps.saturating_add(bytes)
        ))
    }

    fn weight(&self, more_bytes: usize) -> usize {
        let held = self.steps.load(Relaxed) + self.retained.load(Relaxed);
        held.saturating_add(more_bytes) >> (2 * self.level.load(Relaxed))
    }
}

impl Account for Holder {
    #[inline]
    fn admit(&self, bytes: usize) -> Result<()> {
        let is_lighter = |other: Arc<Self>| self.weight(bytes) < other.weight(0);
        if self.budget.has_room_for(bytes) || self.budget.heaviest().is_some_and(is_lighter) {
            Ok(())
        } else {
            Err(self.refuse(bytes))
        }
    }

    fn has_room_for(&self, bytes: usize) -> bool {
        self.budget.has_room_for(bytes)
    }

    fn charge(&self, bytes: usize) {
        self.steps.fetch_add(bytes, Relaxed);
        self.budget.used.fetch_add(bytes, Relaxed);
    }

    fn refund(&self, bytes: usize) {
        let before = self.steps.fetch_sub(bytes, Relaxed);
        debug_assert!(before >= bytes, "only what was charged is refunded");
        self.budget.used.fetch_sub(bytes, Relaxed);
    }

    fn disk(&self) -> Option<Arc<dyn Account>> {
        self.writes.disk()
    }
}

impl Account for Folds {
    fn admit(&self, bytes: usize) -> Result<()> {
        ensure!(self.0.budget.has_room_for(bytes), "there is no room for the copies of a write");
        Ok(())
    }

    fn charge(&self, bytes: usize) {
        self.0.charge(bytes);
    }

    /// The copies have been made by then, so the room stays taken until they are measured.
    fn refund(&self, bytes: usize) {
        self.0.refund(bytes);
        self.0.budget.taken.fetch_add(bytes, Relaxed);
        self.0.budget.is_stale.store(true, Relaxed);
    }
}

impl Account for Writes {
    fn admit(&self, _: usize) -> Result<()> {
        Ok(())
    }

    fn charge(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
        if self.budget.written.fetch_add(bytes, Relaxed) + bytes > self.budget.limit / SLACK {
            self.budget.is_stale.store(true, Relaxed);
        }
    }

    fn refund(&self, bytes: usize) {
        self.bytes.fetch_sub(bytes, Relaxed);
    }

    fn disk(&self) -> Option<Arc<dyn Account>> {
        Some(self.disk.clone())
    }
}

#[cfg(test)]
mod tests {
    use stepwise_tensor::DType;
    use stepwise_tensor::account::Reservation;

    use super::*;

    fn make(holder: &Arc<Holder>, mebibytes: usize) -> Result<Tensor> {
        let _charging = holder.charging_steps();
        Tensor::scratch(DType::Bool, &[mebibytes << 20])
    }

    #[test]
    fn the_sum_is_limited_and_only_whoever_holds_the_most_is_refused() {
        let memory = Memory::new(16 << 20, None);
        let (greedy, modest) = (memory.budget.holder(1), memory.budget.holder(2));
        let hoard = [make(&greedy, 8).unwrap(), make(&greedy, 8).unwrap()];
        assert!(make(&greedy, 2).unwrap_err().to_string().contains("task_memory"));
        assert!(memory.culprit().is_none());

        let _little = make(&modest, 2).unwrap();
        assert_eq!(memory.culprit().map(|holder| holder.id), Some(1));
        assert!(make(&modest, 15).is_err(), "it would then hold the most itself");
        drop(hoard);
        assert!(memory.culprit().is_none() && make(&modest, 15).is_ok());
    }

    #[test]
    fn the_room_that_one_fold_has_used_is_not_given_to_the_next_before_it_is_measured() {
        let mut memory = Memory::new(16 << 20, None);
        let holder = memory.budget.holder(1);
        let _charging = holder.charging_folds();
        memory.measure(&mut Shards::default(), 0);
        assert!(Reservation::of(10 << 20).is_ok());
        assert!(Reservation::of(10 << 20).is_err());
        assert!(!holder.was_refused.load(Relaxed));
        memory.measure(&mut Shards::default(), 1);
        assert!(Reservation::of(10 << 20).is_ok());
    }

    #[test]
    fn a_higher_priority_may_hold_four_times_as_much_before_it_is_the_culprit() {
        let memory = Memory::new(16 << 20, None);
        let (high, normal) = (memory.budget.holder(1), memory.budget.holder(2));
        high.level.store(1, Relaxed);
        let _held = [make(&normal, 5).unwrap(), make(&high, 13).unwrap()];
        assert_eq!(memory.culprit().map(|holder| holder.id), Some(2));
    }
}
