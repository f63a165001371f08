//! How much of the time machines compute, send, read files and wait, and for what.
//!
//! A machine is computing while any of its processes is inside an instruction. Every other moment goes to whatever was then happening on
//! that machine's own critical path: the chain of causes that leads to its last instruction of the step that it finishes next.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use serde::Serialize;

use super::flow::{Awaited, Cargo, Flow};
use crate::{CoreTicks, Role, SpanId, Spread};

/// The broad uses of a machine's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Inside an instruction.
    Computing,
    /// Held up by a transfer to or from itself.
    Sending,
    /// Held up by its own files.
    Disk,
    /// Held up by anything else.
    Waiting,
}

/// One use of some machines' time.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Share {
    /// The broad use.
    pub kind: Kind,
    /// What was being sent or awaited.
    pub what: &'static str,
    /// From 0 to 1.
    pub share: f64,
}

/// Machines with a like part in the plan.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Group {
    /// Their part.
    pub name: &'static str,
    /// How many there are.
    pub machines: usize,
    /// They add up to 1, and are in order of kind and then of size.
    pub shares: Vec<Share>,
    /// The shares of their hosts' cores, by the kernels' counters. Those span the trace and up to a second before it.
    pub cores: Option<CoreTicks>,
}

type Use = (Kind, &'static str);

/// One unit's time within the windows.
struct Account<'a> {
    flow: &'a Flow<'a>,
    windows: &'a [Range<i64>],
    unit: usize,
    nanos: &'a mut BTreeMap<Use, i64>,
    transits: &'a mut HashMap<SpanId, i64>,
}

/// Gives the groups, and the times of the transfers that were on any machine's path.
pub(super) fn measure(flow: &Flow, windows: &[Range<i64>]) -> (Vec<Group>, Option<Spread>) {
    let mut last_spans = vec![BTreeMap::<u64, (i64, SpanId)>::new(); flow.units.len()];
    for (id, span) in flow.trace.spans() {
        let last = last_spans[flow.unit(id)].entry(span.step).or_insert((span.end, id));
        *last = (span.end, id).max(*last);
    }
    let mut transits = HashMap::new();
    let mut group = |does_main_work: bool| {
        let is_member =
            |&unit: &usize| flow.units[unit].does_main_work == does_main_work && !last_spans[unit].is_empty();
        let (members, mut nanos) = (Vec::from_iter((0..flow.units.len()).filter(is_member)), BTreeMap::new());
        for &unit in &members {
            let ends = last_spans[unit].values().copied().collect();
            Account { flow, windows, unit, nanos: &mut nanos, transits: &mut transits }.fill(ends);
        }
        let all = Some(nanos.values().sum::<i64>()).filter(|&all| all > 0)?;
        let share =
            |((kind, what), nanos): (Use, i64)| Share { kind, what, share: nanos as f64 / all as f64 };
        let mut shares = Vec::from_iter(nanos.into_iter().filter(|&(_, nanos)| nanos > 0).map(share));
        shares.sort_by(|a, b| a.kind.cmp(&b.kind).then(b.share.total_cmp(&a.share)));
        let name = match (does_main_work, flow.has_replicas) {
            (true, true) => "with replicas",
            (false, true) => "without replicas",
            (true, false) => "with operations",
            (false, false) => "without operations",
        };
        let cores = CoreTicks::shares(members.iter().filter_map(|&unit| flow.units[unit].cores));
        Some(Group { name, machines: members.len(), shares, cores })
    };
    let groups = [true, false].into_iter().filter_map(&mut group).collect();
    (groups, Spread::of(transits.into_values()))
}

impl Account<'_> {
    /// `ends` has the unit's last span of each step.
    fn fill(&mut self, mut ends: Vec<(i64, SpanId)>) {
        ends.sort_unstable();
        let mut since = self.windows.iter().map(|window| window.start).min().unwrap_or(0);
        for (end, id) in ends {
            self.follow_back(id, since..end);
            since = since.max(end);
        }
        self.charge(since..i64::MAX, (Kind::Waiting, "the others to finish"));
    }

    fn follow_back(&mut self, mut id: SpanId, Range { start: since, end: mut time }: Range<i64>) {
        let flow = self.flow;
        while time > since {
            let start = flow.trace.span(id).start.clamp(since, time);
            self.charge(start..time, self.use_of_span(id));
            match flow.awaited(id) {
                Awaited::Span(before) => {
                    let left = flow.trace.span(before).end;
                    if flow.far_sender(id).is_some() && !flow.by_process {
                        self.transits.insert(id, flow.trace.span(id).start - left);
                    }
                    let left = left.clamp(since, start);
                    let is_queue = flow.unit(id) != self.unit && flow.far_sender(id).is_none();
                    let queued = if is_queue { flow.busy[id.0].within(&(left..start)) } else { 0 };
                    self.charge(left..left + queued, (Kind::Waiting, "other work elsewhere"));
                    self.charge(left + queued..start, self.use_of_gap(id, false));
                    (id, time) = (before, left);
                }
                Awaited::Launch(at) => {
                    let at = at.clamp(since, start);
                    self.charge(at..start, self.use_of_gap(id, true));
                    return self.charge(since..at, (Kind::Waiting, "the launch"));
                }
            }
        }
    }

    fn use_of_span(&self, id: SpanId) -> Use {
        match self.flow.trace.role(id) {
            _ if self.flow.unit(id) == self.unit => (Kind::Sending, "handing tensors on"),
            _ if self.flow.is_main_work(id) && self.flow.has_replicas => {
                (Kind::Waiting, "replicas elsewhere")
            }
            Role::Operation => (Kind::Waiting, "operations elsewhere"),
            Role::Read | Role::Write => (Kind::Waiting, "shards' reads and writes elsewhere"),
            _ => (Kind::Waiting, "routing and sums elsewhere"),
        }
    }

    /// The use of the time between a span and what it waited for.
    fn use_of_gap(&self, id: SpanId, follows_launch: bool) -> Use {
        let (flow, is_own) = (self.flow, self.flow.unit(id) == self.unit);
        match flow.far_sender(id).filter(|_| !follows_launch) {
            Some(_) if is_own => match flow.cargo(id) {
                Cargo::Inputs => (Kind::Sending, "ids and inputs on their way in"),
                Cargo::Shards => (Kind::Sending, "values from shards on their way in"),
                Cargo::Owners => (Kind::Sending, "values from owners on their way in"),
                Cargo::Results | Cargo::GatheredResults => (Kind::Sending, "results on their way in"),
            },
            Some(send) if flow.unit(send) == self.unit => {
                (Kind::Sending, "its own transfers on their way out")
            }
            Some(_) => (Kind::Waiting, "transfers between others"),
            None if flow.trace.role(id) == Role::Data && is_own => (Kind::Disk, "reading data"),
            None if flow.trace.role(id) == Role::Data => (Kind::Waiting, "data being read elsewhere"),
            None if follows_launch => (Kind::Waiting, "a core, or a step before the trace"),
            None if is_own => (Kind::Waiting, "a core, or a process to wake"),
            None => (Kind::Waiting, "cores and wake-ups elsewhere"),
        }
    }

    fn charge(&mut self, range: Range<i64>, otherwise: Use) {
        for window in self.windows {
            let part = range.start.max(window.start)..range.end.min(window.end);
            if !part.is_empty() {
                let computing = self.flow.units[self.unit].busy.within(&part);
                *self.nanos.entry((Kind::Computing, "instructions")).or_default() += computing;
                *self.nanos.entry(otherwise).or_default() += part.end - part.start - computing;
            }
        }
    }
}
