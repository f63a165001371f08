//! Operations for tables by key. [`kernels::find_keys`] and [`kernels::admit_keys`] say what they do.

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::{self, Admission, Buckets};
use stepwise_tensor::{DType, Result, Tensor, ensure};

use super::Outputs;
use super::operation::{Inputs, Operation, Sizes, exactly};
use super::rules::unify_all;
use crate::{Dim, TensorType};

fn int64(dims: &[Dim]) -> TensorType {
    TensorType { dtype: DType::I64, dims: dims.into() }
}

/// Checks that each input has this type and number of axes.
fn expect<const N: usize>(inputs: [&TensorType; N], wanted: [(DType, usize); N]) -> Result<()> {
    for (input, (dtype, rank)) in inputs.into_iter().zip(wanted) {
        ensure!(
            (input.dtype, input.dims.len()) == (dtype, rank),
            "it needs {dtype} with {rank} axes, not {input}"
        );
    }
    Ok(())
}

/// Checks that the inputs, which have an axis, may all have as many rows.
fn expect_same_rows(inputs: &[&TensorType]) -> Result<()> {
    let first = inputs[0].dims[..1].to_vec();
    inputs.iter().try_fold(first, |rows, input| unify_all(&rows, &input.dims[..1])).map(drop)
}

/// `(keys, homes, held)` to `(slots, positions, absent keys)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FindKeys {}

impl Operation for FindKeys {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        expect(inputs.exactly()?, [(DType::I64, 1), (DType::I64, 1), (DType::I64, 2)])?;
        expect_same_rows(inputs.types)?;
        Ok(vec![int64(&[Dim::Unknown]); 3])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [keys, homes, held] = exactly(inputs)?;
        Ok(kernels::find_keys(keys, homes, held)?.into_iter().collect())
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        10.0 * sizes.input(0)
    }
}

/// `(keys, rows, homes, held, used, sightings, step)` to `(changed buckets, their keys, sightings, slots taken, slots
/// reused, counts)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AdmitKeys {
    /// How many buckets the table has.
    pub buckets: i64,
    /// The sightings after which a key is admitted.
    pub admit_after: u32,
    /// A key that has been idle for more steps than this gives way to a new one.
    pub evict_idle: u32,
    /// The steps between two halvings of the counters.
    pub halve_every: i64,
}

impl Operation for AdmitKeys {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let inputs @ [_, _, _, held, used, sightings, _] = inputs.exactly()?;
        let (ids, words) = ((DType::I64, 1), (DType::I32, 2));
        expect(inputs, [ids, ids, ids, (DType::I64, 2), words, words, (DType::I64, 0)])?;
        expect_same_rows(&inputs[..2])?;
        expect_same_rows(&inputs[2..6])?;
        if used.dims[1].known().is_some_and(|ages| ages > 0) {
            unify_all(&held.dims[1..], &used.dims[1..])?;
        }
        ensure!(self.buckets > 0 && self.halve_every > 0, "its buckets and its period must be positive");
        let (some, keys) = (int64(&[Dim::Unknown]), int64(&[Dim::Unknown, held.dims[1]]));
        Ok(vec![some.clone(), keys, sightings.clone(), some.clone(), some, int64(&[Dim::Known(3)])])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [keys, rows, homes, held, used, sightings, step] = exactly(inputs)?;
        ensure!(step.dtype() == DType::I64, "the step must be int64");
        let Self { buckets, admit_after, evict_idle, halve_every } = *self;
        let (rule, step) =
            (Admission { buckets, admit_after, evict_idle, halve_every }, kernels::integer_scalar(step)?);
        let buckets = Buckets { homes, held, used, sightings };
        Ok(kernels::admit_keys(keys, rows, buckets, step, rule)?.into_iter().collect())
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        60.0 * sizes.input(0)
    }

    fn can_fail(&self) -> bool {
        true
    }
}
