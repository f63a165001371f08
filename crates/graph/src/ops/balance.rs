//! Divides a batch among replicas by the lengths of its examples.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, cancel, ensure};

use super::Outputs;
use super::operation::{Inputs, Operation, Sizes, exactly, one, typed};
use crate::{Dim, TensorType};

/// About how many binary searches each part takes.
pub(super) const SEARCHES_A_PART: f64 = 32.0;

/// `(ends)`: how many consecutive examples each part gets, given the running sum of their lengths as an int64 vector. The longest
/// part is as short as it can be. No part is empty unless there are too few examples.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Balance {
    /// How many there are.
    pub parts: usize,
}

impl Balance {
    fn check(&self, dtype: DType, rank: usize) -> Result<()> {
        ensure!(dtype == DType::I64 && rank == 1, "the running sum of the lengths must be an int64 vector");
        ensure!(self.parts > 0, "there must be at least one part");
        Ok(())
    }
}

impl Operation for Balance {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [ends] = inputs.exactly()?;
        self.check(ends.dtype, ends.dims.len())?;
        typed(DType::I64, [Dim::Known(self.parts)])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [ends] = exactly(inputs)?;
        self.check(ends.dtype(), ends.shape().len())?;
        let mut counts = Tensor::zeros(DType::I64, &[self.parts])?;
        let examples = Examples(ends.values());
        examples.deal(&mut counts.values_mut()[..self.parts.min(ends.len())]);
        one(counts)
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        20.0 * SEARCHES_A_PART * self.parts as f64
    }
}

/// Where each ends. Ends that do not ascend give uneven parts, which still add up.
struct Examples<'a>(&'a [i64]);

impl Examples<'_> {
    fn start_of(&self, example: usize) -> i128 {
        example.checked_sub(1).map_or(0, |before| self.0[before].into())
    }

    /// How many end at this position or before.
    fn ending_by(&self, position: i128) -> usize {
        cancel::check();
        self.0.partition_point(|&end| i128::from(end) <= position)
    }

    /// The least length within which so many parts hold them all.
    fn least_bound(&self, parts: usize) -> i128 {
        let (mut least, mut most) = (0, self.start_of(self.0.len()));
        while least < most {
            let bound = least + (most - least) / 2;
            let held = (0..parts).fold(0, |held, _| self.ending_by(self.start_of(held) + bound));
            (least, most) = if held == self.0.len() { (least, bound) } else { (bound + 1, most) };
        }
        least
    }

    /// Each part ends as near to an even share of what is left as the bound allows. There are no more parts than examples.
    fn deal(&self, counts: &mut [i64]) {
        let (all, parts) = (self.0.len(), counts.len());
        let bound = self.least_bound(parts);
        // First each is given its earliest end, from which the later parts can still hold the rest.
        let mut earliest = all;
        for count in counts.iter_mut().rev() {
            *count = earliest as i64;
            let start = self.start_of(earliest) - bound;
            earliest = if start <= 0 { 0 } else { all.min(self.ending_by(start - 1) + 1) };
        }
        let mut first = 0;
        for (count, left) in counts.iter_mut().zip((1..=parts).rev()) {
            let start = self.start_of(first);
            let even = start + (self.start_of(all) - start) / left as i128;
            let below = self.ending_by(even);
            let is_above_nearer =
                below < all && self.start_of(below + 1) - even < even - self.start_of(below);
            let end = (below + usize::from(is_above_nearer)).min(self.ending_by(start + bound));
            let end = end.max(*count as usize).clamp(first + 1, all + 1 - left);
            (*count, first) = ((end - first) as i64, end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn least_longest(lengths: &[i64], parts: usize) -> i64 {
        let cut = |at: usize| lengths[..at].iter().sum::<i64>().max(least_longest(&lengths[at..], parts - 1));
        if parts == 1 { lengths.iter().sum() } else { (0..=lengths.len()).map(cut).min().unwrap() }
    }

    #[test]
    fn the_longest_part_is_the_shortest_possible_and_none_is_empty() {
        for (code, parts) in (0..4usize.pow(6)).flat_map(|code| (1..=6).map(move |parts| (code, parts))) {
            let lengths = Vec::from_iter((0..6).map(|at| [1, 2, 5, 20][code >> (2 * at) & 3]));
            let ends = Vec::from_iter((1..=6).map(|end| lengths[..end].iter().sum()));
            let mut counts = vec![0; parts];
            Examples(&ends).deal(&mut counts);
            let mut rest = lengths.iter();
            let longest = counts.iter().map(|&count| rest.by_ref().take(count as usize).sum()).max();
            assert_eq!(longest, Some(least_longest(&lengths, parts)), "{lengths:?}: {counts:?}");
            assert!(counts.iter().all(|&count| count > 0) && counts.iter().sum::<i64>() == 6);
        }
    }
}
