//! Compares the ledger with the store at the start of each term, and recovers what only the store has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_planner::{Homes, MachineId};

use super::Coordinator;
use super::context::Context;
use super::io::{Effect, StoreCall, StoreCallId, StoreOutput};
use super::workspace::Workspace;
use crate::ledger::change::{Change, Edit, RollBack};
use crate::ledger::manifest::{self, MANIFESTS, Manifest, Serial, TOMBSTONE, are_namesakes};
use crate::ledger::packed::Packed;
use crate::ledger::workspace::WorkspaceState;
use crate::{Generation, Ledger, StepKey, Tally, WorkspaceId};

/// How soon a failed store is tried again.
pub(super) const STORE_RETRY: Duration = Duration::from_secs(1);
/// Files of history that are read at once.
const READS_IN_FLIGHT: usize = 16;
/// Clients may have seen generations that no manifest recorded. Recovery leaps over any such.
const GENERATION_LEAP: u64 = 1000;
/// Set in the id of a machine of an earlier cluster, which makes it none of this one's.
const FORMER_MACHINE: u32 = 1 << 31;

#[derive(Debug, Default)]
pub(super) struct Recovery {
    /// When to list the manifests, if that is the next thing to do.
    survey_at: Option<Duration>,
    /// Folders to recover, each with its newest manifest. The last is under way.
    folders: Vec<(String, Serial)>,
    manifest: Option<Manifest>,
    unread: Vec<String>,
    stretches: Vec<Packed>,
    /// The path of each call that is outstanding.
    calls: BTreeMap<StoreCallId, String>,
}

impl Recovery {
    pub fn starting_at(time: Duration) -> Self {
        Self { survey_at: Some(time), ..Self::default() }
    }
}

impl Coordinator {
    pub(super) fn survey_when_due(&mut self) {
        if self.recovery.survey_at.take_if(|due| *due <= self.cx.now).is_some() {
            let call = self.cx.store(None, StoreCall::List(MANIFESTS.into()));
            self.recovery.calls.insert(call, MANIFESTS.into());
        }
    }

    pub(super) fn recovery_heard(&mut self, call: StoreCallId, outcome: &Result<StoreOutput, String>) {
        let Some(path) = self.recovery.calls.remove(&call) else { return };
        let read = match outcome {
            Ok(StoreOutput::Listed(paths)) => return self.survey(paths),
            Ok(StoreOutput::Got(Some(bytes))) if manifest::allowances_number(&path).is_some() => {
                self.cx.adopt_allowances(&path, bytes);
                return self.recover_next();
            }
            Ok(StoreOutput::Got(Some(bytes))) if self.recovery.manifest.is_none() => {
                self.read_manifest(bytes)
            }
            Ok(StoreOutput::Got(Some(bytes))) => manifest::decode_history(bytes)
                .map(|stretches| self.recovery.stretches.extend(stretches.iter().map(Packed::new))),
            Ok(StoreOutput::Got(None)) if self.recovery.manifest.is_some() => Err("it is missing"),
            // The store failed, or a newer manifest has replaced the one that was listed.
            _ => return self.recovery = Recovery::starting_at(self.cx.now + STORE_RETRY),
        };
        match read {
            Ok(()) => self.read_history(),
            Err(flaw) => {
                // An older manifest would bring back less than was saved, and so is never tried.
                let (folder, _) = self.recovery.folders.pop().expect("a folder is being read");
                let reason = format!("'{path}' is damaged: {flaw}");
                tracing::error!(reason, "a workspace cannot be recovered");
                self.cx.record(Change::Damaged { folder, reason });
                self.recover_next();
            }
        }
    }

    /// An agent hears only of what is durable. So it knows more than the ledger only if that was rewound.
    pub(super) fn compare_progress(
        &mut self,
        machine: MachineId,
        progress: &[StepKey],
        tallies: &[(WorkspaceId, Tally)],
    ) {
        let ledger = &self.cx.ledger;
        // The epochs that this leader has begun may be the very ones that the log had lost.
        let is_new = self.cx.members.machines[machine.index()].is_new;
        let is_reused = |key: &StepKey| is_new && Some(&key.epoch) > self.inherited.get(&key.workspace);
        let is_news = |key: &StepKey| match ledger.workspaces.get(&key.workspace) {
            Some(state) => key.epoch > state.epoch || is_reused(key) || key.ticket > state.ticket,
            None => key.workspace >= ledger.next_workspace,
        };
        let is_higher = |(id, tally): &(WorkspaceId, Tally)| {
            ledger.workspaces.get(id).is_some_and(|state| state.tally < *tally)
        };
        if progress.iter().any(is_news) || tallies.iter().any(is_higher) {
            return self.cx.distrust_log("a machine");
        }
        let is_dropped =
            |id: &WorkspaceId| *id < ledger.next_workspace && !ledger.workspaces.contains_key(id);
        for id in tallies.iter().map(|&(id, _)| id).filter(is_dropped) {
            self.burials.release_witness(machine, id);
        }
    }

    fn survey(&mut self, paths: &[String]) {
        let ledger = &self.cx.ledger;
        let (mut folders, buried) = newest_manifests(paths);
        if ledger.recovered && is_behind(ledger, &folders, &buried) {
            return self.cx.distrust_log("the store");
        }
        folders.retain(|folder, _| !ledger.dropped.contains_key(folder));
        let known: BTreeSet<_> = ledger.workspaces.values().map(|state| state.book.folder.clone()).collect();
        folders.retain(|folder, _| !known.contains(folder));
        // Rule: a first manifest that was on its way when the log was lost may reach the store after the next cluster
        // has looked there, and has given the name to another folder.
        for folder in folders.keys().cloned().collect::<Vec<_>>() {
            let is_taken = || known.iter().chain(folders.keys()).any(|it| are_namesakes(&folder, it));
            if folders[&folder] == Serial::FIRST && is_taken() {
                tracing::info!(folder, "dropping an empty namesake of a workspace");
                folders.remove(&folder);
                self.cx.record(Change::DropStray(folder));
            }
        }
        self.recovery.folders = folders.into_iter().collect();
        match self.grants.listed(paths) {
            Some(path) => self.get(path),
            None => self.recover_next(),
        }
    }

    fn recover_next(&mut self) {
        let folders = std::mem::take(&mut self.recovery.folders);
        self.recovery = Recovery { folders, ..Recovery::default() };
        if let Some((folder, serial)) = self.recovery.folders.last() {
            return self.get(manifest::manifest_path(folder, *serial));
        }
        if !self.cx.ledger.recovered {
            self.cx.record(Change::Recovered(true));
        }
        self.cx.surveyed = true;
        self.stirred.extend(self.workspaces.keys());
    }

    fn get(&mut self, path: String) {
        let call = self.cx.store(None, StoreCall::Get(path.clone()));
        self.recovery.calls.insert(call, path);
    }

    fn read_manifest(&mut self, bytes: &[u8]) -> Result<(), &'static str> {
        let manifest = Manifest::decode(bytes)?;
        if self.recovery.folders.last() != Some(&(manifest.book.folder.clone(), manifest.book.serial)) {
            return Err("it belongs under another name");
        }
        self.recovery.unread = manifest.history_paths();
        self.recovery.manifest = Some(manifest);
        Ok(())
    }

    fn read_history(&mut self) {
        while self.recovery.calls.len() < READS_IN_FLIGHT
            && let Some(path) = self.recovery.unread.pop()
        {
            self.get(path);
        }
        if self.recovery.calls.is_empty()
            && let Some(manifest) = self.recovery.manifest.take()
        {
            self.adopt(manifest);
            self.recovery.folders.pop();
            self.recover_next();
        }
    }

    /// Takes a workspace into the ledger, rolled back to its checkpoint and with no shard at home.
    fn adopt(&mut self, Manifest { mut book, reserved }: Manifest) {
        tracing::warn!(workspace = book.name, step = %book.saved_step(), "recovering from the store");
        let mut steps = 0;
        for stretch in std::mem::take(&mut self.recovery.stretches) {
            steps += stretch.steps;
            self.cx.record(Change::Incoming(Arc::new(stretch)));
            if steps >= 16_384 {
                self.cx.out.cut_record();
                steps = 0;
            }
        }
        book.committed = reserved;
        if book.head > book.archived() {
            book.head = book.saved_step();
        }
        for entry in book.catalog.values_mut() {
            disown(&mut entry.homes);
            entry.standbys.iter_mut().for_each(Vec::clear);
        }
        for state in &mut book.checkpoints {
            Arc::make_mut(state).variables.values_mut().for_each(|saved| disown(&mut saved.homes));
        }
        let rollback = RollBack {
            checkpoint: book.base,
            generation: leap_from(book.generation()),
            reason: Some("the masters' log was lost, and the workspace was recovered from the store".into()),
            exact: false,
        };
        let id = self.cx.ledger.next_workspace;
        self.cx.record(Change::AddWorkspace(Box::new(book)));
        self.cx.edit(id, Edit::RollBack(rollback));
        self.workspaces.insert(id, Workspace::new(&self.cx, id));
    }
}

impl Context {
    /// Leaves it to the next coordinator to recover from the store. This one decides nothing more.
    pub(super) fn distrust_log(&mut self, witness: &str) {
        tracing::error!("{witness} is ahead of the masters' log, so the cluster will recover from the store");
        self.record(Change::Recovered(false));
        self.out.after_log(Effect::Resign);
        self.is_resigning = true;
    }
}

/// The next round number, so that a log which is a few rollbacks ahead of the store leaps no further than the store would.
pub(super) fn leap_from(generation: Generation) -> Generation {
    Generation((generation.0 / GENERATION_LEAP + 1) * GENERATION_LEAP)
}

/// Whether the next recovery might leap to this same generation. No session may hear of it until then, or it would
/// take that recovery's loss for one that it had acknowledged. A workspace that has just been recovered has no manifest
/// of this cluster's, and nor has a new one, whose sessions could not go on if the log were lost.
pub(super) fn has_unpublished_leap(state: &WorkspaceState) -> bool {
    state.published.is_none_or(|serial| leap_from(serial.generation) <= state.book.generation())
}

/// Keeps which shards shared a task, so that they can be put together again.
fn disown(homes: &mut Homes) {
    homes.iter_mut().for_each(|home| home.machine = MachineId(home.machine.0 | FORMER_MACHINE));
}

/// The newest manifest in each folder that has no tombstone, and the folders that have one.
fn newest_manifests(paths: &[String]) -> (BTreeMap<String, Serial>, BTreeSet<&str>) {
    let (mut newest, mut buried) = (BTreeMap::<String, Serial>::new(), BTreeSet::new());
    for (folder, name) in paths.iter().filter_map(|path| path.strip_prefix(MANIFESTS)?.split_once('/')) {
        if name == TOMBSTONE {
            buried.insert(folder);
        } else if let Some(serial) = Serial::under("", name) {
            let newest = newest.entry(folder.into()).or_insert(serial);
            *newest = serial.max(*newest);
        }
    }
    newest.retain(|folder, _| !buried.contains(folder.as_str()));
    (newest, buried)
}

/// Everything in the store was in the log first. So anything there that the ledger lacks shows that the
/// masters have all come back on old disks. A workspace that was never used is the exception: it may be an earlier
/// cluster's, and is taken in or dropped without disturbing the rest.
fn is_behind(ledger: &Ledger, newest: &BTreeMap<String, Serial>, buried: &BTreeSet<&str>) -> bool {
    let known: BTreeMap<_, _> = ledger.workspaces.values().map(|it| (it.book.folder.as_str(), it)).collect();
    let is_news = |(folder, serial): (&String, &Serial)| match known.get(folder.as_str()) {
        Some(state) => *serial > state.book.serial || may_be_a_later_clusters(state, *serial),
        None if *serial == Serial::FIRST => false,
        None => !ledger.dropped.contains_key(folder) && !ledger.damaged.contains_key(folder),
    };
    newest.iter().any(is_news) || buried.iter().any(|folder| known.contains_key(folder))
}

/// A later cluster may have made the same leap as an old disk, and numbered its manifests lower than this one's failed
/// tries. No session has heard of the leap, so it can be made again.
fn may_be_a_later_clusters(state: &WorkspaceState, newest: Serial) -> bool {
    let has_leapt = has_unpublished_leap(state) && state.book.generation() > Generation(0);
    state.is_doubted && has_leapt && Some(newest) > state.published
}
