//! Finds the machines that hold steps up, long before missed heartbeats would.
//!
//! The leader `pings` every machine that has work. One that does not answer, while a step waits for it and could go on without
//! it, is *suspected*. It keeps its connection, its chores and its copies, and the suspicion ends with its answer, so a false
//! alarm costs only a change of plan. One that answers late, whose tasks are late, or that has too many `outages`, is judged by
//! the policy in `stragglers`.

mod outages;
mod pings;
mod stragglers;

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::control::Command;
use stepwise_protocol::coverage::Probe;

use self::outages::Outages;
use self::pings::Pings;
pub(super) use self::stragglers::{Finding, Symptom};
use self::stragglers::{LEAST_LAG, Stragglers, outliers};
use crate::Coordinator;
use crate::cluster::members::shard_bytes;

/// How long a ping may go unanswered. Healthy virtual machines have been seen to stall for 0.4 s.
const PATIENCE: Duration = Duration::from_millis(500);
/// Each false alarm adds this to the patience, and that much wears off in `CALM`.
const PATIENCE_FOR_AN_ALARM: Duration = Duration::from_millis(200);
const CALM: Duration = Duration::from_secs(120);
/// An agent that is alive sends something this often.
const HEARTBEAT: Duration = Duration::from_millis(500);
/// A machine flaps once it has had this many recent outages. Each then counts as a lag of `LAG_OF_AN_OUTAGE`.
const FLAPS: u32 = 3;
const LAG_OF_AN_OUTAGE: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Health {
    pings: Pings,
    outages: Outages,
    stragglers: Stragglers,
    /// What traces have shown since the last review.
    traced: Vec<Finding>,
    /// When all the false alarms so far will have worn off.
    wary_until: Duration,
}

impl Health {
    /// Why plans avoid a machine, if they do.
    pub fn straggler(&self, machine: MachineId) -> Option<&Finding> {
        self.stragglers.get(machine)
    }

    pub fn stragglers(&self) -> impl Iterator<Item = &Finding> {
        self.stragglers.iter()
    }

    /// Grows whenever a machine becomes a straggler.
    pub fn verdicts(&self) -> u64 {
        self.stragglers.verdicts()
    }

    /// Notes that traces have shown a machine's tasks to be late, beside those of the plan's other machines.
    pub fn note_late_tasks(&mut self, machine: MachineId, lag: Duration) {
        self.traced.push(Finding { machine, symptom: Symptom::LateTasks, lag });
    }

    /// Notes that a long message is going to a machine or coming from it.
    pub fn note_bulk(&mut self, machine: MachineId) {
        self.pings.note_bulk(machine);
    }

    pub fn note_lost(&mut self, machine: MachineId, now: Duration) {
        self.pings.forget(machine);
        self.outages.note_machine(machine, now);
    }

    fn patience(&self, now: Duration) -> Duration {
        PATIENCE + PATIENCE_FOR_AN_ALARM.mul_f64(self.wary_until.saturating_sub(now).div_duration_f64(CALM))
    }
}

impl Coordinator {
    pub(super) fn watch_health(&mut self) {
        self.send_pings();
        self.suspect_silent_machines();
        self.review_stragglers();
    }

    pub(super) fn ping_answered(&mut self, machine: MachineId) {
        let (health, now) = (&mut self.cx.health, self.cx.now);
        if health.pings.answered(machine, now).is_some_and(|round_trip| round_trip >= PATIENCE) {
            health.outages.note_machine(machine, now);
        }
        if std::mem::take(&mut self.cx.members.machines[machine.index()].is_suspected) {
            Probe::SuspicionWasWrong.hit();
            tracing::info!(
                machine = self.cx.ledger.machines[machine.index()].name,
                "a suspected machine answered"
            );
            health.wary_until = health.wary_until.max(now) + CALM;
            self.note_growth();
            self.cx.end_absences();
        }
    }

    /// Counts a link's failure against its ends. If only one of them holds shards, the other is the cheaper one to do without.
    pub(super) fn blame_link(&mut self, one: MachineId, other: MachineId) {
        let cx = &mut self.cx;
        if cx.members.connection(one).is_some() && cx.members.connection(other).is_some() {
            let used = shard_bytes(&cx.ledger);
            let holds = |machine| used.keys().any(|task| task.machine == machine);
            for (end, peer) in [(one, other), (other, one)] {
                if holds(peer) || !holds(end) {
                    cx.health.outages.note_link(end, peer, cx.now);
                }
            }
        }
    }

    fn send_pings(&mut self) {
        let cx = &mut self.cx;
        // A leader that may have lost its quorum keeps quiet, so that its agents look for another.
        if cx.out.doubt(cx.now) >= PATIENCE {
            return;
        }
        let mut watched = BTreeMap::from_iter(cx.health.stragglers().map(|finding| (finding.machine, None)));
        for (machine, overdue_since) in
            self.workspaces.values().flat_map(|it| it.steps().machines_at_work(it.plans(), cx.now))
        {
            let latest = watched.entry(machine).or_default();
            *latest = overdue_since.max(*latest);
        }
        // A ping does not wait for the log, so it could otherwise overtake the machine's welcome.
        watched.retain(|&id, _| {
            cx.members.connection(id).is_some() && cx.members.machines[id.index()].has_testified
        });
        for machine in cx.health.pings.choose(&watched, LEAST_LAG, cx.now) {
            cx.command_at_once(machine, Command::Ping);
        }
    }

    fn suspect_silent_machines(&mut self) {
        let cx = &self.cx;
        let silence = |(machine, pinged_at): (MachineId, Duration)| {
            let state = &cx.members.machines[machine.index()];
            // If it has said anything since, the ping may only be queued behind a long command.
            let heard = state.heard.filter(|&heard| heard > pinged_at);
            let since = heard.map_or(pinged_at, |heard| heard + HEARTBEAT * cx.slack().factor());
            (!state.is_suspected).then_some((machine, cx.now.saturating_sub(since)))
        };
        let patience = cx.health.patience(cx.now);
        let silent: Vec<_> = cx.health.pings.unanswered().filter_map(silence).collect();
        if silent.iter().all(|&(_, silence)| silence < patience) || cx.out.doubt(cx.now) >= patience {
            return;
        }
        // Machines that fail together were pinged at different times, and should cost only one plan.
        let holds_up = |&(machine, silence): &(MachineId, Duration)| {
            2 * silence >= patience
                && self.workspaces.values().any(|it| it.is_held_up_by(cx, machine, silence))
        };
        let suspects: Vec<_> = silent.into_iter().filter(holds_up).collect();
        let is_anyone_left = cx.members.by_connection.values().any(|&machine| {
            !cx.members.machines[machine.index()].is_suspected && suspects.iter().all(|it| it.0 != machine)
        });
        if is_anyone_left && suspects.iter().any(|&(_, silence)| silence >= patience) {
            for (machine, silence) in suspects {
                tracing::warn!(
                    machine = self.cx.ledger.machines[machine.index()].name,
                    ?silence,
                    "suspecting a machine"
                );
                self.cx.members.machines[machine.index()].is_suspected = true;
            }
        }
    }

    fn review_stragglers(&mut self) {
        let (health, connected, now) = (&mut self.cx.health, &self.cx.members.by_connection, self.cx.now);
        health.outages.forget_old(now);
        let flapping = |&machine: &MachineId| {
            let outages = health.outages.count(machine);
            (machine, if outages >= FLAPS { LAG_OF_AN_OUTAGE * outages } else { Duration::ZERO })
        };
        let mut findings = outliers(Symptom::Flapping, connected.values().map(flapping).collect());
        findings.extend(outliers(Symptom::LateAnswers, health.pings.lags()));
        findings.append(&mut health.traced);
        if health.stragglers.review(findings, connected.len(), now) {
            // Unlike a machine that joins, this one is no sign that more are about to.
            self.cx.members.growth += 1;
        }
    }
}
