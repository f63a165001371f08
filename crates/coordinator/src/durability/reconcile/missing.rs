//! Compares what a workspace needs with a listing of its folder, and records the difference.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::change::Edit;
use stepwise_ledger::manifest::data_of;
use stepwise_ledger::saving::SavingEdit;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::DamagedPart;
use stepwise_protocol::{Part, VariableId, WorkspaceId};

use crate::context::Context;
use crate::store_jobs::{Comparison, StoreCall, StoreJob, StoreOutput};

/// The most missing parts that one record of the log names.
const PARTS_A_RECORD: usize = 16_384;

/// The paths that the store has been seen to hold.
#[derive(Debug, Default)]
pub struct Listing {
    paths: FxHashSet<String>,
    /// Stands in for those of a large workspace.
    compared: Option<Arc<Comparison>>,
}

impl Listing {
    /// The call that lists a workspace's whole folder.
    pub fn call_for(cx: &Context, metadata: &Metadata) -> StoreCall {
        match metadata.part_count() > cx.settings.most_inline_parts {
            true => StoreCall::Job(StoreJob::Compare(data_of(&metadata.folder), metadata.clone().into())),
            false => StoreCall::List(data_of(&metadata.folder)),
        }
    }

    pub fn extend(&mut self, answer: &StoreOutput) {
        match answer {
            StoreOutput::Listed(paths) => self.paths.extend(paths.iter().cloned()),
            StoreOutput::Compared(comparison) => self.compared = Some(comparison.clone()),
            other => unreachable!("a listing gave {other:?}"),
        }
    }

    /// Whether it is known to have every part of the workspace that it was made for.
    fn has_all(&self) -> bool {
        self.compared.as_ref().is_some_and(|comparison| comparison.has_all)
    }

    pub fn has(&self, path: &str) -> bool {
        self.paths.contains(path) || self.compared.as_ref().is_some_and(|comparison| comparison.has(path))
    }

    pub fn holds(&self, state: &SavedState) -> bool {
        state.needed_parts().all(|(_, part)| self.has(&part.path))
    }

    /// A missing part that a rollback would need: of the base checkpoint, or of the first value of a variable which that lacks.
    pub fn first_missing<'a>(&self, metadata: &'a Metadata) -> Option<&'a Part> {
        if self.has_all() {
            return None;
        }
        let saved = metadata.base().into_iter().flat_map(|base| base.needed_parts());
        let needed = saved.chain(metadata.unsaved_parts());
        needed.map(|(_, part)| part).find(|part| !self.has(&part.path))
    }

    /// Records as damaged every part that is missing, and as intact every one that was only missing and is back. The listing must
    /// be of the whole folder, and have begun while the workspace had this `metadata`.
    pub fn record(&self, cx: &mut Context, id: WorkspaceId, metadata: &Metadata) {
        let (state, names) = (cx.state(id), names(metadata));
        let damaged = state.saving.damaged();
        let is_back = |part: &&DamagedPart| self.has(&part.path) && part.is_missing;
        let intact: Vec<_> = damaged.values().filter(is_back).map(|part| part.path.clone()).collect();
        let mut missing: BTreeMap<_, _> = (metadata.needed_parts().chain(first_values(metadata)))
            .take(if self.has_all() { 0 } else { usize::MAX })
            .filter(|(_, part)| !self.has(&part.path) && !damaged.contains_key(&part.path))
            .map(|(variable, part)| (part.path.as_str(), (variable, part)))
            .collect();
        if !missing.is_empty() {
            // A checkpoint that has been retired meanwhile may have been swept.
            let needed = state.metadata.needed_parts().chain(first_values(&state.metadata));
            let needed: FxHashSet<_> = needed.map(|(_, part)| part.path.as_str()).collect();
            missing.retain(|path, _| needed.contains(path));
        }
        let describe = |(variable, part): (VariableId, &Part)| DamagedPart {
            path: part.path.clone(),
            variable: names[&variable].into(),
            rows: part.span.clone(),
            reason: reason(cx, &part.path),
            is_missing: true,
        };
        let missing: Vec<_> = missing.into_values().map(describe).collect();
        record_damaged_parts(cx, id, &missing);
        if !intact.is_empty() {
            cx.edit(id, Edit::Saving(SavingEdit::Intact(intact)));
        }
    }
}

/// Notes in the log that these parts cannot be relied on.
pub fn record_damaged_parts(cx: &mut Context, id: WorkspaceId, parts: &[DamagedPart]) {
    for parts in parts.chunks(PARTS_A_RECORD) {
        cx.edit(id, Edit::Saving(SavingEdit::Damaged(parts.to_vec())));
        cx.out.cut_record();
    }
}

/// The parts of the first values of the variables that exist.
pub(in crate::durability) fn first_values(metadata: &Metadata) -> impl Iterator<Item = (VariableId, &Part)> {
    let values = metadata.catalog.iter().map(|(&id, entry)| (id, &entry.declaration.first_value));
    values.flat_map(|(id, parts)| parts.iter().flatten().map(move |part| (id, part)))
}

/// What clients are told of a missing part.
pub(in crate::durability) fn reason(cx: &Context, path: &str) -> String {
    format!("the part {} is missing from the checkpoint store", cx.ledger.file_of(path))
}

fn names(metadata: &Metadata) -> BTreeMap<VariableId, &str> {
    let saved = metadata.checkpoints.iter().flat_map(|state| &state.variables);
    let saved = saved.map(|(&id, saved)| (id, saved.declaration.variable.name.as_str()));
    saved.chain(metadata.catalog.iter().map(|(&id, entry)| (id, entry.name()))).collect()
}
