//! What keeps a session's order when its requests are sent again, perhaps to another leader.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use stepwise_graph::GraphError;
use stepwise_protocol::client::{CallId, SessionId};
use stepwise_protocol::{Generation, StepNumber, VariableId};

use super::change::SessionEdit;
use super::manifest::Serial;
use super::metadata::Metadata;

/// The sessions remembered in a workspace. The one that has been idle longest makes room.
const SESSIONS_KEPT: usize = 4096;
/// A failure older than these is told again as `Unavailable`, which is as true but says less.
const FAILURES_KEPT: usize = 32;
/// How many of a session's saves are remembered. An older one that is sent again fails, unless it has no name and may take in later steps.
const SAVES_KEPT: usize = 64;

/// What is remembered of a workspace's most recently active sessions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sessions {
    traces: BTreeMap<SessionId, Trace>,
    edits: u64,
}

/// What one session has left in the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// Its newest connection.
    pub attempt: u64,
    /// The last call that had its turn in the order.
    passed: Option<CallId>,
    /// The last call that must not be repeated, and the generation that it left.
    pub did: Option<(CallId, Generation)>,
    /// The last streak that broke, and the first call in it that failed.
    broken: Option<(u64, CallId)>,
    failures: VecDeque<(CallId, GraphError)>,
    /// Its latest saves, each with its checkpoint once it has one.
    #[serde(default)]
    saves: BTreeMap<CallId, (Place, Option<Serial>)>,
    last_edit: u64,
}

/// A save's place in the order. To create, drop or grow a variable takes no step, so the step alone does not say it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The generation of the last loss before it.
    pub last_loss: Generation,
    /// The last step before it.
    pub step: StepNumber,
    /// Every later variable has this id or a higher one.
    pub next_variable: VariableId,
    /// How many variables there were.
    pub variables: usize,
}

impl Place {
    /// The present.
    pub fn of(metadata: &Metadata) -> Self {
        let Metadata { head, next_variable, ref catalog, .. } = *metadata;
        Self { last_loss: metadata.last_loss(), step: head, next_variable, variables: catalog.len() }
    }

    /// This place, but at another step, and with only those of its variables that are among these.
    pub fn among<'a>(&self, step: StepNumber, variables: impl Iterator<Item = &'a VariableId>) -> Self {
        Self { step, variables: variables.filter(|&&it| it < self.next_variable).count(), ..*self }
    }
}

impl Sessions {
    /// What a session has left in the log, unless it is new or has been forgotten.
    pub fn get(&self, session: SessionId) -> Option<&Trace> {
        self.traces.get(&session)
    }

    /// Makes a change to one session, in the workspace's present generation.
    pub fn edit(&mut self, session: SessionId, edit: &SessionEdit, generation: Generation) {
        self.edits += 1;
        let trace = self.traces.entry(session).or_default();
        trace.last_edit = self.edits;
        trace.edit(edit, generation);
        if self.traces.len() > SESSIONS_KEPT
            && let Some((&idlest, _)) = self.traces.iter().min_by_key(|(_, trace)| trace.last_edit)
        {
            self.traces.remove(&idlest);
        }
    }
}

impl Trace {
    /// Whether this call's turn is over, so that it would now take effect behind a later one.
    pub fn has_passed(&self, call: CallId) -> bool {
        Some(call) <= self.passed
    }

    /// Whether an earlier step's failure takes this one with it.
    pub fn is_broken(&self, streak: u64, call: CallId) -> bool {
        self.broken.is_some_and(|(broken, from)| streak < broken || (streak == broken && call >= from))
    }

    /// The error of a call whose step failed by its own fault, if that is still remembered.
    pub fn failure(&self, call: CallId) -> Option<&GraphError> {
        self.failures.iter().find(|(failed, _)| *failed == call).map(|(_, error)| error)
    }

    /// The place of a save that has been sent before, and its checkpoint if it has one.
    pub fn save(&self, call: CallId) -> Option<(Place, Option<Serial>)> {
        self.saves.get(&call).copied()
    }

    fn edit(&mut self, edit: &SessionEdit, generation: Generation) {
        match *edit {
            SessionEdit::Opened { attempt } => self.attempt = attempt,
            SessionEdit::Passed(call) => self.pass(call),
            SessionEdit::Did(call) => {
                self.pass(call);
                self.did = Some((call, generation));
            }
            SessionEdit::Failed(call, ref error) => {
                self.pass(call);
                if self.failures.len() == FAILURES_KEPT {
                    self.failures.pop_front();
                }
                self.failures.push_back((call, error.clone()));
            }
            SessionEdit::BrokeStreak { streak, call } => self.broken = Some((streak, call)),
            SessionEdit::Save(call, place, checkpoint) => {
                self.pass(call);
                self.saves.insert(call, (place, checkpoint));
                if self.saves.len() > SAVES_KEPT {
                    self.saves.pop_first();
                }
            }
        }
    }

    fn pass(&mut self, call: CallId) {
        self.passed = self.passed.max(Some(call));
    }
}
