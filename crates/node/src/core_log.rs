//! What a host's cores have lately done, for traces.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader};

use stepwise_trace::{CoreTicks, Timeline};

/// An agent reads what its host's cores have done at most once in this many nanoseconds.
const READ_EVERY_NANOS: i64 = 1_000_000_000;
/// How many of those readings an agent keeps for traces.
const KEPT_READINGS: usize = 64;

/// The latest readings, each with its time by the clock of traces.
#[derive(Default)]
pub(super) struct CoreLog(VecDeque<(i64, CoreTicks)>);

impl CoreLog {
    /// Takes a reading, if one is due.
    pub fn update(&mut self) {
        let now = super::clock();
        if self.0.back().is_none_or(|&(then, _)| (now - then).abs() >= READ_EVERY_NANOS) {
            self.0.extend(read().map(|ticks| (now, ticks)));
            self.0.drain(..self.0.len().saturating_sub(KEPT_READINGS));
        }
    }

    /// The share of the time that they have wanted and not been given, over all the readings.
    pub fn stolen_share(&self) -> f32 {
        let ticks = self.0.back().zip(self.0.front()).map(|(last, first)| last.1.since(first.1));
        ticks.map_or(0.0, |it| it.stolen / (it.programs + it.kernel + it.stolen).max(1.0)) as f32
    }

    /// What the cores have done since the last reading before a timeline's first launch.
    pub fn ticks_during(&self, timeline: &Timeline) -> Option<CoreTicks> {
        let &(_, began) = timeline.launches.first()?;
        let earlier = self.0.partition_point(|&(time, _)| time <= began);
        Some(read()?.since(self.0.get(earlier.saturating_sub(1))?.1))
    }
}

/// The kernel's counts for all the cores together, unless it does not tell.
fn read() -> Option<CoreTicks> {
    let line = BufReader::new(File::open("/proc/stat").ok()?).lines().next()?.ok()?;
    let ticks = Vec::<f64>::from_iter(line.split_whitespace().filter_map(|field| field.parse().ok()));
    let [user, nice, system, idle, disk, hard, soft, stolen, ..] = ticks[..] else { return None };
    Some(CoreTicks { programs: user + nice, kernel: system + hard + soft, disk, stolen, idle })
}
