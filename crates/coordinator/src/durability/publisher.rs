//! Keeps the store able to stand in for one workspace's log: writes its history, its indexes and its manifests.

use std::time::Duration;

use stepwise_ledger::change::Edit;
use stepwise_ledger::format::{Indexes, encode_history, encode_manifest_with};
use stepwise_ledger::manifest::{self, Archive, RESERVED_STEPS, Serial};
use stepwise_ledger::part_lists::PartList;
use stepwise_ledger::saving::Repair;
use stepwise_ledger::workspace::{Activity, WorkspaceState};
use stepwise_protocol::client::Checkpoint;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{StepNumber, WorkspaceId};

use super::fence::FencedWrite;
use super::garbage::collector::{Collector, Unrecorded};
use super::reconcile::inspection::{Candidate, Inspector, Republish};
use super::renewal::{Renewal, Successor};
use super::replies::gate::{self, Awaited};
use super::{Progress, STORE_RETRY, StoreResult};
use crate::context::Context;
use crate::io::StoreCallId;
use crate::late_calls::SMALL_INDEX_PARTS;
use crate::outbox::Caller;
use crate::store_jobs::{StoreCall, StoreJob, StoreOutput};
use crate::wait::{BULK_BYTES, UNREPORTED};

/// Changes that no one waits for are gathered for this long.
const GATHER: Duration = Duration::from_secs(1);
/// While steps commit there is a manifest this often, by which a log that has been rewound can be told.
const HEARTBEAT: Duration = Duration::from_secs(10);
/// The stretches of history in one file.
const STRETCHES_A_FILE: usize = 16;
/// Each save adds a file of history. The newest are merged once this many span no more than [`MERGED_STEPS`], so that the
/// number of files follows the steps and not the saves.
const FILES_A_MERGE: usize = 16;
/// The most steps that a merged file of history spans.
const MERGED_STEPS: u64 = 32_768;

#[derive(Debug)]
pub(super) struct Publisher {
    id: WorkspaceId,
    /// Whether the metadata has changed since the last manifest was begun.
    has_changed: bool,
    /// Only those of this term are used, so they are all of the store's present life, and the log need not know of them.
    indexes: Indexes,
    /// Whether one has been written since the last manifest was begun. A second must not put the next off.
    has_indexed: bool,
    writing: Option<Writing>,
    renewal: Option<Renewal>,
    /// Those of the last manifest of this term that has counted.
    checkpoints: Vec<Checkpoint>,
    inspector: Inspector,
    collector: Collector,
    begun_at: Duration,
    retry_at: Duration,
    /// When the store last answered a request for a manifest or its history, unless one has failed since.
    answered_at: Option<Duration>,
    /// When a long history was last being written, unless a request has failed since.
    long_history_at: Option<Duration>,
}

#[derive(Debug)]
enum Writing {
    History {
        call: StoreCallId,
        /// The number of earlier files that it leaves in place.
        kept: usize,
        archive: Archive,
        /// Whether the file is large enough for its write to count as work.
        is_long: bool,
    },
    Successor(Successor),
    Index(StoreCallId, Serial, Vec<PartList>),
    Manifest {
        write: FencedWrite,
        /// What to record once it counts.
        published: Box<Edit>,
        candidate: Candidate,
    },
}

impl Publisher {
    /// The last leader may have left changes unpublished.
    pub fn new(id: WorkspaceId) -> Self {
        let (writing, begun_at, retry_at) = Default::default();
        Self {
            id,
            has_changed: true,
            collector: Collector::new(id),
            indexes: Indexes::default(),
            has_indexed: false,
            writing,
            renewal: None,
            checkpoints: Vec::new(),
            inspector: Inspector::new(id),
            begun_at,
            retry_at,
            answered_at: None,
            long_history_at: None,
        }
    }

    pub fn answered_at(&self) -> Option<Duration> {
        self.answered_at
    }

    /// Whether a manifest that counts is known to have this checkpoint, under these names.
    pub fn has_published(&self, checkpoint: &Checkpoint) -> bool {
        self.checkpoints.contains(checkpoint)
    }

    pub fn take_confirmed(&mut self) -> Vec<(Caller, Duration)> {
        self.inspector.take_confirmed()
    }

    pub fn long_history_at(&self) -> Option<Duration> {
        self.long_history_at
    }

    pub fn note_change(&mut self) {
        self.has_changed = true;
    }

    pub fn note_garbage(&mut self) {
        self.collector.note_old_parts();
    }

    /// Whether a manifest of this term has been shown to be whole in the store, and nothing has been found missing since.
    pub fn is_proven(&self) -> bool {
        self.inspector.is_proven()
    }

    /// Follows a store that has been put back from a backup. The next manifest is compared with all that the store holds. One
    /// without its history could not be recovered, so that is written again first.
    pub fn note_gone_back(&mut self, cx: &mut Context) {
        let state = cx.state(self.id);
        // Every audit reports the loss until there is a new manifest, and must not start the rewriting over.
        if state.metadata.archives.first().is_some_and(|first| Some(first.serial) < state.last_published) {
            let first = state.metadata.history_paths().swap_remove(0);
            self.rewrite_record(cx, &first);
        }
        self.inspector.note_gone_back(cx, &mut self.collector);
        self.has_changed = true;
    }

    pub fn index_paths(&self, cx: &Context) -> Vec<String> {
        let folder = &cx.metadata(self.id).folder;
        self.indexes.serials().into_iter().map(|serial| manifest::index_path(folder, serial)).collect()
    }

    /// Writes the indexes again, or the history from this file on, before any further manifest, if the file is still needed.
    pub fn rewrite_record(&mut self, cx: &mut Context, path: &str) {
        if self.index_paths(cx).iter().any(|it| it == path) {
            tracing::warn!(path, "an index is missing or damaged, and will be written again");
            self.forget_indexes();
        } else if let Some(intact) = cx.metadata(self.id).history_paths().iter().position(|it| it == path) {
            tracing::warn!(path, "a file of history is missing or damaged, and will be written again");
            self.writing.take_if(|writing| matches!(writing, Writing::History { .. }));
            cx.edit(self.id, Edit::Unarchived(intact));
            self.has_changed = true;
            self.collector.note_old_records();
        }
    }

    fn forget_indexes(&mut self) {
        (self.indexes, self.has_indexed, self.has_changed) = (Indexes::default(), false, true);
        self.collector.note_old_records();
    }

    /// Follows a full save that is sent again. The leader that wrote its parts may not have finished its history.
    pub fn renew_history(&mut self, cx: &Context) {
        self.renewal =
            Some(Renewal { since: cx.metadata(self.id).serial, has_failed: false, is_awaited: true });
    }

    /// Writes the next file of history that a full save needs afresh. While the save is unfinished, a manifest that `is_due` goes first.
    fn renew(&mut self, cx: &mut Context, is_due: bool) -> Option<Writing> {
        let renewal = self.renewal.as_ref()?;
        if renewal.is_ahead(cx, self.id) {
            let is_free = !is_due && !renewal.has_failed;
            return is_free.then(|| renewal.write_next(cx, self.id))?.map(Writing::Successor);
        }
        if cx.gate.unanswered_checkpoints(self.id).next().is_some() {
            if let Some(successor) = renewal.write_next(cx, self.id) {
                return Some(Writing::Successor(successor));
            }
            if self.indexes.serials().first().is_some_and(|&oldest| oldest <= renewal.since) {
                self.forget_indexes();
            }
        }
        self.renewal = None;
        None
    }

    fn note_successor(&mut self, cx: &mut Context, successor: Successor, is_written: bool) {
        self.collector.note_old_records();
        if is_written {
            successor.put_in_place(cx, self.id);
            (self.has_changed, self.answered_at) = (true, Some(cx.now));
            cx.gate.note_history_moved(self.id, cx.now);
        } else if let Some(renewal) = self.renewal.as_mut().filter(|it| it.is_ahead(cx, self.id)) {
            renewal.has_failed = true;
        } else {
            self.renewal = None;
            gate::store::give_up_on_saves(cx, self.id);
        }
    }

    /// Begins the next write, if a manifest is due or `is_wanted` at once.
    pub fn advance(&mut self, cx: &mut Context, is_wanted: bool, unrecorded: impl FnOnce() -> Unrecorded) {
        self.inspector.advance(cx);
        if let Some(since) = cx.state(self.id).saving.full_since()
            && self.renewal.as_ref().is_none_or(|it| it.since < since)
        {
            let is_awaited =
                self.renewal.is_some() && cx.gate.unanswered_checkpoints(self.id).next().is_some();
            self.renewal = Some(Renewal { since, has_failed: false, is_awaited });
        }
        if matches!(self.writing, Some(Writing::History { is_long: true, .. })) {
            // A file that is tried again shows nothing until it has been written.
            self.long_history_at = self.answered_at.and(Some(cx.now));
            // If this write fails, all who wait for the manifest are refused at once, or lose this credit.
            cx.gate.note_history_moved(self.id, cx.now.saturating_sub(UNREPORTED));
        }
        if cx.fence.token().is_none() || self.writing.is_some() || cx.now < self.retry_at {
            return;
        }
        let is_due = is_wanted || self.is_due(cx);
        if let Some(writing) = self.renew(cx, is_due) {
            self.writing = Some(writing);
        } else if is_due {
            let history = self.write_history(cx, cx.metadata(self.id).last_named_step());
            self.writing = Some(
                history
                    .or_else(|| self.write_index(cx))
                    .unwrap_or_else(|| self.write_manifest(cx, unrecorded)),
            );
        } else if let Some((_, cut)) = cx.state(self.id).saving.under_way() {
            // The save's manifest will need this, and it can be written beside the parts.
            self.writing = self.write_history(cx, cut.head);
        }
    }

    pub fn on_answer(&mut self, cx: &mut Context, call: StoreCallId, answer: &StoreResult) {
        self.collector.on_answer(cx, call, answer);
        if self.inspector.awaits(call) {
            cx.gate.note_answer(self.id, answer.is_ok(), cx.now);
        }
        if let Some(Republish { missing_records }) =
            self.inspector.on_answer(cx, &mut self.collector, call, answer)
        {
            self.has_changed = true;
            missing_records.iter().for_each(|path| self.rewrite_record(cx, path));
        }
        let is_answered = |it: &mut Writing| matches!(it, Writing::Successor(it) if it.call == call);
        if let Some(Writing::Successor(successor)) = self.writing.take_if(is_answered) {
            return self.note_successor(cx, successor, answer.is_ok());
        }
        let progress = match &mut self.writing {
            // Nobody else can have this name, so if it was taken, it was by the store client's own retry.
            Some(Writing::History { call: awaited, .. } | Writing::Index(awaited, ..))
                if *awaited == call =>
            {
                if answer.is_ok() {
                    Progress::Done
                } else {
                    Progress::Failed
                }
            }
            Some(Writing::Manifest { write, candidate, .. }) if write.awaits(call) => {
                let progress = write.on_answer(cx, answer);
                if let Ok(StoreOutput::Created(_)) = answer {
                    self.inspector.list_ahead(cx, candidate);
                }
                progress
            }
            _ => return,
        };
        cx.gate.note_answer(self.id, progress != Progress::Failed, cx.now);
        self.answered_at = (progress != Progress::Failed).then_some(cx.now);
        match (progress, self.writing.take_if(|_| progress != Progress::Pending)) {
            (_, None) => {}
            (Progress::Done, Some(Writing::History { kept, archive, is_long, .. })) => {
                if is_long {
                    self.long_history_at = Some(cx.now);
                    cx.gate.note_history_moved(self.id, cx.now);
                }
                if kept < cx.metadata(self.id).archives.len() {
                    self.collector.note_old_records();
                }
                cx.edit(self.id, Edit::Archived(kept, archive));
            }
            (Progress::Done, Some(Writing::Index(_, serial, lists))) => {
                self.indexes.add(serial, &lists);
                self.has_indexed = true;
            }
            (Progress::Done, Some(Writing::Manifest { write, published, candidate })) => {
                cx.edit(self.id, *published);
                self.checkpoints = candidate.metadata.summaries();
                cx.gate.release_stored(&Awaited::Workspace(self.id), write.name().serial, &mut cx.out);
                // Rule: a leader deletes only once a manifest of its own counts.
                self.inspector.enqueue(candidate);
            }
            _ => {
                self.has_changed = true;
                self.collector.note_old_parts();
                self.collector.note_old_records();
                self.long_history_at = None;
                self.retry_at = cx.now + STORE_RETRY;
                gate::store::give_up_on_write(cx, self.id);
            }
        }
    }

    fn is_due(&self, cx: &Context) -> bool {
        let (state, age) = (cx.state(self.id), cx.now - self.begun_at);
        let unused_numbers = state.reserved.0.saturating_sub(state.metadata.committed.0);
        let has_run = unused_numbers < RESERVED_STEPS;
        let is_first_after_backup = self.begun_at.is_zero() && *state.saving.repair() == Repair::Unassessed;
        !is_generation_published(state)
            || matches!(state.activity, Activity::Waking(_))
            || unused_numbers < RESERVED_STEPS / 2
            || (self.has_changed && (age >= GATHER || is_first_after_backup))
            || (self.collector.wants_manifest(cx.now) && age >= GATHER)
            || (has_run && age >= HEARTBEAT)
    }

    /// Writes the next file of history, if the store lacks any step up to the `needed` one.
    fn write_history(&self, cx: &mut Context, needed: StepNumber) -> Option<Writing> {
        let WorkspaceState { metadata, history, .. } = cx.state(self.id);
        if needed <= metadata.archived() {
            return None;
        }
        let end_of =
            |files: usize| metadata.archives[..files].last().map_or(StepNumber(0), |archive| archive.last);
        let files = metadata.archives.len();
        let recent = (0..files).rev().take_while(|&kept| needed.0 - end_of(kept).0 <= MERGED_STEPS).count();
        let (kept, most_stretches) =
            if recent >= FILES_A_MERGE { (files - recent, usize::MAX) } else { (files, STRETCHES_A_FILE) };
        let after = end_of(kept);
        let stretches: Vec<_> = history.extract(after, needed).take(most_stretches).collect();
        let last = stretches.last().map(|stretch| stretch.last()).filter(|&last| last > metadata.archived());
        cx.edit(self.id, Edit::Serial);
        let metadata = cx.metadata(self.id);
        let archive = Archive { serial: metadata.serial, last: last.unwrap_or(needed) };
        let path = manifest::history_path(&metadata.folder, after, archive);
        let bytes = encode_history(stretches);
        let is_long = bytes.len() as u64 >= BULK_BYTES;
        let call = cx.create_in_store(Some(self.id), path, bytes);
        Some(Writing::History { call, kept, archive, is_long })
    }

    /// Writes an index, if the manifest would otherwise have to list too many parts.
    fn write_index(&mut self, cx: &mut Context) -> Option<Writing> {
        let before = self.indexes.serials();
        let lists = self.indexes.follow(cx.metadata(self.id));
        if before != self.indexes.serials() {
            self.collector.note_old_records();
        }
        let count: usize = lists.iter().map(|list| list.parts().len()).sum();
        Probe::IndexWritten.hit_if(count > cx.settings.most_inline_parts && !self.has_indexed).then(|| {
            cx.edit(self.id, Edit::Serial);
            let serial = cx.metadata(self.id).serial;
            let job = StoreJob::WriteIndex(
                manifest::index_path(&cx.metadata(self.id).folder, serial),
                lists.clone(),
            );
            let call = cx.read_store(Some(self.id), StoreCall::Job(job), count <= SMALL_INDEX_PARTS);
            Writing::Index(call, serial, lists)
        })
    }

    fn write_manifest(&mut self, cx: &mut Context, unrecorded: impl FnOnce() -> Unrecorded) -> Writing {
        cx.edit(self.id, Edit::Serial);
        let WorkspaceState { metadata, change_count, published, .. } = cx.state(self.id);
        let (serial, reserved) = (metadata.serial, StepNumber(metadata.committed.0 + RESERVED_STEPS));
        (self.has_changed, self.has_indexed) = (false, false);
        self.begun_at = cx.now;
        // After a start from the disks there is none, since a record that they forgot may have had the last one deleted.
        let replaced = published.filter(|&serial| cx.ledger.lives.must_have(serial));
        let candidate =
            Candidate { metadata: metadata.clone().into(), indexes: self.indexes.serials(), replaced };
        self.collector.settle(cx, &candidate.metadata, || candidate.records_after(None), unrecorded);
        let published = Edit::Published {
            serial,
            generation: metadata.generation(),
            reserved,
            change_count: *change_count,
        };
        let bytes = encode_manifest_with(metadata, reserved, &self.indexes);
        let write = FencedWrite::start(cx, Some(self.id), candidate.name(), bytes);
        Writing::Manifest { write, published: Box::new(published), candidate }
    }
}

pub(super) fn is_generation_published(state: &WorkspaceState) -> bool {
    state.published.is_some() && state.published_generation == state.metadata.generation()
}
