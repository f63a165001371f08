//! Which rows are in which batch. It is arithmetic on the seed, and reads nothing.
//!
//! An epoch lays the files end to end, in shuffled order, and gives each lane one stretch of the rows. A lane cuts
//! its stretch into windows, goes through them in shuffled order, and shuffles the rows in each. So every row
//! comes once, and a lane reads only its own.
//!
//! In time order nothing but each window's rows is shuffled, and the lanes take the windows in turn.
//!
//! A segment of a followed dataset is one epoch, whose number is the position at which it begins.

use std::ops::Range;

use stepwise_graph::ops::{Dataset, Sequence};
use stepwise_tensor::Result;
use stepwise_tensor::account::Reservation;
use stepwise_tensor::cancel::Cancellable;
use stepwise_tensor::kernels::random::hash;

/// The `index`th window that a lane goes through in an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WindowId {
    pub epoch: u64,
    pub index: u64,
}

/// One lane's order.
#[derive(Clone)]
pub(crate) struct Order {
    sequence: Sequence,
    lane: u64,
    /// Its rows among the epoch's, and how many of them it gives.
    stretch: Range<u64>,
    given: u64,
    batches: u64,
    window_rows: u64,
    /// The position at which its only epoch begins, if it is a segment's.
    first: Option<u64>,
}

/// Keeps the streams of the three shuffles apart.
#[derive(Clone, Copy)]
enum Shuffle {
    Files,
    Windows,
    Rows,
}

fn share(total: u64, part: u64, parts: u64) -> u64 {
    (u128::from(total) * u128::from(part) / u128::from(parts)) as u64
}

impl Order {
    pub fn new(dataset: &Dataset, lane: u32, first: Option<u64>) -> Self {
        let (lane, lanes, batches) = (u64::from(lane), u64::from(dataset.lanes), dataset.batches());
        let stretch = share(dataset.rows(), lane, lanes)..share(dataset.rows(), lane + 1, lanes);
        let given = if dataset.is_even() {
            batches * u64::from(dataset.batch_rows)
        } else {
            stretch.end - stretch.start
        };
        Self {
            sequence: dataset.sequence,
            lane,
            stretch,
            given,
            batches,
            window_rows: dataset.window_rows.into(),
            first,
        }
    }

    /// A batch, as places in the shuffled order of one or two windows. If the rows do not fill the batches, the
    /// shortfall is spread over all of them, so that no lane is left with a tiny batch or none.
    pub fn batch(&self, position: u64) -> Vec<(WindowId, Range<usize>)> {
        let (epoch, batch) = match self.first {
            Some(first) => (first, position - first),
            None => (position / self.batches, position % self.batches),
        };
        let (start, end) =
            (share(self.given, batch, self.batches), share(self.given, batch + 1, self.batches));
        if start == end {
            return Vec::new();
        }
        let part = |index: u64| {
            let first = index * self.window_rows;
            let places = start.saturating_sub(first) as usize..(end - first).min(self.window_rows) as usize;
            (WindowId { epoch, index }, places)
        };
        (start / self.window_rows..end.div_ceil(self.window_rows)).map(part).collect()
    }

    pub fn after(&self, WindowId { epoch, index }: WindowId) -> Option<WindowId> {
        match (index + 1) * self.window_rows < self.given {
            true => Some(WindowId { epoch, index: index + 1 }),
            false => self.first.is_none().then_some(WindowId { epoch: epoch + 1, index: 0 }),
        }
    }

    /// A segment's first window, unless the lane has none of its rows.
    pub fn start(&self) -> Option<WindowId> {
        self.first.filter(|_| self.given > 0).map(|epoch| WindowId { epoch, index: 0 })
    }

    /// A window's rows, as ranges of rows in files. A last, short window stays last.
    pub fn rows(&self, dataset: &Dataset, window: WindowId) -> Result<Vec<(usize, Range<u64>)>> {
        let whole = ((self.stretch.end - self.stretch.start) / self.window_rows) as usize;
        // The counts of rows are a client's word, and no file has been opened to check them yet.
        let _memory = Reservation::of((whole + dataset.files.len()).saturating_mul(size_of::<u32>()))?;
        let windows = self.shuffled(whole, Shuffle::Windows, &[window.epoch, self.lane]);
        let index = windows.get(window.index as usize).map_or(window.index, |&index| index.into());
        let (start, end) = if let Sequence::Time(_) = self.sequence {
            // The lanes share a round of windows equally, and so also the last, short round.
            let (lanes, rows) = (u64::from(dataset.lanes), dataset.rows());
            let before = (index * lanes).saturating_mul(self.window_rows).min(rows);
            let round = (rows - before).min(lanes * self.window_rows);
            (before + share(round, self.lane, lanes), before + share(round, self.lane + 1, lanes))
        } else {
            let start = self.stretch.start + index * self.window_rows;
            (start, self.stretch.end.min(start + self.window_rows))
        };
        let (mut first, mut ranges) = (0, Vec::new());
        for file in self.shuffled(dataset.files.len(), Shuffle::Files, &[window.epoch]) {
            let next = first + dataset.files[file as usize].rows;
            if start.max(first) < end.min(next) {
                ranges.push((file as usize, start.max(first) - first..end.min(next) - first));
            }
            first = next;
        }
        Ok(ranges)
    }

    /// The order of a window's `count` rows.
    pub fn within(&self, window: WindowId, count: usize) -> Vec<u32> {
        self.shuffled(count, Shuffle::Rows, &[window.epoch, self.lane, window.index])
    }

    fn shuffled(&self, count: usize, shuffle: Shuffle, keys: &[u64]) -> Vec<u32> {
        let mut order = Vec::from_iter(0..count as u32);
        if let (Sequence::Shuffled(seed), _) | (Sequence::Time(Some(seed)), Shuffle::Rows) =
            (self.sequence, shuffle)
        {
            let stream =
                keys.iter().fold(hash(hash(seed) ^ shuffle as u64), |stream, key| hash(stream ^ key));
            for last in (1..count).cancellable() {
                let draw = u128::from(hash(stream.wrapping_add(last as u64))) * (last as u128 + 1);
                order.swap(last, (draw >> 64) as usize);
            }
        }
        order
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stepwise_graph::ops::DataFile;

    use super::*;

    proptest! {
        #[test]
        fn an_epoch_gives_each_row_once(
            sizes in prop::collection::vec(0..40u64, 1..6),
            (lanes, batch_rows, slack, epoch) in (1..7u32, 1..9u32, 0..20u32, 0..3u64),
            (drop_remainder, seed, in_time, is_segment) in any::<(bool, Option<u64>, bool, bool)>(),
        ) {
            let sequence = if in_time { Sequence::Time(seed) } else { seed.map_or(Sequence::Stretches, Sequence::Shuffled) };
            let file = |&rows: &u64| DataFile { name: String::new(), rows, footer: 0, stamp: None };
            let (folder, columns, files) = (String::new(), Vec::new(), sizes.iter().map(file).collect());
            let window_rows = batch_rows + slack;
            let dataset = Dataset { folder, files, columns, lanes, batch_rows, drop_remainder, window_rows, sequence };
            let (batches, mut seen) = (dataset.batches(), Vec::new());
            for (lane, batch) in (0..lanes).flat_map(|lane| (0..batches).map(move |batch| (lane, batch))) {
                let (order, before) = (Order::new(&dataset, lane, is_segment.then_some(epoch * batches)), seen.len());
                for (window, places) in order.batch(epoch * batches + batch) {
                    let ranges = order.rows(&dataset, window).unwrap().into_iter();
                    let rows: Vec<_> = ranges.flat_map(|(file, rows)| rows.map(move |row| (file, row))).collect();
                    seen.extend(order.within(window, rows.len())[places].iter().map(|&at| rows[at as usize]));
                }
                let given = (seen.len() - before) as u32;
                prop_assert!(given == batch_rows || given < batch_rows && !dataset.is_even());
            }
            let expected = if drop_remainder { batches * u64::from(lanes * batch_rows) } else { dataset.rows() };
            prop_assert_eq!(seen.len() as u64, expected);
            prop_assert_eq!(std::collections::BTreeSet::from_iter(seen).len() as u64, expected);
        }
    }
}
