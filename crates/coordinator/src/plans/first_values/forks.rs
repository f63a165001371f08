//! Forks: workspaces whose first variables were all those of one checkpoint.
//!
//! A client asks what a checkpoint holds, and compiles one step that imports all of it. A step's variables are created together,
//! and the record that does so also says that the workspace is a fork.

use stepwise_graph::{ImportSource, Variable};
use stepwise_ledger::Ledger;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::Error;
use stepwise_protocol::keeps::{Beginning, CheckpointAddress, CheckpointContents, Fork, SavedVariableInfo};

use super::sources::{check_access, check_known};
use crate::context::Context;

/// Lists a checkpoint of any workspace that `user` may read.
pub fn checkpoint_contents(
    cx: &Context,
    CheckpointAddress { workspace, checkpoint, owner }: &CheckpointAddress,
    user: Option<&str>,
) -> Result<CheckpointContents, Error> {
    check_known(cx, workspace).map_err(Error::Unavailable)?;
    let absent = || Error::Checkpoint(format!("there is no workspace '{workspace}' to start from"));
    let source = cx.metadata(cx.ledger.workspace_named(workspace).ok_or_else(absent)?);
    let about = |why| format!("the workspace '{workspace}' {why}");
    check_access(source, owner.as_deref(), &[user.map(Into::into)])
        .map_err(|why| Error::Denied(about(why)))?;
    let state =
        source.choose_checkpoint(checkpoint.as_deref()).map_err(|why| Error::Checkpoint(about(why)))?;
    let variables = state.variables.values().map(|saved| {
        let &Variable { ref name, dtype, ref shape, shards, copies, role, .. } = &saved.declaration.variable;
        // A later graph may have asked for more copies, which only the catalog records.
        let copies = source.variable(name).map_or(copies, |(_, entry)| copies.max(entry.copies));
        SavedVariableInfo {
            name: name.clone(),
            dtype,
            shape: shape.clone(),
            shards,
            copies,
            role: Some(role),
        }
    });
    Ok(CheckpointContents { checkpoint: source.summary_of(state), variables: variables.collect() })
}

pub fn beginning_of(metadata: &Metadata) -> Beginning {
    match &metadata.fork {
        Some(fork) => Beginning::Fork(fork.clone()),
        None if metadata.catalog.is_empty() && metadata.checkpoints.is_empty() && metadata.head.0 == 0 => {
            Beginning::Empty
        }
        None => Beginning::Other,
    }
}

/// Rule: a fork adds nothing to a workspace in which another fork or program has come first.
pub fn check_may_fork<'a>(
    metadata: &Metadata,
    mut new: impl Iterator<Item = &'a Variable>,
) -> Result<(), Error> {
    if beginning_of(metadata) != Beginning::Empty && new.any(|it| it.import().is_some_and(|it| it.is_fork)) {
        return Err(Error::Invalid(format!(
            "the workspace '{}' is not empty, so it cannot become a fork",
            metadata.name
        )));
    }
    Ok(())
}

/// What a workspace is a fork of, if it is about to create these variables as they are declared.
pub fn fork_made_by(ledger: &Ledger, metadata: &Metadata, variables: &[Variable]) -> Option<Fork> {
    fn copied(target: &Variable) -> Option<(&String, &String)> {
        match &target.import().filter(|it| it.is_fork)?.source {
            ImportSource::Checkpoint { workspace, variable, checkpoint: Some(id), .. }
                if *variable == target.name =>
            {
                Some((workspace, id))
            }
            _ => None,
        }
    }
    let (workspace, id) = copied(variables.first()?)?;
    if beginning_of(metadata) != Beginning::Empty
        || variables.iter().any(|it| copied(it) != Some((workspace, id)))
    {
        return None;
    }
    let source = ledger.workspace_named(workspace).map(|source| &ledger.workspaces[&source].metadata);
    let Some((source, state)) = source.and_then(|source| Some((source, source.find_checkpoint(id)?))) else {
        // The checkpoint was retired while it was being copied.
        return Some(Fork { workspace: workspace.clone(), checkpoint: id.clone(), names: Vec::new() });
    };
    let is_whole = |it: &Variable| {
        state.variable(&it.name).is_some_and(|saved| saved.declaration.variable.ty() == it.ty())
    };
    (state.variables.len() == variables.len() && variables.iter().all(is_whole)).then(|| Fork {
        workspace: workspace.clone(),
        checkpoint: state.id(),
        names: source.keeps.names_of(state.serial).cloned().collect(),
    })
}
