//! Which connections are served, when there are too many.
//!
//! A newcomer is always served, and its caller's oldest connection makes room. So idle connections keep out nobody, and a
//! caller with credentials can push out only its own.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use stepwise_transport::Peer;
use tokio::task::AbortHandle;

/// The most web connections that are kept for each user.
const FOR_A_MEMBER: usize = 64;
/// The most web connections that are kept for all callers without credentials together.
const FOR_STRANGERS: usize = 512;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Caller {
    Node,
    User(String),
    Stranger(IpAddr),
}

/// Each caller's connections, oldest first.
#[derive(Default)]
pub struct Slots(HashMap<Caller, VecDeque<AbortHandle>>);

impl Slots {
    pub fn admit(&mut self, peer: Option<Peer>, from: IpAddr, connection: AbortHandle) {
        self.0.retain(|_, connections| {
            connections.retain(|connection| !connection.is_finished());
            !connections.is_empty()
        });
        let caller = match peer {
            Some(Peer::Node) => Caller::Node,
            Some(Peer::User(name)) => Caller::User(name),
            None => Caller::Stranger(from),
        };
        let strangers = || self.0.iter().filter(|(caller, _)| matches!(caller, Caller::Stranger(_)));
        let crowded = if matches!(caller, Caller::Stranger(_)) {
            let is_full =
                strangers().map(|(_, connections)| connections.len()).sum::<usize>() >= FOR_STRANGERS;
            strangers()
                .max_by_key(|(_, connections)| connections.len())
                .filter(|_| is_full)
                .map(|(it, _)| it.clone())
        } else {
            self.0
                .get(&caller)
                .filter(|connections| connections.len() >= FOR_A_MEMBER)
                .map(|_| caller.clone())
        };
        if let Some(oldest) = crowded.and_then(|caller| self.0.get_mut(&caller)?.pop_front()) {
            oldest.abort();
        }
        self.0.entry(caller).or_default().push_back(connection);
    }
}
