//! Dataflow graphs: their operations, types and gradients, and the serial interpreter that defines what
//! a graph means.

mod error;
mod graph;
mod op;
pub mod ops;
mod step;
mod types;
mod variable;

pub use error::GraphError;
pub use graph::{Constraint, Graph, Node, NodeId, Origin, TaskKind, Value};
pub use op::{Op, UpdateKind};
pub use ops::Pure;
pub use step::Step;
pub use types::{Dim, TensorType};
pub use variable::{Initializer, Sharding, Variable, VariableRef};
