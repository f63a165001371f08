//! What a host's cores have lately done, and above all the time that a virtual machine's host takes from it.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use stepwise_trace::{CoreTicks, Timeline};

/// How often an agent reads how much time its host has stolen.
const STEAL_READ_EVERY: Duration = Duration::from_secs(1);
/// How many of those readings an agent keeps for traces.
const KEPT_READINGS: usize = 64;
/// Stolen time is averaged over about this many hundredths of a second in which a core was wanted.
const REMEMBERED_TICKS: f64 = 1000.0;

/// The average fades with use and not with time, so a machine that was left idle for its stalls is not soon taken for steady.
#[derive(Default)]
pub(super) struct StealWatch {
    read_at: Option<Instant>,
    /// The ticks for which the cores have run, and those for which they have waited for the host: since the boot, and lately.
    totals: [f64; 2],
    recent: [f64; 2],
    /// The latest readings, each with its time by the clock of traces.
    readings: VecDeque<(i64, CoreTicks)>,
}

impl StealWatch {
    /// The share of the time that its cores have lately wanted and not been given.
    pub fn share(&mut self) -> f32 {
        if self.read_at.is_none_or(|then| then.elapsed() >= STEAL_READ_EVERY) {
            self.read_at = Some(Instant::now());
            self.note(&counters());
        }
        (self.recent[1] / (self.recent[0] + self.recent[1]).max(1.0)) as f32
    }

    /// What the cores have done since the last reading before a timeline's first launch.
    pub fn ticks_during(&self, timeline: &Timeline) -> Option<CoreTicks> {
        let &(_, began) = timeline.launches.first()?;
        let earlier = self.readings.partition_point(|&(time, _)| time <= began);
        Some(parse(&counters())?.since(self.readings.get(earlier.saturating_sub(1))?.1))
    }

    fn note(&mut self, line: &str) {
        let Some(ticks) = parse(line) else { return };
        if self.readings.len() == KEPT_READINGS {
            self.readings.pop_front();
        }
        self.readings.push_back((super::clock(), ticks));
        let before = std::mem::replace(&mut self.totals, [ticks.programs + ticks.kernel, ticks.stolen]);
        let new = [0, 1].map(|at| (self.totals[at] - before[at]).max(0.0));
        let all: f64 = self.recent.iter().chain(&new).sum();
        self.recent =
            [0, 1].map(|at| (self.recent[at] + new[at]) * REMEMBERED_TICKS / all.max(REMEMBERED_TICKS));
    }
}

/// The kernel's line for all the cores together, or nothing if it does not tell.
fn counters() -> String {
    File::open("/proc/stat").ok().and_then(|it| BufReader::new(it).lines().next()?.ok()).unwrap_or_default()
}

fn parse(line: &str) -> Option<CoreTicks> {
    let ticks = Vec::<f64>::from_iter(line.split_whitespace().filter_map(|field| field.parse().ok()));
    let [user, nice, system, idle, disk, hard, soft, stolen, ..] = ticks[..] else { return None };
    Some(CoreTicks { programs: user + nice, kernel: system + hard + soft, disk, stolen, idle })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_remembered_while_a_machine_is_idle_and_forgotten_while_it_works() {
        let mut watch =
            StealWatch { read_at: Some(Instant::now() + Duration::from_secs(9999)), ..Default::default() };
        watch.note("cpu  30000 0 30000 5 0 0 0 60000 0 0");
        watch.note("cpu  30001 0 30000 900000 0 0 0 60000 0 0");
        assert!((0.49..=0.5).contains(&watch.share()));
        (1..20).for_each(|n| watch.note(&format!("cpu  {} 0 30000 900000 0 0 0 60000 0 0", 30000 + 300 * n)));
        assert!(watch.share() < 0.01);
    }
}
