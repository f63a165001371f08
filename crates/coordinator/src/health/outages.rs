//! Counts each machine's recent outages, to find the machines and the links that flap.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_program::MachineId;

/// How long an outage counts towards its machine's or link's flapping.
const REMEMBERED_FOR: Duration = Duration::from_secs(300);
/// The reports of one outage all come within this long.
const ONE_OUTAGE: Duration = Duration::from_secs(1);
/// The two ends of a link that has stalled hear each other again within this long, whatever TCP's backoff.
const ONE_STALL: Duration = Duration::from_secs(2);
/// How many of a machine's earlier outages are kept when it has another.
const MOST_KEPT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Extent {
    Machine,
    /// Its link to this peer.
    Link(MachineId),
    /// Several of its links at once, while it went on running.
    Links,
}

#[derive(Debug, Default)]
pub struct Outages {
    /// When each began, and what failed.
    by_machine: BTreeMap<MachineId, Vec<(Duration, Extent)>>,
    /// Each machine's latest report of silent peers, and when it came.
    stalls: BTreeMap<MachineId, (Duration, Vec<MachineId>)>,
}

impl Outages {
    /// Notes that a machine has stalled or lost its connection. That also explains why its links have just failed.
    pub fn note_machine(&mut self, machine: MachineId, now: Duration) {
        for outages in self.by_machine.values_mut() {
            outages.retain(|&(at, extent)| extent != Extent::Link(machine) || now - at > ONE_OUTAGE);
        }
        self.note(machine, Extent::Machine, now);
    }

    /// Counts the failure of a link against one of its ends, unless the other end's own outage explains it.
    pub fn note_link(&mut self, machine: MachineId, peer: MachineId, now: Duration) {
        let last = self.by_machine.get(&peer).and_then(|outages| outages.last());
        if last.is_none_or(|&(at, extent)| matches!(extent, Extent::Link(_)) || now - at > ONE_OUTAGE) {
            self.note(machine, Extent::Link(peer), now);
        }
    }

    /// Takes in the peers that a machine has missed for a while, and returns those whose link to it was at fault.
    ///
    /// An agent that was busy or paused misses nobody, so only a silence that both ends report is the network's. If one end has
    /// missed more peers than the other, the outage was that machine's.
    pub fn note_stalls(&mut self, machine: MachineId, peers: &[MachineId], now: Duration) -> Vec<MachineId> {
        let mut links = Vec::new();
        for &peer in peers {
            let theirs = self
                .stalls
                .get(&peer)
                .filter(|(at, missed)| now - *at <= ONE_STALL && missed.contains(&machine));
            let order = theirs.map(|(_, missed)| peers.len().cmp(&missed.len()));
            match order {
                Some(Ordering::Equal) => links.push(peer),
                Some(Ordering::Greater) => self.note(machine, Extent::Links, now),
                Some(Ordering::Less) => self.note(peer, Extent::Links, now),
                None => {}
            }
        }
        self.stalls.insert(machine, (now, peers.to_vec()));
        links
    }

    /// The links that have failed at least so many times, each with its lower end first.
    pub fn links_with(&self, failures: u32) -> BTreeSet<(MachineId, MachineId)> {
        let mut links = BTreeSet::new();
        for (&machine, outages) in self.by_machine.iter().filter(|(_, it)| it.len() >= failures as usize) {
            let peers = || {
                outages
                    .iter()
                    .filter_map(|&(_, it)| if let Extent::Link(peer) = it { Some(peer) } else { None })
            };
            let often =
                peers().filter(|&peer| peers().filter(|&other| other == peer).count() >= failures as usize);
            links.extend(often.map(|peer| (machine.min(peer), machine.max(peer))));
        }
        links
    }

    pub fn count(&self, machine: MachineId) -> u32 {
        self.by_machine.get(&machine).map_or(0, |outages| outages.len() as u32)
    }

    /// How often a machine's links have failed, apart from those that are `avoided` and the one to `except`.
    pub fn count_on_links(
        &self,
        machine: MachineId,
        avoided: &[(MachineId, MachineId)],
        except: Option<MachineId>,
    ) -> u32 {
        let counts = |(_, extent): &&(Duration, Extent)| match *extent {
            Extent::Machine => false,
            Extent::Link(peer) => {
                Some(peer) != except && !avoided.contains(&(machine.min(peer), machine.max(peer)))
            }
            Extent::Links => true,
        };
        self.by_machine.get(&machine).map_or(0, |outages| outages.iter().filter(counts).count() as u32)
    }

    /// The machines that have had any.
    pub fn machines(&self) -> impl Iterator<Item = MachineId> {
        self.by_machine.keys().copied()
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.stalls.retain(|_, (at, _)| now - *at <= ONE_STALL);
        self.by_machine.retain(|_, outages| {
            outages.retain(|&(at, _)| now - at < REMEMBERED_FOR);
            !outages.is_empty()
        });
    }

    fn note(&mut self, machine: MachineId, extent: Extent, now: Duration) {
        let outages = self.by_machine.entry(machine).or_default();
        match outages.last_mut().filter(|(at, _)| now - *at <= ONE_OUTAGE) {
            // Its ping may have been held up too, but only a machine that was running can have missed its peers.
            Some((_, known)) if extent == Extent::Links => *known = extent,
            Some(_) => {}
            None => {
                outages.drain(..outages.len().saturating_sub(MOST_KEPT));
                outages.push((now, extent));
            }
        }
    }
}
