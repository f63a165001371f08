//! Gives checkpoints their names and takes them away, and lets the ends of old loops go when a save needs their room.

use std::sync::Arc;

use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::change::Edit;
use stepwise_ledger::keeps::{KeepEdit, Named};
use stepwise_ledger::manifest::Serial;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::{CallId, Checkpoint, Error, SessionId};
use stepwise_protocol::keeps::{Keep, check_checkpoint_name};
use stepwise_protocol::{StepNumber, VariableId, WorkspaceId};

use crate::context::Context;
use crate::durability::WorkspaceDurability;

/// The most names that a workspace's checkpoints may have in all. Each named checkpoint's parts are listed in every manifest.
const CHECKPOINT_NAMES: usize = 100;
/// Named checkpoints may take a manifest's room divided by this, so that they cannot leave later saves without any.
const NAMED_SHARE_DIVISOR: u64 = 2;

/// What a save's checkpoint is to be kept as.
#[derive(Clone, Debug)]
pub struct Keeping {
    keep: Keep,
    /// The last step when the save took its place in the order.
    asked_after: StepNumber,
    /// The variables then. To create, drop or grow one takes no step.
    variables: Vec<VariableId>,
    by: (SessionId, CallId),
}

impl Keeping {
    pub fn new(metadata: &Metadata, keep: Keep, by: (SessionId, CallId)) -> Self {
        Self { keep, asked_after: metadata.head, variables: metadata.catalog.keys().copied().collect(), by }
    }

    /// Whether the save must be of the very step at which it was asked for.
    pub(super) fn is_exact(&self) -> bool {
        matches!(self.keep, Keep::Name(_))
    }

    /// The checkpoint that this call has named before it was sent again.
    pub fn done(&self, metadata: &Metadata) -> Option<Checkpoint> {
        let Keep::Name(name) = &self.keep else { return None };
        let named = metadata.keeps.named(name).filter(|named| named.by == Some(self.by))?;
        Some(metadata.summary_of(metadata.checkpoint(Some(named.checkpoint))?))
    }

    /// Checks that the name may be given. If a sound checkpoint of the same step and variables has it already, gives that.
    pub fn admit(&self, cx: &Context, id: WorkspaceId) -> Result<Option<Checkpoint>, Error> {
        let Keep::Name(name) = &self.keep else { return Ok(None) };
        let state = cx.state(id);
        check_name(&state.metadata, name)?;
        match state.metadata.find_checkpoint(name) {
            Some(other) if other.step != self.asked_after || !other.variables.keys().eq(&self.variables) => {
                Err(taken(name, other))
            }
            same => Ok(same
                .filter(|it| state.saving.damage_in(it).is_none())
                .map(|it| state.metadata.summary_of(it))),
        }
    }

    /// Checks that a save which has been written, and has only its own layers, may be kept.
    ///
    /// Rule: a named save is of exactly the step at which it was asked for.
    pub(super) fn check(&self, cx: &Context, id: WorkspaceId, written: &SavedState) -> Result<(), Error> {
        let Keep::Name(name) = &self.keep else { return Ok(()) };
        if written.step != self.asked_after {
            return Err(Self::slipped(name));
        }
        self.admit(cx, id)?;
        check_room_for_name(cx, id, &Arc::new(written.stacked_on(cx.metadata(id).base())))
    }

    /// The error of a named save that can no longer be of the step at which it was asked for.
    pub fn slipped(name: &str) -> Error {
        Error::Checkpoint(format!(
            "the save to be kept as '{name}' was held up or interrupted, and later steps have changed the workspace since. \
             Nothing has that name: save again"
        ))
    }

    /// Keeps the base checkpoint, which the save has just made or found to lack nothing.
    pub(super) fn record(
        &self,
        cx: &mut Context,
        id: WorkspaceId,
        durability: &mut WorkspaceDurability,
    ) -> Checkpoint {
        let checkpoint = cx.metadata(id).base.expect("a save leaves a base");
        let edit = match &self.keep {
            Keep::Name(name) => match self.admit(cx, id) {
                // Another save of the same step was ahead of this one.
                Ok(Some(earlier)) => return earlier,
                _ => KeepEdit::Name(name.clone(), Named { checkpoint, by: Some(self.by) }),
            },
            Keep::LoopEnd => KeepEdit::LoopEnd(checkpoint, cx.settings.loops_kept),
        };
        edit_keeps(cx, id, durability, edit);
        summary(cx, id, checkpoint)
    }
}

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
    if let Some(part) = cx.state(id).saving.damage_in(state) {
        return Err(Error::Checkpoint(format!("the checkpoint '{checkpoint}' is damaged: {}", part.reason)));
    }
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
    let edit = match metadata.keeps.named(id_or_name) {
        Some(_) => KeepEdit::Unname(id_or_name.into()),
        None => KeepEdit::Release(find(metadata, id_or_name)?.serial),
    };
    edit_keeps(cx, id, durability, edit);
    Ok(())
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

/// The edits that move whatever keeps a damaged base checkpoint to a save that has the same values. The base must still be the former.
pub(super) fn handover(cx: &Context, id: WorkspaceId, written: &SavedState) -> Vec<KeepEdit> {
    let (state, mut edits) = (cx.state(id), Vec::new());
    let is_replaced = |base: &&Arc<SavedState>| {
        base.step == written.step
            && state.saving.damage_in(base).is_some()
            && base.variables.keys().all(|id| written.variables.contains_key(id))
    };
    if let Some(base) = state.metadata.base().filter(is_replaced) {
        let keeps = &state.metadata.keeps;
        // The save that gave a name may yet be sent again.
        let moved =
            |name: &String| Named { checkpoint: written.serial, by: keeps.named(name).and_then(|it| it.by) };
        edits.extend(keeps.names_of(base.serial).map(|name| KeepEdit::Name(name.clone(), moved(name))));
        if keeps.loop_ends().contains(&base.serial) {
            edits.extend([
                KeepEdit::Release(base.serial),
                KeepEdit::LoopEnd(written.serial, cx.settings.loops_kept),
            ]);
        }
    }
    edits
}

pub(super) fn edit_keeps(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    edit: KeepEdit,
) {
    cx.edit(id, Edit::Keep { edit, newest: cx.settings.checkpoints_kept });
    durability.note_change();
    durability.note_garbage();
}

/// The checkpoint with this id or name.
pub fn find<'a>(metadata: &'a Metadata, id_or_name: &str) -> Result<&'a Arc<SavedState>, Error> {
    let absent =
        || Error::Checkpoint(format!("there is no checkpoint '{id_or_name}', or it is no longer kept"));
    metadata.find_checkpoint(id_or_name).ok_or_else(absent)
}

fn summary(cx: &Context, id: WorkspaceId, checkpoint: Serial) -> Checkpoint {
    let metadata = cx.metadata(id);
    metadata.summary_of(metadata.checkpoint(Some(checkpoint)).expect("it has just been kept"))
}

fn check_name(metadata: &Metadata, name: &str) -> Result<(), Error> {
    check_checkpoint_name(name).map_err(Error::Invalid)?;
    if metadata.keeps.name_count() >= CHECKPOINT_NAMES && metadata.keeps.named(name).is_none() {
        let why = format!(
            "the workspace's checkpoints have {CHECKPOINT_NAMES} names, which is the most: release one"
        );
        return Err(Error::Checkpoint(why));
    }
    Ok(())
}

fn check_room_for_name(cx: &Context, id: WorkspaceId, state: &Arc<SavedState>) -> Result<(), Error> {
    let (bytes, most) =
        (cx.metadata(id).named_manifest_bytes(state), cx.settings.manifest_bytes / NAMED_SHARE_DIVISOR);
    if bytes > most {
        return Err(Error::Checkpoint(format!(
            "the list of the named checkpoints' variables and parts would take {bytes} bytes, and may take {most}: release one"
        )));
    }
    Ok(())
}

fn taken(name: &str, other: &SavedState) -> Error {
    Error::Checkpoint(format!(
        "the name '{name}' is taken by the checkpoint '{}', of step {}: release it, or choose another",
        other.id(),
        other.step
    ))
}
