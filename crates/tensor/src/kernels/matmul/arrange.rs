//! Picks the tiles for this processor, and the way round in which to compute a product.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{__m256, __m256d, __m512, __m512d};

use super::lanes::{Lanes, Portable};
use super::sums::{self, Term};
use super::tiles::{self, Matrix};
use crate::cancel::{self, Counter, STRETCH};
use crate::kernels::{Isa, Number, Pairwise, accumulate};
use crate::{Result, Tensor, prefetch};

/// What transposing one vector costs, in multiply-adds.
const TRANSPOSE_COST: usize = 12;
/// A flipped product is made about this much at a time, and transposed while it is in the first-level cache.
const FLIPPED_ELEMENTS: usize = 1024;
/// A tile sweeps all the rows that it is given without looking for a cancel, so a taller product goes in parts.
const MOST_ROWS_AT_ONCE: usize = 1 << 16;

/// The tiles for one type, compiled for an instruction set that this processor has.
pub(super) struct Tiles<T> {
    width: usize,
    product: unsafe fn(&mut [T], Matrix<'_, T>, Matrix<'_, T>),
    transpose: unsafe fn(&mut [T], usize, Matrix<'_, T>),
    sum: unsafe fn(&mut [T], &[Term<'_, T>]),
}

/// An element type that matrices can be made of.
pub(super) trait Tiled: Number {
    fn tiles() -> Tiles<Self>;
}

macro_rules! tiled {
    ($type:ty $(, $isa:ident $features:literal => $lanes:ty)*) => {
        impl Tiled for $type {
            fn tiles() -> Tiles<Self> {
                match Isa::current() {
                    $(#[cfg(target_arch = "x86_64")]
                    Isa::$isa => {
                        #[target_feature(enable = $features)]
                        fn product(output: &mut [$type], a: Matrix<'_, $type>, b: Matrix<'_, $type>) {
                            // SAFETY: this function has the features that the lanes need.
                            unsafe { tiles::product::<$lanes>(output, a, b) }
                        }
                        #[target_feature(enable = $features)]
                        fn transpose(output: &mut [$type], stride: usize, x: Matrix<'_, $type>) {
                            // SAFETY: as above.
                            unsafe { tiles::transpose::<$lanes>(output, stride, x) }
                        }
                        #[target_feature(enable = $features)]
                        fn sum(output: &mut [$type], terms: &[Term<'_, $type>]) {
                            // SAFETY: as above.
                            unsafe { sums::sum::<$lanes>(output, terms) }
                        }
                        Tiles { width: <$lanes>::WIDTH, product, transpose, sum }
                    })*
                    _ => Tiles {
                        width: Portable::<Self>::WIDTH,
                        product: tiles::product::<Portable<Self>>,
                        transpose: tiles::transpose::<Portable<Self>>,
                        sum: sums::sum::<Portable<Self>>,
                    },
                }
            }
        }
    };
}

tiled!(i32);
tiled!(i64);
tiled!(f32, Avx2 "avx2,fma" => __m256, Avx512 "avx512f,avx512bw,avx512dq,avx512vl" => __m512);
tiled!(f64, Avx2 "avx2,fma" => __m256d, Avx512 "avx512f,avx512bw,avx512dq,avx512vl" => __m512d);

impl<T: Number> Tiles<T> {
    /// Writes `a × b`, densely.
    pub fn multiply(&self, output: &mut [T], a: Matrix<'_, T>, b: Matrix<'_, T>) -> Result<()> {
        let [depth, _] = b.shape();
        let Some(first_depth) = Pairwise::ELEMENTS.split(depth) else {
            return self.multiply_leaf(output, a, b);
        };
        if let Some((a, b)) = a.as_row().zip(b.transposed().as_row()) {
            output[0] = super::dot::dot(a, b);
            return Ok(());
        }
        if depth.saturating_mul(output.len()) > STRETCH {
            cancel::check();
        }
        let product = |output: &mut [T], terms: std::ops::Range<usize>| {
            self.multiply(output, a.transposed().some_rows(terms.clone()).transposed(), b.some_rows(terms))
        };
        product(output, 0..first_depth)?;
        let mut second = Tensor::scratch(T::DTYPE, &[output.len()])?;
        product(second.values_mut(), first_depth..depth)?;
        accumulate(output, second.values());
        Ok(())
    }

    /// Vectors run along the rows of the right factor, so if those are few or not
    /// dense, it may be cheaper to compute `bᵀ × aᵀ` and transpose that.
    fn multiply_leaf(&self, output: &mut [T], a: Matrix<'_, T>, b: Matrix<'_, T>) -> Result<()> {
        let ([rows, _], [_, columns]) = (a.shape(), b.shape());
        let flipped_cost = self.cost(b.transposed(), a.transposed()) + self.transpose_cost([rows, columns]);
        if self.cost(a, b) <= flipped_cost {
            return self.directly(output, a, b);
        }
        let (left, right) = (b.transposed(), a.transposed());
        let dense = self.densified(right)?;
        let right = dense.as_ref().map_or(right, Matrix::of);
        let band = (FLIPPED_ELEMENTS / rows).max(1).next_multiple_of(self.width).min(columns);
        let mut flipped = Tensor::scratch(T::DTYPE, &[band, rows])?;
        let mut covered = Counter::default();
        for start in (0..columns).step_by(band) {
            covered.add(band * rows * a.shape()[1]);
            let height = band.min(columns - start);
            let (flipped, some) =
                (&mut flipped.values_mut()[..height * rows], left.some_rows(start..start + height));
            // The band's place is a short piece of each row, which the hardware would not fetch ahead.
            for row in output.chunks_exact(columns) {
                prefetch(bytemuck::cast_slice(&row[start..start + height]));
            }
            // SAFETY: `Isa::current` names only sets that the processor has.
            unsafe {
                (self.product)(flipped, some, right);
                (self.transpose)(&mut output[start..], columns, Matrix::dense(flipped, height, rows));
            }
        }
        Ok(())
    }

    /// Writes the sum of some products, whose right factors must have dense rows.
    pub fn sum(&self, output: &mut [T], terms: &[Term<'_, T>]) {
        // SAFETY: `Isa::current` names only sets that the processor has.
        unsafe { (self.sum)(output, terms) };
    }

    /// A copy of `x`, if its rows are not dense already.
    pub fn densified(&self, x: Matrix<'_, T>) -> Result<Option<Tensor>> {
        if x.has_dense_rows() {
            return Ok(None);
        }
        let mut dense = Tensor::scratch(T::DTYPE, &x.shape())?;
        self.write_transposed(dense.values_mut(), x.transposed());
        Ok(Some(dense))
    }

    /// Writes the transpose of a matrix whose rows are dense.
    pub fn write_transposed(&self, output: &mut [T], x: Matrix<'_, T>) {
        // SAFETY: `Isa::current` names only sets that the processor has.
        unsafe { (self.transpose)(output, x.shape()[0], x) };
    }

    fn directly(&self, output: &mut [T], a: Matrix<'_, T>, b: Matrix<'_, T>) -> Result<()> {
        let dense = self.densified(b)?;
        let (b, [rows, _]) = (dense.as_ref().map_or(b, Matrix::of), a.shape());
        if rows <= MOST_ROWS_AT_ONCE {
            // SAFETY: `Isa::current` names only sets that the processor has.
            unsafe { (self.product)(output, a, b) };
            return Ok(());
        }
        for (output, top) in
            output.chunks_mut(MOST_ROWS_AT_ONCE * b.shape()[1]).zip((0..).step_by(MOST_ROWS_AT_ONCE))
        {
            cancel::check();
            self.directly(output, a.some_rows(top..rows.min(top + MOST_ROWS_AT_ONCE)), b)?;
        }
        Ok(())
    }

    fn cost(&self, a: Matrix<'_, T>, b: Matrix<'_, T>) -> f64 {
        let ([rows, depth], [_, columns]) = (a.shape(), b.shape());
        let arranging = if b.has_dense_rows() { 0.0 } else { self.transpose_cost(b.shape()) };
        (rows * depth) as f64 * columns.div_ceil(self.width) as f64 + arranging
    }

    fn transpose_cost(&self, [rows, columns]: [usize; 2]) -> f64 {
        (rows.next_multiple_of(self.width) * columns.div_ceil(self.width) * TRANSPOSE_COST) as f64
    }
}
