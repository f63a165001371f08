//! Which rows have changed since each save, so that the next can hold only those.

use std::collections::VecDeque;
use std::ops::Range;

use stepwise_tensor::prefetch_end;

use crate::Version;

/// One bit for each row of a shard.
pub(super) struct Bitmap {
    words: Vec<u64>,
    all: bool,
}

impl Bitmap {
    pub(super) fn new(rows: usize) -> Self {
        Self { words: vec![0; rows.div_ceil(64)], all: false }
    }

    #[inline]
    pub(super) fn set(&mut self, row: usize) {
        self.words[row / 64] |= 1 << (row % 64);
    }

    pub(super) fn set_each(&mut self, rows: &[usize]) {
        // Fetching them first lets the misses overlap.
        rows.iter().for_each(|row| prefetch_end(&self.words[..row / 64], 1));
        rows.iter().for_each(|&row| self.set(row));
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

/// A shard cannot know which of its saves were published, so it remembers this many.
const SAVES_REMEMBERED: usize = 4;

/// Marks are never taken back, not even by an abort: saving a row too many is harmless.
pub(super) struct Changes {
    /// Each holds the rows written from its version until the next one's. Never empty.
    stretches: VecDeque<(Version, Bitmap)>,
}

impl Changes {
    pub(super) fn new(rows: usize, loaded: Version) -> Self {
        Self { stretches: [(loaded, Bitmap::new(rows))].into() }
    }

    /// Where new writes are marked.
    pub(super) fn open(&mut self) -> &mut Bitmap {
        &mut self.stretches.back_mut().expect("never empty").1
    }

    /// Starts a stretch at `version`, with the rows that have been written since then.
    pub(super) fn cut(&mut self, version: Version, later: Bitmap) {
        if self.stretches.back().is_some_and(|(start, _)| *start >= version) {
            return;
        }
        self.stretches.push_back((version, later));
        if self.stretches.len() > SAVES_REMEMBERED {
            // Merged and not dropped, so that any number of failed saves forgets no row.
            let (_, second) = self.stretches.remove(1).expect("there are several");
            self.stretches[0].1.include(&second);
        }
    }

    /// At least the rows written after `version`, or `None` if that could be any of them.
    pub(super) fn since(&self, version: Version) -> Option<Vec<u64>> {
        let first = self.stretches.iter().rposition(|(start, _)| *start <= version)?;
        let mut changed = Bitmap::new(self.stretches[0].1.words.len() * 64);
        self.stretches.range(first..).for_each(|(_, rows)| changed.include(rows));
        (!changed.all).then_some(changed.words)
    }
}
