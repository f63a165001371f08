//! Asking every master that can be found how it stands.

use std::collections::BTreeSet;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stepwise_transport::Security;

use crate::rpc::{Link, PeerStatus, Reply, Request, Running};

/// The answers, which were given at different times and may be out of date already.
#[derive(Debug, Default)]
pub(crate) struct Discovery {
    /// One for each master that answered, in order of address.
    pub peer_statuses: Vec<PeerStatus>,
    /// Every other address that was tried, and why it gave no answer.
    pub silent: Vec<(String, crate::Error)>,
}

/// When a discovery may stop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Until {
    AllAnswer,
    LeaderAnswers,
}

impl Discovery {
    /// Asks at `addresses`, and wherever the answers say that there are masters. `own` needs no asking.
    pub async fn take(
        own: Option<PeerStatus>,
        addresses: &[String],
        security: &Security,
        until: Until,
    ) -> Self {
        let mut discovery = Self { peer_statuses: own.into_iter().collect(), silent: Vec::new() };
        let mut asked: BTreeSet<_> = discovery.peer_statuses.iter().map(|own| own.address.clone()).collect();
        let mut pending = FuturesUnordered::new();
        while until == Until::AllAnswer || discovery.leader().is_none() {
            let known = addresses
                .iter()
                .cloned()
                .chain(discovery.peer_statuses.iter().flat_map(PeerStatus::member_slots));
            pending.extend(known.filter(|address| asked.insert(address.clone())).map(|address| async move {
                (Link::new(&address, security).call(Request::PeerStatus).await, address)
            }));
            match pending.next().await {
                Some((Ok(Reply::PeerStatus(peer_status)), _)) => discovery.peer_statuses.push(peer_status),
                Some((other, address)) => {
                    let error = other.err().unwrap_or_else(|| crate::Error::refused("it made no sense"));
                    discovery.silent.push((address, error));
                }
                None => break,
            }
        }
        // One master may answer under two names.
        discovery.peer_statuses.sort_by(|a, b| a.address.cmp(&b.address));
        discovery.peer_statuses.dedup_by(|a, b| a.address == b.address);
        discovery
    }

    /// A master that says that it leads a quorum.
    pub fn leader(&self) -> Option<(&PeerStatus, &Running)> {
        self.peer_statuses
            .iter()
            .find_map(|peer_status| Some((peer_status, peer_status.running().filter(|run| run.leads)?)))
    }

    /// The masters that have answered only that they are of a release which this one cannot talk to. They may be a working cluster.
    pub fn of_other_releases(&self) -> impl Iterator<Item = &(String, crate::Error)> {
        self.silent.iter().filter(|(_, error)| {
            matches!(error, crate::Error::Transport(stepwise_transport::Error::Version(_)))
        })
    }

    pub fn at(&self, address: &str) -> Option<&PeerStatus> {
        self.peer_statuses.iter().find(|peer_status| peer_status.address == address)
    }
}
