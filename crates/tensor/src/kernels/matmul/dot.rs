//! The product of two long vectors.
//!
//! Each leaf of its tree is one chain of multiply-adds, in which every step waits for the last. Several leaves are therefore run
//! side by side.

use std::ops::Range;

use crate::isa::vectorized;
use crate::kernels::{Number, Pairwise};

/// How many leaves run side by side.
const CHAINS: usize = 8;

pub(super) fn dot<T: Number>(a: &[T], b: &[T]) -> T {
    let mut leaves = Vec::new();
    list_leaves(0..a.len(), &mut leaves);
    let mut sums = Vec::with_capacity(leaves.len());
    for group in leaves.chunks(CHAINS) {
        crate::cancel::check();
        let spans: [_; CHAINS] = std::array::from_fn(|chain| group[chain % group.len()].clone());
        let chains = spans.map(|span| (&a[span.clone()], &b[span]));
        let ends = vectorized(
            #[inline(always)]
            || run_chains(chains),
        );
        sums.extend(&ends[..group.len()]);
    }
    add_leaves(a.len(), &mut sums.into_iter())
}

fn list_leaves(terms: Range<usize>, leaves: &mut Vec<Range<usize>>) {
    let Some(first) = Pairwise::ELEMENTS.split(terms.len()) else { return leaves.push(terms) };
    list_leaves(terms.start..terms.start + first, leaves);
    list_leaves(terms.start + first..terms.end, leaves);
}

#[inline(always)]
fn run_chains<T: Number>(chains: [(&[T], &[T]); CHAINS]) -> [T; CHAINS] {
    let together = chains.iter().map(|(a, _)| a.len()).min().unwrap_or(0);
    let (mut sums, heads) = ([T::ZERO; CHAINS], chains.map(|(a, b)| (&a[..together], &b[..together])));
    for step in 0..together {
        for (sum, (a, b)) in sums.iter_mut().zip(heads) {
            *sum = a[step].times_plus(b[step], *sum);
        }
    }
    let run =
        |sum: &mut T, a: &[T], b: &[T]| a.iter().zip(b).for_each(|(a, &b)| *sum = a.times_plus(b, *sum));
    sums.iter_mut().zip(chains).for_each(|(sum, (a, b))| run(sum, &a[together..], &b[together..]));
    sums
}

fn add_leaves<T: Number>(terms: usize, sums: &mut impl Iterator<Item = T>) -> T {
    match Pairwise::ELEMENTS.split(terms) {
        None => sums.next().expect("each leaf has a sum").canonical(),
        Some(first) => add_leaves(first, sums).plus(add_leaves(terms - first, sums)).canonical(),
    }
}
