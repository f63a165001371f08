//! Dataflow graphs: their operations, types and gradients, and the serial interpreter that defines what
//! a graph means.

mod autodiff;
pub mod blank;
mod context;
mod error;
mod fed_ids;
mod fit;
mod graph;
mod ids;
mod initializer;
pub mod limits;
mod nesting;
mod occupancy;
mod op;
pub mod ops;
mod outline;
mod prune;
pub mod serial;
mod sharding;
mod slots;
mod step;
mod types;
mod variable;

pub use autodiff::Gradient;
pub use context::{Constraint, Context, Origin, TaskKind};
pub use error::GraphError;
pub use fed_ids::FedIds;
pub use fit::{Fit, Run};
pub use graph::{Graph, Node};
pub use ids::{NodeId, Value};
pub use initializer::Initializer;
pub use initializer::import::{Import, ImportSource, Part};
pub use occupancy::Occupancy;
pub use op::{Op, UpdateKind};
pub use ops::Pure;
pub use outline::{Needs, Outline, Region};
pub use sharding::{Cuts, Sharding};
pub use step::Step;
pub use types::{Dim, TensorType};
pub use variable::{Role, Variable, VariableRef};
