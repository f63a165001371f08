//! Random numbers that are functions of a seed, a position and some keys.
//!
//! Each takes `(lengths…, keys…)`. A key is an integer scalar, such as a counter variable or the replica's
//! index, and changing any key gives unrelated numbers.

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::random::{self, Stream};
use stepwise_tensor::{DType, Result, Tensor, kernels};

use super::Outputs;
use super::operation::{Inputs, Operation, Sizes, one, take_shape, typed};
use crate::TensorType;

fn infer(mut inputs: Inputs<'_>, dtype: DType, shape: &[Option<usize>]) -> Result<Vec<TensorType>> {
    let dims = inputs.take_shape(shape)?;
    while !inputs.types.is_empty() {
        inputs.take_length()?;
    }
    typed(dtype, dims)
}

/// The stream to draw from, and the tensor to fill.
fn prepare(
    mut inputs: &[Tensor],
    seed: u64,
    dtype: DType,
    shape: &[Option<usize>],
) -> Result<(Stream, Tensor)> {
    let shape = take_shape(&mut inputs, shape)?;
    let mut stream = Stream::new(seed);
    for key in inputs {
        stream = stream.keyed(kernels::integer_scalar(key)?);
    }
    Ok((stream, Tensor::scratch(dtype, &shape)?))
}

/// `(lengths…, keys…)`: floats that are uniform in `0..1`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RandomUniform {
    /// Selects the stream.
    pub seed: u64,
    /// The type of the output.
    pub dtype: DType,
    /// The shape of the output.
    pub shape: Vec<Option<usize>>,
}

impl Operation for RandomUniform {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        kernels::check_float(self.dtype)?;
        infer(inputs, self.dtype, &self.shape)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let (stream, mut output) = prepare(inputs, self.seed, self.dtype, &self.shape)?;
        stream.fill_uniform(&mut output, 0, 0.0, 1.0)?;
        one(output)
    }

    fn can_fail(&self) -> bool {
        self.shape.contains(&None)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.output()
    }
}

/// `(lengths…, keys…)`: floats from the standard normal distribution.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RandomNormal {
    /// Selects the stream.
    pub seed: u64,
    /// The type of the output.
    pub dtype: DType,
    /// The shape of the output.
    pub shape: Vec<Option<usize>>,
}

impl Operation for RandomNormal {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        kernels::check_float(self.dtype)?;
        infer(inputs, self.dtype, &self.shape)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let (stream, mut output) = prepare(inputs, self.seed, self.dtype, &self.shape)?;
        stream.fill_normal(&mut output, 0, 0.0, 1.0)?;
        one(output)
    }

    fn can_fail(&self) -> bool {
        self.shape.contains(&None)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        4.0 * sizes.output()
    }
}

/// `(lengths…, keys…)`: integers that are uniform in `low..high`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RandomIntegers {
    /// Selects the stream.
    pub seed: u64,
    /// The type of the output.
    pub dtype: DType,
    /// The shape of the output.
    pub shape: Vec<Option<usize>>,
    /// The least value.
    pub low: i64,
    /// One more than the greatest value.
    pub high: i64,
}

impl Operation for RandomIntegers {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        random::check_range(self.dtype, self.low, self.high)?;
        infer(inputs, self.dtype, &self.shape)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let (stream, mut output) = prepare(inputs, self.seed, self.dtype, &self.shape)?;
        stream.fill_integers(&mut output, 0, self.low, self.high)?;
        one(output)
    }

    fn can_fail(&self) -> bool {
        self.shape.contains(&None)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        2.0 * sizes.output()
    }
}
