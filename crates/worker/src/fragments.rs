//! Decides which of an agent's transfers goes next, when its links have no room for all of them.
//!
//! A link carries its messages in order. So only a little is handed to it at a time, and the rest waits here. Workspaces take turns,
//! and within one the oldest step goes first, to whichever peer, since later steps wait for it. A step's transfers keep the order of their
//! program, which has the most urgent first. One that is larger than its link's room goes in fragments, and those of a cancelled step are dropped.
//! Transfers are matched by step and edge, so it does no harm that they overtake each other.

use std::collections::{BTreeMap, VecDeque};

use stepwise_program::{EdgeId, MachineId};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::Transfer;
use stepwise_protocol::{StepKey, WorkspaceId};
use stepwise_tensor::{Result, Tensor};

use crate::{FragmentHead, PeerMessage};

/// The largest fragment of a transfer.
const FRAGMENT_BYTES: usize = 1 << 20;
/// A link that has less room than this takes only what fits whole. One that has more takes this much beyond its room, to save a fragment.
const LEAST_FRAGMENT_BYTES: usize = 64 << 10;

/// One workspace's transfers to one peer, by their steps and then by when they were made.
type Queue = BTreeMap<(StepKey, u64), Outgoing>;

/// The transfers that wait for links. Each method is told how many bytes a link has room for.
#[derive(Default)]
pub struct SendQueues {
    /// In the order of the workspaces' turns.
    turns: VecDeque<(WorkspaceId, BTreeMap<MachineId, Queue>)>,
    /// What has been sent in the current turn.
    turn_bytes: usize,
    count: u64,
}

struct Outgoing {
    transfer: Transfer,
    bytes: usize,
    sent_bytes: usize,
}

fn bytes_of(tensors: &[Tensor]) -> usize {
    tensors.iter().map(|tensor| tensor.bytes().len()).sum()
}

/// The peer that the most urgent of the transfers that can go now is for.
fn most_urgent(queues: &BTreeMap<MachineId, Queue>, room: &impl Fn(MachineId) -> usize) -> Option<MachineId> {
    let head = |(&peer, queue): (&MachineId, &Queue)| {
        let (&place, outgoing) = queue.first_key_value()?;
        (room(peer) >= (outgoing.bytes - outgoing.sent_bytes).clamp(1, LEAST_FRAGMENT_BYTES))
            .then_some((place, peer))
    };
    queues.iter().filter_map(head).min().map(|(_, peer)| peer)
}

impl SendQueues {
    /// Gives a transfer back if it may go at once. Otherwise it waits here.
    pub fn admit(&mut self, peer: MachineId, transfer: Transfer, room: usize) -> Option<Transfer> {
        let (key, bytes) = (transfer.key, bytes_of(&transfer.tensors));
        if bytes < room && (self.turns.is_empty() || bytes < LEAST_FRAGMENT_BYTES) {
            return Some(transfer);
        }
        let at = self.turns.iter().position(|(other, _)| *other == key.workspace).unwrap_or_else(|| {
            self.turns.push_front((key.workspace, BTreeMap::new()));
            0
        });
        self.count += 1;
        let queue = self.turns[at].1.entry(peer).or_default();
        queue.insert((key, self.count), Outgoing { transfer, bytes, sent_bytes: 0 });
        None
    }

    /// Whether no transfer is waiting.
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Whether any can go now.
    pub fn is_ready(&self, room: impl Fn(MachineId) -> usize) -> bool {
        self.turns.iter().any(|(_, queues)| most_urgent(queues, &room).is_some())
    }

    /// Takes the next message that there is room for, and drops the transfers of ended steps that it comes to.
    pub fn take_next(
        &mut self,
        room: impl Fn(MachineId) -> usize,
        is_live: impl Fn(StepKey) -> bool,
    ) -> Option<(MachineId, PeerMessage)> {
        loop {
            let mut turns = self.turns.iter().enumerate();
            let (at, peer) = turns.find_map(|(at, (_, queues))| Some((at, most_urgent(queues, &room)?)))?;
            let queues = &mut self.turns[at].1;
            let queue = queues.get_mut(&peer).expect("it was just found");
            let (place, outgoing) = queue.pop_first().expect("no queue is empty");
            let (message, bytes, rest) = match is_live(place.0).then(|| outgoing.split(room(peer))) {
                Some((message, bytes, rest)) => (Some(message), bytes, rest),
                None => (None, 0, None),
            };
            queue.extend(rest.map(|rest| (place, rest)));
            if queue.is_empty() {
                queues.remove(&peer);
            }
            self.turn_bytes += bytes;
            if queues.is_empty() || self.turn_bytes >= FRAGMENT_BYTES {
                let turn = self.turns.remove(at).filter(|(_, queues)| !queues.is_empty());
                self.turns.extend(turn);
                self.turn_bytes = 0;
            }
            if let Some(message) = message {
                return Some((peer, message));
            }
        }
    }
}

impl Outgoing {
    /// The next message, its size, and what is left to send after it.
    fn split(self, room: usize) -> (PeerMessage, usize, Option<Self>) {
        let (Transfer { key, edge, tensors }, start) = (&self.transfer, self.sent_bytes);
        let (total, room) = (self.bytes, room.max(LEAST_FRAGMENT_BYTES));
        if start == 0 && total <= room + LEAST_FRAGMENT_BYTES {
            return (PeerMessage::Transfer(self.transfer), total, None);
        }
        let (mut slices, mut offset) = (Vec::new(), 0);
        for tensor in tensors {
            let element =
                |byte: usize| (byte.saturating_sub(offset) / tensor.dtype().size()).min(tensor.len());
            let elements = element(start)..element(start + room.min(FRAGMENT_BYTES));
            if !elements.is_empty() {
                slices.push(tensor.reshaped(&[tensor.len()]).expect("it has that many").slice_rows(elements));
            }
            offset += tensor.bytes().len();
        }
        let types =
            tensors.iter().filter(|_| start == 0).map(|it| (it.dtype(), it.shape().to_vec())).collect();
        let (head, bytes) = (FragmentHead { key: *key, edge: *edge, start, types }, bytes_of(&slices));
        let rest = (start + bytes < total).then_some(Self { sent_bytes: start + bytes, ..self });
        (PeerMessage::Fragment(Box::new(head), slices), bytes, rest)
    }
}

/// The transfers of which some fragments have come, each with how many bytes those held. Two peers may send the same one.
#[derive(Default)]
pub(crate) struct Reassembly(BTreeMap<(StepKey, EdgeId, MachineId), (Vec<Tensor>, usize)>);

impl Reassembly {
    /// Gives the transfer if this fragment completes it. It fails if there is no memory for the transfer.
    ///
    /// Rule: after a gap, which a broken link can leave, the transfer is never delivered.
    pub fn add(
        &mut self,
        peer: MachineId,
        head: FragmentHead,
        slices: &[Tensor],
    ) -> Result<Option<Transfer>> {
        let FragmentHead { key, edge, start, types } = head;
        let mut tensors = match self.0.remove(&(key, edge, peer)) {
            Some((tensors, filled)) if filled == start => tensors,
            _ if start > 0 => return Ok(None),
            _ => types.iter().map(|(dtype, shape)| Tensor::scratch(*dtype, shape)).collect::<Result<_>>()?,
        };
        let (mut coming, mut offset) = (slices.iter(), 0);
        for tensor in &mut tensors {
            let (skipped, bytes) = (start.saturating_sub(offset), tensor.bytes().len());
            if let Some(slice) = (skipped < bytes).then(|| coming.next()).flatten() {
                tensor.bytes_mut()[skipped..][..slice.bytes().len()].copy_from_slice(slice.bytes());
            }
            offset += bytes;
        }
        let filled = start + bytes_of(slices);
        if Probe::TransferReassembled.hit_if(filled == offset) {
            return Ok(Some(Transfer { key, edge, tensors }));
        }
        self.0.insert((key, edge, peer), (tensors, filled));
        Ok(None)
    }

    pub fn keep_only(&mut self, is_live: impl Fn(StepKey) -> bool) {
        self.0.retain(|&(key, ..), _| is_live(key));
    }
}

#[cfg(test)]
mod tests {
    use stepwise_protocol::{Epoch, Ticket};

    use super::*;

    const PEER: MachineId = MachineId(1);
    const ROOM: usize = 8 << 20;

    /// Its tensors have odd lengths and different types, so that fragments end in awkward places.
    fn transfer(workspace: u32, elements: usize) -> Transfer {
        let bytes = Tensor::from_slice(&[3], &[1u8, 0, 1]).unwrap();
        let long = Tensor::from_slice(&[1, elements], &Vec::from_iter(0..elements as i64)).unwrap();
        let empty = Tensor::from_slice::<f32>(&[0, 2], &[]).unwrap();
        let key = StepKey { workspace: WorkspaceId(workspace), epoch: Epoch(1), ticket: Ticket(1) };
        Transfer {
            key,
            edge: EdgeId(0),
            tensors: vec![bytes, long.clone(), empty, Tensor::scalar(7i32), long],
        }
    }

    /// Sends everything over a link that loses the message at one position, and gives the transfers that arrive.
    fn deliver(queues: &mut SendQueues, lost: Option<usize>) -> Vec<Transfer> {
        let mut messages = Vec::from_iter(std::iter::from_fn(|| queues.take_next(|_| ROOM, |_| true)));
        lost.into_iter().for_each(|position| drop(messages.remove(position)));
        arrivals(messages)
    }

    fn arrivals(messages: Vec<(MachineId, PeerMessage)>) -> Vec<Transfer> {
        let mut reassembly = Reassembly::default();
        let arrive = |(peer, message)| match message {
            PeerMessage::Transfer(transfer) => Some(transfer),
            PeerMessage::Fragment(head, slices) => reassembly.add(peer, *head, &slices).unwrap(),
            other => unreachable!("{other:?} was not queued"),
        };
        messages.into_iter().filter_map(arrive).collect()
    }

    #[test]
    fn a_large_transfer_arrives_whole_and_after_a_later_small_one() {
        let (mut queues, large, small) = (SendQueues::default(), transfer(0, 1_000_003), transfer(1, 5));
        assert!(queues.admit(PEER, small.clone(), ROOM).is_some());
        assert!(queues.admit(PEER, large.clone(), ROOM).or(queues.admit(PEER, small.clone(), 0)).is_none());
        assert!(deliver(&mut queues, None) == [small, large]);
    }

    #[test]
    fn a_transfer_that_has_lost_a_fragment_never_arrives() {
        for lost in [0, 7, 15] {
            let mut queues = SendQueues::default();
            queues.admit(PEER, transfer(0, 1_000_003), 0);
            assert!(deliver(&mut queues, Some(lost)).is_empty());
        }
    }

    #[test]
    fn the_rest_of_a_cancelled_transfer_is_not_sent() {
        let mut queues = SendQueues::default();
        queues.admit(PEER, transfer(0, 1_000_003), 0);
        assert!(queues.take_next(|_| 0, |_| true).is_none());
        assert!(queues.take_next(|_| ROOM, |_| true).is_some());
        assert!(queues.take_next(|_| ROOM, |_| false).is_none() && queues.is_empty());
    }

    #[test]
    fn an_older_step_overtakes_on_any_link_that_has_room() {
        let (mut queues, older) = (SendQueues::default(), transfer(0, 50_001));
        let newer = Transfer { key: StepKey { ticket: Ticket(2), ..older.key }, ..older.clone() };
        let mut messages = Vec::new();
        queues.admit(PEER, newer.clone(), 0);
        messages.extend(queues.take_next(|_| 70_001, |_| true));
        [MachineId(3), MachineId(2), PEER]
            .map(|peer| queues.admit(peer, older.clone(), ROOM))
            .iter()
            .for_each(|it| assert!(it.is_none()));
        let room = |peer| if peer == MachineId(3) { 0 } else { 70_001 };
        messages.extend(std::iter::from_fn(|| queues.take_next(room, |_| true)));
        let mut peers = Vec::from_iter(messages.iter().map(|(peer, _)| peer.0));
        peers.dedup();
        assert!(peers == [1, 2, 1] && !queues.is_empty());
        assert!(arrivals(messages) == [older.clone(), older, newer]);
    }

    #[test]
    fn the_fragments_of_two_senders_of_one_transfer_do_not_mix() {
        let (mut queues, sent) = (SendQueues::default(), transfer(0, 50_001));
        [1, 2].into_iter().for_each(|peer| _ = queues.admit(MachineId(peer), sent.clone(), 0));
        let mut next = |turn: usize| {
            queues.take_next(
                |peer| if peer.index() == 1 + turn % 2 { 70_000 + 9_000 * peer.index() } else { 0 },
                |_| true,
            )
        };
        assert!(arrivals((0..100).filter_map(&mut next).collect()) == [sent.clone(), sent]);
    }
}
