//! What the masters replicate.
//!
//! The ledger decides nothing. The coordinator describes each decision as a change,
//! and every master makes the same changes in the same order.

pub mod agents;
pub mod catalog;
pub mod change;
mod checkpoints;
pub mod compaction;
pub mod drops;
pub mod evaluations;
pub mod fetches;
pub mod first_value;
pub mod format;
pub mod fragments;
pub mod history;
mod invariants;
pub mod keeps;
pub mod lagging;
pub mod layers;
pub mod lineage;
pub mod lives;
pub mod loops;
mod machines;
pub mod manifest;
mod metadata;
pub mod packed;
pub mod part_lists;
mod precedents;
mod retention;
pub mod saved;
pub mod saving;
pub mod sessions;
pub mod shard_versions;
mod stretch;
mod undeclared;
mod undone_drops;
mod uploads;
pub mod variable_drops;
mod witnesses;
pub mod workspace;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stepwise_program::TaskId;
use stepwise_protocol::client::{Allowance, Subject};
use stepwise_protocol::{ClusterId, ShardId, StoreId, StoreIdentity, WorkspaceId};

use self::change::{Change, Edit};
use self::drops::PastDrops;
use self::fragments::Fragment;
use self::history::History;
pub use self::invariants::Branch;
use self::lineage::Lineage;
use self::lives::{LifeEdit, Lives};
pub use self::machines::{MachineEntry, Presence};
use self::manifest::{Serial, Token, stem_of_name};
use self::saving::{Repair, SavingEdit};
use self::workspace::WorkspaceState;

/// The newest version of the masters' log that this build reads. It rises once in each release that changes the ledger or its
/// changes. What a version adds may be recorded only once [`Ledger::log_version`] has reached it.
pub const LOG_VERSION: u16 = 13;

/// The state that the masters' log builds. A snapshot is its serde form; a clone is cheap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// See [`Self::log_version`].
    #[serde(default)]
    raised_log_version: Option<u16>,
    /// The last record that was accepted.
    pub log_position: LogPosition,
    /// The cluster's identity, which tells its workers' state from that of any earlier cluster.
    pub cluster: ClusterId,
    /// The first identity that this log gave its cluster. It tells the log from every other.
    pub log: Option<ClusterId>,
    /// The identity of the checkpoint store, once it is known. No other store is ever used.
    pub store: Option<StoreId>,
    /// Which of that store's files count.
    #[serde(default)]
    pub lives: Lives,
    /// Whether every workspace in the store has been found. Until then, none is served.
    pub recovered: bool,
    /// The masters' bootstrap, as of the last term.
    pub bootstrap: u64,
    /// The last serial number taken. It is in the log before anything in the store is named by it.
    pub serial: Serial,
    /// The highest token that this cluster may have claimed. It is not known while the log may be old, or is new.
    pub claimed: Option<Token>,
    /// That of the last token that it has held.
    pub lineage: Lineage,
    /// Whether another cluster has taken the store over. If so, this one writes no manifest.
    pub is_fenced_out: bool,
    /// By machine id.
    pub machines: Vec<MachineEntry>,
    /// How many of them are present, and the most that ever were at once.
    present: usize,
    /// The most machines that ever were present at once.
    pub most_present: usize,
    /// The tasks that hold shards and are out of reach, and for at least how long they have been.
    pub absences: BTreeMap<TaskId, Duration>,
    /// Every workspace that has not been dropped.
    pub workspaces: BTreeMap<WorkspaceId, WorkspaceState>,
    /// Those of them that the next term is to forget, since copies have taken their places in the store.
    #[serde(default)]
    superseded: BTreeSet<WorkspaceId>,
    /// The id that the next workspace takes.
    pub next_workspace: WorkspaceId,
    /// The quotas, priorities and revocations that an operator has set.
    pub allowances: BTreeMap<Subject, Allowance>,
    /// A store whose newest allowances are older than these has been put back from a backup.
    pub allowances_stored: Option<Serial>,
    /// The store's newest allowances, if they are damaged and the log never had them. Nobody then knows who is revoked.
    pub damaged_allowances: Option<Serial>,
    /// The occasions on which a leader stopped while it was working for each user, or workspace that has no owner.
    pub strikes: BTreeMap<Subject, BTreeSet<u64>>,
    /// The folders of dropped workspaces that the store may still hold, each with its tombstone once it has one.
    pub dropped: BTreeMap<String, Option<Serial>>,
    /// The last workspaces to be given tombstones. A backup of the store could bring them back.
    pub past_drops: PastDrops,
    /// The stems of the workspaces that could not be recovered, and why.
    pub damaged: BTreeMap<String, String>,
    /// What any user may be told of those whose only flaw is their format's version.
    #[serde(default)]
    pub public_damage: BTreeMap<String, String>,
    /// By stem, the folders that hold a save and have no manifest.
    pub orphaned: BTreeMap<String, String>,
    /// By stem, the workspaces that are being recovered, each with as much of its history as has been read in this term.
    recovering: BTreeMap<String, History>,
    /// The variables and checkpoints of the next workspace to be added, which are too large for one record.
    incoming_fragments: Vec<Arc<[Fragment]>>,
}

/// Names a record: its place among those accepted, and the coordinator that wrote it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// How many records have been accepted, counting this one.
    pub position: u64,
    /// A random number that tells its coordinator from every other.
    pub author: u64,
}

/// One entry in the masters' log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The last record that its author knew of. It is accepted only if that is still the last.
    pub follows: LogPosition,
    /// The coordinator that wrote it.
    pub author: u64,
    /// They take effect together and in this order, or not at all.
    pub changes: Vec<Change>,
}

/// What became of a record, which its author is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// Which record it was.
    pub record: LogPosition,
    /// False if another record had taken its place, so that it changed nothing.
    pub accepted: bool,
}

impl Record {
    /// Its place in the log, if it is accepted.
    pub fn log_position(&self) -> LogPosition {
        LogPosition { position: self.follows.position + 1, author: self.author }
    }
}

/// Where a shard's live copies are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardCopies<'a> {
    /// The shard.
    pub shard: (WorkspaceId, ShardId),
    /// Its workspace's name.
    pub workspace: &'a str,
    /// Its variable's name.
    pub variable: &'a str,
    /// How many it should have.
    pub wanted: u32,
    /// The machine's name and the task's index, for its home and then for each standby.
    pub holders: Vec<(&'a str, u16)>,
    /// The one of those on which it has been asked for, if any.
    pub asked: Option<(&'a str, u16)>,
    /// Whether any of those machines is being drained.
    pub is_draining: bool,
    /// Whether no step has written it since it was loaded.
    pub is_pristine: bool,
}

impl Ledger {
    /// The version of the log that every master is known to read. It never falls.
    pub fn log_version(&self) -> u16 {
        self.raised_log_version.unwrap_or(stepwise_encoding::FIRST_TAGGED_LOG_VERSION)
    }

    /// What the store must show at every call, once that is known.
    pub fn store_identity(&self) -> Option<StoreIdentity> {
        self.store.map(|store| StoreIdentity { store, life: self.lives.present() })
    }

    /// The name under which an operator finds the file with this path.
    pub fn file_of(&self, path: &str) -> String {
        stepwise_protocol::store_identity::file_of(path, self.lives.present())
    }

    /// The workspace that has this name now.
    pub fn workspace_named(&self, name: &str) -> Option<WorkspaceId> {
        self.workspaces.iter().find(|(_, state)| state.metadata.name == name).map(|(&id, _)| id)
    }

    /// Every shard of every workspace.
    pub fn copies(&self) -> impl Iterator<Item = ShardCopies<'_>> {
        let catalogs = self.workspaces.iter().map(|(&id, state)| (id, &state.metadata.catalog));
        let entries = catalogs.flat_map(|(id, catalog)| catalog.iter().map(move |entry| (id, entry)));
        entries.flat_map(move |(workspace, (&variable, entry))| {
            entry.shards().map(move |(index, _)| {
                let machines = || {
                    entry
                        .holders(index)
                        .filter_map(|task| Some((self.machines.get(task.machine.index())?, task.index)))
                };
                ShardCopies {
                    shard: (workspace, ShardId { variable, index }),
                    workspace: &self.workspaces[&workspace].metadata.name,
                    variable: entry.name(),
                    wanted: entry.copies,
                    holders: machines().map(|(machine, task)| (machine.name.as_str(), task)).collect(),
                    asked: entry.asked.get(&index).and_then(|task| {
                        Some((self.machines.get(task.machine.index())?.name.as_str(), task.index))
                    }),
                    is_draining: machines().any(|(machine, _)| machine.draining),
                    is_pristine: entry.is_pristine(),
                }
            })
        })
    }

    /// How many cuts all the variables have.
    pub fn cuts(&self) -> usize {
        let entries = self.workspaces.values().flat_map(|state| state.metadata.catalog.values());
        entries.map(|entry| entry.declaration.variable.cuts.len()).sum()
    }

    /// Applies the log's next record. One that was not written against this very state changes nothing.
    pub fn apply(&mut self, record: &Record) -> Applied {
        let accepted = record.follows == self.log_position;
        if accepted {
            record.changes.iter().for_each(|change| self.change(change));
            self.log_position = record.log_position();
        }
        Applied { record: record.log_position(), accepted }
    }

    /// The folder of every workspace, and of each that is being dropped.
    pub fn folders(&self) -> impl Iterator<Item = &String> {
        self.workspaces.values().map(|state| &state.metadata.folder).chain(self.dropped.keys())
    }

    /// The stems of the workspaces whose histories are still being read.
    pub fn recovering(&self) -> impl Iterator<Item = &String> {
        self.recovering.keys()
    }

    /// Whether a workspace is being recovered, or has a variable that has had no home since it was.
    pub fn has_unplaced_workspace(&self) -> bool {
        let is_unplaced = |WorkspaceState { metadata, former_homes, .. }: &WorkspaceState| {
            former_homes
                .iter()
                .any(|(id, homes)| metadata.catalog.get(id).is_some_and(|it| it.homes == *homes))
        };
        !self.recovering.is_empty() || self.workspaces.values().any(is_unplaced)
    }

    /// Why the workspace with this name cannot be used yet, if its history is still being read.
    pub fn check_recovered(&self, name: &str) -> Result<(), String> {
        if self.recovering.contains_key(&stem_of_name(name)) {
            return Err(format!(
                "the history of the workspace '{name}' is still being read from the checkpoint store"
            ));
        }
        Ok(())
    }

    /// The stems of the workspaces that the store has, and that have not been taken in. Nothing of theirs may be deleted or outranked.
    pub fn unrecovered(&self) -> impl Iterator<Item = &String> {
        self.damaged.keys().chain(self.recovering())
    }

    /// What a new log keeps of one that may lack commits: which store is the cluster's. A bare mount point must not pass for that.
    #[must_use]
    pub fn remnant(self) -> Self {
        Self { store: self.store, lives: self.lives.without_log(), ..Self::default() }
    }

    /// Starts from nothing but what is known of the store.
    fn found(&mut self, cluster: ClusterId) {
        let old = std::mem::take(self);
        *self = Self {
            raised_log_version: old.raised_log_version,
            log_position: old.log_position,
            log: old.log.or(Some(cluster)),
            cluster,
            store: old.store,
            lives: old.lives.without_log(),
            serial: old.serial,
            lineage: old.lineage,
            is_fenced_out: old.is_fenced_out,
            allowances: old.allowances,
            allowances_stored: old.allowances_stored,
            damaged_allowances: old.damaged_allowances,
            strikes: old.strikes,
            past_drops: old.past_drops,
            ..Self::default()
        }
    }

    fn count_presence(&mut self, before: Presence, after: Presence) {
        self.present += usize::from(after == Presence::Present);
        self.present -= usize::from(before == Presence::Present);
        self.most_present = self.most_present.max(self.present);
    }

    /// Makes one change. The leader calls this on its own copy as soon as it decides, ahead of the log.
    pub fn change(&mut self, change: &Change) {
        match change {
            Change::Found(cluster) => self.found(*cluster),
            Change::LogVersion(version) => self.raised_log_version = Some(self.log_version().max(*version)),
            Change::Store(store) => self.store = Some(*store),
            Change::Life(edit) => {
                self.lives.edit(edit);
                if let LifeEdit::Begun(_) = edit {
                    self.workspaces.values_mut().for_each(|state| state.note_backup_beside_loops());
                }
                if let LifeEdit::WentBack(_) = edit {
                    let unassessed = Edit::Saving(SavingEdit::Repair(Repair::Unassessed));
                    self.workspaces.values_mut().for_each(|state| state.edit(&unassessed));
                }
            }
            Change::Recovered(recovered) => self.recovered = *recovered,
            Change::Term => {
                let superseded = std::mem::take(&mut self.superseded);
                self.workspaces.retain(|id, _| !superseded.contains(id));
                self.recovering.values_mut().for_each(|history| *history = History::default());
                self.incoming_fragments.clear();
                self.workspaces.values_mut().for_each(WorkspaceState::begin_term);
            }
            Change::Resumed { bootstrap } => {
                self.bootstrap = *bootstrap;
                // The disks may be old, and the tasks may have come back since.
                self.absences.clear();
                self.claimed = None;
                for state in self.workspaces.values_mut() {
                    state.provisional.clear();
                    state.is_doubted = true;
                    state.published = None;
                    state.saving.forget_progress();
                }
            }
            Change::Claiming(token) => self.claimed = self.claimed.map(|claimed| claimed.max(*token)),
            Change::FencedOut => self.is_fenced_out = true,
            Change::Unfenced => self.is_fenced_out = false,
            Change::AllowancesStored(serial) => self.allowances_stored = Some(*serial),
            Change::AllowancesDamaged(serial) => self.damaged_allowances = *serial,
            Change::Diverged => (self.lineage, self.past_drops, self.allowances_stored) = Default::default(),
            Change::Fenced(lineage) => {
                let token = lineage.last;
                assert!(token > self.serial.token, "tokens only grow");
                self.serial = Serial { token, count: 0 };
                self.claimed = self.claimed.max(Some(token));
                self.lineage.clone_from(lineage);
                self.lives.note_token(token);
                // Each is about to be read again, and may have been repaired or removed.
                self.damaged.clear();
                self.public_damage.clear();
                self.recovering.clear();
            }
            Change::Serial => self.serial.count += 1,
            Change::AddMachine(machine) => {
                self.machines.push(machine.clone());
                self.count_presence(Presence::Away, machine.presence);
            }
            Change::Machine { id, spare, presence } => {
                let machine = &mut self.machines[id.index()];
                machine.spare = *spare;
                let before = std::mem::replace(&mut machine.presence, *presence);
                self.count_presence(before, *presence);
            }
            Change::Agents(id, agents) => self.machines[id.index()].agents.clone_from(agents),
            Change::Drain(id, draining) => self.machines[id.index()].draining = *draining,
            Change::Zone(id, zone) => self.machines[id.index()].zone.clone_from(zone),
            Change::Absences(absences) => self.absences.clone_from(absences),
            Change::Returned(tasks) => self.absences.retain(|task, _| !tasks.contains(task)),
            Change::Recovering(stem) => {
                self.orphaned.remove(stem);
                self.recovering.insert(stem.clone(), History::default());
            }
            Change::Incoming(stem, stretch) => {
                self.recovering.get_mut(stem).expect("it is being recovered").insert(stretch.clone())
            }
            Change::IncomingFragments(fragments) => self.incoming_fragments.push(fragments.clone()),
            Change::AddWorkspace(outline) => {
                let fragments = std::mem::take(&mut self.incoming_fragments);
                let metadata = (**outline).clone().joined_with(fragments.iter().flat_map(|it| it.iter()));
                let history = self.recovering.remove(&stem_of_name(&metadata.name)).unwrap_or_default();
                let state = WorkspaceState::new(metadata, history);
                self.workspaces.insert(self.next_workspace, state);
                self.next_workspace = self.next_workspace.next();
            }
            Change::Salvaged(id, outline) => {
                let fragments = std::mem::take(&mut self.incoming_fragments);
                let found = (**outline).clone().joined_with(fragments.iter().flat_map(|it| it.iter()));
                let state = self.workspaces.get_mut(id).expect("only a workspace that exists is salvaged");
                state.metadata.checkpoints.extend(found.checkpoints);
                state.metadata.checkpoints.sort_by_key(|checkpoint| checkpoint.serial);
            }
            Change::Damaged { stem, reason, public_reason } => {
                self.public_damage.extend(public_reason.clone().map(|reason| (stem.clone(), reason)));
                self.recovering.remove(stem);
                self.damaged.insert(stem.clone(), reason.clone());
            }
            Change::Orphaned(stem, Some(folder)) => _ = self.orphaned.insert(stem.clone(), folder.clone()),
            Change::Orphaned(stem, None) => _ = self.orphaned.remove(stem),
            Change::DropWorkspace(id) => {
                if let Some(state) = self.workspaces.remove(id) {
                    self.change(&Change::ResumeDrop(state.metadata.folder));
                }
            }
            Change::Superseded(id) => _ = self.superseded.insert(*id),
            Change::ResumeDrop(folder) => {
                self.past_drops.forget(folder);
                self.dropped.insert(folder.clone(), None);
            }
            Change::RepeatDrop(folder) => _ = self.dropped.insert(folder.clone(), None),
            Change::TombstoneWritten(folder, serial) => {
                self.dropped.insert(folder.clone(), Some(*serial));
                self.past_drops.remember(folder, *serial);
            }
            Change::PastDrop(folder, serial) => self.past_drops.remember(folder, *serial),
            Change::FilesDeleted(folder) => _ = self.dropped.remove(folder),
            Change::Allow(subject, allowance) if *allowance == Allowance::default() => {
                self.allowances.remove(subject);
            }
            Change::Allow(subject, allowance) => {
                drop(self.allowances.insert(subject.clone(), allowance.clone()))
            }
            Change::Strike(subject, occasion) => {
                _ = self.strikes.entry(subject.clone()).or_default().insert(*occasion)
            }
            Change::Pardon(subject) => _ = self.strikes.remove(subject),
            Change::In(id, edit) => {
                let state = self.workspaces.get_mut(id).expect("only a workspace that exists is edited");
                if let Edit::Serial = edit {
                    self.serial.count += 1;
                    state.metadata.serial = self.serial;
                } else {
                    state.edit(edit);
                }
            }
        }
    }
}
