use serde::{Deserialize, Serialize};

use crate::{Graph, Pure, TensorType, VariableRef};

/// What a node does. Only those that touch variables or cross between replicas are spelled out here,
/// because the planner has to lower them. Everything else is [`Pure`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// A function of its inputs alone, run once in each replica.
    Pure(Pure),
    /// A tensor fed by the client.
    Input {
        /// The key that it is fed under.
        name: String,
        /// What a feed must look like.
        ty: TensorType,
    },
    /// The whole variable, as it was before the step.
    Read(VariableRef),
    /// `(ids)`: those rows of the variable, as they were before the step. Ids have any shape and integer
    /// type, and one outside `0..rows` fails the step. But the slot that [`Op::FindKeys`] gives an absent key reads zeroes.
    Lookup(VariableRef),
    /// Changes the variable. It has no outputs and is never replicated. Updates apply in node order.
    Update(VariableRef, UpdateKind),
    /// The replica's index, as an int64 scalar.
    ReplicaIndex {
        /// How many replicas there are.
        replicas: u32,
    },
    /// `(x)`: gives each replica a slice of the first axis, as `numpy.array_split` does.
    Split {
        /// How many replicas there are.
        replicas: u32,
    },
    /// `(x, length)`: gives each replica the next `length` rows of `x`. The length is a replicated int64
    /// scalar, and the lengths add up to the rows of `x`. This undoes a [`Op::Join`] of uneven parts.
    SplitBy,
    /// `(x)`: the replicas' tensors, concatenated along the first axis.
    Join,
    /// `(x)`: the sum of the replicas' tensors, along the binary tree over their indices: 0 with 1, 2 with 3,
    /// then those two sums, and so on. A subtree with no sibling passes up unchanged. Two 16-bit values are
    /// added as float32, and their sum is rounded to the nearest.
    ReplicaSum,
    /// `(ids, values)`, both replicated or neither, to `(distinct ids, sums)`, unreplicated. The ids come
    /// out as ascending int64. A replica's duplicates are summed in order of position, and then the replicas
    /// along the tree of [`Op::ReplicaSum`], skipping those that lack the row.
    SumRows {
        /// The variable whose rows these are.
        variable: VariableRef,
    },
    /// `(keys)`: the slot of each int64 key in a table by key, or [`stepwise_tensor::NO_ROW`] if it has none. The variable has a row
    /// of keys for each bucket, and is read as it was before the step.
    FindKeys(VariableRef),
    /// `(keys, int32 counts)`, both replicated or neither, to `(keys, counts, buckets)`, unreplicated: the distinct keys that
    /// [`Op::FindKeys`] would not find, in order of bucket and then of key; the sum of each one's counts; and their distinct buckets.
    AbsentKeys(VariableRef),
    /// `()` or `(ids, values, flag)` to `(ids, values)`, all unreplicated: the variable's rows that are not [blank](crate::blank), as
    /// they were before the step, with ascending int64 ids. If the boolean scalar `flag` holds, it passes on the given rows instead.
    /// Their ids must come from a [`Op::SumRows`] or another of these, and as for [`crate::ops::Choose`], nothing need wait for them
    /// otherwise.
    ListRows(VariableRef),
}

/// How an update changes a variable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UpdateKind {
    /// `(x)`: becomes `x`, which is a scalar or has the variable's shape.
    Assign,
    /// `(x)`: gains `x`, which is a scalar or has the variable's shape.
    Add,
    /// `(ids, x)`: those rows become `x`, whose shape is the ids' and then a row's. The last duplicate wins.
    ScatterAssign,
    /// `(ids, x)`: those rows gain `x`, duplicates in order of position.
    ScatterAdd,
    /// `()`: becomes the [upload](crate::ImportSource::Upload) that the step declares it with, which has every row.
    /// Each shard reads its own rows from the store, so only a cluster can run this.
    AssignUpload,
    /// `()`: the same for an upload that has only some rows. The others stay as they are.
    ScatterUpload,
}

impl Op {
    /// The variable that it names, if any.
    pub fn variable(&self) -> Option<VariableRef> {
        match self {
            Self::Read(variable)
            | Self::Lookup(variable)
            | Self::FindKeys(variable)
            | Self::AbsentKeys(variable)
            | Self::ListRows(variable)
            | Self::Update(variable, _)
            | Self::SumRows { variable } => Some(*variable),
            _ => None,
        }
    }

    /// The same operation on another variable.
    pub(crate) fn on(&self, variable: VariableRef) -> Self {
        match self {
            Self::Read(_) => Self::Read(variable),
            Self::Lookup(_) => Self::Lookup(variable),
            Self::FindKeys(_) => Self::FindKeys(variable),
            Self::AbsentKeys(_) => Self::AbsentKeys(variable),
            Self::ListRows(_) => Self::ListRows(variable),
            Self::Update(_, kind) => Self::Update(variable, *kind),
            Self::SumRows { .. } => Self::SumRows { variable },
            other => other.clone(),
        }
    }

    /// The name that errors and explanations use.
    pub fn name(&self, graph: &Graph) -> String {
        let on = |verb, variable: &VariableRef| match graph.variables().get(variable.index()) {
            Some(variable) => format!("{verb} '{}'", variable.name),
            None => format!("{verb} an undeclared variable"),
        };
        match self {
            Self::Pure(pure) => pure.name().into(),
            Self::Input { name, .. } => format!("input '{name}'"),
            Self::Read(variable) => on("read of", variable),
            Self::Lookup(variable) => on("gather from", variable),
            Self::Update(variable, UpdateKind::Assign) => on("assign to", variable),
            Self::Update(variable, UpdateKind::Add) => on("add to", variable),
            Self::Update(variable, UpdateKind::ScatterAssign) => on("scatter_assign to", variable),
            Self::Update(variable, UpdateKind::ScatterAdd) => on("scatter_add to", variable),
            Self::Update(variable, UpdateKind::AssignUpload | UpdateKind::ScatterUpload) => {
                on("write to", variable)
            }
            Self::SumRows { variable } => on("sum_rows of", variable),
            Self::FindKeys(variable) => on("find_keys in", variable),
            Self::AbsentKeys(variable) => on("absent_keys of", variable),
            Self::ListRows(variable) => on("list_rows of", variable),
            Self::ReplicaIndex { .. } => "replica_index".into(),
            Self::Split { .. } | Self::SplitBy => "split into replicas".into(),
            Self::Join => "join of replicas".into(),
            Self::ReplicaSum => "sum of replicas".into(),
        }
    }
}
