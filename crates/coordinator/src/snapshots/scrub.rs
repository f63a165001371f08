//! Reads back all that the kept checkpoints and unsaved variables need, so that damage is found while the shards and the log can still replace
//! what is lost. It goes on slowly in the background, and at full speed while a client waits for it.
//!
//! Tasks read the parts, and the leader reads the files of history and the indexes.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::format::verify_history;
use stepwise_ledger::manifest::Serial;
use stepwise_ledger::part_lists::PartSet;
use stepwise_ledger::workspace::Metadata;
use stepwise_program::TaskId;
use stepwise_protocol::client::{DamagedPart, Error, Reply};
use stepwise_protocol::control::{ChoreError, ChoreOutput};
use stepwise_protocol::{ChoreId, VariableId, WorkspaceId};

use super::read_back::{Findings, ReadBack};
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::durability::WorkspaceDurability;
use crate::io::StoreCallId;
use crate::outbox::Caller;
use crate::store_jobs::{StoreCall, StoreOutput};

/// In the background it reads this fast, or else fast enough to finish in [`LONGEST_PASS`].
const LEAST_BYTES_A_SECOND: f64 = 4e6;
/// A scrub in the background reads fast enough to finish within this time.
const LONGEST_PASS: Duration = Duration::from_secs(12 * 3600);
/// In the background a file counts for at least this much, which bounds the requests a second.
const LEAST_FILE_BYTES: u64 = 256 << 10;
/// The pause after a scrub is as long as the workspace has gone without a save, but at least this.
const SHORTEST_PAUSE: Duration = Duration::from_secs(20);
/// The longest pause between two scrubs of a workspace, however long it has gone without a save.
const LONGEST_PAUSE: Duration = Duration::from_secs(6 * 3600);
/// A background pass after this long without a save writes a new manifest too, in case the last has decayed.
const MANIFEST_AGE: Duration = Duration::from_secs(3600);
/// Findings are gathered for this long, since each record of them has every master go through the checkpoints.
const GATHER: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Scrubber {
    workspace: WorkspaceId,
    pass: Option<Pass>,
    /// Those who wait for a pass that has not begun.
    callers: Vec<Waiting>,
    /// When the background's next read is due.
    due_at: Duration,
    /// What has been found since the last record, and when that was.
    findings: Findings,
    recorded_at: Duration,
    /// When a file was last read back.
    pub read_at: Option<Duration>,
}

#[derive(Debug)]
struct Waiting {
    caller: Caller,
    user: Option<String>,
    asked_at: Duration,
}

#[derive(Debug)]
struct Pass {
    callers: Vec<Waiting>,
    parts: ReadBack,
    /// What the workspace had when the parts that it no longer needs were last dropped.
    contents: Contents,
    /// The last is next.
    unread_history: Vec<String>,
    reading_history: BTreeMap<StoreCallId, String>,
    bytes_a_second: f64,
}

impl Scrubber {
    pub fn new(workspace: WorkspaceId, now: Duration) -> Self {
        let (pass, callers, findings) = Default::default();
        Self {
            workspace,
            pass,
            callers,
            due_at: now + SHORTEST_PAUSE,
            findings,
            recorded_at: now,
            read_at: None,
        }
    }

    /// The task of each read that a client is waiting for. Other reads are too slow to count as using the store.
    pub fn hurrying_tasks(&self) -> impl Iterator<Item = TaskId> {
        let awaited = self.pass.iter().filter(|pass| !pass.callers.is_empty());
        awaited.flat_map(|pass| pass.parts.tasks())
    }

    /// The caller is answered after a whole pass that begins no sooner than now.
    pub fn request(&mut self, caller: Caller, user: Option<&str>, now: Duration) {
        self.callers.push(Waiting { caller, user: user.map(Into::into), asked_at: now });
    }

    /// A pass that nobody waits for goes on in the background.
    pub fn forget_callers(&mut self, is_out: impl Fn(&str) -> bool) {
        for callers in self.pass.iter_mut().map(|pass| &mut pass.callers).chain([&mut self.callers]) {
            callers.retain(|waiting| !waiting.user.as_deref().is_some_and(&is_out));
        }
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.callers
            .iter()
            .chain(self.pass.iter().flat_map(|pass| &pass.callers))
            .map(|waiting| waiting.caller)
    }

    pub fn awaits(&self, chore: ChoreId) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.parts.awaits(chore))
    }

    pub fn awaits_store(&self, call: StoreCallId) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.reading_history.contains_key(&call))
    }

    /// `saved_at` is when the workspace was last saved, if that was in this term.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        saved_at: Option<Duration>,
    ) {
        let is_awaited = self.pass.as_ref().is_some_and(|pass| !pass.callers.is_empty());
        if !is_awaited && !self.callers.is_empty() || self.pass.is_none() && cx.now >= self.due_at {
            self.begin_pass(cx, durability);
        }
        self.read_more(cx);
        self.report_outage(cx);
        let finished = self.pass.take_if(|pass| pass.is_finished());
        if finished.is_some() || cx.now - self.recorded_at >= GATHER {
            self.recorded_at = cx.now;
            self.findings.record(cx, self.workspace);
        }
        let Some(Pass { callers, .. }) = finished else { return };
        let unsaved_for = cx.now - saved_at.unwrap_or_default();
        if !callers.is_empty() || unsaved_for >= MANIFEST_AGE {
            durability.note_change();
        }
        for Waiting { caller, .. } in callers {
            let as_file =
                |part: &DamagedPart| DamagedPart { path: cx.ledger.file_of(&part.path), ..part.clone() };
            let damaged = cx.state(self.workspace).saving.damaged().values().map(as_file).collect();
            cx.out.reply(caller, Ok(Reply::Scrubbed(damaged)));
        }
        self.due_at = cx.now + unsaved_for.clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
    }

    /// A save shortens a long pause.
    pub fn note_checkpoint(&mut self, now: Duration) {
        if self.pass.is_none() {
            self.due_at = self.due_at.min(now + SHORTEST_PAUSE);
        }
    }

    pub fn chore_ended(&mut self, cx: &Context, chore: ChoreId, outcome: Result<ChoreOutput, ChoreError>) {
        let Some(pass) = &mut self.pass else { return };
        if pass.parts.chore_ended(cx, (chore, outcome), &mut self.findings).is_some() {
            self.read_at = Some(cx.now);
        }
    }

    /// Gives the path of the file of history that was read, if it is missing or damaged.
    pub fn heard_from_store(
        &mut self,
        call: StoreCallId,
        outcome: Result<StoreOutput, String>,
        now: Duration,
    ) -> Option<String> {
        let pass = self.pass.as_mut()?;
        let path = pass.reading_history.remove(&call)?;
        match outcome {
            Ok(StoreOutput::Got(bytes)) => {
                pass.parts.store.note_success(bytes.as_ref().map_or(0, Vec::len) as u64, now);
                self.read_at = Some(now);
                bytes.is_none_or(|bytes| verify_history(&bytes).is_err()).then_some(path)
            }
            Ok(StoreOutput::Unreadable(_)) => Some(path),
            Ok(other) => unreachable!("a read gave {other:?}"),
            Err(why) => {
                pass.parts.store.note_failure(why, now);
                pass.unread_history.push(path);
                None
            }
        }
    }

    /// Takes back the reads that a fault has ended.
    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        self.pass.iter_mut().for_each(|pass| pass.parts.interrupt(cx, fault));
    }

    fn begin_pass(&mut self, cx: &mut Context, durability: &WorkspaceDurability) {
        self.pass.take().iter_mut().for_each(|pass| pass.parts.stop(cx));
        let parts = parts_to_read(cx.metadata(self.workspace));
        let bytes = parts.bytes();
        self.pass = Some(Pass {
            callers: std::mem::take(&mut self.callers),
            parts: ReadBack::new(self.workspace, parts, cx.now),
            contents: contents_of(cx.metadata(self.workspace)),
            unread_history: durability.record_paths(cx),
            reading_history: BTreeMap::new(),
            bytes_a_second: LEAST_BYTES_A_SECOND.max(bytes as f64 / LONGEST_PASS.as_secs_f64()),
        });
    }

    fn read_more(&mut self, cx: &mut Context) {
        let Some(pass) = &mut self.pass else { return };
        let room = if pass.callers.is_empty() {
            usize::from(cx.now >= self.due_at)
        } else {
            pass.parts.most_at_once(cx)
        };
        while pass.parts.tasks().len() + pass.reading_history.len() < room
            && pass.parts.store.may_retry(cx.now)
            && let Some(bytes) = pass.read_next(cx, self.workspace)
        {
            self.due_at =
                cx.now + Duration::from_secs_f64(bytes.max(LEAST_FILE_BYTES) as f64 / pass.bytes_a_second);
        }
    }

    /// Answers the callers that a failing store has kept waiting for long enough.
    fn report_outage(&mut self, cx: &mut Context) {
        let Some(pass) = &mut self.pass else { return };
        let Some((since, why)) = pass.parts.store.outage() else { return };
        let (now, patience) = (cx.now, cx.settings.patience);
        for callers in [&mut pass.callers, &mut self.callers] {
            for Waiting { caller, .. } in
                callers.extract_if(.., |it| now - since.max(it.asked_at) >= patience)
            {
                cx.out
                    .refuse(caller, Error::Checkpoint(format!("the checkpoints cannot be read back: {why}")));
            }
        }
    }
}

impl Pass {
    fn is_finished(&self) -> bool {
        self.parts.is_finished() && self.unread_history.is_empty() && self.reading_history.is_empty()
    }

    /// Sends the next read, and gives its size if that is known.
    fn read_next(&mut self, cx: &mut Context, workspace: WorkspaceId) -> Option<u64> {
        let metadata = cx.metadata(workspace);
        if std::mem::replace(&mut self.contents, contents_of(metadata)) != self.contents {
            self.parts.keep_only(cx, &parts_to_read(metadata));
        }
        if self.parts.has_unread() {
            return self.parts.read_next(cx);
        }
        let path = self.unread_history.pop()?;
        self.reading_history.insert(cx.store(Some(workspace), StoreCall::Get(path.clone())), path);
        Some(0)
    }
}

/// A workspace's checkpoints, its base, how many variables it has, and the id of the next.
type Contents = (Vec<Serial>, Option<Serial>, usize, VariableId);

fn contents_of(metadata: &Metadata) -> Contents {
    (
        metadata.checkpoints.iter().map(|state| state.serial).collect(),
        metadata.base,
        metadata.catalog.len(),
        metadata.next_variable,
    )
}

fn parts_to_read(metadata: &Metadata) -> PartSet {
    metadata.part_set(|id| !metadata.is_saved(id))
}
