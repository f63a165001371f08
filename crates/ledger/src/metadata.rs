//! The part of a workspace that outlasts the masters' log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_program::MachineId;
use stepwise_protocol::client::{BegunLoop, UNNAMED_RUN};
use stepwise_protocol::keeps::Fork;
use stepwise_protocol::{Generation, StepNumber, VariableId};

use crate::catalog::{Catalog, Entry, SavedState};
use crate::history::RunId;
use crate::keeps::Keeps;
use crate::loops::Loops;
use crate::manifest::{Archive, Serial};
use crate::variable_drops::VariableDrops;

/// The part of a workspace that a manifest holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metadata {
    /// The name by which clients open it.
    pub name: String,
    /// Its name in the store, which no other workspace has ever had.
    pub folder: String,
    /// There is none when security is off.
    pub owner: Option<String>,
    /// The users who may open it, beside its owner.
    pub shared: Vec<String>,
    /// The last of the cluster's serial numbers that it took.
    pub serial: Serial,
    /// It grows with every rollback, whether or not that lost anything.
    pub generation: Generation,
    /// The highest step number used.
    pub committed: StepNumber,
    /// The last step that stands. It is `committed`, except just after a rollback.
    pub head: StepNumber,
    /// The numbers that were set aside for readers and not filled, or not yet. The history has their requests,
    /// but they are no steps.
    pub unfilled_numbers: BTreeSet<StepNumber>,
    /// The variables that exist.
    pub catalog: Catalog,
    /// The id that the next variable takes.
    pub next_variable: VariableId,
    /// An unnamed run is here only if it has been ended, or a user has opened it by its name.
    pub runs: BTreeMap<String, Run>,
    /// Every rollback that clients must be told of, oldest first.
    pub losses: Vec<LossEntry>,
    /// Oldest first.
    pub checkpoints: Vec<Arc<SavedState>>,
    /// The checkpoint last saved or restored: the next save's parent, and where a rollback goes.
    pub base: Option<Serial>,
    /// The checkpoints that outlast newer ones.
    #[serde(default)]
    pub keeps: Keeps,
    /// The checkpoint that it began as a copy of.
    #[serde(default)]
    pub fork: Option<Fork>,
    /// The loops that have not ended, and the last write beside them.
    #[serde(default)]
    pub loops: Loops,
    /// The drops of variables that a rollback may have to undo, or to leave standing.
    pub drops: VariableDrops,
    /// The files of history in the store, in order.
    pub archives: Vec<Archive>,
}

/// A named series of sessions that share their keys and their acknowledgements of losses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// Stands for its name in the history.
    pub id: RunId,
    /// It has heard of every loss up to this generation.
    pub acknowledged: Generation,
    /// Whether a client has ended it, so that it can have no more sessions.
    pub ended: bool,
    /// Any later manifest knows of the run.
    pub began: Serial,
    /// The last loop that it began.
    pub last_loop: Option<BegunLoop>,
}

/// A [`Loss`] without its list of steps, which the history gives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LossEntry {
    /// The generation that the rollback began.
    pub generation: Generation,
    /// The last step that stood before the rollback.
    pub from: StepNumber,
    /// The step that it went back to.
    pub to: StepNumber,
    /// False if steps may have been undone that the history never had.
    pub exact: bool,
    /// What clients are told of the cause.
    pub reason: String,
    /// The names of the variables whose drops it undid.
    pub undone_drops: Vec<String>,
    /// See [`Loss::hides_write`].
    #[serde(default)]
    pub hides_write: bool,
}

impl Metadata {
    /// The generation that the last rollback began.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Whether this user may open the workspace. There is no user when security is off.
    pub fn admits(&self, user: Option<&str>) -> bool {
        self.is_owner(user) || self.shared.iter().any(|name| Some(name.as_str()) == user)
    }

    /// Whether this user has the owner's rights, as an operator does. A workspace with no owner is the operators'.
    pub fn is_owner(&self, user: Option<&str>) -> bool {
        user.is_none() || self.owner.as_deref() == user
    }

    /// Whether it belongs to the owner that this user has named. With security off, no workspace need have one.
    pub fn belongs_to(&self, meant: &str, user: Option<&str>) -> bool {
        self.owner.as_deref().map_or(user.is_none(), |owner| owner == meant)
    }

    /// The variable that has this name now.
    pub fn variable(&self, name: &str) -> Option<(VariableId, &Entry)> {
        self.catalog.named(name)
    }

    /// The machines that hold a copy of any shard.
    pub fn machines(&self) -> BTreeSet<MachineId> {
        self.catalog.values().flat_map(Entry::holdings).map(|(_, task)| task.machine).collect()
    }

    /// The size of its variables.
    pub fn bytes(&self) -> u64 {
        self.catalog.values().map(|entry| entry.declaration.bytes()).sum()
    }

    /// What stands for a run in the history. A named run must have begun.
    pub fn run_id(&self, name: &str) -> RunId {
        if name.starts_with(UNNAMED_RUN) { RunId::unlisted(name) } else { self.runs[name].id }
    }

    /// Whether a client has ended the run with this name.
    pub fn has_ended(&self, run: &str) -> bool {
        self.runs.get(run).is_some_and(|run| run.ended)
    }

    /// The checkpoint with this serial number, if it is still kept.
    pub fn checkpoint(&self, serial: Option<Serial>) -> Option<&Arc<SavedState>> {
        self.checkpoints.iter().find(|state| Some(state.serial) == serial)
    }

    /// The checkpoint that was last saved or restored.
    pub fn base(&self) -> Option<&Arc<SavedState>> {
        self.checkpoint(self.base)
    }

    /// The step that a rollback would go back to.
    pub fn saved_step(&self) -> StepNumber {
        self.base().map_or(StepNumber(0), |base| base.step)
    }

    /// The last step that the store's files of history hold.
    pub fn archived(&self) -> StepNumber {
        self.archives.last().map_or(StepNumber(0), |archive| archive.last)
    }

    /// The last step that a checkpoint or a loss refers to.
    pub fn last_named_step(&self) -> StepNumber {
        let named = self.checkpoints.iter().map(|it| it.step).chain(self.losses.iter().map(|loss| loss.from));
        named.max().unwrap_or_default()
    }

    /// The newest generation that sessions hear of. Any later one lost nothing, so an old disk may lack it unnoticed
    /// and give its number to a loss.
    pub fn last_loss(&self) -> Generation {
        self.losses.last().map_or(Generation(0), |loss| loss.generation)
    }

    /// Whether there has been a loss since this generation.
    pub fn is_stale(&self, acknowledged: Generation) -> bool {
        self.last_loss() > acknowledged
    }

    /// Notes that this was read from a backup, so that any write may have followed it.
    pub fn note_read_from_backup(&mut self) {
        self.loops.last_outside_write = self.head.next();
    }
}
