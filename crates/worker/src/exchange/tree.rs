//! Sums in the one order that the graph allows: along the binary tree over replica indices.

use std::ops::Range;

use smallvec::SmallVec;
use stepwise_tensor::cancel::Counter;
use stepwise_tensor::idle_cores::Borrowed;
use stepwise_tensor::sum::Addend;
use stepwise_tensor::{Result, Tensor, copy_row, prefetch, prefetch_output, vectorized, with_addend};

use super::mismatch;

/// So many columns are summed at a time, in registers.
const COLUMNS: usize = 32;

/// Room for the partial sums along the left of the path to a leaf.
pub(super) struct Tree<T, const WIDEST: usize = COLUMNS> {
    /// It grows as it is needed, since few sums go deep.
    partials: SmallVec<[[T; WIDEST]; 8]>,
    /// The height at which each joins what is to its right.
    heights: [u32; u32::BITS as usize],
}

impl<T: Addend, const WIDEST: usize> Tree<T, WIDEST> {
    pub(super) fn new() -> Self {
        Self { partials: SmallVec::new(), heights: Default::default() }
    }

    /// Sums the `(leaf, term)` pairs at these positions, which are in order of leaf, into `out`. Terms of one leaf add in sequence.
    #[inline(always)]
    pub(super) fn sum<'a>(
        &mut self,
        out: &mut [T],
        positions: Range<usize>,
        term: impl Fn(usize) -> (u32, &'a [T]) + Copy,
    ) {
        if positions.len() == 1 {
            return copy_row(out, term(positions.start).1);
        }
        let done = self.sum_columns::<WIDEST>(out, 0, &positions, term);
        if done < out.len() {
            let done = self.sum_columns::<8>(out, done, &positions, term);
            self.sum_columns::<1>(out, done, &positions, term);
        }
    }

    /// Fills `out` from `start`, for as long as `N` columns are left. Says where it stopped.
    #[inline(always)]
    fn sum_columns<'a, const N: usize>(
        &mut self,
        out: &mut [T],
        mut start: usize,
        positions: &Range<usize>,
        term: impl Fn(usize) -> (u32, &'a [T]),
    ) -> usize {
        while let Some(block) = out[start..].first_chunk_mut::<N>() {
            let (mut previous, first) = term(positions.start);
            let (mut sum, mut depth) = (columns::<T, N>(first, start), 0);
            for at in positions.start + 1..positions.end {
                let (leaf, term) = term(at);
                let height = u32::BITS - (previous ^ leaf).leading_zeros();
                if height == 0 {
                    sum = add(sum, columns(term, start));
                    continue;
                }
                while depth > 0 && self.heights[depth - 1] < height {
                    depth -= 1;
                    sum = add(columns(&self.partials[depth], 0), sum);
                }
                if depth == self.partials.len() {
                    self.partials.push([T::ZERO; WIDEST]);
                }
                self.partials[depth][..N].copy_from_slice(&sum);
                self.heights[depth] = height;
                (sum, previous, depth) = (columns(term, start), leaf, depth + 1);
            }
            for partial in self.partials[..depth].iter().rev() {
                sum = add(columns(partial, 0), sum);
            }
            // Once is enough, since whatever is added to a NaN gives a NaN.
            block.iter_mut().zip(sum).for_each(|(out, sum)| *out = sum.canonical());
            start += N;
        }
        start
    }
}

#[inline(always)]
fn columns<T: Copy, const N: usize>(row: &[T], start: usize) -> [T; N] {
    *row[start..].first_chunk().expect("the terms are as long as their sum")
}

#[inline(always)]
fn add<T: Addend, const N: usize>(mut left: [T; N], right: [T; N]) -> [T; N] {
    for column in 0..N {
        left[column] = left[column].plus(right[column]);
    }
    left
}

/// The sum of whole tensors, each standing for the subtree that starts at its leaf.
pub(crate) fn tree_sum(leaves: &[u32], terms: &[Tensor]) -> Result<Tensor> {
    let first = terms.first().filter(|_| leaves.len() == terms.len());
    let first = first.ok_or_else(|| mismatch("a sum lacks some of its terms"))?;
    if let Some(odd) =
        terms.iter().find(|term| (term.dtype(), term.shape()) != (first.dtype(), first.shape()))
    {
        return Err(mismatch(format!("replicas have shapes {:?} and {:?}", first.shape(), odd.shape())));
    }
    if terms.len() == 1 {
        return Ok(first.clone());
    }
    let mut total = Tensor::scratch(first.dtype(), first.shape())?;
    let cores = Borrowed::for_bytes(terms.len() * first.bytes().len());
    with_addend!(first.dtype(), T => {
        cores.fill(total.values_mut(), COLUMNS, |start, sum| {
            let terms = Vec::from_iter(terms.iter().map(|term| &term.values::<T>()[start..]));
            sum_slices(&mut Tree::new(), leaves, &terms, sum);
            Ok(())
        })
    })?;
    Ok(total)
}

fn sum_slices<T: Addend>(tree: &mut Tree<T>, leaves: &[u32], terms: &[&[T]], sum: &mut [T]) {
    // The hardware follows only a few streams, so the next columns of every term are fetched as these are summed.
    let ahead = COLUMNS * 32usize.div_ceil(terms.len());
    vectorized(
        #[inline(always)]
        || {
            let mut covered = Counter::default();
            for (start, sum) in (0..).step_by(COLUMNS).zip(sum.chunks_mut(COLUMNS)) {
                covered.add(terms.len() * COLUMNS);
                prefetch_output(sum);
                tree.sum(
                    sum,
                    0..terms.len(),
                    #[inline(always)]
                    |at| {
                        if let Some(coming) = terms[at].get(start + ahead..start + ahead + COLUMNS) {
                            prefetch(bytemuck::cast_slice(coming));
                        }
                        (leaves[at], &terms[at][start..])
                    },
                );
            }
        },
    );
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn by_definition(terms: &[(u32, [f32; 1])], start: u32, size: u32) -> Option<f32> {
        if size == 1 {
            return terms.iter().filter(|term| term.0 == start).map(|term| term.1[0]).reduce(|a, b| a + b);
        }
        let halves = [start, start + size / 2].map(|start| by_definition(terms, start, size / 2));
        halves.into_iter().flatten().reduce(|a, b| a + b)
    }

    proptest! {
        #[test]
        fn follows_the_tree(mut terms in prop::collection::vec((0..32u32, [-1e6..1e6f32]), 1..50), width in 1..80usize) {
            terms.sort_by_key(|term| term.0);
            // Each column is scaled by its own power of two, which changes no rounding.
            let scaled = |x: f32| Vec::from_iter((0..width).map(|column| x * 2f32.powi(column as i32)));
            let rows: Vec<_> = terms.iter().map(|&(leaf, [term])| (leaf, scaled(term))).collect();
            let mut out = vec![f32::NAN; width];
            Tree::<f32>::new().sum(&mut out, 0..rows.len(), |at| (rows[at].0, &rows[at].1[..]));
            let expected = scaled(by_definition(&terms, 0, 32).unwrap());
            prop_assert!(out.iter().map(|x| x.to_bits()).eq(expected.iter().map(|x| x.to_bits())));
        }
    }
}
