//! Keeps large transfers from holding up everything else between two agents.
//!
//! A link carries its messages in order. So only a little is handed to it at a time, and the rest waits here, where workspaces
//! take turns and the transfers of a cancelled step can be dropped. A large transfer goes in fragments. Transfers are matched by
//! step and edge, so it does no harm that other messages overtake them.

use std::collections::{BTreeMap, VecDeque};

use stepwise_program::{EdgeId, MachineId};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::Transfer;
use stepwise_protocol::{StepKey, WorkspaceId};
use stepwise_tensor::{Result, Tensor};

use crate::{FragmentHead, PeerMessage};

/// Nothing more is handed to a link that has this much to send. A larger transfer goes in fragments.
const WINDOW_BYTES: usize = 8 << 20;
/// The size of one fragment of a large transfer, and of a workspace's turn on a busy link.
const FRAGMENT_BYTES: usize = 1 << 20;

/// The transfers that wait for each peer's link, by workspace, in the order of the workspaces' turns.
#[derive(Default)]
pub struct SendQueues(BTreeMap<MachineId, VecDeque<(WorkspaceId, VecDeque<Outgoing>)>>);

struct Outgoing {
    transfer: Transfer,
    sent_bytes: usize,
}

fn bytes_of(tensors: &[Tensor]) -> usize {
    tensors.iter().map(|tensor| tensor.bytes().len()).sum()
}

impl SendQueues {
    /// Gives a transfer back if it may go at once, to a link that has `backlog` bytes to send. Otherwise it waits here.
    pub fn admit(&mut self, peer: MachineId, transfer: Transfer, backlog: usize) -> Option<Transfer> {
        if backlog < WINDOW_BYTES
            && bytes_of(&transfer.tensors) <= WINDOW_BYTES
            && !self.0.contains_key(&peer)
        {
            return Some(transfer);
        }
        let (workspace, turns) = (transfer.key.workspace, self.0.entry(peer).or_default());
        let outgoing = Outgoing { transfer, sent_bytes: 0 };
        match turns.iter_mut().find(|(other, _)| *other == workspace) {
            Some((_, queue)) => queue.push_back(outgoing),
            None => turns.push_front((workspace, [outgoing].into())),
        }
        None
    }

    /// Whether [`Self::take_due`] has anything to give.
    pub fn is_ready(&self, backlog: impl Fn(MachineId) -> usize) -> bool {
        self.0.keys().any(|&peer| backlog(peer) < WINDOW_BYTES)
    }

    /// Takes what there is room for on the links, and drops the transfers of steps that have ended.
    pub fn take_due(
        &mut self,
        backlog: impl Fn(MachineId) -> usize,
        is_live: impl Fn(StepKey) -> bool,
    ) -> Vec<(MachineId, PeerMessage)> {
        let mut due = Vec::new();
        self.0.retain(|&peer, turns| {
            let mut handed = backlog(peer);
            while handed < WINDOW_BYTES
                && let Some((workspace, mut queue)) = turns.pop_front()
            {
                let turn_end = handed + FRAGMENT_BYTES;
                while handed < turn_end
                    && let Some(outgoing) = queue.pop_front()
                {
                    if is_live(outgoing.transfer.key) {
                        let (message, bytes, rest) = outgoing.split();
                        handed += bytes;
                        due.push((peer, message));
                        rest.into_iter().for_each(|rest| queue.push_front(rest));
                    }
                }
                turns.extend((!queue.is_empty()).then_some((workspace, queue)));
            }
            !turns.is_empty()
        });
        due
    }
}

impl Outgoing {
    /// The next message, its size, and what is left to send after it.
    fn split(self) -> (PeerMessage, usize, Option<Self>) {
        let (Transfer { key, edge, tensors }, start) = (&self.transfer, self.sent_bytes);
        let total = bytes_of(tensors);
        if total <= WINDOW_BYTES {
            return (PeerMessage::Transfer(self.transfer), total, None);
        }
        let (mut slices, mut offset) = (Vec::new(), 0);
        for tensor in tensors {
            let element =
                |byte: usize| (byte.saturating_sub(offset) / tensor.dtype().size()).min(tensor.len());
            let elements = element(start)..element(start + FRAGMENT_BYTES);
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
        let (mut messages, mut reassembly) = (Vec::new(), Reassembly::default());
        while queues.is_ready(|_| 0) {
            messages.extend(queues.take_due(|_| 0, |_| true));
        }
        lost.into_iter().for_each(|position| drop(messages.remove(position)));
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
        assert!(queues.admit(PEER, small.clone(), 0).is_some());
        assert!(queues.admit(PEER, large.clone(), 0).or(queues.admit(PEER, small.clone(), 0)).is_none());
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
    fn the_fragments_of_two_senders_of_one_transfer_do_not_mix() {
        let (mut queues, sent) = (SendQueues::default(), transfer(0, 1_000_003));
        [1, 2].into_iter().for_each(|peer| _ = queues.admit(MachineId(peer), sent.clone(), 0));
        assert!(deliver(&mut queues, None) == [sent.clone(), sent]);
    }

    #[test]
    fn the_rest_of_a_cancelled_transfer_is_not_sent() {
        let mut queues = SendQueues::default();
        queues.admit(PEER, transfer(0, 1_000_003), 0);
        assert!(queues.take_due(|_| WINDOW_BYTES, |_| true).is_empty());
        assert!(!queues.take_due(|_| 0, |_| true).is_empty());
        assert!(queues.take_due(|_| 0, |_| false).is_empty() && !queues.is_ready(|_| 0));
    }
}
