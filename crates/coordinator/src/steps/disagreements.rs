//! Stops the sessions of a workspace once two machines have made different bits of the same work.
//!
//! One of them has a faulty processor or memory, and nothing says which. The slower one's result may come after the step has committed. So a save
//! is recorded only after a *hearing*, for which the machines of its steps are asked twice. One that has answered has dropped those steps, and sends no
//! more of them. One that has answered again has reported what came meanwhile.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::client::{CallId, Error, SessionId};
use stepwise_protocol::control::Command;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{PlanId, StepKey, StepNumber};

use super::Steps;
use crate::context::Context;
use crate::plans::Route;
use crate::shards::Shards;
use crate::snapshots::Snapshots;

/// How many commits of steps with backups are remembered, so that a late report of a disagreement can name its step.
const COMMITS_REMEMBERED: usize = 4096;
/// A save waits this long at most for machines that may have compared its steps, times the cluster's slack.
const LONGEST_HEARING: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Disagreements {
    commits: VecDeque<(StepKey, StepNumber)>,
    /// The sessions that were open at the last disagreement, and what they are told.
    stopped: BTreeSet<SessionId>,
    why: String,
    /// The commits since the last hearing began.
    unheard: Option<Unheard>,
    hearing: Option<Hearing>,
}

/// Some commits of steps with backups.
#[derive(Debug)]
struct Unheard {
    first: StepNumber,
    /// The machines of all their plans, and the last of those plans.
    machines: BTreeSet<MachineId>,
    plan: Option<PlanId>,
}

#[derive(Debug)]
struct Hearing {
    steps: Unheard,
    asked_at: Duration,
    is_second_round: bool,
    ends_at: Duration,
}

/// The step of an attempt whose machines disagreed.
pub enum DoubtedStep {
    /// It has not committed, and now never will. This is its key.
    Running(String),
    TakenBack,
    Committed(StepNumber),
    /// It is older than all that are remembered, and may have committed.
    Forgotten,
}

impl Disagreements {
    pub fn note_commit(&mut self, key: StepKey, number: StepNumber, route: &Route) {
        let fresh = || Unheard { first: number, machines: BTreeSet::new(), plan: None };
        let unheard = self.unheard.get_or_insert_with(fresh);
        unheard.first = unheard.first.min(number);
        if unheard.plan.replace(route.plan) != Some(route.plan) {
            unheard.machines.extend(route.machines());
        }
        if self.commits.len() == COMMITS_REMEMBERED {
            self.commits.pop_front();
        }
        self.commits.push_back((key, number));
    }
}

impl Steps {
    /// Holds the hearings that saves need. Gives the first step that no checkpoint may have yet.
    ///
    /// Rule: no save is recorded while a machine that answers could still report a disagreement in its steps.
    pub fn hear_comparisons(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        snapshots: &Snapshots,
    ) -> Option<StepNumber> {
        if let Some(hearing) = &mut self.disagreements.hearing {
            let have_answered = cx.ask_for_answers(hearing.steps.machines.iter().copied(), hearing.asked_at);
            if have_answered && hearing.is_second_round
                || Probe::HearingTimedOut.hit_if(cx.now >= hearing.ends_at)
            {
                self.disagreements.hearing = None;
            } else if have_answered {
                (hearing.asked_at, hearing.is_second_round) = (cx.now, true);
                let _ = cx.ask_for_answers(hearing.steps.machines.iter().copied(), cx.now);
            }
        }
        let is_needed = |it: &Unheard| snapshots.next_step_to_save() >= Some(it.first);
        if self.disagreements.hearing.is_none() && self.disagreements.unheard.as_ref().is_some_and(is_needed)
        {
            self.begin_hearing(cx, shards, snapshots);
        }
        let Disagreements { unheard, hearing, .. } = &self.disagreements;
        hearing.iter().map(|it| &it.steps).chain(unheard).map(|steps| steps.first).min()
    }

    /// It is of the steps that the watermark has passed, and waits until those include all of the next save's.
    fn begin_hearing(&mut self, cx: &mut Context, shards: &Shards, snapshots: &Snapshots) {
        let (watermark, epoch) = (self.watermark(cx, snapshots), cx.state(self.id).epoch);
        let Disagreements { commits, unheard, hearing, .. } = &mut self.disagreements;
        let is_passed = |key: StepKey| key.epoch < epoch || watermark.has_passed(key.ticket);
        let later =
            commits.iter().rev().take_while(|(key, _)| !is_passed(*key)).map(|&(_, number)| number).min();
        let Some(steps) = unheard.take_if(|_| later.is_none() || later > snapshots.next_step_to_save())
        else {
            return;
        };
        *unheard = later.map(|first| Unheard { first, machines: steps.machines.clone(), ..steps });
        for &machine in steps.machines.iter().filter(|&&it| shards.has_entered(it) && !shards.is_holder(it)) {
            cx.command_at_once(machine, Command::Advance(self.id, epoch, watermark.clone()));
        }
        let _ = cx.ask_for_answers(steps.machines.iter().copied(), cx.now);
        let ends_at = cx.now + LONGEST_HEARING * cx.slack().factor();
        *hearing = Some(Hearing { steps, asked_at: cx.now, is_second_round: false, ends_at });
    }

    pub fn doubted_step(&self, key: StepKey) -> DoubtedStep {
        let mut slots = self.order.slots.iter();
        let slot = slots.find(|slot| slot.attempt.as_ref().is_some_and(|attempt| attempt.key == key));
        let commits = &self.disagreements.commits;
        match (slot.and_then(|slot| slot.pending.step()), commits.iter().rfind(|commit| commit.0 == key)) {
            (Some(step), _) => DoubtedStep::Running(step.request.key.to_string()),
            (None, Some(&(_, number))) => DoubtedStep::Committed(number),
            _ if commits.len() == COMMITS_REMEMBERED && key < commits[0].0 => DoubtedStep::Forgotten,
            _ => DoubtedStep::TakenBack,
        }
    }

    /// Whether a session is open that no disagreement has stopped.
    pub fn has_unstopped_session(&self) -> bool {
        self.sessions.keys().any(|id| !self.disagreements.stopped.contains(id))
    }

    /// Fails every step of the sessions that are open, and all that they send later.
    pub fn stop_sessions(&mut self, cx: &mut Context, why: String) {
        self.disagreements.stopped = self.sessions.keys().copied().collect();
        for id in self.disagreements.stopped.clone() {
            self.give_up(cx, id, CallId(0), &Error::Invalid(why.clone()));
        }
        self.disagreements.why = why;
    }

    pub fn check_not_stopped(&self, id: SessionId) -> Result<(), Error> {
        let Disagreements { stopped, why, .. } = &self.disagreements;
        if stopped.contains(&id) { Err(Error::Invalid(why.clone())) } else { Ok(()) }
    }
}
