//! Where a job's time goes: when machines finish each phase, what they do until then, and why the last are last.
//!
//! Steps overlap, so time is cut into *cycles*. Each runs from the end of one step's main work on the last machine to the same
//! moment of the next step. The main work is the replicas' operations, or all operations if the step has no replicas.

mod flow;
mod laggards;
mod phases;
mod shares;
#[cfg(test)]
mod tests;
mod text;

use std::collections::BTreeMap;

use serde::Serialize;

use self::flow::Flow;
pub use self::laggards::Laggard;
pub use self::phases::Phase;
pub use self::shares::{Group, Kind, Share};
use crate::usage::millis;
use crate::{Requests, Spread, Trace};

/// The table of a trace. If all of it ran on one machine, each of that machine's processes counts as a machine.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Breakdown {
    /// The moment from which the phases are timed.
    pub zero: &'static str,
    /// Whether processes stand for machines.
    pub by_process: bool,
    /// How many cycles the figures are the means of.
    pub steps: usize,
    /// The mean length of one.
    pub step_ms: f64,
    /// In the order in which half of their machines finish them.
    pub phases: Vec<Phase>,
    /// How each kind of machine spent the time until 90% had ended their main work.
    pub time: Vec<Group>,
    /// From a send to its receive on another machine, for the transfers that machines were waiting for.
    pub transfers: Option<Spread>,
    /// The machine that sends most to others, and its bytes in a step.
    pub busiest_sender: Option<(String, u64)>,
    /// The steps before the trace, which tracing has not slowed.
    pub requests: Requests,
}

impl Trace {
    /// `None` if no step ran. The clocks must have been aligned.
    pub fn breakdown(&self) -> Option<Breakdown> {
        let flow = Flow::of(self);
        let cycles = phases::Cycles::of(&flow)?;
        let (time, transfers) = shares::measure(&flow, &cycles.windows());
        Some(Breakdown {
            zero: cycles.zero(&flow),
            by_process: flow.by_process,
            steps: cycles.count(),
            step_ms: millis(cycles.mean_length()),
            phases: cycles.phases(&flow),
            time,
            transfers,
            busiest_sender: self.busiest_sender(),
            requests: self.requests,
        })
    }

    fn busiest_sender(&self) -> Option<(String, u64)> {
        let mut sent = BTreeMap::<usize, u64>::new();
        for (id, span) in self.spans() {
            if span.sent.is_some_and(|(to, _)| to.machine() != self.place(id).machine()) {
                *sent.entry(id.0).or_default() += span.bytes;
            }
        }
        let (timeline, bytes) = sent.into_iter().max_by_key(|&(_, bytes)| bytes)?;
        Some((self.timelines[timeline].0.clone(), bytes / self.steps.len().max(1) as u64))
    }
}
