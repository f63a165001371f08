//! Gives checkpoints their names and takes them away, and lets the ends of old loops go when a save needs their room.

use std::collections::BTreeSet;
use std::sync::Arc;

use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::change::Edit;
use stepwise_ledger::keeps::{KeepEdit, Named};
use stepwise_ledger::manifest::Serial;
use stepwise_ledger::saving::Repair;
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::Error;
use stepwise_protocol::keeps::check_checkpoint_name;
use stepwise_protocol::limits::Limit;

use crate::context::Context;
use crate::durability::WorkspaceDurability;

/// The most names that a workspace's checkpoints may have in all. Each named checkpoint's parts are listed in every manifest.
const CHECKPOINT_NAMES: usize = 100;
/// Named checkpoints may take a manifest's room divided by this, so that they cannot leave later saves without any.
const NAMED_SHARE_DIVISOR: u64 = 2;

/// Gives a name to a checkpoint that exists. It takes that from another only if it may `replace` it.
pub fn name_checkpoint(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    (checkpoint, name, replace): (&str, &str, bool),
) -> Result<(), Error> {
    let metadata = cx.metadata(id);
    check_name(metadata, name)?;
    let state = find(metadata, checkpoint)?;
    if let Some(other) =
        metadata.find_checkpoint(name).filter(|other| other.serial != state.serial && !replace)
    {
        return Err(taken(name, other));
    }
    check_sound(cx.state(id), checkpoint)?;
    check_room_for_name(cx, id, state)?;
    let named = Named { checkpoint: state.serial, by: None };
    edit_keeps(cx, id, durability, KeepEdit::Name(name.into(), named));
    Ok(())
}

/// Takes a name away, or given an id, every reason for which that checkpoint is kept.
pub fn release_checkpoint(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    id_or_name: &str,
) -> Result<(), Error> {
    let metadata = cx.metadata(id);
    let checkpoint = find(metadata, id_or_name)?.serial;
    let edit = match metadata.keeps.named(id_or_name) {
        Some(_) => KeepEdit::Unname(id_or_name.into()),
        None => KeepEdit::Release(checkpoint),
    };
    edit_keeps(cx, id, durability, edit);
    // An owner who is past the limit can make no save that would retire it.
    if cx.ledger.log_version() >= 12
        && cx.check_store_bytes(id, 0).is_err()
        && stays_only_as_new(cx, id, checkpoint)
    {
        edit_keeps(cx, id, durability, KeepEdit::Retire(checkpoint));
    }
    Ok(())
}

/// Whether a checkpoint is kept for no other reason than that it is among the newest.
fn stays_only_as_new(cx: &Context, id: WorkspaceId, checkpoint: Serial) -> bool {
    let (state, Metadata { checkpoints, keeps, base, .. }) = (cx.state(id), cx.metadata(id));
    let Some(saved) = state.metadata.checkpoint(Some(checkpoint)) else { return false };
    let is_needed = [*base, checkpoints.last().map(|it| it.serial)].contains(&Some(checkpoint))
        || keeps.is_named(checkpoint)
        || keeps.loop_ends().contains(&checkpoint)
        || cx.gate.unanswered_checkpoints(id).any(|it| it == saved.id())
        || state.saving.is_repair_owed();
    !is_needed
}

/// Says whether the workspace `fits`, and lets the ends of its oldest loops go if that makes it. Nobody asked for those to be kept,
/// so they must not keep a save from being made.
pub(super) fn make_room(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    fits: impl Fn(&Metadata) -> bool,
) -> bool {
    let (mut trial, mut ends) = (cx.metadata(id).clone(), Vec::new());
    while !fits(&trial) {
        let Some(&oldest) = trial.keeps.loop_ends().iter().find(|&&it| !trial.keeps.is_named(it)) else {
            return false;
        };
        ends.push(oldest);
        trial.edit_keeps(&KeepEdit::Release(oldest));
        trial.retire_checkpoints(cx.settings.checkpoints_kept);
    }
    ends.into_iter().for_each(|end| release_loop_end(cx, id, durability, end));
    true
}

/// Lets the end of an old loop go, since its owner keeps more in the store than is allowed.
pub fn release_loop_end(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    end: Serial,
) {
    log_in!(warn, cx.state(id), "the last checkpoint of an old loop is let go, to make room");
    edit_keeps(cx, id, durability, KeepEdit::Release(end));
}

/// The damaged base checkpoint whose place a save takes, since it has the same values. The base must still be the former.
pub(super) fn repaired_by<'a>(
    cx: &'a Context,
    id: WorkspaceId,
    written: &SavedState,
) -> Option<&'a Arc<SavedState>> {
    let state = cx.state(id);
    state.metadata.base().filter(|base| {
        base.step == written.step
            && state.saving.damage_in(base).is_some()
            && base.variables.keys().all(|id| written.variables.contains_key(id))
    })
}

pub(super) fn edit_keeps(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    edit: KeepEdit,
) {
    cx.edit(id, Edit::Keep { edit, newest: newest_kept(cx, id, 0) });
    durability.note_change();
    durability.note_garbage();
}

/// How many of the newest checkpoints stay, once so many have been `added`.
///
/// Rule: no checkpoint is retired before its save has been answered, nor while the workspace may fall back on it.
pub(super) fn newest_kept(cx: &Context, id: WorkspaceId, added: usize) -> usize {
    let WorkspaceState { metadata, saving, .. } = cx.state(id);
    let fallback = if let Repair::Owed(Some(it)) = saving.repair() { it.checkpoint } else { None };
    let since_fallback = counted(metadata).skip_while(|it| Some(it.serial) != fallback).count();
    cx.settings.checkpoints_kept.max(unanswered_checkpoints(cx, id).max(since_fallback) + added)
}

/// How many checkpoints count as the newest, from the oldest whose save still waits for a manifest.
pub(super) fn unanswered_checkpoints(cx: &Context, id: WorkspaceId) -> usize {
    let (metadata, unanswered) = (cx.metadata(id), BTreeSet::from_iter(cx.gate.unanswered_checkpoints(id)));
    counted(metadata).skip_while(|it| !unanswered.contains(it.id().as_str())).count()
}

/// Those of which the newest stay, oldest first.
fn counted(metadata: &Metadata) -> impl Iterator<Item = &Arc<SavedState>> {
    metadata.checkpoints.iter().filter(|it| !it.is_interim && !metadata.keeps.is_named(it.serial))
}

/// The checkpoint with this id or name.
pub fn find<'a>(metadata: &'a Metadata, id_or_name: &str) -> Result<&'a Arc<SavedState>, Error> {
    let absent =
        || Error::Checkpoint(format!("there is no checkpoint '{id_or_name}', or it is no longer kept"));
    metadata.find_checkpoint(id_or_name).ok_or_else(absent)
}

/// Checks that a checkpoint is kept, and that none of its parts is known to be damaged.
pub fn check_sound(state: &WorkspaceState, checkpoint: &str) -> Result<(), Error> {
    match state.saving.damage_in(find(&state.metadata, checkpoint)?) {
        Some(part) => {
            Err(Error::Checkpoint(format!("the checkpoint '{checkpoint}' is damaged: {}", part.reason)))
        }
        None => Ok(()),
    }
}

pub(super) fn check_name(metadata: &Metadata, name: &str) -> Result<(), Error> {
    check_checkpoint_name(name).map_err(Error::Invalid)?;
    if metadata.keeps.name_count() >= CHECKPOINT_NAMES && metadata.keeps.named(name).is_none() {
        let why = format!(
            "the workspace's checkpoints have {CHECKPOINT_NAMES} names, which is the most: release one"
        );
        return Err(Error::Checkpoint(why));
    }
    Ok(())
}

pub(super) fn check_room_for_name(
    cx: &Context,
    id: WorkspaceId,
    state: &Arc<SavedState>,
) -> Result<(), Error> {
    let (bytes, most) =
        (cx.metadata(id).named_manifest_bytes(Some(state)), cx.settings.manifest_bytes / NAMED_SHARE_DIVISOR);
    if bytes > most {
        return Err(Error::Checkpoint(format!(
            "the list of the named checkpoints' variables and parts would take {bytes} bytes, and may take {most}: release one"
        )));
    }
    // Rule: the masters hold those lists in memory, so all of a user's workspaces share that room.
    let (all_bytes, most) =
        (bytes + cx.used_elsewhere(id, |it| it.named_bytes), most.max(cx.limit_in(id, Limit::RecordBytes)));
    if all_bytes > most {
        return Err(Error::Checkpoint(format!(
            "the lists of the named checkpoints in all of your workspaces would take {all_bytes} bytes, and may take {most}: \
             release one, or have the limit 'record_bytes' raised above that"
        )));
    }
    Ok(())
}

/// The answer to a call that is sent again, when the name that it gave is gone.
pub fn released(name: &str) -> Error {
    Error::Unconfirmed(format!("the name '{name}' was given, and has been released since"))
}

pub(super) fn taken(name: &str, other: &SavedState) -> Error {
    Error::Checkpoint(format!(
        "the name '{name}' is taken by the checkpoint '{}', of step {}: release it, or choose another",
        other.id(),
        other.step
    ))
}
