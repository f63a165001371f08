//! Sums in the one order that the graph allows: along the binary tree over replica indices.

use stepwise_graph::Pure;
use stepwise_tensor::sum::{self, Addend};
use stepwise_tensor::{Result, Tensor, copy_row, vectorized, with_addend};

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
    terms.iter().try_for_each(|term| check_alike(first, term))?;
    if terms.len() == 1 {
        return Ok(first.clone());
    }
    let mut total = Tensor::scratch(first.dtype(), first.shape())?;
    with_addend!(first.dtype(), T => vectorized(#[inline(always)] || sum_in_blocks::<T>(leaves, terms, total.values_mut())));
    Ok(total)
}

/// Like [`tree_sum`], but makes each term from its share of `inputs` just before adding it. Only the partial sums
/// along the tree's right edge are alive at once, so they stay in the cache.
pub(crate) fn sum_of(term: &Pure, leaves: &[u32], inputs: &mut [Tensor]) -> Result<Tensor> {
    let arity = inputs.len().checked_div(leaves.len()).filter(|&arity| arity > 0);
    let arity = arity.ok_or_else(|| mismatch("a sum lacks some of its terms"))?;
    // Each with the height at which it joins the one before.
    let mut partials: Vec<(u32, Tensor)> = Vec::new();
    for (at, (&leaf, inputs)) in leaves.iter().zip(inputs.chunks_mut(arity)).enumerate() {
        let mut height = at.checked_sub(1).map_or(u32::MAX, |before| joining_height(leaves[before], leaf));
        let next = leaves.get(at + 1).map_or(u32::MAX, |&next| joining_height(leaf, next));
        let mut sum = term.eval(inputs)?.swap_remove(0);
        while height < next {
            let (joins_at, mut left) = partials.pop().expect("the first never joins to its left");
            check_alike(&left, &sum)?;
            sum::add_bytes(sum.dtype(), left.bytes_mut(), sum.bytes());
            (height, sum) = (joins_at, left);
        }
        partials.push((height, sum));
    }
    Ok(partials.swap_remove(0).1)
}

fn check_alike(one: &Tensor, other: &Tensor) -> Result<()> {
    if (one.dtype(), one.shape()) == (other.dtype(), other.shape()) {
        return Ok(());
    }
    Err(mismatch(format!("replicas have shapes {:?} and {:?}", one.shape(), other.shape())))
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
