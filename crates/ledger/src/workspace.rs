//! One workspace in the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_program::{Homes, MachineId};
use stepwise_protocol::client::{BegunLoop, Loss, SessionId, UNNAMED_RUN};
use stepwise_protocol::keeps::Fork;
use stepwise_protocol::lost_steps::LostStretch;
use stepwise_protocol::upload::UploadId;
use stepwise_protocol::{
    ChangeCount, Epoch, Generation, Incarnation, StepNumber, Ticket, VariableId, Version,
};
use stepwise_tensor::Tensor;

use super::catalog::{Catalog, Entry, SavedState};
use super::change::{Commit, Edit, RollBack, SessionEdit};
use super::evaluations::Evaluations;
use super::fetches::KeptFetches;
use super::history::{History, Request, RunId};
use super::keeps::Keeps;
use super::lagging::LaggingCopies;
use super::loops::{Loops, OwedManifest};
use super::manifest::{RESERVED_STEPS, Serial};
use super::packed::Series;
use super::precedents::Precedents;
use super::saving::Saving;
use super::sessions::Sessions;
use super::variable_drops::VariableDrops;

/// The most that one step's fetches may weigh and still be kept with its key: 64 KiB, and their overhead.
pub const KEPT_BYTES_A_STEP: usize = 68 << 10;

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

/// An upload that has not ended, and whose parts are therefore kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// Names its folder.
    pub serial: Serial,
    /// The session that began it.
    pub session: SessionId,
    /// Its size, as the client first gave it.
    pub bytes: u64,
}

/// One life of an agent, whose memory no old disk can undo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Witness {
    /// The agent's machine.
    pub machine: MachineId,
    /// Which start of the agent it is. A later one remembers nothing.
    pub incarnation: Incarnation,
}

/// Whether steps could commit without the store's showing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// No: the next step will wait for a manifest.
    Resting,
    /// A step is waiting for one newer than this.
    Waking(Serial),
    /// Yes: steps commit without waiting for the store.
    Busy,
}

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

/// A file of history. It starts after the last step of the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// It names the file, and no other.
    pub serial: Serial,
    /// The last step that it holds.
    pub last: StepNumber,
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

/// The memory that tensors take, counting the small ones fairly.
pub fn weight(tensors: &[Tensor]) -> usize {
    tensors.iter().map(|tensor| tensor.bytes().len() + TENSOR_OVERHEAD_BYTES).sum()
}

/// What a tensor that a master holds counts for, beside its values.
pub const TENSOR_OVERHEAD_BYTES: usize = 256;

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
    /// checkpoint that comes after that one. Or whether it would hide such a step from a [loop](super::loops).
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

    pub(super) fn begin_epoch(&mut self) {
        self.epoch = self.epoch.next();
    }

    pub(super) fn begin_term(&mut self) {
        self.lagging.reinstate(&mut self.metadata);
        self.begin_epoch();
    }

    pub(super) fn edit(&mut self, edit: &Edit) {
        self.lagging.follow(edit, &self.metadata);
        if edit.is_counted() {
            self.change_count = self.change_count.next();
        }
        let version = self.load_version();
        let metadata = &mut self.metadata;
        match edit {
            Edit::Epoch => self.begin_epoch(),
            Edit::Precedent(fingerprint, precedent) => self.precedents.keep(*fingerprint, precedent.clone()),
            Edit::Commit(commit) => self.commit(commit),
            Edit::ReservedNumber(request) => {
                let reserved_number = self.append(request);
                self.metadata.unfilled_numbers.insert(reserved_number);
            }
            Edit::CreateVariable(declaration, homes) => {
                assert!(
                    declaration.variable.import().is_none(),
                    "a variable needs nothing outside its workspace"
                );
                metadata
                    .catalog
                    .insert(metadata.next_variable, Entry::new(declaration.clone(), homes.clone(), version));
                self.unpublished_variables.insert(metadata.next_variable, self.change_count);
                self.unused_variables.insert(metadata.next_variable);
                metadata.next_variable = metadata.next_variable.next();
            }
            Edit::MoveVariable(id, homes) => {
                if let Some(entry) = metadata.catalog.get_mut(id) {
                    entry.rehome(homes);
                }
            }
            Edit::Holders(shard, holders) => {
                let entry =
                    metadata.catalog.get_mut(&shard.variable).expect("only a shard that exists has holders");
                entry.set_holders(shard.index, holders);
            }
            Edit::Asked(shard) => {
                let entry =
                    metadata.catalog.get_mut(&shard.variable).expect("only a shard that exists is asked for");
                entry.asked.insert(shard.index, entry.homes[shard.index as usize]);
            }
            Edit::Copies(id, copies) => {
                if let Some(entry) = metadata.catalog.get_mut(id) {
                    entry.copies = *copies;
                }
            }
            Edit::DropVariable(id) | Edit::ReplaceVariable(id) => {
                let was_replaced = matches!(edit, Edit::ReplaceVariable(_));
                metadata.drop_variable(*id, !self.unused_variables.remove(id), was_replaced);
                self.unpublished_variables.remove(id);
                self.evaluations.forget(*id);
                self.drop_change_count = self.change_count;
            }
            Edit::FirstUse(ids) => ids.iter().for_each(|id| _ = self.unused_variables.remove(id)),
            Edit::Reshard(division, version) => {
                let entry =
                    metadata.catalog.get_mut(&division.variable).expect("only what exists is resharded");
                entry.divide(division);
                (entry.version, entry.loaded, entry.saved) = (*version, *version, *version);
            }
            Edit::Resplit(id, cuts) => {
                self.saving.note_renumbering();
                if let Some(entry) = metadata.catalog.get_mut(id) {
                    entry.resplit(cuts);
                }
            }
            Edit::BeginUpload(id, upload) => _ = self.uploads.insert(*id, *upload),
            Edit::EndUpload(id) => _ = self.uploads.remove(id),
            Edit::Share(users) => metadata.shared.clone_from(users),
            Edit::BeginRun(name) => {
                let run = Run {
                    id: RunId(metadata.runs.len() as u64),
                    acknowledged: metadata.last_loss(),
                    ended: false,
                    began: metadata.serial,
                    last_loop: None,
                };
                metadata.runs.insert(name.clone(), run);
            }
            Edit::Acknowledge(run, generation) => {
                metadata.runs.entry(run.clone()).and_modify(|run| run.acknowledged = *generation);
            }
            Edit::BeginLoop(run, begun) => {
                metadata.runs.entry(run.clone()).and_modify(|run| run.last_loop = Some(*begun));
            }
            Edit::Loop(prefix, session, state) => self.set_loop(prefix, *session, *state),
            Edit::EndRun(run) => {
                metadata.runs.entry(run.clone()).and_modify(|run| run.ended = true);
                self.end_loops_of(run);
            }
            Edit::TrimFetches(most) => self.fetches.trim(*most),
            Edit::Session(session, edit) => self.sessions.edit(*session, edit, metadata.generation()),
            Edit::Serial => unreachable!("the ledger gives out serial numbers"),
            Edit::Saving(edit) => self.saving.edit(edit, metadata),
            Edit::Saved { state, keep } => {
                metadata.add_checkpoint(state, *keep);
                self.saving.note_checkpoint(state, metadata);
                self.forget_abandoned_loops();
            }
            Edit::Keep { edit, newest } => {
                metadata.edit_keeps(edit);
                // A checkpoint that has been salvaged from a backup is not among the newest, and may be all that the store has.
                if !self.saving.is_repair_owed() {
                    metadata.retire_checkpoints(*newest);
                    self.saving.forget_unneeded_damage(metadata);
                }
            }
            Edit::Fork(fork) => metadata.fork = Some(fork.clone()),
            Edit::Unarchived(kept) => metadata.archives.truncate(*kept),
            Edit::Archived(kept, archive) => {
                assert!(archive.last > metadata.archived(), "files of history follow each other");
                metadata.archives.truncate(*kept);
                metadata.archives.push(*archive);
            }
            Edit::Published { serial, generation, reserved, change_count } => {
                assert!(
                    self.published < Some(*serial) && *serial <= metadata.serial,
                    "manifests are in order"
                );
                (self.last_published, self.published_generation) = (Some(*serial), *generation);
                (self.published, self.reserved, self.published_change_count) =
                    (Some(*serial), *reserved, *change_count);
                self.dismissed.retain(|_, after| *after >= *serial);
                self.unpublished_variables.retain(|_, created| *created > *change_count);
                self.evaluations.note_published(*change_count);
                self.note_loops_published(*serial);
                if matches!(self.activity, Activity::Waking(after) if after < *serial) {
                    self.activity = Activity::Busy;
                }
                self.filled_late.retain(|_, after| *after >= *serial);
            }
            Edit::RollBack(rollback) => self.roll_back(rollback),
            Edit::Activity(activity) => self.activity = *activity,
            Edit::Witnesses(witnesses) => {
                self.dismissed.extend(self.witnesses.iter().map(|&witness| (witness, metadata.serial)));
                self.dismissed.retain(|witness, _| !witnesses.contains(witness));
                self.witnesses.clone_from(witnesses);
            }
            Edit::LogConfirmed => self.is_doubted = false,
        }
    }

    fn load_version(&self) -> Version {
        Version { epoch: self.epoch, ticket: self.ticket }
    }

    fn append(&mut self, request: &Request) -> StepNumber {
        let step = self.metadata.committed.next();
        self.history.push(step, self.metadata.head, request.clone());
        (self.metadata.committed, self.metadata.head) = (step, step);
        step
    }

    fn commit(&mut self, commit: &Commit) {
        let step = commit.reserved_number.unwrap_or_else(|| self.append(&commit.request));
        if self.metadata.unfilled_numbers.remove(&step) && step <= self.metadata.saved_step() {
            stepwise_protocol::coverage::Probe::ReaderCommittedBehindCheckpoint.hit();
            self.filled_late.insert(step, self.metadata.serial);
        }
        self.ticket = self.ticket.max(commit.ticket);
        for id in commit.writes.iter() {
            let entry =
                self.metadata.catalog.get_mut(id).expect("a drop ends the epoch of the variable's writers");
            let version = Version { epoch: self.epoch, ticket: commit.ticket };
            if let Some(written) = commit.subsets.get(id) {
                entry.shard_versions = entry.shard_versions.after_write(entry.version, version, written);
            }
            entry.version = version;
        }
        self.sessions.edit(commit.session, &SessionEdit::Passed(commit.call), self.metadata.generation());
        self.evaluations.note_commit(commit, &self.metadata, self.change_count);
        self.note_commit_beside_loops(commit);
        if !commit.kept.is_empty() {
            self.fetches.keep(step, &commit.kept);
        }
    }

    fn roll_back(&mut self, rollback: &RollBack) {
        if !rollback.exact {
            if std::mem::take(&mut self.is_doubted) {
                // The log may have begun a manifest, and lost the record of what that reserved.
                self.metadata.committed.0 += RESERVED_STEPS;
            }
            // Clients may have seen any number that was reserved.
            self.metadata.committed = self.metadata.committed.max(self.reserved);
            self.ticket = self.ticket.max(Ticket(self.metadata.committed.0));
        }
        self.begin_epoch();
        let version = self.load_version();
        self.evaluations = Evaluations::default();
        self.saving.note_rollback(rollback, &self.metadata, version);
        let metadata = &mut self.metadata;
        assert!(rollback.generation > metadata.generation, "generations only grow");
        metadata.generation = rollback.generation;
        metadata.base = rollback.checkpoint;
        let (from, to) = (metadata.head, metadata.saved_step());
        metadata.head = to;
        let hides_write = std::mem::take(&mut metadata.loops.last_outside_write) > to && !rollback.exact;
        if let Some(reason) = rollback.reason.clone() {
            self.loss_change_count = self.change_count;
            let RollBack { generation, exact, is_restore, .. } = *rollback;
            let mut loss =
                LossEntry { generation, from, to, exact, reason, undone_drops: Vec::new(), hides_write };
            metadata.undo_drops(&mut loss, &self.history, &self.saving, is_restore, version);
            metadata.losses.push(loss);
            // The log may lack the step that used one.
            self.unused_variables.retain(|id| exact && metadata.catalog.contains_key(id));
        }
        for entry in metadata.catalog.values_mut() {
            (entry.version, entry.loaded, entry.saved) = (version, version, version);
        }
    }
}
