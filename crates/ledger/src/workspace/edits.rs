//! What each record of the log does to a workspace.

use std::sync::Arc;

use stepwise_protocol::{StepNumber, Ticket, Version};

use super::{Activity, LossEntry, Run, WorkspaceState};
use crate::catalog::Entry;
use crate::change::{Commit, Edit, RollBack, SessionEdit};
use crate::evaluations::Evaluations;
use crate::history::{Request, RunId};
use crate::manifest::RESERVED_STEPS;

impl WorkspaceState {
    pub(crate) fn begin_epoch(&mut self) {
        self.epoch = self.epoch.next();
    }

    pub(crate) fn begin_term(&mut self) {
        self.lagging.reinstate(&mut self.metadata);
        self.begin_epoch();
    }

    pub(crate) fn edit(&mut self, edit: &Edit) {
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
            Edit::Occupancy(id, measured) => {
                if let Some(entry) = metadata.catalog.get_mut(id) {
                    entry.note_occupancy(measured);
                }
            }
            Edit::Copies(id, copies) | Edit::DeclaredCopies(id, copies) => {
                if let Some(entry) = metadata.catalog.get_mut(id) {
                    entry.copies = *copies;
                    if matches!(edit, Edit::DeclaredCopies(..)) {
                        Arc::make_mut(&mut entry.declaration).variable.copies = *copies;
                    }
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
            Edit::OfLoop(prefix, edit) => self.edit_loop(prefix, *edit),
            Edit::Provisional(variables) => self.provisional.clone_from(variables),
            Edit::EndRun(run) => {
                metadata.runs.entry(run.clone()).and_modify(|run| run.ended = true);
                self.end_loops_of(run);
            }
            Edit::TrimFetches(most) => self.fetches.trim(*most),
            Edit::Session(session, edit) => self.sessions.edit(*session, edit, metadata.generation()),
            Edit::Sessions(edit) => self.sessions.edit_all(edit),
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
            self.fetches.keep_for(commit.owned.then_some(commit.session), step, &commit.kept);
        }
    }

    fn roll_back(&mut self, rollback: &RollBack) {
        if !rollback.exact {
            self.sessions.forget_horizons();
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
        if rollback.reason.is_some() {
            self.provisional.clear();
        }
        // After a rollback that is not exact, the log may not know what its versions have come to name.
        let is_known = rollback.exact && rollback.checkpoint == self.metadata.base;
        self.saving.note_rollback(&self.metadata, version, is_known);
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
