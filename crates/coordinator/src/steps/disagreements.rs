//! Stops the sessions of a workspace once two machines have made different bits of the same work.
//!
//! One of them has a faulty processor or memory, and nothing says which. The slower one's result may come after the step has committed.

use std::collections::{BTreeSet, VecDeque};

use stepwise_protocol::client::{CallId, Error, SessionId};
use stepwise_protocol::{StepKey, StepNumber};

use super::Steps;
use crate::context::Context;

/// How many commits of steps with backups are remembered, so that a late report of a disagreement can name its step.
const COMMITS_REMEMBERED: usize = 4096;

#[derive(Debug, Default)]
pub struct Disagreements {
    commits: VecDeque<(StepKey, StepNumber)>,
    /// The sessions that were open at the last disagreement, and what they are told.
    stopped: BTreeSet<SessionId>,
    why: String,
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
    pub fn note_commit(&mut self, key: StepKey, number: StepNumber) {
        if self.commits.len() == COMMITS_REMEMBERED {
            self.commits.pop_front();
        }
        self.commits.push_back((key, number));
    }
}

impl Steps {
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
