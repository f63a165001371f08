//! Lets the transfers of steps that are far ahead ride with other frames to the same machine.
//!
//! With owners, each machine sends ids to nearly every other, many steps before they are needed. A frame of its own would
//! cost a packet, a system call and a wake-up at both ends, while another frame goes the same way in every step. A transfer
//! waits only while enough earlier steps of its plan are running. None of those waits for it, so no timer is needed.

use std::collections::BTreeMap;

use stepwise_program::MachineId;
use stepwise_protocol::StepKey;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::Transfer;

/// The transfers that wait for a frame to each peer, each with the least lead at which it may wait.
#[derive(Default)]
pub(super) struct Piggyback(BTreeMap<MachineId, Vec<(Transfer, usize)>>);

impl Piggyback {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn hold(&mut self, peer: MachineId, transfer: Transfer, least_lead: usize) {
        Probe::TransferRode.hit();
        self.0.entry(peer).or_default().push((transfer, least_lead));
    }

    /// Takes all that waits for a frame to this peer.
    pub fn take(&mut self, peer: MachineId) -> impl Iterator<Item = Transfer> + use<> {
        self.0.remove(&peer).into_iter().flatten().map(|(transfer, _)| transfer)
    }

    /// The peers for which a transfer can wait no longer, given how many earlier steps are running before each.
    pub fn overdue_peers(&self, lead_of: impl Fn(StepKey) -> usize) -> Vec<MachineId> {
        let is_overdue = |(transfer, least_lead): &(Transfer, usize)| lead_of(transfer.key) < *least_lead;
        self.0.iter().filter(|(_, held)| held.iter().any(is_overdue)).map(|(&peer, _)| peer).collect()
    }

    pub fn keep_only(&mut self, is_current: impl Fn(StepKey) -> bool) {
        self.0.retain(|_, held| {
            held.retain(|(transfer, _)| is_current(transfer.key));
            !held.is_empty()
        });
    }
}
