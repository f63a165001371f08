//! Matrix products.
//!
//! Each element of a product is one chain of fused multiply-adds, from zero, in order of the summed axis. A long
//! axis is first cut into the leaves of a [`Pairwise`] tree, which have a chain each.
//! Vectors only ever hold different elements' chains, so the bits cannot depend on the instruction set, the
//! tiling, the other rows or which operands are stored transposed.

mod arrange;
mod dot;
mod lanes;
mod lines;
mod packed;
mod patches;
mod sums;
mod tile;
mod tiles;

pub(super) use self::arrange::Tiled;
use self::sums::Term;
pub(super) use self::tiles::Matrix;
use super::checks::check_same_type;
use super::walk::{Walk, broadcast};
use super::{Pairwise, sum_to};
use crate::cancel::Counter;
use crate::{DType, Result, Tensor, ensure, mismatch};

/// Refuses the types and ranks of operands that cannot be multiplied.
pub fn check_factors((a, a_rank): (DType, usize), (b, b_rank): (DType, usize)) -> Result<()> {
    check_same_type(a, b)?;
    ensure!(a != DType::Bool, "takes numbers, not bool");
    ensure!(a_rank > 0 && b_rank > 0, "takes vectors and matrices, not scalars");
    Ok(())
}

/// An operand as a stack of matrices.
struct Factor<'a> {
    tensor: &'a Tensor,
    stack: &'a [usize],
    /// The rows and columns of each matrix as it is stored.
    stored: [usize; 2],
    transposed: bool,
}

impl<'a> Factor<'a> {
    /// A vector is one row on the left, and one column on the right.
    fn new(tensor: &'a Tensor, transposed: bool, is_right: bool) -> Self {
        match tensor.shape().split_last_chunk() {
            Some((stack, &stored)) => Self { tensor, stack, stored, transposed },
            None => Self { tensor, stack: &[], stored: [1, tensor.len()], transposed: is_right },
        }
    }

    fn shape(&self) -> [usize; 2] {
        let [rows, columns] = self.stored;
        if self.transposed { [columns, rows] } else { [rows, columns] }
    }

    fn matrix<T: Tiled>(&self, index: usize) -> Matrix<'a, T> {
        let [rows, columns] = self.stored;
        let matrix = Matrix::dense(&self.tensor.values()[index * rows * columns..], rows, columns);
        if self.transposed { matrix.transposed() } else { matrix }
    }
}

/// `numpy.matmul`, after swapping the last two axes of either operand if asked. A vector stays as it is.
pub fn matmul(a: &Tensor, transpose_a: bool, b: &Tensor, transpose_b: bool) -> Result<Tensor> {
    check_factors((a.dtype(), a.shape().len()), (b.dtype(), b.shape().len()))?;
    let (left, right) = (Factor::new(a, transpose_a, false), Factor::new(b, transpose_b, true));
    let ([rows, depth], [right_depth, columns]) = (left.shape(), right.shape());
    ensure!(depth == right_depth, "cannot multiply {:?} by {:?}", a.shape(), b.shape());
    let mut shape = broadcast(left.stack, right.stack)?;
    let stack_rank = shape.len();
    shape.extend(
        (a.shape().len() > 1).then_some(rows).into_iter().chain((b.shape().len() > 1).then_some(columns)),
    );
    if a.is_empty() || b.is_empty() {
        return Tensor::zeros(a.dtype(), &shape);
    }
    let mut output = Tensor::scratch(a.dtype(), &shape)?;
    for_type!(numbers, a.dtype(), |T| {
        multiply_stacks::<T>(output.values_mut(), &shape[..stack_rank], &left, &right)?;
        Ok(output)
    })
}

/// The sum of the products of `pairs`, without ever storing one. Each has the bits that [`matmul`] gives it. They
/// are taken in turn, and `joins` says of each how many of the latest unjoined sums are then added to it.
///
/// `None` unless they are all matrices with elements, whose products have one type and shape and are one leaf deep.
pub fn sum_of_products(
    pairs: &[[Tensor; 2]],
    [transpose_a, transpose_b]: [bool; 2],
    joins: &[u32],
) -> Result<Option<Tensor>> {
    let factors =
        pairs.iter().map(|[a, b]| [Factor::new(a, transpose_a, false), Factor::new(b, transpose_b, true)]);
    let factors: Vec<_> = factors.collect();
    let Some([first_a, first_b]) = factors.first() else { return Ok(None) };
    let (dtype, rows, columns) = (first_a.tensor.dtype(), first_a.shape()[0], first_b.shape()[1]);
    let is_matrix = |x: &Tensor| x.dtype() == dtype && x.shape().len() == 2 && !x.is_empty();
    let fit =
        |[a, b]: &[Factor; 2]| [a.shape(), b.shape()] == [[rows, b.shape()[0]], [a.shape()[1], columns]];
    let is_deep = |[_, b]: &[Factor; 2]| Pairwise::ELEMENTS.split(b.shape()[0]).is_some();
    if !pairs.as_flattened().iter().all(is_matrix) || factors.iter().any(is_deep) || !factors.iter().all(fit)
    {
        return Ok(None);
    }
    let room = sums::room_for(joins.iter().copied()).filter(|_| joins.len() == pairs.len());
    let mut room =
        Tensor::scratch(dtype, &[room.ok_or_else(|| mismatch!("the joins do not make one sum"))?])?;
    let mut output = Tensor::scratch(dtype, &[rows, columns])?;
    for_type!(numbers, dtype, |T| {
        let tiles = T::tiles();
        let terms =
            factors.iter().zip(joins).map(|([a, b], &joins)| Term { a: a.matrix(0), b: b.matrix(0), joins });
        if rows * columns >= patches::LEAST_ELEMENTS && first_b.shape()[0] >= patches::LEAST_DEPTH {
            patches::sum::<T>(output.values_mut(), &Vec::from_iter(terms))?;
            return Ok(Some(output));
        }
        let copies: Vec<_> =
            factors.iter().map(|[_, b]| tiles.densified(b.matrix(0))).collect::<Result<_>>()?;
        let terms = factors.iter().zip(&copies).zip(joins).map(|(([a, b], copy), &joins)| Term {
            a: a.matrix(0),
            b: copy.as_ref().map_or(b.matrix(0), Matrix::of),
            joins,
        });
        tiles.sum(output.values_mut(), &terms.collect::<Vec<_>>(), room.values_mut());
        Ok(Some(output))
    })
}

/// The sum of `aᵀ × b` over two stacks of one shape. It has the bits of [`matmul`] and then a sum, but stores no product.
pub fn sum_over_stack(a: &Tensor, b: &Tensor) -> Result<Tensor> {
    check_factors((a.dtype(), a.shape().len()), (b.dtype(), b.shape().len()))?;
    let (left, right) = (Factor::new(a, true, false), Factor::new(b, false, true));
    let ([depth, rows], [right_depth, columns]) = (left.stored, right.stored);
    let fits = !left.stack.is_empty() && left.stack == right.stack && depth == right_depth;
    ensure!(fits, "cannot multiply the stacks {:?} and {:?}", a.shape(), b.shape());
    if a.is_empty() || b.is_empty() {
        return Tensor::zeros(a.dtype(), &[rows, columns]);
    }
    // Such sums have other trees.
    if Pairwise::ELEMENTS.split(depth).is_some() || [rows, columns] == [1, 1] {
        return sum_to(&matmul(a, true, b, false)?, &[rows, columns]);
    }
    let (mut output, lines) = (Tensor::scratch(a.dtype(), &[rows, columns])?, a.len() / rows);
    for_type!(numbers, a.dtype(), |T| {
        let factors =
            [Matrix::dense(a.values(), lines, rows).transposed(), Matrix::dense(b.values(), lines, columns)];
        T::tiles().multiply_in_pieces(output.values_mut(), factors, depth)?;
        Ok(output)
    })
}

/// [`matmul`], for the bytes of two matrices that are stored in these shapes.
pub(super) fn multiply_matrices(
    dtype: DType,
    output: &mut [u8],
    factors: [&[u8]; 2],
    shapes: [[usize; 2]; 2],
    transposed: [bool; 2],
) -> Result<()> {
    for_type!(numbers, dtype, |T| {
        let matrix = |side: usize| {
            let matrix = Matrix::dense(bytemuck::cast_slice(factors[side]), shapes[side][0], shapes[side][1]);
            if transposed[side] { matrix.transposed() } else { matrix }
        };
        T::tiles().multiply(bytemuck::cast_slice_mut(output), matrix(0), matrix(1))
    })
}

/// Swaps the last two axes of a stack of matrices, none of them empty, a square of vectors at a time.
pub(super) fn transpose_matrices(x: &Tensor, swapped: &[usize]) -> Result<Tensor> {
    let (matrices, mut output) = (Factor::new(x, false, false), Tensor::scratch(x.dtype(), swapped)?);
    for_type!(numbers, x.dtype(), |T| {
        let (tiles, size) = (T::tiles(), matrices.stored[0] * matrices.stored[1]);
        let mut covered = Counter::default();
        for (index, one) in output.values_mut::<T>().chunks_exact_mut(size).enumerate() {
            covered.add(size);
            tiles.write_transposed(one, matrices.matrix(index));
        }
        Ok(output)
    })
}

fn multiply_stacks<T: Tiled>(
    output: &mut [T],
    stack: &[usize],
    left: &Factor<'_>,
    right: &Factor<'_>,
) -> Result<()> {
    let tiles = T::tiles();
    if right.stack.is_empty() && (left.stack.is_empty() || !left.transposed) {
        let rows = left.tensor.len() / left.stored[1];
        let one_tall_matrix = Factor { stack: &[], stored: [rows, left.stored[1]], ..*left };
        return tiles.multiply(output, one_tall_matrix.matrix(0), right.matrix(0));
    }
    let size = left.shape()[0] * right.shape()[1];
    let walk = Walk::broadcasting(stack, [left.stack, right.stack]);
    let ([left_step, right_step], mut outcome) = (walk.steps(), Ok(()));
    let mut covered = Counter::default();
    walk.for_each(output, size, |run, [left_start, right_start]| {
        for (i, product) in run.chunks_exact_mut(size).enumerate() {
            let (a, b) =
                (left.matrix(left_start + i * left_step), right.matrix(right_start + i * right_step));
            covered.add(size * left.shape()[1]);
            if outcome.is_ok() {
                outcome = tiles.multiply(product, a, b);
            }
        }
    });
    outcome
}
