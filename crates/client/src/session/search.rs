//! Looking for the leader, by asking every master at once so that a frozen one delays nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_protocol::StoreId;
use stepwise_protocol::client::{ClusterIdentity, Request};

use super::{LinkId, Output, PING};

/// How long a master may take to say whether it leads.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(4);
/// The gap between two questions to one master.
const REST: Duration = Duration::from_millis(100);
/// Redirects add addresses, so there has to be a bound.
const MAX_ADDRESSES: usize = 64;

#[derive(Debug, Default)]
struct Master {
    inquiry: Option<LinkId>,
    /// When the inquiry is given up, or when the next may start.
    due: Duration,
    refuses: bool,
}

/// Every address that might be the leader's.
#[derive(Debug)]
pub(super) struct Search {
    masters: BTreeMap<String, Master>,
    links: u64,
    /// The masters that a leader last listed. Any other address was given by the user, or in a redirect.
    listed: Vec<String>,
    /// The store of the cluster that was last joined.
    store: Option<StoreId>,
}

impl Search {
    pub(super) fn new(addresses: Vec<String>) -> Self {
        Self {
            masters: addresses.into_iter().map(|address| (address, Master::default())).collect(),
            links: 0,
            listed: Vec::new(),
            store: None,
        }
    }

    pub(super) fn learn(&mut self, address: String) {
        if self.masters.len() < MAX_ADDRESSES {
            self.masters.entry(address).or_default();
        }
    }

    /// Takes a leader's list of all the masters, and forgets those that have left it.
    pub(super) fn learn_all(&mut self, masters: Vec<String>, out: &mut VecDeque<Output>) {
        if masters.is_empty() {
            return;
        }
        for gone in self.listed.iter().filter(|address| !masters.contains(address)) {
            out.extend(self.masters.remove(gone).and_then(|master| master.inquiry).map(Output::Close));
        }
        masters.iter().for_each(|address| self.learn(address.clone()));
        self.listed = masters;
    }

    /// Takes the cluster that has answered an inquiry as the one to use, unless it is a stranger.
    ///
    /// Rule: a cluster is known by its store, and never by one address. Another takes its place only by having most of its addresses.
    pub(super) fn accepts(
        &mut self,
        inquiry: LinkId,
        cluster: ClusterIdentity,
        out: &mut VecDeque<Output>,
    ) -> bool {
        let shared = self.listed.iter().filter(|address| cluster.masters.contains(address)).count();
        let is_accepted = self.masters.values().any(|master| master.inquiry == Some(inquiry))
            && (self.store.is_none() || self.store == cluster.store || 2 * shared > self.listed.len());
        if is_accepted {
            self.store = cluster.store.or(self.store);
            self.learn_all(cluster.masters, out);
        }
        is_accepted
    }

    /// Asks each master that is due, except the one at `skip`.
    pub(super) fn poll(&mut self, now: Duration, skip: Option<&str>, out: &mut VecDeque<Output>) {
        for (address, master) in &mut self.masters {
            if now < master.due || skip == Some(address) {
                continue;
            }
            out.extend(master.inquiry.map(Output::Close));
            self.links += 1;
            let link = LinkId(self.links);
            (master.inquiry, master.due) = (Some(link), now + INQUIRY_TIMEOUT);
            out.extend([Output::Connect(link, address.clone()), Output::Send(link, PING, Request::Ping)]);
        }
    }

    /// Ends an inquiry without closing it, and gives its master's address. `None` if `link` is no inquiry.
    pub(super) fn conclude(&mut self, now: Duration, link: LinkId, refuses: bool) -> Option<String> {
        let (address, master) = self.masters.iter_mut().find(|(_, master)| master.inquiry == Some(link))?;
        *master = Master { inquiry: None, due: now + REST, refuses };
        Some(address.clone())
    }

    pub(super) fn stop(&mut self, out: &mut VecDeque<Output>) {
        for master in self.masters.values_mut().filter(|master| master.inquiry.is_some()) {
            out.extend(std::mem::take(master).inquiry.map(Output::Close));
        }
    }

    /// Whether every master has turned this client away for good.
    pub(super) fn is_hopeless(&self) -> bool {
        self.masters.values().all(|master| master.refuses)
    }

    pub(super) fn addresses(&self) -> String {
        self.masters.keys().map(String::as_str).collect::<Vec<_>>().join(", ")
    }
}
