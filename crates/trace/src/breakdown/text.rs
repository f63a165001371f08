//! The table, for a terminal.

use std::fmt::{Display, Formatter, Result};

use super::{Breakdown, Group, Kind};
use crate::{CoreTicks, Spread};

/// How many of the machines that were last in a phase a trace's summary names.
const MOST_LAGGARDS: usize = 2;
/// A trace's summary leaves out what took less than this share of the time.
const LEAST_SHARE: f64 = 0.01;

fn percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

impl Display for Breakdown {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let (units, steps) = (if self.by_process { "processes" } else { "machines" }, self.steps);
        let mean = if steps > 1 { format!(", as the mean of {steps}") } else { String::new() };
        writeln!(
            f,
            "A traced step took {:.2} ms{mean}. Its phases, in ms after {}:",
            self.step_ms, self.zero
        )?;
        writeln!(f, "     half       90%      last {units:>9}  phase")?;
        for it in &self.phases {
            let (whose, name) = (if it.of_step_before { " (step before)" } else { "" }, it.name);
            let [half, most, last] = [it.half_ms, it.p90_ms, it.last_ms];
            writeln!(f, "{half:9.2} {most:9.2} {last:9.2} {:9}  {name}{whose}", it.machines)?;
        }
        self.time.iter().try_for_each(|group| describe(f, group, units))?;
        if self.phases.iter().any(|phase| !phase.last_machines.is_empty()) {
            writeln!(f, "Who was last, in how many steps, how far behind the median, and why:")?;
        }
        for phase in &self.phases {
            for (at, it) in phase.last_machines.iter().take(MOST_LAGGARDS).enumerate() {
                let name = if at == 0 { phase.name } else { "" };
                writeln!(
                    f,
                    "  {name:29} {} in {}, by {:.2} ms: {}",
                    it.machine, it.steps, it.behind_ms, it.why
                )?;
            }
        }
        writeln!(f, "  typical   slowest 1%     count  in ms")?;
        let spreads = [
            (self.requests.latency, "from a step's arrival to its commit, before the trace"),
            (self.requests.commit_gaps, "between commits, before the trace"),
            (self.transfers, "a transfer that a machine waited for"),
        ];
        for (spread, name) in spreads {
            if let Some(Spread { count, typical_ms, p99_ms }) = spread {
                writeln!(f, "{typical_ms:9.2} {p99_ms:12.2} {count:9}  {name}")?;
            }
        }
        self.busiest_sender.iter().try_for_each(|(name, bytes)| {
            writeln!(f, "The busiest sender is {name}, with {:.3} MB a step.", *bytes as f64 / 1e6)
        })
    }
}

fn describe(f: &mut Formatter<'_>, group: &Group, units: &str) -> Result {
    writeln!(f, "Up to the 90%, {units} {} ({}) were:", group.name, group.machines)?;
    let kinds = [
        (Kind::Computing, "computing"),
        (Kind::Sending, "sending"),
        (Kind::Disk, "on disk"),
        (Kind::Waiting, "waiting"),
    ];
    for (kind, words) in kinds {
        let shares = || group.shares.iter().filter(|it| it.kind == kind);
        writeln!(f, "{:>9}  {words}", percent(shares().fold(0.0, |sum, it| sum + it.share)))?;
        let prefix = match kind {
            Kind::Computing | Kind::Disk => continue,
            Kind::Sending => "",
            Kind::Waiting => "for ",
        };
        for it in shares().filter(|it| it.share >= LEAST_SHARE) {
            writeln!(f, "{:>15}  {prefix}{}", percent(it.share), it.what)?;
        }
    }
    let Some(CoreTicks { programs, kernel, disk, stolen, idle }) = group.cores else { return Ok(()) };
    let [programs, kernel, disk, stolen, idle] = [programs, kernel, disk, stolen, idle].map(percent);
    writeln!(
        f,
        "  Their hosts' cores were {programs} in programs, {kernel} in the kernel, {disk} on disk, {stolen} stolen and {idle} idle."
    )
}
