//! What the leader knows of each copy of each shard, in this epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::workspace::Metadata;
use stepwise_program::TaskId;
use stepwise_protocol::control::ChoreError;
use stepwise_protocol::{ChoreId, ShardId, VariableId, Version};

use super::Shards;
use crate::cluster::faults::Fault;
use crate::context::Context;

/// One copy of a shard.
pub(super) type Holding = (ShardId, TaskId);

/// A task's queue of chores, and its pipe, are shared with other workspaces, so the rest of its loads wait in the leader.
pub(super) const LOADS_A_TASK: usize = 512;

#[derive(Debug, Default)]
pub(super) struct CopyStates {
    /// Each live copy in the catalog.
    pub(super) by_copy: BTreeMap<Holding, State>,
    /// The first version of each copy that was made from another in this term.
    pub(super) made_at: BTreeMap<Holding, Version>,
    /// When to look for those that are `Missing`, or that the store has failed, if there might be any.
    pub(super) load_at: Option<Duration>,
    pub(super) loads: BTreeMap<ChoreId, Holding>,
    /// The last load that was begun for a copy. It may have ended.
    last_loads: BTreeMap<Holding, ChoreId>,
    /// When the store first failed a load and how, unless some load has got further since.
    pub(super) stall: Option<(Duration, ChoreError)>,
    /// When the loads began, or one last got further.
    pub(super) progress_at: Duration,
}

/// What the leader knows of one copy.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum State {
    /// Its task has not said yet, in this epoch.
    Unknown,
    /// It is not there, and no step has written it since it was loaded or saved.
    Missing,
    /// This many thousandths are in.
    Loading(u16),
    /// The load failed, at this time.
    Failed(ChoreError, Duration),
    Held,
}

impl CopyStates {
    pub fn new(metadata: &Metadata) -> Self {
        let mut states = Self::default();
        states.follow(metadata);
        states
    }

    /// Notes that a task is to load a shard whose value the store or the initializer has.
    pub fn request_load(&mut self, shard: ShardId, task: TaskId) {
        self.forget(shard, task);
        self.by_copy.insert((shard, task), State::Missing);
        self.load_at = Some(Duration::ZERO);
    }

    pub fn note_load(&mut self, chore: ChoreId, copy: Holding) {
        self.loads.insert(chore, copy);
        self.last_loads.insert(copy, chore);
        self.by_copy.insert(copy, State::Loading(0));
    }

    /// Forgets a copy that is no longer live.
    pub fn forget(&mut self, shard: ShardId, task: TaskId) {
        if let Some(chore) = self.last_loads.remove(&(shard, task)) {
            self.loads.remove(&chore);
        }
        self.by_copy.remove(&(shard, task));
        self.made_at.remove(&(shard, task));
    }

    /// Whether a task has confirmed its copy in this epoch.
    pub fn is_held(&self, shard: ShardId, task: TaskId) -> bool {
        self.by_copy.get(&(shard, task)) == Some(&State::Held)
    }

    pub fn has_failed(&self, shard: ShardId, task: TaskId) -> bool {
        matches!(self.by_copy.get(&(shard, task)), Some(State::Failed(..)))
    }

    /// Whether every task that can be reached has answered this epoch's inventory.
    pub fn has_heard_all(&self, cx: &Context) -> bool {
        self.by_copy.iter().all(|((_, task), state)| *state != State::Unknown || cx.outage(*task).is_some())
    }

    /// Whether every copy has been confirmed, and can still be reached.
    pub fn are_all_held(&self, cx: &Context) -> bool {
        self.by_copy.iter().all(|((_, task), state)| *state == State::Held && cx.outage(*task).is_none())
    }

    /// The variables of which some copy has not been confirmed, or cannot be reached.
    pub fn absent_variables(&self, cx: &Context) -> BTreeSet<VariableId> {
        let is_held = |task, state: &State| *state == State::Held && cx.outage(task).is_none();
        let absent = self.by_copy.iter().filter(|((_, task), state)| !is_held(*task, state));
        absent.map(|((shard, _), _)| shard.variable).collect()
    }

    /// Forgets what it knew by the numbers of a variable's shards. The next epoch asks again.
    pub fn renumber(&mut self, variable: VariableId) {
        self.by_copy.retain(|(shard, _), _| shard.variable != variable);
        self.made_at.retain(|(shard, _), _| shard.variable != variable);
    }

    /// Forgets all that was known of the shards, whose versions have changed.
    pub fn start_over(&mut self) {
        self.by_copy.clear();
        self.made_at.clear();
        self.loads.clear();
        self.stall = None;
    }

    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        let stopped: Vec<_> = self.loads.extract_if(.., |_, (_, task)| fault.stops(*task)).collect();
        for (chore, (shard, task)) in stopped {
            cx.chores.remove(&chore);
            self.request_load(shard, task);
        }
    }

    pub fn load_ended(&mut self, copy: Holding, error: Option<ChoreError>, now: Duration) {
        match &error {
            None => (self.stall, self.progress_at) = (None, now),
            Some(error @ ChoreError::Store(_)) => {
                if self.stall.is_none() {
                    tracing::warn!(%error, "a load failed, and will go on");
                    self.stall = Some((now, error.clone()));
                }
                self.load_at.get_or_insert(now);
            }
            Some(_) => {}
        }
        if let Some(state) = self.by_copy.get_mut(&copy) {
            *state = error.map_or(State::Held, |error| State::Failed(error, now));
        }
    }

    /// Starts an epoch: every shard that was held must be confirmed again.
    pub fn follow(&mut self, metadata: &Metadata) {
        self.made_at.retain(|(shard, _), _| metadata.catalog.contains_key(&shard.variable));
        self.by_copy.retain(|(shard, task), state| {
            let entry = metadata.catalog.get(&shard.variable);
            *state != State::Held
                && entry.is_some_and(|entry| entry.holders(shard.index).any(|it| it == *task))
        });
        self.loads.retain(|_, copy| self.by_copy.contains_key(copy));
        self.last_loads.retain(|_, chore| self.loads.contains_key(chore));
        for (&variable, entry) in metadata.catalog.iter() {
            for (index, task) in entry.holdings() {
                self.by_copy.entry((ShardId { variable, index }, task)).or_insert(State::Unknown);
            }
        }
    }
}

impl Shards {
    pub fn copy_count(&self) -> usize {
        self.states.by_copy.len()
    }

    /// When the holders were last reviewed.
    pub fn reviewed_at(&self) -> Duration {
        self.copies.reviewed_at
    }

    /// Whether no shard is being loaded, copied, moved or divided.
    pub fn are_at_rest(&self) -> bool {
        self.copies.are_settled()
            && self.states.load_at.is_none()
            && !self.has_unfinished_loads()
            && self.streams.is_idle()
            && self.moves.is_empty()
            && self.successors.is_none()
    }
}
