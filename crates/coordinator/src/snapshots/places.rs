//! A save has one place in the order, which outlasts its connection and its leader.
//!
//! The log has that place, and in the end the checkpoint. A save that is sent again is given that checkpoint. If it has none yet, it
//! is made again only while the workspace can still give what it was asked for.

use std::sync::Arc;

use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::change::{Edit, SessionEdit};
use stepwise_ledger::keeps::{KeepEdit, Named};
use stepwise_ledger::manifest::Serial;
use stepwise_ledger::saving::{Cut, Place, SaveCall, SavingEdit};
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{CallId, Checkpoint, Error, SessionId};
use stepwise_protocol::keeps::Keep;

use super::keeps;
use crate::context::Context;
use crate::durability::WorkspaceDurability;

/// The first version of the log that has saves' places.
const LOG_VERSION_OF_PLACES: u16 = 12;

/// A client's save, from when it takes its place until it has a checkpoint.
#[derive(Clone, Debug)]
pub struct PlacedSave {
    pub(super) call: SaveCall,
    /// The checkpoint that had its name already, if the store was seen to hold that after the save was asked for.
    found_whole: Option<Serial>,
}

/// What is to be done about a request for a save.
pub enum Placing {
    /// It has been sent before, and made this checkpoint.
    Answer(Checkpoint),
    Write(PlacedSave),
}

/// Finds a save's place, which is the present unless it has had one.
///
/// Rule: a save that is sent again keeps its first place, and gets its first answer.
pub fn place(
    cx: &Context,
    id: WorkspaceId,
    (session, call): (SessionId, CallId),
    (keep, is_full): (Option<Keep>, bool),
    found_whole: Option<Serial>,
) -> Result<Placing, Error> {
    let state = cx.state(id);
    let trace = state.sessions.get(session);
    let recorded = trace.and_then(|trace| trace.save(call));
    let (place, checkpoint) = recorded.unwrap_or((Place::of(&state.metadata), None));
    let save = PlacedSave { call: SaveCall { session, call, keep, is_full, place }, found_whole };
    if let Some(answer) = save.first_answer(state, checkpoint) {
        return Ok(Placing::Answer(answer));
    }
    // The log of an earlier release has no places, and old ones are forgotten.
    let unplaced = trace.filter(|_| recorded.is_none());
    match save.name() {
        Some(name) if checkpoint.is_some() => return Err(keeps::released(name)),
        Some(name) if unplaced.is_some_and(|trace| trace.has_passed(call)) => return Err(slipped(name)),
        _ => {}
    }
    if unplaced.and_then(|trace| trace.did).is_some_and(|(later, _)| later > call) {
        return Err(overtaken());
    }
    if place.last_loss != state.metadata.last_loss() {
        return Err(rolled_back());
    }
    save.check_place(place.among(state.metadata.head, state.metadata.catalog.keys()))?;
    save.namesake(state)?;
    Ok(Placing::Write(save))
}

impl PlacedSave {
    /// One that an earlier leader was writing.
    pub(super) fn inherited(call: SaveCall) -> Self {
        Self { call, found_whole: None }
    }

    /// A save that has a name must be of the very moment at which it was asked for.
    pub(super) fn name(&self) -> Option<&str> {
        if let Some(Keep::Name(name)) = &self.call.keep { Some(name) } else { None }
    }

    fn first_answer(&self, state: &WorkspaceState, checkpoint: Option<Serial>) -> Option<Checkpoint> {
        let WorkspaceState { metadata, saving, .. } = state;
        let Some(name) = self.name() else {
            let sound = metadata.checkpoint(checkpoint).filter(|it| saving.damage_in(it).is_none());
            return Some(metadata.summary_of(sound?));
        };
        // A repair takes the name along to another checkpoint.
        let named =
            metadata.keeps.named(name).filter(|it| it.by == Some((self.call.session, self.call.call)));
        let mut answer =
            metadata.summary_of(metadata.checkpoint(named.map(|it| it.checkpoint).or(checkpoint))?);
        if let Err(at) = answer.names.binary_search(&name.into()) {
            answer.names.insert(at, name.into());
        }
        Some(answer)
    }

    /// The checkpoint that has its name already. It is an error unless that is of the same moment.
    fn namesake<'a>(&self, state: &'a WorkspaceState) -> Result<Option<&'a Arc<SavedState>>, Error> {
        let Some(name) = self.name() else { return Ok(None) };
        keeps::check_name(&state.metadata, name)?;
        let Place { step, next_variable, .. } = self.call.place;
        let variables = || state.metadata.catalog.range(..next_variable).map(|(id, _)| id);
        match state.metadata.find_checkpoint(name) {
            Some(other) if other.step != step || !other.variables.keys().eq(variables()) => {
                Err(keeps::taken(name, other))
            }
            same => Ok(same),
        }
    }

    /// Rule: a save has every variable that there was at its place, and a named one has no later step.
    fn check_place(&self, found: Place) -> Result<(), Error> {
        match self.name() {
            _ if found.variables != self.call.place.variables => Err(overtaken()),
            Some(name) if found.step != self.call.place.step => Err(slipped(name)),
            _ => Ok(()),
        }
    }

    /// Leaves out of a named save the variables that were made after its place. No step has written those.
    pub(super) fn narrow(&self, cut: &mut Cut) {
        let Place { step, next_variable, .. } = self.call.place;
        if self.name().is_some() && cut.head == step {
            cut.versions.retain(|&variable, _| variable < next_variable);
        }
    }

    /// Checks that what has been written, and has only its own layers, is what was asked for and may be kept.
    pub(super) fn check(&self, cx: &Context, id: WorkspaceId, written: &SavedState) -> Result<(), Error> {
        self.check_place(self.call.place.among(written.step, written.variables.keys()))?;
        if self.name().is_some() {
            self.namesake(cx.state(id))?;
            keeps::check_room_for_name(cx, id, &Arc::new(written.stacked_on(cx.metadata(id).base())))?;
        }
        Ok(())
    }

    /// Records its place, and its checkpoint if it has one. No earlier call of its session can take effect after that.
    pub(super) fn record(&self, cx: &mut Context, id: WorkspaceId, checkpoint: Option<Serial>) {
        let SaveCall { session, call, place, .. } = self.call;
        let edit = match cx.ledger.log_version() >= LOG_VERSION_OF_PLACES {
            true => SessionEdit::Save(call, place, checkpoint),
            false => SessionEdit::Passed(call),
        };
        cx.edit(id, Edit::Session(session, edit));
    }

    /// Keeps the base checkpoint, which the save has just made or found to lack nothing, and gives the answer.
    pub(super) fn conclude(
        &self,
        cx: &mut Context,
        id: WorkspaceId,
        durability: &mut WorkspaceDurability,
    ) -> Checkpoint {
        let state = cx.state(id);
        let base = state.metadata.base().expect("a save leaves a base");
        let standing = self.namesake(state).ok().flatten().filter(|it| {
            let is_whole = self.found_whole == Some(it.serial) && state.saving.damage_in(it).is_none();
            it.serial == base.serial || is_whole && it.declares_the_same(base)
        });
        let checkpoint = standing.unwrap_or(base).serial;
        let by = Some((self.call.session, self.call.call));
        let edit = self.call.keep.clone().filter(|_| standing.is_none()).map(|keep| match keep {
            Keep::Name(name) => KeepEdit::Name(name, Named { checkpoint, by }),
            Keep::LoopEnd => KeepEdit::LoopEnd(checkpoint, cx.settings.loops_kept),
        });
        edit.into_iter().for_each(|edit| keeps::edit_keeps(cx, id, durability, edit));
        self.record(cx, id, Some(checkpoint));
        let metadata = cx.metadata(id);
        metadata.summary_of(metadata.checkpoint(Some(checkpoint)).expect("it has just been kept"))
    }
}

/// Records a reshard that has just taken effect among its session's saves, since later calls may have passed it.
pub(super) fn record_reshard(cx: &mut Context, id: WorkspaceId, session: SessionId, call: CallId) {
    if cx.ledger.log_version() >= LOG_VERSION_OF_PLACES {
        let edit = SessionEdit::Save(call, Place::of(cx.metadata(id)), cx.metadata(id).base);
        cx.edit(id, Edit::Session(session, edit));
    }
}

/// Whether this call is a reshard that has taken effect.
pub fn has_resharded(state: &WorkspaceState, session: SessionId, call: CallId) -> bool {
    state.sessions.get(session).is_some_and(|trace| trace.save(call).is_some())
}

/// Records whose the save under way is, so that the next leader finishes it as theirs.
pub(super) fn record_owner(cx: &mut Context, id: WorkspaceId, owner: Option<&PlacedSave>) {
    let owner = owner.map(|it| &it.call);
    if cx.ledger.log_version() >= LOG_VERSION_OF_PLACES && cx.state(id).saving.owner() != owner {
        cx.edit(id, Edit::Saving(SavingEdit::Owner(owner.cloned())));
    }
}

/// The error of a save whose place a rollback has undone.
pub(super) fn rolled_back() -> Error {
    Error::Checkpoint("the workspace rolled back during the save".into())
}

fn overtaken() -> Error {
    Error::Checkpoint(
        "the save was interrupted, and a variable may have been dropped or grown since it was asked for"
            .into(),
    )
}

fn slipped(name: &str) -> Error {
    Error::Checkpoint(format!(
        "the save to be kept as '{name}' was held up or interrupted, and later steps may have changed the workspace since. \
         It has not given that name: save again"
    ))
}
