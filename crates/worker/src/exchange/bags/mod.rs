//! Sums bags of rows straight from a route's distinct rows, and adds their gradients forward through it.
//!
//! Neither makes a row for each id, and both add in the order of the operations that they stand for. Inputs of any but the usual
//! types and shapes are handed to those operations, which also say what is wrong with them.

mod busy;
mod combine;
mod join;
mod pool;

use std::ops::Range;

pub(crate) use combine::{bytes_to_combine, combine_bags};
pub(crate) use join::join_bags;
pub(crate) use pool::{bytes_to_pool, pool};
use stepwise_graph::Pure;
use stepwise_graph::ops::SegmentSum;
use stepwise_program::Bags;
use stepwise_tensor::cancel::{Cancellable, stretches};
use stepwise_tensor::kernels::{self, BinaryOp};
use stepwise_tensor::{DType, Result, Tensor};

/// See [`stepwise_program::Action::Runs`].
pub(crate) fn runs(segments: &Tensor) -> Result<Tensor> {
    let segments = kernels::cast(segments, DType::I64)?;
    let ids = segments.values::<i64>();
    let changes = |span: Range<usize>| {
        ids[span.clone()].iter().zip(&ids[span.start + 1..]).filter(|(a, b)| a != b).count()
    };
    let count = ids.len().min(1)
        + stretches(ids.len().saturating_sub(1)).filter(|span| !span.is_empty()).map(changes).sum::<usize>();
    let mut coded = Tensor::scratch(DType::I64, &[count, 2])?;
    let (pairs, mut run, mut last) =
        (coded.values_mut::<i64>().as_chunks_mut().0, 0, ids.first().copied().unwrap_or(0));
    for span in stretches(ids.len()) {
        for (&id, end) in ids[span.clone()].iter().zip(span.start as i64 + 1..) {
            // Where a run ends is a toss-up, so nothing here branches on it.
            run += usize::from(std::mem::replace(&mut last, id) != id);
            pairs[run] = [id, end];
        }
    }
    Ok(coded)
}

/// Each run's segment, and the positions of its ids.
fn spans(runs: &Tensor) -> impl Iterator<Item = (i64, Range<usize>)> {
    let span = |start: &mut usize, &[segment, end]: &[i64; 2]| {
        Some((segment, std::mem::replace(start, end as usize)..end as usize))
    };
    runs.values::<i64>().as_chunks().0.iter().cancellable().scan(0, span)
}

fn ids_in(runs: &Tensor) -> usize {
    runs.values::<i64>().last().map_or(0, |&end| end as usize)
}

/// Undoes [`runs`].
fn segments(runs: &Tensor) -> Result<Tensor> {
    let mut segments = Tensor::scratch(DType::I64, &[ids_in(runs)])?;
    let each = segments.values_mut::<i64>();
    spans(runs).for_each(|(segment, span)| each[span].fill(segment));
    Ok(segments)
}

/// What one source says of its bags.
#[derive(Clone, Copy)]
struct Source<'a> {
    runs: Option<&'a Tensor>,
    weights: Option<&'a Tensor>,
    /// The inputs that follow those.
    rest: &'a [Tensor],
}

impl<'a> Source<'a> {
    fn each_in(inputs: &'a [Tensor], bags: Bags, count: usize) -> impl Iterator<Item = Self> + Clone {
        let each = inputs.len() / count.max(1);
        (0..count).map(move |source| {
            let mut rest = &inputs[source * each..][..each];
            let [runs, weights] =
                [bags.is_ragged, bags.is_weighted].map(|has| has.then(|| rest.split_off_first()).flatten());
            Self { runs, weights, rest }
        })
    }

    /// Whether it has a weight for each of these ids, and puts each in one of so many bags.
    fn fits(&self, ids: &[usize], bags: usize) -> bool {
        let is_bag = |(segment, _)| (0..bags as i64).contains(&segment);
        self.weights.is_none_or(|it| it.shape().starts_with(ids))
            && self.runs.is_none_or(|runs| [ids_in(runs)] == ids && spans(runs).all(is_bag))
    }

    /// How many segments this sum has, if it is one of segments and that is a valid number.
    fn segments_of(&self, sum: &Pure) -> Option<usize> {
        let Pure::SegmentSum(SegmentSum { segments }) = sum else { return None };
        let given = self.rest.first().filter(|it| it.dtype() == DType::I64).map(|it| it.values::<i64>()[0]);
        segments.or(given.and_then(|it| it.try_into().ok()))
    }

    fn weigh(&self, mut rows: Tensor) -> Result<Tensor> {
        match self.weights {
            Some(weights) => kernels::binary(BinaryOp::Mul, &mut rows, &mut weights.clone()),
            None => Ok(rows),
        }
    }
}
