//! Old rows that have no room in memory: those that a pinned version keeps, or that a write has replaced.
//!
//! They never change, so they lie one after another in a [`Log`] of their own, which goes when they do. Its records are pages, whatever
//! the size of a row.

use std::ops::Range;
use std::sync::Mutex;

use stepwise_tensor::account::Reservation;
use stepwise_tensor::{DType, Result, Tensor};

use super::index::Index;
use super::log::{HEADER_BYTES, Key, Log};
use super::volume::{Volume, lock};
use crate::bitmap::Bitmap;
use crate::disk::Device;
use crate::wanted::Wanted;

/// So many listed rows are looked for together, and so many records read.
const AT_ONCE: (usize, usize) = (16_384, 256);
/// Its log has as many writes in flight as that of a cache of this size.
const LIKE_CACHE_BYTES: usize = 32 << 20;

/// Some or all of the rows of one version of a shard.
///
/// A read cannot fail. If the disk loses a row, its device says so, and the task says nothing more.
pub(crate) struct Shelf {
    device: Device,
    dtype: DType,
    shape: Vec<usize>,
    width: usize,
    order: Order,
    /// It is made for the first record.
    log: Option<Mutex<Log>>,
    records: usize,
    /// What follows those.
    tail: Vec<u8>,
    /// Its part of its user's share of the disk.
    room: Vec<Reservation>,
}

enum Order {
    /// It has these rows, and is to have all that follow.
    Consecutive(Range<usize>),
    /// Each row's position plus one, and how many it has been given.
    Listed(Index, u32),
}

/// A record is known by its place alone.
fn key() -> Key {
    Key::new(0, 0)
}

impl Shelf {
    /// One with room for all the rows from `first` on, which must be given in order.
    pub fn for_all(volume: &Volume, dtype: DType, shape: &[usize], first: usize) -> Result<Self> {
        let mut shelf =
            Self { order: Order::Consecutive(first..first), ..Self::for_some(volume, dtype, shape) };
        shelf.reserve(shelf.rows().saturating_sub(first))?;
        Ok(shelf)
    }

    /// One with no room yet, whose rows are numbered as they come.
    pub fn for_any(volume: &Volume, dtype: DType, shape: &[usize]) -> Self {
        Self { order: Order::Consecutive(0..0), ..Self::for_some(volume, dtype, shape) }
    }

    /// One with no room yet, whose rows come with their ids.
    pub fn for_some(volume: &Volume, dtype: DType, shape: &[usize]) -> Self {
        let (device, width) = (volume.device.clone(), shape.iter().skip(1).product::<usize>() * dtype.size());
        let (order, (log, records, tail, room)) = (Order::Listed(Index::default(), 0), Default::default());
        Self { device, dtype, shape: shape.into(), width, order, log, records, tail, room }
    }

    /// Fails unless the thread's account lets it have so many more rows.
    pub fn reserve(&mut self, rows: usize) -> Result<()> {
        self.room.push(Reservation::on_disk(rows * self.width)?);
        Ok(())
    }

    /// How many rows the version has.
    pub fn rows(&self) -> usize {
        self.shape.first().copied().unwrap_or(1)
    }

    /// The next row that it lacks, if it is for all of them.
    pub fn next_row(&self) -> Option<usize> {
        if let Order::Consecutive(rows) = &self.order { Some(rows.end) } else { None }
    }

    pub fn is_complete(&self) -> bool {
        self.next_row().is_some_and(|end| end >= self.rows())
    }

    #[inline]
    fn position(&self, row: usize) -> Option<usize> {
        match &self.order {
            Order::Consecutive(rows) => rows.contains(&row).then(|| row - rows.start),
            Order::Listed(index, _) => (index.get(row) as usize).checked_sub(1),
        }
    }

    #[inline]
    pub fn has(&self, row: usize) -> bool {
        self.position(row).is_some()
    }

    pub fn memory_bytes(&self) -> usize {
        let index = if let Order::Listed(index, _) = &self.order { index.memory_bytes() } else { 0 };
        index + self.tail.len()
    }

    pub fn disk_bytes(&self) -> usize {
        self.room.iter().map(Reservation::bytes).sum()
    }

    /// Adds the next consecutive rows. After an error it has them all the same, but in memory.
    pub fn extend(&mut self, count: usize, values: &[u8]) -> Result<()> {
        let Order::Consecutive(rows) = &mut self.order else { unreachable!("its rows are listed") };
        rows.end += count;
        self.append(values)
    }

    /// The same for any rows, of which it keeps those that it lacks.
    pub fn insert<'a>(&mut self, rows: impl Iterator<Item = (usize, &'a [u8])>) -> Result<()> {
        let Order::Listed(index, count) = &mut self.order else { unreachable!("its rows are consecutive") };
        let mut values = Vec::new();
        for (row, value) in rows {
            if index.get(row) == 0 {
                *count = count.checked_add(1).expect("a task has fewer rows of one shard");
                index.set(row, *count);
                values.extend_from_slice(value);
            }
        }
        self.append(&values)
    }

    fn record_bytes(&self) -> usize {
        self.device.disk.page_bytes() - HEADER_BYTES
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        let size = self.record_bytes();
        if self.log.is_none() && self.tail.len() + bytes.len() >= size {
            let mut log = Log::new(&self.device, size).inspect_err(|_| self.tail.extend_from_slice(bytes))?;
            log.allowed_bytes = LIKE_CACHE_BYTES;
            self.log = Some(Mutex::new(log));
        }
        let Some(mut log) = self.log.as_ref().map(lock) else {
            self.tail.extend_from_slice(bytes);
            return Ok(());
        };
        let (rest_of_tail, bytes) = bytes.split_at(bytes.len().min((size - self.tail.len() % size) % size));
        self.tail.extend_from_slice(rest_of_tail);
        let (earlier, later) = (self.tail.chunks_exact(size), bytes.chunks_exact(size));
        let tail = [earlier.remainder(), later.remainder()].concat();
        for record in earlier.chain(later) {
            let place = log.append(key(), record);
            assert_eq!(place as usize, self.records, "a log that has no garbage is filled in order");
            self.records += 1;
        }
        self.tail = tail;
        log.check_room()
    }

    /// Waits until the disk has all but its last few pages, and fails if it will not take them.
    pub fn flush(&mut self) -> Result<()> {
        self.append(&[])?;
        self.log.iter().try_for_each(|log| lock(log).flush())
    }

    /// Writes those too, unless they are less than a page in all and `may_stay`. It can have no more rows.
    pub fn close(&mut self, may_stay: bool) -> Result<()> {
        let is_buffered = |it: &Self| it.log.iter().any(|log| lock(log).is_filling());
        while !self.tail.is_empty() && (self.log.is_some() || !may_stay) || is_buffered(self) {
            self.append(&vec![0; self.record_bytes() - self.tail.len() % self.record_bytes()])?;
        }
        self.flush()
    }

    /// The first `most` rows that it has from `start` on, and where to look for more.
    pub fn next_rows(&self, start: usize, most: usize) -> (Vec<usize>, usize) {
        let rows: Vec<_> = match &self.order {
            Order::Consecutive(own) => (start.max(own.start)..own.end).take(most).collect(),
            Order::Listed(index, _) => index.entries(start..self.rows()).take(most).map(|it| it.0).collect(),
        };
        let end = self.next_row().unwrap_or(usize::MAX);
        let next = rows
            .last()
            .map(|last| last + 1)
            .filter(|&next| rows.len() == most && next < end)
            .unwrap_or(self.rows());
        (rows, next)
    }

    pub fn mark(&self, changed: &mut Bitmap) {
        self.mark_within(0..self.rows(), changed);
    }

    /// Marks at least those that it has among these rows.
    pub fn mark_within(&self, rows: Range<usize>, changed: &mut Bitmap) {
        match &self.order {
            Order::Consecutive(_) => changed.set_all(),
            Order::Listed(index, _) => index.entries(rows).for_each(|(row, _)| changed.set(row)),
        }
    }

    /// Copies those of the `wanted` rows that it has into `out`, and leaves the others as they are. Listed ones may be in any order.
    pub fn put_back_in(&self, wanted: &Wanted, out: &mut [u8]) {
        let width = self.width;
        match (wanted, &self.order) {
            (Wanted::Range(rows), Order::Consecutive(own)) => {
                let (start, end) = (rows.start.max(own.start), rows.end.min(own.end));
                let span = || {
                    ((start - own.start) * width, (start - rows.start) * width..(end - rows.start) * width)
                };
                self.read((start < end).then(span).into_iter(), out);
            }
            (Wanted::Range(rows), Order::Listed(index, _)) => {
                self.read_rows(index.entries(rows.clone()).map(|(row, _)| (row, row - rows.start)), out);
            }
            (Wanted::Ascending(rows), _) => self.read_rows(rows.iter().copied().zip(0..), out),
        }
    }

    /// The whole version, if it [is complete](Self::is_complete).
    pub fn to_tensor(&self) -> Result<Tensor> {
        let mut tensor = Tensor::scratch(self.dtype, &self.shape)?;
        self.put_back_in(&Wanted::Range(0..self.rows()), tensor.bytes_mut());
        if self.device.loss().is_some() {
            tensor.bytes_mut().fill(0);
        }
        Ok(tensor)
    }

    /// Copies each row that it has to its position in `out`.
    pub fn read_rows(&self, rows: impl Iterator<Item = (usize, usize)>, out: &mut [u8]) {
        let width = self.width;
        let mut spans = rows
            .filter_map(|(row, at)| Some((self.position(row)? * width, at * width..(at + 1) * width)))
            .peekable();
        while spans.peek().is_some() {
            self.read(spans.by_ref().take(AT_ONCE.0), out);
        }
    }

    /// Fills each span of `out` with its bytes from the offset that goes with that.
    fn read(&self, spans: impl Iterator<Item = (usize, Range<usize>)>, out: &mut [u8]) {
        let (size, mut pieces) = (self.record_bytes(), Vec::new());
        for (mut from, mut to) in spans {
            while !to.is_empty() {
                let (record, length) = ((from / size).min(self.records), to.len().min(size - from % size));
                pieces.push((record, from - record * size, to.start..to.start + length));
                (from, to.start) = (from + length, to.start + length);
            }
        }
        pieces.sort_unstable_by_key(|piece| piece.0);
        let log = self.log.as_ref().map(lock);
        for lot in Vec::from_iter(pieces.chunk_by(|a, b| a.0 == b.0)).chunks(AT_ONCE.1) {
            let mut take = |at: u32, record: &[u8]| {
                for (_, from, to) in lot[at as usize] {
                    out[to.clone()].copy_from_slice(&record[*from..][..to.len()]);
                }
            };
            let mut wanted = Vec::new();
            for (at, place) in (0..).zip(lot.iter().map(|pieces| pieces[0].0)) {
                let log = log.as_ref().filter(|_| place < self.records);
                match log.map_or(Some(&self.tail[..]), |log| log.buffered(place as u32)) {
                    Some(record) => take(at, record),
                    None => wanted.push((place as u32, key(), at)),
                }
            }
            if let Some(log) = log.as_ref().filter(|_| !wanted.is_empty()) {
                log.finish(log.read(wanted, false), |at, record| {
                    record.into_iter().for_each(|it| take(at, it))
                });
            }
        }
    }
}
