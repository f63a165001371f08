//! Decides which transfers may come next, to a machine that many others send to at once.
//!
//! No sender can tell that its transfer would share the receiver's link with a more urgent one of another's. So it *offers* the transfer,
//! and the receiver *grants* offers in the order of their deadlines, whenever little that is more urgent is on its way. This only
//! saves time: a sender that hears nothing goes on without a grant.

use std::collections::BTreeMap;

use stepwise_program::{Admission, MachineId};
use stepwise_protocol::{Epoch, WorkspaceId};

use crate::message::bytes_of;
use crate::{Offer, PeerMessage};

/// An offer is granted while less than this is on its way ahead of it. That covers a round trip through two full queues.
const WINDOW_BYTES: usize = 10 << 20;
/// At least so many transfers may be on their way, however large, since each sender's link has other work too.
const LEAST_SENDERS: usize = 4;
/// A transfer of which nothing has come for so many ticks holds up no other.
const IDLE_TICKS: u32 = 2;

struct Offered {
    peer: MachineId,
    /// Its bytes are those that have yet to come.
    offer: Offer,
    /// Once it is on its way, the ticks since any of it came.
    idle_ticks: Option<u32>,
}

/// The offers that one agent has had, in the order of their workspaces, epochs, deadlines and arrivals.
#[derive(Default)]
pub struct Grants {
    offers: BTreeMap<(WorkspaceId, Epoch, i128, u64), Offered>,
    count: u64,
    has_changed: bool,
}

impl Grants {
    /// Takes note of any message from a peer.
    pub fn hear(&mut self, peer: MachineId, message: &PeerMessage) {
        let (key, edge, bytes) = match message {
            &PeerMessage::Offer(offer @ Offer { key, departure, .. }) => {
                let place =
                    (key.workspace, key.epoch, departure.deadline.in_step(key.ticket.0, 0), self.count);
                let idle_ticks = (departure.admission != Admission::Granted).then_some(0);
                self.offers.insert(place, Offered { peer, offer, idle_ticks });
                (self.count, self.has_changed) = (self.count + 1, true);
                return;
            }
            _ if self.offers.is_empty() => return,
            PeerMessage::Transfer(transfer) => (transfer.key, transfer.edge, bytes_of(&transfer.tensors)),
            PeerMessage::Fragment(head, slices) => (head.key, head.edge, head.bytes(slices)),
            _ => return,
        };
        let is_it = |it: &Offered| (it.peer, it.offer.key, it.offer.edge) == (peer, key, edge);
        if let Some((&place, offered)) = self.offers.iter_mut().find(|(_, it)| is_it(it)) {
            offered.offer.bytes = offered.offer.bytes.saturating_sub(bytes);
            (offered.idle_ticks, self.has_changed) = (Some(0), true);
            if offered.offer.bytes == 0 {
                self.offers.remove(&place);
            }
        }
    }

    /// Forgets the transfers that have stopped coming. So every offer is granted in the end, and then forgotten.
    pub fn tick(&mut self) {
        self.offers.values_mut().flat_map(|it| &mut it.idle_ticks).for_each(|ticks| *ticks += 1);
        self.offers.retain(|_, it| it.idle_ticks.is_none_or(|ticks| ticks < IDLE_TICKS));
        self.has_changed = !self.offers.is_empty();
    }

    /// The grants to send now. Each workspace has a window of its own.
    pub fn take(&mut self) -> Vec<(MachineId, PeerMessage)> {
        let (mut grants, mut ahead) = (Vec::new(), BTreeMap::<WorkspaceId, usize>::new());
        if std::mem::take(&mut self.has_changed) {
            for Offered { peer, offer, idle_ticks } in self.offers.values_mut() {
                let ahead = ahead.entry(offer.key.workspace).or_default();
                if idle_ticks.is_none() && *ahead < WINDOW_BYTES {
                    *idle_ticks = Some(0);
                    grants.push((*peer, PeerMessage::Grant(offer.key, offer.edge)));
                }
                *ahead += offer.bytes.min(WINDOW_BYTES / LEAST_SENDERS);
            }
        }
        grants
    }
}

#[cfg(test)]
mod tests {
    use stepwise_program::{Deadline, Departure, EdgeId};
    use stepwise_protocol::step::Transfer;
    use stepwise_protocol::{StepKey, Ticket};
    use stepwise_tensor::{DType, Tensor};

    use super::*;

    const KEY: StepKey = StepKey { workspace: WorkspaceId(0), epoch: Epoch(1), ticket: Ticket(1) };
    /// As many of these as the least number of senders fill the window.
    const BYTES: usize = WINDOW_BYTES / LEAST_SENDERS;

    fn offer(grants: &mut Grants, peer: u32, key: StepKey, due: f32, admission: Admission) {
        let departure = Departure { deadline: Deadline::new(due, 0), admission };
        let offer = Offer { key, edge: EdgeId(peer), bytes: BYTES, departure, effort: 0 };
        grants.hear(MachineId(peer), &PeerMessage::Offer(offer));
    }

    fn arrive(grants: &mut Grants, peer: u32) {
        let tensors = vec![Tensor::scratch(DType::Bool, &[BYTES]).unwrap()];
        grants.hear(
            MachineId(peer),
            &PeerMessage::Transfer(Transfer { key: KEY, edge: EdgeId(peer), tensors }),
        );
    }

    fn granted(grants: &mut Grants) -> Vec<u32> {
        grants.take().into_iter().map(|(peer, _)| peer.0).collect()
    }

    #[test]
    fn a_late_and_urgent_offer_goes_at_once_and_holds_the_others_back() {
        let mut grants = Grants::default();
        (0..7).for_each(|peer| offer(&mut grants, peer, KEY, 0.9, Admission::Granted));
        assert_eq!(granted(&mut grants), [0, 1, 2, 3]);
        offer(&mut grants, 7, KEY, 0.5, Admission::Granted);
        assert_eq!(granted(&mut grants), [7]);
        arrive(&mut grants, 2);
        assert_eq!(granted(&mut grants), [0; 0]);
        arrive(&mut grants, 7);
        assert_eq!(granted(&mut grants), [4]);
    }

    #[test]
    fn senders_that_have_stopped_hold_nobody_up_for_long_and_are_forgotten() {
        let mut grants = Grants::default();
        (0..10).for_each(|peer| offer(&mut grants, peer, KEY, 0.9, Admission::Granted));
        let mut all = Vec::new();
        for _ in 0..3 * IDLE_TICKS {
            all.extend(granted(&mut grants));
            grants.tick();
        }
        assert!(all.into_iter().eq(0..10) && grants.offers.is_empty());
    }

    #[test]
    fn no_workspace_waits_behind_another() {
        let mut grants = Grants::default();
        (0..9).for_each(|peer| offer(&mut grants, peer, KEY, 0.1, Admission::Granted));
        offer(&mut grants, 9, StepKey { workspace: WorkspaceId(1), ..KEY }, 0.9, Admission::Granted);
        assert_eq!(granted(&mut grants), [0, 1, 2, 3, 9]);
    }
}
