//! Groups moves into messages, since wake-ups and frames cost more than bytes.
//!
//! Every move is given a round, later than that of every move that it depends on. Only moves of the same round
//! share a message, so bundling cannot make a cycle. Tensors leave a task or an agent in the first round that they
//! can, unless their [`Dispatch`] says otherwise, and enter a task in the last round that delays nothing.

use rustc_hash::FxHashMap;
use stepwise_graph::NodeId;
use stepwise_program::{Departure, Place};

use super::piggyback::find_riders;
use crate::net::{Dispatch, Net, Wires};
use crate::overlap::Timetable;

/// One send and its receive.
#[derive(Clone)]
pub(crate) struct Message {
    pub from: Place,
    pub to: Place,
    pub sent: Wires,
    pub received: Wires,
    pub node: NodeId,
    pub bytes: u64,
    /// Whether it is on the critical chain. What is not may run many steps ahead, so the two never mix.
    pub chained: bool,
    /// Whether it is for a standby.
    pub is_mirrored: bool,
    /// If it can ride with another frame, the fewest earlier steps that must be running for it to wait for one.
    pub least_lead: Option<u32>,
    /// When it should leave, if its step has a timetable.
    pub due: Option<Departure>,
}

impl Message {
    /// Whether it takes sums to another machine's shards, whose owners serve the next step without them.
    pub fn trails(&self, net: &Net) -> bool {
        let has = |dispatch| self.sent.iter().any(|&wire| net.wire(wire).dispatch == dispatch);
        let is_frame = self.from.machine() != self.to.machine();
        is_frame && !self.is_mirrored && has(Dispatch::Trailing) && !has(Dispatch::JustInTime)
    }
}

pub(crate) fn bundle(net: &Net, timetable: &Timetable) -> Vec<Message> {
    let rounds = delay_arrivals(net, &net.rounds());
    let mut messages: Vec<Message> = Vec::new();
    let mut open: FxHashMap<_, usize> = FxHashMap::default();
    let moves = net.work.iter().zip(rounds).enumerate().filter(|(_, (work, _))| work.action.is_none());
    for (position, (work, round)) in moves {
        let wire = net.wire(work.inputs[0]);
        let (from, to, chained) = (wire.place, work.place, wire.chained && work.mirror_hop.is_none());
        let (mut index, is_mirrored) = (messages.len(), work.mirror_hop.is_some());
        if wire.bundled || is_mirrored {
            // Only the commit waits for a standby, so all that one machine has for it goes together.
            let round = work.mirror_hop.map_or((false, round), |hop| (true, hop));
            let is_apart = wire.dispatch == Dispatch::Apart && !is_mirrored;
            let large = net.large_nodes.get(&wire.node).filter(|_| !is_mirrored);
            let period = (chained && large.is_none()).then(|| timetable.period(position));
            index = *open.entry((from, to, chained, round, is_apart, large, period)).or_insert(index);
        }
        if index == messages.len() {
            let (sent, received) = (Wires::new(), Wires::new());
            messages.push(Message {
                from,
                to,
                sent,
                received,
                node: work.node,
                bytes: 0,
                chained,
                is_mirrored,
                least_lead: None,
                due: None,
            });
        }
        let message = &mut messages[index];
        message.due = message.due.into_iter().chain(timetable.due(position)).min();
        message.sent.push(work.inputs[0]);
        message.received.extend(work.outputs());
        message.bytes = message.bytes.saturating_add(wire.size.bytes);
    }
    find_riders(net, &mut messages);
    messages
}

/// Moves some work to the round in which its results are first needed: that of each task, the moves into it, and
/// whatever makes or moves a tensor that is not dispatched early.
fn delay_arrivals(net: &Net, earliest: &[u32]) -> Vec<u32> {
    let mut needed: Vec<Option<u32>> = vec![None; net.wires.len()];
    let mut rounds = earliest.to_vec();
    for (work, round) in net.work.iter().zip(&mut rounds).rev() {
        let can_wait = |wire| match net.wire(wire).dispatch {
            Dispatch::Early | Dispatch::Apart => false,
            Dispatch::JustInTime => true,
            Dispatch::Trailing => work.action.is_none(),
        };
        if matches!(work.place, Place::Task(_)) || work.outputs().next().is_some_and(can_wait) {
            *round = work.outputs().filter_map(|wire| needed[wire.index()]).min().unwrap_or(*round);
        }
        let by = *round - u32::from(work.action.is_none());
        for wire in work.needs() {
            needed[wire.index()] = Some(needed[wire.index()].map_or(by, |other| other.min(by)));
        }
    }
    rounds
}
