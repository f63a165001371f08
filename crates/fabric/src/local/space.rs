//! Which stretches of a region are free, and which of its pages take memory. It only keeps the books.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::mapping::HUGE_PAGE_BYTES;

/// A page is worth enlarging once blocks have been put on it this many times.
const USES_TO_ENLARGE: u8 = 8;
/// The gaps between a page's blocks go back to the system in units of this size, which are whole small pages on any processor.
const TRIM_BYTES: usize = 64 << 10;

/// Gives out the smallest gap that fits, and joins gaps that meet. So tensors of any sizes take turns on the same pages.
pub(super) struct Space {
    /// The end of each gap by its start, and the same gaps by size and start.
    gaps: BTreeMap<usize, usize>,
    by_size: BTreeSet<(usize, usize)>,
    /// The offset of the first of `pages`, which reach as far as any block ever has.
    origin: usize,
    pages: Vec<Page>,
    /// How many of them take memory, and how many of those have no block.
    resident: usize,
    idle: usize,
}

/// A stretch of the size of a huge page.
#[derive(Clone, Copy, Default)]
struct Page {
    blocks: u32,
    /// Zero if it takes no memory.
    uses: u8,
    /// Whether a block has left it since the last [`Space::withdraw_stale`].
    is_recent: bool,
    is_enlarged: bool,
    /// Whether a block has left it since its gaps were last given back, and whether they ever were.
    has_leftovers: bool,
    is_trimmed: bool,
}

impl Space {
    /// All of `span`, which ends on a huge page, is free.
    pub fn new(span: Range<usize>) -> Self {
        let (gaps, by_size) = Default::default();
        let origin = span.start / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        // What lies before the span counts as a block.
        let pages = vec![Page { blocks: 1, uses: USES_TO_ENLARGE, ..Page::default() }];
        let mut space = Self { gaps, by_size, origin, pages, resident: 1, idle: 0 };
        space.add_gap(span);
        space
    }

    /// The start of a new block. One that `is_kept` will be used many times before it is freed.
    pub fn take(&mut self, bytes: usize, is_kept: bool) -> Option<usize> {
        let &(_, start) = self.by_size.range((bytes, 0)..).next()?;
        self.cut_out(start..start + bytes);
        let under = self.pages_under(&(start..start + bytes));
        self.pages.resize(self.pages.len().max(under.end), Page::default());
        for page in &mut self.pages[under] {
            self.resident += usize::from(page.uses == 0);
            self.idle -= usize::from(page.is_idle());
            page.blocks += 1;
            page.uses = page.uses.saturating_add(if is_kept { USES_TO_ENLARGE } else { 1 });
        }
        Some(start)
    }

    /// The offsets of a new block's pages that took no memory before it.
    pub fn fresh_pages(&self, block: Range<usize>) -> Vec<usize> {
        let fresh = self.pages_under(&block).filter(|&index| self.pages[index].uses == 1);
        fresh.map(|index| self.origin + index * HUGE_PAGE_BYTES).collect()
    }

    /// Frees a block. Its pages stay.
    pub fn free(&mut self, block: Range<usize>) {
        let under = self.pages_under(&block);
        for page in &mut self.pages[under] {
            (page.blocks, page.is_recent, page.has_leftovers) = (page.blocks - 1, true, true);
            self.idle += usize::from(page.is_idle());
        }
        self.add_gap(block);
    }

    /// False if all or part of the page has been given back, which enlarging it would undo.
    pub fn may_enlarge(&self, offset: usize) -> bool {
        let page = self.pages[(offset - self.origin) / HUGE_PAGE_BYTES];
        page.uses > 0 && !page.is_trimmed
    }

    /// The size of the pages that have any block.
    pub fn occupied_bytes(&self) -> usize {
        (self.resident - self.idle) * HUGE_PAGE_BYTES
    }

    /// The same, with those that are idle.
    pub fn resident_bytes(&self) -> usize {
        self.resident * HUGE_PAGE_BYTES
    }

    pub fn has_idle_pages(&self) -> bool {
        self.idle > 0
    }

    /// Withdraws idle pages until the rest take at most `room` bytes, and the gaps in the rest if that is not enough.
    /// The caller discards them, and then calls [`Self::put_back`].
    pub fn withdraw_beyond(&mut self, room: usize) -> Vec<Range<usize>> {
        let excess = self.resident.saturating_sub(room / HUGE_PAGE_BYTES).min(self.idle);
        let mut spans = self.withdraw(excess, |_| true);
        if self.occupied_bytes() > room {
            // The first page is never given back, so it could not become huge again.
            (1..self.pages.len()).for_each(|index| self.trim(index, &mut spans));
        }
        spans
    }

    /// Withdraws the gaps in a page that has blocks. Each counts as one more block until it is put back.
    fn trim(&mut self, index: usize, spans: &mut Vec<Range<usize>>) {
        if !std::mem::take(&mut self.pages[index].has_leftovers) {
            return;
        }
        let (first, known) = (self.origin + index * HUGE_PAGE_BYTES, spans.len());
        let last = first + HUGE_PAGE_BYTES;
        let gaps = self.gaps.range(..last).rev().take_while(|&(_, &end)| end > first);
        let within = |(&start, &end): (&usize, &usize)| {
            start.max(first).next_multiple_of(TRIM_BYTES)..end.min(last) / TRIM_BYTES * TRIM_BYTES
        };
        spans.extend(gaps.map(within).filter(|span| !span.is_empty()));
        for span in &spans[known..] {
            self.cut_out(span.clone());
            self.pages[index].blocks += 1;
            self.pages[index].is_trimmed = true;
        }
    }

    /// Makes a span free again that was withdrawn.
    pub fn put_back(&mut self, span: Range<usize>) {
        if span.len() < HUGE_PAGE_BYTES {
            let index = self.pages_under(&span).start;
            self.pages[index].blocks -= 1;
            self.idle += usize::from(self.pages[index].is_idle());
        }
        self.add_gap(span);
    }

    /// The same, for the pages that have been idle ever since the last call.
    pub fn withdraw_stale(&mut self) -> Vec<Range<usize>> {
        let stale = self.withdraw(self.idle, |page| !page.is_recent);
        self.pages.iter_mut().for_each(|page| page.is_recent = false);
        stale
    }

    fn withdraw(&mut self, most: usize, is_chosen: impl Fn(&Page) -> bool) -> Vec<Range<usize>> {
        let (mut spans, least_idle) = (Vec::<Range<usize>>::new(), self.idle - most);
        for index in (0..self.pages.len()).rev() {
            if self.idle == least_idle {
                break;
            }
            if self.pages[index].is_idle() && is_chosen(&self.pages[index]) {
                self.pages[index] = Page::default();
                (self.resident, self.idle) = (self.resident - 1, self.idle - 1);
                let start = self.origin + index * HUGE_PAGE_BYTES;
                match spans.last_mut() {
                    Some(next) if next.start == start + HUGE_PAGE_BYTES => next.start = start,
                    _ => spans.push(start..start + HUGE_PAGE_BYTES),
                }
            }
        }
        spans.iter().for_each(|span| self.cut_out(span.clone()));
        spans
    }

    /// The offsets of the pages that have become worth enlarging.
    pub fn take_busy_pages(&mut self) -> Vec<usize> {
        let offsets = (self.origin..).step_by(HUGE_PAGE_BYTES);
        let choose = |(page, offset): (&mut Page, usize)| {
            (page.uses >= USES_TO_ENLARGE && !std::mem::replace(&mut page.is_enlarged, true))
                .then_some(offset)
        };
        self.pages.iter_mut().zip(offsets).filter_map(choose).collect()
    }

    /// Makes a span free that is neither a gap nor a block.
    fn add_gap(&mut self, Range { mut start, mut end }: Range<usize>) {
        if let Some((&before, &before_end)) = self.gaps.range(..end).next_back() {
            assert!(before_end <= start, "nothing is freed twice");
            if before_end == start {
                self.remove_gap(before);
                start = before;
            }
        }
        end = self.remove_gap(end).unwrap_or(end);
        self.insert_gap(start..end);
    }

    fn pages_under(&self, block: &Range<usize>) -> Range<usize> {
        (block.start - self.origin) / HUGE_PAGE_BYTES..(block.end - self.origin).div_ceil(HUGE_PAGE_BYTES)
    }

    fn cut_out(&mut self, span: Range<usize>) {
        let (&start, &end) = self.gaps.range(..=span.start).next_back().expect("it lies in a gap");
        assert!(span.end <= end, "it lies in one gap");
        self.remove_gap(start);
        self.insert_gap(start..span.start);
        self.insert_gap(span.end..end);
    }

    fn insert_gap(&mut self, gap: Range<usize>) {
        if !gap.is_empty() {
            self.gaps.insert(gap.start, gap.end);
            self.by_size.insert((gap.len(), gap.start));
        }
    }

    fn remove_gap(&mut self, start: usize) -> Option<usize> {
        self.gaps.remove(&start).inspect(|end| _ = self.by_size.remove(&(end - start, start)))
    }
}

impl Page {
    fn is_idle(&self) -> bool {
        self.uses > 0 && self.blocks == 0
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const WHOLE: Range<usize> = 4096..1 << 36;

    #[test]
    fn tensors_of_other_sizes_use_the_same_pages_until_those_go_stale() {
        let mut space = Space::new(WHOLE);
        for sizes in [[90 << 20, 10 << 20], [30 << 20, 70 << 20], [1 << 20, 99 << 20]] {
            let blocks = sizes.map(|bytes| space.take(bytes, false).map(|start| start..start + bytes));
            blocks.into_iter().for_each(|block| space.free(block.unwrap()));
            assert_eq!((space.withdraw_stale(), space.resident), (vec![], 51));
        }
        assert_eq!(space.withdraw_beyond(40 << 20).pop(), Some(40 << 20..102 << 20));
        assert_eq!(space.withdraw_stale().pop(), Some(2 << 20..40 << 20));
        assert!(!space.has_idle_pages());
    }

    proptest! {
        #[test]
        fn nothing_is_given_out_twice_and_all_comes_back(
            moves in prop::collection::vec((0..8u8, 1..9usize << 20, any::<prop::sample::Index>()), 1..200),
        ) {
            let (mut space, mut blocks, mut withdrawn) = (Space::new(WHOLE), Vec::new(), Vec::new());
            for (kind, bytes, pick) in moves {
                match kind {
                    0 => withdrawn.extend(space.withdraw_stale()),
                    1 => withdrawn.extend(space.withdraw_beyond(bytes)),
                    2 => withdrawn.drain(..).for_each(|span| space.put_back(span)),
                    3 | 4 if !blocks.is_empty() => space.free(blocks.swap_remove(pick.index(blocks.len()))),
                    _ => blocks.extend(space.take(bytes, false).map(|start| start..start + bytes)),
                }
                let mut all = [&blocks[..], &withdrawn].concat();
                all.sort_by_key(|span| span.start);
                prop_assert!(all.is_sorted_by(|a, b| a.end <= b.start) && all.iter().all(|it| it.start >= WHOLE.start));
            }
            blocks.into_iter().for_each(|block| space.free(block));
            withdrawn.into_iter().for_each(|span| space.put_back(span));
            space.withdraw_beyond(0).into_iter().for_each(|span| space.put_back(span));
            prop_assert_eq!((Vec::from_iter(space.gaps), space.resident), (vec![(WHOLE.start, WHOLE.end)], 1));
        }
    }
}
