//! A number for each row that has been written. The others take no room, until so many are near them that an array is smaller.
//!
//! It is divided into pages, so that growing never moves more than one page's entries.

use std::ops::Range;

use stepwise_tensor::prefetch_end;

/// A page of an index is for this many consecutive rows.
const PAGE_ROWS: usize = 1 << 16;
/// A page becomes an array once it has one row in this many.
const DENSE_SHARE: usize = 16;

/// A page's hash table is at most this many hundredths full.
const FULLEST_PERCENT: usize = 75;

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
    /// A hash table with linear probing, and how many entries it has. Unlike a library's, it says where to prefetch.
    Sparse(Box<[(u16, u32)]>, u32),
    Dense(Box<[u32]>),
}

impl Default for Page {
    fn default() -> Self {
        Self::Sparse(Box::default(), 0)
    }
}

/// Where the search for a row begins, in a table of this length.
#[inline]
fn home(row: u16, length: usize) -> usize {
    let mixed = u32::from(row).wrapping_mul(0x9e37_79b1);
    ((u64::from((mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca6b)) * length as u64) >> 32) as usize
}

/// Where a row is, or would go. The table has some room.
#[inline]
fn find(table: &[(u16, u32)], row: u16) -> usize {
    let mut at = home(row, table.len());
    while table[at].1 != 0 && table[at].0 != row {
        at = if at + 1 < table.len() { at + 1 } else { 0 };
    }
    at
}

impl Page {
    fn bytes(&self) -> usize {
        match self {
            Self::Sparse(table, _) => size_of_val(&table[..]),
            Self::Dense(all) => size_of_val(&all[..]),
        }
    }

    /// In order.
    fn entries(&self) -> Vec<(u16, u32)> {
        let mut entries: Vec<_> = match self {
            Self::Sparse(table, _) => table.iter().copied().filter(|it| it.1 != 0).collect(),
            Self::Dense(all) => (0..=u16::MAX).zip(all.iter().copied()).filter(|it| it.1 != 0).collect(),
        };
        entries.sort_unstable();
        entries
    }

    /// Gives the old entry. It must have room.
    #[inline]
    fn replace(&mut self, row: u16, entry: u32) -> u32 {
        match self {
            Self::Dense(all) => std::mem::replace(&mut all[usize::from(row)], entry),
            Self::Sparse(table, count) => {
                let (_, old) = std::mem::replace(&mut table[find(table, row)], (row, entry));
                *count += u32::from(old == 0);
                old
            }
        }
    }

    /// The same entries with more room, if it has none for another.
    #[inline]
    fn grown(&self) -> Option<Self> {
        let &Self::Sparse(ref table, count) = self else { return None };
        (count as usize * 100 >= table.len() * FULLEST_PERCENT).then(|| {
            let mut grown = match count as usize >= PAGE_ROWS / DENSE_SHARE {
                true => Self::Dense(vec![0; PAGE_ROWS].into()),
                false => Self::Sparse(vec![(0, 0); (2 * table.len()).max(4)].into(), 0),
            };
            table.iter().filter(|it| it.1 != 0).for_each(|&(row, entry)| _ = grown.replace(row, entry));
            grown
        })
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
            Some(Page::Sparse(table, 1..)) => table[find(table, row as u16)].1,
            _ => 0,
        }
    }

    #[inline]
    fn prefetch(&self, row: usize) {
        match self.page(row) {
            Some(Page::Dense(all)) => prefetch_end(&all[..row % PAGE_ROWS], 1),
            Some(Page::Sparse(table, _)) => prefetch_end(&table[..home(row as u16, table.len())], 1),
            None => {}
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
        if let Some(grown) = page.grown() {
            self.page_bytes += grown.bytes() - page.bytes();
            *page = grown;
        }
        self.len += usize::from(page.replace(row as u16, entry) == 0);
    }

    /// Takes out one row's entry, which it has.
    pub fn unset(&mut self, row: usize) {
        self.len -= 1;
        match &mut self.pages[row / PAGE_ROWS - self.first_page] {
            Page::Dense(all) => all[row % PAGE_ROWS] = 0,
            Page::Sparse(table, count) => {
                let mut at = find(table, row as u16);
                (table[at], *count) = ((0, 0), *count - 1);
                // A search for any of the entries that follow might stop at the gap.
                loop {
                    at = (at + 1) % table.len();
                    let (later, entry @ 1..) = std::mem::take(&mut table[at]) else { break };
                    table[find(table, later)] = (later, entry);
                }
            }
        }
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
                if is_removal && stride > 1 {
                    rows.step_by(stride).filter(|row| map.remove(row).is_some()).for_each(|row| index.unset(row));
                } else if is_removal {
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
