//! Which tasks may be given shards.

use std::time::Duration;

use stepwise_graph::{TaskKind, Variable};
use stepwise_planner::{Cluster, Task};
use stepwise_program::{MachineId, TaskId};

use super::Context;
use crate::wait::Wait;

/// Until no machine has joined for this long, more are expected: no refusal is final, and no plan is redone.
pub const SETTLING: Duration = Duration::from_secs(1);
/// New variables wait no longer than this for room to be set aside for the workspaces that have been recovered from the store.
const ROOM_AWAITED: Duration = Duration::from_secs(6);

impl Context {
    /// Checks that a new variable would not take the room of a recovered workspace, for which none has been sought yet.
    pub fn await_room_for_recovered(&self) -> Result<(), Wait> {
        let is_owed = self.members.room_owed_since.is_some_and(|since| self.now - since < ROOM_AWAITED);
        if is_owed { Err(Wait::Busy) } else { Ok(()) }
    }

    /// The tasks that may be given a shard that has no home.
    ///
    /// Rule: none goes to a machine that has been given notice. It would have to leave again, and others might then not get away.
    pub fn staying_cluster(&self) -> Cluster {
        let mut cluster = self.cluster();
        cluster.tasks.retain(|task| self.members.notice(task.id.machine).is_none());
        cluster
    }

    /// Checks that plans are no longer shown a machine that has been given notice, as they are while it has any shard.
    pub fn await_departure(&self, machine: MachineId) -> Result<(), Wait> {
        let is_there = |task: &Task| task.id.machine == machine;
        if self.members.notice(machine).is_none() || !self.cluster().tasks.iter().any(is_there) {
            Ok(())
        } else if self.incoming.is_empty() {
            let name = &self.ledger.machines[machine.index()].name;
            Err(Wait::Trouble(self.now, format!("the new variables need {name}, which is leaving")))
        } else {
            Err(Wait::Busy)
        }
    }

    /// The tasks that may take a new copy.
    pub fn hosts(&self) -> Cluster {
        let mut cluster = self.cluster();
        cluster.tasks.retain(|task| self.can_host(task.id));
        let is_late =
            |machine| self.health.straggler(machine).is_some() || self.health.holds_steps_up(machine);
        cluster.tasks.iter_mut().for_each(|task| task.spare |= is_late(task.id.machine));
        cluster
    }

    /// A compute task should hold nothing that matters, so it becomes a home only for want of any other.
    pub fn is_for_shards(&self, task: TaskId) -> bool {
        let machine = self.ledger.machines.get(task.machine.index());
        machine.is_some_and(|machine| machine.tasks[usize::from(task.index)].kind == TaskKind::Parameter)
    }

    /// Whether a task can take a copy, and there is no reason to prefer another.
    pub fn is_good_host(&self, task: TaskId) -> bool {
        self.can_host(task) && self.health.stutter(task.machine).is_none() && !self.health.flaps(task.machine)
    }

    pub fn can_host(&self, task: TaskId) -> bool {
        let is_cut = self.members.cut_from(task.machine).next().is_some();
        self.outage(task).is_none() && !self.is_draining(task.machine) && !is_cut
    }
}

/// Checks that shards of these variables may be placed now.
///
/// Rule: the planner puts shards on compute tasks if it is shown no parameter task, so it is not asked until one is up.
/// The leader cannot tell a cluster that has no parameter tasks from one in which they are late, however long it waits.
/// So only the user's constraint, or the operator's setting, lifts this.
pub fn await_parameter_tasks<'a>(
    cx: &Context,
    variables: impl IntoIterator<Item = &'a Variable>,
) -> Result<(), Wait> {
    let Some(variable) = variables.into_iter().find(|variable| !is_pinned(variable)) else { return Ok(()) };
    let is_parameter = |task: &&Task| task.spec.kind == TaskKind::Parameter;
    let usable = cx.staying_cluster().tasks;
    if let Some(only_spares) = usable.iter().filter(is_parameter).map(|task| task.spare).min() {
        // Ordinary machines may be about to join, and the spares should stay in reserve if so.
        return if only_spares && cx.quiet() < SETTLING { Err(Wait::Busy) } else { Ok(()) };
    }
    let why = match cx.whole_cluster().tasks.iter().find(is_parameter) {
        Some(task) => format!("{} cannot be used, nor any other parameter task", task.spec.name),
        None if cx.settings.has_parameter_tasks => format!(
            "no parameter task has joined to hold '{}'. Start an agent with --parameter-tasks, or the masters with \
             --no-parameter-tasks",
            variable.name
        ),
        None if cx.quiet() < SETTLING => return Err(Wait::Busy),
        None => return Ok(()),
    };
    Err(Wait::Trouble(cx.now, why))
}

/// Whether the user has said where a variable goes, so that it waits for no parameter task.
pub fn is_pinned(Variable { constraint, .. }: &Variable) -> bool {
    !constraint.tasks.is_empty() || constraint.kind == Some(TaskKind::Compute) || constraint.near.is_some()
}
