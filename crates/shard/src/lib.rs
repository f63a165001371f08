//! One shard and the versions of it that are still needed.
//!
//! A write goes in place and leaves behind what it overwrote. Nearly every read wants the newest version,
//! and pays nothing; an older one is rebuilt from the leftovers, and an abort puts them back.
//!
//! A large write can be staged, undone and folded a slice at a time, and every version stays readable between slices.
//!
//! The newest version is a [`Value`], which may store only the rows that have been written, and keep most on a [`Disk`]. Nothing else here depends on that.

mod bitmap;
mod changes;
#[cfg(test)]
mod compaction_tests;
mod disk;
mod fake_disk;
mod growth;
mod inputs;
mod invariants;
mod large_update;
mod layer;
mod lending;
mod marks;
mod past;
mod rewind;
mod scatter;
mod selection;
mod shelving;
mod snapshot;
mod sparse;
#[cfg(test)]
mod tests;
mod unsent;
mod update;
mod value;
mod wanted;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use stepwise_graph::UpdateKind;
use stepwise_protocol::Version;
use stepwise_protocol::control::SaveOrder;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::Watermark;
use stepwise_tensor::account::Reservation;
use stepwise_tensor::{DType, Result, Tensor, TensorError};

pub use self::bitmap::Bitmap;
use self::changes::Changes;
pub use self::disk::{Disk, File, Request};
pub use self::fake_disk::{DiskFault, FakeDisk};
pub use self::large_update::LargeUpdate;
use self::layer::Shelf;
pub use self::layer::{FirstRows, Origin, Volume};
pub use self::marks::Marks;
use self::past::{Overwritten, SpareRoom};
pub use self::selection::{COMPACTION_CYCLE, COMPACTION_SLICES, Run, Selection};
pub use self::shelving::{Candidate, Old, OldBytes};
use self::snapshot::Snapshot;
pub use self::sparse::Packing;
pub use self::unsent::RowBatch;
use self::unsent::Unsent;
pub use self::value::Value;
use self::wanted::Wanted;

/// A write reserves no room in this many snapshots, which are enough for a restore point and a save. They are counted as they grow.
const UNRESERVED_SNAPSHOTS: usize = 2;
/// The most that a read of an old version takes for each id, in hash tables.
const REWOUND_ID_BYTES: usize = 80;

/// A range of one variable's rows. Row ids given to it are those of the whole variable.
pub struct Shard {
    first_row: usize,
    /// How many rows it has, if it is sparse. Each of its values is then a [`Packing`].
    sparse_rows: Option<usize>,
    /// The newest version, staged or committed.
    value: Value,
    head: Version,
    /// The writes that the watermark has not passed, oldest first.
    writes: VecDeque<Write>,
    /// Whether the last of those is only partly in `value`, as it is being staged or undone. `head` is then the version before it.
    is_partly_written: bool,
    /// Whether the first of those is partly folded, so that only a snapshot has the version before it.
    is_partly_folded: bool,
    /// Pinned versions that the watermark has passed.
    snapshots: Vec<Snapshot>,
    /// The version that the latest save is of, and how many rows from the start it has no more need of.
    saved: Option<(Version, usize)>,
    changes: Changes,
    /// While a new copy is being made from this one.
    unsent: Option<Unsent>,
    /// The room that snapshots will need for each unfolded write, and for the one that is about to be staged.
    snapshot_room: VecDeque<(Version, Reservation)>,
    /// Empty unless there are `writes`.
    spare_room: SpareRoom,
    /// See [`Self::take_released_bytes`].
    released_bytes: usize,
    /// The version that it was loaded at, if that was the variable's first value and no later checkpoint has been made.
    first_value: Option<Version>,
    /// Whether the last restore point to end was given up for its size.
    has_outgrown_restore_point: bool,
}

struct Write {
    before: Version,
    after: Version,
    /// In the order that it happened.
    overwritten: VecDeque<Overwritten>,
    /// The position of the one that is on its way to disk, and what it has there so far.
    shelving: Option<Box<(usize, Shelf)>>,
}

impl Write {
    fn new(before: Version, after: Version, overwritten: VecDeque<Overwritten>) -> Self {
        Self { before, after, overwritten, shelving: None }
    }
}

/// Whether a rollback would go back to this snapshot. A variable that is younger than the restore point goes back to
/// the version that it was `loaded` at.
fn is_restore_point(snapshot: &Snapshot, watermark: &Watermark, loaded: Version) -> bool {
    let is_at = |point| snapshot.tickets.contains(&point);
    let precedes = |point| snapshot.version == loaded && point < snapshot.tickets.start;
    watermark.restore_point.is_some_and(|point| is_at(point) || precedes(point))
}

/// For a version that is held, and yet could not be read.
fn unreadable() -> TensorError {
    TensorError::Invalid("the shard cannot be brought into memory whole".into())
}

/// The most bytes of old rows that a shard with this value keeps for its restore point. Past that, so much has changed
/// that a rollback loads the shard instead.
fn restore_point_limit(value: &Value) -> usize {
    let bytes = value.allowed_bytes();
    (bytes / 8).max(if value.stays_layered() { value.size() / 2 } else { bytes / 2 }.min(1 << 20))
}

impl Shard {
    /// A shard that holds only `version`, of which any row may differ from the variable's first value.
    pub fn new(first_row: usize, value: impl Into<Value>, version: Version) -> Self {
        let value = value.into();
        let mut written = Bitmap::new(value.rows(), value.row_bytes());
        written.set_all();
        Self::loaded(first_row, value, version, written)
    }

    /// A shard that holds only `version`, which is the variable's first value except in the `written` rows.
    pub fn loaded(first_row: usize, value: Value, version: Version, written: Bitmap) -> Self {
        let first_value = written.is_clear().then_some(version);
        let changes = Changes::new(version, written);
        Self {
            first_row,
            sparse_rows: None,
            value,
            head: version,
            writes: VecDeque::new(),
            is_partly_written: false,
            is_partly_folded: false,
            snapshots: Vec::new(),
            saved: None,
            changes,
            unsent: None,
            snapshot_room: VecDeque::new(),
            spare_room: SpareRoom::default(),
            released_bytes: 0,
            first_value,
            has_outgrown_restore_point: false,
        }
    }

    /// Its rows' ids.
    pub fn rows(&self) -> Range<usize> {
        self.first_row..self.first_row + self.sparse_rows.unwrap_or(self.value.rows())
    }

    /// Those of these ids whose rows may ever have been written, in order.
    pub fn stored_ids(&self, ids: Range<usize>) -> Vec<i64> {
        let own = ids.start - self.first_row..ids.end - self.first_row;
        self.value.stored_rows(own).flatten().map(|row| (self.first_row + row) as i64).collect()
    }

    /// The newest version.
    pub fn head(&self) -> Version {
        self.head
    }

    /// Whether `version` can be staged, or go on being staged, on top of `base`.
    pub fn accepts(&self, base: Version, version: Version) -> bool {
        self.head == base
            && (!self.is_partly_written || self.writes.back().is_some_and(|it| it.after == version))
    }

    /// Begins to bring these rows from disk, for a read that is to come. Ids that it lacks are for that read to refuse.
    #[inline]
    pub fn read_ahead(&mut self, ids: &Tensor) {
        if self.value.is_on_disk()
            && let Ok(rows) = self.local_rows(ids)
        {
            self.value.read_ahead(&rows);
        }
    }

    /// Begins to read these of its rows from disk, for the next [`Self::copy_range`] or [`Self::copy_listed`].
    pub fn expect_copy(&self, ids: impl Iterator<Item = usize>) {
        self.value.expect_copy(ids.map(|id| id - self.first_row));
    }

    /// Has a write fail that would take its newest version past so much memory, if that is elastic and has no disk.
    pub fn limit_growth(&mut self, bytes: usize) {
        self.value.limit_growth(bytes);
    }

    /// The newest version's value, with any part of the next that has been staged.
    pub fn value(&self) -> &Value {
        &self.value
    }

    /// The newest version's value, with all the rest forgotten.
    pub fn into_value(self) -> Value {
        self.value
    }

    /// Whether it keeps any version but the newest, and the one that a rollback would go back to.
    pub fn has_past(&self) -> bool {
        !self.writes.is_empty() || !matches!(&self.snapshots[..], [] | [Snapshot { is_optional: true, .. }])
    }

    /// What its old versions take, apart from their tensors, which an account counts. It gives what is needed, and then what is
    /// kept only for a quick rollback.
    pub fn past_bytes(&self) -> (usize, usize) {
        let listed: usize = self.overwritten_since(0).map(Overwritten::listed_rows).sum();
        let indexes: usize =
            self.overwritten_since(0).filter_map(Overwritten::shelf).map(Shelf::memory_bytes).sum();
        let of_snapshots = |is_optional| -> usize {
            self.snapshots.iter().filter(|kept| kept.is_optional == is_optional).map(Snapshot::bytes).sum()
        };
        (listed * size_of::<usize>() + indexes + of_snapshots(false), of_snapshots(true))
    }

    /// How much the snapshots and loaded values that have ended since the last call had taken from the allocator.
    pub fn take_released_bytes(&mut self) -> usize {
        std::mem::take(&mut self.released_bytes)
    }

    /// Reserves what its snapshots will take once a write of so many listed `rows`, which makes `version`, is folded.
    ///
    /// Rule: each snapshot copies the rows that a write replaces, so a write is neither staged nor folded without room for that.
    #[inline]
    pub fn reserve_for_snapshots(&mut self, version: Version, rows: impl FnOnce() -> usize) -> Result<()> {
        if self.snapshots.len() <= UNRESERVED_SNAPSHOTS {
            return Ok(());
        }
        let (rows, snapshots) = (rows(), self.snapshots.iter().skip(UNRESERVED_SNAPSHOTS));
        if rows == 0 {
            return Ok(());
        }
        let needed: usize = snapshots.map(|kept| kept.most_growth(rows, self.value.rows())).sum();
        let own = self.snapshot_room.iter().filter(|(other, _)| *other == version);
        let reserved = own.map(|(_, room)| room.bytes()).sum();
        if needed > reserved {
            let room = Reservation::of(needed - reserved).inspect_err(|_| {
                let growing =
                    self.snapshots.iter_mut().skip(UNRESERVED_SNAPSHOTS).filter(|it| !it.is_whole());
                growing.for_each(|kept| kept.hinders_writes = true);
            })?;
            self.snapshot_room.push_back((version, room));
        }
        Ok(())
    }

    /// Frees what is kept only for a quick rollback, which will then load the shard instead.
    pub fn forget_restore_point(&mut self) {
        self.snapshots.retain(|kept| !kept.is_optional);
    }

    /// Times how fast its old versions grow. The next fold gives up a restore point that would outgrow its limit within seconds.
    ///
    /// A short burst of steps looks the same. So that of a checkpoint is timed only if the one before it did not last either.
    pub fn watch_restore_points(&mut self, now: impl Fn() -> Duration) {
        let limit = restore_point_limit(&self.value);
        let is_in_doubt =
            |kept: &&mut Snapshot| self.has_outgrown_restore_point || Some(kept.version) == self.first_value;
        self.snapshots.iter_mut().filter(is_in_doubt).for_each(|kept| kept.watch_growth(limit, &now));
    }

    /// Whether [`Self::read`] can give `version` without a copy.
    pub fn holds_whole(&self, version: Version) -> bool {
        self.value.tensor().is_some()
            && matches!(self.past(version), Some((newer, None)) if self.overwritten_since(newer).all(|it| matches!(it, Overwritten::Whole(_))))
    }

    /// How many overwritten rows any read of `version` has to look through.
    pub fn rows_written_since(&self, version: Version) -> usize {
        self.past(version)
            .map_or(0, |(newer, _)| self.overwritten_since(newer).map(Overwritten::listed_rows).sum())
    }

    /// Whether it can answer for `version`.
    pub fn holds(&self, version: Version) -> bool {
        self.past(version).is_some()
    }

    /// The whole shard as of `version`, or `None` if it does not hold that version. If it is sparse, that is a [`Packing`].
    /// It is also `None` if there is no memory for a copy of a value that is not one tensor.
    pub fn read(&self, version: Version) -> Option<Tensor> {
        let (newer, snapshot) = self.past(version)?;
        if self.is_sparse() {
            let replaced = || match self.overwritten_since(newer).last()? {
                Overwritten::Whole(old) => Some(Ok(old.clone())),
                other => other.shelf().map(Shelf::to_tensor),
            };
            return snapshot
                .and_then(Snapshot::packing)
                .or_else(replaced)
                .unwrap_or_else(|| self.value.to_tensor())
                .ok();
        }
        if snapshot.is_some_and(Snapshot::has_shelves) {
            let mut whole = self.value.room_for_all().ok()?;
            return self
                .copy(version, &Wanted::Range(0..self.value.rows()), whole.bytes_mut())
                .map(|()| whole);
        }
        let mut value = Value::from(self.value.to_tensor().ok()?);
        self.overwritten_since(newer).for_each(|overwritten| value.undo(overwritten));
        snapshot.inspect(|kept| kept.put_back(&mut value));
        value.to_tensor().ok()
    }

    /// Some rows as of `version`, shaped as `ids` and then a row, or `None` if it does not hold that version.
    pub fn read_rows(&self, version: Version, ids: &Tensor) -> Option<Result<Tensor>> {
        let (newer, snapshot) = self.past(version)?;
        let read = || {
            let id_bytes = size_of::<usize>() + if newer < self.writes.len() { REWOUND_ID_BYTES } else { 0 };
            let _scratch = Reservation::for_scratch(ids.len() * id_bytes)?;
            let rows = self.local_rows(ids)?;
            let shape = [ids.shape(), self.value.row_shape()].concat();
            let mut out = Tensor::scratch(self.value.dtype(), &shape)?;
            if self.is_sparse() {
                let packing = self.read(version).ok_or_else(unreadable)?;
                Packing::of(&packing).gather(rows.iter().map(|row| self.first_row + row), out.bytes_mut());
                return Ok(out);
            }
            self.value.gather(&rows, out.bytes_mut())?;
            rewind::rewind_rows(self.overwritten_since(newer), snapshot, &rows, out.bytes_mut());
            Ok(out)
        };
        Some(read())
    }

    /// Copies consecutive rows as of `version` into `out`, which is their size. `None` if it lacks either.
    #[must_use]
    pub fn copy_range(&self, version: Version, rows: Range<usize>, out: &mut [u8]) -> Option<()> {
        let own = rows.start.checked_sub(self.first_row)?..rows.end.checked_sub(self.first_row)?;
        self.copy(version, &Wanted::Range(own), out)
    }

    /// As [`Self::copy_range`], for rows whose ids ascend.
    #[must_use]
    pub fn copy_listed(&self, version: Version, ids: &[i64], out: &mut [u8]) -> Option<()> {
        let own = ids.iter().map(|&id| usize::try_from(id).ok()?.checked_sub(self.first_row));
        self.copy(version, &Wanted::Ascending(&own.collect::<Option<Vec<_>>>()?), out)
    }

    /// Applies all of a step's updates to the newest version, making `version`. On error nothing changes.
    pub fn stage(&mut self, version: Version, updates: &[UpdateKind], inputs: &mut [Tensor]) -> Result<()> {
        self.stage_slice(version, updates, inputs, true)
    }

    /// Applies the next of a step's updates. The last slice makes `version`. On error this slice changes nothing, and any
    /// earlier ones stay until the shard is rewound.
    pub fn stage_slice(
        &mut self,
        version: Version,
        updates: &[UpdateKind],
        inputs: &mut [Tensor],
        is_last: bool,
    ) -> Result<()> {
        self.assert_can_stage(version);
        Probe::WriteStagedInSlices.hit_if(!is_last);
        let mut write = Write::new(self.head, version, VecDeque::new());
        let mut inputs = inputs.iter_mut();
        let outcome = updates.iter().try_for_each(|&kind| {
            write.overwritten.push_back(self.update(kind, &mut inputs)?);
            Ok(())
        });
        if outcome.is_err() {
            write.overwritten.iter().rev().for_each(|overwritten| self.put_back(overwritten));
            return outcome;
        }
        self.log_slice(write);
        if is_last {
            (self.head, self.is_partly_written) = (version, false);
        }
        Ok(())
    }

    fn assert_can_stage(&self, version: Version) {
        assert!(version.ticket > self.head.ticket, "a shard's versions must ascend");
        assert!(self.accepts(self.head, version), "a write cannot build on part of another");
    }

    /// Adds a slice to the write that is being staged, or begins one with it.
    fn log_slice(&mut self, mut slice: Write) {
        match self.writes.back_mut() {
            Some(begun) if self.is_partly_written => begun.overwritten.append(&mut slice.overwritten),
            _ => self.writes.push_back(slice),
        }
        self.is_partly_written = true;
    }

    /// Undoes every write after `version`. False if that version is not in this shard's past, in which case
    /// the shard is stale or from another generation, and must be thrown away.
    ///
    /// Rule: a shard that slept through epochs learns where each one ended. The version names the epoch too,
    /// so this is exact however many were missed.
    #[must_use]
    pub fn rewind(&mut self, version: Version) -> bool {
        let Some((newer, None)) = self.past(version) else { return false };
        self.undo_from(newer, &mut { usize::MAX });
        true
    }

    /// Does as much of a [rewind](Self::rewind) as `budget` pays for, in bytes to be moved. False if any is left to do.
    #[must_use]
    pub fn rewind_within(&mut self, version: Version, budget: &mut usize) -> bool {
        let Some((newer, None)) = self.past(version) else { return true };
        self.undo_from(newer, budget);
        self.writes.len() == newer
    }

    /// The version before the first write, whole or in part, that `is_aborted` accepts.
    pub fn version_before(&self, is_aborted: impl Fn(Version) -> bool) -> Option<Version> {
        let first = self.writes.iter().position(|write| is_aborted(write.after))?;
        let mut later = self.writes.range(first..);
        assert!(later.all(|write| is_aborted(write.after)), "a write has outlived the one that it builds on");
        Some(self.writes[first].before)
    }

    /// Follows a rollback, which gave the value of version `old` the name `new`. It puts back only the rows that have
    /// changed since. False if it no longer holds that version in memory, and so must be loaded.
    #[must_use]
    pub fn restore(&mut self, old: Version, new: Version) -> bool {
        let Some((newer, snapshot)) = self.past(old) else { return false };
        // Reading rows back from disk would pause the task, and a load does not.
        if snapshot.is_some_and(Snapshot::has_shelves)
            || self.overwritten_since(newer).any(|it| it.shelf().is_some())
        {
            return false;
        }
        self.undo_from(newer, &mut { usize::MAX });
        Probe::ShardRewound.hit_if(self.head != old);
        let mut value = std::mem::take(&mut self.value);
        if let Some(snapshot) = self.snapshots.iter().find(|kept| kept.version == old) {
            match snapshot.whole.as_ref().filter(|_| self.is_sparse()) {
                Some(packing) => value = packing.clone().into(),
                None => snapshot.put_back(&mut value),
            }
        }
        let restored = Self::loaded(self.first_row, value, new, self.changes.written());
        *self = Self { sparse_rows: self.sparse_rows, ..restored };
        true
    }

    /// Forgets the versions that `watermark` has passed, except the pinned ones and the restore point. Of a version that
    /// is pinned only for a save, and is too costly to be the next restore point, it forgets the rows that are saved.
    pub fn fold(&mut self, watermark: &Watermark) {
        let _ = self.fold_within(watermark, &mut { usize::MAX });
    }

    /// Does as much of a [fold](Self::fold) as `budget` pays for, in bytes to be moved. False if any is left to do.
    ///
    /// It stops at a write whose copies the thread's account has no room for. The pinned versions share that write until a later
    /// watermark finds room, or fewer pins.
    #[must_use]
    pub fn fold_within(&mut self, watermark: &Watermark, budget: &mut usize) -> bool {
        self.value.settle();
        while self.writes.len() > usize::from(self.is_partly_written)
            && watermark.has_passed(self.writes[0].after.ticket)
        {
            if !std::mem::replace(&mut self.is_partly_folded, true) {
                self.begin_fold(watermark);
            }
            if !self.has_room_to_fold() {
                self.release_snapshots(watermark);
                if !self.has_room_to_fold() {
                    break;
                }
            }
            while let Some(overwritten) = self.writes[0].overwritten.pop_front_if(|_| *budget > 0) {
                *budget = budget.saturating_sub(overwritten.cost());
                self.snapshots.iter_mut().for_each(|snapshot| snapshot.keep(&overwritten));
                self.released_bytes += overwritten.heap_bytes();
                self.spare_room.keep(overwritten);
            }
            if self.writes.pop_front_if(|write| write.overwritten.is_empty()).is_none() {
                Probe::WriteFoldedInSlices.hit();
                return false;
            }
            self.is_partly_folded = false;
        }
        if self.writes.is_empty() {
            self.spare_room.clear();
        }
        let waiting = self.writes.front().filter(|_| self.is_partly_folded).map(|write| write.after);
        self.snapshot_room.retain(|(version, _)| {
            !watermark.has_passed(version.ticket) || waiting.is_some_and(|first| *version >= first)
        });
        self.release_snapshots(watermark);
        true
    }

    /// Reserves room for the oldest write in the snapshots that were made after it was staged.
    fn has_room_to_fold(&mut self) -> bool {
        self.snapshots.len() <= UNRESERVED_SNAPSHOTS || {
            let rows = self.writes[0].overwritten.iter().map(Overwritten::listed_rows).sum();
            self.reserve_for_snapshots(self.writes[0].after, || rows).is_ok()
        }
    }

    /// Forgets the snapshots, and the parts of one, that are no longer needed.
    fn release_snapshots(&mut self, watermark: &Watermark) {
        let limit = restore_point_limit(&self.value);
        self.first_value.take_if(|first| watermark.restore_point > Some(first.ticket));
        // Watermarks can overtake each other. One that has not passed a snapshot may predate its pin.
        self.snapshots.retain_mut(|kept| {
            if !watermark.has_passed(kept.tickets.end) {
                return true;
            }
            let was_restore_point = kept.is_optional;
            kept.is_optional = !kept.is_pinned(watermark);
            let is_current = is_restore_point(kept, watermark, self.changes.start());
            let is_wanted = !kept.is_optional || is_current && kept.fits_in(limit);
            if !is_wanted && (is_current || was_restore_point) {
                self.has_outgrown_restore_point = is_current;
            }
            self.released_bytes += if is_wanted { 0 } else { kept.bytes_ever_kept() };
            is_wanted
        });
        if let Some((version, rows)) = self.saved
            && let Some(snapshot) = self.snapshots.iter_mut().find(|kept| kept.version == version)
            && snapshot.is_only_for_saving(watermark)
            && !(watermark.restore_point.is_some() && snapshot.fits_in(limit))
        {
            snapshot.forget_before(rows);
        }
    }

    /// Starts a snapshot of the version before the oldest write, if that is still wanted.
    fn begin_fold(&mut self, watermark: &Watermark) {
        let Write { before, after, .. } = self.writes[0];
        let snapshot = Snapshot::new(before, after, &self.value);
        if watermark.saving.iter().any(|pin| snapshot.tickets.contains(pin)) {
            // A standby is never asked to save, but may take over, and should then know what has changed since.
            self.changes.cut(before, || {
                let mut later = Bitmap::new(self.value.rows(), self.value.row_bytes());
                self.writes.iter().flat_map(|write| &write.overwritten).for_each(|it| it.mark(&mut later));
                later
            });
        }
        if snapshot.is_pinned(watermark) || is_restore_point(&snapshot, watermark, self.changes.start()) {
            self.snapshots.push(snapshot);
        }
    }

    /// Begins a save of `version`, and chooses the rows to write. `None` if it does not hold that version.
    pub fn begin_save(&mut self, version: Version, order: &SaveOrder) -> Option<Selection> {
        if self.is_sparse() {
            return Some(Selection::of_sparse(self.rows(), Packing::of(&self.read(version)?).ids(), order));
        }
        let (newer, snapshot) = self.past(version)?;
        // Writes after `version` belong to the next save as well.
        let mut later = self.changes.blank();
        self.overwritten_since(newer).for_each(|overwritten| overwritten.mark(&mut later));
        snapshot.inspect(|snapshot| snapshot.mark(&mut later));
        let since = self.changes.follow(order);
        self.changes.cut(version, || later);
        self.saved = Some((version, 0));
        let (changed, written) = (self.changes.since(since), self.changes.written());
        let holds = if self.value.is_elastic() { self.value.stored() } else { self.value.rows() };
        Some(Selection::new(self.rows(), (self.value.row_bytes(), holds), (since, changed), &written, order))
    }

    /// Notes that the save of `version` needs no row with an id below `end`.
    pub fn advance_save(&mut self, version: Version, end: usize) {
        if let Some((_, rows)) = self.saved.as_mut().filter(|(saving, _)| *saving == version) {
            *rows = end.saturating_sub(self.first_row);
        }
    }

    /// Whether `version` is still pinned, but a save has used up some of it.
    pub fn has_spent(&self, version: Version) -> bool {
        self.snapshots.iter().any(|kept| kept.version == version && kept.first_row > 0)
    }

    fn copy(&self, version: Version, wanted: &Wanted, out: &mut [u8]) -> Option<()> {
        if let Some(rows) = self.sparse_rows {
            let (packing, first) =
                (self.read(version).filter(|_| wanted.span().end <= rows)?, self.first_row);
            match wanted {
                Wanted::Range(own) => Packing::of(&packing).spread(first + own.start..first + own.end, out),
                Wanted::Ascending(own) => {
                    Packing::of(&packing).gather(own.iter().map(|row| first + row), out)
                }
            }
            return Some(());
        }
        let (span, width) = (wanted.span(), self.value.row_bytes());
        let (newer, snapshot) =
            self.past_from(version, span.start).filter(|_| span.end <= self.value.rows())?;
        self.value.copy(wanted, out).ok()?;
        self.overwritten_since(newer).for_each(|overwritten| overwritten.put_back_in(wanted, out, width));
        snapshot.inspect(|snapshot| snapshot.put_back_in(wanted, out));
        Some(())
    }

    fn past(&self, version: Version) -> Option<(usize, Option<&Snapshot>)> {
        self.past_from(version, 0)
    }

    /// Where `version` is, from `row` on: the first of `writes` that came after it, and the snapshot if it is older still.
    ///
    /// Rule: a read names the version it needs, and a shard that lacks that version cannot answer.
    fn past_from(&self, version: Version, row: usize) -> Option<(usize, Option<&Snapshot>)> {
        let mut unfolded = usize::from(self.is_partly_folded)..self.writes.len();
        if version == self.head && !self.is_partly_written {
            Some((self.writes.len(), None))
        } else if let Some(newer) = unfolded.find(|&at| self.writes[at].before == version) {
            Some((newer, None))
        } else {
            let kept = self.snapshots.iter().find(|kept| kept.version == version && kept.first_row <= row)?;
            Some((0, Some(kept)))
        }
    }

    /// Newest first.
    fn overwritten_since(&self, newer: usize) -> impl Iterator<Item = &Overwritten> {
        self.writes.range(newer..).rev().flat_map(|write| write.overwritten.iter().rev())
    }

    /// Undoes the writes from this position on, newest first, until the budget is spent.
    fn undo_from(&mut self, newer: usize, budget: &mut usize) {
        while self.writes.len() > newer && *budget > 0 {
            let last = self.writes.back_mut().expect("there is a newer write");
            self.head = last.before;
            // A sparse shard's values differ in size, and cannot be put back in place.
            if let Some(Overwritten::Shelved { shelf, undone }) = last.overwritten.back_mut()
                && self.sparse_rows.is_none()
            {
                let rows = self.value.unshelve(shelf, *undone, *budget);
                (*undone, *budget) = (rows.end, budget.saturating_sub(rows.len() * self.value.row_bytes()));
                self.unsent.iter_mut().for_each(|unsent| shelf.mark_within(rows.clone(), &mut unsent.rows));
                if Probe::WriteUndoneInSlices.hit_if(rows.end < self.value.rows()) {
                    (*budget, self.is_partly_written) = (0, true);
                    return;
                }
            }
            let overwritten = last.overwritten.pop_back();
            self.is_partly_written = self.writes.pop_back_if(|write| write.overwritten.is_empty()).is_none();
            if let Some(overwritten) = overwritten {
                *budget = budget.saturating_sub(overwritten.cost());
                self.put_back(&overwritten);
            }
            Probe::WriteUndoneInSlices.hit_if(self.is_partly_written && *budget == 0);
        }
        self.spare_room.clear();
        self.snapshot_room.retain(|(version, _)| *version <= self.head);
    }

    fn put_back(&mut self, overwritten: &Overwritten) {
        match overwritten.shelf().filter(|_| self.is_sparse()) {
            Some(shelf) => self.value = shelf.to_tensor().expect("it was in memory before").into(),
            None => self.value.undo(overwritten),
        }
        self.unsent.iter_mut().for_each(|unsent| overwritten.mark(&mut unsent.rows));
    }

    fn local_rows(&self, ids: &Tensor) -> Result<Vec<usize>> {
        let held = self.rows();
        // Any id outside the shard, negative ones too, comes out at or beyond its length.
        let own = |id: i64| (id as usize).wrapping_sub(held.start);
        let rows: Vec<usize> = match ids.dtype() {
            DType::I32 => ids.values::<i32>().iter().map(|&id| own(id.into())).collect(),
            DType::I64 => ids.values::<i64>().iter().map(|&id| own(id)).collect(),
            other => return Err(TensorError::Mismatch(format!("ids must be integers, not {other}"))),
        };
        match rows.iter().find(|&&row| row >= held.len()) {
            Some(row) => {
                Err(TensorError::OutOfRange { index: row.wrapping_add(held.start) as i64, size: held.end })
            }
            None => Ok(rows),
        }
    }
}
