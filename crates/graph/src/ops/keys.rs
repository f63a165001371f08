//! Operations for tables by key. Their kernels say what they do.

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::{self, Admission, Buckets};
use stepwise_tensor::{DType, Result, Tensor, ensure};

use super::Outputs;
use super::operation::{Inputs, Operation, Sizes, exactly, one};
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

/// `(keys, homes, held)` to `(slots)`: a shard's part in [`crate::Op::FindKeys`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FindKeys {}

impl Operation for FindKeys {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        expect(inputs.exactly()?, [(DType::I64, 1), (DType::I64, 1), (DType::I64, 2)])?;
        expect_same_rows(inputs.types)?;
        ensure!(inputs.types[2].dims[1].known() <= Some(64), "a bucket has at most 64 ways");
        Ok(vec![inputs.types[0].clone()])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [keys, homes, held] = exactly(inputs)?;
        one(kernels::find_keys(keys, homes, held)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        3.0 * sizes.input(0)
    }
}

/// `(keys, counts, homes, slots)` to `(keys, counts, homes)`: a shard's part in [`crate::Op::AbsentKeys`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListAbsent {}

impl Operation for ListAbsent {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        expect(inputs.exactly()?, [DType::I64, DType::I32, DType::I64, DType::I64].map(|dtype| (dtype, 1)))?;
        expect_same_rows(inputs.types).map(|()| Self::outputs())
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [keys, counts, homes, slots] = exactly(inputs)?;
        Ok(kernels::list_absent(keys, counts, homes, slots)?.into_iter().collect())
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        15.0 * sizes.input(0)
    }
}

impl ListAbsent {
    pub(crate) fn outputs() -> Vec<TensorType> {
        [DType::I64, DType::I32, DType::I64]
            .map(|dtype| TensorType { dtype, dims: vec![Dim::Unknown] })
            .into()
    }
}

/// `(keys, counts, homes, held, used, sightings, step)` to `(changed buckets, their keys, sightings, slots taken, slots
/// reused, slots evicted, keys refused)`. Buckets have no effect on each other.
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
        expect(inputs, [ids, (DType::I32, 1), ids, (DType::I64, 2), words, words, (DType::I64, 0)])?;
        expect_same_rows(&inputs[..2])?;
        let has_columns = |it: &&TensorType| it.dims.get(1).is_none_or(|width| width.known() > Some(0));
        expect_same_rows(&Vec::from_iter(inputs[2..6].iter().copied().filter(has_columns)))?;
        if used.dims[1].known().is_some_and(|ages| ages > 0) {
            unify_all(&held.dims[1..], &used.dims[1..])?;
        }
        ensure!(self.buckets > 0 && self.halve_every > 0, "its buckets and its period must be positive");
        let (some, keys) = (int64(&[Dim::Unknown]), int64(&[Dim::Unknown, held.dims[1]]));
        let sightings = TensorType { dtype: DType::I32, dims: vec![inputs[2].dims[0], sightings.dims[1]] };
        Ok([some.clone(), keys, sightings].into_iter().chain(std::iter::repeat_n(some, 4)).collect())
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [keys, counts, homes, held, used, sightings, step] = exactly(inputs)?;
        ensure!(step.dtype() == DType::I64, "the step must be int64");
        let Self { buckets, admit_after, evict_idle, halve_every } = *self;
        let (rule, step) =
            (Admission { buckets, admit_after, evict_idle, halve_every }, kernels::integer_scalar(step)?);
        let buckets = Buckets { homes, held, used, sightings };
        Ok(kernels::admit_keys(keys, counts, buckets, step, rule)?.into_iter().collect())
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        30.0 * sizes.input(0)
    }

    fn can_fail(&self) -> bool {
        true
    }
}
