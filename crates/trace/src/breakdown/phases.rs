//! When half of the machines, 90% and all had finished each phase.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;
use stepwise_program::Place;

use super::flow::{Cargo, Flow};
use super::laggards::{Laggard, Tally};
use crate::usage::{millis, quantiles};
use crate::{Role, SpanId};

/// One row of the table. Its times are means over the cycles.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Phase {
    /// What a machine has done when it has finished the phase.
    pub name: &'static str,
    /// Whether it belongs to the step whose main work ended at zero, and not to the next.
    pub of_step_before: bool,
    /// The most machines that took part in it in one step.
    pub machines: usize,
    /// When half of them had finished.
    pub half_ms: f64,
    /// When 90% had.
    pub p90_ms: f64,
    /// When all had.
    pub last_ms: f64,
    /// Every machine that was ever the last, the most frequent first.
    pub last_machines: Vec<Laggard>,
}

/// The moments of a step that can be told from any plan's structure. A plan has only some of them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Milestone {
    Launched,
    DataRead,
    IdsRouted,
    ShardsValuesSent,
    ShardsValuesCame,
    OwnersValuesCame,
    WorkBegan,
    WorkEnded,
    ResultsSent,
    ResultsCame,
    OwnersUpdated,
    ShardsWritten,
    Finished,
}

impl Milestone {
    fn name(self, has_replicas: bool) -> &'static str {
        let either = |replicas, operations| if has_replicas { replicas } else { operations };
        match self {
            Self::Launched => "the launch has come",
            Self::DataRead => "data has been read",
            Self::IdsRouted => "ids are routed",
            Self::ShardsValuesSent => "values from shards are sent",
            Self::ShardsValuesCame => "values from shards have come",
            Self::OwnersValuesCame => "values from owners have come",
            Self::WorkBegan => either("replicas begin", "operations begin"),
            Self::WorkEnded => either("replicas end", "operations end"),
            Self::ResultsSent => "results are sent",
            Self::ResultsCame => "results have come",
            Self::OwnersUpdated => "owners have updated",
            Self::ShardsWritten => "shards have written",
            Self::Finished => "all instructions have run",
        }
    }

    /// The one that a span works towards, apart from the beginning and the end of its step.
    fn of(flow: &Flow, id: SpanId) -> Option<Self> {
        let (cargo, is_worker) = (flow.cargo(id), flow.units[flow.unit(id)].does_main_work);
        let is_far_send = |(to, _)| flow.by_process || flow.trace.place(id).machine() != Place::machine(to);
        Some(match flow.trace.role(id) {
            Role::Data => Self::DataRead,
            Role::Routing => Self::IdsRouted,
            Role::Write => Self::ShardsWritten,
            Role::Keep if cargo >= Cargo::Results => Self::OwnersUpdated,
            Role::Operation if flow.is_main_work(id) => Self::WorkEnded,
            Role::Transfer if flow.far_sender(id).is_some() => match cargo {
                Cargo::Shards if is_worker => Self::ShardsValuesCame,
                Cargo::Owners if is_worker => Self::OwnersValuesCame,
                Cargo::GatheredResults => Self::ResultsCame,
                _ => return None,
            },
            Role::Transfer if flow.trace.span(id).sent.is_some_and(is_far_send) => match cargo {
                Cargo::Shards if !is_worker => Self::ShardsValuesSent,
                Cargo::Results => Self::ResultsSent,
                _ => return None,
            },
            _ => return None,
        })
    }
}

/// When each unit reached a milestone of one step, and with which span.
pub(super) type Marks = BTreeMap<usize, (i64, SpanId)>;

/// From `zero` to the end of the main work of `step`.
struct Cycle {
    zero: i64,
    before: Option<u64>,
    step: u64,
}

pub(super) struct Cycles {
    marks: BTreeMap<(Milestone, u64), Marks>,
    /// The milestone that ends a cycle.
    anchor: Milestone,
    cycles: Vec<Cycle>,
}

fn marks_of(flow: &Flow) -> BTreeMap<(Milestone, u64), Marks> {
    let mut marks = BTreeMap::<_, Marks>::new();
    for (id, span) in flow.needed_spans() {
        let mut note = |milestone, time, keep: fn(_, _) -> _| {
            let kept = marks.entry((milestone, span.step)).or_default().entry(flow.unit(id));
            kept.and_modify(|kept| *kept = keep(*kept, (time, id))).or_insert((time, id));
        };
        note(Milestone::Finished, span.end, Ord::max);
        if let Some(launch) = flow.launch(id).filter(|_| flow.trace.role(id) == Role::Transfer) {
            note(Milestone::Launched, launch, Ord::min);
        }
        let Some(milestone) = Milestone::of(flow, id) else { continue };
        note(milestone, span.end, Ord::max);
    }
    // Some of the work, such as making ids, may run many steps ahead. It begins in earnest once the step before has ended there.
    for (id, span) in flow.needed_spans().filter(|&(id, _)| flow.is_main_work(id)) {
        let (unit, mark) = (flow.unit(id), (span.start, id));
        let before = marks.range((Milestone::WorkEnded, 0)..(Milestone::WorkEnded, span.step)).next_back();
        if before.and_then(|(_, ends)| ends.get(&unit)).is_none_or(|&(end, _)| end <= span.start) {
            let kept =
                marks.entry((Milestone::WorkBegan, span.step)).or_default().entry(unit).or_insert(mark);
            *kept = mark.min(*kept);
        }
    }
    marks
}

/// When half, 90% and all had reached it.
fn spread(marks: &Marks) -> [i64; 3] {
    let mut times = Vec::from_iter(marks.values().map(|&(time, _)| time));
    quantiles(&mut times, [0.5, 0.9, 1.0]).expect("marks are made by adding one")
}

impl Cycles {
    /// Steps that did not commit are left out, unless there are no others. A lone step is timed from its launch.
    pub fn of(flow: &Flow) -> Option<Self> {
        let marks = marks_of(flow);
        let has_work = marks.keys().any(|&(milestone, _)| milestone == Milestone::WorkEnded);
        let anchor = if has_work { Milestone::WorkEnded } else { Milestone::Finished };
        let anchored = marks.range((anchor, 0)..=(anchor, u64::MAX));
        let mut ends = Vec::from_iter(anchored.map(|(&(_, step), marks)| (spread(marks)[2], step)));
        let has_committed = |&(_, step): &(i64, u64)| !flow.trace.uncommitted.contains_key(&step);
        if ends.iter().any(has_committed) {
            ends.retain(has_committed);
        }
        ends.sort_unstable();
        let cycles = match ends[..] {
            [] => return None,
            [(_, step)] => {
                let spans = flow.trace.spans().filter(|(_, span)| span.step == step);
                let zero = spans.map(|(id, span)| flow.launch(id).unwrap_or(span.start)).min()?;
                vec![Cycle { zero, before: None, step }]
            }
            _ => Vec::from_iter(ends.windows(2).map(|pair| Cycle {
                zero: pair[0].0,
                before: Some(pair[0].1),
                step: pair[1].1,
            })),
        };
        Some(Self { marks, anchor, cycles })
    }

    pub fn count(&self) -> usize {
        self.cycles.len()
    }

    pub fn zero(&self, flow: &Flow) -> &'static str {
        match self.anchor {
            _ if self.cycles[0].before.is_none() => "the launch",
            Milestone::Finished => "the end of the step before",
            _ if flow.has_replicas => "the last replica of the step before",
            _ => "the last operation of the step before",
        }
    }

    fn ends(&self, cycle: &Cycle) -> [i64; 3] {
        spread(&self.marks[&(self.anchor, cycle.step)])
    }

    pub fn mean_length(&self) -> i64 {
        self.cycles.iter().map(|cycle| self.ends(cycle)[2] - cycle.zero).sum::<i64>() / self.count() as i64
    }

    /// Each cycle, until 90% of the machines have ended their main work.
    pub fn windows(&self) -> Vec<Range<i64>> {
        self.cycles.iter().map(|cycle| cycle.zero..self.ends(cycle)[1]).collect()
    }

    pub fn phases(&self, flow: &Flow) -> Vec<Phase> {
        let mut milestones = Vec::from_iter(self.marks.keys().map(|&(milestone, _)| milestone));
        milestones.dedup();
        let bytes = super::laggards::bytes_handled(flow);
        let phase = |milestone: Milestone| {
            let of_step_before = milestone > self.anchor && self.cycles[0].before.is_some();
            let (mut sums, mut count, mut machines, mut tally) = ([0; 3], 0, 0, Tally::default());
            for cycle in &self.cycles {
                let step = cycle.before.filter(|_| of_step_before).unwrap_or(cycle.step);
                let Some(marks) = self.marks.get(&(milestone, step)) else { continue };
                sums.iter_mut().zip(spread(marks)).for_each(|(sum, time)| *sum += time - cycle.zero);
                (count, machines) = (count + 1, machines.max(marks.len()));
                tally.add(flow, step, marks, &bytes, milestone == Milestone::Launched);
            }
            let [half_ms, p90_ms, last_ms] = (count > 0).then(|| sums.map(|sum| millis(sum / count)))?;
            let (name, last_machines) = (milestone.name(flow.has_replicas), tally.laggards(flow));
            Some(Phase { name, of_step_before, machines, half_ms, p90_ms, last_ms, last_machines })
        };
        let mut phases = Vec::from_iter(milestones.into_iter().filter_map(phase));
        phases.sort_by(|a, b| a.half_ms.total_cmp(&b.half_ms));
        phases
    }
}
