//! Pings the machines at each tick, takes in what they say, and finds the suspects and the stragglers.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::{Command, Liveness};
use stepwise_protocol::coverage::Probe;
use stepwise_trace::lag::CRAWLING_LAG;

use super::accounts::{Subject, share_lost_to};
use super::link_test::{LinkTest, PADDING_BYTES, RETEST_AFTER};
use super::symptoms::{Finding, Symptom, outliers};
use super::{FLAPS, Health, PATIENCE, PATIENCE_IN_CONGESTION};
use crate::TICK;
use crate::cluster::faults::{Fault, Suspect};
use crate::cluster::members::SilentTask;
use crate::context::Context;

/// An agent that is alive sends something this often.
const HEARTBEAT: Duration = Duration::from_millis(500);
/// The lag that each recent outage of a flapping machine counts as, when stragglers are chosen.
const LAG_OF_AN_OUTAGE: Duration = Duration::from_millis(100);
/// A lag counts for at most this many times the steps' waits for its machine, which miss what it does to launches and commits.
const LAG_FOR_A_WAIT: f64 = 2.0;
/// The most machines for which a plan's explanation says why it leaves them out.
const IDLE_MACHINES_LISTED: usize = 24;

/// What a machine has to do for one plan.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    /// How long each of its steps takes, as far as that is known.
    pub step: Duration,
    /// The same when no machine is slow, unless the plan has been retired.
    pub usual_step: Option<Duration>,
    /// When one became overdue, if one has.
    pub overdue_since: Option<Duration>,
    /// Whether its first step has just begun, so that its link has had no chance to drain.
    pub is_untimed: bool,
}

impl Context {
    /// A line for each machine that a new plan does not use, and that it could not or should not have used.
    pub fn explain_idle_machines(&self, is_used: impl Fn(MachineId) -> bool) -> String {
        let name = |machine: MachineId| &self.ledger.machines[machine.index()].name;
        let reason = |machine| match (self.health.straggler(machine), self.members.cut_from(machine).next()) {
            _ if !self.members.is_responsive(machine) => Some("it was not answering".to_string()),
            _ if self.is_draining(machine) => Some("it was being drained".to_string()),
            (Some(finding), _) => Some(finding.to_string()),
            (None, peer) => peer.map(|peer| format!("it could not reach {}", name(peer))),
        };
        let idle = self.machines().map(|(machine, _)| machine).filter(|&machine| !is_used(machine));
        let mut lines =
            idle.filter_map(|it| Some(format!("\nIt leaves out {}, because {}.", name(it), reason(it)?)));
        let listed: String = lines.by_ref().take(IDLE_MACHINES_LISTED).collect();
        match lines.count() {
            0 => listed,
            rest => format!(
                "{listed}\nIt leaves out {rest} more for such reasons, which `stepwise status` shows."
            ),
        }
    }

    /// `at_work` gives the machines that steps are waiting for.
    /// `is_held_up_by` says whether any steps would do better without a machine or a task that has been silent for so long.
    pub fn watch_health(
        &mut self,
        at_work: impl Iterator<Item = (MachineId, Work)>,
        is_held_up_by: impl Fn(&Self, Suspect, Duration) -> bool,
    ) {
        let mut works = BTreeMap::new();
        for (machine, work) in at_work {
            let Work { step, usual_step, overdue_since, is_untimed } = works.entry(machine).or_insert(work);
            *is_untimed &= work.is_untimed;
            *usual_step = work.usual_step.into_iter().chain(*usual_step).min();
            (*step, *overdue_since) = (work.step.min(*step), work.overdue_since.max(*overdue_since));
        }
        self.health.slack = self.slack();
        self.send_pings(&works);
        self.health.silent_links = std::mem::take(&mut self.health.reported_silences);
        self.health.silent = self.find_silences();
        self.health.silent.append(&mut self.health.unheard);
        self.suspect_silent_machines(&is_held_up_by);
        self.suspect_silent_tasks(&is_held_up_by);
        self.health.accounts.begin_tick(self.members.by_connection.len(), self.now);
        self.health.waits.fade(TICK, |machine| works.get(&machine).map(|work| work.step));
        self.review_stragglers(&works);
        self.review_holders(&works);
        self.health.speeds.tick(self.now);
        self.measure_machines(&works);
    }

    /// All that is silent, each as the fault that it would be if it lasted.
    pub fn silences(&self) -> impl Iterator<Item = Fault> {
        let links = self.health.silent_links.iter().map(|&((one, other), _)| Fault::Cut(one, other));
        self.health.silent.iter().map(|&(suspect, _)| Fault::Suspected(suspect)).chain(links)
    }

    /// Since when one of the machines and tasks that `is_needed` has been silent, if one is, and what to tell a client of it.
    pub fn silence_among(&self, is_needed: impl Fn(Suspect) -> bool) -> Option<(Duration, String)> {
        let needed = self.health.silent.iter().filter(|(suspect, _)| is_needed(*suspect));
        let &(suspect, since) = needed.min_by_key(|(_, since)| *since)?;
        let name = match suspect {
            Suspect::Machine(machine) => &self.ledger.machines[machine.index()].name,
            Suspect::Task(task) => self.task_name(task),
        };
        Some((since, format!("{name} keeps falling silent")))
    }

    /// The same for the links between the machines that are `needed`. A link's silence is known only once it has just ended.
    pub fn silent_link_among(&self, is_needed: impl Fn(MachineId) -> bool) -> Option<(Duration, String)> {
        let links = self.health.silent_links.iter();
        let needed = links.filter(|&&((one, other), _)| is_needed(one) && is_needed(other));
        let &((one, other), since) = needed.min_by_key(|(_, since)| *since)?;
        let name = |machine: MachineId| &self.ledger.machines[machine.index()].name;
        Some((since, format!("the link between {} and {} keeps stalling", name(one), name(other))))
    }

    /// A machine is silent once it has missed a ping or its heartbeats, and has then been so since it was last heard. One that
    /// has said anything since the ping may only have a long command ahead of that, unless it reports otherwise. Shorter halts only its
    /// own processes can see.
    fn find_silences(&self) -> Vec<(Suspect, Duration)> {
        let patience = self.health.congestion_patience(self.now);
        let mut silences = Vec::new();
        for &id in self.members.by_connection.values() {
            let machine = &self.members.machines[id.index()];
            let heard = machine.alive_at(self.now).unwrap_or_default();
            let has_missed = |pinged_at: Duration| heard <= pinged_at && self.now - pinged_at >= patience;
            if self.health.pings.unanswered_since(id).is_some_and(has_missed) || self.is_overdue(id) {
                silences.push((Suspect::Machine(id), heard));
            }
            let since = self.now.saturating_sub(PATIENCE);
            silences.extend(machine.health.is_halting.then_some((Suspect::Machine(id), since)));
            let overdue = (0..).zip(&machine.health.tasks).filter(|(_, task)| task.is_overdue);
            silences.extend(overdue.map(|(index, _)| (Suspect::Task(TaskId { machine: id, index }), since)));
        }
        silences
    }

    /// Notes that a machine's connection has ended.
    pub fn note_lost(&mut self, machine: MachineId) {
        self.health.pings.forget(machine);
        // Otherwise it may only have tired of waiting for a busy leader's welcome, or was meant to stop.
        if self.members.machines[machine.index()].has_reported && !self.is_draining(machine) {
            self.health.outages.note_machine(machine, self.now);
        }
    }

    /// Says whether the machine had been suspected.
    #[must_use]
    pub fn note_ping_answered(&mut self, machine: MachineId) -> bool {
        let (health, now) = (&mut self.health, self.now);
        let round_trip = health.pings.answered(machine, now);
        health.link_test.iter_mut().for_each(|test| test.note_answer(machine, now));
        if round_trip.is_some_and(|round_trip| round_trip >= health.congestion_patience(now)) {
            health.outages.note_machine(machine, now);
        }
        if round_trip.is_some_and(|round_trip| round_trip >= PATIENCE / 2) {
            health.congestion.note_late_answer(machine, now);
        }
        let was_suspected = std::mem::take(&mut self.members.machines[machine.index()].is_suspected);
        if was_suspected {
            tracing::info!(
                machine = self.ledger.machines[machine.index()].name,
                "a suspected machine answered"
            );
            health.note_false_alarm(now);
            self.end_absences();
        }
        was_suspected
    }

    /// Takes in what an agent says of one of its tasks. Says whether the task had been suspected, and can be used again.
    #[must_use]
    pub fn note_liveness(&mut self, task: TaskId, liveness: Liveness, has_restarted: bool) -> bool {
        let silent = &mut self.members.machines[task.machine.index()].silent;
        if liveness == Liveness::Silent {
            let since = self.now.saturating_sub(PATIENCE);
            silent.entry(task.index).or_insert(SilentTask { since, is_suspected: false });
            return false;
        }
        let Some(SilentTask { is_suspected, .. }) = silent.remove(&task.index) else { return false };
        self.health.outages.note_machine(task.machine, self.now);
        let is_back = is_suspected && liveness == Liveness::Alive;
        if is_back && !has_restarted {
            tracing::info!(task = self.task_name(task), "a suspected task went on");
            self.health.note_false_alarm(self.now);
        }
        is_back
    }

    /// Counts a link's failure against its ends. If only one of them holds shards, the other is the cheaper one to do without.
    pub fn blame_link(&mut self, one: MachineId, other: MachineId) {
        if [one, other].iter().all(|&end| self.is_running_steadily(end) && !self.is_draining(end)) {
            let used = self.shard_bytes();
            let holds = |machine| used.keys().any(|task| task.machine == machine);
            for (end, peer) in [(one, other), (other, one)] {
                if holds(peer) || !holds(end) {
                    self.health.outages.note_link(end, peer, self.now);
                }
            }
        }
    }

    /// Takes in the peers that a machine has heard again after a silence.
    pub fn note_stalled_links(&mut self, machine: MachineId, peers: &[MachineId]) {
        if !peers.is_empty() {
            for peer in self.health.outages.note_stalls(machine, peers, self.now) {
                self.blame_link(machine, peer);
            }
        }
    }

    /// Takes in the silences that a machine has found on its links. One end's word is enough, since a link can fail in one direction.
    pub fn note_silent_links(&mut self, machine: MachineId, silences: &[(MachineId, Duration)]) {
        let is_congested = self.health.congestion.is_widespread(self.now);
        for &(peer, length) in silences {
            if peer.index() < self.ledger.machines.len()
                && (!is_congested || length >= PATIENCE_IN_CONGESTION)
            {
                let link = (machine.min(peer), machine.max(peer));
                self.health.reported_silences.push((link, self.now.saturating_sub(length)));
            }
        }
    }

    /// Takes in a time for which a machine heard nothing from the leader. That is a silence if a ping was waiting in it, and
    /// the leader had not merely had nothing to say, as when a long report holds up the heartbeats that it answers.
    pub fn note_unheard(&mut self, machine: MachineId, length: Duration) {
        let (health, now) = (&mut self.health, self.now);
        let Some(pinged_at) = health.pings.unanswered_since(machine) else { return };
        let since = now.saturating_sub(length).max(pinged_at);
        if now - since >= health.congestion_patience(now)
            && length >= health.pings.longest_pause(machine, now) + PATIENCE / 2
        {
            health.unheard.push((Suspect::Machine(machine), since));
        }
    }

    fn send_pings(&mut self, works: &BTreeMap<MachineId, Work>) {
        // A leader that may have lost its quorum keeps quiet, so that its agents look for another.
        if self.out.doubt(self.now) >= PATIENCE {
            return;
        }
        let others =
            self.health.stragglers().map(|finding| finding.machine).chain(self.members.relays.watched());
        let mut watched = BTreeMap::from_iter(others.map(|machine| (machine, None)));
        watched.extend(works.iter().map(|(&machine, work)| (machine, work.overdue_since)));
        for (machine, since) in std::mem::take(&mut self.health.asked) {
            let due = watched.entry(machine).or_default();
            *due = (*due).max(Some(since + Duration::from_nanos(1)));
        }
        // A ping does not wait for the log, so it could otherwise overtake the machine's welcome.
        watched.retain(|&id, _| {
            self.members.connection(id).is_some() && self.members.machines[id.index()].has_reported
        });
        for machine in self.health.pings.choose(&watched, self.now) {
            // This ping will show whether the commands so far have come through, but a chore's answer is yet to.
            if self.chores.is_empty() && self.out.is_durable(self.out.position()) {
                self.members.relays.stop_watching(machine);
            }
            if self.health.link_test.as_mut().is_some_and(|test| test.note_ping(machine, self.now)) {
                self.send_padding(machine, PADDING_BYTES);
            }
            self.command_at_once(machine, Command::Ping);
        }
    }

    /// Says whether all of these machines that are connected have answered a ping that left after this time. The others are pinged.
    #[must_use]
    pub fn ask_for_answers(&mut self, machines: impl Iterator<Item = MachineId>, since: Duration) -> bool {
        let Health { pings, asked, .. } = &mut self.health;
        let owing = machines
            .filter(|&it| self.members.connection(it).is_some() && !pings.has_answered_since(it, since));
        let owing = Vec::from_iter(owing);
        for &machine in &owing {
            let latest = asked.entry(machine).or_default();
            *latest = since.max(*latest);
        }
        owing.is_empty()
    }

    /// Has a machine send these many bytes back. Its next ping waits behind them.
    pub fn send_padding(&mut self, machine: MachineId, bytes: usize) {
        self.health.pings.note_bulk(machine);
        self.command_at_once(machine, Command::Padding(vec![0; bytes]));
    }

    fn suspect_silent_machines(&mut self, is_held_up_by: impl Fn(&Self, Suspect, Duration) -> bool) {
        let silence = |(machine, pinged_at): (MachineId, Duration)| {
            let state = &self.members.machines[machine.index()];
            // If it has said anything since, the ping may only be queued behind a long command.
            let heard = state.alive_at(self.now).filter(|&heard| heard > pinged_at);
            let since = heard.map_or(pinged_at, |heard| heard + HEARTBEAT * self.slack().factor());
            (!state.is_suspected).then_some((machine, self.now.saturating_sub(since)))
        };
        let patience = self.health.patience(self.now);
        let silent: Vec<_> = self.health.pings.unanswered().filter_map(silence).collect();
        if silent.iter().all(|&(_, silence)| silence < patience) || self.out.doubt(self.now) >= patience {
            return;
        }
        // Machines that fail together were pinged at different times, and should cost only one plan.
        let holds_up = |&(machine, silence): &(MachineId, Duration)| {
            2 * silence >= patience && is_held_up_by(self, Suspect::Machine(machine), silence)
        };
        let suspects: Vec<_> = silent.into_iter().filter(holds_up).collect();
        let is_anyone_left = self.members.by_connection.values().any(|&machine| {
            !self.members.machines[machine.index()].is_suspected && suspects.iter().all(|it| it.0 != machine)
        });
        if is_anyone_left && suspects.iter().any(|&(_, silence)| silence >= patience) {
            for (machine, silence) in suspects {
                tracing::warn!(
                    machine = self.ledger.machines[machine.index()].name,
                    ?silence,
                    "suspecting a machine"
                );
                self.members.machines[machine.index()].is_suspected = true;
            }
        }
    }

    fn suspect_silent_tasks(&mut self, is_held_up_by: impl Fn(&Self, Suspect, Duration) -> bool) {
        let mut suspects = Vec::new();
        for &machine in self.members.by_connection.values() {
            for (&index, state) in &self.members.machines[machine.index()].silent {
                let (task, silence) = (TaskId { machine, index }, self.now - state.since);
                let is_due = !state.is_suspected && silence >= self.health.patience(self.now);
                suspects
                    .extend((is_due && is_held_up_by(self, Suspect::Task(task), silence)).then_some(task));
            }
        }
        for task in suspects {
            Probe::TaskWasSuspected.hit();
            tracing::warn!(task = self.task_name(task), "suspecting a task");
            let silent = &mut self.members.machines[task.machine.index()].silent;
            silent.entry(task.index).and_modify(|state| state.is_suspected = true);
        }
    }

    fn review_stragglers(&mut self, works: &BTreeMap<MachineId, Work>) {
        let step = |machine| works.get(&machine).map(|work| work.step);
        let (health, connected, now) = (&mut self.health, &self.members.by_connection, self.now);
        health.outages.forget_old(now);
        let flapping = |&machine: &MachineId| (machine, LAG_OF_AN_OUTAGE * health.outages.count(machine));
        let mut findings =
            outliers(Symptom::Flapping, connected.values().map(flapping).collect(), Duration::ZERO);
        findings.retain(|it| health.outages.count(it.machine) >= FLAPS);
        // Both ends of a failing link flap alike, so neither would stand out.
        let evacuated = health.links.evacuated().as_ref().map(flapping);
        findings.extend(evacuated.map(|(machine, lag)| Finding { machine, symptom: Symptom::Flapping, lag }));
        let longest_trip = health.pings.typical_longest_trip();
        let ping_lags = health.pings.lags(longest_trip);
        let task_lag = |&(id, _): &(MachineId, _)| (id, self.members.machines[id.index()].health.task_lag);
        findings.extend(outliers(
            Symptom::StalledTasks,
            ping_lags.iter().map(task_lag).collect(),
            Duration::ZERO,
        ));
        let stalled = findings.iter().map(|finding| finding.machine).collect();
        // In an overloaded cluster every machine is late now and then, and a few often are by chance.
        let late = outliers(Symptom::LateAnswers, ping_lags, longest_trip / 2);
        findings.extend(late.into_iter().filter(|&Finding { machine, lag, .. }| {
            let step = works.get(&machine).and_then(|work| work.usual_step);
            !works.get(&machine).is_some_and(|work| work.is_untimed)
                && !step.is_some_and(|step| health.pings.is_behind_own_traffic(machine, lag, step, now))
        }));
        for &Finding { machine, lag, .. } in findings.iter().filter(|it| it.is_timed()) {
            // A backup or looking ahead may hide most of a lag.
            let waited = health.waits.of(machine).filter(|_| lag < CRAWLING_LAG);
            let felt = waited.map_or(lag, |it| lag.min(Duration::from_secs_f64(LAG_FOR_A_WAIT * it)));
            health.accounts.charge(Subject::Machine(machine), share_lost_to(felt, step(machine)));
        }
        findings.retain(|it| {
            !it.is_timed()
                || health.straggler(it.machine).is_some()
                || health.accounts.is_worth_avoiding(Subject::Machine(it.machine), it.lag)
        });
        let signs = findings.iter().filter_map(|finding| health.sign_of_stutter(finding)).collect();
        let has_taken_back = health.take_back_recovered(&findings, works, now)
            | health.remedies.avoid(findings, &mut health.accounts, connected.len(), now);
        health.remedies.note_stutters(signs, now);
        self.find_slow_links(step);
        let late: Vec<_> = self.health.late_machines(&stalled).chain(self.health.links.slow()).collect();
        self.health.trials.review(&late, now);
        let have_links_changed = self.choose_avoided_links();
        self.choose_evacuated_machine();
        if has_taken_back || have_links_changed {
            // Unlike a machine that joins, these are no sign that more are about to.
            self.members.growth += 1;
        }
    }
}

impl Health {
    /// Takes back the stragglers that have recovered, and says whether there were any. The link of one that answered late is tested
    /// first, unless steps are using it.
    pub(super) fn take_back_recovered(
        &mut self,
        findings: &[Finding],
        works: &BTreeMap<MachineId, Work>,
        now: Duration,
    ) -> bool {
        let tested = self.link_test.as_ref().and_then(|test| Some((test.subject(), test.verdict(now)?)));
        self.link_test.take_if(|_| tested.is_some());
        let mut has_taken_back = false;
        let has_recovered = |&&Finding { machine, .. }: &&Finding| {
            self.accounts.has_served(Subject::Machine(machine), now)
                && findings.iter().all(|it| it.machine != machine)
        };
        for Finding { machine, symptom, .. } in
            Vec::from_iter(self.stragglers().filter(has_recovered).copied())
        {
            let is_in_doubt = symptom == Symptom::LateAnswers
                && !works.contains_key(&machine)
                && tested != Some((machine, false));
            let reference = works.keys().rfind(|&&it| self.straggler(it).is_none()).filter(|_| is_in_doubt);
            if Probe::LinkProvedThin.hit_if(tested == Some((machine, true))) {
                self.accounts.extend_penalty(Subject::Machine(machine), now + RETEST_AFTER);
            } else if let Some(&reference) = reference {
                self.link_test.get_or_insert_with(|| LinkTest::new(machine, reference, now));
            } else {
                self.remedies.take_back(machine);
                has_taken_back = true;
            }
        }
        has_taken_back
    }
}
