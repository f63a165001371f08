//! Brings what the log knows of a checkpoint's damage up to date, just before a request is granted or refused on the strength of it.
//!
//! A listing settles which parts are missing. Those that are there and were found damaged are then read again, until one still is.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::change::Edit;
use stepwise_ledger::saving::SavingEdit;
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_protocol::client::Error;
use stepwise_protocol::control::Chore;
use stepwise_protocol::{ChoreId, Part, VariableId, WorkspaceId};

use super::scrub::reader;
use crate::context::Context;
use crate::durability::{STORE_RETRY, record_comparison};
use crate::io::StoreCallId;
use crate::needs::Needs;
use crate::store_jobs::StoreOutput;

/// How many of a checkpoint's damaged parts are read again at once, before it is restored or named.
const REREADS_AT_ONCE: usize = 16;

/// One look at one checkpoint.
#[derive(Debug)]
pub(super) struct CheckpointCheck {
    workspace: WorkspaceId,
    /// The id or the name by which it was asked for.
    checkpoint: String,
    stage: Stage,
    /// When it began, or last found a part mended.
    moved_at: Duration,
}

#[derive(Debug)]
enum Stage {
    DueAt(Duration),
    Listing(StoreCallId),
    Reading { unread: Vec<(VariableId, Part)>, chores: BTreeMap<ChoreId, String>, intact: Vec<String> },
    Ended(Result<(), Error>),
}

impl CheckpointCheck {
    pub fn new(workspace: WorkspaceId, checkpoint: &str, now: Duration) -> Self {
        Self { workspace, checkpoint: checkpoint.into(), stage: Stage::DueAt(now), moved_at: now }
    }

    pub fn is_of(&self, checkpoint: &str) -> bool {
        self.checkpoint == checkpoint
    }

    /// Once it has ended, this passes if every part that the store lacks is among the damaged ones.
    pub fn outcome(&self) -> Option<&Result<(), Error>> {
        if let Stage::Ended(outcome) = &self.stage { Some(outcome) } else { None }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let id = self.workspace;
        match &mut self.stage {
            Stage::DueAt(at) if *at <= cx.now => {
                let needs = Needs::of_workspace(cx.metadata(id).clone().into(), Vec::new());
                self.stage = match cx.check_store_has_not_gone_back() {
                    Ok(()) => Stage::Listing(cx.compare_with_store(id, needs, false)),
                    refusal => Stage::Ended(refusal),
                };
            }
            Stage::Reading { unread, chores, intact } => {
                while chores.len() < REREADS_AT_ONCE
                    && let Some((variable, part)) = unread.pop()
                    && let Some(task) = reader(cx, id, variable, &part)
                {
                    let chore = cx.send_workspace_chore(id, task, Chore::Verify(part.clone()));
                    cx.chores.insert(chore, id);
                    chores.insert(chore, part.path);
                }
                // A part that cannot be read in time goes on counting as damaged.
                if chores.is_empty() || cx.now - self.moved_at >= cx.settings.patience {
                    if !intact.is_empty() {
                        cx.edit(id, Edit::Saving(SavingEdit::Intact(std::mem::take(intact))));
                    }
                    self.stop_reading(cx);
                    self.stage = Stage::Ended(Ok(()));
                }
            }
            _ => {}
        }
    }

    pub fn awaits_store(&self, call: StoreCallId) -> bool {
        matches!(self.stage, Stage::Listing(awaited) if awaited == call)
    }

    pub fn on_store_answer(&mut self, cx: &mut Context, answer: Result<StoreOutput, String>) {
        self.stage = match answer {
            Ok(StoreOutput::Compared(comparison)) => {
                record_comparison(cx, self.workspace, &comparison);
                let unread = parts_to_read(cx.state(self.workspace), &self.checkpoint);
                Stage::Reading { unread, chores: BTreeMap::new(), intact: Vec::new() }
            }
            _ if cx.now - self.moved_at >= cx.settings.patience => {
                Stage::Ended(Err(Error::Unavailable(cx.store_trouble())))
            }
            _ => Stage::DueAt(cx.now + STORE_RETRY),
        };
        self.advance(cx);
    }

    pub fn awaits(&self, chore: ChoreId) -> bool {
        matches!(&self.stage, Stage::Reading { chores, .. } if chores.contains_key(&chore))
    }

    pub fn chore_ended(&mut self, cx: &mut Context, chore: ChoreId, is_intact: bool) {
        match &mut self.stage {
            Stage::Reading { chores, intact, .. } if is_intact => {
                intact.extend(chores.remove(&chore));
                self.moved_at = cx.now;
            }
            _ => self.stop_reading(cx),
        }
        self.advance(cx);
    }

    pub fn stop_reading(&mut self, cx: &mut Context) {
        if let Stage::Reading { unread, chores, .. } = &mut self.stage {
            unread.clear();
            std::mem::take(chores).keys().for_each(|chore| _ = cx.chores.remove(chore));
        }
    }
}

/// A checkpoint's damaged parts, unless the one for which it would be refused has just been found missing.
fn parts_to_read(
    WorkspaceState { metadata, saving, .. }: &WorkspaceState,
    checkpoint: &str,
) -> Vec<(VariableId, Part)> {
    let state = metadata.find_checkpoint(checkpoint);
    let state = state.filter(|state| saving.damage_in(state).is_some_and(|part| !part.is_missing));
    let parts = state.into_iter().flat_map(|state| state.needed_parts());
    parts
        .filter(|(_, part)| saving.damaged().contains_key(&part.path))
        .map(|(id, part)| (id, part.clone()))
        .collect()
}
