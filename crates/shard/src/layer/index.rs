//! A number for each row that has been written. The others take no room, until so many are near them that an array is smaller.
//!
//! It is divided into pages, so that growing never moves more than one page's entries.

use std::ops::Range;

use rustc_hash::FxHashMap;
use stepwise_tensor::prefetch_end;

/// A page of an index is for this many consecutive rows.
const PAGE_ROWS: usize = 1 << 16;
/// A page becomes an array once it has one row in this many.
const DENSE_SHARE: usize = 16;

/// No entry is zero.
#[derive(Default)]
pub(super) struct Index {
    /// From that of `first_page` on.
    pages: Vec<Page>,
    first_page: usize,
    len: usize,
    page_bytes: usize,
}

enum Page {
    Sparse(FxHashMap<u16, u32>),
    Dense(Box<[u32]>),
}

impl Default for Page {
    fn default() -> Self {
        Self::Sparse(FxHashMap::default())
    }
}

impl Page {
    fn bytes(&self) -> usize {
        match self {
            Self::Sparse(map) => map.capacity() * 8 / 7 * (size_of::<(u16, u32)>() + 1),
            Self::Dense(all) => size_of_val(&all[..]),
        }
    }

    /// In order.
    fn entries(&self) -> Vec<(u16, u32)> {
        let mut entries: Vec<_> = match self {
            Self::Sparse(map) => map.iter().map(|(&row, &entry)| (row, entry)).collect(),
            Self::Dense(all) => (0..=u16::MAX).zip(all.iter().copied()).filter(|it| it.1 != 0).collect(),
        };
        entries.sort_unstable();
        entries
    }
}

impl Index {
    #[inline]
    fn page(&self, row: usize) -> Option<&Page> {
        self.pages.get((row / PAGE_ROWS).wrapping_sub(self.first_page))
    }

    /// Zero if it has none.
    #[inline]
    pub fn get(&self, row: usize) -> u32 {
        match self.page(row) {
            Some(Page::Dense(all)) => all[row % PAGE_ROWS],
            Some(Page::Sparse(map)) => map.get(&(row as u16)).copied().unwrap_or(0),
            None => 0,
        }
    }

    #[inline]
    pub fn prefetch(&self, row: usize) {
        if let Some(Page::Dense(all)) = self.page(row) {
            prefetch_end(&all[..row % PAGE_ROWS], 1);
        }
    }

    /// The entry of each of these rows, counted from `start`. Their misses in the cache overlap.
    pub fn get_each(&self, start: usize, rows: &[usize]) -> Vec<u32> {
        const AHEAD: usize = 24;
        rows.iter().take(AHEAD).for_each(|row| self.prefetch(start + row));
        let entry = |(at, row): (usize, &usize)| {
            rows.get(at + AHEAD).inspect(|&coming| self.prefetch(start + coming));
            self.get(start + row)
        };
        rows.iter().enumerate().map(entry).collect()
    }

    #[inline]
    pub fn set(&mut self, row: usize, entry: u32) {
        debug_assert!(entry != 0, "that stands for none");
        if self.page(row).is_none() {
            self.add_pages_to(row / PAGE_ROWS);
        }
        let page = &mut self.pages[row / PAGE_ROWS - self.first_page];
        let before = page.bytes();
        let old = match page {
            Page::Dense(all) => std::mem::replace(&mut all[row % PAGE_ROWS], entry),
            Page::Sparse(map) => {
                let old = map.insert(row as u16, entry).unwrap_or(0);
                if map.len() > PAGE_ROWS / DENSE_SHARE {
                    let mut all = vec![0; PAGE_ROWS];
                    map.iter().for_each(|(&row, &entry)| all[usize::from(row)] = entry);
                    *page = Page::Dense(all.into());
                }
                self.page_bytes = self.page_bytes + page.bytes() - before;
                old
            }
        };
        self.len += usize::from(old == 0);
    }

    #[cold]
    fn add_pages_to(&mut self, page: usize) {
        if self.pages.is_empty() {
            self.first_page = page;
        }
        let before = self.first_page.saturating_sub(page);
        self.pages.splice(..0, std::iter::repeat_with(Page::default).take(before));
        self.first_page -= before;
        self.pages.resize_with(self.pages.len().max(page - self.first_page + 1), Page::default);
    }

    /// The positions of the pages that have any of these rows.
    fn pages_of(&self, rows: &Range<usize>) -> Range<usize> {
        let position = |page: usize| page.saturating_sub(self.first_page).min(self.pages.len());
        position(rows.start / PAGE_ROWS)..position(rows.end.div_ceil(PAGE_ROWS))
    }

    /// Those of these rows that it has, in order, with their entries.
    pub fn entries(&self, rows: Range<usize>) -> impl Iterator<Item = (usize, u32)> {
        let all = self.pages_of(&rows).flat_map(|at| {
            let first = (self.first_page + at) * PAGE_ROWS;
            self.pages[at].entries().into_iter().map(move |(row, entry)| (first + usize::from(row), entry))
        });
        all.filter(move |(row, _)| rows.contains(row))
    }

    /// Takes out these rows' entries.
    pub fn remove(&mut self, rows: Range<usize>, mut removed: impl FnMut(u32)) {
        for at in self.pages_of(&rows) {
            let (first, page) = ((self.first_page + at) * PAGE_ROWS, std::mem::take(&mut self.pages[at]));
            let entries = page.entries();
            (self.len, self.page_bytes) = (self.len - entries.len(), self.page_bytes - page.bytes());
            for (row, entry) in entries {
                match first + usize::from(row) {
                    row if rows.contains(&row) => removed(entry),
                    row => self.set(row, entry),
                }
            }
        }
    }

    /// How many rows it has.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory_bytes(&self) -> usize {
        self.page_bytes + size_of_val(&self.pages[..])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(30))]

        #[test]
        fn it_agrees_with_a_map(
            runs in prop::collection::vec((0..5 * PAGE_ROWS, 0..6000usize, 1..4usize, any::<bool>()), 1..8),
        ) {
            let (mut index, mut map) = (Index::default(), BTreeMap::new());
            for (entry, (start, count, stride, is_removal)) in (1..).zip(runs) {
                let rows = start..start + count * stride;
                if is_removal {
                    let mut removed = Vec::new();
                    index.remove(rows.clone(), |entry| removed.push(entry));
                    prop_assert!(map.extract_if(rows, |_, _| true).map(|it| it.1).eq(removed));
                } else {
                    rows.step_by(stride).for_each(|row| _ = (index.set(row, entry), map.insert(row, entry)));
                }
                prop_assert!(index.entries(0..usize::MAX / 2).eq(map.clone()) && index.len() == map.len());
                let near = Vec::from_iter(0..99);
                let expected = near.iter().map(|row| map.get(&(start + row)).copied().unwrap_or(0));
                prop_assert!(expected.eq(index.get_each(start, &near)));
            }
            prop_assert_eq!(index.page_bytes, index.pages.iter().map(Page::bytes).sum::<usize>());
        }
    }
}
