//! Finds the slow links, and chooses those to go round and the machine to evacuate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::coverage::Probe;

use super::Link;
use crate::context::Context;
use crate::health::accounts::{Subject, share_lost_to};
use crate::health::trials::{Confidence, Evidence};
use crate::health::{FLAPS, Health};

/// If more links than this flap, or more than this are slow, it is the whole network that does.
const MOST_AVOIDED_LINKS: usize = 8;
/// A machine's shards move away after this many recent failures of links that plans cannot go round. That can take minutes, so it
/// takes more than any other remedy.
const FLAPS_TO_EVACUATE: u32 = 2 * FLAPS;
/// A link that is sometimes prompt is not blamed if either end wakes later than this on average.
const WAKE_DELAY_OF_A_STALLING_HOST: Duration = Duration::from_micros(30);

impl Context {
    /// Finds the links that are slow. A machine that is slow or busy is late to all of its peers alike, so a link counts only if
    /// each of its ends finds the other far later than the rest.
    pub(in crate::health) fn find_slow_links(&mut self, step: impl Fn(MachineId) -> Option<Duration>) {
        let report = |id: MachineId| {
            let machine = self.members.machines.get(id.index()).filter(|it| it.connection.is_some())?;
            machine.health.slow_link.filter(|_| self.health.straggler(id).is_none())
        };
        let stalls = |id: MachineId| {
            self.members.machines[id.index()].health.wake_delay > WAKE_DELAY_OF_A_STALLING_HOST
        };
        let confirm = |&one: &MachineId| {
            let ours = report(one).filter(|it| one < it.peer)?;
            let theirs = report(ours.peer).filter(|it| it.peer == one)?;
            let is_never_prompt = ours.is_never_prompt && theirs.is_never_prompt;
            let confidence = if is_never_prompt { Confidence::Fair } else { Confidence::Low };
            let (subject, lag) = (Subject::Link(one, ours.peer), ours.lag.min(theirs.lag));
            // The two hosts that stall the most find each other the latest.
            let is_to_blame = is_never_prompt || !(stalls(one) || stalls(ours.peer));
            is_to_blame.then_some(((one, ours.peer), Evidence { subject, lag, confidence }))
        };
        let mut found: BTreeMap<_, _> = self.members.by_connection.values().filter_map(confirm).collect();
        if found.len() > MOST_AVOIDED_LINKS {
            found.clear();
        }
        let (Health { links, accounts, .. }, now) = (&mut self.health, self.now);
        links.slow.retain(|link, it| !accounts.has_served(it.subject, now) || found.contains_key(link));
        for (link, evidence @ Evidence { subject, lag, .. }) in found {
            accounts
                .charge(subject, share_lost_to(lag, step(link.0).zip(step(link.1)).map(|it| it.0.max(it.1))));
            if let Some(earlier) = links.slow.get_mut(&link) {
                *earlier = evidence;
            } else if links.slow.len() < MOST_AVOIDED_LINKS && accounts.is_worth_avoiding(subject, lag) {
                let [one, other] = [link.0, link.1].map(|end| &self.ledger.machines[end.index()].name);
                tracing::warn!(one, other, ?lag, "a link is slow");
                accounts.impose_penalty(subject, now);
                links.slow.insert(link, evidence);
            }
        }
    }

    /// Returns whether plans should be made again, for other links.
    #[must_use]
    pub(in crate::health) fn choose_avoided_links(&mut self) -> bool {
        let health = &self.health;
        let mut bad = Some(health.outages.links_with(FLAPS))
            .filter(|it| it.len() <= MOST_AVOIDED_LINKS)
            .unwrap_or_default();
        let slow = health.links.slow.iter().filter(|(_, it)| health.trials.calls_for_remedy(it.subject));
        bad.extend(slow.map(|(&link, _)| link));
        let avoided: Vec<_> = bad.iter().copied().filter(|&link| self.has_way_round(link, &bad)).collect();
        for &(one, other) in avoided.iter().filter(|link| !self.health.links.avoided.contains(link)) {
            Probe::LinkWasAvoided.hit();
            self.health.trials.note_applied(Subject::Link(one, other));
            let [one, other] = [one, other].map(|end| &self.ledger.machines[end.index()].name);
            tracing::warn!(one, other, "going round a link that is slow or keeps failing");
        }
        let links = &mut self.health.links;
        let has_changed = std::mem::replace(&mut links.avoided, avoided) != links.avoided;
        links.retry_cuts_at.take_if(|at| *at <= self.now).is_some() || has_changed
    }

    /// Chooses the machine, if any, whose links go on failing though plans go round all that they can.
    pub(in crate::health) fn choose_evacuated_machine(&mut self) {
        let (outages, links) = (&self.health.outages, &self.health.links);
        let failures = |machine, except| outages.count_on_links(machine, &links.avoided, except);
        if links.evacuated.is_some_and(|machine| failures(machine, None) >= FLAPS) {
            return;
        }
        let failing: Vec<_> =
            outages.machines().filter(|&it| failures(it, None) >= FLAPS_TO_EVACUATE).collect();
        // If other links would go on failing without it, it is the whole network that does.
        let is_to_blame = |&machine: &MachineId| {
            failing.iter().all(|&other| other == machine || failures(other, Some(machine)) < FLAPS)
        };
        let bytes = |machine: &MachineId| -> u64 {
            self.shard_bytes().iter().filter(|(task, _)| task.machine == *machine).map(|it| it.1).sum()
        };
        let chosen = failing.iter().copied().filter(is_to_blame).min_by_key(bytes);
        if let Some(machine) = chosen {
            Probe::MachineWasEvacuated.hit();
            let machine = &self.ledger.machines[machine.index()].name;
            tracing::warn!(machine, "moving shards off a machine whose links keep failing");
        }
        self.health.links.evacuated = chosen;
    }

    /// Whether some third machine has a good link to each end.
    fn has_way_round(&self, (one, other): Link, bad: &BTreeSet<Link>) -> bool {
        let is_good = |end: MachineId, relay: MachineId| {
            end != relay
                && !self.members.is_cut(end, relay)
                && !bad.contains(&(end.min(relay), end.max(relay)))
        };
        let mut relays = self.members.by_connection.values().copied();
        relays.any(|relay| is_good(one, relay) && is_good(other, relay) && !self.is_draining(relay))
    }
}
