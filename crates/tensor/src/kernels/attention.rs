//! Scaled dot-product attention and its gradient, a head at a time.
//!
//! A head's scores never leave the cache, and the gradient works them out again. The products and the softmax are the ordinary ones,
//! so the bits are those of the definition in `graph/src/ops/fused`.

use std::sync::{Mutex, PoisonError};

use super::checks::check_same_type;
use super::matmul::{Matrix, Tiled};
use super::real::Real;
use super::reduce::LANES;
use super::softmax::{LINES, softmax_gradient_lines, softmax_lines};
use super::walk::{broadcast, check_stretches, strides};
use super::{Pairwise, broadcast_to, check_float, sum_to};
use crate::cancel::{self, Counter};
use crate::idle_cores::Borrowed;
use crate::isa::vectorized;
use crate::{DType, Result, Shape, Tensor, copy_row, ensure, prefetch};

/// What the softmax of one score costs, in multiply-adds.
const SOFTMAX_COST: usize = 64;
/// Larger heads stay on the task's own thread, since the memory of the others is not counted.
const MOST_SHARED_ELEMENTS: usize = 512 << 10;

/// One call, with its shapes checked.
pub struct Attention<'a> {
    /// The values, the keys and the queries.
    operands: [&'a Tensor; 3],
    layouts: [Heads; 3],
    factor: &'a Tensor,
    /// It has at least two axes, and a column for each key.
    mask: Option<Tensor>,
    /// The axes that tell the heads apart, once all the inputs are broadcast.
    stack: Shape,
    is_interleaved: bool,
}

/// Where each head's matrix lies in a tensor.
struct Heads {
    stack: Shape,
    strides: Shape,
    rows: usize,
    row_stride: usize,
    columns: usize,
}

impl Heads {
    fn new(shape: &[usize], is_interleaved: bool) -> Result<Self> {
        let least = 2 + usize::from(is_interleaved);
        ensure!(shape.len() >= least, "takes tensors of at least {least} axes, not of shape {shape:?}");
        let (mut stack, mut strides) = (Shape::from_slice(shape), strides(shape, shape.len()));
        let (rows, row_stride) = (stack.remove(shape.len() - least), strides.remove(shape.len() - least));
        strides.pop();
        Ok(Self { columns: stack.pop().expect("it had two axes"), stack, strides, rows, row_stride })
    }

    /// Where one of the heads of a stack begins, to which this one's broadcasts.
    fn start(&self, mut head: usize, stack: &[usize]) -> usize {
        let mut start = 0;
        for (length, stride) in stack.iter().rev().zip(self.strides.iter().rev()) {
            start += head % length * stride;
            head /= length;
        }
        start
    }
}

/// One head's matrices, each dense.
struct Room {
    /// As [`Attention::operands`]. The queries are scaled.
    operands: [Tensor; 3],
    /// The rows of these two are padded to whole vectors.
    keys_transposed: Tensor,
    weights: Tensor,
}

impl<'a> Attention<'a> {
    /// Takes the values, keys and queries, of shape `(..., positions, features)`, or `(..., positions, heads, features)` if they are
    /// interleaved. A mask of booleans says where a query may look, and one of floats is added to the scores.
    pub fn new(
        operands: [&'a Tensor; 3],
        factor: &'a Tensor,
        mask: Option<&Tensor>,
        is_interleaved: bool,
    ) -> Result<Self> {
        check_float(factor.dtype())?;
        ensure!(factor.shape().is_empty(), "takes a scalar factor");
        let numbers = operands.into_iter().chain(mask.filter(|mask| mask.dtype() != DType::Bool));
        numbers.into_iter().try_for_each(|it| check_same_type(it.dtype(), factor.dtype()))?;
        let [value, key, query] = operands.map(|it| Heads::new(it.shape(), is_interleaved));
        let (value, key, query) = (value?, key?, query?);
        ensure!(
            query.columns == key.columns,
            "queries have {} features, and keys {}",
            query.columns,
            key.columns
        );
        ensure!(key.rows == value.rows, "there are {} keys and {} values", key.rows, value.rows);
        let mut stack = broadcast(&broadcast(&value.stack, &key.stack)?, &query.stack)?;
        let mask = mask.map(|mask| {
            let mut shape = broadcast(mask.shape(), &[1, 1])?;
            let (own, last) = shape.split_last_chunk_mut::<2>().expect("it has two axes");
            check_stretches(last, &[query.rows, key.rows])?;
            (stack, last[1]) = (broadcast(&stack, own)?, key.rows);
            broadcast_to(mask, &shape)
        });
        Ok(Self {
            operands,
            factor,
            mask: mask.transpose()?,
            stack,
            layouts: [value, key, query],
            is_interleaved,
        })
    }

    /// The shape of a tensor with such a matrix for every head.
    fn shape_for(&self, rows: usize, columns: usize) -> Shape {
        let mut shape = self.stack.clone();
        shape.insert(shape.len() - usize::from(self.is_interleaved), rows);
        shape.push(columns);
        shape
    }

    /// The weighted sum of the values for each query.
    pub fn forward(&self) -> Result<Tensor> {
        let ([value, _, query], dtype) = (&self.layouts, self.factor.dtype());
        let shape = self.shape_for(query.rows, value.columns);
        if shape.contains(&0) || value.rows == 0 {
            return Tensor::zeros(dtype, &shape);
        }
        let (mut output, layout) =
            (Tensor::scratch(dtype, &shape)?, Heads::new(&shape, self.is_interleaved)?);
        for_type!(floats, dtype, |T| {
            let output = Mutex::new(output.values_mut());
            self.share_heads(|heads| {
                let (mut room, mut one) =
                    (self.room()?, Tensor::scratch(dtype, &[query.rows, value.columns])?);
                for head in heads {
                    self.weigh::<T>(head, &mut room)?;
                    let weights = Matrix::of(&room.weights).some_columns(0..value.rows);
                    T::tiles().multiply(one.values_mut(), weights, Matrix::of(&room.operands[0]))?;
                    self.put::<T>(&output, &layout, head, one.values());
                }
                Ok(())
            })
        })?;
        Ok(output)
    }

    /// Calls `work` on one thread or several, with the heads that each is to take.
    fn share_heads(&self, work: impl Fn(&mut dyn Iterator<Item = usize>) -> Result<()> + Sync) -> Result<()> {
        let ([value, key, query], heads) = (&self.layouts, self.stack.iter().product());
        let features = key.columns + value.columns;
        let is_small = (query.rows + features).saturating_mul(key.rows + features) <= MOST_SHARED_ELEMENTS;
        let each = if is_small { query.rows * key.rows * (features + SOFTMAX_COST) } else { 0 };
        Borrowed::for_effort(each.saturating_mul(heads)).share(0..heads, work)
    }

    /// The gradients of the values, the keys and the queries.
    pub fn backward(&self, grad: &Tensor) -> Result<[Tensor; 3]> {
        let ([value, _, query], dtype) = (&self.layouts, self.factor.dtype());
        check_same_type(dtype, grad.dtype())?;
        let shape = self.shape_for(query.rows, value.columns);
        ensure!(grad.shape() == &shape[..], "shapes {shape:?} and {:?} differ", grad.shape());
        if grad.is_empty() || value.rows == 0 {
            return all(self.operands.map(|it| Tensor::zeros(dtype, it.shape())));
        }
        let mut whole = all(self
            .layouts
            .each_ref()
            .map(|it| Tensor::scratch(dtype, &self.shape_for(it.rows, it.columns))))?;
        for_type!(floats, dtype, |T| {
            let outputs = whole.each_mut().map(|it| Mutex::new(it.values_mut()));
            self.share_heads(|heads| self.pass_back::<T>(heads, grad, &outputs))
        })?;
        all([0, 1, 2].map(|at| sum_to(&whole[at], self.operands[at].shape())))
    }

    fn pass_back<T: Real + Tiled>(
        &self,
        heads: &mut dyn Iterator<Item = usize>,
        grad: &Tensor,
        outputs: &[Mutex<&mut [T]>; 3],
    ) -> Result<()> {
        let ([value, key, query], tiles, mut room) = (&self.layouts, T::tiles(), self.room()?);
        let (keys, width) = (key.rows, room.weights.shape()[1]);
        let layouts = all(self
            .layouts
            .each_ref()
            .map(|it| Heads::new(&self.shape_for(it.rows, it.columns), self.is_interleaved)))?;
        let layout = Heads::new(grad.shape(), self.is_interleaved)?;
        let shapes = [[query.rows, value.columns], [query.rows, width], [LINES.min(query.rows), width]];
        let [mut of_output, mut of_weights, mut spare] =
            all(shapes.map(|it| Tensor::scratch(T::DTYPE, &it)))?;
        let mut values_transposed = Tensor::zeros(T::DTYPE, &[value.columns, width])?;
        let mut results = all(room.operands.each_ref().map(|it| Tensor::scratch(T::DTYPE, it.shape())))?;
        for head in heads {
            self.weigh::<T>(head, &mut room)?;
            self.take::<T>(of_output.values_mut(), &layout, head, grad.values());
            let (weights, of_output) =
                (Matrix::of(&room.weights).some_columns(0..keys), Matrix::of(&of_output));
            tiles.multiply(results[0].values_mut(), weights.transposed(), of_output)?;
            tiles.write_transposed(values_transposed.values_mut(), Matrix::of(&room.operands[0]));
            tiles.multiply(of_weights.values_mut(), of_output, Matrix::of(&values_transposed))?;
            self.hide(head, &mut of_weights, T::ZERO, T::ZERO);
            softmax_gradient_lines::<T>(
                of_weights.values_mut(),
                room.weights.values(),
                width,
                spare.values_mut(),
            )?;
            self.hide(head, &mut of_weights, T::ZERO, T::ZERO);
            if key.columns > 0 {
                let of_scores = Matrix::of(&of_weights).some_columns(0..keys);
                tiles.multiply(
                    results[1].values_mut(),
                    of_scores.transposed(),
                    Matrix::of(&room.operands[2]),
                )?;
                tiles.multiply(results[2].values_mut(), of_scores, Matrix::of(&room.operands[1]))?;
                self.scale::<T>(results[2].values_mut());
            }
            for ((output, layout), result) in outputs.iter().zip(&layouts).zip(&results) {
                self.put::<T>(output, layout, head, result.values());
            }
        }
        Ok(())
    }

    fn room(&self) -> Result<Room> {
        let ([_, key, query], dtype) = (&self.layouts, self.factor.dtype());
        // Padding would move the cuts in the tree of a longer sum.
        let width = if Pairwise::ELEMENTS.split(key.rows).is_some() {
            key.rows
        } else {
            key.rows.next_multiple_of(LANES)
        };
        Ok(Room {
            operands: all(self.layouts.each_ref().map(|it| Tensor::scratch(dtype, &[it.rows, it.columns])))?,
            keys_transposed: Tensor::zeros(dtype, &[key.columns, width])?,
            weights: Tensor::scratch(dtype, &[query.rows, width])?,
        })
    }

    /// Fills the room for one head.
    fn weigh<T: Real + Tiled>(&self, head: usize, room: &mut Room) -> Result<()> {
        cancel::check();
        for ((dense, layout), operand) in room.operands.iter_mut().zip(&self.layouts).zip(self.operands) {
            self.take::<T>(dense.values_mut(), layout, head, operand.values());
        }
        let Room { operands: [_, keys, queries], keys_transposed, weights } = room;
        let (tiles, width) = (T::tiles(), weights.shape()[1]);
        if keys.is_empty() {
            weights.values_mut().fill(T::ZERO);
        } else {
            self.scale::<T>(queries.values_mut());
            tiles.write_transposed(keys_transposed.values_mut(), Matrix::of(keys));
            tiles.multiply(weights.values_mut(), Matrix::of(queries), Matrix::of(keys_transposed))?;
        }
        self.with_mask(head, weights, |score: T, bias: T| score + bias);
        self.hide(head, weights, T::narrow(masked_score(T::DTYPE)), T::LEAST);
        softmax_lines::<T>(weights.values_mut(), width)?;
        self.with_mask(head, weights, |weight: T, may_look: u8| if may_look != 0 { weight } else { T::ZERO });
        Ok(())
    }

    /// Overwrites the places that a mask of booleans forbids, and the padding.
    fn hide<T: Real>(&self, head: usize, scores: &mut Tensor, forbidden: T, padding: T) {
        self.with_mask(
            head,
            scores,
            move |score: T, may_look: u8| if may_look != 0 { score } else { forbidden },
        );
        let (keys, width) = (self.layouts[1].rows, scores.shape()[1]);
        if keys < width {
            scores.values_mut().chunks_exact_mut(width).for_each(|row| row[keys..].fill(padding));
        }
    }

    /// Changes each score by its element of the mask, if there is a mask of that type.
    #[inline(always)]
    fn with_mask<T: Real, M: crate::Element>(
        &self,
        head: usize,
        scores: &mut Tensor,
        change: impl Fn(T, M) -> T,
    ) {
        let Some(mask) = self.mask.as_ref().filter(|mask| mask.dtype() == M::DTYPE) else { return };
        let (layout, width) = (Heads::new(mask.shape(), false).expect("it has two axes"), scores.shape()[1]);
        let (mask, mut covered) =
            (&mask.values::<M>()[layout.start(head, &self.stack)..], Counter::default());
        vectorized(
            #[inline(always)]
            move || {
                for (row, scores) in scores.values_mut::<T>().chunks_exact_mut(width).enumerate() {
                    covered.add(width);
                    for (score, &mask) in
                        scores.iter_mut().zip(&mask[row * layout.row_stride..][..layout.columns])
                    {
                        *score = change(*score, mask);
                    }
                }
            },
        );
    }

    fn scale<T: Real>(&self, x: &mut [T]) {
        let factor = self.factor.values::<T>()[0];
        super::loops::each(bytemuck::cast_slice_mut(x), None, move |x: T| x * factor);
    }

    /// Copies one head's matrix out of a tensor, and starts fetching the next one's.
    fn take<T: Real>(&self, dense: &mut [T], layout: &Heads, head: usize, whole: &[T]) {
        let [start, next] = [head, head + 1].map(|head| layout.start(head, &self.stack));
        for (row, dense) in dense.chunks_exact_mut(layout.columns.max(1)).enumerate() {
            prefetch(bytemuck::cast_slice(&whole[next + row * layout.row_stride..][..layout.columns]));
            copy_row(dense, &whole[start + row * layout.row_stride..][..layout.columns]);
        }
    }

    /// Copies one head's matrix into a tensor.
    fn put<T: Real>(&self, whole: &Mutex<&mut [T]>, layout: &Heads, head: usize, dense: &[T]) {
        let whole = &mut **whole.lock().unwrap_or_else(PoisonError::into_inner);
        let start = layout.start(head, &self.stack);
        for (row, dense) in dense.chunks_exact(layout.columns.max(1)).enumerate() {
            copy_row(&mut whole[start + row * layout.row_stride..][..layout.columns], dense);
        }
    }
}

/// The score of a place that is forbidden. With minus infinity, a query that may look nowhere would give NaN.
pub fn masked_score(dtype: DType) -> f64 {
    if dtype == DType::F32 { f32::MIN.into() } else { f64::MIN }
}

fn all<T>([a, b, c]: [Result<T>; 3]) -> Result<[T; 3]> {
    Ok([a?, b?, c?])
}
