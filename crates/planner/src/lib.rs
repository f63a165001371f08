//! From a step's graph to one program for each process. Pure functions: no I/O and no clock.

mod cluster;
mod plan;
mod program;

pub use cluster::{Cluster, MachineId, Place, Task, TaskId, TaskSpec};
pub use plan::{Homes, MachinePlan, Placer, Plan};
pub use program::{Action, EdgeId, Instruction, Program, Routing, ShardRef, Slot};
