//! Decides whether a save whose parts have been written may become a checkpoint.

use std::sync::Arc;

use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::manifest::data_of;
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_protocol::client::Error;
use stepwise_protocol::{Part, WorkspaceId};

use super::keeps;
use crate::context::Context;
use crate::durability::{WorkspaceDurability, record_missing_parts};
use crate::io::StoreCallId;
use crate::late_calls::is_small_folder;
use crate::needs::{Comparison, Needs, Parts};

/// Asks the store whether it has what a checkpoint needs. `written` has only its own layers.
///
/// Nothing short of a listing shows that a part is still there. So even the smallest save lists all that it builds on.
pub(super) fn look_for_needs(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &WorkspaceDurability,
    written: &Arc<SavedState>,
) -> StoreCallId {
    let metadata = cx.metadata(id);
    let layers = written.variables.values().flat_map(|saved| saved.layers.iter());
    let own_parts: usize = layers.map(|layer| layer.parts.len()).sum();
    let needs = Needs {
        folders: vec![data_of(&metadata.folder)],
        parts: Parts::OfSave { written: written.clone(), base: metadata.base().cloned() },
        files: durability.record_paths(cx),
    };
    cx.compare_with_store(id, needs, is_small_folder(metadata, own_parts))
}

/// Says why a checkpoint could not be restored, and notes any part that the next try must do without.
///
/// Rule: a save is acknowledged only if the store has all that it builds on.
pub(super) fn find_flaw(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    written: &SavedState,
    comparison: &Comparison,
) -> Option<String> {
    comparison.missing_files.iter().for_each(|path| durability.rewrite_record(cx, path));
    record_missing_parts(cx, id, comparison);
    if let Some(part) = comparison.missing_parts.last() {
        let file = cx.ledger.file_of(&part.path);
        return Some(format!(
            "the part {file} is not in the checkpoint store. Every machine must see the same store"
        ));
    }
    let WorkspaceState { metadata, saving, .. } = cx.state(id);
    let damage = |(_, part): (_, &Part)| Some(saving.damaged().get(&part.path)?.reason.clone());
    let may_build_on_damage = !saving.damaged().is_empty()
        && (metadata.base().is_some_and(|base| saving.damage_in(base).is_some())
            || metadata.unsaved_parts().find_map(damage).is_some());
    may_build_on_damage.then(|| written.stacked_on(metadata.base()))?.needed_parts().find_map(damage)
}

/// Rule: a save is acknowledged only if its manifest could be read back, and taken into a new log.
pub(super) fn check_size(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    written: &SavedState,
) -> Result<(), Error> {
    let (keep, most_bytes) = (keeps::newest_kept(cx, id, 1), cx.settings.manifest_bytes);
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
