//! Keeps the store able to stand in for one workspace's log: writes its history and its manifests.

use std::time::Duration;

use super::fence::FencedWrite;
use super::gate::{self, Awaited};
use super::sweep::{Garbage, Sweep, advance_sweeps};
use super::{Progress, STORE_RETRY, StoreResult};
use crate::coordinator::context::Context;
use crate::coordinator::io::{StoreCall, StoreCallId};
use crate::ledger::change::Edit;
use crate::ledger::format::{encode_history, encode_manifest};
use crate::ledger::manifest::{self, ManifestName, RESERVED_STEPS, Serial, Token};
use crate::ledger::workspace::{Activity, Archive, WorkspaceState};
use crate::{StepId, WorkspaceId};

/// Changes that no one waits for are gathered for this long.
const GATHER: Duration = Duration::from_secs(1);
/// While steps commit there is a manifest this often, by which a log that has been rewound can be told.
const HEARTBEAT: Duration = Duration::from_secs(10);
/// The stretches of history in one file.
const STRETCHES_A_FILE: usize = 16;

#[derive(Debug)]
pub(super) struct Publisher {
    id: WorkspaceId,
    /// Whether the book has changed since the last manifest was begun.
    has_changed: bool,
    /// Whether there may be parts that nothing needs.
    has_garbage: bool,
    writing: Option<Writing>,
    sweeps: Vec<Sweep>,
    begun_at: Duration,
    retry_at: Duration,
}

/// What is being written to the store and is not in the book yet, so that a sweep must spare it.
#[derive(Debug)]
pub struct Unrecorded {
    /// The serial number of the oldest save that is under way.
    pub save: Option<Serial>,
    /// The paths of the first values that the leader itself is writing.
    pub inline: Vec<String>,
    /// The serial numbers of the imports that are under way.
    pub imports: Vec<Serial>,
}

#[derive(Debug)]
enum Writing {
    History(StoreCallId, Archive),
    Manifest {
        write: FencedWrite,
        /// What to record once it counts.
        published: Box<Edit>,
        garbage: Vec<Garbage>,
    },
}

impl Publisher {
    /// The last leader may have left changes unpublished.
    pub fn new(id: WorkspaceId) -> Self {
        let (writing, sweeps, begun_at, retry_at) = Default::default();
        Self { id, has_changed: true, has_garbage: true, writing, sweeps, begun_at, retry_at }
    }

    pub fn note_change(&mut self) {
        self.has_changed = true;
    }

    pub fn note_garbage(&mut self) {
        self.has_garbage = true;
    }

    /// Writes the history again from the file that follows `intact` others, before any further manifest.
    pub fn rewrite_history(&mut self, cx: &mut Context, intact: usize) {
        self.writing.take_if(|writing| matches!(writing, Writing::History(..)));
        self.has_changed = true;
        cx.edit(self.id, Edit::Unarchived(intact));
    }

    /// Begins the next write, if a manifest is due or `is_wanted` at once.
    pub fn advance(&mut self, cx: &mut Context, is_wanted: bool, unrecorded: impl FnOnce() -> Unrecorded) {
        let Some(token) = cx.fence.token() else { return };
        if self.writing.is_none() && cx.now >= self.retry_at && (is_wanted || self.is_due(cx)) {
            let history = self.write_history(cx, token);
            self.writing = Some(history.unwrap_or_else(|| self.write_manifest(cx, unrecorded)));
        }
    }

    pub fn on_answer(&mut self, cx: &mut Context, call: StoreCallId, answer: &StoreResult) {
        advance_sweeps(cx, &mut self.sweeps, call, answer);
        let progress = match &mut self.writing {
            // The name has this leader's token, so a file that is already there is from an earlier try.
            Some(Writing::History(awaited, _)) if *awaited == call => {
                if answer.is_ok() {
                    Progress::Done
                } else {
                    Progress::Failed
                }
            }
            Some(Writing::Manifest { write, .. }) if write.awaits(call) => write.on_answer(cx, answer),
            _ => return,
        };
        match (progress, self.writing.take_if(|_| progress != Progress::Pending)) {
            (_, None) => {}
            (Progress::Done, Some(Writing::History(_, archive))) => cx.edit(self.id, Edit::Archived(archive)),
            (Progress::Done, Some(Writing::Manifest { write, published, garbage })) => {
                cx.edit(self.id, *published);
                cx.gate.release_stored(&Awaited::Workspace(self.id), write.name().serial, &mut cx.out);
                // Rule: a leader deletes only once a manifest of its own counts.
                self.sweeps
                    .extend(garbage.into_iter().map(|garbage| Sweep::start(cx, Some(self.id), garbage)));
            }
            _ => {
                self.has_changed = true;
                self.has_garbage = true;
                self.retry_at = cx.now + STORE_RETRY;
                gate::give_up_on_store(cx, &Awaited::Workspace(self.id), Duration::ZERO);
            }
        }
    }

    fn is_due(&self, cx: &Context) -> bool {
        let (state, age) = (cx.state(self.id), cx.now - self.begun_at);
        let unused_numbers = state.reserved.0.saturating_sub(state.book.committed.0);
        let has_run = unused_numbers < RESERVED_STEPS;
        !is_generation_published(state)
            || matches!(state.activity, Activity::Waking(_))
            || unused_numbers < RESERVED_STEPS / 2
            || (self.has_changed && age >= GATHER)
            || (has_run && age >= HEARTBEAT)
    }

    /// Writes the next file of history that a manifest would refer to, if the store lacks one.
    fn write_history(&self, cx: &mut Context, token: Token) -> Option<Writing> {
        let WorkspaceState { book, history, .. } = cx.state(self.id);
        let named =
            book.checkpoints.iter().map(|state| state.step).chain(book.losses.iter().map(|loss| loss.from));
        let (after, needed) = (book.archived(), named.max().filter(|&needed| needed > book.archived())?);
        let stretches: Vec<_> = history.extract(after, needed).take(STRETCHES_A_FILE).collect();
        let archive = Archive { token, last: stretches.last().map_or(needed, |stretch| stretch.last()) };
        let path = manifest::history_path(&book.folder, after, archive);
        let call = cx.store(Some(self.id), StoreCall::Create(path, encode_history(stretches)));
        Some(Writing::History(call, archive))
    }

    fn write_manifest(&mut self, cx: &mut Context, unrecorded: impl FnOnce() -> Unrecorded) -> Writing {
        cx.edit(self.id, Edit::Serial);
        let WorkspaceState { book, tally, uploads, .. } = cx.state(self.id);
        let (serial, reserved) = (book.serial, StepId(book.committed.0 + RESERVED_STEPS));
        let name = ManifestName { stem: manifest::stem_of_name(&book.name), serial, is_tombstone: false };
        let mut garbage = vec![Garbage::manifests_before(&name)];
        if std::mem::take(&mut self.has_garbage) {
            let Unrecorded { save, inline, imports } = unrecorded();
            let being_written = uploads.values().map(|upload| upload.serial).chain(imports).collect();
            let unneeded = [Garbage::parts(book, save), Garbage::first_values(book, inline, being_written)];
            garbage.extend(unneeded.map(|garbage| garbage.sparing(cx.leases.paths_in(&book.folder))));
        }
        self.has_changed = false;
        self.begun_at = cx.now;
        let published = Edit::Published { serial, generation: book.generation(), reserved, tally: *tally };
        let bytes = encode_manifest(book, reserved);
        let write = FencedWrite::start(cx, Some(self.id), name, bytes);
        Writing::Manifest { write, published: Box::new(published), garbage }
    }
}

pub(super) fn is_generation_published(state: &WorkspaceState) -> bool {
    state.published.is_some() && state.published_generation == state.book.generation()
}
