//! The rows that have been written, laid over a base that has all the others and never changes.
//!
//! The base is a variable's first value, so that a row which was never written costs nothing. Or it is a tensor that a reader has
//! borrowed, so that a write need not copy it. With a disk, only the busy rows stay in memory, and the rest go to a log.
//!
//! A read that needs the disk waits for it. It seldom has to, since a step's ids are known long before its turn.

mod frames;
mod index;
mod log;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;

use stepwise_graph::Initializer;
use stepwise_protocol::coverage::Probe;
use stepwise_tensor::{DType, Result, Tensor, TensorError, copy_row, ensure, sum};

use self::frames::{Frames, State};
use self::index::{Index, Location};
use self::log::{Log, Read};
use super::disk::Volume;

/// A layer with a disk has this many frames, however little memory it is given.
const LEAST_FRAMES: usize = 4;
/// The most rows that a write changes between two evictions. So many frames are kept free.
const ROWS_AT_ONCE: usize = 256;

/// How some consecutive rows of a variable begin.
#[derive(Clone)]
pub struct FirstRows {
    /// The variable's initializer.
    pub init: Initializer,
    /// The variable's whole shape.
    pub shape: Vec<usize>,
    /// The id of the first of these rows.
    pub start: usize,
}

pub(super) enum Base {
    /// Rows that are all about to be written. Until then they read as zeroes.
    None,
    First(FirstRows),
    Borrowed(Tensor),
}

pub(super) struct Layer {
    pub base: Base,
    dtype: DType,
    width: usize,
    index: Index,
    frames: Frames,
    log: Option<Log>,
    /// Oldest first. Each names the frames that it is for.
    loads: VecDeque<Read>,
    loading_frames: usize,
    /// What it may take in all, if it has a log.
    allowed_bytes: usize,
}

impl Base {
    fn fill(&self, dtype: DType, rows: Range<usize>, out: &mut [u8]) -> Result<()> {
        match self {
            _ if rows.is_empty() => {}
            Self::None => out.fill(0),
            Self::First(FirstRows { init, shape, start }) => {
                out.copy_from_slice(init.rows(dtype, shape, start + rows.start..start + rows.end)?.bytes());
            }
            Self::Borrowed(tensor) => {
                out.copy_from_slice(&tensor.bytes()[rows.start * tensor.row_bytes()..][..out.len()]);
            }
        }
        Ok(())
    }
}

impl Layer {
    pub fn new(
        base: Base,
        dtype: DType,
        (rows, width): (usize, usize),
        volume: Option<&Volume>,
    ) -> Result<Self> {
        ensure!(width > 0 && rows <= 1 << 32, "a shard on disk has at most 2^32 rows, which are not empty");
        Ok(Self {
            base,
            dtype,
            width,
            index: Index::new(rows),
            frames: Frames::new(width),
            log: volume.map(|volume| Log::new(volume, rows, width)).transpose()?,
            loads: VecDeque::new(),
            loading_frames: 0,
            allowed_bytes: 0,
        })
    }

    pub fn volume(&self) -> Option<&Volume> {
        self.log.as_ref().map(|log| &log.volume)
    }

    /// The size of the rows that have been written.
    pub fn written_bytes(&self) -> usize {
        self.index.written() * self.width
    }

    /// Those rows, in order.
    pub fn written_rows(&self) -> Vec<u32> {
        self.index.written_rows()
    }

    /// What it takes, apart from its base.
    pub fn memory_bytes(&self) -> usize {
        self.frames.all.len() * self.frames.frame_bytes() + self.overhead_bytes()
    }

    fn overhead_bytes(&self) -> usize {
        self.index.memory_bytes() + self.log.as_ref().map_or(0, Log::memory_bytes)
    }

    /// How many frames it may have.
    fn capacity(&self) -> usize {
        let room = self.allowed_bytes.saturating_sub(self.overhead_bytes()) / self.frames.frame_bytes();
        if self.log.is_some() { room.clamp(LEAST_FRAMES, index::FRAME_BIT as usize - 1) } else { usize::MAX }
    }

    /// Has it take no more memory than this from now on, if it has a disk.
    pub fn keep_within(&mut self, bytes: usize) {
        self.allowed_bytes = bytes;
        while let capacity = self.capacity()
            && capacity < self.frames.all.len()
        {
            for frame in capacity..self.frames.all.len() {
                self.evict(frame as u32);
            }
            self.frames.truncate(capacity);
            self.clean();
        }
    }

    /// Begins to bring rows into memory, as far as they have room there.
    pub fn read_ahead(&mut self, rows: &[usize]) {
        self.load(rows, true);
    }

    fn load(&mut self, rows: &[usize], is_for_read: bool) {
        let (capacity, mut wanted) = (self.capacity(), Vec::new());
        let mut on_disk = Vec::new();
        for &row in rows {
            match self.index.get(row) {
                Location::Frame(frame) if is_for_read => self.frames.all[frame as usize].note_coming_read(),
                Location::Log(_) => on_disk.push(row),
                _ => {}
            }
        }
        on_disk.truncate((capacity / 2).saturating_sub(self.loading_frames));
        self.make_room(on_disk.len(), capacity);
        for row in on_disk {
            let (Location::Log(place), Some(log)) = (self.index.get(row), &self.log) else { continue };
            let buffered = log.buffered(place);
            let frame = self.frames.take(row, Some(place), buffered.map_or(State::Loading, |_| State::Fresh));
            self.index.set(row, Location::Frame(frame));
            match buffered {
                Some(value) => copy_row(self.frames.bytes_mut(frame), value),
                None => wanted.push((place, row as u32, frame)),
            }
        }
        if let Some(log) = self.log.as_ref().filter(|_| !wanted.is_empty()) {
            Probe::RowsReadFromDisk.hit();
            self.loading_frames += wanted.len();
            self.loads.push_back(log.read(wanted, true));
        }
        self.clean();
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
        let (log, read) = self.log.as_ref().zip(self.loads.pop_front()).expect("a frame is being loaded");
        log.finish(read, |frame, value| {
            value.inspect(|value| copy_row(self.frames.bytes_mut(frame), value));
            self.frames.all[frame as usize].state = State::Fresh;
            self.loading_frames -= 1;
        });
    }

    fn make_room(&mut self, frames: usize, capacity: usize) {
        while self.frames.used() + frames > capacity {
            let frame = self.frames.next_to_leave();
            self.evict(frame);
        }
    }

    fn evict(&mut self, frame: u32) {
        self.await_frame(frame);
        let (log, leaving) = (self.log.as_mut().expect("it has a limit"), &self.frames.all[frame as usize]);
        if leaving.state != State::Free {
            let row = leaving.row as usize;
            let place = leaving.copy().unwrap_or_else(|| log.append(row, self.frames.bytes(frame)));
            self.index.set(row, Location::Log(place));
            self.frames.release(frame);
        }
    }

    /// Moves the live rows out of any segment that the log has read for that.
    fn clean(&mut self) {
        let Some(log) = &mut self.log else { return };
        while let Some(cleaned) = log.next_to_clean() {
            let mut left = 0;
            for (place, row, value) in log.records_of(&cleaned) {
                match self.index.get(row) {
                    Location::Log(own) if own == place => {
                        self.index.set(row, Location::Log(log.append(row, value)));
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
                log.release(place);
            }
            log.end_cleaning(cleaned, left);
            if left > 0 {
                // It may be the only one that is worth cleaning, and would be chosen again and again.
                break;
            }
        }
    }

    /// Copies a step's rows into `out`, and keeps them in memory.
    pub fn gather(&mut self, rows: &[usize], out: &mut [u8]) -> Result<()> {
        self.read_ahead(rows);
        self.copy_noting(rows.iter().copied(), out, true)
    }

    /// Copies rows into `out`, and leaves each where it is. So a save or a scan displaces no busy row.
    pub fn copy(&mut self, rows: impl Iterator<Item = usize>, out: &mut [u8]) -> Result<()> {
        self.copy_noting(rows, out, false)
    }

    fn copy_noting(&mut self, rows: impl Iterator<Item = usize>, out: &mut [u8], is_use: bool) -> Result<()> {
        let (width, mut wanted) = (self.width, Vec::new());
        // Consecutive rows of the base, and the position of the first.
        let (mut run, mut run_at) = (0..0, 0);
        for (at, row) in rows.enumerate() {
            match self.index.get(row) {
                Location::Frame(frame) => {
                    self.await_frame(frame);
                    if is_use {
                        self.frames.all[frame as usize].note_read();
                    }
                    copy_row(&mut out[at * width..][..width], self.frames.bytes(frame));
                }
                Location::Log(place) => match self.log.as_ref().and_then(|log| log.buffered(place)) {
                    Some(value) => copy_row(&mut out[at * width..][..width], value),
                    None => wanted.push((place, row as u32, at as u32)),
                },
                Location::Base if (row, at) == (run.end, run_at + run.len()) => run.end += 1,
                Location::Base => {
                    self.base.fill(
                        self.dtype,
                        run.clone(),
                        &mut out[run_at * width..][..run.len() * width],
                    )?;
                    (run, run_at) = (row..row + 1, at);
                }
            }
        }
        self.base.fill(self.dtype, run.clone(), &mut out[run_at * width..][..run.len() * width])?;
        let Some(log) = &self.log else { return Ok(()) };
        if !wanted.is_empty() {
            log.finish(log.read(wanted, false), |at, value| {
                value.inspect(|value| copy_row(&mut out[at as usize * width..][..width], value));
            });
        }
        log.volume.loss().map_or(Ok(()), |why| Err(TensorError::Invalid(why.into())))
    }

    /// Fails if the disk can take no more rows.
    pub fn check_room(&mut self) -> Result<()> {
        self.log.as_mut().map_or(Ok(()), Log::check_room)
    }

    /// Assigns or adds a `given` row for each of `rows`, and copies their `old` values out. On error no row changes.
    pub fn write(&mut self, rows: &[usize], given: &[u8], add: bool, old: &mut [u8]) -> Result<()> {
        self.check_room()?;
        self.load(rows, false);
        let (width, capacity) = (self.width, self.capacity());
        let count = ROWS_AT_ONCE.min(capacity / 2);
        for first in (0..rows.len()).step_by(count) {
            let some = &rows[first..rows.len().min(first + count)];
            let span = first * width..(first + some.len()) * width;
            if let Err(error) = self.copy(some.iter().copied(), &mut old[span.clone()]) {
                self.put(rows[..first].iter().copied().zip(old[..span.start].chunks_exact(width)).rev());
                return Err(error);
            }
            // None leaves after this, so a row that is listed twice is found in its frame the second time.
            self.make_room(some.len(), capacity);
            let values = old[span.clone()].chunks_exact(width).zip(given[span].chunks_exact(width));
            for (&row, (old, given)) in some.iter().zip(values) {
                let frame = self.frame_to_change(row).unwrap_or_else(|| {
                    let frame = self.frames.take(row, None, State::Held);
                    self.index.set(row, Location::Frame(frame));
                    copy_row(self.frames.bytes_mut(frame), old);
                    frame
                });
                match add {
                    true => sum::add_bytes(self.dtype, self.frames.bytes_mut(frame), given),
                    false => copy_row(self.frames.bytes_mut(frame), given),
                }
            }
            self.clean();
        }
        // Its index or its log may have grown.
        self.keep_within(self.allowed_bytes);
        Ok(())
    }

    /// Makes garbage of a row's record, and gives its frame. If it has none, the caller must give it a new location.
    #[inline]
    fn frame_to_change(&mut self, row: usize) -> Option<u32> {
        let (frame, place) = match self.index.get(row) {
            Location::Base => (None, None),
            Location::Log(place) => (None, Some(place)),
            Location::Frame(frame) => {
                self.await_frame(frame);
                (Some(frame), self.frames.all[frame as usize].take_copy())
            }
        };
        self.log.iter_mut().zip(place).for_each(|(log, place)| log.release(place));
        frame
    }

    /// Assigns rows without reading them, or bringing them into memory. It never fails, so a write can always be undone.
    pub fn put<'a>(&mut self, rows: impl Iterator<Item = (usize, &'a [u8])>) {
        for (count, (row, value)) in (1usize..).zip(rows) {
            match (self.frame_to_change(row), &mut self.log) {
                (Some(frame), _) => copy_row(self.frames.bytes_mut(frame), value),
                (None, Some(log)) => self.index.set(row, Location::Log(log.append(row, value))),
                (None, None) => {
                    let frame = self.frames.take(row, None, State::Held);
                    self.index.set(row, Location::Frame(frame));
                    copy_row(self.frames.bytes_mut(frame), value);
                }
            }
            if count.is_multiple_of(ROWS_AT_ONCE) {
                self.clean();
            }
        }
        self.clean();
    }

    /// Writes its rows into the borrowed tensor that is its base, which is copied first if it is still shared.
    pub fn merge(&mut self) -> Result<Option<Tensor>> {
        let Base::Borrowed(tensor) = &mut self.base else { return Ok(None) };
        tensor.make_exclusive()?;
        let held = tensor.bytes_mut();
        for (frame, it) in (0..).zip(&self.frames.all) {
            copy_row(&mut held[it.row as usize * self.width..][..self.width], self.frames.bytes(frame));
        }
        Ok(Some(tensor.clone()))
    }

    /// Panics unless its index, its frames and its log agree. It goes through all its rows.
    pub fn assert_invariants(&self) {
        let (mut places, mut used) = (Vec::new(), 0);
        for row in self.index.written_rows() {
            match self.index.get(row as usize) {
                Location::Base => unreachable!("it has been written"),
                Location::Log(place) => places.push(place),
                Location::Frame(frame) => {
                    let frame = &self.frames.all[frame as usize];
                    assert!(frame.row == row && frame.state != State::Free, "a frame has another row");
                    places.extend(frame.copy());
                    used += 1;
                }
            }
        }
        assert_eq!(used, self.frames.used(), "a frame has no row");
        self.log.iter().for_each(|log| log.assert_live(places.iter().copied()));
    }
}
