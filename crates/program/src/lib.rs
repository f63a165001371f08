//! What the planner makes and workers run: a program for each process, and the names of those processes.
//!
//! Both sides depend on this crate, so that a worker need not compile the planner.

mod backups;
mod deadline;
mod place;
mod placer;
mod plan;
mod posts;
mod precedent;
mod program;
mod takeover;

pub use backups::{Backup, Seat};
pub use deadline::{Admission, Deadline, Departure};
pub use place::{MachineId, Place, TaskId, TaskSpec};
pub use placer::{Cover, Exchange, ExchangeForm, OwnersOn, Placer};
pub use plan::{Homes, MachinePlan, Repeats, Standbys};
pub use precedent::{Choices, Hub, Precedent};
pub use program::{
    Action, BagPart, BagSums, Bags, EdgeId, Instruction, LEAST_REACH, MOST_REACH, OwnerRouting, Pooling,
    Program, Register, Routing, ShardRef, Slot, UploadRead,
};
pub use takeover::Takeover;
