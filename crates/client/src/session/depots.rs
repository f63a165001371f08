//! A session's links to agents' depots, and which depots it reaches only by way of the leader.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_protocol::parcel::DepotRequest;

use super::{LinkId, Output};

/// The links to masters count up from 1, and never get here.
const FIRST_LINK: u64 = 1 << 63;
/// A depot that has owed an answer for this long is taken to be out of reach.
const DEPOT_SILENCE: Duration = Duration::from_secs(3);
/// How soon a depot that was out of reach is tried again. Its parcels go by way of the leader until it answers.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// A link to a depot is closed once it has had no parcel for this long.
const IDLE: Duration = Duration::from_secs(20);
/// The most links that a session has to one depot. Each can keep a thread busy at either end.
const LINKS_A_DEPOT: usize = 4;
/// A session that has this many links to depots opens a second one to any only in place of one that is idle.
const ENOUGH_LINKS: usize = 8;
/// A link counts as idle for that once it has had no parcel for this long.
const SPARE_AFTER: Duration = Duration::from_millis(200);

#[derive(Debug)]
struct Link {
    address: String,
    /// How many parcels go over it, and how many requests it has yet to answer.
    parcels: usize,
    awaited: usize,
    /// When it last answered, or began to owe an answer.
    heard_at: Duration,
    has_answered: bool,
}

#[derive(Debug, Default)]
pub(super) struct Depots {
    links: BTreeMap<LinkId, Link>,
    opened: u64,
    /// The addresses that are out of reach, and when to try each again.
    unreachable: BTreeMap<String, Duration>,
    has_reached_any: bool,
}

pub(super) fn is_to_depot(link: LinkId) -> bool {
    link.0 >= FIRST_LINK
}

impl Depots {
    /// Chooses the link for one more parcel, or none if that must go by way of the leader.
    pub fn assign(
        &mut self,
        now: Duration,
        address: &str,
        is_large: bool,
        out: &mut VecDeque<Output>,
    ) -> Option<LinkId> {
        let own = || self.links.iter().filter(|(_, link)| link.address == address);
        let idlest = own().min_by_key(|(_, link)| (!link.has_answered, link.parcels)).map(|(&id, _)| id);
        let wants_another = is_large
            && own().all(|(_, link)| link.has_answered && link.parcels > 0)
            && own().count() < LINKS_A_DEPOT;
        if !self.has_reached_any && !self.unreachable.is_empty() {
            // A firewall is the likely cause, and each further depot would cost another wait.
            self.unreachable.entry(address.into()).or_insert(now);
        }
        if let Some(&retry_at) = self.unreachable.get(address) {
            if idlest.is_none() && now >= retry_at {
                self.open(now, address, out);
            }
            return None;
        }
        let id = idlest.unwrap_or_else(|| self.open(now, address, out));
        if idlest.is_some() && wants_another && self.make_room(now, out) {
            self.open(now, address, out);
        }
        self.link(id).parcels += 1;
        Some(id)
    }

    /// Notes that a parcel no longer goes over a link.
    pub fn release(&mut self, id: LinkId) {
        self.links.entry(id).and_modify(|link| link.parcels -= 1);
    }

    pub fn ask(&mut self, now: Duration, id: LinkId, request: DepotRequest, out: &mut VecDeque<Output>) {
        let link = self.link(id);
        if link.awaited == 0 {
            link.heard_at = now;
        }
        link.awaited += 1;
        out.push_back(Output::AskDepot(id, request));
    }

    /// False if the link has been closed.
    pub fn note_answer(&mut self, now: Duration, id: LinkId) -> bool {
        let Some(link) = self.links.get_mut(&id) else { return false };
        (link.heard_at, link.awaited, link.has_answered) = (now, link.awaited.saturating_sub(1), true);
        self.unreachable.remove(&link.address);
        self.has_reached_any = true;
        true
    }

    /// Closes a link that has failed, and gives when it was last heard, if it owed an answer.
    pub fn give_up(&mut self, now: Duration, id: LinkId, out: &mut VecDeque<Output>) -> Option<Duration> {
        let link = self.links.remove(&id)?;
        out.push_back(Output::Close(id));
        self.unreachable.insert(link.address, now + RETRY_AFTER);
        (link.awaited > 0).then_some(link.heard_at)
    }

    /// Closes the links that are idle, and gives those that have been silent for too long.
    pub fn tick(&mut self, now: Duration, out: &mut VecDeque<Output>) -> Vec<LinkId> {
        let is_idle = |_: &LinkId, link: &mut Link| link.parcels == 0 && now >= link.heard_at + IDLE;
        out.extend(self.links.extract_if(.., is_idle).map(|(id, _)| Output::Close(id)));
        let silent = self.links.iter().filter(|(_, it)| it.awaited > 0 && now >= it.heard_at + DEPOT_SILENCE);
        silent.map(|(&id, _)| id).collect()
    }

    pub fn close_all(&mut self, out: &mut VecDeque<Output>) {
        out.extend(std::mem::take(&mut self.links).into_keys().map(Output::Close));
    }

    /// Says whether a depot may have a further link. If need be, it closes an idle one that is not its depot's only one.
    fn make_room(&mut self, now: Duration, out: &mut VecDeque<Output>) -> bool {
        if self.links.len() < ENOUGH_LINKS {
            return true;
        }
        let mut addresses = BTreeSet::new();
        let spare = self.links.iter().find(|(_, it)| {
            !addresses.insert(&it.address) && it.parcels == 0 && now >= it.heard_at + SPARE_AFTER
        });
        let Some((&id, _)) = spare else { return false };
        self.links.remove(&id);
        out.push_back(Output::Close(id));
        true
    }

    fn open(&mut self, now: Duration, address: &str, out: &mut VecDeque<Output>) -> LinkId {
        let id = LinkId(FIRST_LINK + self.opened);
        self.opened += 1;
        let link =
            Link { address: address.into(), parcels: 0, awaited: 0, heard_at: now, has_answered: false };
        self.links.insert(id, link);
        out.push_back(Output::ConnectToDepot(id, address.into()));
        self.ask(now, id, DepotRequest::Ping, out);
        id
    }

    fn link(&mut self, id: LinkId) -> &mut Link {
        self.links.get_mut(&id).expect("no parcel stays on a link that is closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_links_to_other_depots_make_way_for_a_busy_ones() {
        let (mut depots, mut out) = (Depots::default(), VecDeque::new());
        for (second, address) in (0..).zip(["a", "b", "c", "a"]) {
            let now = Duration::from_secs(second);
            let mut assign = |_| {
                let link = depots.assign(now, address, true, &mut out).unwrap();
                for output in out.drain(..) {
                    if let Output::AskDepot(id, _) = output {
                        depots.note_answer(now, id);
                    }
                }
                link
            };
            let used = Vec::from_iter((0..8).map(&mut assign));
            assert_eq!(BTreeSet::from_iter(&used).len(), LINKS_A_DEPOT, "{address}");
            used.into_iter().for_each(|link| depots.release(link));
            assert!(depots.links.len() <= ENOUGH_LINKS + 1);
        }
    }
}
