//! Where the pages of one large chunk are, and which rows they hold.
//!
//! The file's offset index says that, if it has one. Otherwise it is learnt from the chunk's start on, as pages are passed, so only a
//! reader's first window of a row group has to go through the pages before its own.

use std::io::{Error, Result};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use parquet::file::page_index::index_reader::decode_offset_index;
use parquet::file::page_index::offset_index::PageLocation;
use stepwise_tensor::account::Reservation;

use crate::ahead::ROUND_BYTES;
use crate::decoded::{Rows, too_large};

/// How much of a large chunk is read at first when a page's header is wanted.
pub(crate) const HEADER_BYTES: u64 = 8 << 10;
/// What a Parquet page is taken to have, until one has been seen. It is most writers' limit.
const PAGE_BYTES: u64 = 1 << 20;

pub(crate) struct PageMap {
    chunk: Range<u64>,
    rows: u64,
    has_lists: bool,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// One for each page from the first that has values, and one for where the last of those ends.
    marks: Vec<Mark>,
    /// The end of the furthest page whose header has been seen.
    reach: u64,
    /// Where the first page is that has been seen to need no dictionary.
    plain_from: Option<u64>,
    memory: Reservation,
}

#[derive(Clone, Copy)]
struct Mark {
    offset: u64,
    /// How many rows begin before it.
    rows_before: u64,
    /// A page of lists may begin with the rest of a row, which only its levels show.
    begins_with_row: Option<bool>,
}

/// A page that has been read or skipped.
pub(crate) struct Passed {
    pub bytes: Range<u64>,
    pub rows_before: u64,
    pub rows: Rows,
    /// Whether the next page is sure to begin with a row.
    pub ends_with_row: bool,
    pub is_plain: bool,
}

/// Where to begin reading for some row.
pub(crate) struct Start {
    pub offset: u64,
    pub rows_before: u64,
    /// How many records the decoder must skip from there. It counts the rest of an earlier row as one.
    pub skipped: usize,
    /// What lies before the chunk's first page of values.
    pub dictionary: Option<Range<u64>>,
}

impl PageMap {
    /// It begins with what the chunk's offset index says, unless that is empty or cannot be right. Each page that is read is held to it.
    pub fn new(chunk: Range<u64>, rows: u64, has_lists: bool, index: &[u8]) -> Self {
        let marks = || {
            // The decoder believes a count of pages for as long as the index has a byte for each.
            let mut memory = Reservation::of(index.len() * size_of::<PageLocation>()).ok()?;
            let mark = |page: &PageLocation| {
                let (offset, rows_before) =
                    (page.offset.try_into().ok()?, page.first_row_index.try_into().ok()?);
                Some(Mark { offset, rows_before, begins_with_row: Some(true) })
            };
            let end = Mark { offset: chunk.end, rows_before: rows, begins_with_row: Some(true) };
            let index = decode_offset_index(index).ok()?;
            let marks: Vec<_> =
                index.page_locations().iter().map(mark).chain([Some(end)]).collect::<Option<_>>()?;
            memory.shrink_to(size_of_val(&marks[..]));
            let ascend = marks.is_sorted_by(|a, b| a.offset < b.offset && a.rows_before <= b.rows_before);
            (ascend && marks[0].rows_before == 0 && chunk.contains(&marks[0].offset)).then(|| Known {
                marks,
                memory,
                ..Known::default()
            })
        };
        Self { known: Mutex::new(marks().unwrap_or_default()), chunk, rows, has_lists }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.lock().memory.bytes()
    }

    /// It grows whenever anything is learnt.
    pub fn extent(&self) -> (usize, u64) {
        let known = self.lock();
        (known.marks.len(), known.reach)
    }

    /// Whether it knows all the pages that these rows need.
    pub fn has(&self, rows: &Range<u64>) -> bool {
        self.end_of(&self.lock(), rows).is_some()
    }

    /// The decoder finds that a list has ended only from the next row's first level.
    fn end_of(&self, known: &Known, rows: &Range<u64>) -> Option<u64> {
        let needed = rows.end + u64::from(self.has_lists);
        let after = known.marks.get(known.marks.partition_point(|mark| mark.rows_before < needed));
        let last = known.marks.last().filter(|last| last.offset == self.chunk.end);
        after.or(last).map(|mark| mark.offset)
    }

    pub fn start(&self, row: u64) -> Start {
        let known = self.lock();
        let before = &known.marks[..known.marks.partition_point(|mark| mark.rows_before <= row)];
        let Some(mark) = before.iter().rfind(|mark| mark.begins_with_row.is_some()) else {
            return Start {
                offset: self.chunk.start,
                rows_before: 0,
                skipped: row as usize,
                dictionary: None,
            };
        };
        Start {
            offset: mark.offset,
            rows_before: mark.rows_before,
            skipped: (row - mark.rows_before) as usize + usize::from(mark.begins_with_row == Some(false)),
            dictionary: Some(self.chunk.start..before[0].offset).filter(|it| !it.is_empty()),
        }
    }

    /// The bytes that these rows need, or else a page and a twentieth of the rest more than rows of even size would.
    pub fn wanted(&self, rows: &Range<u64>) -> [Range<u64>; 2] {
        let (Start { offset, dictionary, .. }, known) = (self.start(rows.start), self.lock());
        let end = self.end_of(&known, rows).unwrap_or_else(|| {
            let (from, before) = known.marks.last().map_or((offset, 0), |it| (it.offset, it.rows_before));
            let (left, share) =
                (self.chunk.end - from, (rows.end - before) as f64 / (self.rows - before) as f64);
            let page_bytes = known.marks.last_chunk().map_or(PAGE_BYTES, |[a, b]| b.offset - a.offset);
            let guess = (left as f64 * (share + 0.05).min(1.0)) as u64 + page_bytes;
            known.reach.max(from.saturating_add(guess.min(ROUND_BYTES)))
        });
        let dictionary = dictionary.filter(|_| known.plain_from.is_none_or(|plain| offset < plain));
        // The decoder looks at the next page's header too.
        [dictionary.unwrap_or_default(), offset..end.saturating_add(HEADER_BYTES).min(self.chunk.end)]
    }

    pub fn note_reach(&self, end: u64) {
        let mut known = self.lock();
        known.reach = known.reach.max(end);
    }

    /// Takes in a page that was reached from one of its starts. It is an error if that does not agree with what is known.
    pub fn note(&self, page: &Passed) -> Result<()> {
        let Known { marks, plain_from, memory, .. } = &mut *self.lock();
        if page.is_plain {
            *plain_from = Some(plain_from.map_or(page.bytes.start, |from| from.min(page.bytes.start)));
        }
        let (begins_with_row, rows_before) = (Some(page.rows.begins_with_row), page.rows_before);
        let own = Mark { offset: page.bytes.start, rows_before, begins_with_row };
        let (rows_before, begins_with_row) =
            (rows_before + page.rows.begun, page.ends_with_row.then_some(true));
        let next = Mark { offset: page.bytes.end, rows_before, begins_with_row };
        // The decoder would count the rest of a row that never began.
        let mut agrees = own.rows_before > 0 || page.rows.begins_with_row;
        for mark in [own, next] {
            // Pages with no values may lie between the two.
            let at = marks.partition_point(|known| known.offset < mark.offset);
            match marks.get_mut(at) {
                Some(known) => {
                    let says = mark.begins_with_row.filter(|_| known.offset == mark.offset);
                    agrees &= known.rows_before == mark.rows_before
                        && says.is_none_or(|says| *known.begins_with_row.get_or_insert(says) == says);
                }
                None if agrees => {
                    // A vector that grows is held twice while it is copied.
                    memory.grow_to(2 * (marks.len() + 1) * size_of::<Mark>()).map_err(too_large)?;
                    marks.push(mark);
                }
                None => {}
            }
        }
        agrees.then_some(()).ok_or_else(|| Error::other("its pages are not where its index has them"))
    }

    fn lock(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
