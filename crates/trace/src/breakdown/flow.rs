//! A trace with what its analysis needs at hand: who ran each span, what it followed from, and when each machine was busy.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use stepwise_program::{MachineId, Place};

use crate::{Cause, CoreTicks, Role, Span, SpanId, Trace};

/// A machine does the main work if it runs at least one in this many of the replicated nodes that any machine does. The planner
/// moves a few, such as roundings, to the machines that hold shards.
const LEAST_SHARE_OF_REPLICATED_NODES: usize = 4;

/// What a span's results stem from, going by the last thing that each instruction waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cargo {
    /// Feeds, data and ids, which need no variable.
    Inputs,
    Shards,
    Owners,
    /// The main work of this machine.
    Results,
    /// The main work of other machines.
    GatheredResults,
}

/// A machine, or a process if the trace has only one machine.
pub(super) struct Unit<'a> {
    pub name: &'a str,
    pub does_main_work: bool,
    pub busy: Intervals,
    pub cores: Option<CoreTicks>,
}

pub(super) struct Flow<'a> {
    pub trace: &'a Trace,
    pub units: Vec<Unit<'a>>,
    pub by_process: bool,
    pub has_replicas: bool,
    /// When each process was computing.
    pub busy: Vec<Intervals>,
    unit_of_timeline: Vec<usize>,
    senders: HashMap<SpanId, SpanId>,
    in_vain: HashSet<SpanId>,
    launches: HashMap<(MachineId, u64), i64>,
    cargoes: Vec<Vec<Option<Cargo>>>,
}

/// What a span was waiting for until it could begin.
#[derive(Clone, Copy)]
pub(super) enum Awaited {
    Span(SpanId),
    /// The launch, which reached its machine then.
    Launch(i64),
}

impl<'a> Flow<'a> {
    pub fn of(trace: &'a Trace) -> Self {
        let timelines = || trace.timelines.iter().map(|(_, timeline)| timeline);
        let working = timelines().filter(|it| !it.spans.is_empty());
        let by_process = HashSet::<MachineId>::from_iter(working.map(|it| it.place.machine())).len() == 1;
        let (mut units, mut positions) = (Vec::new(), BTreeMap::new());
        let unit_of_timeline = Vec::from_iter(trace.timelines.iter().map(|(name, timeline)| {
            let place = if by_process { timeline.place } else { Place::Agent(timeline.place.machine()) };
            let at = *positions.entry(place).or_insert_with(|| {
                units.push(Unit { name, does_main_work: false, busy: Intervals::default(), cores: None });
                units.len() - 1
            });
            if timeline.place == place {
                (units[at].name, units[at].cores) = (name, timeline.cores);
            }
            at
        }));
        let agents = timelines().filter(|it| matches!(it.place, Place::Agent(_)));
        let launches =
            agents.flat_map(|it| it.launches.iter().map(|&(step, at)| ((it.place.machine(), step), at)));
        let senders = trace.senders();
        let mut flow = Self {
            trace,
            units,
            by_process,
            has_replicas: trace.spans().any(|(id, _)| trace.is_replicated_operation(id)),
            busy: Vec::new(),
            unit_of_timeline,
            in_vain: trace.spans_in_vain(&senders),
            senders,
            launches: launches.collect(),
            cargoes: timelines().map(|it| vec![None; it.spans.len()]).collect(),
        };
        flow.find_main_work();
        flow.find_busy_times();
        trace.spans().for_each(|(id, _)| flow.find_cargo(id));
        flow
    }

    /// The spans that some step may have waited for.
    pub fn needed_spans(&self) -> impl Iterator<Item = (SpanId, &'a Span)> {
        self.trace.spans().filter(|(id, _)| !self.in_vain.contains(id))
    }

    pub fn unit(&self, id: SpanId) -> usize {
        self.unit_of_timeline[id.0]
    }

    pub fn cargo(&self, id: SpanId) -> Cargo {
        self.cargoes[id.0][id.1].unwrap_or(Cargo::Inputs)
    }

    pub fn is_main_work(&self, id: SpanId) -> bool {
        self.could_be_main_work(id) && self.units[self.unit(id)].does_main_work
    }

    /// The send behind a receive, if another unit made it.
    pub fn far_sender(&self, id: SpanId) -> Option<SpanId> {
        let is_receive = matches!(self.trace.span(id).cause, Cause::Transfer(_));
        is_receive.then(|| self.senders.get(&id).copied())?.filter(|&send| self.unit(send) != self.unit(id))
    }

    /// When the launch of a span's step reached its machine.
    pub fn launch(&self, id: SpanId) -> Option<i64> {
        self.launches.get(&(self.trace.place(id).machine(), self.trace.span(id).step)).copied()
    }

    /// A transfer that was sent before its step was launched at the receiver has waited for the launch.
    ///
    /// A walk along these always ends, whatever workers have reported: each leads to a span that began earlier.
    pub fn awaited(&self, id: SpanId) -> Awaited {
        let (span, launch) = (self.trace.span(id), self.launch(id));
        let is_earlier = |&before: &SpanId| (self.trace.span(before).start, before) < (span.start, id);
        match self.trace.cause(id, &self.senders).filter(is_earlier) {
            Some(before) if launch.is_none_or(|it| it <= self.trace.span(before).end) => {
                Awaited::Span(before)
            }
            _ => Awaited::Launch(launch.map_or(span.start, |it| it.min(span.start))),
        }
    }

    fn could_be_main_work(&self, id: SpanId) -> bool {
        match self.has_replicas {
            true => self.trace.is_replicated_operation(id),
            false => self.trace.role(id) == Role::Operation,
        }
    }

    fn find_main_work(&mut self) {
        let mut nodes = vec![HashSet::new(); self.units.len()];
        for (id, span) in self.trace.spans().filter(|&(id, _)| self.could_be_main_work(id)) {
            nodes[self.unit(id)].insert(span.node);
        }
        let most = nodes.iter().map(HashSet::len).max().filter(|_| self.has_replicas).unwrap_or(0);
        for (unit, nodes) in self.units.iter_mut().zip(nodes) {
            unit.does_main_work = nodes.len() >= (most / LEAST_SHARE_OF_REPLICATED_NODES).max(1);
        }
    }

    fn find_busy_times(&mut self) {
        let mut of_units = vec![Vec::new(); self.units.len()];
        for (at, (_, timeline)) in self.trace.timelines.iter().enumerate() {
            let spans = timeline.spans.iter().filter(|span| timeline.role(span) != Role::Transfer);
            let busy = Intervals::union(spans.map(|span| span.start..span.end).collect());
            of_units[self.unit_of_timeline[at]].extend(busy.0.iter().map(|(range, _)| range.clone()));
            self.busy.push(busy);
        }
        self.units.iter_mut().zip(of_units).for_each(|(unit, busy)| unit.busy = Intervals::union(busy));
    }

    fn find_cargo(&mut self, id: SpanId) {
        let (mut unknown, mut next) = (Vec::new(), Some(id));
        while let Some(id) = next.filter(|id| self.cargoes[id.0][id.1].is_none()) {
            // Workers supply the causes, so this also ends a circle.
            self.cargoes[id.0][id.1] = Some(Cargo::Inputs);
            unknown.push(id);
            let is_same_step = |&before: &SpanId| self.trace.span(before).step == self.trace.span(id).step;
            next = self.trace.cause(id, &self.senders).filter(is_same_step);
        }
        let mut cargo = next.map_or(Cargo::Inputs, |known| self.cargo(known));
        for id in unknown.into_iter().rev() {
            cargo = match (self.trace.role(id), cargo) {
                (Role::Data | Role::Routing, _) => Cargo::Inputs,
                (Role::Read, _) => Cargo::Shards,
                (Role::Recall, _) => Cargo::Owners,
                (Role::Transfer, Cargo::Results) if self.far_sender(id).is_some() => Cargo::GatheredResults,
                (_, Cargo::Inputs) => Cargo::Inputs,
                _ if self.is_main_work(id) => Cargo::Results,
                _ => cargo,
            };
            self.cargoes[id.0][id.1] = Some(cargo);
        }
    }
}

/// Disjoint lengths of time in ascending order, each with the total of those before it.
#[derive(Default)]
pub(super) struct Intervals(Vec<(Range<i64>, i64)>);

impl Intervals {
    fn union(mut ranges: Vec<Range<i64>>) -> Self {
        ranges.sort_unstable_by_key(|range| range.start);
        let mut merged: Vec<(Range<i64>, i64)> = Vec::new();
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            match merged.last_mut() {
                Some((last, _)) if range.start <= last.end => last.end = last.end.max(range.end),
                last => {
                    let before = last.map_or(0, |(last, before)| *before + (last.end - last.start));
                    merged.push((range, before));
                }
            }
        }
        Self(merged)
    }

    /// How much of `range` they cover.
    pub fn within(&self, range: &Range<i64>) -> i64 {
        let until = |time: i64| {
            let begun = &self.0[..self.0.partition_point(|(it, _)| it.start < time)];
            begun.last().map_or(0, |(last, before)| before + (last.end.min(time) - last.start))
        };
        (until(range.end) - until(range.start)).max(0)
    }
}
