//! One workspace in the ledger.

mod edits;
mod outline;
mod outside_writes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_program::{Homes, MachineId};
use stepwise_protocol::client::Loss;
use stepwise_protocol::lost_steps::LostStretch;
use stepwise_protocol::upload::UploadId;
use stepwise_protocol::{ChangeCount, Epoch, Generation, StepNumber, Ticket, VariableId};

use self::outside_writes::OwedManifest;
use super::evaluations::Evaluations;
use super::fetches::KeptFetches;
use super::history::{History, Request, RunId};
use super::lagging::LaggingCopies;
use super::manifest::Serial;
pub use super::metadata::{LossEntry, Metadata, Run};
use super::packed::Series;
use super::precedents::Precedents;
use super::saving::Saving;
use super::sessions::Sessions;
pub use super::uploads::Upload;
pub use super::witnesses::{Activity, Witness};

/// All that the log holds of one workspace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkspaceState {
    /// The part that a manifest holds too.
    #[serde(with = "crate::fragments")]
    pub metadata: Metadata,
    /// The request behind each step number. The store has it in files of its own.
    pub history: History,
    /// What keeps each session's calls in order when they are sent again.
    pub sessions: Sessions,
    /// Only a step that was launched in this epoch may commit.
    pub epoch: Epoch,
    /// The generation that it had when this cluster created or recovered it.
    first_generation: Generation,
    /// The highest ticket that has committed. It is never below the highest number.
    pub ticket: Ticket,
    /// The reserved numbers that were filled after a checkpoint had passed them, until a manifest newer than this says so.
    filled_late: BTreeMap<StepNumber, Serial>,
    /// The newest manifest that has been written since the masters last started from their disks, or from the store.
    pub published: Option<Serial>,
    /// The same, but it outlasts a start from the disks. A store that lacks it has been put back from a backup.
    pub last_published: Option<Serial>,
    /// The generation that it has.
    pub published_generation: Generation,
    /// No step may take a number above this, since recovery from the store would use it again.
    pub reserved: StepNumber,
    /// Whether a step could commit without the store's showing it.
    pub activity: Activity,
    /// Whether the masters have resumed, and it is not yet known if their disks lacked any of its steps.
    pub is_doubted: bool,
    /// How many [counted](Edit::is_counted) edits there have been.
    pub change_count: ChangeCount,
    /// The change count when the newest manifest was begun.
    pub published_change_count: ChangeCount,
    /// The change count just after the last loss.
    pub loss_change_count: ChangeCount,
    /// The change count just after the last drop of a variable.
    pub drop_change_count: ChangeCount,
    /// The variables that no manifest has yet, each with the change count just after it was created.
    pub unpublished_variables: BTreeMap<VariableId, ChangeCount>,
    /// The writes that no client may hear of until a manifest has followed them.
    #[serde(default)]
    pub evaluations: Evaluations,
    /// What the writers beside its loops are waiting for.
    #[serde(default)]
    pub(super) owed_manifest: Option<OwedManifest>,
    /// Only a manifest newer than this knows of the last loop that was forgotten.
    #[serde(default)]
    pub(super) forgot_loop_after: Option<Serial>,
    /// The variables that no step has read or written. The store does not have this, so after a recovery there are none.
    pub unused_variables: BTreeSet<VariableId>,
    /// The variables that a new leader drops, since only steps that have not committed have asked for them.
    #[serde(default)]
    pub provisional: BTreeSet<VariableId>,
    /// Each hears of a step before any client does, unless the store has.
    pub witnesses: BTreeSet<Witness>,
    /// Those that an old disk could still take for witnesses, until there is a manifest newer than this.
    pub dismissed: BTreeMap<Witness, Serial>,
    /// The results of recent steps, for retries.
    pub fetches: KeptFetches,
    /// The save under way, and what is known of damaged parts.
    pub saving: Saving,
    /// The uploads that have not ended.
    pub uploads: BTreeMap<UploadId, Upload>,
    /// The copies that steps have gone on without, and that may yet catch up.
    pub lagging: LaggingCopies,
    /// The decisions behind its large plans, from which a new leader repairs them without a search.
    pub precedents: Precedents,
    /// If it was recovered from the store, where its shards were in the cluster before. They are known to have fitted there.
    pub former_homes: Arc<BTreeMap<VariableId, Homes>>,
}

impl WorkspaceState {
    /// A workspace that has just been created, or recovered from the store.
    pub fn new(metadata: Metadata, history: History) -> Self {
        Self {
            ticket: Ticket(metadata.committed.0),
            first_generation: metadata.generation,
            filled_late: BTreeMap::new(),
            former_homes: Arc::new(metadata.catalog.iter().map(|(&id, it)| (id, it.homes.clone())).collect()),
            metadata,
            history,
            sessions: Sessions::default(),
            epoch: Epoch(1),
            published: None,
            last_published: None,
            published_generation: Generation(0),
            reserved: StepNumber(0),
            activity: Activity::Resting,
            is_doubted: false,
            change_count: ChangeCount(0),
            published_change_count: ChangeCount(0),
            loss_change_count: ChangeCount(0),
            drop_change_count: ChangeCount(0),
            unpublished_variables: BTreeMap::new(),
            evaluations: Evaluations::default(),
            owed_manifest: None,
            forgot_loop_after: None,
            unused_variables: BTreeSet::new(),
            provisional: BTreeSet::new(),
            witnesses: BTreeSet::new(),
            dismissed: BTreeMap::new(),
            fetches: KeptFetches::default(),
            saving: Saving::default(),
            uploads: BTreeMap::new(),
            lagging: LaggingCopies::default(),
            precedents: Precedents::default(),
        }
    }

    /// The machines on which a new leader could go on with no rollback. Those of the lagging copies are among them for as long as it
    /// would take all of those back.
    pub fn machines_to_resume_on(&self) -> BTreeSet<MachineId> {
        let mut machines = self.metadata.machines();
        if self.lagging.have_missed_nothing(&self.metadata) {
            machines.extend(self.lagging.iter().map(|(_, copy)| copy.task.machine));
        }
        machines
    }

    /// The steps that stand and are numbered above `after`, in order.
    pub fn steps(&self, after: StepNumber) -> impl Iterator<Item = (StepNumber, Request)> {
        self.history.steps(after, self.metadata.head).filter(|(step, _)| self.is_step(*step))
    }

    /// Whether a number in the history is more than an empty reserved number.
    pub fn is_step(&self, number: StepNumber) -> bool {
        !self.metadata.unfilled_numbers.contains(&number)
    }

    /// The generation of its first loss in this cluster. For a workspace that was recovered from the store, that is the recovery.
    pub fn first_new_loss(&self) -> Option<Generation> {
        self.metadata.losses.iter().map(|loss| loss.generation).find(|&it| it > self.first_generation)
    }

    /// How many steps all its losses have undone.
    pub fn lost_steps(&self) -> u64 {
        let Metadata { losses, unfilled_numbers, .. } = &self.metadata;
        let undone = losses.iter().flat_map(|loss| self.history.undone_numbers(loss.from, loss.to));
        let unfilled =
            |Range { start, end }| unfilled_numbers.range(StepNumber(start)..StepNumber(end)).count();
        undone.map(|numbers| numbers.end - numbers.start - unfilled(numbers) as u64).sum()
    }

    /// About what the keys of those steps take in a list of all the losses, where a key that follows the one before takes nothing.
    pub fn lost_key_bytes(&self) -> u64 {
        let undone = self.metadata.losses.iter().flat_map(|loss| self.history.undone(loss.from, loss.to));
        undone.map(|(stretch, offsets)| stretch.key_bytes(offsets)).sum()
    }

    /// The series that the keys of the steps which stand make.
    pub fn series(&self) -> impl Iterator<Item = Series> {
        self.history.series(self.metadata.head, &self.metadata.unfilled_numbers)
    }

    /// Whether recovery from the store would lack this step or an earlier one of its run, and yet bring back a
    /// checkpoint that comes after that one. Or whether it would hide such a step from a [loop](outside_writes).
    ///
    /// Rule: no step is heard of while its run's last could be forgotten with no loss to cover it. It would seem to
    /// have gone ahead of a step that never committed.
    pub fn is_unpublished(&self, step: StepNumber) -> bool {
        let run_of = |step| self.history.get(step).map(|request| request.run);
        self.filled_late.range(..=step).any(|(&late, _)| run_of(late) == run_of(step))
            || self.follows_unpublished_write(step)
    }

    /// Whether the history lists a step that recovery from the store would leave out, with no loss to cover it.
    pub fn has_unpublished_reader(&self) -> bool {
        !self.filled_late.is_empty()
    }

    /// The losses after a generation. `to_redo` picks the numbers in a run's series of keys that the caller should run again.
    pub fn losses_since(
        &self,
        acknowledged: Generation,
        folder: &str,
        to_redo: impl Fn(RunId, &Series) -> Vec<Range<u64>>,
    ) -> Vec<Loss> {
        let losses = self.metadata.losses.iter().filter(|loss| loss.generation > acknowledged);
        let stands = self.history.leads_to(self.metadata.head);
        let describe = |loss: &LossEntry| {
            let undone = self.history.undone(loss.from, loss.to);
            let packed = undone.map(|(stretch, offsets)| {
                stretch.describe(offsets, &self.metadata.unfilled_numbers, &to_redo)
            });
            let packed: Vec<_> = packed.collect();
            Loss {
                workspace: self.metadata.name.clone(),
                folder: folder.into(),
                brought_back: packed
                    .iter()
                    .flat_map(LostStretch::steps)
                    .take_while(|&step| stands(step))
                    .count(),
                generation: loss.generation,
                restored_step: loss.to,
                steps: Vec::new(),
                keys_to_redo: Vec::new(),
                packed,
                exact: loss.exact,
                hides_write: loss.hides_write,
                reason: loss.reason.clone(),
                undone_drops: loss.undone_drops.clone(),
            }
        };
        losses.map(describe).collect()
    }
}
