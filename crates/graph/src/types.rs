use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Tensor};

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

impl Dim {
    /// The length, if it is the same in every step.
    pub fn known(self) -> Option<usize> {
        if let Self::Known(length) = self { Some(length) } else { None }
    }
}

impl TensorType {
    /// The type of tensors of exactly this shape.
    pub fn fixed(dtype: DType, shape: &[usize]) -> Self {
        Self { dtype, dims: shape.iter().map(|&length| Dim::Known(length)).collect() }
    }

    /// The type of one tensor.
    pub fn of(tensor: &Tensor) -> Self {
        Self::fixed(tensor.dtype(), tensor.shape())
    }

    /// Whether the tensor has this type, with any length for an axis that varies.
    pub fn admits(&self, tensor: &Tensor) -> bool {
        self.admits_layout(tensor.dtype(), tensor.shape())
    }

    pub(crate) fn admits_layout(&self, dtype: DType, shape: &[usize]) -> bool {
        self.dtype == dtype
            && self.dims.len() == shape.len()
            && self
                .dims
                .iter()
                .zip(shape)
                .all(|(dim, &length)| dim.known().is_none_or(|known| known == length))
    }

    /// Whether some tensor could have both types.
    pub fn may_equal(&self, other: &Self) -> bool {
        let agree = |(a, b): (&Dim, &Dim)| a.known().zip(b.known()).is_none_or(|(a, b)| a == b);
        self.dtype == other.dtype
            && self.dims.len() == other.dims.len()
            && self.dims.iter().zip(&other.dims).all(agree)
    }

    /// The same, but with nothing said about the lengths that vary.
    pub(crate) fn freed(&self) -> Self {
        Self {
            dtype: self.dtype,
            dims: self.dims.iter().map(|dim| dim.known().map_or(Dim::Unknown, Dim::Known)).collect(),
        }
    }

    /// Names each new length after `value`, whose type this is.
    pub(crate) fn name_unknown_dims(&mut self, value: Value) {
        for (axis, dim) in self.dims.iter_mut().enumerate().filter(|(_, dim)| **dim == Dim::Unknown) {
            *dim = Dim::Of(value, axis as u8);
        }
    }
}

/// As in `float32[?, 26]`.
impl std::fmt::Display for TensorType {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let dims: Vec<String> =
            self.dims.iter().map(|dim| dim.known().map_or("?".into(), |length| length.to_string())).collect();
        write!(f, "{}[{}]", self.dtype, dims.join(", "))
    }
}
