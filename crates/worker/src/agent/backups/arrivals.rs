//! Which hosts have sent each of a step's transfers, and whether they sent the same.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;

use stepwise_program::{EdgeId, MachineId, Program};
use stepwise_protocol::coverage::Probe;
use stepwise_tensor::Tensor;
use twox_hash::XxHash3_64;

use super::hosts::Hosts;
use crate::agent::fan_ins::fan_in_of_each;

/// The share of a fan-in that must have come before the rest can be late.
const QUORUM: f64 = 0.7;

/// The receives of one program that other parts fill. It is empty if none of those parts has a backup.
#[derive(Default)]
pub(super) struct Inlets {
    /// For each receive, the part that sends it and its fan-in, if that has any part with a backup.
    receives: Vec<Option<(MachineId, u32)>>,
    fan_ins: Vec<FanIn>,
    /// The parts with backups that send to it, ascending.
    pub parts: Vec<MachineId>,
    /// How many parts send to its fan-ins, with backups or without.
    pub senders: usize,
}

/// Receives that one instruction gathers, and that should therefore come at about the same time.
struct FanIn {
    /// Those from parts that have backups.
    backed: Vec<EdgeId>,
    size: u32,
    quorum: u32,
    /// Whether its senders are posts that themselves wait for other posts, or for only some of the replicas.
    is_relayed: bool,
}

impl Inlets {
    pub fn new(program: &Program, (own, senders): (MachineId, &[MachineId]), hosts: &Hosts) -> Self {
        assert_eq!(senders.len(), program.receives() as usize, "each receive has a sender");
        let is_backed = |edge: &EdgeId| !hosts.of(senders[edge.index()]).is_empty();
        let remote =
            Vec::from_iter((0..program.receives()).map(EdgeId).filter(|it| senders[it.index()] != own));
        if !remote.iter().any(is_backed) {
            return Self::default();
        }
        let (fan_ins, mut groups) =
            (fan_in_of_each(program, (own, senders)), BTreeMap::<_, Vec<EdgeId>>::new());
        remote.iter().for_each(|&edge| groups.entry(fan_ins[edge.index()]).or_default().push(edge));
        let mut inlets = Self { receives: vec![None; senders.len()], ..Self::default() };
        for group in groups.into_values().filter(|group| group.iter().any(is_backed)) {
            let number = inlets.fan_ins.len() as u32;
            group.iter().for_each(|it| inlets.receives[it.index()] = Some((senders[it.index()], number)));
            let quorum = ((group.len() as f64 * QUORUM) as u32).max(1);
            let is_relayed = senders[group[0].index()].is_post() && 2 * group.len() < hosts.posts;
            let (size, backed) = (group.len() as u32, group.into_iter().filter(is_backed).collect());
            inlets.fan_ins.push(FanIn { backed, size, quorum, is_relayed });
        }
        inlets.parts = remote.into_iter().filter(is_backed).map(|edge| senders[edge.index()]).collect();
        inlets.parts.sort_unstable();
        inlets.parts.dedup();
        inlets.senders = BTreeSet::from_iter(inlets.receives.iter().flatten().map(|(part, _)| part)).len();
        inlets
    }

    pub fn is_relayed(&self, fan_in: u32) -> bool {
        self.fan_ins[fan_in as usize].is_relayed
    }

    fn part_of(&self, edge: EdgeId) -> MachineId {
        self.receives[edge.index()].expect("it is in a fan-in").0
    }
}

/// What has come to one program in one step.
pub(super) struct Arrivals {
    receives: Box<[Arrival]>,
    fan_ins: Box<[Gathered]>,
    /// How many receives from parts with backups are unfilled.
    lacking: usize,
}

#[derive(Clone, Copy, Default)]
struct Arrival {
    /// The host that was first, and the digest of what it sent.
    first: Option<(MachineId, u64)>,
    has_own_machine_sent: bool,
    /// Whether its fan-in's deadline passed while it was unfilled.
    is_overdue: bool,
}

#[derive(Clone, Copy)]
struct Gathered {
    filled: u32,
    /// When it reached its quorum.
    since: i64,
    /// How many parts with backups have yet to send it from their own machines.
    awaited: u32,
}

/// What an arrival means.
#[derive(Default)]
pub(super) struct News {
    /// The fan-in that has just reached its quorum, and still awaits some machines.
    pub opened: Option<u32>,
    /// The fan-in that has just been filled without waiting for a backup, and how long after its quorum.
    pub spread: Option<(u32, i64)>,
    /// The fan-in that awaits none any more.
    pub closed: Option<u32>,
    /// Whether the program has just got the last of what parts with backups send it.
    pub is_last: bool,
    /// The part, if a guest has just filled the receive.
    pub replaced: Option<MachineId>,
    /// The part, if the receive was overdue and has just been filled.
    pub relieved: Option<MachineId>,
    /// The part, and the host that sent other bits before.
    pub disagrees: Option<(MachineId, MachineId)>,
}

/// A receive from a part with backups.
#[derive(Clone, Copy)]
pub(super) struct Status {
    pub part: MachineId,
    pub first: Option<MachineId>,
}

impl Arrivals {
    pub fn new(inlets: &Inlets) -> Self {
        let gathered = |fan_in: &FanIn| Gathered { filled: 0, since: 0, awaited: fan_in.backed.len() as u32 };
        Self {
            receives: vec![Arrival::default(); inlets.receives.len()].into(),
            fan_ins: inlets.fan_ins.iter().map(gathered).collect(),
            lacking: inlets.fan_ins.iter().map(|fan_in| fan_in.backed.len()).sum(),
        }
    }

    pub fn lacks_any(&self) -> bool {
        self.lacking > 0
    }

    /// The receiver makes the digest, since the tensors are then in its cache and only the last of a fan-in is on the chain.
    pub fn note(
        &mut self,
        (inlets, hosts): (&Inlets, &Hosts),
        from: MachineId,
        edge: EdgeId,
        tensors: &[Tensor],
        now: i64,
    ) -> News {
        let mut news = News::default();
        let Some(&Some((part, number))) = inlets.receives.get(edge.index()) else { return news };
        assert!(hosts.machines_of(part).any(|host| host == from), "only a part's hosts send for it");
        let (arrival, gathered) = (&mut self.receives[edge.index()], &mut self.fan_ins[number as usize]);
        let is_backed = !hosts.of(part).is_empty();
        let digest = if is_backed { digest(tensors) } else { 0 };
        if is_backed && from == part.home() && !std::mem::replace(&mut arrival.has_own_machine_sent, true) {
            gathered.awaited -= 1;
            news.closed = (gathered.awaited == 0).then_some(number);
        }
        if let Some((first, first_digest)) = arrival.first {
            Probe::DigestsCompared.hit();
            news.disagrees = (digest != first_digest).then_some((part, first));
            return news;
        }
        Probe::BackupCameFirst.hit_if(from != part.home());
        news.replaced = (from != part).then_some(part);
        arrival.first = Some((from, digest));
        news.relieved = arrival.is_overdue.then_some(part);
        gathered.filled += 1;
        let has_quorum = gathered.filled == inlets.fan_ins[number as usize].quorum;
        gathered.since = if has_quorum { now } else { gathered.since };
        news.spread = (gathered.filled == inlets.fan_ins[number as usize].size && gathered.awaited == 0)
            .then(|| (number, now - gathered.since));
        news.opened = (has_quorum && gathered.awaited > 0).then_some(number);
        self.lacking -= usize::from(is_backed);
        news.is_last = is_backed && self.lacking == 0;
        news
    }

    /// Notes that a fan-in's deadline has passed, and gives the receives whose parts' own machines have yet to send them.
    pub fn note_deadline(&mut self, inlets: &Inlets, fan_in: u32) -> Vec<Status> {
        let late = |&edge: &EdgeId| {
            let arrival = Some(&mut self.receives[edge.index()]).filter(|it| !it.has_own_machine_sent)?;
            arrival.is_overdue = arrival.first.is_none();
            Some(self.status(inlets, edge))
        };
        inlets.fan_ins[fan_in as usize].backed.iter().filter_map(late).collect()
    }

    /// All the receives from parts with backups.
    pub fn statuses(&self, inlets: &Inlets) -> impl Iterator<Item = Status> {
        inlets.fan_ins.iter().flat_map(|fan_in| &fan_in.backed).map(|&edge| self.status(inlets, edge))
    }

    fn status(&self, inlets: &Inlets, edge: EdgeId) -> Status {
        Status { part: inlets.part_of(edge), first: self.receives[edge.index()].first.map(|(host, _)| host) }
    }
}

fn digest(tensors: &[Tensor]) -> u64 {
    let mut hasher = rustc_hash::FxHasher::default();
    for tensor in tensors {
        tensor.shape().iter().for_each(|&length| hasher.write_usize(length));
        hasher.write_u64(XxHash3_64::oneshot(tensor.bytes()));
    }
    hasher.finish()
}
