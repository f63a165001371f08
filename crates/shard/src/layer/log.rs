//! The rows that a cache has on disk: a file of segments, each filled in memory and written whole.
//!
//! So a row costs one small read when it is wanted, and a share of a large write when it leaves memory. A record that is no
//! longer its row's is garbage. A half-empty segment is cleaned, by appending its rows again, once there is too much of that.
//!
//! Each *band* of consecutive rows fills segments of its own. So a save, which goes in order of rows, reads whole segments.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stepwise_protocol::coverage::Probe;
use stepwise_tensor::kernels::random::hash;
use stepwise_tensor::{Result, TensorError};
use twox_hash::XxHash3_64;

use crate::disk::{Device, File, Request};

/// A segment has at least this many pages.
const SEGMENT_PAGES: usize = 4;
/// A segment has at least this many rows, unless that would pass this many pages.
const LEAST_RECORDS: usize = 4;
/// Rows are not put together in a segment of more pages than this.
const MOST_SEGMENT_PAGES: usize = 256;
/// The bands are halved when the live records would fill more than this many segments for each. Each has one in memory.
const SEGMENTS_A_BAND: usize = 128;
/// How many segments may be on their way to the disk, and how many from it for cleaning.
const IN_FLIGHT: RangeInclusive<usize> = 2..=128;
/// Within that, each kind may take one part in this many of the cache's memory.
const IN_FLIGHT_SHARE: usize = 64;
/// Full segments that follow each other in the file are written together, up to this many.
const SEGMENTS_A_WRITE: usize = 16;
/// There is room for at least this many such writes in flight.
const LEAST_WRITES: usize = 4;
/// Cleaning takes the emptiest of this many segments that are worth it.
const CANDIDATES: usize = 8;
/// Cleaning begins once the segments in use could hold this many hundredths of the rows that they have.
const CLEANED_FROM_PERCENT: usize = 150;
/// At this many hundredths, writes of rows wait for it.
const MOST_PERCENT: usize = 175;
/// A record is a checksum, a row's key and then the row.
pub(super) const HEADER_BYTES: usize = 4 + size_of::<Key>();
/// A log's records are numbered below this.
pub(super) const MOST_PLACES: u32 = 1 << 31;

/// A row's id and its column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Key([u8; 6]);

impl Key {
    /// The most rows in a variable that is kept on disk.
    pub const MOST_IDS: usize = 1 << 40;

    #[inline]
    pub fn new(column: u8, id: usize) -> Self {
        let [a, b, c, d, e, ..] = (id as u64).to_le_bytes();
        Self([a, b, c, d, e, column])
    }

    #[inline]
    pub fn id(self) -> usize {
        let [a, b, c, d, e, _] = self.0;
        u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]) as usize
    }

    #[inline]
    pub fn column(self) -> u8 {
        self.0[5]
    }
}

#[derive(Default)]
struct Segment {
    /// How many of its records are their rows'.
    live: u32,
    /// How often it has been filled. Checksums cover that, so a write that the disk has dropped is found out.
    generation: u32,
    /// Whether it is being filled, written or cleaned.
    is_busy: bool,
    /// Its records, while it is being filled or written.
    bytes: Option<Arc<Vec<u8>>>,
}

struct Unwritten {
    segments: Range<u32>,
    /// None if the last try has failed.
    request: Option<Box<dyn Request>>,
}

/// Records that the disk has been asked for.
pub(super) struct Read {
    /// For each, what its checksum starts from, its key, and the caller's name for it.
    wanted: Vec<(u32, Key, u32)>,
    request: Box<dyn Request>,
}

/// A segment that has been read for cleaning.
pub(super) struct Cleaned {
    segment: u32,
    bytes: Vec<u8>,
}

pub(super) struct Log {
    pub device: Device,
    file: Box<dyn File>,
    record_bytes: usize,
    segment_bytes: usize,
    /// How many records a segment has. They are numbered through the file, and a record's number is its *place*.
    records: u32,
    segments: Vec<Segment>,
    free: Vec<u32>,
    live: usize,
    busy: usize,
    /// How many ids its rows may have.
    pub ids: usize,
    /// What its cache may take in all.
    pub allowed_bytes: usize,
    /// A band has two to this power of them.
    band_bits: u32,
    /// The segment that each band is filling.
    open: FxHashMap<usize, u32>,
    /// Those that are full, and wait for the next to be.
    filled: Range<u32>,
    unwritten: VecDeque<Unwritten>,
    /// How many segments those have.
    unwritten_segments: usize,
    cleaning: VecDeque<(u32, Box<dyn Request>)>,
    /// Where the last search for a segment to clean ended.
    hand: usize,
    /// Why the first of `unwritten` has failed, if it has.
    write_error: Option<String>,
}

fn checksum(seed: u32, key: Key, value: &[u8]) -> [u8; 4] {
    let of_key = hash((key.id() << u8::BITS) as u64 | u64::from(key.column()));
    ((XxHash3_64::oneshot(value) ^ of_key) as u32 ^ seed).to_le_bytes()
}

/// A record's key and value, if it is whole.
fn decode(seed: u32, record: &[u8]) -> Option<(Key, &[u8])> {
    let (sum, rest) = record.split_first_chunk()?;
    let (key, value) = rest.split_first_chunk()?;
    (*sum == checksum(seed, Key(*key), value)).then_some((Key(*key), value))
}

fn unusable(error: impl std::fmt::Display) -> TensorError {
    TensorError::Invalid(format!("this task's disk (TMPDIR, or --disk) cannot be written: {error}"))
}

impl Log {
    pub fn new(device: &Device, width: usize) -> Result<Self> {
        let record_bytes = HEADER_BYTES + width;
        let page = device.disk.page_bytes();
        let wanted = (LEAST_RECORDS * record_bytes).clamp(SEGMENT_PAGES * page, MOST_SEGMENT_PAGES * page);
        let segment_bytes = wanted.max(record_bytes).next_multiple_of(page);
        Ok(Self {
            file: device.disk.create().map_err(unusable)?,
            device: device.clone(),
            record_bytes,
            segment_bytes,
            records: (segment_bytes / record_bytes) as u32,
            segments: Vec::new(),
            free: Vec::new(),
            live: 0,
            busy: 0,
            ids: 0,
            allowed_bytes: 0,
            band_bits: Key::MOST_IDS.ilog2(),
            open: FxHashMap::default(),
            filled: 0..0,
            unwritten: VecDeque::new(),
            unwritten_segments: 0,
            cleaning: VecDeque::new(),
            hand: 0,
            write_error: None,
        })
    }

    /// The memory that it takes, with as many buffers as it usually may.
    pub fn memory_bytes(&self) -> usize {
        let buffers = self.busy.max(self.segments.len().min(self.bands() + 2 * self.most_in_flight()));
        buffers * self.segment_bytes + size_of_val(&self.segments[..])
    }

    fn bands(&self) -> usize {
        (self.ids >> self.band_bits).max(1)
    }

    fn most_in_flight(&self) -> usize {
        (self.allowed_bytes / IN_FLIGHT_SHARE / self.segment_bytes)
            .clamp(*IN_FLIGHT.start(), *IN_FLIGHT.end())
    }

    fn seed(&self, place: u32) -> u32 {
        self.segments[(place / self.records) as usize].generation.wrapping_mul(0x9e37_79b1) ^ place
    }

    fn span(&self, place: u32) -> Range<u64> {
        let (segment, position) = (u64::from(place / self.records), u64::from(place % self.records));
        let start = segment * self.segment_bytes as u64 + position * self.record_bytes as u64;
        start..start + self.record_bytes as u64
    }

    /// Gives the new record's place. It never fails: what the disk will not take stays in memory.
    pub fn append(&mut self, key: Key, value: &[u8]) -> u32 {
        if self.live > self.bands() * SEGMENTS_A_BAND * self.records as usize && self.band_bits > 0 {
            self.band_bits -= 1;
            self.open = self.open.iter().map(|(band, &segment)| (2 * band, segment)).collect();
        }
        let band = key.id() >> self.band_bits;
        let number = self.open.get(&band).copied().unwrap_or_else(|| {
            let number = self.open_segment();
            self.open.insert(band, number);
            number
        });
        let start = self.segments[number as usize].bytes.as_ref().map_or(0, |bytes| bytes.len());
        let place = number * self.records + (start / self.record_bytes) as u32;
        let (seed, segment) = (self.seed(place), &mut self.segments[number as usize]);
        let bytes = segment.bytes.as_mut().and_then(Arc::get_mut).expect("the disk has not been given it");
        bytes.extend_from_slice(&checksum(seed, key, value));
        bytes.extend_from_slice(&key.0);
        bytes.extend_from_slice(value);
        segment.live += 1;
        self.live += 1;
        if (place + 1).is_multiple_of(self.records) {
            self.open.remove(&band);
            bytes.resize(self.segment_bytes, 0);
            self.note_filled(number);
        }
        place
    }

    fn note_filled(&mut self, number: u32) {
        if number != self.filled.end {
            self.write_filled();
            self.filled.start = number;
        }
        self.filled.end = number + 1;
        if self.filled.len() >= SEGMENTS_A_WRITE.min(self.most_in_flight() / LEAST_WRITES) {
            self.write_filled();
        }
    }

    fn write_filled(&mut self) {
        let segments = std::mem::take(&mut self.filled);
        if !segments.is_empty() {
            let request = self.write_error.is_none().then(|| self.write(segments.clone()));
            self.unwritten_segments += segments.len();
            self.unwritten.push_back(Unwritten { segments, request });
            self.collect_writes(self.most_in_flight());
        }
    }

    fn open_segment(&mut self) -> u32 {
        let number = self.free.pop().unwrap_or_else(|| {
            self.segments.push(Segment::default());
            assert!(
                self.segments.len() * (self.records as usize) < MOST_PLACES as usize,
                "writes stop long before"
            );
            self.segments.len() as u32 - 1
        });
        let segment = &mut self.segments[number as usize];
        assert!(segment.live == 0 && !segment.is_busy, "only garbage is overwritten");
        (segment.generation, segment.is_busy) = (segment.generation.wrapping_add(1), true);
        segment.bytes = Some(Arc::new(Vec::with_capacity(self.segment_bytes)));
        self.busy += 1;
        number
    }

    fn write(&self, segments: Range<u32>) -> Box<dyn Request> {
        let of = |it: u32| self.segments[it as usize].bytes.as_ref().expect("it has not been written");
        let bytes = match segments.len() {
            1 => of(segments.start).clone(),
            _ => Arc::new(Vec::from_iter(segments.clone().map(|it| &of(it)[..])).concat()),
        };
        self.file.write(self.span(segments.start * self.records).start, bytes)
    }

    fn end_first_write(&mut self) {
        let Unwritten { segments, .. } = self.unwritten.pop_front().expect("it has just ended");
        self.unwritten_segments -= segments.len();
        segments.for_each(|segment| self.end_work_on(segment));
    }

    /// Lets go of the segments that have been written, and waits while more than `most` have not. It stops at one that has failed.
    fn collect_writes(&mut self, most: usize) {
        while let is_behind = self.unwritten_segments > most
            && let Some(first) = self.unwritten.front_mut()
            && let Some(request) = first.request.take_if(|it| is_behind || it.is_done())
        {
            match request.wait() {
                Ok(_) => self.end_first_write(),
                Err(error) => {
                    self.device.note_failed_write(&error);
                    self.write_error = Some(error.to_string());
                }
            }
        }
    }

    /// Waits until every full segment has been written.
    pub fn flush(&mut self) -> Result<()> {
        self.write_filled();
        self.collect_writes(0);
        self.check_room()
    }

    /// Whether any segment is partly filled.
    pub fn is_filling(&self) -> bool {
        !self.open.is_empty()
    }

    /// Fails if more rows could be neither written nor kept. It first tries again the writes that have failed.
    pub fn check_room(&mut self) -> Result<()> {
        if let Some(why) = self.device.loss() {
            return Err(TensorError::Invalid(why.into()));
        }
        while self.write_error.is_some() {
            let Some(Unwritten { segments, request }) = self.unwritten.front_mut() else {
                self.write_error = None;
                break;
            };
            let (segments, request) = (segments.clone(), request.take());
            let again = || self.write(segments).wait();
            request.and_then(|it| it.wait().ok()).map_or_else(again, Ok).map_err(|error| {
                Probe::DiskRefusedRows.hit();
                self.device.note_failed_write(&error);
                unusable(error)
            })?;
            self.end_first_write();
        }
        let has_numbers = self.segments.len() * (self.records as usize) < MOST_PLACES as usize / 4 * 3;
        has_numbers
            .then_some(())
            .ok_or_else(|| unusable("one task has too many of a table's rows, so use more tasks"))
    }

    fn end_work_on(&mut self, number: u32) {
        let segment = &mut self.segments[number as usize];
        (segment.is_busy, segment.bytes) = (false, None);
        self.busy -= 1;
        self.free.extend((segment.live == 0).then_some(number));
    }

    /// Makes a record garbage.
    #[inline]
    pub fn release(&mut self, place: u32) {
        let segment = &mut self.segments[(place / self.records) as usize];
        segment.live -= 1;
        self.live -= 1;
        self.free.extend((segment.live == 0 && !segment.is_busy).then_some(place / self.records));
    }

    /// A record's value, if that is still in memory.
    #[inline]
    pub fn buffered(&self, place: u32) -> Option<&[u8]> {
        let bytes = self.segments[(place / self.records) as usize].bytes.as_ref()?;
        Some(&bytes[(place % self.records) as usize * self.record_bytes..][HEADER_BYTES..self.record_bytes])
    }

    /// Asks for at least one record, of which none is [buffered](Self::buffered). Each has its place, its key and a name.
    pub fn read(&self, mut wanted: Vec<(u32, Key, u32)>, is_ahead: bool) -> Read {
        wanted.sort_unstable_by_key(|it| it.0);
        let mut spans = Vec::from_iter(wanted.iter().map(|&(place, ..)| self.span(place)));
        spans.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
        wanted.iter_mut().for_each(|(place, ..)| *place = self.seed(*place));
        Read { wanted, request: self.file.read(spans, is_ahead) }
    }

    /// Waits for a read, and gives each name with its value. It gives none for a row that is lost, and the device then says so.
    ///
    /// Rule: no row comes from the disk unless its checksum shows it to be the very record that was written.
    pub fn finish(&self, Read { wanted, request }: Read, mut take: impl FnMut(u32, Option<&[u8]>)) {
        let bytes = request.wait().inspect_err(|error| self.device.note_loss(error)).unwrap_or_default();
        let mut records = bytes.chunks_exact(self.record_bytes);
        for (seed, key, name) in wanted {
            let found = records.next().and_then(|record| decode(seed, record)).filter(|it| it.0 == key);
            if found.is_none() {
                self.device.note_loss("a row does not match its checksum");
            }
            take(name, found.map(|(_, value)| value));
        }
    }

    /// Waits for a read that was begun before its records were `wanted`, and gives those that it has whole. The others stay wanted.
    ///
    /// Any may have been overwritten since, so one that does not match its checksum is no loss.
    pub fn finish_early_read(
        &self,
        read: Read,
        wanted: &mut Vec<(u32, Key, u32)>,
        mut take: impl FnMut(u32, &[u8]),
    ) {
        let bytes = read.request.wait().unwrap_or_default();
        let mut records = read.wanted.iter().zip(bytes.chunks_exact(self.record_bytes)).peekable();
        wanted.sort_unstable_by_key(|it| it.0);
        wanted.retain(|&(place, key, name)| {
            while records.next_if(|((.., read_at), _)| *read_at < place).is_some() {}
            let seed = self.seed(place);
            let record = records.next_if(|(asked, _)| **asked == (seed, key, place));
            let found = record.and_then(|(_, record)| decode(seed, record)).filter(|it| it.0 == key);
            found.map(|(_, value)| take(name, value)).is_none()
        });
    }

    /// Whether the segments that lie idle could hold so many hundredths of all its live records, and few are free.
    fn has_garbage(&self, percent: usize) -> bool {
        let idle = self.segments.len() - self.free.len() - self.busy;
        self.free.len() <= self.most_in_flight() && idle * self.records as usize * 100 > self.live * percent
    }

    fn begin_cleaning(&mut self) -> Option<()> {
        let (count, records) = (self.segments.len(), self.records as usize);
        let is_worth_it = |it: &Segment| {
            !it.is_busy && it.live > 0 && it.live as usize * CLEANED_FROM_PERCENT < records * 100
        };
        let turn = (self.hand + 1..=self.hand + count).map(|at| at % count);
        let found =
            turn.filter(|&at| is_worth_it(&self.segments[at])).take(CANDIDATES).inspect(|&at| self.hand = at);
        let number = found.min_by_key(|&at| self.segments[at].live)? as u32;
        self.segments[number as usize].is_busy = true;
        self.busy += 1;
        let all = self.span(number * self.records).start..self.span((number + 1) * self.records - 1).end;
        self.cleaning.push_back((number, self.file.read(Vec::from([all]), false)));
        Some(())
    }

    /// Has segments read if any are to be cleaned, and gives one once it has come or must be waited for.
    pub fn next_to_clean(&mut self) -> Option<Cleaned> {
        while self.cleaning.len() < self.most_in_flight()
            && self.has_garbage(CLEANED_FROM_PERCENT)
            && self.write_error.is_none()
            && self.device.loss().is_none()
            && self.begin_cleaning().is_some()
        {}
        let must_wait = self.has_garbage(MOST_PERCENT);
        let (segment, request) = self.cleaning.pop_front_if(|(_, request)| must_wait || request.is_done())?;
        Probe::RowLogCleaned.hit();
        let bytes = request.wait().inspect_err(|error| self.device.note_loss(error)).unwrap_or_default();
        Some(Cleaned { segment, bytes })
    }

    /// The place, the key and the value of each of its records that is whole.
    pub fn records_of<'a>(&self, cleaned: &'a Cleaned) -> Vec<(u32, Key, &'a [u8])> {
        let all = (cleaned.segment * self.records..).zip(cleaned.bytes.chunks_exact(self.record_bytes));
        let whole = all.filter_map(|(place, record)| Some((place, decode(self.seed(place), record)?)));
        whole.map(|(place, (key, value))| (place, key, value)).collect()
    }

    /// The caller has released all of its records that it could find, but for so many that it has `left`.
    pub fn end_cleaning(&mut self, cleaned: Cleaned, left: u32) {
        if self.segments[cleaned.segment as usize].live > left {
            self.device.note_loss("a row does not match its checksum");
        }
        self.end_work_on(cleaned.segment);
    }

    /// Panics unless these are the places of its live records.
    pub fn assert_live(&self, places: impl Iterator<Item = u32>) {
        let mut live = vec![0; self.segments.len()];
        places.for_each(|place| live[(place / self.records) as usize] += 1);
        assert!(self.segments.iter().map(|it| it.live).eq(live), "a log has miscounted its records");
    }
}
