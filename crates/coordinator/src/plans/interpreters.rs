//! Which machines can run a step's own code, by what their agents said of their interpreters when they joined.
//!
//! A machine that has none for the user is simply given no such work. One whose packages differ fails the compile, since that is a
//! mistake. If it joins later it is left out too, so that it stops no loop.

use std::collections::BTreeSet;

use stepwise_graph::ops::Pass;
use stepwise_graph::{GraphError, NodeId, Op, Pure, Step, TaskKind};
use stepwise_planner::Plan;
use stepwise_program::{Action, MachineId, Program, TaskId};
use stepwise_protocol::client::{Error, SessionId};

use super::new_variables::users_of;
use super::{Compiled, Plans, Route};
use crate::context::Context;
use crate::context::hosts::SETTLING;
use crate::planner::Fingerprint;
use crate::planner::job::Unplanned;
use crate::wait::Wait;

#[derive(Debug)]
pub(super) struct Needs {
    /// The step's first stage, which errors name.
    node: NodeId,
    packages: BTreeSet<(String, String)>,
}

enum Lack {
    Permission(String),
    Package(String),
}

impl Needs {
    pub(super) fn of(step: &Step) -> Option<Self> {
        let mut needs = None;
        for (node, id) in step.graph.nodes().iter().zip(0..) {
            let Op::Pure(Pure::Stage(stage)) = &node.op else { continue };
            let all = needs.get_or_insert_with(|| Self { node: NodeId(id), packages: BTreeSet::new() });
            if let Pass::Forward { packages, .. } = &stage.pass {
                all.packages.extend((**packages).clone());
            }
        }
        needs
    }

    /// Why a machine can run the code for none of these users. Nothing is known against one that has not joined in this term.
    fn lack(&self, cx: &Context, machine: MachineId, users: &[Option<String>]) -> Option<Lack> {
        let (member, name) =
            (&cx.members.machines[machine.index()], &cx.ledger.machines[machine.index()].name);
        member.heard?;
        let Some(python) = &member.python else {
            return Some(Lack::Permission(format!(
                "{name} runs no user's code, since its agent has no --python"
            )));
        };
        if let Some(owner) = &python.only_for
            && users.iter().all(|user| user.as_ref().is_some_and(|it| it != owner))
        {
            return Some(Lack::Permission(format!(
                "{name} runs only {owner}'s code, since its agent has no --python"
            )));
        }
        let lack = self.packages.iter().find_map(|(package, wanted)| match python.packages.get(package) {
            None => Some(format!("it needs {package}, and {name} has none")),
            Some(own) if own == wanted || own.is_empty() || wanted.is_empty() => None,
            Some(own) => Some(format!("it was made with {package} {wanted}, and {name} has {own}")),
        })?;
        Some(Lack::Package(format!("{lack}. Restart that machine's agent once you have installed it")))
    }

    fn blame(&self, step: &Step, (Lack::Permission(why) | Lack::Package(why)): Lack) -> GraphError {
        step.graph.blame(self.node, why)
    }
}

impl Compiled {
    pub(super) fn stage_machines(&self, plan: &Plan) -> Vec<MachineId> {
        let has_stage = |program: &Program| {
            program.instructions.iter().any(|it| matches!(it.action, Action::Compute(Pure::Stage(_))))
        };
        let parts = plan
            .machines
            .iter()
            .filter(|(_, part)| self.needs.is_some() && part.tasks.values().any(has_stage));
        parts.map(|(&machine, _)| machine).collect()
    }

    /// Fails a compile if a machine that computes has the wrong packages, or if none may run this user's code.
    pub(super) fn check_interpreters(&self, cx: &Context, user: &Option<String>) -> Result<(), Wait> {
        let Some(needs) = &self.needs else { return Ok(()) };
        let computes = |(_, entry): &(_, &stepwise_ledger::MachineEntry)| {
            entry.tasks.iter().any(|it| it.kind == TaskKind::Compute)
        };
        let is_any = !cx.machines().any(|it| computes(&it));
        let (mut denial, mut is_possible) = (None, false);
        for (machine, _) in cx.machines().filter(|it| is_any || computes(it)) {
            match needs.lack(cx, machine, std::slice::from_ref(user)) {
                Some(lack @ Lack::Package(_)) if cx.members.is_responsive(machine) => {
                    return Err(Wait::Hopeless(Error::Placement(needs.blame(&self.step, lack))));
                }
                Some(lack) => denial = denial.or(Some(lack)),
                None => is_possible = true,
            }
        }
        match denial.filter(|_| !is_possible) {
            None => Ok(()),
            Some(_) if cx.quiet() < SETTLING => Err(Wait::Busy),
            Some(lack) => Err(Wait::Hopeless(Error::Placement(needs.blame(&self.step, lack)))),
        }
    }

    fn check_machines(
        &self,
        cx: &Context,
        machines: &[MachineId],
        users: &[Option<String>],
    ) -> Result<(), GraphError> {
        let Some(needs) = &self.needs else { return Ok(()) };
        let lack = machines.iter().find_map(|&machine| needs.lack(cx, machine, users));
        lack.map_or(Ok(()), |lack| Err(needs.blame(&self.step, lack)))
    }
}

impl Plans {
    /// Rule: no user's step is launched with code on a machine that runs only another's, even in that other's workspace.
    pub fn check_author(
        &self,
        cx: &Context,
        session: SessionId,
        step: Fingerprint,
        route: &Route,
    ) -> Result<(), Wait> {
        if route.stage_machines.is_empty() {
            return Ok(());
        }
        let user = std::slice::from_ref(&self.sessions[&session].user);
        let checked = self.entries[&step].compiled.check_machines(cx, &route.stage_machines, user);
        checked.map_err(|error| Wait::Hopeless(Error::Placement(error)))
    }

    /// The compute tasks that the planner is not offered for a step. One that holds shards must be.
    pub(super) fn unfit_tasks(&self, cx: &Context, compiled: &Compiled) -> BTreeSet<TaskId> {
        let Some(needs) = &compiled.needs else { return BTreeSet::new() };
        let (users, holders) = (self.authors(compiled), cx.shard_bytes());
        let is_unfit =
            |id: &TaskId| !holders.contains_key(id) && needs.lack(cx, id.machine, &users).is_some();
        let tasks = cx.whole_cluster().tasks.into_iter().filter(|task| task.spec.kind == TaskKind::Compute);
        tasks.map(|task| task.id).filter(is_unfit).collect()
    }

    /// The plan may yet have put code beside shards, on a machine that cannot run it.
    pub(super) fn check_plan(&self, cx: &Context, compiled: &Compiled, plan: &Plan) -> Result<(), Unplanned> {
        if compiled.needs.is_none() {
            return Ok(());
        }
        let (machines, users) = (compiled.stage_machines(plan), self.authors(compiled));
        compiled.check_machines(cx, &machines, &users).map_err(|error| {
            let is_away_and_fit =
                |(it, _)| !cx.members.is_responsive(it) && compiled.check_machines(cx, &[it], &users).is_ok();
            Unplanned { error, for_now: cx.machines().any(is_away_and_fit) }
        })
    }

    /// A machine may have come back with another interpreter, or have taken over another's part.
    pub(super) fn suits_interpreters(&self, cx: &Context, step: Fingerprint) -> bool {
        let entry = &self.entries[&step];
        entry.layout.as_ref().is_none_or(|layout| self.check_plan(cx, &entry.compiled, &layout.plan).is_ok())
    }

    /// A step whose sessions have all let go of it is planned as an operator's.
    fn authors(&self, compiled: &Compiled) -> Vec<Option<String>> {
        let users = users_of(&self.sessions, compiled.original().unwrap_or(compiled.fingerprint));
        if users.is_empty() { vec![None] } else { users }
    }
}
