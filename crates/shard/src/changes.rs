//! Which rows have changed since each save, so that the next can hold only those.

use std::collections::VecDeque;

use stepwise_protocol::Version;
use stepwise_protocol::control::SaveOrder;

use super::bitmap::Bitmap;
use super::past::Overwritten;

/// A shard cannot know which of its saves were published, so it remembers this many.
const SAVES_REMEMBERED: usize = 4;
/// The most written rows that are only listed, so that several steps share the misses of one pass over a cold bitmap.
const MOST_UNMARKED_ROWS: usize = 8192;
/// The same where the marks are a list, since they are then merged into all of it.
const MOST_UNLISTED_ROWS: usize = 1 << 17;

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
        let is_list = self.stretches.back().is_some_and(|(_, rows)| rows.is_list());
        let most = if is_list { MOST_UNLISTED_ROWS } else { MOST_UNMARKED_ROWS };
        let room = most.min(self.inherited.word_count() / 2).saturating_sub(self.unmarked.len());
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
        (!changed.was_set_whole()).then_some(changed)
    }
}
