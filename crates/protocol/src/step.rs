//! What travels between workers while a step runs.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_graph::NodeId;
use stepwise_program::{EdgeId, MachineId, ShardRef, TaskId};
use stepwise_tensor::Tensor;

use crate::allowance::Priority;
use crate::client::SessionId;
use crate::{PlanId, StepKey, Ticket, TraceId, VariableId, Version};

/// Starts one attempt at a step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Launch {
    /// The attempt.
    pub key: StepKey,
    /// What to run.
    pub plan: PlanId,
    /// For each of the step's variables, the version left by the last earlier step that writes it.
    pub versions: Vec<Version>,
    /// The shards that that step left out, in order, each with the version of the last step that did write it.
    pub shard_versions: Vec<(ShardRef, Version)>,
    /// The steps just before it in its [succession](crate::succession), the latest first.
    pub predecessors: Vec<Ticket>,
    /// What shards may forget.
    pub watermark: Watermark,
    /// Its workspace's priority.
    pub priority: Priority,
    /// Whose time and memory it takes.
    pub tenant: Tenancy,
    /// The trace to record it in, if any.
    pub trace: Option<TraceId>,
    /// Its session, if it writes nothing. It then need not wait for other sessions' steps of its plan.
    #[serde(default)]
    pub reader: Option<SessionId>,
    /// Whether the values that its writes replace may go to disk, as pinned versions do. That is slow, so it is the last resort.
    /// A leader before protocol 13 cannot ask for it, and so always allows it.
    #[serde(default = "always")]
    pub may_spill: bool,
    /// The [excused](stepwise_program::Repeats::excused) machines that are to be sent nothing of this step, ascending. Their parts
    /// start on their backups at once.
    #[serde(default)]
    pub absent: Box<[MachineId]>,
}

fn always() -> bool {
    true
}

/// What workers know of the user whose step they run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenancy {
    /// The same for all of one user's steps, under any leader.
    pub id: u32,
    /// The most that the step's fetches may take together.
    pub fetch_bytes: u32,
}

impl Default for Tenancy {
    fn default() -> Self {
        Self { id: 0, fetch_bytes: u32::MAX }
    }
}

/// How much of a workspace's past is still needed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// Every ticket up to this one has committed, apart from those that are open.
    pub committed: Ticket,
    /// The tickets of steps that later ones have overtaken.
    pub open: Vec<Ticket>,
    /// Shards keep their state as of each of these tickets, for a save, a read or a seat. A pin must be in every
    /// watermark that passes it, until it is no longer needed.
    pub pins: Vec<Ticket>,
    /// The pins of the checkpoint that is being written. They are like the others, except that they keep only the rows
    /// that have yet to be saved.
    pub saving: Vec<Ticket>,
    /// The ticket as of which the shards had the values that a rollback would bring back. A shard keeps that version
    /// too, for as long as doing so takes little memory.
    pub restore_point: Option<Ticket>,
    /// Further pins, each only for the shards that have any of these rows of this variable.
    pub row_pins: Vec<RowPin>,
}

/// A pin for some rows of one variable.
pub type RowPin = (Ticket, VariableId, Range<usize>);

impl Watermark {
    /// The watermark for the shard that has these rows, with all its pins in `pins`.
    pub fn for_shard(&self, variable: VariableId, held: Range<usize>) -> Cow<'_, Self> {
        let mut own = Cow::Borrowed(self);
        for (ticket, pinned, rows) in &self.row_pins {
            if *pinned == variable && rows.start < held.end && held.start < rows.end {
                own.to_mut().pins.push(*ticket);
            }
        }
        own
    }

    /// Whether the step with this ticket has committed.
    ///
    /// Rule: a write that has been overtaken can still be undone.
    pub fn has_passed(&self, ticket: Ticket) -> bool {
        ticket <= self.committed && !self.open.contains(&ticket)
    }

    /// No step up to this ticket is running.
    pub fn floor(&self) -> Ticket {
        self.open.iter().map(|ticket| Ticket(ticket.0.saturating_sub(1))).fold(self.committed, Ticket::min)
    }
}

/// The tensors of one send.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    /// The attempt that they belong to.
    pub key: StepKey,
    /// The matching receive.
    pub edge: EdgeId,
    /// The send's inputs.
    pub tensors: Vec<Tensor>,
}

/// A step's own fault: one of its operations refused its inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// The operation.
    pub node: NodeId,
    /// What it said.
    pub message: String,
    /// Whether something outside the step was out of reach, so that the same step may succeed later.
    pub is_transient: bool,
    /// If it was refused memory, it may succeed with fewer steps beside it, or on other tasks.
    pub shortage: Option<Shortage>,
}

/// Where a step was refused memory, and beside what.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortage {
    /// The task, which its agent fills in. There is none if the agent itself ran short.
    pub task: Option<TaskId>,
    /// Whether other steps held memory there, or what was left of them did.
    pub is_crowded: bool,
    /// Whether it would have had room but for the old versions that saves and reads keep. The task moves those to disk if it can.
    #[serde(default)]
    pub is_behind_pins: bool,
    /// Whether the values that its writes had replaced took some of the room, and [could go to disk](Launch::may_spill).
    #[serde(default)]
    pub is_behind_writes: bool,
}

impl Failure {
    /// A failure that is the step's own fault.
    pub fn new(node: NodeId, message: impl ToString) -> Self {
        Self { node, message: message.to_string(), is_transient: false, shortage: None }
    }
}
