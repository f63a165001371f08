//! Where the variables are, and whether they are really there.
//!
//! The ledger says which tasks should hold each shard, and `states` what the leader knows of each copy: from the
//! `inventory` that starts every epoch, and from the `loads` of those that were missing. `layout` says where each copy should be, from what
//! `sites` shows it, and the `reconciler` works towards that. `copies` changes the holders,
//! `streams` makes new copies or brings `lagging` ones up to date, `giving_up` ends those that do more harm than good, and `moves` answers requests for them. `rehoming` places the shards that have no holder
//! left, `preloads` has them read meanwhile, where `packing` finds room for them and `returning` for those whose drops were undone. `reshard` changes how many there are, as `divisions` lays them out. `heat` cuts and spreads a shard
//! that gets far more than its share of the work.

mod copies;
mod divisions;
mod former_layout;
mod giving_up;
mod heat;
mod inventory;
mod lagging;
mod layout;
mod loads;
mod moves;
mod packing;
mod preloads;
mod reconciler;
mod rehoming;
mod reshard;
mod returning;
mod sites;
mod states;
mod streams;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::ChoreError;
use stepwise_protocol::{ChoreId, StreamId, VariableId, WorkspaceId};

use self::copies::Copies;
pub use self::copies::Needs;
#[cfg(test)]
pub use self::former_layout::Shift;
use self::heat::Heat;
pub use self::loads::AbsentShard;
use self::moves::Moves;
use self::reconciler::Reconciler;
pub use self::rehoming::{HomeFinder, Rehoming, awaited_machines, reach_holder};
pub use self::reshard::ReshardStage;
use self::reshard::Successors;
use self::states::CopyStates;
use self::streams::Streams;
use crate::cluster::faults::{Fault, Suspect};
use crate::context::Context;
use crate::outbox::Caller;

/// One workspace's shards, for one term. It knows nothing of steps, plans or saves.
#[derive(Debug)]
pub struct Shards {
    id: WorkspaceId,
    /// The machines that have been told of this epoch, and whether each has answered.
    entered: BTreeMap<MachineId, bool>,
    /// How many aborts each has yet to answer, if any.
    aborting: BTreeMap<MachineId, u32>,
    /// The tasks that hold any shard, or have been asked to, by machine.
    holders: BTreeMap<MachineId, BTreeSet<TaskId>>,
    states: CopyStates,
    copies: Copies,
    reconciler: Reconciler,
    streams: Streams,
    moves: Moves,
    heat: Heat,
    /// The new shards that are loading from the first save, if it is for a reshard.
    successors: Option<Successors>,
    /// The entries in [`Context::incoming`] for the dropped shards that tasks hold until the next epoch.
    dropped: Vec<StreamId>,
    /// The variables that have just been given new homes, and have yet to be given standbys.
    rehomed: Vec<VariableId>,
}

/// Why the shards need the epoch to end at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    /// The ledger has other holders for some shards.
    NewHolders,
    /// The same, but only because machines that are not connected have lost theirs. No task has to be told, so running steps may go on.
    FewerHolders,
    /// The ledger has cut or joined some shards.
    NewCuts,
    /// New copies have waited too long for the running steps to stop writing.
    SlowWriters,
    /// The same as [`Self::NewHolders`], for a drain.
    DrainsHolders,
    /// The same as [`Self::SlowWriters`], for a drain.
    DrainsSlowWriters,
    /// A rollback was put off for a lagging copy whose machine has not come, so the tasks must be asked again.
    CopyNeverCame,
}

impl Shards {
    pub fn new(cx: &Context, id: WorkspaceId) -> Self {
        Self {
            id,
            entered: BTreeMap::new(),
            aborting: BTreeMap::new(),
            holders: BTreeMap::new(),
            states: CopyStates::new(cx.metadata(id)),
            copies: Copies::default(),
            reconciler: Reconciler::default(),
            streams: Streams::default(),
            moves: Moves::default(),
            heat: Heat::default(),
            successors: None,
            dropped: Vec::new(),
            rehomed: Vec::new(),
        }
    }

    /// Whether every shard that a suspect holds has another copy that can be reached.
    pub fn has_copies_elsewhere(&self, cx: &Context, suspect: Suspect) -> bool {
        cx.metadata(self.id).catalog.values().all(|entry| {
            entry.holdings().filter(|&(_, task)| suspect.includes(task)).all(|(shard, _)| {
                entry.holders(shard).any(|task| !suspect.includes(task) && cx.outage(task).is_none())
            })
        })
    }

    /// The machines that should have a copy which they have not confirmed, or which cannot be reached.
    pub fn machines_with_absent_copies(&self, cx: &Context) -> BTreeSet<MachineId> {
        let absent = self.states.by_copy.keys().filter(|&&(shard, task)| !self.is_sound(cx, shard, task));
        absent.map(|(_, task)| task.machine).collect()
    }

    /// Whether a chore is one of its loads, or a pass of one of its streams.
    pub fn awaits_chore(&self, chore: ChoreId) -> bool {
        self.successors.as_ref().is_some_and(|successors| successors.awaits(chore))
            || self.states.loads.contains_key(&chore)
            || self.streams.awaits(chore)
    }

    pub fn chore_ended(&mut self, chore: ChoreId, failure: Option<ChoreError>, now: Duration) {
        if let Some(successors) = self.successors.as_mut().filter(|successors| successors.awaits(chore)) {
            successors.load_ended(chore, failure);
        } else if let Some(copy) = self.states.loads.remove(&chore) {
            self.states.load_ended(copy, failure, now);
        } else {
            self.streams.pass_ended(chore, failure, now);
        }
    }

    /// Takes back the loads and streams that a fault has ended. Says whether it may have taken a shard with it.
    pub fn note_fault(&mut self, cx: &mut Context, fault: Fault) -> bool {
        self.states.interrupt(cx, fault);
        self.streams.interrupt(fault);
        match fault {
            Fault::MachineLost(machine) => {
                self.entered.remove(&machine);
                let was_holder = self.holders.remove(&machine).is_some();
                if !was_holder {
                    self.aborting.remove(&machine);
                }
                was_holder
            }
            Fault::Suspected(suspect) => {
                if self.holders.contains_key(&suspect.machine()) {
                    self.copies.unsettle(cx.now);
                }
                false
            }
            Fault::TaskCrashed(task) | Fault::TaskStopped(task) => {
                self.holders.get(&task.machine).is_some_and(|tasks| tasks.contains(&task))
            }
            Fault::LinkBroke(..) | Fault::Cut(..) => false,
        }
    }

    /// Forgets a variable that is about to be dropped. Its memory counts as taken until the next epoch.
    pub fn forget_variable(&mut self, cx: &mut Context, variable: VariableId) {
        self.states.renumber(variable);
        self.states.loads.retain(|_, (shard, _)| shard.variable != variable);
        let entry = &cx.metadata(self.id).catalog[&variable];
        let held = entry.holdings().map(|(shard, task)| (task, entry.declaration.shard_bytes(shard)));
        for copy in held.collect::<Vec<_>>() {
            let id = StreamId(cx.leadership.seed.wrapping_add(cx.fresh_id()));
            cx.incoming.insert(id, copy);
            self.dropped.push(id);
        }
    }

    fn release_dropped(&mut self, cx: &mut Context) {
        self.dropped.drain(..).for_each(|id| _ = cx.incoming.remove(&id));
    }

    /// Forgets all that was known of the copies, whose versions a rollback has changed.
    pub fn note_rollback(&mut self) {
        self.states.start_over();
    }

    /// Gives up every copy in the making, whether for a stream or for a reshard.
    pub fn abandon_new_copies(&mut self, cx: &mut Context) {
        self.close_streams(cx);
        self.dismiss_successors(cx);
        self.release_dropped(cx);
    }

    /// Those who are waiting for shards to move.
    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.moves.callers()
    }
}
