//! Times round trips to other agents. They go the same way as transfers, through both agents' loops, so they show
//! the latency and the bandwidth that a step meets.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stepwise_program::MachineId;
use stepwise_protocol::control::{Host, RoundTrip};
use stepwise_tensor::{DType, Tensor};

use crate::PeerMessage;

/// The size of the padding that some requests carry, to measure a link's bandwidth.
const PADDING_BYTES: usize = 512 << 10;
/// Padding holds up the steps behind it, so it goes with a few requests near the start of each so many.
const PADDING_EVERY: u64 = 3000;
const PADDED: [u64; 8] = [6, 10, 14, 18, 26, 38, 60, 100];
/// The most measured round trips that an agent holds until it next reports to the leader.
const MOST_UNREPORTED: usize = 64;

/// Says when a request for an echo left, by its sender's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    sent: i64,
    bytes: u32,
}

#[derive(Default)]
pub(super) struct Echoes {
    pub host: Host,
    sent: u64,
    /// The peers that have answered from another host. Bandwidth to the rest is only the agents' own speed.
    distant: BTreeSet<MachineId>,
    pub round_trips: Vec<RoundTrip>,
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
        if let Ok(nanos) = u64::try_from(now.saturating_sub(sent))
            && self.round_trips.len() < MOST_UNREPORTED
        {
            self.round_trips.push(RoundTrip { peer, bytes, nanos });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_that_start_together_ask_different_peers() {
        let peers = BTreeSet::from_iter((0..8).map(MachineId));
        let first = |own| Some(Echoes::default().request(MachineId(own), &peers, 0)?.0);
        assert_eq!(BTreeSet::from_iter((8..16).filter_map(first)), peers);
    }
}
