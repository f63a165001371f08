//! A set of a shard's rows.

use std::ops::Range;

use roaring::RoaringBitmap;
use stepwise_tensor::prefetch_end;

/// In a large shard, a mark stands for at least this many bytes. A shard has up to nine bitmaps, so they take a seventh of it at most.
const LEAST_MARKED_BYTES: usize = 8;
/// A shard of up to this many rows has a mark for each, however narrow they are.
const MOST_SINGLY_MARKED_ROWS: usize = 4096;

/// A bitmap of over this many bits begins as a list.
const MOST_UNLISTED_BITS: usize = 1 << 22;
/// A list becomes words once it has one bit in this many, and so takes half as much as they do.
const LISTED_SHARE: usize = 32;
/// So many rows are sorted and merged into a list, since setting each would cost several misses in the cache.
const LEAST_MERGED_ROWS: usize = 1 << 14;

/// A set of a shard's rows, counted from its first. Narrow rows share a bit with their neighbours, and are set together.
#[derive(Clone, Default)]
pub struct Bitmap {
    /// Empty while there is a `list`.
    words: Vec<u64>,
    /// Its bits, while they are few among very many. With it is at least how many they are.
    list: Option<(RoaringBitmap, usize)>,
    all: bool,
    rows: usize,
    /// A bit stands for two to this power of rows.
    shift: u32,
}

/// The same bits, as a list counts them.
fn narrow(bits: Range<usize>) -> Range<u32> {
    bits.start as u32..bits.end as u32
}

impl Bitmap {
    /// With no row set, for rows of `width` bytes.
    pub fn new(rows: usize, width: usize) -> Self {
        let together =
            if rows <= MOST_SINGLY_MARKED_ROWS { 1 } else { LEAST_MARKED_BYTES.div_ceil(width.max(1)) };
        let least_shift = (rows >> 31).checked_ilog2().unwrap_or(0);
        Self { rows, shift: together.next_power_of_two().ilog2().max(least_shift), ..Self::default() }
            .cleared()
    }

    /// For the same rows, with none set.
    pub(super) fn cleared(&self) -> Self {
        let list = (self.bit_count() > MOST_UNLISTED_BITS).then(Default::default);
        Self { words: vec![0; if list.is_some() { 0 } else { self.word_count() }], list, all: false, ..*self }
    }

    fn bit_count(&self) -> usize {
        self.rows.div_ceil(1 << self.shift)
    }

    /// Its list, if it has one and that has room for so many more bits. Otherwise it has words from now on.
    #[inline]
    fn list_for(&mut self, more: usize) -> Option<&mut (RoaringBitmap, usize)> {
        let (list, count) = self.list.as_mut()?;
        let most = (self.rows >> self.shift) / LISTED_SHARE;
        if *count + more > most {
            *count = list.len() as usize;
        }
        if *count + more > most {
            self.unlist();
        }
        self.list.as_mut()
    }

    #[cold]
    fn unlist(&mut self) {
        if let Some((list, _)) = self.list.take() {
            self.words = vec![0; self.word_count()];
            list.iter().for_each(|bit| self.words[bit as usize / 64] |= 1 << (bit % 64));
        }
    }

    /// Sets one row.
    #[inline]
    pub fn set(&mut self, row: usize) {
        let bit = row >> self.shift;
        match self.list_for(1) {
            Some((list, count)) => *count += usize::from(list.insert(bit as u32)),
            None => self.words[bit / 64] |= 1 << (bit % 64),
        }
    }

    pub(super) fn set_each(&mut self, rows: &[usize]) {
        if self.list.is_some() && rows.len() >= LEAST_MERGED_ROWS {
            let mut bits = Vec::from_iter(rows.iter().map(|row| (row >> self.shift) as u32));
            bits.sort_unstable();
            bits.dedup();
            return self.include_list(&RoaringBitmap::from_sorted_iter(bits).expect("they ascend"));
        }
        if self.list.is_none() {
            // Fetching them first lets the misses overlap.
            rows.iter().for_each(|row| prefetch_end(&self.words[..(row >> self.shift) / 64], 1));
        }
        rows.iter().for_each(|&row| self.set(row));
    }

    /// Sets these rows.
    pub fn set_range(&mut self, rows: Range<usize>) {
        let bits = self.bits_of(rows);
        match self.list_for(bits.len()) {
            Some((list, count)) => *count += list.insert_range(narrow(bits)) as usize,
            None => masks(bits).for_each(|(index, mask)| self.words[index] |= mask),
        }
    }

    /// Its list, unless it has none or all its rows are set.
    fn listed(&self) -> Option<&RoaringBitmap> {
        self.list.as_ref().filter(|_| !self.all).map(|(list, _)| list)
    }

    pub(super) fn count(&self, rows: Range<usize>) -> usize {
        let bits = self.bits_of(rows.clone());
        if bits.is_empty() {
            return 0;
        }
        let ones = |bits| -> usize {
            match self.listed() {
                Some(list) => list.range_cardinality(narrow(bits)) as usize,
                None => {
                    masks(bits).map(|(index, mask)| (self.word(index) & mask).count_ones() as usize).sum()
                }
            }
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
        let bits = self.bits_of(rows);
        if let Some(others) = other.listed() {
            let some = RoaringBitmap::from_sorted_iter(others.range(narrow(bits))).expect("they ascend");
            return self.include_list(&some);
        }
        self.unlist();
        masks(bits).for_each(|(index, mask)| self.words[index] |= other.word(index) & mask);
    }

    fn include_list(&mut self, others: &RoaringBitmap) {
        match self.list_for(others.len() as usize) {
            Some((list, count)) => {
                *list = &*list | others;
                *count = list.len() as usize;
            }
            None => others.iter().for_each(|bit| self.words[bit as usize / 64] |= 1 << (bit % 64)),
        }
    }

    /// For the same rows, with the bits that [`Self::words`] gave.
    pub(super) fn with_words(&self, words: Vec<u64>) -> Self {
        Self { words, list: None, all: false, ..*self }
    }

    /// The words that hold its bits.
    pub(super) fn words(mut self) -> impl Iterator<Item = u64> {
        self.unlist();
        masks(self.bits_of(0..self.rows)).map(move |(index, mask)| self.word(index) & mask)
    }

    /// Appends its bits, in a form whose size follows how many are set.
    pub(super) fn write_list(&self, out: &mut Vec<u8>) {
        let made = || RoaringBitmap::from_sorted_iter(self.set_bits(0..self.rows).map(|bit| bit as u32));
        let list = self.listed().cloned().unwrap_or_else(|| made().expect("they ascend"));
        list.serialize_into(out).expect("a vector takes any write");
    }

    /// For the same rows, with the bits that [`Self::write_list`] put at the start of these bytes.
    pub(super) fn with_list(&self, bytes: &mut &[u8]) -> Option<Self> {
        let list = RoaringBitmap::deserialize_from(bytes).ok()?;
        list.max().is_none_or(|last| (last as usize) < self.bit_count()).then(|| {
            let mut bitmap = self.cleared();
            bitmap.include_list(&list);
            bitmap
        })
    }

    pub(super) fn set_all(&mut self) {
        self.all = true;
    }

    pub(super) fn was_set_whole(&self) -> bool {
        self.all
    }

    /// Whether rows are best set in very large lots.
    pub(super) fn is_list(&self) -> bool {
        self.list.is_some()
    }

    pub(super) fn word_count(&self) -> usize {
        self.bit_count().div_ceil(64)
    }

    pub(super) fn is_clear(&self) -> bool {
        !self.all
            && self.listed().is_none_or(RoaringBitmap::is_empty)
            && self.words.iter().all(|&word| word == 0)
    }

    /// Clears and gives about `most` of the set rows from `start` on. If it stopped short of the end, also says where to go on.
    pub(super) fn take(&mut self, start: usize, most: usize) -> (Vec<usize>, Option<usize>) {
        if std::mem::take(&mut self.all) {
            self.set_range(0..self.rows);
        }
        let mut rows = Vec::new();
        if let Some((mut list, count)) = self.list.take() {
            let (bits, mut next) = (self.bits_of(start..self.rows), None);
            for bit in list.range(narrow(bits.clone())).map(|bit| bit as usize) {
                if rows.len() >= most {
                    next = Some(bit);
                    break;
                }
                rows.extend(self.rows_of(bit));
            }
            list.remove_range(narrow(bits.start..next.unwrap_or(bits.end)));
            self.list = Some((list, count));
            return (rows, next.map(|bit| self.rows_of(bit).start));
        }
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
        let has_gap = || masks(bits.clone()).any(|(index, mask)| self.word(index) & mask != mask);
        if bits.is_empty() || self.listed().is_some() || has_gap() {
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
        if let Some((others, _)) = &other.list {
            return self.include_list(others);
        }
        self.unlist();
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
    }

    fn word(&self, index: usize) -> u64 {
        if self.all { u64::MAX } else { self.words[index] }
    }

    /// The bits that are set, of those that stand for any of these rows.
    fn set_bits(&self, rows: Range<usize>) -> impl Iterator<Item = usize> {
        let bits = self.bits_of(rows);
        let listed = self.listed().into_iter().flat_map({
            let bits = narrow(bits.clone());
            move |list| list.range(bits.clone()).map(|bit| bit as usize)
        });
        listed.chain(masks(if self.listed().is_some() { 0..0 } else { bits }).flat_map(|(index, mask)| {
            let first = self.word(index) & mask;
            let rest = std::iter::successors(Some(first), |word| Some(word & word.wrapping_sub(1)));
            rest.take_while(|&word| word != 0).map(move |word| index * 64 + word.trailing_zeros() as usize)
        }))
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

    const MANY: usize = MOST_UNLISTED_BITS * LEAST_MARKED_BYTES + 77;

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
            prop_assert!(bitmap.with_words(bitmap.clone().words().collect()).iter_from(0).eq(rows.iter().copied()));

            let (mut taken, mut next) = (Vec::new(), Some(0));
            while let Some(start) = next {
                let some;
                (some, next) = bitmap.take(start, most);
                taken.extend(some);
            }
            prop_assert!(taken == rows && bitmap.is_clear());
        }

        #[test]
        fn a_list_answers_as_words_do(
            width in 1..10usize,
            sets in [(); 2].map(|()| prop::collection::vec(prop_oneof![0..MANY, 0..99usize, MANY - 9..MANY], 0..99)),
            (start, length) in (0..MANY / 2, prop_oneof![9 => 0..999usize, 1 => Just(MANY / 2)]),
            (first, end) in (0..=MANY, 0..=MANY),
        ) {
            let answers = [false, true].map(|has_words| {
                let [mut one, mut other] = sets.each_ref().map(|rows| {
                    let mut bitmap = Bitmap::new(MANY, width);
                    assert!(bitmap.list.is_some());
                    has_words.then(|| bitmap.unlist());
                    bitmap.set_each(&rows.repeat(if width % 2 == 0 { 1 } else { 400 }));
                    bitmap
                });
                let (mut both, mut bytes) = (one.clone(), Vec::new());
                one.include_range(&other, first..end);
                one.write_list(&mut bytes);
                let again = Vec::from_iter(one.with_list(&mut &bytes[..]).unwrap().iter_from(start));
                other.set_range(start..start + length);
                both.include(&other);
                (again, both.count(first..end), both.take(first, 50), both.count(0..MANY), one.is_clear())
            });
            prop_assert_eq!(&answers[0], &answers[1]);
        }
    }
}
