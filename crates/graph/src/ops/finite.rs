//! The check that keeps NaNs and infinities out of variables.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::prepared::Kernel;
use stepwise_tensor::{DType, Result, Tensor, TensorError, ensure, kernels};

use super::Outputs;
use super::backward::{Backward, Gradient};
use super::basic::check_message;
use super::operation::{Inputs, Operation, Sizes, leading, one};
use crate::TensorType;

/// `(x)` or `(x, enabled)`: `x`, if none of its elements is NaN or infinite. Otherwise the step fails, unless the
/// boolean scalar `enabled` is false.
///
/// It is row-wise, so the check of a sharded gradient runs on each shard's rows and needs no message.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CheckFinite {
    /// What the failure says.
    pub message: Arc<str>,
}

impl CheckFinite {
    /// The kernel for a fused block. It needs no message, since a block that fails is run again unfused.
    pub(super) fn prepared(dtype: DType) -> Kernel {
        Box::new(move |output, inputs| {
            let is_disabled = matches!(inputs, [_, [0]]);
            ensure!(is_disabled || kernels::all_finite(dtype, inputs[0]), "a value is not finite");
            output.copy_from_slice(inputs[0]);
            Ok(())
        })
    }
}

/// Checks the type and rank of each input after the first.
fn check_enabled(inputs: impl Iterator<Item = (DType, usize)>) -> Result<()> {
    for (position, input) in inputs.enumerate() {
        ensure!(position == 0 && input == (DType::Bool, 0), "takes a value, and at most one boolean scalar");
    }
    Ok(())
}

impl Operation for CheckFinite {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        check_message(&self.message)?;
        let ([x], enabled) = inputs.leading()?;
        check_enabled(enabled.types.iter().map(|ty| (ty.dtype, ty.dims.len())))?;
        Ok(vec![x.clone()])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let ([x], enabled) = leading(inputs)?;
        check_enabled(enabled.iter().map(|flag| (flag.dtype(), flag.shape().len())))?;
        let is_enabled = enabled.iter().all(|flag| flag.bytes() != [0]);
        if is_enabled && !kernels::all_finite(x.dtype(), x.bytes()) {
            return Err(TensorError::Invalid(self.message.to_string()));
        }
        one(x.clone())
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        0.05 * sizes.input(0)
    }

    fn can_fail(&self) -> bool {
        true
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        Ok(Some(back.grad))
    }
}
