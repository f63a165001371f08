//! Rows in a log on disk, with the busy ones in memory.
//!
//! A table and its optimizer's state are *columns* of one cache. Their rows of one id leave memory together and lie side by side in the
//! log, so one transfer brings them all back.
//!
//! A read that needs the disk waits for it. It seldom has to, since a step's ids are known long before its turn.

use std::collections::VecDeque;
use std::ops::Range;

use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{VariableId, WorkspaceId};
use stepwise_tensor::{DType, Result, TensorError, copy_row, ensure, for_each_cold_row, sum};

use super::base::Base;
use super::frames::{Frames, State};
use super::index::Index;
use super::log::{Key, Log, MOST_PLACES, Read};
use crate::disk::Device;

/// A cache has this many frames, however little memory it is given.
const LEAST_FRAMES: usize = 4;
/// The most rows that a write changes between two evictions. So many frames are kept free.
const ROWS_AT_ONCE: usize = 256;
/// Rows that are being read take at most this many hundredths of the frames, and those that are read ahead fewer, so that the step whose
/// turn it is has room for its own.
const LOADING_PERCENTS: [usize; 2] = [75, 50];
/// A cache leaves one part in this many of its memory unused, so that it seldom has to shrink. That evicts busy rows too, and waits for reads.
const SPARE_SHARE: usize = 32;
/// The most variables whose rows are kept side by side on disk: a table and three of state.
const MOST_COLUMNS: usize = 4;

/// Whose rows a shard has. Those of one workspace that have the same ids and sizes are kept together on disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Origin {
    /// Its workspace.
    pub workspace: WorkspaceId,
    /// Its variable.
    pub variable: VariableId,
    /// The id of its first row.
    pub first_row: usize,
}

/// Where a row's value is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Location {
    /// It has not been written.
    Base,
    Frame(u32),
    Log(u32),
}

impl Location {
    #[inline]
    fn of(entry: u32) -> Self {
        match entry {
            0 => Self::Base,
            MOST_PLACES.. => Self::Frame(entry - MOST_PLACES),
            _ => Self::Log(entry - 1),
        }
    }
}

/// One variable's rows. It is vacant if it has no shard.
#[derive(Default)]
struct Column {
    variable: VariableId,
    /// The ids of each of its shards. No two overlap.
    shards: Vec<Range<usize>>,
    index: Index,
}

/// One shard's part of a cache.
#[derive(Clone, Copy)]
pub(super) struct Rows<'a> {
    pub column: u8,
    /// The id of its first row.
    pub start: usize,
    pub base: &'a Base,
    pub dtype: DType,
}

pub(crate) struct Cache {
    workspace: WorkspaceId,
    width: usize,
    columns: Vec<Column>,
    frames: Frames,
    log: Log,
    /// In the order in which they are needed. Each names the frames that it is for.
    loads: VecDeque<Read>,
    loading_frames: usize,
    /// The first row of a save's next slice, and the read of those of its rows that are in the log. Each is named by its place.
    next_slice: Option<(Key, Read)>,
}

impl Rows<'_> {
    #[inline]
    fn key(self, row: usize) -> Key {
        Key::new(self.column, self.start + row)
    }
}

impl Column {
    fn rows(&self) -> usize {
        self.shards.iter().map(Range::len).sum()
    }

    fn can_take(&self, variable: VariableId, ids: &Range<usize>) -> bool {
        let is_apart = |other: &Range<usize>| other.end <= ids.start || ids.end <= other.start;
        self.variable == variable && !self.shards.is_empty() && self.shards.iter().all(is_apart)
    }
}

impl Cache {
    pub(super) fn new(device: &Device, workspace: WorkspaceId, width: usize) -> Result<Self> {
        ensure!(width > 0, "its rows are empty");
        let (frames, log) = (Frames::new(width), Log::new(device, width)?);
        let (columns, loads) = Default::default();
        Ok(Self { workspace, width, columns, frames, log, loads, loading_frames: 0, next_slice: None })
    }

    /// How well a new shard belongs here, if it does: best beside its variable's other shards, and then beside the same ids of another.
    pub(super) fn affinity(&self, origin: Origin, ids: &Range<usize>, width: usize) -> Option<bool> {
        let has_column = self.columns.iter().any(|it| it.can_take(origin.variable, ids));
        let in_use = || self.columns.iter().filter(|it| !it.shards.is_empty());
        let is_mate = in_use().count() < MOST_COLUMNS
            && in_use().all(|it| it.variable != origin.variable)
            && in_use().any(|it| it.shards.contains(ids));
        ((self.workspace, self.width) == (origin.workspace, width) && (has_column || is_mate))
            .then_some(has_column)
    }

    /// Gives a new shard its column.
    pub(super) fn attach(&mut self, variable: VariableId, ids: Range<usize>) -> Result<u8> {
        ensure!(ids.end <= Key::MOST_IDS, "a variable on disk has at most 2^40 rows");
        let own = self.columns.iter().position(|it| it.can_take(variable, &ids));
        let column =
            own.or_else(|| self.columns.iter().position(|it| it.shards.is_empty())).unwrap_or_else(|| {
                self.columns.push(Column::default());
                self.columns.len() - 1
            });
        self.columns[column].variable = variable;
        self.redivide(column as u8, &[], &[ids]);
        Ok(column as u8)
    }

    /// Notes that a column has some shards in place of others.
    pub(super) fn redivide(&mut self, column: u8, old: &[Range<usize>], new: &[Range<usize>]) {
        let shards = &mut self.columns[usize::from(column)].shards;
        shards.retain(|it| !old.contains(it));
        shards.extend_from_slice(new);
        self.log.ids = self.columns.iter().map(Column::rows).max().unwrap_or(0);
    }

    /// Makes garbage of a shard's rows.
    pub(super) fn detach(&mut self, column: u8, ids: Range<usize>) {
        while !self.loads.is_empty() {
            self.finish_load();
        }
        self.columns[usize::from(column)].index.remove(ids.clone(), |entry| match Location::of(entry) {
            Location::Base => {}
            Location::Log(place) => self.log.release(place),
            Location::Frame(frame) => {
                self.frames.all[frame as usize].take_copy().into_iter().for_each(|it| self.log.release(it));
                self.frames.release(frame);
            }
        });
        self.redivide(column, &[ids], &[]);
    }

    /// A column's variable, and the size of a row.
    pub(super) fn describe(&self, column: u8) -> (Origin, usize) {
        let variable = self.columns[usize::from(column)].variable;
        (Origin { workspace: self.workspace, variable, first_row: 0 }, self.width)
    }

    /// About how many have been written, of so many rows of a column.
    pub(super) fn stored_in(&self, column: u8, rows: usize) -> usize {
        let column = &self.columns[usize::from(column)];
        (column.index.len() as f64 * rows as f64 / column.rows().max(1) as f64) as usize
    }

    pub(super) fn stored_ids(&self, column: u8, ids: Range<usize>) -> impl Iterator<Item = usize> {
        self.columns[usize::from(column)].index.entries(ids).map(|(id, _)| id)
    }

    /// The memory that all its rows would take, and what it needs however few are there.
    pub fn wanted_bytes(&self) -> (usize, usize) {
        (
            self.columns.iter().map(|it| it.index.len()).sum::<usize>() * self.frames.frame_bytes(),
            self.overhead_bytes(),
        )
    }

    pub fn memory_bytes(&self) -> usize {
        self.frames.all.len() * self.frames.frame_bytes() + self.overhead_bytes()
    }

    pub fn allowed_bytes(&self) -> usize {
        self.log.allowed_bytes
    }

    fn overhead_bytes(&self) -> usize {
        self.columns.iter().map(|it| it.index.memory_bytes()).sum::<usize>() + self.log.memory_bytes()
    }

    /// How many frames it has memory for.
    fn most_frames(&self) -> usize {
        let room = self.log.allowed_bytes.saturating_sub(self.overhead_bytes()) / self.frames.frame_bytes();
        room.clamp(LEAST_FRAMES, (u32::MAX - MOST_PLACES) as usize)
    }

    /// How many it uses.
    fn capacity(&self) -> usize {
        self.most_frames() - self.most_frames() / SPARE_SHARE
    }

    /// Has it take no more memory than this from now on.
    pub fn keep_within(&mut self, bytes: usize) {
        self.log.allowed_bytes = bytes;
        while let capacity = self.capacity()
            && self.most_frames() < self.frames.all.len()
        {
            for frame in capacity..self.frames.all.len() {
                self.evict(frame as u32);
            }
            self.frames.truncate(capacity);
            self.clean();
        }
    }

    #[inline]
    fn locate(&self, key: Key) -> Location {
        Location::of(self.columns[usize::from(key.column())].index.get(key.id()))
    }

    #[inline]
    fn set_frame(&mut self, key: Key, frame: u32) {
        self.columns[usize::from(key.column())].index.set(key.id(), frame + MOST_PLACES);
    }

    #[inline]
    fn set_place(&mut self, key: Key, place: u32) {
        self.columns[usize::from(key.column())].index.set(key.id(), place + 1);
    }

    /// The same id in every column, in order.
    #[inline]
    fn mates(&self, key: Key) -> impl Iterator<Item = Key> + use<> {
        (0..self.columns.len() as u8).map(move |column| Key::new(column, key.id()))
    }

    fn entries(&self, own: Rows, rows: &[usize]) -> Vec<u32> {
        self.columns[usize::from(own.column)].index.get_each(own.start, rows)
    }

    /// Begins to bring rows into memory, as far as they have room there.
    pub(super) fn read_ahead(&mut self, own: Rows, rows: &[usize]) {
        let entries = self.entries(own, rows);
        for &entry in &entries {
            if let Location::Frame(frame) = Location::of(entry) {
                self.frames.all[frame as usize].note_coming_read();
            }
        }
        self.load(own, rows, &entries, true);
    }

    /// Begins to read rows for a [`Self::copy`] that is no use by a step, and starts with the same row. They take no frames.
    pub(super) fn expect_copy(&mut self, own: Rows, rows: &[usize]) {
        let in_log = |(&row, entry)| match Location::of(entry) {
            Location::Log(place) if self.log.buffered(place).is_none() => Some((place, own.key(row), place)),
            _ => None,
        };
        let wanted = Vec::from_iter(rows.iter().zip(self.entries(own, rows)).filter_map(in_log));
        self.next_slice = (!wanted.is_empty()).then(|| (own.key(rows[0]), self.log.read(wanted, false)));
    }

    /// Begins to read those of these rows that are in the log, with any mates that lie beside them. False if there are none.
    fn load(&mut self, own: Rows, rows: &[usize], entries: &[u32], is_ahead: bool) -> bool {
        let (mut on_disk, near) = (Vec::new(), self.columns.len() as u32);
        for (&row, &entry) in rows.iter().zip(entries) {
            let Location::Log(place) = Location::of(entry) else { continue };
            let is_near =
                |&mate: &Key| matches!(self.locate(mate), Location::Log(it) if it.abs_diff(place) < near);
            on_disk.extend(self.mates(own.key(row)).filter(is_near));
        }
        if on_disk.is_empty() {
            return false;
        }
        let (capacity, mut wanted) = (self.capacity(), Vec::new());
        on_disk.truncate(
            (capacity * LOADING_PERCENTS[usize::from(is_ahead)] / 100).saturating_sub(self.loading_frames),
        );
        self.make_room(on_disk.len(), capacity);
        for key in on_disk {
            let Location::Log(place) = self.locate(key) else { continue };
            let buffered = self.log.buffered(place);
            let frame = self.frames.take(key, Some(place), buffered.map_or(State::Loading, |_| State::Fresh));
            match buffered {
                Some(value) => copy_row(self.frames.bytes_mut(frame), value),
                None => wanted.push((place, key, frame)),
            }
            self.set_frame(key, frame);
        }
        if !wanted.is_empty() {
            Probe::RowsReadFromDisk.hit();
            self.loading_frames += wanted.len();
            // Behind the reads for later steps, it would hold up the task until the disk had nothing left to do.
            self.loads.insert(if is_ahead { self.loads.len() } else { 0 }, self.log.read(wanted, is_ahead));
        }
        self.clean();
        true
    }

    /// Waits until a frame has its row.
    #[inline]
    fn await_frame(&mut self, frame: u32) {
        while self.frames.all[frame as usize].state == State::Loading {
            self.finish_load();
        }
    }

    #[inline(never)]
    fn finish_load(&mut self) {
        let read = self.loads.pop_front().expect("a frame is being loaded");
        self.log.finish(read, |frame, value| {
            value.inspect(|value| copy_row(self.frames.bytes_mut(frame), value));
            self.frames.all[frame as usize].state = State::Fresh;
            self.loading_frames -= 1;
        });
    }

    fn make_room(&mut self, frames: usize, capacity: usize) {
        while self.frames.used() + frames > capacity {
            while self.loading_frames + frames > capacity {
                self.finish_load();
            }
            let frame = self.frames.next_to_leave();
            self.evict(frame);
        }
    }

    /// Frees a frame, and those of its mates that are about as idle. If any has changed, all are written, to lie side by side.
    fn evict(&mut self, frame: u32) {
        self.await_frame(frame);
        if self.frames.all[frame as usize].state == State::Free {
            return;
        }
        let mut leaving = [None; MOST_COLUMNS];
        for (leaving, mate) in leaving.iter_mut().zip(self.mates(self.frames.all[frame as usize].key())) {
            if let Location::Frame(other) = self.locate(mate) {
                *leaving =
                    (other == frame || self.frames.all[other as usize].is_idle()).then_some((mate, other));
            }
        }
        let has_changed = leaving.iter().flatten().any(|it| self.frames.all[it.1 as usize].copy().is_none());
        for (key, frame) in leaving.into_iter().flatten() {
            let place = match self.frames.all[frame as usize].take_copy() {
                Some(place) if !has_changed => place,
                copy => {
                    copy.into_iter().for_each(|place| self.log.release(place));
                    self.log.append(key, self.frames.bytes(frame))
                }
            };
            self.set_place(key, place);
            self.frames.release(frame);
        }
    }

    /// Moves the live rows out of any segment that the log has read for that.
    fn clean(&mut self) {
        while let Some(cleaned) = self.log.next_to_clean() {
            let mut left = 0;
            for (place, key, value) in self.log.records_of(&cleaned) {
                match self.locate(key) {
                    Location::Log(own) if own == place => {
                        let moved = self.log.append(key, value);
                        self.set_place(key, moved);
                    }
                    Location::Frame(frame) if self.frames.all[frame as usize].copy() == Some(place) => {
                        // Rule: a record is not overwritten while it is being read.
                        if self.frames.all[frame as usize].state == State::Loading {
                            left += 1;
                            continue;
                        }
                        self.frames.all[frame as usize].take_copy();
                    }
                    _ => continue,
                }
                self.log.release(place);
            }
            self.log.end_cleaning(cleaned, left);
            if left > 0 {
                // It may be the only one that is worth cleaning, and would be chosen again and again.
                break;
            }
        }
    }

    /// Copies rows into `out`. If that `is_use` by a step, they stay in memory. Otherwise each stays where it is, so that a save or a scan
    /// displaces no busy row.
    pub(super) fn copy(&mut self, own: Rows, rows: &[usize], out: &mut [u8], is_use: bool) -> Result<()> {
        let mut entries = self.entries(own, rows);
        if is_use && self.load(own, rows, &entries, false) {
            entries = self.entries(own, rows);
        }
        let (width, mut unwritten, mut wanted, mut late) = (self.width, Vec::new(), Vec::new(), Vec::new());
        let Self { frames, log, .. } = &*self;
        let frame_of = |entry: u32| entry.checked_sub(MOST_PLACES);
        let address = |entry| frame_of(entry).map_or(std::ptr::from_ref(log).cast(), |it| frames.fetch(it));
        for_each_cold_row(&entries, width, address, |at, entry| match Location::of(entry) {
            Location::Frame(frame) if frames.all[frame as usize].state == State::Loading => {
                late.push((at, frame))
            }
            Location::Frame(frame) => copy_row(&mut out[at * width..][..width], frames.bytes(frame)),
            Location::Log(place) => match log.buffered(place) {
                Some(value) => copy_row(&mut out[at * width..][..width], value),
                None => wanted.push((place, own.key(rows[at]), at as u32)),
            },
            Location::Base => unwritten.push((at, rows[at])),
        });
        own.base.maker().fill_each(&unwritten, width, out)?;
        let is_expected =
            |(first, _): &mut (Key, _)| !is_use && rows.first().is_some_and(|&it| own.key(it) == *first);
        if let Some((_, read)) = self.next_slice.take_if(is_expected) {
            self.log.finish_early_read(read, &mut wanted, |at, value| {
                copy_row(&mut out[at as usize * width..][..width], value)
            });
        }
        if !wanted.is_empty() {
            self.log.finish(self.log.read(wanted, false), |at, value| {
                value.inspect(|value| copy_row(&mut out[at as usize * width..][..width], value));
            });
        }
        for (at, frame) in late {
            self.await_frame(frame);
            copy_row(&mut out[at * width..][..width], self.frames.bytes(frame));
        }
        if is_use {
            entries.into_iter().filter_map(frame_of).for_each(|it| self.frames.all[it as usize].note_read());
        }
        self.log.device.loss().map_or(Ok(()), |why| Err(TensorError::Invalid(why.into())))
    }

    /// Fails if the disk can take no more rows.
    pub fn check_room(&mut self) -> Result<()> {
        self.log.check_room()
    }

    /// Assigns or adds a `given` row for each of `rows`, and copies their `old` values out. On error no row changes.
    pub(super) fn write(
        &mut self,
        own: Rows,
        rows: &[usize],
        (given, add): (&[u8], bool),
        old: &mut [u8],
    ) -> Result<()> {
        self.check_room()?;
        self.load(own, rows, &self.entries(own, rows), false);
        let (width, capacity) = (self.width, self.capacity());
        let count = ROWS_AT_ONCE.min(capacity / 2);
        for first in (0..rows.len()).step_by(count) {
            let some = &rows[first..rows.len().min(first + count)];
            let span = first * width..(first + some.len()) * width;
            if let Err(error) = self.copy(own, some, &mut old[span.clone()], false) {
                self.put(own, rows[..first].iter().copied().zip(old[..span.start].chunks_exact(width)).rev());
                return Err(error);
            }
            // None leaves after this, so a row that is listed twice is found in its frame the second time.
            self.make_room(some.len(), capacity);
            let values = old[span.clone()].chunks_exact(width).zip(given[span].chunks_exact(width));
            for (key, (old, given)) in some.iter().map(|&row| own.key(row)).zip(values) {
                let frame = self.frame_to_change(key).unwrap_or_else(|| {
                    let frame = self.frames.take(key, None, State::Held);
                    self.set_frame(key, frame);
                    copy_row(self.frames.bytes_mut(frame), old);
                    frame
                });
                match add {
                    true => sum::add_bytes(own.dtype, self.frames.bytes_mut(frame), given),
                    false => copy_row(self.frames.bytes_mut(frame), given),
                }
            }
            self.clean();
        }
        // Its index or its log may have grown.
        self.keep_within(self.log.allowed_bytes);
        Ok(())
    }

    /// Makes garbage of a row's record, and gives its frame. If it has none, the caller must give it a new location.
    #[inline]
    fn frame_to_change(&mut self, key: Key) -> Option<u32> {
        let (frame, place) = match self.locate(key) {
            Location::Base => (None, None),
            Location::Log(place) => (None, Some(place)),
            Location::Frame(frame) => {
                self.await_frame(frame);
                (Some(frame), self.frames.all[frame as usize].note_change())
            }
        };
        place.into_iter().for_each(|place| self.log.release(place));
        frame
    }

    /// Assigns rows without reading them, or bringing them into memory. It never fails, so a write can always be undone.
    pub(super) fn put<'a>(&mut self, own: Rows, rows: impl Iterator<Item = (usize, &'a [u8])>) {
        for (count, (row, value)) in (1usize..).zip(rows) {
            let key = own.key(row);
            match self.frame_to_change(key) {
                Some(frame) => copy_row(self.frames.bytes_mut(frame), value),
                None => {
                    let place = self.log.append(key, value);
                    self.set_place(key, place);
                }
            }
            if count.is_multiple_of(ROWS_AT_ONCE) {
                self.clean();
            }
        }
        self.clean();
    }

    /// Panics unless its indexes, its frames and its log agree. It goes through all its rows.
    pub fn assert_invariants(&self) {
        let (mut places, mut used) = (Vec::new(), 0);
        for (number, column) in (0..).zip(&self.columns) {
            for (id, entry) in column.index.entries(0..Key::MOST_IDS) {
                assert!(column.shards.iter().any(|it| it.contains(&id)), "a row has outlived its shard");
                match Location::of(entry) {
                    Location::Base => unreachable!("it has been written"),
                    Location::Log(place) => places.push(place),
                    Location::Frame(frame) => {
                        let frame = &self.frames.all[frame as usize];
                        assert!(
                            frame.key() == Key::new(number, id) && frame.state != State::Free,
                            "a frame has another row"
                        );
                        places.extend(frame.copy());
                        used += 1;
                    }
                }
            }
        }
        assert_eq!(used, self.frames.used(), "a frame has no row");
        self.log.assert_live(places.iter().copied());
    }
}
