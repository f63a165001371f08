//! The variables that a step declares and the workspace lacks. They are checked before the step is planned, and created
//! where its plan has put them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_graph::Variable;
use stepwise_ledger::catalog::Declaration;
use stepwise_ledger::change::Edit;
use stepwise_program::{Homes, Standbys, TaskId};
use stepwise_protocol::client::{Error, SessionId};
use stepwise_protocol::limits::Limit;
use stepwise_protocol::{ShardId, WorkspaceId};
use stepwise_tensor::Tensor;

use super::Plans;
use super::compiled::Compiled;
use super::compiles::SessionSteps;
use super::first_values::{check_may_fork, fork_made_by};
use super::planning::{Bindings, Planning, cuts};
use crate::context::Context;
use crate::context::hosts::await_parameter_tasks;
use crate::planner::Fingerprint;
use crate::shards::Shards;
use crate::sharing::budget::{Budget, record_bytes_of};
use crate::wait::Wait;

impl Plans {
    /// Declares each of a step's variables that does not exist, if its user may create them all.
    pub(super) fn declare_variables(
        &mut self,
        cx: &mut Context,
        budget: Budget,
        compiled: &Compiled,
        bindings: &Bindings,
    ) -> Result<Vec<Declaration>, Wait> {
        let variables = compiled.step.graph.variables();
        let missing = (0..bindings.len()).filter(|&index| bindings[index].is_none());
        let new = missing.clone().map(|index| &variables[index]);
        check_may_fork(cx.metadata(self.id), new.clone()).map_err(Wait::Hopeless)?;
        await_parameter_tasks(cx, new.clone())?;
        if new.clone().next().is_some() {
            cx.await_room_for_recovered()?;
            self.leaver.map_or(Ok(()), |machine| cx.await_departure(machine))?;
            self.leaver = None;
        }
        check_new_variables(cx, budget, new).map_err(Wait::Hopeless)?;
        let (cuts, users) = (cuts(variables, bindings), users_of(&self.sessions, compiled.fingerprint));
        let declare =
            |index: usize| self.first_values.declare(cx, compiled, index, cuts[index].clone(), &users);
        // Every variable is tried before any wait is returned, so that all their first values are asked for at once.
        let declarations: Vec<_> = missing.map(declare).collect();
        let misfits = declarations.iter().filter_map(|it| match it {
            Err(Wait::Hopeless(Error::Graph(error))) => Some(error),
            _ => None,
        });
        if let Some(error) = stepwise_graph::GraphError::joined(misfits) {
            return Err(Wait::Hopeless(Error::Graph(error)));
        }
        let declarations: Vec<_> = declarations.into_iter().collect::<Result<_, _>>()?;
        cx.check_quota(self.id, &declarations).map_err(|error| Wait::Hopeless(Error::Placement(error)))?;
        Ok(declarations)
    }

    /// Creates a step's new variables where its plan has them. False if there is no longer room for them, or if their
    /// first values have yet to be copied.
    pub(super) fn create_variables(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        budget: Budget,
        Planning { compiled, bindings, declarations, used, .. }: Planning,
        homes: &[Homes],
        standbys: &[Standbys],
    ) -> bool {
        let is_within_quota = cx.check_quota(self.id, &declarations).is_ok()
            && check_new_variables(cx, budget, declarations.iter().map(|it| &it.variable)).is_ok();
        // A step that needs no variable may have committed since they were declared.
        if check_may_fork(cx.metadata(self.id), new_variables(&compiled, &bindings)).is_err() {
            return false;
        }
        let held = bindings.iter().zip(homes.iter().zip(standbys)).filter(|(bound, _)| bound.is_none());
        let new: Vec<_> = declarations.into_iter().zip(held.map(|(_, held)| held)).collect();
        let holders = new.iter().flat_map(|(_, (homes, standbys))| standbys.iter().flatten().chain(*homes));
        let mut machines = holders.map(|task| task.machine);
        if let Some(leaver) = machines.find(|&machine| cx.members.notice(machine).is_some()) {
            self.leaver = Some(leaver);
            return false;
        }
        if !is_within_quota || !fit(cx, self.id, &used, &new) {
            return false;
        }
        let placed: Vec<_> = new.iter().map(|(declaration, (homes, _))| (declaration, *homes)).collect();
        let users = users_of(&self.sessions, compiled.fingerprint);
        if !self.first_values.take_or_import(cx, &compiled, &placed, &users) {
            return false;
        }
        let declared = compiled.step.graph.variables();
        if let Some(fork) = fork_made_by(&cx.ledger, cx.metadata(self.id), declared) {
            cx.edit(self.id, Edit::Fork(fork));
        }
        let mut has_changed = !new.is_empty();
        let is_for_compile = self.is_compiling(compiled.fingerprint);
        for (variable, (mut declaration, (homes, standbys))) in new_variables(&compiled, &bindings).zip(new) {
            declaration.made_after = (cx.ledger.log_version() >= 13).then(|| cx.metadata(self.id).head);
            // An upload could not be had again.
            if !is_for_compile && variable.upload().is_none() {
                self.provisional.note_next(cx, self.id, variable.name.clone());
            }
            self.create_variable(cx, shards, declaration, homes, standbys);
            let graph = &compiled.step.graph;
            if let Some(anchor) = variable.constraint.near.and_then(|near| graph.node(near).op.variable()) {
                shards.keep_together(cx, [&graph.variable(anchor).name, &variable.name]);
            }
        }
        self.provisional.record(cx, self.id);
        for (variable, bound) in compiled.step.graph.variables().iter().zip(&bindings) {
            if let Some((id, ..)) = *bound
                && cx.metadata(self.id).catalog[&id].copies < variable.copies
            {
                let raise = if cx.ledger.log_version() >= 12 { Edit::DeclaredCopies } else { Edit::Copies };
                cx.edit(self.id, raise(id, variable.copies));
                shards.note_raise(id);
                has_changed = true;
            }
        }
        if has_changed {
            self.note_catalog_change(compiled.fingerprint);
        }
        true
    }

    pub fn create_variable(
        &self,
        cx: &mut Context,
        shards: &mut Shards,
        declaration: Declaration,
        homes: &Homes,
        standbys: &Standbys,
    ) {
        let variable = cx.metadata(self.id).next_variable;
        cx.edit(self.id, Edit::CreateVariable(Arc::new(declaration), homes.clone()));
        shards.note_new_variable(cx, variable);
        for (index, (&home, standbys)) in (0..).zip(homes.iter().zip(standbys)) {
            let (shard, holders) = (ShardId { variable, index }, [&[home], &standbys[..]].concat());
            holders.iter().for_each(|&task| shards.request_load(shard, task));
            if !standbys.is_empty() {
                cx.edit(self.id, Edit::Holders(shard, holders));
            }
        }
    }
}

fn new_variables<'a>(compiled: &'a Compiled, bindings: &'a Bindings) -> impl Iterator<Item = &'a Variable> {
    let variables = compiled.step.graph.variables().iter().zip(bindings);
    variables.filter(|(_, bound)| bound.is_none()).map(|(variable, _)| variable)
}

/// The users of the sessions that have compiled a step, and with whose rights it may create variables.
pub(super) fn users_of(
    sessions: &BTreeMap<SessionId, SessionSteps>,
    step: Fingerprint,
) -> Vec<Option<String>> {
    let has_step = |session: &&SessionSteps| session.compiled.values().any(|it| it.fingerprint == step);
    sessions.values().filter(has_step).map(|session| session.user.clone()).collect()
}

/// Whether new variables' homes are still up and not drained, and still have room if other workspaces have taken any of it.
fn fit(
    cx: &Context,
    id: WorkspaceId,
    used: &BTreeMap<TaskId, u64>,
    new: &[(Declaration, (&Homes, &Standbys))],
) -> bool {
    let mut needed = BTreeMap::<TaskId, u64>::new();
    for (declaration, (homes, standbys)) in new {
        for (shard, (home, standbys)) in (0..).zip(homes.iter().zip(*standbys)) {
            for task in standbys.iter().chain([home]) {
                *needed.entry(*task).or_default() += declaration.shard_bytes(shard);
            }
        }
    }
    let (now, new_bytes) = (cx.whole_cluster(), new.iter().map(|(declaration, _)| declaration.bytes()).sum());
    let usable: BTreeSet<_> = cx.cluster().tasks.into_iter().map(|task| task.id).collect();
    needed.keys().all(|home| usable.contains(home))
        && now.tasks.iter().zip(cx.leaving_room(now.clone(), id, new_bytes).tasks).all(|(bare, task)| {
            let is_as_planned = bare.used_bytes <= used.get(&task.id).copied().unwrap_or(0);
            needed
                .get(&task.id)
                .is_none_or(|bytes| is_as_planned || task.used_bytes + bytes <= task.spec.memory_bytes)
        })
}

fn check_new_variables<'a>(
    cx: &Context,
    budget: Budget,
    new: impl Iterator<Item = &'a Variable> + Clone,
) -> Result<(), Error> {
    cx.check_new_shards(budget.workspace, new.clone().map(|variable| u64::from(variable.shards)).sum())?;
    let widest =
        new.clone().map(|it| Tensor::bytes_for(it.dtype, it.row_shape()).unwrap_or(usize::MAX)).max();
    Limit::RowBytes.check(widest.unwrap_or(0) as u64, cx.limit_in(budget.workspace, Limit::RowBytes))?;
    match new.map(record_bytes_of).sum() {
        0 => Ok(()),
        bytes => Ok(budget.check_records(cx, bytes)?),
    }
}
