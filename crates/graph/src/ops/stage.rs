//! The user's own code as an operation. Here it is only data: a process beside the task runs it, and nothing else ever loads it.
//!
//! A forward stage that can be differentiated leaves what its gradient needs in that process, and gives a *tape*, which names that.
//! Its backward stage takes the tape, on the same task. So no gradient ever comes from a second run of the code.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, TensorError, ensure};

use super::operation::{Inputs, Operation, Sizes, take_length};
use super::{Outputs, Pure};
use crate::limits::{MAX_CODE_BYTES, MAX_NAME_BYTES};
use crate::{Dim, TensorType};

/// What the planner takes a stage to cost, beside moving its tensors. It cannot know.
const GUESSED_NS: f64 = 1e6;
/// The most text that the names and versions of a stage's packages may take.
const MOST_PACKAGE_BYTES: usize = 16 << 10;

/// `(lengths.., seed, arguments..)` to `(results.., tape)`; or backwards, `(lengths.., tape, gradients..)` to those of the arguments.
///
/// Rule: in one attempt at a step, each replica of a stage runs once, on a task.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stage {
    /// What errors call it.
    pub name: String,
    /// Which way it runs.
    pub pass: Pass,
    /// The type of each result.
    pub results: Vec<(DType, Vec<Axis>)>,
    /// Whether its user says that it gives the same bits on every machine.
    pub is_deterministic: bool,
}

/// The half of a stage that an operation is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Pass {
    /// Calls the code.
    Forward {
        /// Text that only the stage's process understands.
        code: Arc<str>,
        /// Tells the code from any that does something else, whatever file or line it is on.
        digest: String,
        /// The positions of the arguments that have gradients. With none, there is no tape.
        differentiable: Vec<usize>,
        /// For some of those, the only results that depend on them. The others' gradients give them none, and not zeroes.
        only_for: Arc<[(usize, Vec<usize>)]>,
        /// The positions of the arguments that the code keeps from call to call, and is given only when they have changed.
        kept: Arc<[usize]>,
        /// The version of Python and of each package that it needs. With an empty one, any will do.
        packages: Arc<BTreeMap<String, String>>,
    },
    /// Gives a gradient for each of those.
    Backward {
        /// The positions of the results whose gradients it takes. The others' are zero.
        given: Vec<usize>,
    },
}

/// The length of one axis of a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Axis {
    /// Always this.
    Fixed(usize),
    /// The next of the operation's lengths.
    Given,
    /// Whatever the code makes it.
    Free,
}

impl Stage {
    /// How many of its inputs are lengths.
    pub fn lengths(&self) -> usize {
        self.results.iter().flat_map(|(_, axes)| axes).filter(|axis| **axis == Axis::Given).count()
    }

    /// Whether a tape follows its results.
    pub fn gives_tape(&self) -> bool {
        matches!(&self.pass, Pass::Forward { differentiable, .. } if !differentiable.is_empty())
    }

    /// The types that its results must have, given its lengths.
    pub fn expected(&self, mut lengths: &[Tensor]) -> Result<Vec<TensorType>> {
        self.types(|| take_length(&mut lengths).map(Dim::Known))
    }

    fn types(&self, mut given: impl FnMut() -> Result<Dim>) -> Result<Vec<TensorType>> {
        let mut dim = |axis: &Axis| match *axis {
            Axis::Fixed(length) => Ok(Dim::Known(length)),
            Axis::Given => given(),
            Axis::Free => Ok(Dim::Unknown),
        };
        let ty = |(dtype, axes): &(DType, Vec<Axis>)| {
            Ok(TensorType { dtype: *dtype, dims: axes.iter().map(&mut dim).collect::<Result<_>>()? })
        };
        self.results.iter().map(ty).collect()
    }

    /// The size of its code.
    pub(super) fn bytes(&self) -> u64 {
        if let Pass::Forward { code, .. } = &self.pass { code.len() as u64 } else { 0 }
    }

    /// The same with only the digest of its code, which has the user's lines in it.
    pub fn without_code(&self) -> Self {
        let mut bare = self.clone();
        if let Pass::Forward { code, packages, .. } = &mut bare.pass {
            (*code, *packages) = Default::default();
        }
        bare
    }
}

impl Operation for Stage {
    fn infer(&self, mut inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let mut types = self.types(|| inputs.take_length())?;
        let ([seed_or_tape], arguments) = inputs.leading()?;
        let scalar = TensorType::fixed(DType::I64, &[]);
        ensure!(*seed_or_tape == scalar, "a seed or a tape is an int64 scalar");
        ensure!(self.name.len() <= MAX_NAME_BYTES, "a name has at most {MAX_NAME_BYTES} bytes");
        match &self.pass {
            Pass::Forward { code, digest, differentiable, kept, packages, .. } => {
                ensure!(
                    code.len() <= MAX_CODE_BYTES && digest.len() <= MAX_NAME_BYTES,
                    "its code and all that this refers to take {} bytes, and at most {MAX_CODE_BYTES} may: pass large arrays as variables",
                    code.len()
                );
                let is_float = |&at: &usize| arguments.types.get(at).is_some_and(|ty| ty.dtype.is_float());
                let is_ascending = differentiable.is_sorted_by(|a, b| a < b);
                ensure!(is_ascending && differentiable.iter().all(is_float), "only floats have gradients");
                let is_argument = |&at: &usize| at < arguments.types.len();
                ensure!(
                    kept.is_sorted_by(|a, b| a < b) && kept.iter().all(is_argument),
                    "it keeps only arguments"
                );
                let named_bytes = packages.iter().map(|(name, version)| name.len() + version.len() + 1);
                ensure!(named_bytes.sum::<usize>() <= MOST_PACKAGE_BYTES, "it needs too many packages");
            }
            Pass::Backward { given } => {
                ensure!(given.len() == arguments.types.len(), "it takes {} gradients", given.len());
            }
        }
        types.extend(self.gives_tape().then_some(scalar));
        Ok(types)
    }

    fn eval(&self, _: &mut [Tensor]) -> Result<Outputs> {
        Err(TensorError::Invalid("your own code cannot run here; call it outside any branch or loop".into()))
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        GUESSED_NS + 4.0 * sizes.traffic_ns()
    }

    fn can_fail(&self) -> bool {
        true
    }
}

impl Pure {
    /// Whether it gives the same bits wherever it runs, so that a plan may have it run in several places.
    pub fn is_repeatable(&self) -> bool {
        // Another machine may lack the files or the interpreter, or have other bytes in them.
        !matches!(self, Self::ReadBatch(_) | Self::Stage(_) | Self::WriteRows(_))
    }
}
