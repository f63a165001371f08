//! Keeps so little bulk data in flight that no long queue builds up on a link, where pings and steps would wait behind it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

/// Allows as much in flight as has lately arrived, and a little more.
#[derive(Debug)]
pub struct Window {
    delay: Duration,
    bytes: RangeInclusive<usize>,
    in_flight: usize,
    arrivals: VecDeque<(Duration, usize)>,
    arrived: usize,
}

impl Window {
    /// A window whose size stays within `bytes`, and whose queue takes about `delay` to cross.
    pub fn new(delay: Duration, bytes: RangeInclusive<usize>) -> Self {
        Self { delay, bytes, in_flight: 0, arrivals: VecDeque::new(), arrived: 0 }
    }

    /// The size that the next piece may have, if there is room for one. It is `most`, or a smaller power of two. There is room
    /// for two at least, so that answers keep coming.
    pub fn room(&mut self, now: Duration, most: usize) -> Option<usize> {
        while let Some((_, bytes)) = self.arrivals.pop_front_if(|(at, _)| *at + self.delay < now) {
            self.arrived -= bytes;
        }
        let size = (self.bytes.start() + self.arrived).min(*self.bytes.end());
        let piece = most.min(1 << (size / 2).ilog2());
        (self.in_flight + piece <= size).then_some(piece)
    }

    /// The bytes that are on their way.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Notes that a piece has been sent, or asked for.
    pub fn note_sent(&mut self, bytes: usize) {
        self.in_flight += bytes;
    }

    /// Notes that one has arrived.
    pub fn note_arrived(&mut self, bytes: usize, now: Duration) {
        self.in_flight -= bytes;
        self.arrived += bytes;
        self.arrivals.push_back((now, bytes));
    }

    /// Notes that nothing more will be heard of some.
    pub fn note_given_up(&mut self, bytes: usize) {
        self.in_flight -= bytes;
    }
}
