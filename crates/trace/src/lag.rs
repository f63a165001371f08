//! Tells a delay that keeps coming back from a single stall.

use std::collections::VecDeque;
use std::time::Duration;

/// No lag below this matters.
pub const LEAST_LAG: Duration = Duration::from_millis(10);
/// A lag stands out if it is this many times as long as the others, and [`LEAST_LAG`] more.
const STANDS_OUT: u32 = 2;
/// The lag is what `LATE` of the last `KEPT` delays have reached.
const KEPT: usize = 10;
/// How many of the last [`KEPT`] delays must have reached a length for it to count as the lag.
const LATE: usize = 6;
/// A delay of this length or more shows something that hardly runs, or hardly gets through.
pub const CRAWLING_LAG: Duration = Duration::from_millis(200);
/// This many such delays close together count as the lag too, since `LATE` of them would take seconds.
const CRAWLS: usize = 3;
/// They must be among the last so many. What runs only between long stops is prompt whenever it is timed just after one.
const CRAWLS_AMONG: usize = 2 * CRAWLS - 1;

/// Whether a lag is so much longer than the others that it would pay to avoid what has it.
pub fn stands_out(lag: Duration, others: Duration) -> bool {
    lag >= STANDS_OUT * others + LEAST_LAG
}

/// The last few delays of something that is timed again and again. Each must begin after the last has ended, so that one stall
/// lengthens only one of them.
#[derive(Debug, Default)]
pub struct RecentDelays {
    delays: VecDeque<Duration>,
    lag: Option<Duration>,
}

impl RecentDelays {
    /// Adds the newest delay.
    pub fn push(&mut self, delay: Duration) {
        if self.delays.len() == KEPT {
            self.delays.pop_front();
        }
        self.delays.push_back(delay);
        let crawl = self.reached_by(CRAWLS, CRAWLS_AMONG).filter(|&it| it >= CRAWLING_LAG);
        self.lag = self.usual().max(crawl);
    }

    /// The length that `count` of the last `among` delays have reached.
    fn reached_by(&self, count: usize, among: usize) -> Option<Duration> {
        let mut sorted = Vec::from_iter(self.delays.iter().rev().take(among).copied());
        sorted.sort_unstable();
        sorted.into_iter().rev().nth(count - 1)
    }

    /// The delay that most of them have reached. There is none until there have been enough.
    pub fn usual(&self) -> Option<Duration> {
        self.reached_by(LATE, KEPT)
    }

    /// The same, unless a few very long ones have shown more.
    pub fn lag(&self) -> Option<Duration> {
        self.lag
    }

    /// The shortest of them.
    pub fn shortest(&self) -> Duration {
        self.delays.iter().copied().min().unwrap_or_default()
    }

    /// The longest of them.
    pub fn longest(&self) -> Duration {
        self.delays.iter().copied().max().unwrap_or_default()
    }

    /// The last of them.
    pub fn newest(&self) -> Duration {
        self.delays.back().copied().unwrap_or_default()
    }

    /// Whether the newest was long enough to matter, so that the next should be timed soon.
    pub fn was_late(&self) -> bool {
        self.newest() >= LEAST_LAG
    }
}
