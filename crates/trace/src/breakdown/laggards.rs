//! Why the last machine of a phase was last.
//!
//! Each machine's way to the end of the phase has four parts: until the last thing that it needed was sent, that thing's
//! transfer, its own work since then, and the gaps in that work. The reason is the part in which the last machine lost most to the median one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use serde::Serialize;

use super::flow::{Awaited, Flow};
use super::phases::Marks;
use crate::usage::{millis, quantiles};
use crate::{Role, SpanId};

/// A machine has more work than the median one if its instructions handle this many times the bytes. Otherwise it is slower.
const MORE_WORK: f64 = 1.25;

/// A machine that was the last to finish a phase.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Laggard {
    /// Its name.
    pub machine: String,
    /// In how many steps it was last.
    pub steps: usize,
    /// How long after the median machine it then finished, on average.
    pub behind_ms: f64,
    /// The reason that cost it most.
    pub why: String,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    Fault,
    Launch,
    WaitedFor(usize),
    TransferFrom(usize),
    MoreWork,
    Slower,
    Data,
    Idle,
}

/// The bytes that each unit's instructions handled in each step.
pub(super) type Bytes = HashMap<(usize, u64), i64>;

pub(super) fn bytes_handled(flow: &Flow) -> Bytes {
    let mut bytes = Bytes::new();
    for (id, span) in flow.trace.spans().filter(|&(id, _)| flow.trace.role(id) != Role::Transfer) {
        *bytes.entry((flow.unit(id), span.step)).or_default() += span.bytes as i64;
    }
    bytes
}

/// The way to a span's end, since it last entered the span's unit.
#[derive(Default)]
struct Way {
    /// The unit that it came from, unless it began with the launch.
    from: Option<usize>,
    left: i64,
    transit: i64,
    worked: i64,
    data: i64,
    idle: i64,
}

impl Way {
    fn to(flow: &Flow, (mut time, mut id): (i64, SpanId)) -> Self {
        let mut way = Self::default();
        loop {
            let start = flow.trace.span(id).start.min(time);
            way.worked += time - start;
            let awaited = flow.awaited(id);
            way.left = match awaited {
                Awaited::Span(before) => flow.trace.span(before).end.min(start),
                Awaited::Launch(at) => at,
            };
            if let (Awaited::Span(_), Some(send)) = (awaited, flow.far_sender(id)) {
                return Self { from: Some(flow.unit(send)), transit: start - way.left, ..way };
            }
            let behind_other_work = flow.busy[id.0].within(&(way.left..start));
            way.worked += behind_other_work;
            let gap = if flow.trace.role(id) == Role::Data { &mut way.data } else { &mut way.idle };
            *gap += start - way.left - behind_other_work;
            match awaited {
                Awaited::Span(before) => (time, id) = (way.left, before),
                Awaited::Launch(_) => return way,
            }
        }
    }
}

/// For each unit that has been last, how far behind it was each time, and why.
#[derive(Default)]
pub(super) struct Tally(BTreeMap<usize, Vec<(i64, Reason)>>);

impl Tally {
    pub fn add(&mut self, flow: &Flow, step: u64, marks: &Marks, bytes: &Bytes, is_launch: bool) {
        let Some((&unit, &last)) = marks.iter().max_by_key(|(_, mark)| *mark).filter(|_| marks.len() > 1)
        else {
            return;
        };
        let reason = match () {
            () if flow.trace.uncommitted.contains_key(&step) => Reason::Fault,
            () if is_launch => Reason::Launch,
            () => {
                let handled = |unit: &usize| bytes.get(&(*unit, step)).copied().unwrap_or(0);
                let has_more = handled(&unit) as f64 > MORE_WORK * median(marks.keys().map(handled)) as f64;
                let ways = Vec::from_iter(marks.values().map(|&mark| Way::to(flow, mark)));
                reason(&Way::to(flow, last), &ways, has_more)
            }
        };
        let behind = last.0 - median(marks.values().map(|&(time, _)| time));
        self.0.entry(unit).or_default().push((behind, reason));
    }

    pub fn laggards(self, flow: &Flow) -> Vec<Laggard> {
        let name = |unit: usize| flow.units[unit].name;
        let laggard = |(unit, times): (usize, Vec<(i64, Reason)>)| {
            let cost = |reason| times.iter().filter(|it| it.1 == reason).map(|it| it.0).sum::<i64>();
            let why = match times.iter().map(|it| it.1).max_by_key(|&it| cost(it)).expect("it was last") {
                Reason::Fault => "the step failed or was interrupted".into(),
                Reason::Launch => "the launch reached it late".into(),
                Reason::WaitedFor(other) => format!("it waited for {}", name(other)),
                Reason::TransferFrom(other) => format!("a transfer from {} was slow", name(other)),
                Reason::MoreWork => "it had more work".into(),
                Reason::Slower => "it was slower at as much work".into(),
                Reason::Data => "its data was slow to read".into(),
                Reason::Idle => "it was paused, or had no core".into(),
            };
            let behind_ms = millis(times.iter().map(|it| it.0).sum()) / times.len() as f64;
            Laggard { machine: name(unit).into(), steps: times.len(), behind_ms, why }
        };
        let mut laggards = Vec::from_iter(self.0.into_iter().map(laggard));
        laggards.sort_by_key(|it| Reverse((it.steps, (it.behind_ms * 1e6) as i64)));
        laggards
    }
}

fn median(values: impl Iterator<Item = i64>) -> i64 {
    quantiles(&mut Vec::from_iter(values), [0.5]).map_or(0, |[median]| median)
}

fn reason(last: &Way, all: &[Way], has_more_work: bool) -> Reason {
    let excess = |part: fn(&Way) -> i64| part(last) - median(all.iter().map(part));
    let losses = [
        (excess(|it| it.left), last.from.map_or(Reason::Launch, Reason::WaitedFor)),
        (excess(|it| it.transit), last.from.map_or(Reason::Launch, Reason::TransferFrom)),
        (excess(|it| it.worked), if has_more_work { Reason::MoreWork } else { Reason::Slower }),
        (excess(|it| it.data), Reason::Data),
        (excess(|it| it.idle), Reason::Idle),
    ];
    losses.into_iter().max().expect("there are five").1
}
