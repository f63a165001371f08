//! When an incarnation gives up, and when and from what a group is bootstrapped. Pure functions of a discovery.

use std::collections::BTreeSet;

use crate::discovery::Discovery;
use crate::disk::Summary;
use crate::rpc::{PeerStatus, Running, Stage};
use crate::types::IncarnationId;

/// A bootstrap that the discovery allows.
#[derive(Debug)]
pub(crate) struct Plan<'a> {
    /// The one that has the best log, and so the only one that acts on this plan.
    pub bootstrapper: &'a PeerStatus,
    /// The log to go on from. Without one, a new history starts.
    pub log: Option<&'a Summary>,
    /// Whether a master that is not there may have a log that outranks this one. A new history then starts from it.
    pub is_forced: bool,
    pub voters: Vec<&'a PeerStatus>,
    /// Member slots to keep open for masters that are not there.
    pub vacant: BTreeSet<String>,
}

/// The bootstrap that needs no one's word, or else the addresses that it waits for.
///
/// Every voter must be waiting. Then none of the old incarnations is left to commit anything more, and since a
/// commit is on a majority of the disks, the best log has them all unless a majority are old or empty.
pub(crate) fn bootstrap<'a>(
    discovery: &'a Discovery,
    peers: &[String],
) -> Result<Plan<'a>, BTreeSet<String>> {
    let peers: BTreeSet<String> = peers.iter().cloned().collect();
    let best = best(discovery);
    let wanted =
        best.map_or_else(|| peers.clone(), |(_, log)| log.voters.iter().flatten().cloned().collect());
    let member_slots = best.map_or(&peers, |(_, log)| &log.member_slots);
    let absent = |addresses: &BTreeSet<String>| -> BTreeSet<String> {
        addresses
            .iter()
            .filter(|member_slot| !waiting(discovery).any(|one| sits_at(one, member_slot)))
            .cloned()
            .collect()
    };

    let voters: Vec<_> =
        waiting(discovery).filter(|one| wanted.iter().any(|member_slot| sits_at(one, member_slot))).collect();
    if voters.len() < wanted.len() || !absent(&wanted).is_empty() {
        return Err(absent(&wanted));
    }
    // A disk from a time when the cluster was smaller must not found a second one beside it.
    if let Some(others) = [member_slots, &peers].into_iter().find(|all| absent(all).len() * 2 > all.len()) {
        return Err(absent(others));
    }
    let bootstrapper =
        best.map(|(holder, _)| holder).or(voters.first().copied()).ok_or_else(BTreeSet::new)?;
    let log = best.map(|(_, log)| log).filter(|log| is_credible(log, &voters));
    let vacant = (member_slots - &wanted)
        .into_iter()
        .filter(|member_slot| voters.iter().all(|one| one.address != *member_slot));
    Ok(Plan { bootstrapper, log, is_forced: false, vacant: vacant.collect(), voters })
}

/// The bootstrap of peers that are known to be the only masters, if the best log was written at another address. They become
/// the voters, however many there were before. A member whose disk none of them has counts as one with an empty disk.
pub(crate) fn relocation<'a>(
    discovery: &'a Discovery,
    peers: &[String],
) -> Option<Result<Plan<'a>, BTreeSet<String>>> {
    let voters: Vec<_> = waiting(discovery).filter(|one| peers.contains(&one.address)).collect();
    let logs = voters.iter().rev().filter_map(|&one| Some((one, one.old_log()?)));
    let (bootstrapper, log) = logs.max_by_key(|(_, log)| log.rank())?;
    if log.label.member_slot == bootstrapper.address {
        return None;
    }
    let absent: BTreeSet<_> =
        peers.iter().filter(|peer| voters.iter().all(|one| one.address != **peer)).cloned().collect();
    let log = Some(log).filter(|log| is_credible(log, &voters));
    Some(if absent.is_empty() {
        Ok(Plan { bootstrapper, log, is_forced: false, voters, vacant: BTreeSet::new() })
    } else {
        Err(absent)
    })
}

/// The bootstrap on the operator's word, by `bootstrapper`. It goes on from the best log only if that is the bootstrapper's, and
/// [most members have theirs](has_most_logs). Even then a missing master may hold later commits, if one of those disks is old.
/// The application must look for that after any bootstrap.
pub(crate) fn forced_bootstrap<'a>(
    discovery: &'a Discovery,
    bootstrapper: &'a PeerStatus,
    peers: &[String],
) -> Plan<'a> {
    let member_slots =
        best(discovery).map_or_else(|| peers.iter().cloned().collect(), |(_, log)| log.member_slots.clone());
    let belongs = |one: &&PeerStatus| {
        one.incarnation == bootstrapper.incarnation
            || member_slots.iter().any(|member_slot| sits_at(one, member_slot))
    };
    let voters: Vec<_> = waiting(discovery).filter(belongs).collect();
    let vacant = member_slots
        .iter()
        .filter(|member_slot| !voters.iter().any(|one| sits_at(one, member_slot)))
        .cloned()
        .collect();
    let log = best(discovery).filter(|(holder, log)| {
        holder.incarnation == bootstrapper.incarnation && has_most_logs(log, &voters)
    });
    Plan { bootstrapper, log: log.map(|(_, log)| log), is_forced: true, voters, vacant }
}

/// The master that should act on the operator's word, of a discovery that has an answer.
pub(crate) fn best_placed(discovery: &Discovery) -> &PeerStatus {
    best(discovery).map_or(&discovery.peer_statuses[0], |(holder, _)| holder)
}

/// The masters that are awaited and do not answer, if some master waits and too few run to admit it; and whether the operator's word would keep
/// the log. It is only advice.
pub(crate) fn standstill(discovery: &Discovery) -> Option<(BTreeSet<String>, bool)> {
    let history_of = |one: &PeerStatus| match &one.stage {
        Stage::Waiting(log) => log.as_ref().map(|log| log.label.history_id),
        Stage::Running(running) => running.last_index.map(|_| running.group.history_id),
    };
    let voters_of = |one: &PeerStatus| match &one.stage {
        Stage::Waiting(log) => {
            log.iter().flat_map(|log| log.voters.iter().flatten().cloned()).collect::<BTreeSet<_>>()
        }
        Stage::Running(Running { members, voters, .. }) => {
            let votes = |id| voters.iter().any(|voters| voters.contains(id));
            members.iter().filter(|(id, _)| votes(id)).map(|(_, address)| address.clone()).collect()
        }
    };
    let last_of =
        |one: &PeerStatus| one.running().map_or(one.old_log().map(|log| log.last.index), |it| it.last_index);
    let latest = discovery.peer_statuses.iter().max_by_key(|one| (history_of(one), last_of(one)))?;
    let voters = voters_of(latest);
    let present = || voters.iter().filter_map(|address| discovery.at(address));
    let is_absent = |address: &String| discovery.at(address).is_none();
    let mut absent: BTreeSet<_> = voters.iter().filter(|address| is_absent(address)).cloned().collect();
    if absent.is_empty() {
        absent.extend(bootstrap(discovery, &[]).err().into_iter().flatten().filter(is_absent));
    }
    let can_elect = present().filter(|one| one.running().is_some()).count() * 2 > voters.len();
    let is_stuck =
        discovery.leader().is_none() && !can_elect && !absent.is_empty() && waiting(discovery).count() > 0;
    let logs = present().filter(|one| history_of(one) == history_of(latest)).count();
    (is_stuck && discovery.of_other_releases().next().is_none()).then_some((absent, logs * 2 > voters.len()))
}

/// Why the running incarnation `id`, which has no leader, will never have one. `overdue` says that it has waited
/// long enough for any bootstrap to have reached all of its members.
pub(crate) fn hopeless(
    id: IncarnationId,
    own: &Running,
    discovery: &Discovery,
    overdue: bool,
) -> Option<&'static str> {
    if let Some((_, leader)) = discovery.leader() {
        let belongs = leader.group == own.group && leader.members.iter().any(|(member, _)| *member == id);
        return (!belongs).then_some("the cluster has gone on without it");
    }
    if own.voters.iter().all(BTreeSet::is_empty) {
        return Some("its leader went before it had caught up");
    }
    // Silence proves nothing. Only another incarnation at the same address shows that one has ended.
    let has_ended = |(incarnation, address): &&(IncarnationId, String)| {
        discovery.at(address).is_some_and(|now| {
            now.incarnation != *incarnation
                || now.running().map_or(overdue, |running| running.group != own.group)
        })
    };
    let ended: BTreeSet<_> =
        own.members.iter().filter(has_ended).map(|(incarnation, _)| *incarnation).collect();
    let blocked = own.voters.iter().any(|voters| (voters - &ended).len() * 2 <= voters.len());
    // Its own idea of the members may be out of date, so in the end it also goes by the others' logs.
    let is_waiting = |member_slot: &&String| waiting(discovery).any(|one| sits_at(one, member_slot));
    let most_wait = |member_slots: &BTreeSet<String>| {
        member_slots.iter().filter(is_waiting).count() * 2 >= member_slots.len()
    };
    let awaited = overdue && best(discovery).is_some_and(|(_, log)| log.voters.iter().any(most_wait));
    (blocked || awaited).then_some("too many of the other masters have restarted")
}

fn waiting(discovery: &Discovery) -> impl Iterator<Item = &PeerStatus> {
    discovery.peer_statuses.iter().filter(|peer_status| peer_status.running().is_none())
}

/// Of equal logs, the one at the lowest address.
fn best(discovery: &Discovery) -> Option<(&PeerStatus, &Summary)> {
    let logs = discovery
        .peer_statuses
        .iter()
        .rev()
        .filter_map(|peer_status| Some((peer_status, peer_status.old_log()?)));
    logs.max_by_key(|(_, log)| log.rank())
}

/// A master that brings a member slot's disk to a new address stands for that member slot too.
fn sits_at(peer_status: &PeerStatus, member_slot: &str) -> bool {
    peer_status.address == member_slot
        || peer_status.old_log().is_some_and(|log| log.label.member_slot == member_slot)
}

/// Whether every quorum that could have committed something includes a disk of this history.
fn is_credible(best: &Summary, voters: &[&PeerStatus]) -> bool {
    best.voters.iter().all(|member_slots| logs_kept(best, member_slots, voters) * 2 >= member_slots.len())
}

/// Whether the disks of this history are a quorum themselves.
fn has_most_logs(best: &Summary, voters: &[&PeerStatus]) -> bool {
    best.voters.iter().all(|member_slots| logs_kept(best, member_slots, voters) * 2 > member_slots.len())
}

/// How many of `voters` sit at one of these member slots with a log of the best one's history.
fn logs_kept(best: &Summary, member_slots: &BTreeSet<String>, voters: &[&PeerStatus]) -> usize {
    let has_log =
        |one: &PeerStatus| one.old_log().is_some_and(|log| log.label.history_id == best.label.history_id);
    voters
        .iter()
        .filter(|one| has_log(one) && member_slots.iter().any(|member_slot| sits_at(one, member_slot)))
        .count()
}
