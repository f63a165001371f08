//! Writes a first value again, if the store has lost it and a step that is being compiled carries the same array.
//!
//! Rule: only the store's driver can tell that it is the same, by each part's checksum. Any other array changes nothing.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::{Initializer, Step};
use stepwise_ledger::change::Edit;
use stepwise_ledger::saving::SavingEdit;
use stepwise_protocol::{Part, Piece, Rows, WorkspaceId};

use crate::context::Context;
use crate::io::StoreCallId;
use crate::shards::Shards;
use crate::store_jobs::{StoreCall, StoreOutput};
use crate::wait::Wait;

/// The path of each part that is on its way, and when it set out.
#[derive(Debug, Default)]
pub struct Rewrites(BTreeMap<StoreCallId, (String, Duration)>);

impl Rewrites {
    /// Writes the damaged parts of the variables that are not held, and all those of the variables that have failed to load. Gives the
    /// calls to wait for. A variable that is held needs no store, and is saved from its shards.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        shards: &Shards,
        step: &Step,
    ) -> Vec<StoreCallId> {
        let (state, mut wanted, mut calls) = (cx.state(workspace), Vec::new(), Vec::new());
        let under_way: BTreeMap<_, _> = self.0.iter().map(|(&call, (path, _))| (path, call)).collect();
        let absent = LazyCell::new(|| shards.absent_variables(cx));
        let unloadable =
            LazyCell::new(|| BTreeSet::from_iter(shards.unloadable_shards(cx).map(|it| it.variable)));
        for variable in step.graph.variables() {
            let Initializer::Value(value) = &variable.init else { continue };
            let Some((id, entry)) = state.metadata.variable(&variable.name) else { continue };
            let Some(parts) = &entry.declaration.first_value else { continue };
            // A scalar has no rows to slice, and is in the store only after a warm start.
            let is_like = entry.declaration.variable.shape == value.shape() && !value.shape().is_empty();
            if !is_like || !absent.contains(&id) {
                continue;
            }
            let is_lost =
                |part: &&Part| unloadable.contains(&id) || state.saving.damaged().contains_key(&part.path);
            for part in
                parts.iter().filter(|it| !it.span.is_empty() && it.span.end <= value.rows()).filter(is_lost)
            {
                match under_way.get(&part.path) {
                    Some(&call) => calls.push(call),
                    None => wanted.push((part.clone(), value.slice_rows(part.span.clone()))),
                }
            }
        }
        wanted.retain(|_| cx.check_store_has_not_gone_back().is_ok());
        for (part, values) in wanted {
            let (path, piece) = (part.path.clone(), Piece { rows: Rows::Range(part.span.clone()), values });
            let call = cx.store(Some(workspace), StoreCall::RewritePart(part, piece));
            self.0.insert(call, (path, cx.now));
            calls.push(call);
        }
        calls
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.0.contains_key(&call)
    }

    /// Passes once these calls have ended, however they have.
    pub fn await_calls(&self, cx: &Context, calls: &[StoreCallId]) -> Result<(), Wait> {
        let since = calls.iter().find_map(|call| Some(self.0.get(call)?.1));
        since.map_or(Ok(()), |since| Err(Wait::Trouble(since, cx.store_trouble())))
    }

    /// Says whether the part is back.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        call: StoreCallId,
        outcome: &Result<StoreOutput, String>,
    ) -> bool {
        let written = self.0.remove(&call).filter(|_| *outcome == Ok(StoreOutput::Created(true)));
        let Some((path, _)) = written else { return false };
        cx.edit(workspace, Edit::Saving(SavingEdit::Intact(vec![path])));
        true
    }
}
