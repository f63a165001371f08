//! Lets the transfers of steps that are far ahead ride with other frames to the same machine.
//!
//! With owners, each machine sends ids to nearly every other, many steps before they are needed. A frame of its own would
//! cost a system call and a wake-up at both ends, while a frame on the chain goes the same way in every step.

use std::collections::BTreeMap;

use stepwise_program::{MachineId, REACH};
use stepwise_protocol::StepKey;
use stepwise_protocol::step::Transfer;

/// A step is far ahead while this many earlier ones of its plan are running. That leaves its ids time for the hops that they
/// must make before the step [`REACH`] before it previews them. No earlier step waits for it, so no timer is needed.
pub(super) const FAR_AHEAD: usize = 2 * REACH + 2;

/// The transfers that wait for a frame to each peer.
#[derive(Default)]
pub(super) struct Piggyback(BTreeMap<MachineId, Vec<Transfer>>);

impl Piggyback {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn hold(&mut self, peer: MachineId, transfer: Transfer) {
        self.0.entry(peer).or_default().push(transfer);
    }

    /// Takes all that waits for a frame to this peer.
    pub fn take(&mut self, peer: MachineId) -> Vec<Transfer> {
        self.0.remove(&peer).unwrap_or_default()
    }

    /// The peers for which a transfer waits that `is_due`.
    pub fn peers_with(&self, is_due: impl Fn(StepKey) -> bool) -> Vec<MachineId> {
        let due = self.0.iter().filter(|(_, held)| held.iter().any(|transfer| is_due(transfer.key)));
        due.map(|(&peer, _)| peer).collect()
    }

    pub fn keep_only(&mut self, is_current: impl Fn(StepKey) -> bool) {
        self.0.retain(|_, held| {
            held.retain(|transfer| is_current(transfer.key));
            !held.is_empty()
        });
    }
}
