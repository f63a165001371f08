//! Decides whether a save whose parts have been written may become a checkpoint.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::manifest::{data_of, history_of, parts_of_save};
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{DamagedPart, Error};

use super::keeps;
use super::save_queue::Listing;
use crate::context::Context;
use crate::durability::{WorkspaceDurability, record_damaged_parts};
use crate::late_calls::is_small_folder;
use crate::store_jobs::{Needs, StoreCall, StoreJob};

/// Asks the store whether it has what a checkpoint needs. `written` has only its own layers.
///
/// Nothing short of a listing shows that a part is still there. So even the smallest save lists all that it builds on.
pub(super) fn look_for_needs(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &WorkspaceDurability,
    written: &Arc<SavedState>,
) -> Listing {
    let (metadata, settings) = (cx.metadata(id), &cx.settings);
    let layers = written.variables.values().flat_map(|saved| saved.layers.iter());
    let own_parts: usize = layers.map(|layer| layer.parts.len()).sum();
    let needs = Arc::new(Needs {
        written: written.clone(),
        base: metadata.base().cloned(),
        records: durability.record_paths(cx),
    });
    let call = match metadata.part_count() + own_parts > settings.most_inline_parts {
        true => StoreCall::Job(StoreJob::Find(needs.clone())),
        false => StoreCall::List(data_of(&metadata.folder)),
    };
    let is_small = is_small_folder(metadata, own_parts);
    Listing::Asked(cx.read_store(Some(id), call, is_small), needs)
}

/// Says why a checkpoint could not be restored from a store that lacks these paths, and notes any part that the next try must do without.
///
/// Rule: a save is acknowledged only if the store has all that it builds on.
pub(super) fn find_flaw(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    written: &SavedState,
    missing: &[String],
) -> Option<String> {
    let history = history_of(&cx.metadata(id).folder);
    for path in missing.iter().filter(|path| path.starts_with(&history)) {
        durability.rewrite_history(cx, path);
    }
    let (state, missing) = (cx.state(id), FxHashSet::from_iter(missing));
    if missing.is_empty() && state.saving.damaged().is_empty() {
        return None;
    }
    let own_folder = parts_of_save(&state.metadata.folder, written.serial);
    let whole = written.stacked_on(state.metadata.base());
    let (mut flaw, mut older) = (None, Vec::new());
    for (variable, part) in whole.needed_parts() {
        if let Some(damaged) = state.saving.damaged().get(&part.path) {
            flaw = Some(damaged.reason.clone());
        } else if missing.contains(&part.path) {
            let reason = format!(
                "the part {} is not in the checkpoint store. Every machine must see the same store",
                cx.ledger.file_of(&part.path)
            );
            flaw = Some(reason.clone());
            older.extend((!part.path.starts_with(&own_folder)).then(|| DamagedPart {
                path: part.path.clone(),
                variable: whole.variables[&variable].declaration.variable.name.clone(),
                rows: part.span.clone(),
                reason,
                is_missing: true,
            }));
        }
    }
    record_damaged_parts(cx, id, &older);
    flaw
}

/// Rule: a save is acknowledged only if its manifest could be read back, and taken into a new log.
pub(super) fn check_size(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    written: &SavedState,
) -> Result<(), Error> {
    let (keep, most_bytes) = (cx.settings.checkpoints_kept, cx.settings.manifest_bytes);
    let Some(bytes) = cx.metadata(id).excess_after(written, keep, most_bytes) else { return Ok(()) };
    if keeps::make_room(cx, id, durability, |metadata| {
        metadata.excess_after(written, keep, most_bytes).is_none()
    }) {
        return Ok(());
    }
    Err(Error::Checkpoint(format!(
        "the workspace would be too large to recover: the list of its checkpoints' variables and parts would take {bytes} bytes, and \
         may take {most_bytes}. Have the masters keep fewer checkpoints (--checkpoints-kept), or drop some variables"
    )))
}
