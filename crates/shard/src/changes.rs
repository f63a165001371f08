//! Which rows have changed since each save, so that the next can hold only those.

use std::collections::VecDeque;
use std::ops::Range;

use stepwise_protocol::Version;
use stepwise_tensor::prefetch_end;

/// One bit for each row of a shard, counted from its first.
#[derive(Clone)]
pub struct Bitmap {
    words: Vec<u64>,
    all: bool,
}

impl Bitmap {
    /// With no bit set.
    pub fn new(rows: usize) -> Self {
        Self { words: vec![0; rows.div_ceil(64)], all: false }
    }

    /// Sets one bit.
    #[inline]
    pub fn set(&mut self, row: usize) {
        self.words[row / 64] |= 1 << (row % 64);
    }

    pub(super) fn set_each(&mut self, rows: &[usize]) {
        // Fetching them first lets the misses overlap.
        rows.iter().for_each(|row| prefetch_end(&self.words[..row / 64], 1));
        rows.iter().for_each(|&row| self.set(row));
    }

    /// Sets these bits.
    pub fn set_range(&mut self, rows: Range<usize>) {
        masks(rows).for_each(|(index, mask)| self.words[index] |= mask);
    }

    pub(super) fn count(&self, rows: Range<usize>) -> usize {
        masks(rows).map(|(index, mask)| (self.word(index) & mask).count_ones() as usize).sum()
    }

    /// The set rows from `start` on. If all are set, it may go past the last row.
    pub(super) fn iter_from(&self, start: usize) -> impl Iterator<Item = usize> {
        masks(start..self.words.len() * 64).flat_map(|(index, mask)| {
            let first = self.word(index) & mask;
            let rest = std::iter::successors(Some(first), |word| Some(word & word.wrapping_sub(1)));
            rest.take_while(|&word| word != 0).map(move |word| index * 64 + word.trailing_zeros() as usize)
        })
    }

    /// The set row that has `count` others before it from `start` on. There must be one.
    pub(super) fn nth_from(&self, start: usize, count: usize) -> usize {
        self.iter_from(start).nth(count).expect("more rows than that are set")
    }

    pub(super) fn include_range(&mut self, other: &Self, rows: Range<usize>) {
        masks(rows).for_each(|(index, mask)| self.words[index] |= other.word(index) & mask);
    }

    pub(super) fn from_words(words: Vec<u64>) -> Self {
        Self { words, all: false }
    }

    /// The words that hold its `rows` bits.
    pub(super) fn words(&self, rows: usize) -> impl Iterator<Item = u64> {
        masks(0..rows).map(|(index, mask)| self.word(index) & mask)
    }

    fn word(&self, index: usize) -> u64 {
        if self.all { u64::MAX } else { self.words[index] }
    }

    pub(super) fn set_all(&mut self) {
        self.all = true;
    }

    pub(super) fn is_clear(&self) -> bool {
        !self.all && self.words.iter().all(|&word| word == 0)
    }

    /// Clears and gives up to `most` of the set rows from the start of `within`, which runs to the last row. If it
    /// stopped short of the end, also says where to go on.
    pub(super) fn take(&mut self, within: Range<usize>, most: usize) -> (Vec<usize>, Option<usize>) {
        if std::mem::take(&mut self.all) {
            self.words.fill(u64::MAX);
            if let Some(last) = self.words.last_mut() {
                *last >>= within.end.next_multiple_of(64) - within.end;
            }
        }
        let mut rows = Vec::new();
        for (index, word) in self.words.iter_mut().enumerate().skip(within.start / 64) {
            let ahead = u64::MAX << within.start.saturating_sub(index * 64);
            while *word & ahead != 0 {
                let row = index * 64 + (*word & ahead).trailing_zeros() as usize;
                if rows.len() == most {
                    return (rows, Some(row));
                }
                *word &= !(1 << (row % 64));
                rows.push(row);
            }
        }
        (rows, None)
    }

    fn include(&mut self, other: &Self) {
        self.all |= other.all;
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
    }
}

/// The index of each word that holds any of `rows`, and the bits of it that do.
fn masks(rows: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    let words = if rows.is_empty() { 0..0 } else { rows.start / 64..rows.end.div_ceil(64) };
    words.map(move |index| {
        let (before, after) =
            (rows.start.saturating_sub(index * 64), (index * 64 + 64).saturating_sub(rows.end));
        (index, (u64::MAX << before) & (u64::MAX >> after))
    })
}

/// A shard cannot know which of its saves were published, so it remembers this many.
const SAVES_REMEMBERED: usize = 4;

/// Marks are never taken back, not even by an abort: saving a row too many is harmless.
pub(super) struct Changes {
    /// Each holds the rows written from its version until the next one's. Never empty.
    stretches: VecDeque<(Version, Bitmap)>,
    /// The rows that may have differed from the variable's first value when the first stretch began.
    inherited: Bitmap,
}

impl Changes {
    pub(super) fn new(loaded: Version, inherited: Bitmap) -> Self {
        Self { stretches: [(loaded, Bitmap::new(inherited.words.len() * 64))].into(), inherited }
    }

    /// Goes on from another shard's record, which began at `start`.
    pub(super) fn resumed(start: Version, changed: Bitmap, inherited: Bitmap) -> Self {
        Self { stretches: [(start, changed)].into(), inherited }
    }

    /// A version that is no later than the last checkpoint's unless two saves in a row have failed, and at least the rows
    /// written after it.
    pub(super) fn since_last_checkpoint(&self) -> (Version, Bitmap) {
        let first = self.stretches.len().saturating_sub(2);
        let (start, mut changed) = self.stretches[first].clone();
        self.stretches.range(first + 1..).for_each(|(_, rows)| changed.include(rows));
        (start, changed)
    }

    /// The oldest version whose changes it knows.
    pub(super) fn start(&self) -> Version {
        self.stretches[0].0
    }

    /// At least the rows that differ from the variable's first value, or ever have in a checkpoint that it builds on.
    pub(super) fn written(&self) -> Bitmap {
        let mut written = self.inherited.clone();
        self.stretches.iter().for_each(|(_, rows)| written.include(rows));
        written
    }

    /// Where new writes are marked.
    pub(super) fn open(&mut self) -> &mut Bitmap {
        &mut self.stretches.back_mut().expect("never empty").1
    }

    /// Starts a stretch at `version`, with the rows that have been written since then.
    pub(super) fn cut(&mut self, version: Version, later: impl FnOnce() -> Bitmap) {
        if self.stretches.back().is_some_and(|(start, _)| *start >= version) {
            return;
        }
        self.stretches.push_back((version, later()));
        if self.stretches.len() > SAVES_REMEMBERED {
            // Merged and not dropped, so that any number of failed saves forgets no row.
            let (_, second) = self.stretches.remove(1).expect("there are several");
            self.stretches[0].1.include(&second);
        }
    }

    /// At least the rows written after `version`, or `None` if that could be any of them.
    pub(super) fn since(&self, version: Version) -> Option<Bitmap> {
        let first = self.stretches.iter().rposition(|(start, _)| *start <= version)?;
        let mut changed = Bitmap::new(self.stretches[0].1.words.len() * 64);
        self.stretches.range(first..).for_each(|(_, rows)| changed.include(rows));
        (!changed.all).then_some(changed)
    }
}
