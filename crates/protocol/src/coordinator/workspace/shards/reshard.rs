//! Changes how many shards a variable has.
//!
//! Parts are named by their rows, so a checkpoint loads onto any number of shards. Resharding is therefore a
//! rollback that loses nothing, and has no states or failures of its own.

use stepwise_graph::Variable;
use stepwise_planner::{Cluster, Homes, place_shards};

use crate::VariableId;
use crate::client::{Error, Reply, SessionId};
use crate::coordinator::context::Context;
use crate::coordinator::outbox::Caller;
use crate::coordinator::wait::Wait;
use crate::coordinator::workspace::Workspace;
use crate::coordinator::workspace::plans::await_parameter_tasks;
use crate::ledger::catalog::Declaration;
use crate::ledger::change::Edit;
use crate::ledger::workspace::Book;

impl Workspace {
    /// Repeating it changes nothing, so it need not be remembered.
    pub fn reshard(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        counts: &[(String, u32)],
    ) -> Result<(), Error> {
        self.check_losses(cx, session)?;
        let book = cx.book(self.id);
        let moves = new_homes(book, counts, cx.cluster())?;
        if !moves.is_empty() {
            if book.head != book.saved_step() {
                let why = "steps have committed since the last checkpoint, and resharding would undo them";
                return Err(Error::Checkpoint(why.into()));
            }
            if let Err(Wait::Trouble(_, why)) = await_parameter_tasks(cx) {
                return Err(Error::Unavailable(why));
            }
            let base = book.base;
            moves.into_iter().for_each(|(id, homes)| cx.edit(self.id, Edit::Reshard(id, homes)));
            self.name_standbys(cx);
            self.roll_back(cx, base, None);
        }
        self.publisher.reply_when_published(cx, self.id, caller, Reply::Done);
        Ok(())
    }
}

/// Homes for the variables whose counts differ. Those that shared their tasks go on doing so if they can.
fn new_homes(
    book: &Book,
    counts: &[(String, u32)],
    mut cluster: Cluster,
) -> Result<Vec<(VariableId, Homes)>, Error> {
    let mut changed = Vec::new();
    for (name, shards) in counts {
        let (id, entry) =
            book.variable(name).ok_or_else(|| Error::Invalid(format!("there is no variable '{name}'")))?;
        let variable = Variable { shards: *shards, ..entry.declaration.variable.clone() };
        variable.check().map_err(Error::Graph)?;
        if *shards != entry.declaration.variable.shards && changed.iter().all(|(other, _)| *other != id) {
            charge(&mut cluster, &entry.declaration, &entry.homes, u64::saturating_sub);
            changed.push((id, Declaration { variable, first_value: None }));
        }
    }
    let mut moves = Vec::<(VariableId, Homes)>::new();
    for (id, declaration) in changed {
        if cluster.tasks.is_empty() {
            return Err(Error::Unavailable("no task is up to hold the shards".into()));
        }
        let unplaced = vec![None; declaration.variable.shards as usize];
        let beside = moves.iter().find(|(other, homes)| {
            homes.len() == unplaced.len() && book.catalog[other].homes == book.catalog[&id].homes
        });
        let homes =
            place_shards(&declaration.variable, &unplaced, beside.map(|(_, homes)| &homes[..]), &cluster)
                .map_err(Error::Placement)?;
        charge(&mut cluster, &declaration, &homes, u64::saturating_add);
        moves.push((id, homes));
    }
    Ok(moves)
}

fn charge(cluster: &mut Cluster, declaration: &Declaration, homes: &Homes, apply: fn(u64, u64) -> u64) {
    for (shard, home) in (0..).zip(homes) {
        if let Some(task) = cluster.tasks.iter_mut().find(|task| task.id == *home) {
            task.used_bytes = apply(task.used_bytes, declaration.shard_bytes(shard));
        }
    }
}
