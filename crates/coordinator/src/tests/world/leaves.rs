//! Gives every plan a part that does nothing and a backup of it, if the world has agents for that.

use std::sync::Arc;

use stepwise_program::{Backup, Program, Repeats, TaskId};

use super::*;
use crate::Planned;
use crate::planner::job::Outcome;

impl World {
    /// Takes the first two of those agents that the planner could have.
    pub(super) fn with_leaves(&self, mut planned: Planned) -> Planned {
        let Outcome::Plan(_, Ok((plan, _)), _) = &mut *planned.outcome else { return planned };
        let cx = &self.coordinator.cx;
        let is_usable = |&machine: &MachineId| {
            self.agents.get(machine.index()).is_some_and(|agent| agent.is_leaf)
                && cx.outage(TaskId { machine, index: 0 }).is_none()
                && cx.members.cut_from(machine).next().is_none()
        };
        let leaves = Vec::from_iter(cx.machines().map(|(machine, _)| machine).filter(is_usable).take(2));
        let [part, host] = leaves[..] else { return planned };
        let peers = Vec::from_iter(plan.machines.keys().copied());
        plan.machines.values_mut().for_each(|it| Arc::make_mut(it).peers.extend(&leaves));
        let tasks = [(0, Program::default())].into();
        let leaf = Arc::new(MachinePlan { parent: Some(plan.root), peers, tasks, ..MachinePlan::default() });
        leaves.iter().for_each(|&it| assert!(plan.machines.insert(it, leaf.clone()).is_none()));
        let backups = vec![Backup { part, host, is_always_awake: true }];
        let repeats = Repeats { backups, excused: [part, host].into(), ..Repeats::default() };
        plan.machines.values_mut().for_each(|it| Arc::make_mut(it).repeats = repeats.clone());
        planned
    }
}
