//! Which rows have changed since each save, so that the next can hold only those.

use std::collections::VecDeque;
use std::ops::Range;

use stepwise_protocol::Version;
use stepwise_protocol::control::SaveOrder;
use stepwise_tensor::prefetch_end;

use super::past::Overwritten;

/// In a large shard, a mark stands for at least this many bytes. A shard has up to eight bitmaps, so they take an eighth of it at most.
const LEAST_MARKED_BYTES: usize = 8;
/// A shard of up to this many rows has a mark for each, however narrow they are.
const MOST_SINGLY_MARKED_ROWS: usize = 4096;

/// A set of a shard's rows, counted from its first. Narrow rows share a bit with their neighbours, and are set together.
#[derive(Clone, Default)]
pub struct Bitmap {
    words: Vec<u64>,
    all: bool,
    rows: usize,
    /// A bit stands for two to this power of rows.
    shift: u32,
}

impl Bitmap {
    /// With no row set, for rows of `width` bytes.
    pub fn new(rows: usize, width: usize) -> Self {
        let together =
            if rows <= MOST_SINGLY_MARKED_ROWS { 1 } else { LEAST_MARKED_BYTES.div_ceil(width.max(1)) };
        let shift = together.next_power_of_two().ilog2();
        Self { words: vec![0; rows.div_ceil(64 << shift)], all: false, rows, shift }
    }

    /// For the same rows, with none set.
    pub(super) fn cleared(&self) -> Self {
        Self { words: vec![0; self.words.len()], all: false, ..*self }
    }

    /// Sets one row.
    #[inline]
    pub fn set(&mut self, row: usize) {
        let bit = row >> self.shift;
        self.words[bit / 64] |= 1 << (bit % 64);
    }

    pub(super) fn set_each(&mut self, rows: &[usize]) {
        // Fetching them first lets the misses overlap.
        rows.iter().for_each(|row| prefetch_end(&self.words[..(row >> self.shift) / 64], 1));
        rows.iter().for_each(|&row| self.set(row));
    }

    /// Sets these rows.
    pub fn set_range(&mut self, rows: Range<usize>) {
        masks(self.bits_of(rows)).for_each(|(index, mask)| self.words[index] |= mask);
    }

    pub(super) fn count(&self, rows: Range<usize>) -> usize {
        let bits = self.bits_of(rows.clone());
        if bits.is_empty() {
            return 0;
        }
        let ones = |bits| -> usize {
            masks(bits).map(|(index, mask)| (self.word(index) & mask).count_ones() as usize).sum()
        };
        let before = ones(bits.start..bits.start + 1) * (rows.start - (bits.start << self.shift));
        let after = ones(bits.end - 1..bits.end) * ((bits.end << self.shift) - rows.end);
        (ones(bits) << self.shift) - before - after
    }

    /// The set rows from `start` on.
    pub(super) fn iter_from(&self, start: usize) -> impl Iterator<Item = usize> {
        self.set_bits(start..self.rows).flat_map(|bit| self.rows_of(bit)).filter(move |&row| row >= start)
    }

    /// The set row that has `count` others before it from `start` on. There must be one.
    pub(super) fn nth_from(&self, start: usize, count: usize) -> usize {
        self.iter_from(start).nth(count).expect("more rows than that are set")
    }

    pub(super) fn include_range(&mut self, other: &Self, rows: Range<usize>) {
        masks(self.bits_of(rows)).for_each(|(index, mask)| self.words[index] |= other.word(index) & mask);
    }

    /// For the same rows, with the bits that [`Self::words`] gave.
    pub(super) fn with_words(&self, words: Vec<u64>) -> Self {
        Self { words, all: false, ..*self }
    }

    /// The words that hold its bits.
    pub(super) fn words(&self) -> impl Iterator<Item = u64> {
        masks(self.bits_of(0..self.rows)).map(|(index, mask)| self.word(index) & mask)
    }

    pub(super) fn set_all(&mut self) {
        self.all = true;
    }

    pub(super) fn is_clear(&self) -> bool {
        !self.all && self.words.iter().all(|&word| word == 0)
    }

    /// Clears and gives about `most` of the set rows from `start` on. If it stopped short of the end, also says where to go on.
    pub(super) fn take(&mut self, start: usize, most: usize) -> (Vec<usize>, Option<usize>) {
        if std::mem::take(&mut self.all) {
            self.set_range(0..self.rows);
        }
        let mut rows = Vec::new();
        for (index, mask) in masks(self.bits_of(start..self.rows)) {
            while self.words[index] & mask != 0 {
                let bit = index * 64 + (self.words[index] & mask).trailing_zeros() as usize;
                if rows.len() >= most {
                    return (rows, Some(self.rows_of(bit).start));
                }
                self.words[index] &= !(1 << (bit % 64));
                rows.extend(self.rows_of(bit));
            }
        }
        (rows, None)
    }

    /// As [`Self::take`], but only if every row from `start` on is set, as far as it would go.
    pub(super) fn take_run(&mut self, start: usize, most: usize) -> Option<(Range<usize>, Option<usize>)> {
        let bits = self.bits_of(start..self.rows.min(start + most));
        if bits.is_empty() || masks(bits.clone()).any(|(index, mask)| self.word(index) & mask != mask) {
            return None;
        }
        if std::mem::take(&mut self.all) {
            self.set_range(0..self.rows);
        }
        masks(bits.clone()).for_each(|(index, mask)| self.words[index] &= !mask);
        let end = self.rows_of(bits.end - 1).end;
        Some((self.rows_of(bits.start).start..end, (end < self.rows).then_some(end)))
    }

    fn include(&mut self, other: &Self) {
        self.all |= other.all;
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
    }

    fn word(&self, index: usize) -> u64 {
        if self.all { u64::MAX } else { self.words[index] }
    }

    /// The bits that are set, of those that stand for any of these rows.
    fn set_bits(&self, rows: Range<usize>) -> impl Iterator<Item = usize> {
        masks(self.bits_of(rows)).flat_map(|(index, mask)| {
            let first = self.word(index) & mask;
            let rest = std::iter::successors(Some(first), |word| Some(word & word.wrapping_sub(1)));
            rest.take_while(|&word| word != 0).map(move |word| index * 64 + word.trailing_zeros() as usize)
        })
    }

    fn bits_of(&self, rows: Range<usize>) -> Range<usize> {
        if rows.is_empty() { 0..0 } else { rows.start >> self.shift..rows.end.div_ceil(1 << self.shift) }
    }

    fn rows_of(&self, bit: usize) -> Range<usize> {
        bit << self.shift..self.rows.min((bit + 1) << self.shift)
    }
}

/// The index of each word that holds any of `bits`, and those of them that it holds.
fn masks(bits: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    let words = if bits.is_empty() { 0..0 } else { bits.start / 64..bits.end.div_ceil(64) };
    words.map(move |index| {
        let (before, after) =
            (bits.start.saturating_sub(index * 64), (index * 64 + 64).saturating_sub(bits.end));
        (index, (u64::MAX << before) & (u64::MAX >> after))
    })
}

/// A shard cannot know which of its saves were published, so it remembers this many.
const SAVES_REMEMBERED: usize = 4;
/// The most written rows that are only listed, so that several steps share the misses of one pass over a cold bitmap.
const MOST_UNMARKED_ROWS: usize = 8192;

/// Marks are never taken back, not even by an abort: saving a row too many is harmless.
pub(super) struct Changes {
    /// Each holds the rows written from its version until the next one's. Never empty.
    stretches: VecDeque<(Version, Bitmap)>,
    /// Rows of the last stretch that are not in its bitmap yet. They take no more memory than that does.
    unmarked: Vec<usize>,
    /// The rows that may have differed from the variable's first value when the first stretch began.
    inherited: Bitmap,
    /// The stretch that this version is in is not merged with the one before.
    anchor: Option<Version>,
}

impl Changes {
    pub(super) fn new(loaded: Version, inherited: Bitmap) -> Self {
        Self::resumed(loaded, inherited.cleared(), inherited)
    }

    /// Goes on from another shard's record, which began at `start`.
    pub(super) fn resumed(start: Version, changed: Bitmap, inherited: Bitmap) -> Self {
        Self { stretches: [(start, changed)].into(), unmarked: Vec::new(), inherited, anchor: None }
    }

    /// A version that is no later than the last checkpoint's unless two saves in a row have failed, and at least the rows
    /// written after it.
    pub(super) fn since_last_checkpoint(&self) -> (Version, Bitmap) {
        let first = self.stretches.len().saturating_sub(2);
        (self.stretches[first].0, self.adding_stretches(first, self.blank()))
    }

    /// Adds the rows of every stretch from the `first` on.
    fn adding_stretches(&self, first: usize, mut all: Bitmap) -> Bitmap {
        self.stretches.range(first..).for_each(|(_, rows)| all.include(rows));
        all.set_each(&self.unmarked);
        all
    }

    /// The oldest version whose changes it knows.
    pub(super) fn start(&self) -> Version {
        self.stretches[0].0
    }

    /// At least the rows that differ from the variable's first value, or ever have in a checkpoint that it builds on.
    pub(super) fn written(&self) -> Bitmap {
        self.adding_stretches(0, self.inherited.clone())
    }

    /// A bitmap of the shard's rows, with none set.
    pub(super) fn blank(&self) -> Bitmap {
        self.inherited.cleared()
    }

    /// Notes the rows of a new write.
    pub(super) fn mark(&mut self, overwritten: &Overwritten) {
        let room = MOST_UNMARKED_ROWS.min(self.inherited.words.len() / 2) - self.unmarked.len();
        match overwritten {
            Overwritten::Rows { rows, .. } if rows.len() <= room => self.unmarked.extend_from_slice(rows),
            _ => overwritten.mark(self.last_stretch()),
        }
    }

    /// Its bitmap, with all its rows marked.
    fn last_stretch(&mut self) -> &mut Bitmap {
        let (_, rows) = self.stretches.back_mut().expect("never empty");
        rows.set_each(&self.unmarked);
        self.unmarked.clear();
        rows
    }

    /// Starts a stretch at `version`, with the rows that have been written since then.
    pub(super) fn cut(&mut self, version: Version, later: impl FnOnce() -> Bitmap) {
        if self.stretches.back().is_some_and(|(start, _)| *start >= version) {
            return;
        }
        self.last_stretch();
        self.stretches.push_back((version, later()));
        let anchored = self.anchor.and_then(|anchor| self.stretch_of(anchor)) == Some(1);
        let oldest = usize::from(anchored);
        while self.stretches.len() > SAVES_REMEMBERED + oldest {
            // Merged and not dropped, so that any number of failed saves forgets no row.
            let (_, second) = self.stretches.remove(oldest + 1).expect("there are several");
            self.stretches[oldest].1.include(&second);
        }
    }

    fn stretch_of(&self, version: Version) -> Option<usize> {
        self.stretches.iter().rposition(|(start, _)| *start <= version)
    }

    /// Keeps an order's anchor, and gives the version whose changes its save is to hold.
    pub(super) fn follow(&mut self, order: &SaveOrder) -> Version {
        self.anchor =
            Some(order.anchor).filter(|&anchor| anchor == order.since || Some(anchor) == self.anchor);
        self.anchor.filter(|_| order.merges).unwrap_or(order.since)
    }

    /// At least the rows written after `version`, or `None` if that could be any of them.
    pub(super) fn since(&self, version: Version) -> Option<Bitmap> {
        let changed = self.adding_stretches(self.stretch_of(version)?, self.blank());
        (!changed.all).then_some(changed)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const ROWS: usize = MOST_SINGLY_MARKED_ROWS + 77;

    proptest! {
        #[test]
        fn every_way_of_reading_a_bitmap_agrees_and_gives_each_row_that_was_set(
            width in 0..10usize,
            set in prop::collection::vec(prop_oneof![0..ROWS, ROWS - 9..ROWS], 0..300),
            (start, end) in (0..=ROWS, 0..=ROWS),
            most in 1..40usize,
            all in prop::bool::weighted(0.1),
        ) {
            let mut bitmap = Bitmap::new(ROWS, width);
            prop_assert!(bitmap.words.len() <= (ROWS * width.max(1)).div_ceil(64 * LEAST_MARKED_BYTES));
            bitmap.set_each(&set);
            bitmap.all = all;
            let rows = Vec::from_iter(bitmap.iter_from(0));
            prop_assert!(set.iter().all(|row| rows.contains(row)) && rows.iter().all(|&row| row < ROWS));
            prop_assert!(all || rows.len() <= set.len() * LEAST_MARKED_BYTES);
            prop_assert!(bitmap.iter_from(start).eq(rows.iter().copied().filter(|&row| row >= start)));
            prop_assert_eq!(bitmap.count(start..end), rows.iter().filter(|row| (start..end).contains(row)).count());
            prop_assert!(bitmap.with_words(bitmap.words().collect()).iter_from(0).eq(rows.iter().copied()));

            let (mut taken, mut next) = (Vec::new(), Some(0));
            while let Some(start) = next {
                let some;
                (some, next) = bitmap.take(start, most);
                taken.extend(some);
            }
            prop_assert!(taken == rows && bitmap.is_clear());
        }
    }
}
