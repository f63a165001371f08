//! A set of a shard's rows.

use std::ops::Range;

use stepwise_tensor::prefetch_end;

/// In a large shard, a mark stands for at least this many bytes. A shard has up to nine bitmaps, so they take a seventh of it at most.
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

    pub(super) fn was_set_whole(&self) -> bool {
        self.all
    }

    pub(super) fn word_count(&self) -> usize {
        self.words.len()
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

    pub(super) fn include(&mut self, other: &Self) {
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
