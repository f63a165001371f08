//! A choice between two whole tensors.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, ensure};

use super::Outputs;
use super::backward::{Backward, Gradient};
use super::basic::Select;
use super::operation::{Inputs, Operation, Sizes, exactly, one};
use crate::{Dim, TensorType};

/// `(flag, a, b)`: `a` if the boolean scalar holds, and otherwise `b`. Nothing is copied.
///
/// A worker need not wait for `a` when the flag is false, so a step that does not choose it is not held up by it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Choose {}

fn check(flag: (DType, usize), a: (DType, usize), b: (DType, usize)) -> Result<()> {
    ensure!(flag == (DType::Bool, 0), "the flag must be a boolean scalar");
    ensure!(a == b, "the two choices must have the same type and number of axes");
    Ok(())
}

impl Operation for Choose {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let types @ [_, a, b] = inputs.exactly()?;
        let [flag, first, second] = types.map(|ty| (ty.dtype, ty.dims.len()));
        check(flag, first, second)?;
        let dims = a.dims.iter().zip(&b.dims).map(|(a, b)| if a == b { *a } else { Dim::Unknown });
        Ok(vec![TensorType { dtype: a.dtype, dims: dims.collect() }])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [flag, a, b] = exactly(inputs)?;
        let kind = |x: &Tensor| (x.dtype(), x.shape().len());
        check(kind(flag), kind(a), kind(b))?;
        one(if flag.bytes() == [0] { b } else { a }.clone())
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        0.0
    }

    fn is_rowwise(&self, inputs: &[&TensorType]) -> bool {
        matches!(inputs, [_, a, b] if a.dims == b.dims)
    }

    fn gradient(&self, back: &Backward<'_>, input: usize) -> Gradient {
        Select {}.gradient(back, input)
    }
}
