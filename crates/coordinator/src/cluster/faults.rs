//! The failures that workspaces are told of.

use stepwise_program::{MachineId, TaskId};

/// Something that went wrong in the cluster.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    MachineLost(MachineId),
    /// A machine is holding steps up and does not answer. It may only have stalled, so its chores go on.
    Suspected(MachineId),
    /// A task died, perhaps because of a step, and has restarted empty.
    TaskCrashed(TaskId),
    /// A task froze, or was restarted for that.
    TaskStopped(TaskId),
    /// Transfers between these may have been lost.
    LinkBroke(MachineId, MachineId),
    /// None can get through.
    Cut(MachineId, MachineId),
}

impl Fault {
    /// Whether it has put an end to whatever this task was doing.
    pub fn stops(self, task: TaskId) -> bool {
        match self {
            Self::MachineLost(machine) => task.machine == machine,
            Self::TaskCrashed(stopped) | Self::TaskStopped(stopped) => task == stopped,
            Self::Suspected(_) | Self::LinkBroke(..) | Self::Cut(..) => false,
        }
    }

    /// The machine that it happened on, unless it happened between two.
    pub fn machine(self) -> Option<MachineId> {
        match self {
            Self::MachineLost(machine) | Self::Suspected(machine) => Some(machine),
            Self::TaskCrashed(task) | Self::TaskStopped(task) => Some(task.machine),
            Self::LinkBroke(..) | Self::Cut(..) => None,
        }
    }
}
