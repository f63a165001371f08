//! Brings the workers' shards into line with the ledger, epoch by epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_planner::{MachineId, TaskId};

use super::{Fault, Workspace};
use crate::client::Error;
use crate::control::{Chore, ChoreError, ChoreOrder, Command, NewEpoch};
use crate::coordinator::context::Context;
use crate::coordinator::wait::Wait;
use crate::ledger::workspace::Book;
use crate::{ChoreId, Epoch, ShardId, VariableId, Version};

/// How long a failed load stands as the answer before it is tried again.
const RELOAD_AFTER: Duration = Duration::from_secs(1);

/// One copy of a shard.
type Holding = (ShardId, TaskId);

#[derive(Debug, Default)]
pub(super) struct Shards {
    /// The machines that have been told of this epoch, and whether each has answered.
    entered: BTreeMap<MachineId, bool>,
    /// Each live copy in the catalog.
    states: BTreeMap<Holding, State>,
    /// The first version of each copy that was made from another in this term.
    pub made_at: BTreeMap<Holding, Version>,
    /// Those of them that hold any shard, or have been asked to.
    holders: BTreeSet<MachineId>,
    /// Whether any might be `Missing`.
    any_missing: bool,
    pub loads: BTreeMap<ChoreId, Holding>,
    /// When the homes were last checked for tasks that are not coming back.
    pub watched_at: Duration,
}

/// What the leader knows of one copy.
#[derive(Clone, Debug, PartialEq)]
enum State {
    /// Its task has not said yet, in this epoch.
    Unknown,
    /// It is not there, and no step has written its variable since that was loaded.
    Missing,
    /// This many thousandths are in.
    Loading(u16),
    /// The load failed, at this time.
    Failed(ChoreError, Duration),
    Held,
}

impl Shards {
    pub fn new(book: &Book) -> Self {
        let mut shards = Self::default();
        shards.follow(book);
        shards
    }

    pub fn machines(&self) -> Vec<MachineId> {
        self.entered.keys().copied().collect()
    }

    pub fn holders(&self) -> impl Iterator<Item = MachineId> {
        self.holders.iter().copied()
    }

    pub fn is_holder(&self, machine: MachineId) -> bool {
        self.holders.contains(&machine)
    }

    pub fn was_told(&self, machine: MachineId) -> bool {
        self.entered.contains_key(&machine)
    }

    pub fn has_entered(&self, machine: MachineId) -> bool {
        self.entered.get(&machine) == Some(&true)
    }

    /// Forgets a machine that was lost.
    pub fn leave(&mut self, machine: MachineId) {
        self.entered.remove(&machine);
        self.holders.remove(&machine);
    }

    /// Notes that a task is to load a pristine variable's shard.
    pub fn want(&mut self, shard: ShardId, task: TaskId) {
        self.forget(shard, task);
        self.states.insert((shard, task), State::Missing);
        self.any_missing = true;
    }

    /// Forgets a copy that is no longer live.
    pub fn forget(&mut self, shard: ShardId, task: TaskId) {
        self.loads.retain(|_, loading| *loading != (shard, task));
        self.states.remove(&(shard, task));
        self.made_at.remove(&(shard, task));
    }

    /// Whether a task has vouched for its copy in this epoch.
    pub fn is_held(&self, shard: ShardId, task: TaskId) -> bool {
        self.states.get(&(shard, task)) == Some(&State::Held)
    }

    pub fn has_failed(&self, shard: ShardId, task: TaskId) -> bool {
        matches!(self.states.get(&(shard, task)), Some(State::Failed(..)))
    }

    /// Whether every task that can be reached has answered this epoch's roll call.
    pub fn has_heard_all(&self, cx: &Context) -> bool {
        self.states.iter().all(|((_, task), state)| *state != State::Unknown || cx.outage(*task).is_some())
    }

    /// Forgets all that was known of the shards, whose versions have changed.
    pub fn start_over(&mut self) {
        self.states.clear();
        self.made_at.clear();
        self.loads.clear();
    }

    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        let stopped: Vec<_> = self.loads.extract_if(.., |_, (_, task)| fault.stops(*task)).collect();
        for (chore, (shard, task)) in stopped {
            cx.chores.remove(&chore);
            self.want(shard, task);
        }
    }

    pub fn load_ended(&mut self, copy: Holding, error: Option<ChoreError>, now: Duration) {
        if let Some(state) = self.states.get_mut(&copy) {
            *state = error.map_or(State::Held, |error| State::Failed(error, now));
        }
    }

    /// Starts an epoch: every shard that was held must be vouched for again.
    fn follow(&mut self, book: &Book) {
        self.made_at.retain(|(shard, _), _| book.catalog.contains_key(&shard.variable));
        self.states.retain(|(shard, task), state| {
            let entry = book.catalog.get(&shard.variable);
            *state != State::Held
                && entry.is_some_and(|entry| entry.holders(shard.index).any(|it| it == *task))
        });
        for (&variable, entry) in &book.catalog {
            for (index, task) in entry.holdings() {
                self.states.entry((ShardId { variable, index }, task)).or_insert(State::Unknown);
            }
        }
    }
}

impl Workspace {
    /// Tells a machine of the epoch, unless it has been told or cannot be.
    ///
    /// Rule: a shard that slept through epochs learns where each one ended. Its last committed version says
    /// so, because a version names the epoch that wrote it.
    pub fn enter(&mut self, cx: &mut Context, machine: MachineId) {
        // A broken epoch may have reached this machine before it was lost, so it must hear of the next.
        self.end_broken_epoch(cx);
        if self.shards.was_told(machine) || cx.members.connection(machine).is_none() {
            return;
        }
        let state = cx.state(self.id);
        let mut shards = Vec::new();
        for (&variable, entry) in &state.book.catalog {
            let here = entry.holdings().filter(|(_, home)| home.machine == machine);
            shards.extend(here.map(|(index, home)| (home.index, ShardId { variable, index }, entry.version)));
        }
        if !shards.is_empty() {
            self.shards.holders.insert(machine);
        }
        cx.command(machine, Command::Enter(NewEpoch { workspace: self.id, epoch: state.epoch, shards }));
        self.shards.entered.insert(machine, false);
    }

    pub(super) fn announce_epoch(&mut self, cx: &mut Context) {
        let book = cx.book(self.id);
        self.shards.follow(book);
        self.shards.holders.clear();
        let mut machines: Vec<_> = std::mem::take(&mut self.shards.entered).into_keys().collect();
        machines.extend(book.machines());
        machines.into_iter().for_each(|machine| self.enter(cx, machine));
    }

    pub fn entered(&mut self, cx: &Context, machine: MachineId, epoch: Epoch) {
        if epoch == cx.state(self.id).epoch {
            self.shards.entered.entry(machine).and_modify(|answered| *answered = true);
            self.order.spread_again();
        }
    }

    pub fn holding(&mut self, cx: &mut Context, task: TaskId, epoch: Epoch, missing: &[ShardId]) {
        let state = cx.state(self.id);
        if epoch != state.epoch {
            return;
        }
        let (mut lost, mut failovers) = (None, Vec::new());
        for (&variable, entry) in &state.book.catalog {
            for (index, _) in entry.holdings().filter(|&(_, holder)| holder == task) {
                let shard = ShardId { variable, index };
                if self.shards.states[&(shard, task)] != State::Unknown {
                } else if !missing.contains(&shard) {
                    self.shards.states.insert((shard, task), State::Held);
                } else if entry.is_pristine() {
                    self.shards.want(shard, task);
                } else if entry.holders(index).count() > 1 {
                    // If the others turn out to have lost theirs too, the last to say so causes the rollback.
                    failovers.push((shard, entry.holders(index).filter(|&holder| holder != task).collect()));
                } else {
                    lost = Some(format!(
                        "{} no longer has shard {index} of '{}'",
                        cx.task_name(task),
                        entry.name()
                    ));
                }
            }
        }
        if !failovers.is_empty() {
            // No step that uses these shards is running, since they were never vouched for in this epoch.
            failovers.into_iter().for_each(|(shard, holders)| self.set_holders(cx, shard, holders));
            self.follow_holders(cx);
        }
        if let Some(reason) = lost {
            if cx.state(self.id).doubted_since.is_some() {
                return self.witness.note_missing_shard();
            }
            self.lose_shard(cx, reason);
        }
    }

    /// Whether tasks that will soon answer have yet to say if they still hold their shards.
    pub fn is_calling_roll(&self, cx: &Context) -> bool {
        let catalog = &cx.book(self.id).catalog;
        let mut unknown = self.shards.states.iter().filter(|(_, state)| **state == State::Unknown);
        unknown.any(|((shard, task), _)| {
            !catalog[&shard.variable].is_pristine() && (!cx.members.assembled || cx.outage(*task).is_none())
        })
    }

    pub fn load_progressed(&mut self, chore: ChoreId, thousandths: u16) {
        if let Some(copy) = self.shards.loads.get(&chore)
            && let Some(State::Loading(done)) = self.shards.states.get_mut(copy)
        {
            *done = thousandths.min(999);
        }
    }

    /// What is left of the loads that can go ahead. One that has failed, or whose task is away, is not counted.
    pub fn loading_bytes(&self, cx: &Context) -> u64 {
        let left = |(&(shard, task), state): (&Holding, &State)| {
            let entry = cx.book(self.id).catalog.get(&shard.variable).filter(|entry| entry.is_pristine())?;
            let done = match state {
                _ if task != entry.homes[shard.index as usize] || cx.outage(task).is_some() => return None,
                State::Unknown | State::Missing => 0,
                State::Loading(done) => u64::from(*done),
                _ => return None,
            };
            Some(entry.declaration.shard_bytes(shard.index).saturating_mul(1000 - done).div_ceil(1000))
        };
        self.shards.states.iter().filter_map(left).sum()
    }

    pub(super) fn load_shards(&mut self, cx: &mut Context) {
        if !std::mem::take(&mut self.shards.any_missing) {
            return;
        }
        let missing = self.shards.states.iter().filter(|(_, state)| **state == State::Missing);
        for copy in missing.map(|(&copy, _)| copy).collect::<Vec<_>>() {
            self.load(cx, copy);
        }
    }

    /// Checks that every copy of every shard of a variable is held.
    pub(super) fn check_variable(&mut self, cx: &mut Context, variable: VariableId) -> Result<(), Wait> {
        let shards = cx.book(self.id).catalog[&variable].homes.len() as u32;
        let shards = (0..shards).map(|index| ShardId { variable, index });
        Wait::gravest(
            shards.flat_map(|shard| [self.check_shard(cx, shard).map(drop), self.check_standbys(cx, shard)]),
        )
    }

    /// A standby that is not held soon will be, or will be declared dead.
    pub(super) fn check_standbys(&self, cx: &Context, shard: ShardId) -> Result<(), Wait> {
        let entry = &cx.book(self.id).catalog[&shard.variable];
        Wait::gravest(entry.holders(shard.index).skip(1).map(|task| {
            cx.reach(entry.name(), shard.index, task)?;
            if self.shards.is_held(shard, task) { Ok(()) } else { Err(Wait::Busy) }
        }))
    }

    /// The task that holds a shard, if one does.
    pub(super) fn check_shard(&mut self, cx: &mut Context, shard: ShardId) -> Result<TaskId, Wait> {
        let Some(entry) = cx.book(self.id).catalog.get(&shard.variable) else {
            return Err(Wait::Hopeless(Error::Invalid("the variable has been dropped".into())));
        };
        let home = entry.homes[shard.index as usize];
        cx.reach(entry.name(), shard.index, home)?;
        match &self.shards.states[&(shard, home)] {
            State::Held => Ok(home),
            State::Failed(error, at) if cx.now - *at < RELOAD_AFTER => {
                let why = format!("shard {} of '{}' cannot be loaded: {error}", shard.index, entry.name());
                Err(match error {
                    ChoreError::Damaged(_) => Wait::Hopeless(Error::Checkpoint(why)),
                    ChoreError::Invalid(_) => {
                        Wait::Hopeless(Error::Placement(entry.declaration.variable.blame(why)))
                    }
                    ChoreError::Store(_) | ChoreError::Gone => Wait::Trouble(*at, why),
                })
            }
            State::Failed(..) => {
                self.load(cx, (shard, home));
                Err(Wait::Busy)
            }
            _ => Err(Wait::Busy),
        }
    }

    /// The task to ask for a pinned version: the home, unless its copy is younger than that.
    pub(super) fn find_version(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        version: Version,
    ) -> Result<TaskId, Wait> {
        let home = self.check_shard(cx, shard)?;
        let is_old_enough = |&task: &TaskId| self.shards.made_at.get(&(shard, task)) <= Some(&version);
        let task = cx.book(self.id).catalog[&shard.variable].holders(shard.index).find(is_old_enough);
        match task {
            Some(task) if task != home => self.check_standbys(cx, shard).map(|()| task),
            _ => Ok(home),
        }
    }

    pub(super) fn give_chore(
        &mut self,
        cx: &mut Context,
        home: TaskId,
        (shard, version): (ShardId, Version),
        chore: impl FnOnce(ChoreId) -> Chore,
    ) -> ChoreId {
        self.enter(cx, home.machine);
        self.shards.holders.insert(home.machine);
        let (id, workspace) = (ChoreId(cx.fresh_id()), self.id);
        cx.chores.insert(id, workspace);
        let order = ChoreOrder { id, task: home.index, workspace, shard, version, chore: chore(id) };
        cx.command(home.machine, Command::Chore(order));
        id
    }

    fn load(&mut self, cx: &mut Context, (shard, task): Holding) {
        let book = cx.book(self.id);
        let entry = &book.catalog[&shard.variable];
        assert!(entry.is_pristine(), "loading a variable that has been written would undo steps in silence");
        if cx.outage(task).is_some() {
            self.shards.any_missing = true;
            return;
        }
        let variable = &entry.declaration.variable;
        let saved = book.base().and_then(|base| base.variables.get(&shard.variable));
        let load = Chore::Load {
            dtype: variable.dtype,
            shape: variable.shape.clone(),
            rows: variable.sharding().range(shard.index),
            source: entry.declaration.source(saved, shard.index),
        };
        let chore = self.give_chore(cx, task, (shard, entry.version), |_| load);
        self.shards.loads.insert(chore, (shard, task));
        self.shards.states.insert((shard, task), State::Loading(0));
    }
}
