//! The failures that workspaces are told of.

use stepwise_program::{MachineId, TaskId};

/// What is silent, so that steps may go on without it, though it has not been given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Suspect {
    /// It does not answer the leader's ping.
    Machine(MachineId),
    /// Its agent has found it halted.
    Task(TaskId),
}

impl Suspect {
    pub fn machine(self) -> MachineId {
        match self {
            Self::Machine(machine) | Self::Task(TaskId { machine, .. }) => machine,
        }
    }

    pub fn includes(self, task: TaskId) -> bool {
        self == Self::Task(task) || self == Self::Machine(task.machine)
    }
}

/// Something that went wrong in the cluster.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    MachineLost(MachineId),
    /// A suspect is holding steps up. It may only have stalled, so its chores go on.
    Suspected(Suspect),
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
            Self::MachineLost(machine) => Some(machine),
            Self::Suspected(suspect) => Some(suspect.machine()),
            Self::TaskCrashed(task) | Self::TaskStopped(task) => Some(task.machine),
            Self::LinkBroke(..) | Self::Cut(..) => None,
        }
    }
}
