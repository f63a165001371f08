//! Records in the log which parts a comparison has found missing, and which it has found again.

use rustc_hash::FxHashSet;
use stepwise_ledger::change::Edit;
use stepwise_ledger::saving::SavingEdit;
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_protocol::client::DamagedPart;
use stepwise_protocol::{Part, VariableId, WorkspaceId};

use crate::context::Context;
use crate::needs::Comparison;

/// The most missing parts that one record of the log names.
const PARTS_A_RECORD: usize = 16_384;

/// Records as damaged every part that is missing and still needed, and as intact every one that was only missing and is back.
pub fn record_comparison(cx: &mut Context, id: WorkspaceId, comparison: &Comparison) {
    let is_back = |part: &&DamagedPart| part.is_missing && comparison.has(&part.path);
    let intact: Vec<_> =
        cx.state(id).saving.damaged().values().filter(is_back).map(|it| it.path.clone()).collect();
    record_missing_parts(cx, id, comparison);
    if !intact.is_empty() {
        cx.edit(id, Edit::Saving(SavingEdit::Intact(intact)));
    }
}

/// Does only the first of those.
pub fn record_missing_parts(cx: &mut Context, id: WorkspaceId, comparison: &Comparison) {
    let WorkspaceState { metadata, saving, .. } = cx.state(id);
    let news = comparison.missing_parts.iter().filter(|part| !saving.damaged().contains_key(&part.path));
    // Few parts share a span, and spans are much quicker to look up than paths.
    let (spans, mut missing): (FxHashSet<_>, FxHashSet<_>) =
        news.map(|part| (&part.span, &part.path)).unzip();
    if missing.is_empty() {
        return;
    }
    // A checkpoint that has been retired meanwhile may have been swept, and a save that is under way is not recorded yet.
    let needed =
        metadata.all_parts().filter(|(_, part)| spans.contains(&part.span) && missing.remove(&part.path));
    let describe = |(variable, part): (VariableId, &Part)| DamagedPart {
        path: part.path.clone(),
        variable: name_of(metadata, variable).into(),
        rows: part.span.clone(),
        reason: reason(cx, &part.path),
        is_missing: true,
    };
    for parts in Vec::from_iter(needed.map(describe)).chunks(PARTS_A_RECORD) {
        cx.edit(id, Edit::Saving(SavingEdit::Damaged(parts.to_vec())));
        cx.out.cut_record();
    }
}

/// What clients are told of a missing part.
pub(super) fn reason(cx: &Context, path: &str) -> String {
    format!("the part {} is missing from the checkpoint store", cx.ledger.file_of(path))
}

fn name_of(metadata: &Metadata, id: VariableId) -> &str {
    let saved =
        metadata.checkpoints.iter().rev().filter_map(|state| Some(&state.variables.get(&id)?.declaration));
    let mut declarations = metadata.catalog.get(&id).map(|entry| &entry.declaration).into_iter().chain(saved);
    &declarations.next().expect("a needed part is of some variable").variable.name
}
