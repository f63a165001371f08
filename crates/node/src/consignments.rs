//! Whose each parcel in an agent's [`Depot`] is.
//!
//! Rule: a user fills and collects only the parcels that the leader has consigned to them.

use std::collections::HashMap;

use stepwise_protocol::parcel::ParcelId;
use stepwise_transport::Peer;
use stepwise_worker::Depot;
use tokio::sync::watch;

/// A clone is the same list. Under a leader of protocol 12 or less there is none, and only its id guards a parcel.
#[derive(Clone)]
pub(super) struct Consignments(watch::Sender<Option<HashMap<ParcelId, String>>>);

impl Default for Consignments {
    fn default() -> Self {
        Self(watch::Sender::new(Some(HashMap::new())))
    }
}

impl Consignments {
    /// Begins again under a new leader, which may or may not consign parcels.
    pub fn reset(&self, is_kept: bool) {
        self.0.send_replace(is_kept.then(HashMap::new));
    }

    pub fn consign(&self, id: ParcelId, user: String) {
        self.0.send_modify(|users| drop(users.as_mut().map(|it| it.insert(id, user))));
    }

    /// Follows the parcel's removal from the depot.
    pub fn forget(&self, id: ParcelId) {
        self.0.send_modify(|users| drop(users.as_mut().map(|it| it.remove(&id))));
    }

    /// Waits until it is known, since a client may get here before the leader's word does.
    pub async fn admits(&self, peer: &Peer, id: ParcelId, depot: &Depot) -> bool {
        let Peer::User(name) = peer else { return true };
        let mut changes = self.0.subscribe();
        let known =
            changes.wait_for(|users| users.as_ref().is_none_or(|it| it.contains_key(&id)) || !depot.has(id));
        known.await.is_ok_and(|users| users.as_ref().is_none_or(|it| it.get(&id) == Some(name)))
    }
}
