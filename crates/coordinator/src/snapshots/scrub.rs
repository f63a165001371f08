//! Reads back all that the kept checkpoints and unsaved variables need, so that damage is found while the shards and the log can still replace
//! what is lost. It goes on slowly in the background, and at full speed while a client waits for it.
//!
//! Tasks read the parts, and the leader reads the files of history and the indexes.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::change::Edit;
use stepwise_ledger::format::verify_history;
use stepwise_ledger::manifest::Serial;
use stepwise_ledger::part_lists::PartSet;
use stepwise_ledger::saving::SavingEdit;
use stepwise_ledger::workspace::Metadata;
use stepwise_program::TaskId;
use stepwise_protocol::client::{DamagedPart, Error, Reply};
use stepwise_protocol::control::{Chore, ChoreError, ChoreOutput};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{ChoreId, Part, VariableId, WorkspaceId};

use super::store_watch::StoreWatch;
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
/// While a client waits, this many files are read at once for each machine that holds a shard.
const READS_A_MACHINE: usize = 4;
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
    /// What has been found since the last record, and when that was. Each damaged part is kept with its variable's id.
    damaged: Vec<(VariableId, Part, ChoreError)>,
    intact: Vec<String>,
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
    /// The newest are read first: they have never been read, and later saves will build on them.
    later_parts: PartSet,
    /// What the workspace had when the parts that it no longer needs were last dropped.
    contents: Contents,
    /// The last of each is next. There is a part here while there are later ones.
    unread_parts: Vec<(VariableId, Part)>,
    unread_history: Vec<String>,
    reading_parts: BTreeMap<ChoreId, (TaskId, VariableId, Part)>,
    reading_history: BTreeMap<StoreCallId, String>,
    bytes_a_second: f64,
    store: StoreWatch,
}

impl Scrubber {
    pub fn new(workspace: WorkspaceId, now: Duration) -> Self {
        let (pass, callers, damaged, intact) = Default::default();
        Self {
            workspace,
            pass,
            callers,
            due_at: now + SHORTEST_PAUSE,
            damaged,
            intact,
            recorded_at: now,
            read_at: None,
        }
    }

    /// The task of each read that a client is waiting for. Other reads are too slow to count as using the store.
    pub fn hurrying_tasks(&self) -> impl Iterator<Item = TaskId> {
        let awaited = self.pass.iter().filter(|pass| !pass.callers.is_empty());
        awaited.flat_map(|pass| pass.reading_parts.values()).map(|&(task, ..)| task)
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
        self.pass.as_ref().is_some_and(|pass| pass.reading_parts.contains_key(&chore))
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
            self.record_findings(cx);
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
        let Some((_, variable, part)) = pass.reading_parts.remove(&chore) else { return };
        let (known, bytes) = (cx.state(self.workspace).saving.damaged().get(&part.path), part.bytes);
        match outcome {
            Ok(_) => self.intact.extend(known.map(|_| part.path)),
            Err(error @ (ChoreError::Damaged(_) | ChoreError::Missing(_))) => {
                // Rule: damage outranks absence, since a listing is enough to clear that.
                let is_news = known.is_none_or(|it| it.is_missing && matches!(error, ChoreError::Damaged(_)));
                self.damaged.extend(is_news.then_some((variable, part, error)))
            }
            Err(error) => {
                pass.store.note_failure(error.to_string(), cx.now);
                return pass.unread_parts.push((variable, part));
            }
        }
        pass.store.note_success(bytes, cx.now);
        self.read_at = Some(cx.now);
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
                pass.store.note_success(bytes.as_ref().map_or(0, Vec::len) as u64, now);
                self.read_at = Some(now);
                bytes.is_none_or(|bytes| verify_history(&bytes).is_err()).then_some(path)
            }
            Ok(StoreOutput::Unreadable(_)) => Some(path),
            Ok(other) => unreachable!("a read gave {other:?}"),
            Err(why) => {
                pass.store.note_failure(why, now);
                pass.unread_history.push(path);
                None
            }
        }
    }

    /// Takes back the reads that a fault has ended.
    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        let Some(pass) = &mut self.pass else { return };
        for (chore, (_, variable, part)) in
            pass.reading_parts.extract_if(.., |_, (task, ..)| fault.stops(*task))
        {
            cx.chores.remove(&chore);
            pass.unread_parts.push((variable, part));
            pass.store.note_failure("the task that was reading a part stopped".into(), cx.now);
        }
    }

    fn begin_pass(&mut self, cx: &mut Context, durability: &WorkspaceDurability) {
        for chore in self.pass.take().iter().flat_map(|pass| pass.reading_parts.keys()) {
            cx.chores.remove(chore);
        }
        let mut later_parts = parts_to_read(cx.metadata(self.workspace));
        let bytes = later_parts.bytes();
        self.pass = Some(Pass {
            callers: std::mem::take(&mut self.callers),
            unread_parts: Vec::from_iter(later_parts.pop()),
            later_parts,
            contents: contents_of(cx.metadata(self.workspace)),
            unread_history: durability.record_paths(cx),
            reading_parts: BTreeMap::new(),
            reading_history: BTreeMap::new(),
            bytes_a_second: LEAST_BYTES_A_SECOND.max(bytes as f64 / LONGEST_PASS.as_secs_f64()),
            store: StoreWatch::new(cx.now),
        });
    }

    fn read_more(&mut self, cx: &mut Context) {
        let Some(pass) = &mut self.pass else { return };
        let room = if pass.callers.is_empty() {
            usize::from(cx.now >= self.due_at)
        } else {
            cx.settings
                .chores_at_once
                .min(READS_A_MACHINE * cx.metadata(self.workspace).machines().len().max(1))
        };
        while pass.reading_parts.len() + pass.reading_history.len() < room
            && pass.store.may_retry(cx.now)
            && let Some(bytes) = pass.read_next(cx, self.workspace)
        {
            self.due_at =
                cx.now + Duration::from_secs_f64(bytes.max(LEAST_FILE_BYTES) as f64 / pass.bytes_a_second);
        }
    }

    /// Answers the callers that a failing store has kept waiting for long enough.
    fn report_outage(&mut self, cx: &mut Context) {
        let Some(pass) = &mut self.pass else { return };
        let Some((since, why)) = pass.store.outage() else { return };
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

    fn record_findings(&mut self, cx: &mut Context) {
        self.recorded_at = cx.now;
        let state = cx.state(self.workspace);
        let mut damaged = Vec::new();
        for (variable, part, error) in self.damaged.drain(..) {
            // Retention may have removed it since the read began.
            let Some(declaration) = state.metadata.user_of(variable, &part) else { continue };
            Probe::ScrubFoundDamage.hit();
            let (reason, is_missing) = (error.to_string(), matches!(error, ChoreError::Missing(_)));
            log_in!(error, state, reason, "a checkpoint is damaged");
            let variable = declaration.variable.name.clone();
            damaged.push(DamagedPart { path: part.path, variable, rows: part.span, reason, is_missing });
        }
        if !damaged.is_empty() {
            cx.edit(self.workspace, Edit::Saving(SavingEdit::Damaged(damaged)));
        }
        if !self.intact.is_empty() {
            cx.edit(self.workspace, Edit::Saving(SavingEdit::Intact(std::mem::take(&mut self.intact))));
        }
    }
}

impl Pass {
    fn is_finished(&self) -> bool {
        self.unread_parts.is_empty()
            && self.unread_history.is_empty()
            && self.reading_parts.is_empty()
            && self.reading_history.is_empty()
    }

    /// Sends the next read, and gives its size if that is known.
    fn read_next(&mut self, cx: &mut Context, workspace: WorkspaceId) -> Option<u64> {
        let metadata = cx.metadata(workspace);
        if std::mem::replace(&mut self.contents, contents_of(metadata)) != self.contents {
            self.later_parts.keep_only(&parts_to_read(metadata));
            self.unread_parts.retain(|(variable, part)| metadata.user_of(*variable, part).is_some());
            self.unread_parts.extend(self.later_parts.pop());
        }
        let Some((variable, part)) = self.unread_parts.last() else {
            let path = self.unread_history.pop()?;
            self.reading_history.insert(cx.store(Some(workspace), StoreCall::Get(path.clone())), path);
            return Some(0);
        };
        let Some(task) = reader(cx, workspace, *variable, part) else {
            self.store.note_failure("no task can be reached".into(), cx.now);
            return None;
        };
        let (variable, part) = self.unread_parts.pop()?;
        if self.unread_parts.is_empty() {
            self.unread_parts.extend(self.later_parts.pop());
        }
        let (id, bytes) = (cx.send_workspace_chore(workspace, task, Chore::Verify(part.clone())), part.bytes);
        cx.chores.insert(id, workspace);
        self.reading_parts.insert(id, (task, variable, part));
        Some(bytes)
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

/// A task that holds the part's rows, since that is the one that would load it. Otherwise any that holds a shard of the
/// workspace, and so must see the store, and failing that any that can be reached.
pub(super) fn reader(
    cx: &Context,
    workspace: WorkspaceId,
    variable: VariableId,
    part: &Part,
) -> Option<TaskId> {
    let catalog = &cx.metadata(workspace).catalog;
    let own =
        catalog.get(&variable).into_iter().flat_map(|it| it.holders(it.sharding().shard_of(part.span.start)));
    let holders = catalog.values().flat_map(|entry| entry.holdings()).map(|(_, task)| task);
    let machines = cx.machines().filter(|(_, machine)| !machine.tasks.is_empty());
    let others = machines.map(|(machine, _)| TaskId { machine, index: 0 });
    own.chain(holders).chain(others).find(|&task| cx.outage(task).is_none())
}
