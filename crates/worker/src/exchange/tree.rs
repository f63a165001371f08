//! Sums in the one order that the graph allows: along the binary tree over replica indices.

use stepwise_graph::ops::Matmul;
use stepwise_tensor::kernels::{self, Product};
use stepwise_tensor::sum::{self, Addend};
use stepwise_tensor::{Result, Tensor, copy_row, prefetch, vectorized, with_addend};

use super::mismatch;

/// The partial sums along the right edge of the tree, kept between sums to save allocating.
#[derive(Default)]
pub(super) struct Tree<T> {
    /// For each partial sum after the first, the height at which it joins the one to its left.
    heights: Vec<u32>,
    /// Those sums, end to end.
    partials: Vec<T>,
}

impl<T: Addend> Tree<T> {
    /// Sums `(leaf, term)` pairs, given in order of leaf, into `out`. Terms of one leaf add in sequence.
    #[inline(always)]
    pub(super) fn sum<'a>(&mut self, out: &mut [T], terms: impl Iterator<Item = (u32, &'a [T])>) {
        let mut terms = terms.peekable();
        let Some((mut previous, first)) = terms.next() else { return };
        copy_row(out, first);
        while let Some((leaf, term)) = terms.next() {
            let height = joining_height(previous, leaf);
            while self.heights.last().is_some_and(|&last| last < height) {
                self.join_last(out);
            }
            // A term must wait only if it belongs with the next one before it belongs with the last.
            if terms.peek().is_some_and(|&(next, _)| joining_height(leaf, next) < height) {
                self.heights.push(height);
                self.partials.extend_from_slice(term);
            } else {
                sum::add_row(last_or(&mut self.partials, out), term);
            }
            previous = leaf;
        }
        while !self.heights.is_empty() {
            self.join_last(out);
        }
    }

    #[inline(always)]
    fn join_last(&mut self, out: &mut [T]) {
        let start = self.partials.len() - out.len();
        let (earlier, last) = self.partials.split_at_mut(start);
        sum::add_row(last_or(earlier, out), last);
        self.partials.truncate(start);
        self.heights.pop();
    }
}

fn joining_height(left: u32, right: u32) -> u32 {
    u32::BITS - (left ^ right).leading_zeros()
}

#[inline(always)]
fn last_or<'a, T>(partials: &'a mut [T], first: &'a mut [T]) -> &'a mut [T] {
    match partials.len().checked_sub(first.len()) {
        Some(start) => &mut partials[start..],
        None => first,
    }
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
    with_addend!(first.dtype(), T => vectorized(#[inline(always)] || sum_in_blocks::<T>(leaves, terms, total.values_mut())));
    Ok(total)
}

/// Like [`tree_sum`], for terms that are each the product of two of `factors`. They are made a few rows at a time
/// and added at once, so that no term ever leaves the cache.
pub(crate) fn sum_of_products(matmul: &Matmul, leaves: &[u32], factors: &[Tensor]) -> Result<Tensor> {
    /// One term's share of the first-level cache, and the height of the kernel's tiles.
    const BLOCK_BYTES: usize = 6 << 10;
    const TILE_ROWS: usize = 6;
    let (pairs, (flip_a, flip_b)) = (factors.as_chunks().0, (matmul.transpose_a, matmul.transpose_b));
    let products: Option<Vec<_>> = pairs.iter().map(|[a, b]| Product::new(a, flip_a, b, flip_b)).collect();
    let are_alike =
        |all: &Vec<Product>| all.len() == leaves.len() && all.iter().all(|it| it.shape() == all[0].shape());
    let products = products.filter(are_alike).unwrap_or_default();
    let Some(first) = products.first() else {
        let terms = pairs.iter().map(|[a, b]| kernels::matmul(a, flip_a, b, flip_b));
        return tree_sum(leaves, &terms.collect::<Result<Vec<_>>>()?);
    };
    let (dtype, shape) = first.shape();
    let mut total = Tensor::scratch(dtype, &shape)?;
    let row_bytes = total.row_bytes();
    let block_rows = BLOCK_BYTES.div_ceil(row_bytes).next_multiple_of(TILE_ROWS);
    let mut terms = Tensor::scratch(dtype, &[products.len(), block_rows, shape[1]])?;
    factors.iter().flat_map(|factor| factor.bytes().chunks(256)).for_each(prefetch);
    for (block, top) in total.bytes_mut().chunks_mut(block_rows * row_bytes).zip((0..).step_by(block_rows)) {
        let rows = top..top + block.len() / row_bytes;
        let mut spaces = products.iter().zip(terms.bytes_mut().chunks_exact_mut(block.len()));
        spaces.try_for_each(|(product, term)| product.rows(rows.clone(), term))?;
        with_addend!(dtype, T => sum_block::<T>(leaves, terms.values(), bytemuck::cast_slice_mut(block)));
    }
    Ok(total)
}

fn sum_block<T: Addend>(leaves: &[u32], terms: &[T], sum: &mut [T]) {
    let terms = leaves.iter().copied().zip(terms.chunks_exact(sum.len()));
    vectorized(
        #[inline(always)]
        || Tree::default().sum(sum, terms),
    );
}

#[inline(always)]
fn sum_in_blocks<T: Addend>(leaves: &[u32], terms: &[Tensor], total: &mut [T]) {
    /// Small enough that the partial sums stay in the first-level cache.
    const BLOCK: usize = 1024;
    let mut tree = Tree::default();
    for (index, block) in total.chunks_mut(BLOCK).enumerate() {
        let span = index * BLOCK..index * BLOCK + block.len();
        tree.sum(block, leaves.iter().zip(terms).map(|(&leaf, term)| (leaf, &term.values()[span.clone()])));
    }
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
        fn follows_the_tree(mut terms in prop::collection::vec((0..32u32, [-1e6..1e6f32]), 1..50)) {
            terms.sort_by_key(|term| term.0);
            let mut out = [f32::NAN];
            Tree::default().sum(&mut out, terms.iter().map(|(leaf, term)| (*leaf, &term[..])));
            prop_assert_eq!(Some(out[0].to_bits()), by_definition(&terms, 0, 32).map(f32::to_bits));
        }
    }
}
