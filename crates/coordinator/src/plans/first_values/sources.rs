//! Finds the checkpoint that a new variable is to start from.

use stepwise_graph::{ImportSource, Initializer, Variable};
use stepwise_ledger::Ledger;
use stepwise_ledger::catalog::SavedVariable;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::Error;

use crate::context::Context;
use crate::wait::Wait;

/// How many names an error lists.
const NAMES_SHOWN: usize = 12;

/// Checks that one of `users` may read the checkpoint that a variable starts from, if it starts from one, and that it fits.
pub(super) fn check_source(cx: &Context, variable: &Variable, users: &[Option<String>]) -> Result<(), Error> {
    let Some(ImportSource::Checkpoint { workspace, owner, .. }) = source_of(variable) else { return Ok(()) };
    let ledger = &cx.ledger;
    check_known(cx, workspace).map_err(Error::Unavailable)?;
    // Rule: access is checked first, since the other errors tell of what the workspace holds.
    if let Some(id) = ledger.workspace_named(workspace) {
        check_access(&ledger.workspaces[&id].metadata, owner.as_deref(), users).map_err(|why| {
            let why = format!("it starts from the workspace '{workspace}', which {why}");
            Error::Denied(variable.blame(why).to_string())
        })?;
    }
    find_saved(ledger, variable).map(drop).map_err(|why| Error::Graph(variable.blame(why)))
}

/// Passes unless a variable starts from a workspace that may be about to be taken in from the store.
pub(super) fn await_source(cx: &mut Context, variable: &Variable) -> Result<(), Wait> {
    let Some(ImportSource::Checkpoint { workspace, .. }) = source_of(variable) else { return Ok(()) };
    check_known(cx, workspace)
        .and_then(|()| cx.seek_source(workspace))
        .map_err(|why| Wait::Trouble(cx.now, why))
}

pub(super) fn check_known(cx: &Context, workspace: &str) -> Result<(), String> {
    cx.ledger.check_recovered(workspace)?;
    if !cx.fence.is_checked() && cx.ledger.workspace_named(workspace).is_none() {
        return Err(format!(
            "the new leader has yet to look for the workspace '{workspace}' in the checkpoint store"
        ));
    }
    Ok(())
}

/// The initializer of the saved variable that a variable starts from, if there is one and `user` may read it.
pub fn source_initializer<'a>(
    cx: &'a Context,
    variable: &Variable,
    user: &Option<String>,
) -> Option<&'a Initializer> {
    let ImportSource::Checkpoint { .. } = source_of(variable)? else { return None };
    check_source(cx, variable, std::slice::from_ref(user)).ok()?;
    Some(&find_saved(&cx.ledger, variable).ok()??.1.declaration.variable.init)
}

/// Rule: values come from another user's workspace only if that user was named, since anyone can make a workspace with a
/// tempting name and share it.
pub(super) fn check_access(
    source: &Metadata,
    meant: Option<&str>,
    users: &[Option<String>],
) -> Result<(), String> {
    if !users.iter().any(|user| source.admits(user.as_deref())) {
        return Err("is not shared with you".into());
    }
    match (source.owner.as_deref(), meant) {
        (_, Some(meant)) if !users.iter().any(|user| source.belongs_to(meant, user.as_deref())) => {
            Err(format!("does not belong to the user '{meant}'"))
        }
        (Some(owner), None) if !users.iter().all(|user| source.is_owner(user.as_deref())) => Err(format!(
            "belongs to the user '{owner}'. If you mean that, give owner='{owner}', or for a fork a third item"
        )),
        _ => Ok(()),
    }
}

/// The workspace and the saved variable that a variable starts from, which must be a checkpoint's.
/// `None` if it is optional and the checkpoint lacks it.
pub(super) fn find_saved<'a>(
    ledger: &'a Ledger,
    target: &Variable,
) -> Result<Option<(&'a Metadata, &'a SavedVariable)>, String> {
    let import = target.import().expect("it starts from a checkpoint");
    let Some(source @ ImportSource::Checkpoint { workspace, variable, checkpoint, .. }) = source_of(target)
    else {
        unreachable!("it starts from a checkpoint")
    };
    let id = ledger.workspace_named(workspace);
    let metadata = &ledger.workspaces
        [&id.ok_or_else(|| format!("there is no workspace '{workspace}' to start from"))?]
        .metadata;
    let state = metadata.choose_checkpoint(checkpoint.as_deref());
    let state = state.map_err(|why| format!("the workspace '{workspace}' {why}"))?;
    if import.is_optional && state.variable(variable).is_none() {
        return Ok(None);
    }
    let name_of = |saved: &'a SavedVariable| &saved.declaration.variable.name;
    let saved = state.variable(variable).ok_or_else(|| {
        let (id, count) = (state.id(), state.variables.len());
        let shown: Vec<_> = state.variables.values().map(name_of).take(NAMES_SHOWN).collect();
        format!("the checkpoint '{id}' of '{workspace}' has no variable '{variable}'. Among its {count} are {shown:?}")
    })?;
    let Variable { dtype, shape, .. } = &saved.declaration.variable;
    import
        .fit
        .check((*dtype, shape), (target.dtype, &target.shape))
        .map_err(|why| format!("{source} {why}"))?;
    Ok(Some((metadata, saved)))
}

fn source_of(variable: &Variable) -> Option<&ImportSource> {
    variable.import().map(|import| &import.source)
}
