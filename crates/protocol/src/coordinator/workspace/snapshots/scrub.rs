//! Has tasks read back the parts that the kept checkpoints need, so that damage is found while the shards can still
//! replace what is lost. It goes on slowly in the background, and at full speed while a client waits for it.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_planner::TaskId;

use super::store_watch::StoreWatch;
use crate::client::{DamagedPart, Error, Reply};
use crate::control::{Chore, ChoreError, ChoreOrder, ChoreOutput, Command};
use crate::coordinator::context::Context;
use crate::coordinator::outbox::Caller;
use crate::coordinator::workspace::faults::Fault;
use crate::coverage::Probe;
use crate::ledger::change::Edit;
use crate::ledger::saving::SavingEdit;
use crate::{ChoreId, Part, ShardId, VariableId, Version, WorkspaceId};

/// In the background it reads this fast, or else fast enough to finish in [`LONGEST_PASS`].
const LEAST_BYTES_A_SECOND: f64 = 4e6;
const LONGEST_PASS: Duration = Duration::from_secs(12 * 3600);
/// In the background a part counts for at least this much, which bounds the requests a second.
const LEAST_PART_BYTES: u64 = 256 << 10;
/// The pause after a pass is as long as the workspace has gone without a save, within these limits.
const SHORTEST_PAUSE: Duration = Duration::from_secs(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(6 * 3600);
/// While a client waits, this many parts are read at once for each machine that holds a shard.
const READS_A_MACHINE: usize = 4;

#[derive(Debug)]
pub struct Scrubber {
    workspace: WorkspaceId,
    pass: Option<Pass>,
    /// Those who wait for a pass that has not begun, and since when.
    callers: Vec<(Caller, Duration)>,
    /// When the background's next read is due.
    due_at: Duration,
}

#[derive(Debug)]
struct Pass {
    callers: Vec<(Caller, Duration)>,
    /// Each part with the name of its variable. The last is next.
    unread: Vec<(String, Part)>,
    reading: BTreeMap<ChoreId, (TaskId, String, Part)>,
    bytes_a_second: f64,
    store: StoreWatch,
}

impl Scrubber {
    pub fn new(workspace: WorkspaceId, now: Duration) -> Self {
        Self { workspace, pass: None, callers: Vec::new(), due_at: now + SHORTEST_PAUSE }
    }

    /// The caller is answered after a whole pass that begins no sooner than now.
    pub fn request(&mut self, caller: Caller, now: Duration) {
        self.callers.push((caller, now));
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.callers.iter().chain(self.pass.iter().flat_map(|pass| &pass.callers)).map(|&(caller, _)| caller)
    }

    pub fn awaits(&self, chore: ChoreId) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.reading.contains_key(&chore))
    }

    /// `saved_at` is when the workspace was last saved, if that was in this term.
    pub fn advance(&mut self, cx: &mut Context, saved_at: Option<Duration>) {
        let is_awaited = self.pass.as_ref().is_some_and(|pass| !pass.callers.is_empty());
        if !is_awaited && !self.callers.is_empty() || self.pass.is_none() && cx.now >= self.due_at {
            self.begin_pass(cx);
        }
        let Some(pass) = &mut self.pass else { return };
        let room = match pass.callers.is_empty() {
            true => usize::from(cx.now >= self.due_at),
            false => cx
                .settings
                .chores_at_once
                .min(READS_A_MACHINE * cx.book(self.workspace).machines().len().max(1)),
        };
        while pass.reading.len() < room
            && pass.store.may_retry(cx.now)
            && let Some(bytes) = pass.read_next(cx, self.workspace)
        {
            self.due_at =
                cx.now + Duration::from_secs_f64(bytes.max(LEAST_PART_BYTES) as f64 / pass.bytes_a_second);
        }
        if let Some((since, why)) = pass.store.outage() {
            let (now, patience) = (cx.now, cx.settings.patience);
            for callers in [&mut pass.callers, &mut self.callers] {
                for (caller, _) in
                    callers.extract_if(.., |(_, asked_at)| now - since.max(*asked_at) >= patience)
                {
                    cx.out.refuse(
                        caller,
                        Error::Checkpoint(format!("the checkpoints cannot be read back: {why}")),
                    );
                }
            }
        }
        if let Some(pass) = self.pass.take_if(|pass| pass.unread.is_empty() && pass.reading.is_empty()) {
            let damaged: Vec<_> = cx.state(self.workspace).saving.damaged().values().cloned().collect();
            for (caller, _) in pass.callers {
                cx.out.reply(caller, Ok(Reply::Scrubbed(damaged.clone())));
            }
            self.due_at =
                cx.now + (cx.now - saved_at.unwrap_or_default()).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        }
    }

    /// A save shortens a long pause.
    pub fn note_checkpoint(&mut self, now: Duration) {
        if self.pass.is_none() {
            self.due_at = self.due_at.min(now + SHORTEST_PAUSE);
        }
    }

    pub fn chore_ended(
        &mut self,
        cx: &mut Context,
        chore: ChoreId,
        outcome: Result<ChoreOutput, ChoreError>,
    ) {
        let Some(pass) = &mut self.pass else { return };
        let Some((_, variable, part)) = pass.reading.remove(&chore) else { return };
        let state = cx.state(self.workspace);
        let was_damaged = state.saving.damaged().contains_key(&part.path);
        let edit = match outcome {
            Ok(_) => was_damaged.then_some(SavingEdit::Intact(part.path)),
            // Retention may have removed it since the read began.
            Err(ChoreError::Damaged(reason))
                if !was_damaged && state.book.needs_part(&part.path, &part.span) =>
            {
                Probe::ScrubFoundDamage.hit();
                log_in!(error, state, reason, "a checkpoint is damaged");
                Some(SavingEdit::Damaged(DamagedPart { path: part.path, variable, rows: part.span, reason }))
            }
            Err(ChoreError::Damaged(_)) => None,
            Err(error) => {
                pass.store.note_failure(error.to_string(), cx.now);
                return pass.unread.push((variable, part));
            }
        };
        pass.store.note_success(part.bytes, cx.now);
        edit.into_iter().for_each(|edit| cx.edit(self.workspace, Edit::Saving(edit)));
    }

    /// Takes back the reads that a fault has ended.
    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        let Some(pass) = &mut self.pass else { return };
        for (chore, (_, variable, part)) in pass.reading.extract_if(.., |_, (task, ..)| fault.stops(*task)) {
            cx.chores.remove(&chore);
            pass.unread.push((variable, part));
            pass.store.note_failure("the task that was reading a part stopped".into(), cx.now);
        }
    }

    fn begin_pass(&mut self, cx: &mut Context) {
        self.pass.take().iter().flat_map(|pass| pass.reading.keys()).for_each(|it| _ = cx.chores.remove(it));
        let parts = cx.book(self.workspace).needed_parts();
        // The newest come last, and so are read first: they have never been read, and later saves will build on them.
        let mut unread: Vec<_> =
            parts.map(|(saved, part)| (saved.declaration.variable.name.clone(), part.clone())).collect();
        unread.sort_unstable_by(|(_, one), (_, other)| one.path.cmp(&other.path));
        let bytes: u64 = unread.iter().map(|(_, part)| part.bytes).sum();
        self.pass = Some(Pass {
            callers: std::mem::take(&mut self.callers),
            unread,
            reading: BTreeMap::new(),
            bytes_a_second: LEAST_BYTES_A_SECOND.max(bytes as f64 / LONGEST_PASS.as_secs_f64()),
            store: StoreWatch::new(cx.now),
        });
    }
}

impl Pass {
    /// Sends the next read, and gives its size.
    fn read_next(&mut self, cx: &mut Context, workspace: WorkspaceId) -> Option<u64> {
        let book = cx.book(workspace);
        while self.unread.pop_if(|(_, part)| !book.needs_part(&part.path, &part.span)).is_some() {}
        let (variable, part) = self.unread.last()?;
        let Some(task) = reader(cx, workspace, variable, part) else {
            self.store.note_failure("no task can be reached".into(), cx.now);
            return None;
        };
        let (variable, part) = self.unread.pop()?;
        let (id, bytes) = (ChoreId(cx.fresh_id()), part.bytes);
        cx.chores.insert(id, workspace);
        let (shard, version) = (ShardId { variable: VariableId(0), index: 0 }, Version::default());
        let (store, chore) = (cx.ledger.store, Chore::Verify(part.clone()));
        let order = ChoreOrder { id, task: task.index, workspace, shard, version, store, chore };
        cx.command(task.machine, Command::Chore(order));
        self.reading.insert(id, (task, variable, part));
        Some(bytes)
    }
}

/// A task that holds the part's rows, since that is the one that would load it, or else any that can be reached.
fn reader(cx: &Context, workspace: WorkspaceId, variable: &str, part: &Part) -> Option<TaskId> {
    let entry = cx.book(workspace).variable(variable).map(|(_, entry)| entry);
    let entry = entry.filter(|entry| part.span.start < entry.sharding().rows);
    let holders =
        entry.into_iter().flat_map(|entry| entry.holders(entry.sharding().shard_of(part.span.start)));
    let others =
        cx.machines().filter(|(_, it)| !it.tasks.is_empty()).map(|(machine, _)| TaskId { machine, index: 0 });
    holders.chain(others).find(|&task| cx.outage(task).is_none())
}
