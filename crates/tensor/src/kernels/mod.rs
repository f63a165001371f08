//! Deterministic kernels. They check their own arguments, and answer bad ones with an error.
//!
//! Three rules give the same bits on every machine, and for a row wherever it sits in a tensor:
//!
//! - The order of a sum is written out, and depends only on the axes summed. Instruction sets change how
//!   many independent results are computed at once, and nothing else.
//! - Functions such as `exp` are built from IEEE arithmetic, here or in the `libm` crate, and never taken
//!   from the system's library.
//! - Arithmetic gives one NaN only. Hardware picks a NaN's sign and payload by the order of the operands,
//!   which compilers feel free to change.
//!
//! A kernel that takes `&mut Tensor` may overwrite it, if nothing else holds it, and return it.

#[macro_use]
mod number;
#[macro_use]
mod loops;

mod attention;
mod binary;
mod checks;
mod elementwise;
mod finite;
mod functions;
mod gelu;
mod halves;
mod index;
mod keys;
mod layer_norm;
mod layout;
mod math;
mod matmul;
mod nn;
mod order;
mod pairwise;
pub mod prepared;
pub mod random;
mod real;
mod reduce;
mod softmax;
mod sort;
mod unary;
mod walk;

pub use attention::{Attention, masked_score};
pub use binary::{BinaryOp, accumulate, binary};
pub use checks::{
    AxisSet, check_axis, check_condition, check_float, check_ids, check_permutation, integer_scalar,
};
pub use elementwise::{cast, select};
pub use finite::all_finite;
pub use gelu::{GeluForm, gelu, gelu_gradient};
pub use index::{
    add_to_segments, arange, gather, one_hot, repeat, scatter, segment_max, segment_sum, take_along_axis,
};
pub use keys::{Admission, Buckets, admit_keys, find_keys, home_of, list_absent};
pub use layer_norm::{NormRules, large_variance, layer_norm, layer_norm_gradient};
pub use layout::{Stride, broadcast_to, concat, pad, slice, transpose, unslice};
pub use matmul::{check_factors, matmul, sum_of_products, sum_over_stack};
pub use nn::{log_softmax, sigmoid_cross_entropy, softmax, softmax_gradient};
pub use number::Number;
pub use order::{argmax, argmin, top_k, unique};
pub use pairwise::Pairwise;
pub use reduce::{ReduceOp, cumsum, reduce, sum_to};
pub use sort::argsort;
pub use unary::{UnaryOp, unary};

pub use crate::isa::{Isa, vectorized};
