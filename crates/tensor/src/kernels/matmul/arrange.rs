//! Picks the tiles for this processor, and the way round in which to compute a product.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{__m256, __m256d, __m512, __m512d};
use std::cell::RefCell;

use super::lanes::{Lanes, Portable};
use super::lines;
use super::packed::{self, Chains, Pieces, Product};
use super::sums::{self, Term};
use super::tiles::{self, Matrix};
use crate::cancel::{self, Counter, STRETCH};
use crate::idle_cores::Borrowed;
use crate::kernels::{Isa, Number, Pairwise, accumulate};
use crate::rows::claim_line;
use crate::{Result, Tensor};

/// What transposing one vector costs, in multiply-adds.
const TRANSPOSE_COST: usize = 12;
/// A flipped product is made about this much at a time, and transposed while it is in the first-level cache.
const FLIPPED_ELEMENTS: usize = 1024;
/// A large factor that has to be transposed is taken about this much at a time, so that its copy stays in the cache.
const TRANSPOSED_ELEMENTS: usize = 16 << 10;
/// A product with fewer rows than this uses each element of its right factor too seldom to pay for packing it.
const LEAST_PACKED_ROWS: usize = 32;
/// A product with fewer elements than this in its three matrices stays in the second-level cache, and gains nothing from packing.
const LEAST_PACKED_ELEMENTS: usize = 80 << 10;
/// Packed factors start on a cache line of this size.
const LINE_BYTES: usize = 64;

thread_local! {
    /// Every product packs into the same memory, which is therefore in the cache.
    static ROOM: RefCell<Vec<u8>> = RefCell::new(vec![0; packed::ROOM_BYTES + LINE_BYTES]);
}

type Packed<T> = unsafe fn(&Product<'_, T>, Pieces<'_>, &mut [T]);

/// The tiles for one type, compiled for an instruction set that this processor has.
pub(in crate::kernels) struct Tiles<T> {
    width: usize,
    product: unsafe fn(&mut [T], Matrix<'_, T>, Matrix<'_, T>),
    transpose: unsafe fn(&mut [T], usize, Matrix<'_, T>),
    sum: unsafe fn(&mut [T], &[Term<'_, T>], &mut [T]),
    packed: Packed<T>,
    sum_lines: unsafe fn(&mut [T], &[T]),
    greatest_of_lines: unsafe fn(&mut [T], &[T]),
}

/// An element type that matrices can be made of.
pub(in crate::kernels) trait Tiled: Number {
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
                        fn sum(output: &mut [$type], terms: &[Term<'_, $type>], room: &mut [$type]) {
                            // SAFETY: as above.
                            unsafe { sums::sum::<$lanes>(output, terms, room) }
                        }
                        #[target_feature(enable = $features)]
                        fn packed(product: &Product<'_, $type>, pieces: Pieces<'_>, room: &mut [$type]) {
                            // SAFETY: as above.
                            unsafe { packed::product::<$lanes>(product, pieces, room) }
                        }
                        #[target_feature(enable = $features)]
                        fn fold<const GREATEST: bool>(results: &mut [$type], x: &[$type]) {
                            // SAFETY: as above.
                            unsafe { lines::fold::<$lanes, GREATEST>(results, x) }
                        }
                        let (sum_lines, greatest_of_lines) = (fold::<false>, fold::<true>);
                        Tiles { width: <$lanes>::WIDTH, product, transpose, sum, packed, sum_lines, greatest_of_lines }
                    })*
                    _ => Tiles {
                        width: Portable::<Self>::WIDTH,
                        product: tiles::product::<Portable<Self>>,
                        transpose: tiles::transpose::<Portable<Self>>,
                        sum: sums::sum::<Portable<Self>>,
                        packed: packed::product::<Portable<Self>>,
                        sum_lines: lines::fold::<Portable<Self>, false>,
                        greatest_of_lines: lines::fold::<Portable<Self>, true>,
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
            self.multiply(output, a.some_columns(terms.clone()), b.some_rows(terms))
        };
        product(output, 0..first_depth)?;
        let (length, rest) =
            (depth - first_depth, [a.some_columns(first_depth..depth), b.some_rows(first_depth..depth)]);
        if Pairwise::ELEMENTS.split(length).is_none() && self.is_worth_packing(rest) {
            return self.pack_and_multiply(output, rest, Chains { length, adds_first: true });
        }
        let mut second = Tensor::scratch(T::DTYPE, &[output.len()])?;
        product(second.values_mut(), first_depth..depth)?;
        accumulate(output, second.values());
        Ok(())
    }

    /// Cuts the summed axis into pieces of `length`, and writes the sum of their products, in the order of a sum of rows.
    pub fn multiply_in_pieces(
        &self,
        output: &mut [T],
        [a, b]: [Matrix<'_, T>; 2],
        length: usize,
    ) -> Result<()> {
        let count = b.shape()[0] / length;
        let pieces = |from: usize, to: usize| {
            [a.some_columns(from * length..to * length), b.some_rows(from * length..to * length)]
        };
        let Some(first) = Pairwise::ROWS.split(count) else {
            let together = (packed::MOST_DEPTH / 2 / length).max(1);
            for from in (0..count).step_by(together) {
                let chains = Chains { length, adds_first: from > 0 };
                self.pack_and_multiply(output, pieces(from, count.min(from + together)), chains)?;
            }
            return Ok(());
        };
        self.multiply_in_pieces(output, pieces(0, first), length)?;
        let mut second = Tensor::scratch(T::DTYPE, &[output.len()])?;
        self.multiply_in_pieces(second.values_mut(), pieces(first, count), length)?;
        accumulate(output, second.values());
        Ok(())
    }

    fn is_worth_packing(&self, [a, b]: [Matrix<'_, T>; 2]) -> bool {
        let ([rows, depth], [_, columns]) = (a.shape(), b.shape());
        rows >= LEAST_PACKED_ROWS
            && columns > self.width
            && (rows + columns) * depth + rows * columns >= LEAST_PACKED_ELEMENTS
    }

    fn pack_and_multiply(&self, output: &mut [T], factors: [Matrix<'_, T>; 2], chains: Chains) -> Result<()> {
        let cores = Borrowed::for_effort(output.len().saturating_mul(factors[1].shape()[0]));
        self.multiply_on(cores, output, factors, chains)
    }

    /// Writes or adds a packed product that is one leaf deep.
    pub(super) fn multiply_on(
        &self,
        cores: Borrowed,
        output: &mut [T],
        factors: [Matrix<'_, T>; 2],
        chains: Chains,
    ) -> Result<()> {
        let product = Product::new(output, factors, chains, self.width, cores.threads());
        cores.share(product.pieces(), |pieces| {
            ROOM.with_borrow_mut(|room| {
                let start = room.as_ptr().align_offset(LINE_BYTES);
                let room = bytemuck::cast_slice_mut(&mut room[start..][..packed::ROOM_BYTES]);
                // SAFETY: `Isa::current` names only sets that the processor has, and each piece goes to one thread.
                unsafe { (self.packed)(&product, pieces, room) };
                Ok(())
            })
        })
    }

    /// The sum of each of `x`'s lines, which must be no longer than a leaf.
    pub fn sum_lines(&self, results: &mut [T], x: &[T]) {
        // SAFETY: `Isa::current` names only sets that the processor has.
        unsafe { (self.sum_lines)(results, x) };
    }

    /// The greatest of each of `x`'s lines. It may overlook a NaN.
    pub fn greatest_of_lines(&self, results: &mut [T], x: &[T]) {
        let length = x.len() / results.len();
        if length >= self.width {
            // SAFETY: `Isa::current` names only sets that the processor has.
            return unsafe { (self.greatest_of_lines)(results, x) };
        }
        for (result, line) in results.iter_mut().zip(x.chunks_exact(length)) {
            *result = line.iter().copied().fold(T::LEAST, T::greater);
        }
    }

    /// Vectors run along the rows of the right factor, so if those are few or not
    /// dense, it may be cheaper to compute `bᵀ × aᵀ` and transpose that.
    fn multiply_leaf(&self, output: &mut [T], a: Matrix<'_, T>, b: Matrix<'_, T>) -> Result<()> {
        let ([rows, _], [_, columns]) = (a.shape(), b.shape());
        if self.is_worth_packing([a, b]) {
            return self.pack_and_multiply(
                output,
                [a, b],
                Chains { length: b.shape()[0], adds_first: false },
            );
        }
        let flipped_cost = self.cost(b.transposed(), a.transposed()) + self.transpose_cost([rows, columns]);
        if self.cost(a, b) <= flipped_cost {
            return self.directly(output, a, b);
        }
        let height = self.columns_at_once(a.transposed());
        for (output, top) in output.chunks_mut(height * columns).zip((0..).step_by(height)) {
            if top > 0 {
                cancel::check();
            }
            self.flipped(output, a.some_rows(top..rows.min(top + height)), b)?;
        }
        Ok(())
    }

    /// How many columns of a right factor are taken together. One that has to be transposed may be a whole table.
    fn columns_at_once(&self, x: Matrix<'_, T>) -> usize {
        let [rows, columns] = x.shape();
        if x.has_dense_rows() || rows * columns <= LEAST_PACKED_ELEMENTS {
            return columns;
        }
        (TRANSPOSED_ELEMENTS / rows).next_multiple_of(4 * self.width)
    }

    fn flipped(&self, output: &mut [T], a: Matrix<'_, T>, b: Matrix<'_, T>) -> Result<()> {
        let ([rows, _], [_, columns]) = (a.shape(), b.shape());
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
                row[start..start + height]
                    .chunks(LINE_BYTES / size_of::<T>())
                    .for_each(|it| claim_line(it.as_ptr()));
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
    pub(super) fn sum(&self, output: &mut [T], terms: &[Term<'_, T>], room: &mut [T]) {
        // SAFETY: `Isa::current` names only sets that the processor has.
        unsafe { (self.sum)(output, terms, room) };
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

    /// Writes the transpose of a matrix whose rows are dense. The output's rows may be longer than they need be.
    pub fn write_transposed(&self, output: &mut [T], x: Matrix<'_, T>) {
        // SAFETY: `Isa::current` names only sets that the processor has.
        unsafe { (self.transpose)(output, output.len() / x.shape()[1], x) };
    }

    fn directly(&self, output: &mut [T], a: Matrix<'_, T>, b: Matrix<'_, T>) -> Result<()> {
        let ([rows, _], [_, columns], width) = (a.shape(), b.shape(), self.columns_at_once(b));
        if width < columns {
            let mut band = Tensor::scratch(T::DTYPE, &[rows, width])?;
            for left in (0..columns).step_by(width) {
                cancel::check();
                let span = left..columns.min(left + width);
                let band = &mut band.values_mut()[..rows * span.len()];
                self.directly(band, a, b.some_columns(span.clone()))?;
                for (row, piece) in output.chunks_exact_mut(columns).zip(band.chunks_exact(span.len())) {
                    row[span.clone()].copy_from_slice(piece);
                }
            }
            return Ok(());
        }
        let dense = self.densified(b)?;
        // SAFETY: `Isa::current` names only sets that the processor has.
        unsafe { (self.product)(output, a, dense.as_ref().map_or(b, Matrix::of)) };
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
