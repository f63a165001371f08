//! Which send each receive had, and which work nobody waited for, where a part may have run on several machines.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use stepwise_program::{EdgeId, MachineId, Place, Seat};

use crate::{Cause, Span, SpanId, Trace};

/// A receive that a backup filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandIn {
    /// The step.
    pub step: u64,
    /// The receive, with its seat.
    pub edge: EdgeId,
    /// The part that was to send it.
    pub part: MachineId,
    /// The machine that did.
    pub host: MachineId,
}

/// One machine's run of one part in one step.
type Run = (MachineId, Seat, u64);

impl Trace {
    fn run_of(&self, id: SpanId) -> Run {
        (self.place(id).machine(), self.span(id).seat, self.span(id).step)
    }

    /// The part that each run of a guest was of.
    fn guests(&self) -> HashMap<Run, MachineId> {
        let timelines = self.timelines.iter().map(|(_, timeline)| timeline);
        timelines
            .flat_map(|it| {
                it.guests.iter().map(|&(step, seat, part)| ((it.place.machine(), seat, step), part))
            })
            .collect()
    }

    /// The send behind each receive.
    pub fn senders(&self) -> HashMap<SpanId, SpanId> {
        let (mut within, mut between) = (HashMap::new(), HashMap::new());
        for (id, span) in self.spans() {
            match (self.place(id), span.sent) {
                (Place::Agent(from), Some((to @ Place::Agent(_), edge))) => {
                    between.insert((span.step, to, edge, (span.seat != Seat::OWN).then_some(from)), id)
                }
                (_, Some((to, edge))) => within.insert((span.step, to, edge.at(span.seat)), id),
                (_, None) => None,
            };
        }
        let stand_ins =
            self.timelines.iter().flat_map(|(_, it)| it.stand_ins.iter().map(|other| (it.place, other)));
        let hosts: HashMap<_, _> =
            stand_ins.map(|(place, it)| ((it.step, place, it.edge), it.host)).collect();
        let guests = self.guests();
        let sender = |(id, span): (SpanId, &Span)| {
            let Cause::Transfer(edge) = span.cause else { return None };
            let receive = (span.step, self.place(id), edge.at(span.seat));
            let from_afar = || {
                let part = guests.get(&self.run_of(id)).map_or(self.place(id), |&part| Place::Agent(part));
                between.get(&(span.step, part, edge, hosts.get(&receive).copied()))
            };
            Some((id, *within.get(&receive).or_else(from_afar)?))
        };
        self.spans().filter_map(sender).collect()
    }

    /// The spans that another host's work made needless: all that a run with a rival did after the last of its sends that was taken.
    ///
    /// A receive that was itself in vain takes nothing. A late machine's replicas are the first to send to its own post.
    pub(crate) fn spans_in_vain(&self, senders: &HashMap<SpanId, SpanId>) -> HashSet<SpanId> {
        let mut needed_until = HashMap::new();
        for (run @ (_, _, step), part) in self.guests() {
            needed_until.extend([(run, i64::MIN), ((part, Seat::OWN, step), i64::MIN)]);
        }
        let stand_ins = self.timelines.iter().flat_map(|(_, timeline)| &timeline.stand_ins);
        needed_until.extend(stand_ins.map(|it| ((it.part, Seat::OWN, it.step), i64::MIN)));
        if needed_until.is_empty() {
            return HashSet::new();
        }
        let is_in_vain = |id: SpanId, needed_until: &HashMap<Run, i64>| {
            needed_until.get(&self.run_of(id)).is_some_and(|&it| self.span(id).end > it)
        };
        let mut unneeded =
            Vec::from_iter(senders.iter().filter(|it| self.run_of(*it.0) != self.run_of(*it.1)));
        loop {
            let taken = Vec::from_iter(unneeded.extract_if(.., |it| !is_in_vain(*it.0, &needed_until)));
            if taken.is_empty() {
                return self.spans().map(|(id, _)| id).filter(|&id| is_in_vain(id, &needed_until)).collect();
            }
            for (_, &send) in taken {
                needed_until
                    .entry(self.run_of(send))
                    .and_modify(|until| *until = self.span(send).end.max(*until));
            }
        }
    }
}
