//! What keeps a session's order when its requests are sent again, perhaps to another leader.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use stepwise_graph::GraphError;
use stepwise_protocol::Generation;
use stepwise_protocol::client::{CallId, Open, SessionId};

use super::change::{HashedKey, Horizon, SessionEdit, SessionsEdit};
use super::manifest::Serial;
use super::saving::Place;

/// The sessions remembered in a workspace. The one that has been idle longest makes room.
const SESSIONS_KEPT: usize = 4096;
/// A failure older than these is told again as `Unavailable`, which is as true but says less.
const FAILURES_KEPT: usize = 32;
/// How many of a session's saves are remembered. An older one that is sent again fails, unless it has no name and may take in later steps.
const SAVES_KEPT: usize = 64;
/// How many of a workspace's cancelled keys are remembered, so that no call which is sent again runs them.
const CANCELS_KEPT: usize = 1024;
/// How many starts of the masters are remembered. A session that has missed more is held to the oldest of these.
const STARTS_KEPT: usize = 32;

/// What is remembered of a workspace's most recently active sessions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sessions {
    traces: BTreeMap<SessionId, Trace>,
    edits: u64,
    /// Those of the last times that the masters resumed, since a loss last covered whatever lay beyond them.
    #[serde(default)]
    horizons: VecDeque<Horizon>,
    /// Each with the count of edits at its cancel, and the call that cancelled it.
    #[serde(default)]
    cancelled: BTreeMap<HashedKey, (u64, SessionId, CallId)>,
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
    /// That of the first time that the masters resumed since it was last opened, for a client that cannot say which it has come through.
    #[serde(default)]
    horizon: Option<Horizon>,
    last_edit: u64,
}

impl Sessions {
    /// What a session has left in the log, unless it is new or has been forgotten.
    pub fn get(&self, session: SessionId) -> Option<&Trace> {
        self.traces.get(&session)
    }

    /// The most that a session which connects again can know of this log. If it knows more, the log has lost that.
    ///
    /// Rule: it is held to the first start that it has not come through. It says which it has, since old disks can forget an opening.
    pub fn horizon_of(&self, open: &Open) -> Option<Horizon> {
        match (&open.identity.as_ref()?.starts, self.get(open.session)) {
            (Some(starts), _) => {
                self.horizons.iter().rev().take_while(|it| !starts.contains(&it.start)).last().copied()
            }
            (None, Some(trace)) => trace.horizon,
            // It may have been opened since, and forgotten.
            (None, None) => self.horizons.back().copied().filter(|_| self.traces.len() < SESSIONS_KEPT),
        }
    }

    /// The starts that a session has come through once it is open.
    pub fn starts(&self) -> Vec<u64> {
        self.horizons.iter().map(|it| it.start).collect()
    }

    /// The call that cancelled this key, unless a program has asked for the key since.
    pub fn cancel_of(&self, key: HashedKey) -> Option<(SessionId, CallId)> {
        self.cancelled.get(&key).map(|&(_, session, call)| (session, call))
    }

    pub(crate) fn edit_all(&mut self, edit: &SessionsEdit) {
        self.edits += 1;
        match *edit {
            SessionsEdit::Resumed(horizon) => {
                if self.horizons.len() == STARTS_KEPT {
                    self.horizons.pop_front();
                }
                self.horizons.push_back(horizon);
                self.traces.values_mut().for_each(|trace| _ = trace.horizon.get_or_insert(horizon));
            }
            SessionsEdit::Cancelled(key, session, call) => {
                self.cancelled.insert(key, (self.edits, session, call));
                if self.cancelled.len() > CANCELS_KEPT
                    && let Some((&oldest, _)) = self.cancelled.iter().min_by_key(|(_, (at, ..))| *at)
                {
                    self.cancelled.remove(&oldest);
                }
            }
            SessionsEdit::Renewed(key) => _ = self.cancelled.remove(&key),
        }
    }

    /// Follows a loss that is not exact, of which every session hears.
    pub(crate) fn forget_horizons(&mut self) {
        self.horizons.clear();
        self.traces.values_mut().for_each(|trace| trace.horizon = None);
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
            SessionEdit::Opened { attempt } => (self.attempt, self.horizon) = (attempt, None),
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
