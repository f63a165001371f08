//! When a life gives up, and when and from what a group is founded. Pure functions of a survey.

use std::collections::BTreeSet;

use super::Survey;
use crate::disk::Summary;
use crate::raft::LifeId;
use crate::rpc::{Running, Standing};

/// A founding that the survey allows.
#[derive(Debug)]
pub(crate) struct Plan<'a> {
    /// The one that has the best log, and so the only one that acts on this plan.
    pub founder: &'a Standing,
    /// The log to go on from. Without one, a new lineage starts.
    pub log: Option<&'a Summary>,
    pub voters: Vec<&'a Standing>,
    /// Seats to keep open for masters that are not there.
    pub vacant: BTreeSet<String>,
}

/// The founding that needs no one's word, or else the addresses that it waits for.
///
/// Every voter must be waiting. Then none of the old lives is left to commit anything more, and since a
/// commit is on a majority of the disks, the best log has them all unless a majority are old or empty.
pub(crate) fn founding<'a>(survey: &'a Survey, peers: &[String]) -> Result<Plan<'a>, BTreeSet<String>> {
    let peers: BTreeSet<String> = peers.iter().cloned().collect();
    let best = best(survey);
    let wanted =
        best.map_or_else(|| peers.clone(), |(_, log)| log.voters.iter().flatten().cloned().collect());
    let seats = best.map_or(&peers, |(_, log)| &log.seats);
    let absent = |addresses: &BTreeSet<String>| -> BTreeSet<String> {
        addresses.iter().filter(|seat| !waiting(survey).any(|one| sits_at(one, seat))).cloned().collect()
    };

    let voters: Vec<_> = waiting(survey).filter(|one| wanted.iter().any(|seat| sits_at(one, seat))).collect();
    if voters.len() < wanted.len() || !absent(&wanted).is_empty() {
        return Err(absent(&wanted));
    }
    // A disk from a time when the cluster was smaller must not found a second one beside it.
    if let Some(others) = [seats, &peers].into_iter().find(|all| absent(all).len() * 2 > all.len()) {
        return Err(absent(others));
    }
    let founder = best.map(|(holder, _)| holder).or(voters.first().copied()).ok_or_else(BTreeSet::new)?;
    let log = best.map(|(_, log)| log).filter(|log| is_credible(log, &voters));
    let vacant = (seats - &wanted).into_iter().filter(|seat| voters.iter().all(|one| one.address != *seat));
    Ok(Plan { founder, log, vacant: vacant.collect(), voters })
}

/// The founding on the operator's word, by `founder`. A missing master may hold commits that no other does,
/// so no log can be trusted.
pub(crate) fn forced_founding<'a>(survey: &'a Survey, founder: &'a Standing, peers: &[String]) -> Plan<'a> {
    let seats = best(survey).map_or_else(|| peers.iter().cloned().collect(), |(_, log)| log.seats.clone());
    let belongs = |one: &&Standing| one.life == founder.life || seats.iter().any(|seat| sits_at(one, seat));
    let voters: Vec<_> = waiting(survey).filter(belongs).collect();
    let vacant = seats.iter().filter(|seat| !voters.iter().any(|one| sits_at(one, seat))).cloned().collect();
    Plan { founder, log: None, voters, vacant }
}

/// Why the running life `id`, which has no leader, will never have one. `overdue` says that it has waited
/// long enough for any founding to have reached all of its members.
pub(crate) fn hopeless(id: LifeId, own: &Running, survey: &Survey, overdue: bool) -> Option<&'static str> {
    if let Some((_, leader)) = survey.leader() {
        let belongs = leader.group == own.group && leader.members.iter().any(|(member, _)| *member == id);
        return (!belongs).then_some("the cluster has gone on without it");
    }
    if own.voters.iter().all(BTreeSet::is_empty) {
        return Some("its leader went before it had caught up");
    }
    // Silence proves nothing. Only another life at the same address shows that one has ended.
    let has_ended = |(life, address): &&(LifeId, String)| {
        survey.at(address).is_some_and(|now| {
            now.life != *life || now.running().map_or(overdue, |running| running.group != own.group)
        })
    };
    let ended: BTreeSet<_> = own.members.iter().filter(has_ended).map(|(life, _)| *life).collect();
    let blocked = own.voters.iter().any(|voters| (voters - &ended).len() * 2 <= voters.len());
    // Its own idea of the members may be out of date, so in the end it also goes by the others' logs.
    let is_waiting = |seat: &&String| waiting(survey).any(|one| sits_at(one, seat));
    let most_wait = |seats: &BTreeSet<String>| seats.iter().filter(is_waiting).count() * 2 >= seats.len();
    let awaited = overdue && best(survey).is_some_and(|(_, log)| log.voters.iter().any(most_wait));
    (blocked || awaited).then_some("too many of the other masters have restarted")
}

fn waiting(survey: &Survey) -> impl Iterator<Item = &Standing> {
    survey.standings.iter().filter(|standing| standing.running().is_none())
}

/// Of equal logs, the one at the lowest address.
fn best(survey: &Survey) -> Option<(&Standing, &Summary)> {
    let logs = survey.standings.iter().rev().filter_map(|standing| Some((standing, standing.remains()?)));
    logs.max_by_key(|(_, log)| log.rank())
}

/// A master that brings a seat's disk to a new address stands for that seat too.
fn sits_at(standing: &Standing, seat: &str) -> bool {
    standing.address == seat || standing.remains().is_some_and(|log| log.label.seat == seat)
}

/// Whether every quorum that could have committed something includes a disk of this lineage.
fn is_credible(best: &Summary, voters: &[&Standing]) -> bool {
    let logs = || voters.iter().filter_map(|one| Some((*one, one.remains()?)));
    best.voters.iter().all(|seats| {
        let kept = logs().filter(|(one, log)| {
            log.label.lineage == best.label.lineage && seats.iter().any(|seat| sits_at(one, seat))
        });
        kept.count() * 2 >= seats.len()
    })
}
