//! Loads the shards that are missing, and says when a step or a chore can use them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use stepwise_ledger::saving::Repair;
use stepwise_ledger::shard_versions::ShardSubset;
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::client::Error;
use stepwise_protocol::control::{Chore, ChoreError};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{ChoreId, ShardId, VariableId, Version};

use super::rehoming::reach_holder;
use super::states::{Holding, LOADS_A_TASK, State};
use super::{Shards, Successors};
use crate::TICK;
use crate::context::Context;
use crate::wait::{BULK_BYTES, SHARD_OVERHEAD_BYTES, Wait};

/// How long a failed load stands as the answer before it is tried again.
const RELOAD_AFTER: Duration = Duration::from_secs(1);
/// For this long after the store has failed a load, any other that gets further shows that it was only swamped.
const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(5);
/// This much of the silence before a failure counts as trouble too, so that the leader answers before the client gives up.
const SILENCE_COUNTED: Duration = Duration::from_secs(4);
/// The leader begins no more loads in one turn once their recipes name this many parts.
const PARTS_A_TURN: usize = 16_384;

/// A shard whose home is out of reach or silent.
#[derive(Debug)]
pub struct AbsentShard {
    pub rows: Range<usize>,
    pub since: Duration,
    pub why: String,
}

impl Shards {
    /// The absent shards of each variable that has any, by its name.
    pub fn out_of_reach<'a>(&self, cx: &'a Context) -> BTreeMap<&'a str, Vec<AbsentShard>> {
        let mut absent = BTreeMap::<_, Vec<_>>::new();
        for (&variable, entry) in cx.metadata(self.id).catalog.iter() {
            for (shard, home) in entry.shards() {
                let trouble = match reach_holder(cx, self.id, ShardId { variable, index: shard }, home) {
                    Err(Wait::Trouble(since, why)) => Some((since, why)),
                    _ => self.silence_at(cx, home),
                };
                let Some((since, why)) = trouble else { continue };
                let rows = entry.sharding().range(shard);
                absent.entry(entry.name()).or_default().push(AbsentShard { rows, since, why });
            }
        }
        absent
    }

    /// Since when one of a shard's holders has been silent, if one is, and what to tell a client of it.
    pub fn silence_of(&self, cx: &Context, shard: ShardId) -> Option<(Duration, String)> {
        let entry = cx.metadata(self.id).catalog.get(&shard.variable)?;
        entry.holders(shard.index).find_map(|task| self.silence_at(cx, task))
    }

    /// A machine that is filling its memory can stall for seconds, and is judged by how far its loads get.
    fn silence_at(&self, cx: &Context, task: TaskId) -> Option<(Duration, String)> {
        cx.silence_among(|suspect| suspect.includes(task) && !self.is_filling(cx, Some(task.machine)))
    }

    /// Whether the loads that are under way, on one machine or on all, are large enough to explain a long wait.
    pub fn is_filling(&self, cx: &Context, machine: Option<MachineId>) -> bool {
        let catalog = &cx.metadata(self.id).catalog;
        let mut loads =
            self.states.loads.values().filter(|(_, task)| machine.is_none_or(|it| it == task.machine));
        let mut bytes = 0;
        loads.any(|(shard, _)| {
            let entry = catalog.get(&shard.variable);
            bytes += SHARD_OVERHEAD_BYTES + entry.map_or(0, |it| it.declaration.shard_bytes(shard.index));
            bytes >= BULK_BYTES
        })
    }

    pub fn is_loading(&self) -> bool {
        !self.states.loads.is_empty()
    }

    /// The variables of which some copy of some shard is not held, or cannot be reached.
    pub fn absent_variables(&self, cx: &Context) -> BTreeSet<VariableId> {
        self.states.absent_variables(cx)
    }

    /// The shards that no task holds, and whose parts have been found missing or damaged.
    pub fn unloadable_shards<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = ShardId> + 'a {
        let catalog = &cx.metadata(self.id).catalog;
        let is_failed = |shard: ShardId, task| {
            matches!(self.states.by_copy.get(&(shard, task)), Some(State::Failed(ChoreError::Damaged(_), _)))
        };
        self.states.by_copy.keys().map(|&(shard, _)| shard).filter(move |&shard| {
            let entry = catalog.get(&shard.variable);
            entry.is_some_and(|entry| entry.holders(shard.index).all(|task| is_failed(shard, task)))
        })
    }

    /// Whether any load is under way, or is to be tried again.
    pub fn has_unfinished_loads(&self) -> bool {
        self.is_loading() || self.states.stall.is_some()
    }

    /// Whether any of a machine's tasks is making or loading a shard.
    pub fn is_loading_on(&self, machine: MachineId) -> bool {
        self.states.loads.values().any(|(_, task)| task.machine == machine)
    }

    /// Notes that a task is to load a shard of a variable that has just been created.
    pub fn request_load(&mut self, shard: ShardId, task: TaskId) {
        self.states.request_load(shard, task);
    }

    /// Whether a task has yet to say if it holds its copy, or is loading it.
    pub fn is_coming(&self, shard: ShardId, task: TaskId) -> bool {
        matches!(self.states.by_copy.get(&(shard, task)), Some(State::Unknown | State::Loading(_)))
    }

    /// Whether a task may yet be asked to load its copy.
    pub fn may_load(&self, shard: ShardId, task: TaskId) -> bool {
        matches!(self.states.by_copy.get(&(shard, task)), Some(State::Unknown | State::Missing))
    }

    pub fn note_load_progress(&mut self, chore: ChoreId, thousandths: u16, now: Duration) {
        if let Some(copy) = self.states.loads.get(&chore)
            && let Some(State::Loading(done)) = self.states.by_copy.get_mut(copy)
        {
            (*done, self.states.stall) = (thousandths.min(999), None);
            self.states.progress_at = now;
        }
        self.successors.iter_mut().for_each(|successors| successors.load_progressed(chore, thousandths));
    }

    /// What is left of the loads that can go ahead. One that has failed for good, or whose task or store is away, is
    /// not counted.
    pub fn loading_bytes(&self, cx: &Context) -> u64 {
        let left = |(&(shard, task), state): (&Holding, &State)| {
            let entry =
                cx.metadata(self.id).catalog.get(&shard.variable).filter(|it| it.can_reload(shard.index))?;
            let done = match state {
                _ if task != entry.homes[shard.index as usize] || cx.outage(task).is_some() => return None,
                _ if self.stall_of(cx, shard).is_some() => return None,
                State::Unknown | State::Missing | State::Failed(ChoreError::Store(_), _) => 0,
                State::Loading(done) => u64::from(*done),
                _ => return None,
            };
            Some(entry.declaration.shard_bytes(shard.index).saturating_mul(1000 - done).div_ceil(1000))
        };
        let successors = self.successors.as_ref().map(Successors::loading_bytes);
        self.states.by_copy.iter().filter_map(left).chain(successors).sum()
    }

    /// Begins the loads that are due, and takes up again those that the store has failed.
    pub fn load_shards(&mut self, cx: &mut Context) {
        if self.states.load_at.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        let wanted = self.states.by_copy.iter().filter_map(|(&copy, state)| match state {
            State::Missing => Some((copy, true)),
            State::Failed(ChoreError::Store(_), at) => Some((copy, cx.now - *at >= RELOAD_AFTER)),
            _ => None,
        });
        // A task paces its own reads, however many shards they are for, but always has one in flight.
        let (mut loading, slots) = (self.loads_by_task(), cx.store_slots(self.id));
        let mut parts = 0;
        for (copy @ (shard, task), is_due) in wanted.collect::<Vec<_>>() {
            let has_turn = match loading.get(&task) {
                Some(&loads) => loads < LOADS_A_TASK,
                None => loading.len() < slots || !is_in_store(cx.metadata(self.id), shard.variable),
            };
            if is_due && has_turn && parts < PARTS_A_TURN && cx.outage(task).is_none() {
                *loading.entry(task).or_default() += 1;
                parts += self.load(cx, copy);
            } else {
                self.states.load_at = Some(cx.now + TICK.max(cx.upkeep.rest_after_scan(self.copy_count())));
            }
        }
        if self.states.load_at.is_none() && self.states.loads.is_empty() {
            self.states.stall = None;
        }
    }

    /// The tasks that are loading shards from the store.
    pub fn tasks_at_store(&self, cx: &Context) -> BTreeSet<TaskId> {
        let metadata = cx.metadata(self.id);
        let is_stored =
            |variable| metadata.catalog.contains_key(&variable) && is_in_store(metadata, variable);
        let loads = self.states.loads.values().filter(|(shard, _)| is_stored(shard.variable));
        loads
            .map(|&(_, task)| task)
            .chain(self.successors.iter().flat_map(Successors::loading_tasks))
            .collect()
    }

    fn loads_by_task(&self) -> BTreeMap<TaskId, usize> {
        let mut loads = BTreeMap::new();
        self.states.loads.values().for_each(|&(_, task)| *loads.entry(task).or_default() += 1);
        loads
    }

    /// A load that is queued or being tried again is no honest work while the store fails every one.
    fn stall_of(&self, cx: &Context, shard: ShardId) -> Option<&(Duration, ChoreError)> {
        let stall = self.states.stall.as_ref().filter(|(since, _)| cx.now - *since >= BENEFIT_OF_DOUBT);
        stall.filter(|_| is_in_store(cx.metadata(self.id), shard.variable))
    }

    /// Checks that every copy of each shard of a variable that a step needs is held.
    ///
    /// Rule: a variable's first write needs all its shards, since none can be loaded once it has been written.
    pub fn check_variable(
        &mut self,
        cx: &mut Context,
        variable: VariableId,
        subset: Option<&ShardSubset>,
        is_written: bool,
    ) -> Result<(), Wait> {
        let entry = &cx.metadata(self.id).catalog[&variable];
        let is_first_write = entry.is_pristine() && is_written;
        let shards = match subset {
            Some(subset) if !is_first_write => subset.shards.clone(),
            _ => (0..entry.homes.len() as u32).collect(),
        };
        let shards = shards.into_iter().map(|index| ShardId { variable, index });
        Wait::gravest(
            shards.flat_map(|shard| [self.check_shard(cx, shard).map(drop), self.check_standbys(cx, shard)]),
        )
    }

    /// A standby that is not held soon will be, or will be declared dead.
    pub(super) fn check_standbys(&self, cx: &Context, shard: ShardId) -> Result<(), Wait> {
        let entry = &cx.metadata(self.id).catalog[&shard.variable];
        Wait::gravest(entry.holders(shard.index).skip(1).map(|task| {
            cx.reach(entry.name(), shard.index, task)?;
            if self.states.is_held(shard, task) { Ok(()) } else { Err(Wait::Busy) }
        }))
    }

    /// The task that holds a shard, if one does.
    pub(super) fn check_shard(&mut self, cx: &mut Context, shard: ShardId) -> Result<TaskId, Wait> {
        let Some(entry) = cx.metadata(self.id).catalog.get(&shard.variable) else {
            return Err(Wait::Hopeless(Error::Invalid("the variable has been dropped".into())));
        };
        let home = entry.homes[shard.index as usize];
        reach_holder(cx, self.id, shard, home)?;
        let failure = match &self.states.by_copy[&(shard, home)] {
            State::Held => return Ok(home),
            State::Unknown => None,
            // The next review makes that copy the home.
            State::Failed(..) if entry.holders(shard.index).any(|task| self.is_sound(cx, shard, task)) => {
                None
            }
            State::Missing | State::Loading(_) | State::Failed(ChoreError::Store(_), _) => {
                self.stall_of(cx, shard).map(|(since, error)| (since, error))
            }
            State::Failed(error, at) if cx.now - *at < RELOAD_AFTER => Some((at, error)),
            State::Failed(..) => {
                self.states.request_load(shard, home);
                return Err(Wait::Busy);
            }
        };
        let Some((&since, error)) = failure else { return Err(Wait::Busy) };
        let why = format!("shard {} of '{}' cannot be loaded: {error}", shard.index, entry.name());
        Err(match error {
            ChoreError::Damaged(_) if may_fall_back(cx.state(self.id), shard.variable) => {
                let refusal = cx.check_store_has_not_gone_back().err();
                Wait::Trouble(
                    since,
                    refusal.map_or_else(|| why.clone(), |refusal| format!("{why}, and {refusal}")),
                )
            }
            ChoreError::Damaged(_) | ChoreError::Missing(_) => Wait::Hopeless(Error::Checkpoint(why)),
            ChoreError::Invalid(_) => Wait::Hopeless(Error::Placement(entry.declaration.variable.blame(why))),
            ChoreError::Store(_) => Wait::Trouble(
                self.states.progress_at.clamp(since.saturating_sub(SILENCE_COUNTED), since),
                why,
            ),
            ChoreError::Gone | ChoreError::Spent | ChoreError::Crowded => Wait::Trouble(since, why),
        })
    }

    /// Takes up at once the loads that have found a part damaged.
    pub fn retry_failed_loads(&mut self) {
        let failed = self
            .states
            .by_copy
            .iter()
            .filter(|(_, it)| matches!(it, State::Failed(ChoreError::Damaged(_), _)));
        for (shard, task) in Vec::from_iter(failed.map(|(&copy, _)| copy)) {
            self.states.request_load(shard, task);
        }
    }

    /// Loads a standby again if its load has failed and its home is away. Until it has loaded it cannot take over,
    /// and yet it keeps the shard from being given a new home.
    pub fn reload_failed_standbys(&mut self, cx: &Context) {
        let catalog = &cx.metadata(self.id).catalog;
        let is_due = |&(&(shard, task), state): &(&Holding, &State)| {
            matches!(state, State::Failed(_, at) if cx.now - *at >= RELOAD_AFTER)
                && catalog.get(&shard.variable).is_some_and(|entry| {
                    let home = entry.homes[shard.index as usize];
                    task != home && cx.outage(home).is_some()
                })
        };
        let due: Vec<Holding> = self.states.by_copy.iter().filter(is_due).map(|(&copy, _)| copy).collect();
        for (shard, task) in due {
            Probe::StandbyReloadedWithoutHome.hit();
            self.states.request_load(shard, task);
        }
    }

    /// The task to ask for a pinned version: the home, unless its copy is younger than that.
    pub fn find_version(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        version: Version,
    ) -> Result<TaskId, Wait> {
        let home = self.check_shard(cx, shard)?;
        let is_old_enough = |&task: &TaskId| self.states.made_at.get(&(shard, task)) <= Some(&version);
        let task = cx.metadata(self.id).catalog[&shard.variable].holders(shard.index).find(is_old_enough);
        match task {
            Some(task) if task != home => self.check_standbys(cx, shard).map(|()| task),
            _ => Ok(home),
        }
    }

    /// The tasks that could answer for a committed version just now, the home first.
    pub fn ready_holders(
        &self,
        cx: &Context,
        shard: ShardId,
        version: Version,
    ) -> impl Iterator<Item = TaskId> {
        let entry = cx.metadata(self.id).catalog.get(&shard.variable);
        entry.into_iter().flat_map(move |entry| entry.holders(shard.index)).filter(move |&task| {
            self.is_sound(cx, shard, task) && self.states.made_at.get(&(shard, task)) <= Some(&version)
        })
    }

    pub fn give_chore(
        &mut self,
        cx: &mut Context,
        home: TaskId,
        (shard, version): (ShardId, Version),
        chore: impl FnOnce(ChoreId) -> Chore,
    ) -> ChoreId {
        self.enter(cx, home.machine);
        self.holders.entry(home.machine).or_default().insert(home);
        let id = cx.send_chore(self.id, home, (shard, version), chore);
        cx.chores.insert(id, self.id);
        id
    }

    /// Says how many parts it is made from.
    fn load(&mut self, cx: &mut Context, (shard, task): Holding) -> usize {
        let metadata = cx.metadata(self.id);
        let entry = &metadata.catalog[&shard.variable];
        assert!(entry.can_reload(shard.index), "loading a written shard would undo steps in silence");
        let saved = metadata.base().and_then(|base| base.variables.get(&shard.variable));
        let recipe = entry.declaration.recipe(saved, shard.index);
        let (parts, load) = (recipe.source.parts.len() + recipe.saved.len(), Chore::Load(recipe));
        let chore = self.give_chore(cx, task, (shard, entry.version_of(shard.index)), |_| load);
        if !self.has_unfinished_loads() {
            self.states.progress_at = cx.now;
        }
        self.states.note_load(chore, (shard, task));
        parts
    }
}

/// Whether an older checkpoint may soon take the place of one from which a variable cannot be loaded.
fn may_fall_back(WorkspaceState { saving, metadata, .. }: &WorkspaceState, variable: VariableId) -> bool {
    *saving.repair() == Repair::Unassessed
        || saving.fallback(metadata).is_some_and(|fallback| !fallback.stranded.contains(&variable))
}

/// Whether loading a variable reads parts.
pub(super) fn is_in_store(metadata: &Metadata, variable: VariableId) -> bool {
    let saved = metadata.base().and_then(|base| base.variables.get(&variable));
    saved.is_some_and(|saved| !saved.layers.is_empty())
        || metadata.catalog[&variable].declaration.first_value.is_some()
}
