use serde::{Deserialize, Serialize};
use stepwise_tensor::DType;

use crate::Value;

/// The length of one axis, as far as it is known before a step runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Dim {
    /// The same in every step and replica.
    Known(usize),
    /// Varies, but always equals this axis of this value, the earliest to have it. So the size of a batch
    /// can be had from its feed, without waiting for anything computed from it.
    Of(Value, u8),
    /// Varies. Shape rules give this for a new length, and the graph then names it with [`Dim::Of`].
    Unknown,
}

/// What is known of a tensor before a step runs. The rank always is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TensorType {
    /// The type of the elements.
    pub dtype: DType,
    /// The length of each axis.
    pub dims: Vec<Dim>,
}
