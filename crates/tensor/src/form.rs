//! A tensor's type and shape, without its elements.

use crate::{DType, Shape, Tensor};

/// What a kernel can be prepared for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Form {
    /// The type of the elements.
    pub dtype: DType,
    /// The length of each axis.
    pub shape: Shape,
}

impl Form {
    /// The form that a tensor has.
    pub fn of(tensor: &Tensor) -> Self {
        Self { dtype: tensor.dtype(), shape: Shape::from_slice(tensor.shape()) }
    }

    /// Whether a tensor has this form.
    #[inline]
    pub fn fits(&self, tensor: &Tensor) -> bool {
        self.dtype == tensor.dtype() && self.shape.iter().eq(tensor.shape())
    }

    /// The number of elements.
    pub fn elements(&self) -> usize {
        self.shape.iter().product()
    }

    /// The bytes that they take.
    pub fn bytes(&self) -> usize {
        self.elements() * self.dtype.size()
    }
}
