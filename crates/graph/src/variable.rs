use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Tensor};

use crate::limits::{MAX_ELASTIC_ROWS, MAX_EMPTY_ROWS, MAX_NAME_BYTES, MAX_SHARDS};
use crate::{
    Constraint, Cuts, GraphError, Import, Initializer, Occupancy, Origin, Part, Sharding, TensorType,
};

stepwise_tensor::id! {
    /// A variable's position among those that one graph declares.
    VariableRef(u32)
}

/// What a variable is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Not said. A variable that starts from a checkpoint then takes its source's role. Those made before store format 6 have none.
    #[default]
    Unknown,
    /// The user's own, which the model may need for its answers.
    Weight,
    /// Needed only for training, as an optimizer's state or a dataset's position is.
    State,
    /// State of which nearly every row is [blank](crate::blank), as a table's pending gradient is. If it starts
    /// blank, only the others are stored.
    Sparse,
}

/// A graph's declaration of a named, persistent tensor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variable {
    /// Its name in the workspace.
    pub name: String,
    /// The type of its elements.
    pub dtype: DType,
    /// Its whole shape.
    pub shape: Vec<usize>,
    /// How many ranges of rows it is kept as. A scalar has one.
    pub shards: u32,
    /// Where the engine has divided those shards further, to spread a hot one. A client declares none.
    pub cuts: Cuts,
    /// On how many machines each shard is kept: 1 or 2.
    pub copies: u32,
    /// Its first value.
    pub init: Initializer,
    /// Where its shards may live. `near` names a read of another variable.
    pub constraint: Constraint,
    /// The user's line.
    pub origin: Origin,
    /// What it is for. Like the initializer, this matters only to the graph that creates it.
    #[serde(default)]
    pub role: Role,
    /// What its shards store, if it [grows](Self::grows) or is about to be made from one that does. What a client says here is ignored.
    #[serde(default)]
    pub occupancy: Occupancy,
    /// Whether it has room only for the rows that have been written, and not for all. It can then be far larger than its tasks, but a write may
    /// find no room. Like the initializer, this matters only to the graph that creates it.
    #[serde(default)]
    pub is_elastic: bool,
}

impl Variable {
    /// How its rows are divided. A scalar counts as one row.
    pub fn sharding(&self) -> Sharding {
        Sharding::even(self.shape.first().copied().unwrap_or(1), self.shards).with_cuts(self.cuts.clone())
    }

    /// The type of its whole value.
    pub fn ty(&self) -> TensorType {
        TensorType::fixed(self.dtype, &self.shape)
    }

    /// The shape of one row.
    pub fn row_shape(&self) -> &[usize] {
        self.shape.get(1..).unwrap_or_default()
    }

    /// Whether it stores only the rows that are not blank.
    pub fn is_sparse(&self) -> bool {
        self.role == Role::Sparse
            && self.can_be_sparse()
            && self.import().map_or(&self.init, |it| &it.rest).is_blank()
    }

    /// Whether what it stores depends on what steps write, so that its tasks must report that.
    pub fn grows(&self) -> bool {
        self.is_elastic || self.is_sparse()
    }

    /// Whether it has rows that can be told from blank ones.
    pub(crate) fn can_be_sparse(&self) -> bool {
        matches!(self.dtype, DType::F32 | DType::F64)
            && !self.shape.is_empty()
            && !self.row_shape().contains(&0)
    }

    /// The memory that one copy of a shard takes. Placement, quotas, copies and recoveries all go by this.
    pub fn shard_bytes(&self, shard: u32) -> u64 {
        let (rows, row_bytes) =
            (self.sharding().range(shard), Tensor::bytes_for(self.dtype, self.row_shape()));
        let dense_bytes = (rows.len() as u64).saturating_mul(row_bytes.unwrap_or(usize::MAX) as u64);
        match self.occupancy.is_known() || self.grows() {
            true => self.occupancy.bytes_in(&rows).max(Occupancy::least_bytes(dense_bytes)),
            false => dense_bytes,
        }
    }

    /// Where its first value is to be copied from, if it is not computed.
    pub fn import(&self) -> Option<&Import> {
        if let Initializer::Import(import) = &self.init { Some(import) } else { None }
    }

    /// The parts that the client has uploaded for it, if it is declared with an upload.
    pub fn upload(&self) -> Option<&[Part]> {
        self.import()?.upload()
    }

    /// Whether both can stand for one stored variable. The initializer and the constraint matter only to
    /// whichever creates it, so a job whose first value is drawn afresh at each start can still resume.
    pub fn same_declaration(&self, other: &Self) -> bool {
        (&self.name, self.dtype, &self.shape, self.shards)
            == (&other.name, other.dtype, &other.shape, other.shards)
    }

    /// The error for declaring this when `existing` is what the name already stands for.
    pub fn redeclared(&self, existing: &Self) -> GraphError {
        let hint = match self.ty() == existing.ty() {
            true => format!(
                "; `session.reshard({:?}, {})` changes that, and keeps its value",
                self.name, self.shards
            ),
            false => String::new(),
        };
        self.blame(format!(
            "it is declared here as {} in {} shard(s), but already exists as {} in {} shard(s), from {}{hint}",
            self.ty(),
            self.shards,
            existing.ty(),
            existing.shards,
            existing.origin
        ))
    }

    /// An error that names the variable and its user's line.
    pub fn blame(&self, message: impl ToString) -> GraphError {
        GraphError {
            operation: format!("variable '{}'", self.name),
            origin: self.origin.clone(),
            message: message.to_string(),
        }
    }

    /// Refuses a declaration that makes no sense.
    pub fn check(&self) -> Result<(), GraphError> {
        if self.name.is_empty() || self.name.len() > MAX_NAME_BYTES || self.name.contains(char::is_control) {
            return Err(self.blame(format!("a name is 1 to {MAX_NAME_BYTES} bytes of printable text")));
        }
        Tensor::bytes_for(self.dtype, &self.shape).map_err(|error| self.blame(error))?;
        let rows = self.shape.first().copied().unwrap_or(1);
        if rows > MAX_EMPTY_ROWS && self.row_shape().contains(&0) {
            return Err(self.blame(format!("it can have at most {MAX_EMPTY_ROWS} rows if they are empty")));
        }
        let most = rows.clamp(1, MAX_SHARDS as usize);
        if !(1..=most).contains(&(self.shards as usize)) {
            return Err(self.blame(format!(
                "{} can have 1 to {most} shards, not {}",
                self.ty(),
                self.shards
            )));
        }
        if !Sharding::even(rows, self.shards).allows(&self.cuts) {
            return Err(self.blame("its shards cannot be cut at those rows"));
        }
        if self.is_elastic && (self.shape.is_empty() || self.shape.contains(&0) || rows > MAX_ELASTIC_ROWS) {
            return Err(self.blame(format!("it can have 1 to {MAX_ELASTIC_ROWS} rows, which are not empty")));
        }
        if !(1..=2).contains(&self.copies) {
            return Err(self.blame(format!("it can have 1 or 2 copies, not {}", self.copies)));
        }
        self.init.check(self.dtype, &self.shape).map_err(|error| self.blame(error))
    }
}
