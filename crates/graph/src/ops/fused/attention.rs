//! Scaled dot-product attention.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, ensure, kernels};

use super::{Defined, Fused, check_floats, define_backward, infer_backward};
use crate::ops::backward::{Backward, Emitted};
use crate::ops::effort::broadcast_elements;
use crate::ops::matmul::MULTIPLY_ADD_NS;
use crate::ops::operation::{Inputs, Operation, Sizes, leading, one, typed};
use crate::ops::rules::{all_same, broadcast, check_stretches, show, unify};
use crate::ops::{BroadcastTo, Matmul, Outputs, Softmax, Transpose};
use crate::{Pure, TensorType, Value};

/// `(value, key, query, factor, mask?)`: `softmax(query × factor @ keyᵀ) @ value`, for stacks that broadcast.
///
/// A mask of booleans says where a query may look, and one that may look nowhere gives zeroes. A mask of floats is added to the scores.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attention {
    /// Whether the heads come after the positions, in the first three inputs and in the output.
    pub is_interleaved: bool,
}

impl Attention {
    /// An operand's stack, positions and features.
    fn split<D: Copy>(&self, dims: &[D]) -> Result<(Vec<D>, D, D)> {
        let (mut stack, least) = (dims.to_vec(), 2 + usize::from(self.is_interleaved));
        ensure!(dims.len() >= least, "takes tensors of at least {least} axes, not {}", dims.len());
        let (positions, features) = (stack.remove(dims.len() - least), stack.remove(dims.len() - 2));
        Ok((stack, positions, features))
    }

    fn kernel<'a>(&self, inputs: &'a [Tensor]) -> Result<kernels::Attention<'a>> {
        let ([value, key, query, factor], mask) = leading(inputs)?;
        ensure!(mask.len() <= 1, "takes at most one mask");
        kernels::Attention::new([value, key, query], factor, mask.first(), self.is_interleaved)
    }

    /// The time of the products and the softmax, for inputs of these shapes, which need not be valid.
    pub(in crate::ops) fn arithmetic_ns(&self, shapes: &[&[usize]]) -> f64 {
        let split = Vec::from_iter(shapes.iter().take(3).filter_map(|shape| self.split(shape).ok()));
        let [value, key, query] = &split[..] else { return 0.0 };
        let of_mask = shapes.get(4).map(|mask| &mask[..mask.len().saturating_sub(2)]);
        let heads = broadcast_elements(split.iter().map(|it| &it.0[..]).chain(of_mask));
        let (queries, keys, features) = (query.1 as f64, key.1 as f64, key.2 as f64 + value.2 as f64);
        heads * (queries * keys * (0.6 + MULTIPLY_ADD_NS * features) + 0.25 * (queries + keys) * features)
    }
}

impl Operation for Attention {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let (numbers @ [value, key, query, factor], rest) = inputs.leading()?;
        check_floats(&numbers)?;
        ensure!(
            factor.dims.is_empty() && rest.types.len() <= 1,
            "takes a scalar factor and at most one mask"
        );
        let (of_value, of_key, of_query) =
            (self.split(&value.dims)?, self.split(&key.dims)?, self.split(&query.dims)?);
        let [values, keys, queries] = [value, key, query].map(|it| show(&it.dims));
        ensure!(
            unify(of_query.2, of_key.2).is_some(),
            "the queries {queries} and the keys {keys} differ in their features"
        );
        ensure!(
            unify(of_key.1, of_value.1).is_some(),
            "the keys {keys} and the values {values} differ in their positions"
        );
        let mut dims = broadcast(&broadcast(&of_value.0, &of_key.0)?, &of_query.0)?;
        if let Some(&mask) = rest.types.first() {
            if mask.dtype != DType::Bool {
                check_floats(&[factor, mask])?;
            }
            let (stack, last) = mask.dims.split_at(mask.dims.len().saturating_sub(2));
            check_stretches(last, &[of_query.1, of_key.1])?;
            dims = broadcast(&dims, stack)?;
        }
        dims.insert(dims.len() - usize::from(self.is_interleaved), of_query.1);
        dims.push(of_value.2);
        typed(factor.dtype, dims)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        one(self.kernel(inputs)?.forward()?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns() + self.arithmetic_ns(sizes.inputs)
    }
}

impl Fused for Attention {
    fn define(&self, back: &Backward<'_>) -> Defined {
        let swapped = |x| {
            if !self.is_interleaved {
                return Ok(x);
            }
            let rank = back.dims(x).len();
            back.emit(Transpose { axes: (0..rank - 3).chain([rank - 2, rank - 3, rank - 1]).collect() }, &[x])
        };
        let (value, key, query) =
            (swapped(back.inputs[0])?, swapped(back.inputs[1])?, swapped(back.inputs[2])?);
        let scaled = back.mul(query, back.inputs[3])?;
        let scores = back.emit(Matmul { transpose_a: false, transpose_b: true }, &[scaled, key])?;
        let softmax = |x| back.emit(Softmax { axis: back.dims(x).len() - 1 }, &[x]);
        let weights = match back.inputs.get(4) {
            None => softmax(scores)?,
            Some(&mask) if back.dtype(mask) == DType::Bool => {
                let forbidden = back.number(kernels::masked_score(back.dtype(value)))?;
                back.select(mask, softmax(back.select(mask, scores, forbidden)?)?, back.number(0.0)?)?
            }
            Some(&bias) => softmax(back.add(scores, bias)?)?,
        };
        Ok(vec![swapped(back.emit(Matmul::default(), &[weights, value])?)?])
    }

    fn backward(&self) -> Option<(Pure, usize)> {
        Some((AttentionGradient(self.clone()).into(), 3))
    }

    fn stretched(&self, back: &Backward<'_>, input: usize, grad: Value) -> Emitted {
        let (x, stack) = (back.inputs[input], |x| self.split(&back.dims(x)).expect("it has been checked").0);
        if input > 2 || all_same(&stack(x), &stack(grad)) {
            return Ok(x);
        }
        let (own_rank, rank, mut inputs) = (back.dims(x).len(), back.dims(grad).len(), vec![x]);
        let length = |from_end| match [1, 2 + usize::from(self.is_interleaved)].contains(&from_end) {
            true => back.length(x, own_rank - from_end, &mut inputs),
            false => back.length(grad, rank - from_end, &mut inputs),
        };
        let shape = (1..=rank).rev().map(length).collect::<std::result::Result<_, _>>()?;
        back.emit(BroadcastTo { shape }, &inputs)
    }
}

/// `(value, key, query, factor, mask?, grad)`: the gradients of the first three inputs of [`Attention`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttentionGradient(pub Attention);

impl AttentionGradient {
    /// It has five products for the two of the forward pass.
    pub(in crate::ops) fn arithmetic_ns(&self, shapes: &[&[usize]]) -> f64 {
        2.5 * self.0.arithmetic_ns(&shapes[..shapes.len().saturating_sub(1)])
    }
}

impl Operation for AttentionGradient {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        infer_backward(&self.0, inputs)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let last = inputs.len().saturating_sub(1);
        Ok(self.0.kernel(&inputs[..last])?.backward(&inputs[last])?.into_iter().collect())
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns() + self.arithmetic_ns(sizes.inputs)
    }
}

impl Fused for AttentionGradient {
    fn define(&self, back: &Backward<'_>) -> Defined {
        define_backward(&self.0, back)
    }
}
