//! Pure operations: each one's shape rule, kernel call, cost and gradient, side by side.
//!
//! To add one, write a struct of plain attributes, implement `Operation` for it, and name it in the list
//! below. Python builds it from that name and a dict of the attributes. `CONTRIBUTING.md` lists the other places
//! that an operation needs, and its tests.
//!
//! Where a shape is an attribute, each `None` in it is given at run time by an integer scalar input, after
//! the data inputs. So nothing ever waits for a whole tensor only to learn its length.

mod backward;
mod balance;
mod basic;
mod binary;
mod choose;
pub(crate) mod control;
mod data;
mod effort;
mod finite;
mod fused;
mod index;
mod keys;
mod layout;
mod matmul;
mod nn;
mod operation;
mod prepare;
mod ragged;
mod random;
mod reduce;
mod reshape;
mod retrieval;
mod rules;
mod sharded;
mod stage;
mod unary;
mod write_rows;

pub use self::effort::{needs_deadline, run_by_deadline};
use serde::{Deserialize, Serialize};
pub use stepwise_tensor::kernels::{BinaryOp, ReduceOp, UnaryOp};
use stepwise_tensor::{DType, MAX_RANK, Result, Tensor, ensure};

use self::backward::Backward;
pub use self::backward::{Builder, Call};
pub use self::balance::Balance;
pub use self::basic::{Cast, Check, Identity, NoGradient, Select, StopGradient, Widen};
pub use self::binary::Binary;
pub use self::choose::Choose;
pub use self::control::{Body, Cond, Execution, Progress, Rehearsal, Scan, While};
pub use self::data::{
    BatchAddress, Cell, Column, DataFile, Dataset, Files, IdForm, Padding, ReadBatch, Reading, Segment,
    Sequence,
};
pub use self::finite::CheckFinite;
pub use self::fused::{
    Attention, AttentionGradient, Gelu, GeluGradient, LayerNorm, LayerNormGradient, SoftmaxGradient,
    SumOverStack,
};
pub use self::index::{Gather, OneHot, Scatter, TakeAlongAxis};
pub use self::keys::{AdmitKeys, FindKeys, ListAbsent};
pub use self::layout::{Concat, Pad, Slice, Transpose, Unslice};
pub use self::matmul::Matmul;
pub use self::nn::{LogSoftmax, SigmoidCrossEntropy, Softmax};
use self::operation::{Inputs, Operation, Sizes};
pub use self::prepare::{Known, Prepared};
pub use self::ragged::{Repeat, SegmentMax, SegmentSum, Unique};
pub use self::random::{RandomIntegers, RandomNormal, RandomUniform};
pub use self::reduce::{Argmax, Argmin, Argsort, Cumsum, Reduce, TopK};
pub use self::reshape::{Arange, BroadcastTo, ExpandDims, Reshape, Squeeze, SumTo};
pub use self::retrieval::{BestRows, Ids, Search};
pub use self::sharded::{Ending, Formula, InputAxes, ShardedAxis, ShardedOp};
pub use self::stage::{Axis, Pass, Stage};
pub use self::unary::Unary;
pub use self::write_rows::{FileState, Target, WriteOrder, WriteRows};
use crate::{Dim, GraphError, TensorType, Value};

/// The outputs of one operation.
pub type Outputs = smallvec::SmallVec<[Tensor; 1]>;

macro_rules! operations {
    ($($variant:ident = $name:literal,)*) => {
        /// An operation whose outputs depend on its inputs alone.
        #[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Pure {
            /// A fixed tensor.
            Constant(Tensor),
            /// `(x)`: the length of one axis, as an int64 scalar.
            Dim {
                /// Which axis.
                axis: usize,
            },
            $(
                #[doc = concat!("See [`", stringify!($variant), "`].")]
                #[serde(rename = $name)]
                $variant($variant),
            )*
        }

        $(impl From<$variant> for Pure {
            fn from(operation: $variant) -> Self {
                Self::$variant(operation)
            }
        })*

        impl Pure {
            /// The name that users know it by.
            pub fn name(&self) -> &'static str {
                match self {
                    Self::Constant(_) => "constant",
                    Self::Dim { .. } => "dim",
                    $(Self::$variant(operation) => operation.member_name().unwrap_or($name),)*
                }
            }

            #[inline]
            fn with<R>(&self, act: impl FnOnce(&dyn Operation) -> R) -> R {
                match self {
                    Self::Constant(value) => act(&basic::Constant(value)),
                    Self::Dim { axis } => act(&basic::Length { axis: *axis }),
                    $(Self::$variant(operation) => act(operation),)*
                }
            }
        }
    };
}

operations! {
    Cast = "cast",
    Identity = "identity",
    StopGradient = "stop_gradient",
    Check = "check",
    Select = "select",
    Unary = "unary",
    Binary = "binary",
    Matmul = "matmul",
    Reduce = "reduce",
    Argmax = "argmax",
    Argmin = "argmin",
    Argsort = "argsort",
    Cumsum = "cumsum",
    Softmax = "softmax",
    LogSoftmax = "log_softmax",
    SigmoidCrossEntropy = "sigmoid_cross_entropy",
    Reshape = "reshape",
    ExpandDims = "expand_dims",
    Squeeze = "squeeze",
    BroadcastTo = "broadcast_to",
    SumTo = "sum_to",
    Arange = "arange",
    Transpose = "transpose",
    Slice = "slice",
    Unslice = "unslice",
    Concat = "concat",
    Pad = "pad",
    Gather = "gather",
    Scatter = "scatter",
    TakeAlongAxis = "take_along_axis",
    OneHot = "one_hot",
    Unique = "unique",
    SegmentSum = "segment_sum",
    Repeat = "repeat",
    RandomUniform = "random_uniform",
    RandomNormal = "random_normal",
    RandomIntegers = "random_integers",
    Cond = "cond",
    While = "while_loop",
    Scan = "scan",
    ReadBatch = "read_batch",
    TopK = "top_k",
    CheckFinite = "check_finite",
    SegmentMax = "segment_max",
    Rehearsal = "rehearsal",
    NoGradient = "no_gradient",
    FindKeys = "find_keys",
    AdmitKeys = "admit_keys",
    Attention = "attention",
    AttentionGradient = "attention_gradient",
    Gelu = "gelu",
    GeluGradient = "gelu_gradient",
    LayerNorm = "layer_norm",
    LayerNormGradient = "layer_norm_gradient",
    SoftmaxGradient = "softmax_gradient",
    SumOverStack = "sum_over_stack",
    ListAbsent = "list_absent",
    Choose = "choose",
    Widen = "widen",
    Balance = "balance",
    Stage = "stage",
    WriteRows = "write_rows",
    BestRows = "best_rows",
}

impl Pure {
    /// The types of the outputs, or why these inputs can never work.
    pub fn infer(&self, inputs: &[&TensorType]) -> Result<Vec<TensorType>> {
        self.infer_knowing(inputs, &[])
    }

    /// As [`Self::infer`], given also the [`Self::as_length`] of whatever made each input. A shape built from
    /// the lengths of another tensor is then known to match it.
    pub fn infer_knowing(&self, inputs: &[&TensorType], lengths: &[Dim]) -> Result<Vec<TensorType>> {
        let outputs = self.with(|operation| operation.infer(Inputs { types: inputs, lengths }))?;
        ensure!(outputs.iter().all(|ty| ty.dims.len() <= MAX_RANK), "a tensor has at most {MAX_RANK} axes");
        Ok(outputs)
    }

    /// What this operation's output is known to equal, when it is used as a length.
    pub fn as_length(&self, inputs: &[&TensorType]) -> Dim {
        match (self, inputs) {
            (Self::Dim { axis }, [x]) => x.dims.get(*axis).copied().unwrap_or(Dim::Unknown),
            _ => Dim::Unknown,
        }
    }

    /// Computes the outputs. An input that nothing else holds may be overwritten and given back.
    #[inline]
    pub fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        self.with(|operation| operation.eval(inputs))
    }

    /// Seconds on an ordinary task, given the shapes of the inputs and the outputs.
    pub fn cost(&self, inputs: &[impl AsRef<[usize]>], outputs: &[impl AsRef<[usize]>]) -> f64 {
        let inputs: Vec<_> = inputs.iter().map(AsRef::as_ref).collect();
        let outputs: Vec<_> = outputs.iter().map(AsRef::as_ref).collect();
        let sizes = Sizes { inputs: &inputs, outputs: &outputs };
        (operation::CALL_NS + self.with(|operation| operation.cost_ns(sizes))) * 1e-9
    }

    /// Whether it multiplies matrices, which takes far longer than usual if they hold subnormal numbers.
    pub fn is_product(&self) -> bool {
        matches!(
            self,
            Self::Matmul(_) | Self::SumOverStack(_) | Self::Attention(_) | Self::AttentionGradient(_)
        )
    }

    /// Whether some values make it fail. Any operation fails on lengths that turn out not to match.
    pub fn can_fail(&self) -> bool {
        self.with(|operation| operation.can_fail())
    }

    /// Whether row `i` of the output depends only on row `i` of the inputs of the highest rank, and on the
    /// whole of the others. Running it on some of the rows then gives those rows, bit for bit.
    pub fn is_rowwise(&self, inputs: &[&TensorType]) -> bool {
        let rank = inputs.iter().map(|ty| ty.dims.len()).max().unwrap_or(0);
        if rank == 0 {
            return false;
        }
        let rows = || inputs.iter().filter(|ty| ty.dims.len() == rank).map(|ty| ty.dims[0]);
        let stretches_a_row =
            rows().any(|dim| dim == Dim::Known(1)) && rows().any(|dim| dim != Dim::Known(1));
        !stretches_a_row && self.with(|operation| operation.is_rowwise(inputs))
    }

    /// Emits the gradient for one input of a call that passed [`Self::infer`]. `None` means zero.
    pub fn gradient(
        &self,
        builder: &mut dyn Builder,
        call: Call<'_>,
        input: usize,
    ) -> std::result::Result<Option<Value>, GraphError> {
        let flows = |value| DType::is_float(builder.type_of(value).dtype.widened());
        if !flows(call.inputs[input]) || !flows(call.output) {
            return Ok(None);
        }
        if self.is_fused() {
            return Ok(self.fused_gradients(builder, call.inputs, &[(0, call.grad)], &[input])?[0]);
        }
        self.with(|operation| operation.gradient(&Backward::new(builder, call), input))
    }
}
