//! Cuts the net into one program for each place, and orders each.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use stepwise_program::{Action, EdgeId, Instruction, Place, Program, Slot};

use super::Message;
use super::late_reads::put_off_reads;
use crate::net::{Net, WireId, Work};

/// Receives come first, since they only wait. Other work is in order of `urgency`, except that a send or a write
/// follows at once on the last thing that it needs: another process, or the next step, is waiting for it.
///
/// Also gives the edge of each message.
pub(super) fn cut(
    net: Net,
    messages: &[Message],
    urgency: &[f64],
) -> (BTreeMap<Place, Program>, Vec<EdgeId>) {
    let mut cutter = Cutter { drafts: FxHashMap::default(), slots: vec![(Slot(0), 0); net.wires.len()] };
    let receive = |message: &Message| {
        let work = Work::new(Action::Receive, message.to, [], message.node);
        EdgeId(cutter.add(work, message.received.iter().copied()))
    };
    let edges: Vec<EdgeId> = messages.iter().map(receive).collect();
    let mut work: Vec<(Work, f64)> = net.work.into_iter().zip(urgency.iter().copied()).collect();
    work.retain(|(work, _)| work.action.is_some());
    // Stable, and nothing is more urgent than what it needs, so each still follows that.
    work.sort_by(|a, b| b.1.total_cmp(&a.1));
    for (work, _) in work {
        let outputs = work.outputs();
        cutter.add(work, outputs);
    }
    for (message, &edge) in messages.iter().zip(&edges) {
        let action = Action::Send { to: message.to, edge };
        let work = Work::new(action, message.from, message.sent.iter().copied(), message.node);
        cutter.add(work, []);
    }
    (cutter.drafts.into_iter().map(|(place, draft)| (place, draft.finish())).collect(), edges)
}

struct Cutter {
    drafts: FxHashMap<Place, Draft>,
    /// For each wire, its slot and the rank of the instruction that fills it.
    slots: Vec<(Slot, u32)>,
}

#[derive(Default)]
struct Draft {
    /// Each with its rank. They run in order of rank, and then in the order added.
    instructions: Vec<(u32, Instruction)>,
    slots: u32,
}

impl Cutter {
    /// Gives the instruction's position among those added to its place.
    fn add(&mut self, work: Work, outputs: impl IntoIterator<Item = WireId>) -> u32 {
        let draft = self.drafts.entry(work.place).or_default();
        let position = draft.instructions.len() as u32;
        let rank = match work.action {
            Some(Action::Receive) => 0,
            Some(Action::Send { .. } | Action::Write(..) | Action::Fetch(_) | Action::Keep(_)) => {
                work.needs().map(|wire| self.slots[wire.index()].1).max().unwrap_or(0)
            }
            _ => position + 1,
        };
        let slots = |wires: &[WireId]| wires.iter().map(|wire| self.slots[wire.index()].0).collect();
        let (inputs, after) = (slots(&work.inputs), slots(&work.after));
        let fill = |wire: WireId| {
            self.slots[wire.index()] = (Slot(draft.slots), rank);
            draft.slots += 1;
            Slot(draft.slots - 1)
        };
        let outputs = outputs.into_iter().map(fill).collect();
        let action = work.action.expect("moves have become messages");
        draft.instructions.push((rank, Instruction { action, inputs, after, outputs, node: work.node }));
        position
    }
}

impl Draft {
    fn finish(mut self) -> Program {
        self.instructions.sort_by_key(|(rank, _)| *rank);
        let instructions = self.instructions.into_iter().map(|(_, instruction)| instruction).collect();
        let mut program = Program { instructions, slots: self.slots };
        put_off_reads(&mut program);
        program
    }
}
