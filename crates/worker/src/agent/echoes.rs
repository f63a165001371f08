//! Times round trips to other agents. They go the same way as transfers, through both agents' loops, so they show
//! the latency and the bandwidth that a step meets. A link whose echo stands out from the others gets every other request,
//! until it is clear whether it is slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::control::{Host, RoundTrip, SlowLink};
use stepwise_tensor::{DType, Tensor};
use stepwise_trace::lag::{RecentDelays, stands_out};

use crate::PeerMessage;
use crate::message::Stamp;

/// The size of the padding that some requests carry, to measure a link's bandwidth.
const PADDING_BYTES: usize = 512 << 10;
/// Padding holds up the steps behind it, so it goes with a few requests near the start of each so many.
const PADDING_EVERY: u64 = 3000;
const PADDED: [u64; 8] = [6, 10, 14, 18, 26, 38, 60, 100];
/// The most measured round trips that an agent holds until it next reports to the leader.
const MOST_UNREPORTED: usize = 64;

#[derive(Default)]
pub(super) struct Echoes {
    pub host: Host,
    sent: u64,
    /// The peers that have answered from another host. Bandwidth to the rest is only the agents' own speed.
    distant: BTreeSet<MachineId>,
    pub round_trips: Vec<RoundTrip>,
    /// Each peer's recent round trips, and when the last of them ended.
    links: BTreeMap<MachineId, (RecentDelays, i64)>,
    /// The peer whose echoes stand out.
    watched: Option<MachineId>,
    /// Whether the last request went to that peer out of turn.
    has_followed_up: bool,
}

impl Echoes {
    /// A request for the next peer in turn. Each machine starts at a place of its own: if all asked the same peer at
    /// once, one bad moment of that peer's, such as its first dialling, would outweigh all else that is known of it.
    pub fn request(
        &mut self,
        own: MachineId,
        peers: &BTreeSet<MachineId>,
        now: i64,
    ) -> Option<(MachineId, PeerMessage)> {
        self.links.retain(|peer, _| peers.contains(peer));
        self.watched.take_if(|peer| !peers.contains(peer));
        self.has_followed_up = !self.has_followed_up && self.watched.is_some();
        if let Some(peer) = self.watched.filter(|_| self.has_followed_up) {
            return Some((peer, PeerMessage::EchoRequest(Stamp { sent: now, bytes: 0 }, Vec::new())));
        }
        let turn = (self.sent + u64::from(own.0)).checked_rem(peers.len() as u64)?;
        let mut peer = *peers.iter().nth(turn as usize)?;
        self.sent += 1;
        let mut padding = Vec::new();
        if PADDED.contains(&(self.sent % PADDING_EVERY)) {
            self.distant.retain(|peer| peers.contains(peer));
            // Padding that all sent to one peer would show that peer's link shared among them.
            if let Some(&distant) = self.distant.range(peer..).chain(&self.distant).next() {
                peer = distant;
                padding.extend(Tensor::zeros(DType::F32, &[PADDING_BYTES / 4]));
            }
        }
        let stamp = Stamp { sent: now, bytes: (padding.len() * PADDING_BYTES) as u32 };
        Some((peer, PeerMessage::EchoRequest(stamp, padding)))
    }

    pub fn echoed(&mut self, peer: MachineId, host: u64, stamp: Stamp, now: i64) {
        if host != self.host.id {
            self.distant.insert(peer);
        }
        let Stamp { sent, bytes } = stamp;
        let Ok(nanos) = u64::try_from(now.saturating_sub(sent)) else { return };
        if self.round_trips.len() < MOST_UNREPORTED {
            self.round_trips.push(RoundTrip { peer, bytes, nanos });
        }
        // One stall must lengthen only one of them.
        if bytes == 0 && self.links.get(&peer).is_none_or(|&(_, ended_at)| ended_at <= sent) {
            self.time_link(peer, Duration::from_nanos(nanos), now);
        }
    }

    /// Whether only machines on this host have answered.
    pub fn share_a_host(&self) -> bool {
        !self.links.is_empty() && self.distant.is_empty()
    }

    /// Whether that host also has fewer cores than these `processes`.
    pub fn share_fewer_cores_than(&self, processes: usize) -> bool {
        self.share_a_host() && (1..processes).contains(&(self.host.cores as usize))
    }

    /// The watched link, once most of its echoes have stood out.
    pub fn slow_link(&self) -> Option<SlowLink> {
        let peer = self.watched?;
        let (trips, usual) = (&self.links[&peer].0, self.usual_trip(peer));
        let lag = trips.lag().filter(|&lag| stands_out(lag, usual))?;
        Some(SlowLink { peer, lag: lag - usual, is_never_prompt: stands_out(trips.shortest(), usual) })
    }

    fn time_link(&mut self, peer: MachineId, trip: Duration, now: i64) {
        let (trips, ended_at) = self.links.entry(peer).or_default();
        let before = trips.newest();
        trips.push(trip);
        *ended_at = now;
        let usual = self.usual_trip(peer);
        let is_worst = |other| stands_out(trip, self.links[&other].0.newest());
        if self.watched == Some(peer) {
            self.watched =
                Some(peer).filter(|_| stands_out(trip.max(before), usual) || self.slow_link().is_some());
        } else if stands_out(trip, usual) && self.watched.is_none_or(is_worst) {
            self.watched = Some(peer);
        }
    }

    /// The median of the newest round trips to all peers but one.
    fn usual_trip(&self, except: MachineId) -> Duration {
        let others = self.links.iter().filter(|(peer, _)| **peer != except);
        let mut trips: Vec<_> = others.map(|(_, (trips, _))| trips.newest()).collect();
        trips.sort_unstable();
        trips.get(trips.len() / 2).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What an agent with fifty peers reports after eight seconds, if a round trip takes so long by its peer and its turn.
    fn found(trip_ms: impl Fn(u32, i64) -> i64) -> Option<(u32, bool)> {
        const NANOS_A_MS: i64 = 1_000_000;
        let (mut echoes, peers) = (Echoes::default(), BTreeSet::from_iter((0..50).map(MachineId)));
        for turn in 0..80 {
            let now = turn * 100 * NANOS_A_MS;
            let Some((peer, PeerMessage::EchoRequest(stamp, _))) = echoes.request(MachineId(50), &peers, now)
            else {
                panic!("it has peers")
            };
            echoes.echoed(peer, 0, stamp, now + trip_ms(peer.0, turn) * NANOS_A_MS);
        }
        echoes.slow_link().map(|link| (link.peer.0, link.is_never_prompt))
    }

    #[test]
    fn a_link_is_slow_only_if_it_keeps_standing_out_from_the_others() {
        assert_eq!(found(|peer, _| if peer == 49 { 50 } else { 2 }), Some((49, true)));
        assert_eq!(found(|peer, turn| if peer == 7 && turn / 2 % 8 != 6 { 50 } else { 2 }), Some((7, false)));
        assert_eq!(found(|peer, turn| if peer == 7 && turn < 12 { 90 } else { 2 }), None);
        assert_eq!(found(|_, _| 50), None, "an agent that is busy finds every link late");
    }

    #[test]
    fn machines_that_start_together_ask_different_peers() {
        let peers = BTreeSet::from_iter((0..8).map(MachineId));
        let first = |own| Some(Echoes::default().request(MachineId(own), &peers, 0)?.0);
        assert_eq!(BTreeSet::from_iter((8..16).filter_map(first)), peers);
    }
}
