//! Matrix products.
//!
//! Each element of a product is one chain of fused multiply-adds, from zero, in order of the summed axis.
//! Vectors only ever hold different elements' chains, so the bits cannot depend on the instruction set, the
//! tiling, the other rows or which operands are stored transposed.

mod arrange;
mod lanes;
mod tiles;

use self::arrange::Tiled;
use self::tiles::Matrix;
use super::checks::check_same_type;
use super::walk::{Walk, broadcast};
use crate::{DType, Result, Tensor, ensure};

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

/// The product of two matrices, made a few rows at a time. The bits are those of [`matmul`].
pub struct Product<'a> {
    left: Factor<'a>,
    right: Factor<'a>,
}

impl<'a> Product<'a> {
    /// `None` unless both are matrices of one type of number, with elements, that can be multiplied.
    pub fn new(a: &'a Tensor, transpose_a: bool, b: &'a Tensor, transpose_b: bool) -> Option<Self> {
        let (left, right) = (Factor::new(a, transpose_a, false), Factor::new(b, transpose_b, true));
        let are_matrices = [a, b].iter().all(|x| x.shape().len() == 2 && !x.is_empty());
        let fit =
            check_factors((a.dtype(), 2), (b.dtype(), 2)).is_ok() && left.shape()[1] == right.shape()[0];
        (are_matrices && fit).then_some(Self { left, right })
    }

    /// Its type, and its rows and columns.
    pub fn shape(&self) -> (DType, [usize; 2]) {
        (self.left.tensor.dtype(), [self.left.shape()[0], self.right.shape()[1]])
    }

    /// Writes some of its rows.
    pub fn rows(&self, rows: std::ops::Range<usize>, output: &mut [u8]) -> Result<()> {
        for_type!(numbers, self.left.tensor.dtype(), |T| {
            let left = self.left.matrix::<T>(0).some_rows(rows);
            T::tiles().multiply(bytemuck::cast_slice_mut(output), left, self.right.matrix(0))
        })
    }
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
    walk.for_each(output, size, |run, [left_start, right_start]| {
        for (i, product) in run.chunks_exact_mut(size).enumerate() {
            let (a, b) =
                (left.matrix(left_start + i * left_step), right.matrix(right_start + i * right_step));
            if outcome.is_ok() {
                outcome = tiles.multiply(product, a, b);
            }
        }
    });
    outcome
}
