//! Finds the few peers that are worth waking for.
//!
//! An instruction that gathers many transfers can do nothing until the last has come. So it is enough to listen for one of those
//! that it lacks, and the best is the one that came last in the step before.

use std::collections::BTreeSet;

use smallvec::SmallVec;
use stepwise_program::{EdgeId, MachineId, Program};

/// An agent whose instructions wait for more transfers than this in all listens to every peer, since looking would take too long.
const MOST_GATHERED_TRANSFERS: usize = 1024;
/// So does one that would have to listen to more peers than this.
const MOST_AWAITED_PEERS: usize = 12;

/// A few machines.
pub type Peers = SmallVec<[MachineId; MOST_AWAITED_PEERS]>;

/// Names the receives that one instruction gathers, and that should therefore come at about the same time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FanInId {
    /// How many the instruction gathers, and its position.
    reader: (usize, usize),
    /// Posts are a hop away from the others that one instruction hears from.
    is_of_posts: bool,
}

/// For each receive of a part's program, the fan-in of the widest of its readers. `senders` is empty unless the plan has backups.
pub(super) fn fan_in_of_each(program: &Program, (own, senders): (MachineId, &[MachineId])) -> Vec<FanInId> {
    let (receives, mut fillers) = (program.receives() as usize, vec![None; program.slots as usize]);
    for edge in (0..receives).filter(|&edge| senders.get(edge) != Some(&own)) {
        program.instructions[edge].outputs.iter().for_each(|slot| fillers[slot.index()] = Some(edge));
    }
    let alone = |edge| FanInId {
        reader: (0, edge),
        is_of_posts: senders.get(edge).is_some_and(|it: &MachineId| it.is_post()),
    };
    let mut fan_ins = Vec::from_iter((0..receives).map(alone));
    for (position, instruction) in program.instructions.iter().enumerate() {
        let mut edges = Vec::from_iter(instruction.needs().filter_map(|slot| fillers[slot.index()]));
        edges.sort_unstable();
        edges.dedup();
        edges.iter().for_each(|&it| fan_ins[it].reader = fan_ins[it].reader.max((edges.len(), position)));
    }
    fan_ins
}

/// Where a receive's last transfer came from. One that has never come is taken for the latest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sender {
    Peer { arrival: u32, peer: MachineId },
    Unknown,
    ThisMachine,
}

/// The sets of receives that a program's instructions wait for.
pub(super) struct FanIns {
    /// The sets lie end to end, the smallest first. There are none if there would be too many.
    receives: Box<[u16]>,
    lengths: Box<[u16]>,
    senders: Box<[Sender]>,
    arrivals: u32,
}

impl FanIns {
    pub fn of(program: &Program) -> Self {
        let receives = &program.instructions[..program.receives() as usize];
        let (mut fillers, mut sets) = (vec![None; program.slots as usize], BTreeSet::new());
        for (edge, receive) in receives.iter().enumerate() {
            receive.outputs.iter().for_each(|slot| fillers[slot.index()] = Some(edge));
        }
        for instruction in &program.instructions {
            let set = BTreeSet::from_iter(instruction.needs().filter_map(|slot| fillers[slot.index()]));
            sets.insert((set.len(), set));
        }
        // The end of the step waits for all of them.
        sets.insert((receives.len(), (0..receives.len()).collect()));
        if sets.iter().map(|(length, _)| length).sum::<usize>() > MOST_GATHERED_TRANSFERS {
            sets.clear();
        }
        Self {
            receives: sets.iter().flat_map(|(_, set)| set).map(|&edge| edge as u16).collect(),
            lengths: sets.iter().map(|&(length, _)| length as u16).collect(),
            senders: vec![Sender::Unknown; receives.len()].into(),
            arrivals: 0,
        }
    }

    /// Notes a transfer from a peer, or else from this machine.
    pub fn note_arrival(&mut self, edge: EdgeId, peer: Option<MachineId>) {
        self.arrivals = self.arrivals.wrapping_add(1);
        if let Some(sender) = self.senders.get_mut(edge.index()) {
            *sender = peer.map_or(Sender::ThisMachine, |peer| Sender::Peer { arrival: self.arrivals, peer });
        }
    }

    /// Adds peers until a step that `lacks` some transfers can do nothing before one of them, or a task, has spoken. `None` if
    /// that takes too many, or one that is not known yet.
    pub fn add_awaited(&self, lacks: impl Fn(EdgeId) -> bool, awaited: &mut Peers) -> Option<()> {
        let mut receives = Some(&self.receives[..]).filter(|_| !self.lengths.is_empty())?;
        for &length in &self.lengths {
            let lacking =
                receives.split_off(..length.into())?.iter().filter(|&&edge| lacks(EdgeId(edge.into())));
            match lacking.map(|&edge| self.senders[usize::from(edge)]).max() {
                Some(Sender::Peer { peer, .. }) if awaited.contains(&peer) => {}
                Some(Sender::Peer { peer, .. }) if awaited.len() < MOST_AWAITED_PEERS => awaited.push(peer),
                Some(Sender::Peer { .. } | Sender::Unknown) => return None,
                Some(Sender::ThisMachine) | None => {}
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use stepwise_graph::NodeId;
    use stepwise_program::{Action, Instruction, Slot};

    use super::*;

    /// Five receives. One instruction gathers the first three, and another the third and the fourth.
    fn fan_ins() -> FanIns {
        let instruction = |action, inputs: &[u32], output| Instruction {
            action,
            inputs: inputs.iter().copied().map(Slot).collect(),
            after: Vec::new(),
            outputs: vec![Slot(output)],
            node: NodeId(0),
        };
        let receives = (0..5).map(|slot| instruction(Action::Receive, &[], slot));
        let joins = [instruction(Action::Concat, &[0, 1, 2], 5), instruction(Action::Concat, &[2, 3], 6)];
        FanIns::of(&Program { instructions: receives.chain(joins).collect(), slots: 7 })
    }

    fn awaited(fan_ins: &FanIns, lacking: &[u32]) -> Option<Vec<u32>> {
        let mut peers = Peers::new();
        fan_ins.add_awaited(|edge| lacking.contains(&edge.0), &mut peers)?;
        Some(peers.iter().map(|peer| peer.0).collect())
    }

    #[test]
    fn each_fan_in_awaits_only_the_peer_that_came_last_among_those_that_it_lacks() {
        let mut fan_ins = fan_ins();
        assert_eq!(awaited(&fan_ins, &[0]), None);
        [4, 2, 0, 1]
            .into_iter()
            .for_each(|edge| fan_ins.note_arrival(EdgeId(edge), Some(MachineId(10 + edge))));
        fan_ins.note_arrival(EdgeId(3), None);
        assert_eq!(awaited(&fan_ins, &[0, 1, 2, 3, 4]), Some(vec![11]));
        assert_eq!(awaited(&fan_ins, &[0, 2, 3, 4]), Some(vec![10]));
        assert_eq!(awaited(&fan_ins, &[0, 2, 4]), Some(vec![12, 10]));
        assert_eq!(awaited(&fan_ins, &[3, 4]), Some(vec![]));
        assert_eq!(awaited(&fan_ins, &[4]), Some(vec![14]));
    }
}
