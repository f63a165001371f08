//! Cuts the net into one program for each place, and orders each.

use rustc_hash::FxHashMap;
use stepwise_graph::NodeId;
use stepwise_program::{Action, EdgeId, Instruction, Place, Program, Slot};

use super::Message;
use super::late_reads::put_off_reads;
use crate::net::{Dispatch, Net, WireId};
use crate::threads::Threads;

/// What one place has to do, by positions among the messages and in the net.
#[derive(Default)]
struct Duties {
    receives: Vec<usize>,
    work: Vec<u32>,
    sends: Vec<usize>,
}

/// Receives come first, since they only wait. Other work is in the given `order`, except that a send or a write
/// follows at once on the last thing that it needs: another process, or the next step, is waiting for it.
///
/// Also gives the edge of each message.
pub(super) fn cut(
    net: &Net,
    messages: &[Message],
    order: &[u32],
    threads: Threads,
) -> (Vec<(Place, Program)>, Vec<EdgeId>) {
    let (mut duties, mut edges) = (FxHashMap::<Place, Duties>::default(), Vec::new());
    for (position, message) in messages.iter().enumerate() {
        duties.entry(message.from).or_default().sends.push(position);
        let receives = &mut duties.entry(message.to).or_default().receives;
        edges.push(EdgeId(receives.len() as u32));
        receives.push(position);
    }
    for (work, &position) in net.in_order(order).zip(order).filter(|(work, _)| work.action.is_some()) {
        duties.entry(work.place).or_default().work.push(position);
    }
    // Like places are neighbours in the net, so they are written in turn, and dealt to the threads in turn.
    let mut duties = Vec::from_iter(duties);
    duties.sort_unstable_by_key(|(place, _)| *place);
    let write_share = |&first: &usize| {
        let mut writer = Writer { slots: vec![(0, 0); net.wires.len()], instructions: Vec::new(), filled: 0 };
        let share = duties.iter().skip(first).step_by(threads.count());
        Vec::from_iter(share.map(|(place, duties)| (*place, writer.write(duties, net, messages, &edges))))
    };
    let shares = threads.map(&Vec::from_iter(0..threads.count()), &write_share);
    (shares.into_iter().flatten().collect(), edges)
}

/// Writes one program after another.
struct Writer {
    /// For each wire, the number of its slot and the rank of the instruction that fills it.
    slots: Vec<(u32, u32)>,
    /// Each with its rank. They run in order of rank, and then in the order added.
    instructions: Vec<(u32, Instruction)>,
    /// How many slots they fill.
    filled: u32,
}

impl Writer {
    fn write(&mut self, duties: &Duties, net: &Net, messages: &[Message], edges: &[EdgeId]) -> Program {
        stepwise_tensor::cancel::check();
        for message in duties.receives.iter().map(|&position| &messages[position]) {
            self.add(Action::Receive, [&[], &[]], message.received.iter().copied(), message.node);
        }
        for work in net.in_order(&duties.work) {
            let action = work.action.clone().expect("moves have become messages");
            self.add(action, [&work.inputs, &work.after], work.outputs(), work.node);
        }
        for (message, edge) in duties.sends.iter().map(|&position| (&messages[position], edges[position])) {
            self.add(Action::Send { to: message.to, edge }, [&message.sent, &[]], [], message.node);
        }
        self.instructions.sort_by_cached_key(|(rank, _)| *rank);
        let instructions = self.instructions.drain(..).map(|(_, instruction)| instruction).collect();
        let mut program = Program { instructions, slots: std::mem::take(&mut self.filled) };
        // A task that routes its own rows has so many that they leave the nearest caches anyway, and it is idle while its agent
        // hands out those of the step.
        let mut received = duties.receives.iter().flat_map(|&position| &messages[position].received);
        if !received.any(|&wire| net.wire(wire).dispatch == Dispatch::Apart) {
            put_off_reads(&mut program, net);
        }
        program
    }

    /// `needs` are its inputs, and what else it waits for.
    fn add(
        &mut self,
        action: Action,
        needs: [&[WireId]; 2],
        outputs: impl IntoIterator<Item = WireId>,
        node: NodeId,
    ) {
        let rank = match action {
            Action::Receive => 0,
            Action::Send { .. } | Action::Write(..) | Action::Fetch(_) | Action::Keep(_) => {
                needs.into_iter().flatten().map(|wire| self.slots[wire.index()].1).max().unwrap_or(0)
            }
            _ => self.instructions.len() as u32 + 1,
        };
        let [inputs, after] =
            needs.map(|wires| wires.iter().map(|wire| Slot(self.slots[wire.index()].0)).collect());
        let fill = |wire: WireId| {
            self.slots[wire.index()] = (self.filled, rank);
            self.filled += 1;
            Slot(self.filled - 1)
        };
        let outputs = outputs.into_iter().map(fill).collect();
        self.instructions.push((rank, Instruction { action, inputs, after, outputs, node }));
    }
}
