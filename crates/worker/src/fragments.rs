//! Decides which of an agent's transfers goes next, when its links have no room for all of them.
//!
//! A link carries its messages in order. So only a little is handed to it at a time, and the rest waits here. Workspaces take turns,
//! and within one the transfer that is due first goes first, to whichever peer. In a plan with no departures, that is the oldest step's.
//! One that is larger than its link's room goes in fragments, and those of a cancelled step are dropped. Transfers are matched by step
//! and edge, so it does no harm that they overtake each other.

use std::collections::{BTreeMap, VecDeque};

use stepwise_fabric::remote::Pace;
use stepwise_program::{Admission, Departure, EdgeId, MachineId};
use stepwise_protocol::control::Worked;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::Transfer;
use stepwise_protocol::{Epoch, StepKey, WorkspaceId};
use stepwise_tensor::{Result, Tensor};

use crate::efforts::Efforts;
use crate::message::bytes_of;
use crate::{FragmentHead, Offer, PeerMessage, packing};

/// The largest fragment of a transfer.
const FRAGMENT_BYTES: usize = 1 << 20;
/// A link that has less room than this takes only what fits whole. One that has more takes this much beyond its room, to save a fragment.
const LEAST_FRAGMENT_BYTES: usize = 64 << 10;
/// Paced floats are packed for a link of up to so many bytes a second. On a faster one the agent's own time counts for more.
const FASTEST_PACKED: f32 = 500e6;
/// A transfer goes without a grant once it has waited for so many ticks.
const MOST_TICKS_FOR_A_GRANT: u32 = 20;

/// A transfer's epoch, its deadline, and its number among those that have waited.
type Rank = (Epoch, i128, u64);
/// One workspace's transfers to one peer.
type Queue = BTreeMap<Rank, Outgoing>;

/// How many bytes a link has room for, given its peer and their pace.
pub trait Room: Fn(MachineId, Pace) -> usize {}

impl<T: Fn(MachineId, Pace) -> usize> Room for T {}

/// The transfers that wait for links.
pub struct SendQueues {
    /// See [`LEAST_FRAGMENT_BYTES`].
    least_bytes: usize,
    /// In the order of the workspaces' turns.
    turns: VecDeque<(WorkspaceId, BTreeMap<MachineId, Queue>)>,
    /// The transfers that wait for their receivers' grants, each with its place in a queue and the ticks that it has waited.
    offered: BTreeMap<(MachineId, StepKey, EdgeId), (Rank, Outgoing, u32)>,
    /// What has been sent in the current turn.
    turn_bytes: usize,
    is_link_slow: bool,
    efforts: Efforts,
    count: u64,
}

struct Outgoing {
    transfer: Transfer,
    bytes: usize,
    sent_bytes: usize,
    pace: Pace,
}

/// The peer that the most urgent of the transfers that can go now is for.
fn most_urgent(
    queues: &BTreeMap<MachineId, Queue>,
    room: &impl Room,
    least_bytes: usize,
) -> Option<MachineId> {
    let head = |(&peer, queue): (&MachineId, &Queue)| {
        let (&rank, outgoing) = queue.first_key_value()?;
        let least = (outgoing.bytes - outgoing.sent_bytes).clamp(1, least_bytes);
        (room(peer, outgoing.pace) >= least).then_some((rank, peer))
    };
    queues.iter().filter_map(head).min().map(|(_, peer)| peer)
}

impl Default for SendQueues {
    fn default() -> Self {
        Self::with_least_fragment(LEAST_FRAGMENT_BYTES)
    }
}

impl SendQueues {
    /// With a few bytes, tiny transfers are paced and cut up as large ones are.
    pub fn with_least_fragment(least_bytes: usize) -> Self {
        let (turns, offered, efforts) = Default::default();
        Self { least_bytes, turns, offered, turn_bytes: 0, is_link_slow: false, efforts, count: 0 }
    }

    /// Gives what may go at once: the transfer itself, or its offer. Otherwise the transfer waits here.
    pub fn admit(
        &mut self,
        peer: MachineId,
        transfer: Transfer,
        room: impl Room,
        departure: impl FnOnce(&Transfer) -> Option<Departure>,
    ) -> Option<PeerMessage> {
        let (key, edge, bytes) = (transfer.key, transfer.edge, bytes_of(&transfer.tensors));
        let departure = (bytes >= self.least_bytes).then(|| departure(&transfer)).flatten();
        if departure.is_none() && bytes < room(peer, Pace::Unpaced) {
            return Some(PeerMessage::Transfer(transfer));
        }
        let pace = if departure.is_some() { Pace::Paced } else { Pace::Unpaced };
        let departure @ Departure { deadline, admission } = departure.unwrap_or_default();
        self.count += 1;
        let (effort, theirs) =
            (self.efforts.own(), self.efforts.peers.get(&peer).filter(|_| pace == Pace::Paced));
        let rank = (key.epoch, deadline.in_step(key.ticket.0, theirs.copied().unwrap_or(0)), self.count);
        let outgoing = Outgoing { transfer, bytes, sent_bytes: 0, pace };
        match admission {
            Admission::Granted => drop(self.offered.insert((peer, key, edge), (rank, outgoing, 0))),
            Admission::Free | Admission::Announced => self.queue(peer, rank, outgoing),
        }
        (admission != Admission::Free).then_some(PeerMessage::Offer(Offer {
            key,
            edge,
            bytes,
            departure,
            effort,
        }))
    }

    fn queue(&mut self, peer: MachineId, rank: Rank, outgoing: Outgoing) {
        let workspace = outgoing.transfer.key.workspace;
        let at = self.turns.iter().position(|(other, _)| *other == workspace).unwrap_or_else(|| {
            self.turns.push_front((workspace, BTreeMap::new()));
            0
        });
        self.turns[at].1.entry(peer).or_default().insert(rank, outgoing);
    }

    /// Lets an offered transfer take its turn, if it still waits for that.
    pub fn grant(&mut self, peer: MachineId, key: StepKey, edge: EdgeId) {
        if let Some((rank, outgoing, _)) = self.offered.remove(&(peer, key, edge)) {
            self.queue(peer, rank, Outgoing { pace: Pace::AskedFor, ..outgoing });
        }
    }

    /// Takes in what each of the machine's tasks has done so far, of which its offers tell.
    pub fn note_work(&mut self, tasks: &[Worked]) {
        self.efforts.note_work(tasks);
    }

    /// Takes note of any message from a peer. Of transfers that are due together, that to the peer which works the longest goes first.
    pub fn hear(&mut self, peer: MachineId, message: &PeerMessage) {
        if let PeerMessage::Offer(offer) = message {
            self.efforts.peers.insert(peer, offer.effort);
        }
    }

    /// Takes in how many bytes a second the machine's link carries when it is full.
    pub fn note_rate(&mut self, bytes_a_second: f32) {
        self.is_link_slow = bytes_a_second <= FASTEST_PACKED;
    }

    /// Whether any transfer is waiting for room.
    pub fn wants_room(&self) -> bool {
        !self.turns.is_empty()
    }

    /// Whether any can go now.
    pub fn is_ready(&self, room: impl Room) -> bool {
        self.turns.iter().any(|(_, queues)| most_urgent(queues, &room, self.least_bytes).is_some())
    }

    /// Gives up waiting for overdue grants, and drops the transfers of ended steps, which a peer that takes nothing would pile up.
    pub fn tick(&mut self, is_live: impl Fn(StepKey) -> bool) {
        self.offered.values_mut().for_each(|(.., ticks)| *ticks += 1);
        let overdue = self.offered.extract_if(.., |_, (.., ticks)| *ticks > MOST_TICKS_FOR_A_GRANT);
        for ((peer, ..), (rank, outgoing, _)) in Vec::from_iter(overdue) {
            self.queue(peer, rank, outgoing);
        }
        self.offered.retain(|&(_, key, _), _| is_live(key));
        self.turns.retain_mut(|(_, queues)| {
            queues.values_mut().for_each(|queue| queue.retain(|_, it| is_live(it.transfer.key)));
            queues.retain(|_, queue| !queue.is_empty());
            !queues.is_empty()
        });
    }

    /// Takes the next message that there is room for, and drops the transfers of ended steps that it comes to.
    pub fn take_next(
        &mut self,
        room: impl Room,
        is_live: impl Fn(StepKey) -> bool,
    ) -> Option<(MachineId, PeerMessage)> {
        loop {
            let mut turns = self.turns.iter().enumerate();
            let (at, peer) = turns
                .find_map(|(at, (_, queues))| Some((at, most_urgent(queues, &room, self.least_bytes)?)))?;
            let queues = &mut self.turns[at].1;
            let queue = queues.get_mut(&peer).expect("it was just found");
            let (rank, outgoing) = queue.pop_first().expect("no queue is empty");
            let room = room(peer, outgoing.pace);
            let (message, bytes, rest) = match is_live(outgoing.transfer.key)
                .then(|| outgoing.split(room, self.least_bytes, self.is_link_slow))
            {
                Some((message, bytes, rest)) => (Some(message), bytes, rest),
                None => (None, 0, None),
            };
            queue.extend(rest.map(|rest| (rank, rest)));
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
    fn split(
        self,
        room: usize,
        least_bytes: usize,
        is_link_slow: bool,
    ) -> (PeerMessage, usize, Option<Self>) {
        let (Transfer { key, edge, tensors }, start) = (&self.transfer, self.sent_bytes);
        let (total, room) = (self.bytes, room.max(least_bytes));
        let is_packed = is_link_slow && self.pace != Pace::Unpaced;
        if start == 0 && total <= room + least_bytes && !is_packed {
            return (PeerMessage::Transfer(self.transfer), total, None);
        }
        let end =
            Some(start + room.min(FRAGMENT_BYTES)).filter(|end| end + least_bytes < total).unwrap_or(total);
        let (mut slices, mut offset) = (Vec::new(), 0);
        for tensor in tensors {
            let element =
                |byte: usize| (byte.saturating_sub(offset) / tensor.dtype().size()).min(tensor.len());
            let elements = element(start)..element(end);
            if !elements.is_empty() {
                slices.push(tensor.reshaped(&[tensor.len()]).expect("it has that many").slice_rows(elements));
            }
            offset += tensor.bytes().len();
        }
        let types =
            tensors.iter().filter(|_| start == 0).map(|it| (it.dtype(), it.shape().to_vec())).collect();
        let (bytes, mut unpacked) = (bytes_of(&slices), Vec::new());
        if is_packed {
            for slice in &mut slices {
                unpacked.push(slice.bytes().len());
                packing::pack(slice).into_iter().for_each(|packed| *slice = packed);
            }
        }
        let head = FragmentHead { key: *key, edge: *edge, start, types, unpacked };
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
        let filled = head.start + head.bytes(slices);
        let FragmentHead { key, edge, start, types, unpacked } = head;
        let mut tensors = match self.0.remove(&(key, edge, peer)) {
            Some((tensors, filled)) if filled == start => tensors,
            _ if start > 0 => return Ok(None),
            _ => types.iter().map(|(dtype, shape)| Tensor::scratch(*dtype, shape)).collect::<Result<_>>()?,
        };
        let (mut coming, mut offset) = (slices.iter().enumerate(), 0);
        for tensor in &mut tensors {
            let (skipped, bytes) = (start.saturating_sub(offset), tensor.bytes().len());
            if let Some((at, slice)) = (skipped < bytes).then(|| coming.next()).flatten() {
                let (dtype, length) =
                    (tensor.dtype(), unpacked.get(at).copied().unwrap_or(slice.bytes().len()));
                packing::unpack(slice, dtype, &mut tensor.bytes_mut()[skipped..][..length]);
            }
            offset += bytes;
        }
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
    use stepwise_fabric::Payload;
    use stepwise_program::Deadline;
    use stepwise_protocol::{Epoch, Ticket};

    use stepwise_tensor::DType;

    use super::*;

    const PEER: MachineId = MachineId(1);

    fn ample(_: MachineId, _: Pace) -> usize {
        8 << 20
    }

    fn full(_: MachineId, _: Pace) -> usize {
        0
    }

    /// As in a plan with no departures.
    fn at_once(_: &Transfer) -> Option<Departure> {
        None
    }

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
        let mut messages = Vec::from_iter(std::iter::from_fn(|| queues.take_next(ample, |_| true)));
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
        assert!(queues.admit(PEER, small.clone(), ample, at_once).is_some());
        assert!(
            queues
                .admit(PEER, large.clone(), ample, at_once)
                .or(queues.admit(PEER, small.clone(), full, at_once))
                .is_none()
        );
        assert!(deliver(&mut queues, None) == [small, large]);
    }

    #[test]
    fn a_transfer_that_has_lost_a_fragment_never_arrives() {
        for lost in [0, 7, 15] {
            let mut queues = SendQueues::default();
            queues.admit(PEER, transfer(0, 1_000_003), full, at_once);
            assert!(deliver(&mut queues, Some(lost)).is_empty());
        }
    }

    #[test]
    fn the_rest_of_a_cancelled_transfer_is_not_sent() {
        let mut queues = SendQueues::default();
        queues.admit(PEER, transfer(0, 1_000_003), full, at_once);
        assert!(queues.take_next(full, |_| true).is_none());
        assert!(queues.take_next(ample, |_| true).is_some());
        assert!(queues.take_next(ample, |_| false).is_none() && !queues.wants_room());
    }

    #[test]
    fn ended_steps_transfers_are_dropped_behind_a_link_that_has_no_room() {
        let mut queues = SendQueues::default();
        [0, 1]
            .into_iter()
            .for_each(|workspace| _ = queues.admit(PEER, transfer(workspace, 9), full, at_once));
        queues.tick(|key| key.workspace == WorkspaceId(1));
        assert!(deliver(&mut queues, None) == [transfer(1, 9)]);
        queues.admit(PEER, transfer(0, 9), full, at_once);
        queues.tick(|_| false);
        assert!(!queues.wants_room());
    }

    #[test]
    fn an_offered_transfer_waits_for_its_grant_but_not_for_ever() {
        let departure = |_: &_| Some(Departure { admission: Admission::Granted, ..Departure::default() });
        for is_granted in [true, false] {
            let (mut queues, sent) = (SendQueues::default(), transfer(0, 9_000));
            let offer = queues.admit(PEER, sent.clone(), ample, departure);
            assert!(matches!(offer, Some(PeerMessage::Offer(Offer { bytes: 144_007, .. }))), "{offer:?}");
            (0..MOST_TICKS_FOR_A_GRANT).for_each(|_| queues.tick(|_| true));
            queues.grant(MachineId(2), sent.key, sent.edge);
            assert!(deliver(&mut queues, None).is_empty());
            if is_granted {
                queues.grant(PEER, sent.key, sent.edge)
            } else {
                queues.tick(|_| true)
            }
            assert!(deliver(&mut queues, None) == [sent.clone()]);
            queues.grant(PEER, sent.key, sent.edge);
            assert!(deliver(&mut queues, None).is_empty());
        }
    }

    #[test]
    fn packed_floats_arrive_with_the_same_bits_wherever_their_fragments_end() {
        let floats =
            Tensor::from_slice(&[3, 40_001], &Vec::from_iter((0..120_003).map(|it| (it as f32).sin())));
        let mut sent = transfer(0, 5_001);
        sent.tensors.insert(1, floats.unwrap());
        sent.tensors.push(stepwise_tensor::kernels::cast(&sent.tensors[1], DType::BF16).unwrap());
        for room in [65_537, 100_003, 8 << 20] {
            let mut queues = SendQueues::default();
            queues.note_rate(125e6);
            assert!(queues.admit(PEER, sent.clone(), ample, |_| Some(Departure::default())).is_none());
            let mut messages = Vec::from_iter(std::iter::from_fn(|| queues.take_next(|_, _| room, |_| true)));
            let bytes: usize = messages.iter_mut().map(|(_, it)| bytes_of(it.tensors().unwrap())).sum();
            assert!(
                bytes < bytes_of(&sent.tensors) - 100_000 && arrivals(messages) == [sent.clone()],
                "{bytes}"
            );
        }
    }

    #[test]
    fn of_transfers_that_are_due_together_the_one_for_the_slowest_peer_goes_first() {
        let mut holder = SendQueues::default();
        // Each peer's milliseconds in its steps. The last has lately slowed down.
        for (times, peer) in [[300; 6], [500; 6], [310; 6], [300, 300, 300, 300, 900, 900]].iter().zip(0..) {
            let (mut sender, mut worked) = (SendQueues::default(), Worked::default());
            for ms in times {
                worked =
                    Worked { steps: worked.steps + 1, nanos: worked.nanos.map(|it| it + ms * 1_000_000) };
                sender.note_work(&[worked; 4]);
            }
            let departure = Departure { admission: Admission::Announced, ..Departure::default() };
            let offer = sender.admit(PEER, transfer(0, 200_000), ample, |_| Some(departure));
            holder.hear(MachineId(peer), &offer.unwrap());
        }
        for (peer, due) in [(0, 0.5), (1, 0.5), (3, 0.5), (2, 0.4)] {
            let departure = Departure { deadline: Deadline::new(due, peer), ..Departure::default() };
            let transfer = Transfer { edge: EdgeId(peer), ..transfer(0, 200_000) };
            holder.admit(MachineId(peer), transfer, ample, |_| Some(departure));
        }
        assert!(deliver(&mut holder, None).iter().map(|it| it.edge.0).eq([2, 3, 1, 0]));
    }

    #[test]
    fn deadlines_hold_across_steps() {
        let (mut queues, dues) = (SendQueues::default(), [(1, 1.3), (1, 0.9), (2, 0.1), (3, -1.8), (1, 0.2)]);
        for (&(ticket, due), edge) in dues.iter().zip(0..) {
            let key = StepKey { ticket: Ticket(ticket), ..transfer(0, 1).key };
            let transfer = Transfer { key, edge: EdgeId(edge), ..transfer(0, 200_000) };
            queues.admit(MachineId(edge), transfer, ample, |_| {
                Some(Departure { deadline: Deadline::new(due, edge), ..Departure::default() })
            });
        }
        assert!(deliver(&mut queues, None).iter().map(|it| it.edge.0).eq([3, 4, 1, 2, 0]));
    }

    #[test]
    fn an_older_step_overtakes_on_any_link_that_has_room() {
        let (mut queues, older) = (SendQueues::default(), transfer(0, 50_001));
        let newer = Transfer { key: StepKey { ticket: Ticket(2), ..older.key }, ..older.clone() };
        let mut messages = Vec::new();
        queues.admit(PEER, newer.clone(), full, at_once);
        messages.extend(queues.take_next(|_, _| 70_001, |_| true));
        [MachineId(3), MachineId(2), PEER]
            .map(|peer| queues.admit(peer, older.clone(), full, at_once))
            .iter()
            .for_each(|it| assert!(it.is_none()));
        let room = |peer, _| if peer == MachineId(3) { 0 } else { 70_001 };
        messages.extend(std::iter::from_fn(|| queues.take_next(room, |_| true)));
        let mut peers = Vec::from_iter(messages.iter().map(|(peer, _)| peer.0));
        peers.dedup();
        assert!(peers == [1, 2, 1] && queues.wants_room());
        assert!(arrivals(messages) == [older.clone(), older, newer]);
    }

    #[test]
    fn the_fragments_of_two_senders_of_one_transfer_do_not_mix() {
        let (mut queues, sent) = (SendQueues::default(), transfer(0, 50_001));
        [1, 2].into_iter().for_each(|peer| _ = queues.admit(MachineId(peer), sent.clone(), full, at_once));
        let mut next = |turn: usize| {
            queues.take_next(
                |peer: MachineId, _| {
                    if peer.index() == 1 + turn % 2 { 70_000 + 9_000 * peer.index() } else { 0 }
                },
                |_| true,
            )
        };
        assert!(arrivals((0..100).filter_map(&mut next).collect()) == [sent.clone(), sent]);
    }
}
