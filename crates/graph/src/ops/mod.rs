//! Pure operations: each one's shape rule, kernel call, cost and gradient, side by side.

use serde::{Deserialize, Serialize};
use stepwise_tensor::Tensor;

/// The outputs of one operation.
pub type Outputs = smallvec::SmallVec<[Tensor; 1]>;

/// An operation whose outputs depend on its inputs alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pure {
    /// A fixed tensor.
    Constant(Tensor),
}

impl Pure {
    /// The name that users know it by.
    pub fn name(&self) -> &'static str {
        "constant"
    }

    /// The types of the outputs.
    pub fn infer(&self, _inputs: &[&crate::TensorType]) -> stepwise_tensor::Result<Vec<crate::TensorType>> {
        let Self::Constant(value) = self;
        Ok(vec![crate::TensorType::of(value)])
    }

    /// Computes the outputs. An input that nothing else holds may be overwritten and given back.
    pub fn eval(&self, _inputs: &mut [Tensor]) -> stepwise_tensor::Result<Outputs> {
        let Self::Constant(value) = self;
        Ok([value.clone()].into())
    }
}
