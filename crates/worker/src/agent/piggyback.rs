//! Lets the transfers of steps that are far ahead ride with others to the same machine or task.
//!
//! Each machine sends ids to many others, and to its own tasks, many steps before they are needed. A frame of its own would
//! cost a packet, a system call and a wake-up at both ends, while another frame goes the same way in every step. A transfer
//! waits only while enough of the steps that its own must follow are running. None of those waits for it, so no timer is needed.

use std::collections::BTreeMap;

use stepwise_program::Place;
use stepwise_protocol::StepKey;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::Transfer;

/// The transfers that wait for another to each place, each with the least lead at which it may wait.
#[derive(Default)]
pub(super) struct Piggyback(BTreeMap<Place, Vec<(Transfer, usize)>>);

impl Piggyback {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn hold(&mut self, place: Place, transfer: Transfer, least_lead: usize) {
        Probe::TransferRode.hit();
        self.0.entry(place).or_default().push((transfer, least_lead));
    }

    /// Takes all that waits for another to this place.
    pub fn take(&mut self, place: Place) -> impl Iterator<Item = Transfer> + use<> {
        self.0.remove(&place).into_iter().flatten().map(|(transfer, _)| transfer)
    }

    /// The places for which a transfer can wait no longer, given whether its step has so many earlier ones running.
    pub fn overdue_places(&self, has_lead: impl Fn(&Transfer, usize) -> bool) -> Vec<Place> {
        let is_overdue = |(transfer, least_lead): &(Transfer, usize)| !has_lead(transfer, *least_lead);
        self.0.iter().filter(|(_, held)| held.iter().any(is_overdue)).map(|(&place, _)| place).collect()
    }

    pub fn keep_only(&mut self, is_current: impl Fn(StepKey) -> bool) {
        self.0.retain(|_, held| {
            held.retain(|(transfer, _)| is_current(transfer.key));
            !held.is_empty()
        });
    }
}
