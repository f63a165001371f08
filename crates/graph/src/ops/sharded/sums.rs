//! Reductions and products over a divided axis.
//!
//! Both follow a [`Pairwise`] tree. A shard's part holds the results of the largest subtrees that lie wholly in the shard,
//! and its terms of the leaves that straddle a boundary. The merge finishes those leaves and the top of the tree.

use std::ops::Range;

use stepwise_tensor::kernels::{self, Pairwise};
use stepwise_tensor::{DType, Result, Tensor};

use super::axes::summed_axes;
use super::{ShardedAxis, cut};
use crate::ops::{BinaryOp, Matmul, Outputs, Reduce, ReduceOp};

/// The terms of one sum, and which shard holds each.
struct Terms<'a> {
    tree: Pairwise,
    along: &'a ShardedAxis,
    /// How many times the terms run through the divided axis, because earlier axes are summed with it.
    repeats: usize,
    /// How many terms there are at each position of the divided axis, because later axes are summed with it.
    width: usize,
}

/// Consecutive terms that one shard holds.
struct Run {
    shard: u32,
    /// Their positions among that shard's own terms.
    local: Range<usize>,
}

/// One step of a walk over the tree, in postfix order.
enum Visit {
    Subtree(Run),
    StraddlingLeaf(Vec<Run>),
    Combine,
}

impl Terms<'_> {
    fn count(&self) -> usize {
        self.repeats * self.along.length * self.width
    }

    /// The longest run with which some terms begin.
    fn first_run(&self, terms: &Range<usize>) -> Run {
        let period = self.along.length * self.width;
        let (repeat, offset) = (terms.start / period, terms.start % period);
        let shard = self.along.shard_of(offset / self.width);
        let held = self.along.range(shard);
        let first = repeat * held.len() * self.width + offset - held.start * self.width;
        Run { shard, local: first..first + terms.len().min(held.end * self.width - offset) }
    }

    fn walk(&self, mut terms: Range<usize>, visit: &mut impl FnMut(Visit) -> Result<()>) -> Result<()> {
        let run = self.first_run(&terms);
        if run.local.len() == terms.len() {
            return visit(Visit::Subtree(run));
        }
        if let Some(first) = self.tree.split(terms.len()) {
            self.walk(terms.start..terms.start + first, visit)?;
            self.walk(terms.start + first..terms.end, visit)?;
            return visit(Visit::Combine);
        }
        let mut runs = Vec::new();
        while !terms.is_empty() {
            let run = self.first_run(&terms);
            terms.start += run.local.len();
            runs.push(run);
        }
        visit(Visit::StraddlingLeaf(runs))
    }

    /// A shard's subtree results, stacked, and then its unsummed terms of each operand, which lie along these axes. `take` gives
    /// some of the shard's terms of each operand, and `sum` the result of one of its subtrees.
    fn part<const N: usize>(
        &self,
        shard: u32,
        axes: [usize; N],
        take: impl Fn(&Range<usize>) -> Result<Vec<Tensor>>,
        sum: impl Fn(Range<usize>) -> Result<Tensor>,
    ) -> Result<Outputs> {
        let (mut sums, mut unsummed) = (Vec::new(), vec![take(&(0..0))?]);
        self.walk(0..self.count(), &mut |visit| {
            match visit {
                Visit::Subtree(run) if run.shard == shard => {
                    let result = sum(run.local)?;
                    sums.push(result.reshaped(&[&[1], result.shape()].concat())?);
                }
                Visit::StraddlingLeaf(runs) => {
                    for run in runs.iter().filter(|run| run.shard == shard) {
                        unsummed.push(take(&run.local)?);
                    }
                }
                _ => {}
            }
            Ok(())
        })?;
        let mut outputs = Outputs::new();
        outputs.push(match sums.is_empty() {
            true => Tensor::scratch(unsummed[0][0].dtype(), &[0])?,
            false => kernels::concat(&sums, 0)?,
        });
        for terms in join(&unsummed, axes)? {
            outputs.push(detached(terms)?);
        }
        Ok(outputs)
    }

    fn merge<const N: usize>(
        &self,
        parts: &[[Tensor; 3]],
        axes: [usize; N],
        sum: impl Fn(&[Tensor]) -> Result<Tensor>,
        combine: BinaryOp,
    ) -> Result<Tensor> {
        let (mut sums_taken, mut terms_taken) = (vec![0; parts.len()], vec![0; parts.len()]);
        let mut stack: Vec<Tensor> = Vec::new();
        self.walk(0..self.count(), &mut |visit| {
            let result = match visit {
                Visit::Subtree(Run { shard, .. }) => {
                    let (sums, taken) = (&parts[shard as usize][0], &mut sums_taken[shard as usize]);
                    *taken += 1;
                    sums.slice_rows(*taken - 1..*taken).reshaped(sums.row_shape())?
                }
                Visit::StraddlingLeaf(runs) => {
                    let take = |Run { shard, local }: Run| {
                        let (part, taken) = (&parts[shard as usize], &mut terms_taken[shard as usize]);
                        *taken += local.len();
                        let range = *taken - local.len()..*taken;
                        (0..N).map(|operand| cut(&part[1 + operand], axes[operand], range.clone())).collect()
                    };
                    sum(&join(&runs.into_iter().map(take).collect::<Result<Vec<_>>>()?, axes)?)?
                }
                Visit::Combine => {
                    let mut second = stack.pop().expect("two subtrees come before their parent");
                    let mut first = stack.pop().expect("two subtrees come before their parent");
                    kernels::binary(combine, &mut first, &mut second)?
                }
            };
            stack.push(result);
            Ok(())
        })?;
        Ok(stack.pop().expect("the tree has a root"))
    }
}

/// A part outlives its instruction. As a view it would hold the whole shard, which a write could then not change in place.
fn detached(mut x: Tensor) -> Result<Tensor> {
    x.make_exclusive().map(|()| x)
}

/// Concatenates runs of terms, operand by operand.
fn join<const N: usize>(runs: &[Vec<Tensor>], axes: [usize; N]) -> Result<Vec<Tensor>> {
    let joined = |operand: usize| {
        let pieces: Vec<Tensor> = runs.iter().map(|run| run[operand].clone()).collect();
        kernels::concat(&pieces, axes[operand])
    };
    (0..N).map(joined).collect()
}

/// A reduction, seen from the group of adjacent reduced axes that includes the divided one. The kernel reduces the later
/// groups first, so the shards do, and the earlier groups last, so the merge does.
struct Group<'a> {
    /// A mean is a sum until the very end.
    op: ReduceOp,
    axes: Range<usize>,
    terms: Terms<'a>,
}

impl<'a> Group<'a> {
    /// `shape` may have any length along the divided axis.
    fn new(reduce: &Reduce, along: &'a ShardedAxis, shape: &[usize]) -> Self {
        let is_kept = |axis: &usize| !reduce.axes.contains(axis);
        let start = (0..along.axis).rfind(is_kept).map_or(0, |axis| axis + 1);
        let end = (along.axis..shape.len()).find(is_kept).unwrap_or(shape.len());
        let inner: usize = (end..shape.len()).filter(is_kept).map(|axis| shape[axis]).product();
        let terms = Terms {
            tree: if inner == 1 { Pairwise::ELEMENTS } else { Pairwise::ROWS },
            along,
            repeats: shape[start..along.axis].iter().product(),
            width: shape[along.axis + 1..end].iter().product(),
        };
        Self {
            op: if reduce.op == ReduceOp::Mean { ReduceOp::Sum } else { reduce.op },
            axes: start..end,
            terms,
        }
    }

    /// Reduces the later groups, and lays the terms along this one's first axis.
    fn terms_in(&self, reduce: &Reduce, x: &Tensor) -> Result<Tensor> {
        let later: Vec<usize> = reduce.axes.iter().copied().filter(|&axis| axis >= self.axes.end).collect();
        let x = kernels::reduce(self.op, x, &later, true)?;
        let mut shape = x.shape().to_vec();
        let length = shape[self.axes.clone()].iter().product();
        shape[self.axes.clone()].fill(1);
        shape[self.axes.start] = length;
        x.reshaped(&shape)
    }

    /// What joins the results of two subtrees.
    fn combiner(&self) -> BinaryOp {
        match self.op {
            ReduceOp::Sum | ReduceOp::Mean => BinaryOp::Add,
            ReduceOp::Prod => BinaryOp::Mul,
            ReduceOp::Min | ReduceOp::All => BinaryOp::Min,
            ReduceOp::Max | ReduceOp::Any => BinaryOp::Max,
        }
    }

    /// The result of a subtree, for which it takes no more than a leaf or else `most` terms at a time.
    fn sum_by_halves(
        &self,
        terms: Range<usize>,
        most: usize,
        take: &impl Fn(&Range<usize>) -> Result<Vec<Tensor>>,
    ) -> Result<Tensor> {
        let Some(first) = self.terms.tree.split(terms.len()).filter(|_| terms.len() > most) else {
            return self.sum(&take(&terms)?);
        };
        let mut left = self.sum_by_halves(terms.start..terms.start + first, most, take)?;
        let mut right = self.sum_by_halves(terms.start + first..terms.end, most, take)?;
        kernels::binary(self.combiner(), &mut left, &mut right)
    }

    /// Reduces terms that lie along the group's first axis.
    fn sum(&self, terms: &[Tensor]) -> Result<Tensor> {
        kernels::reduce(self.op, &terms[0], &[self.axes.start], true)
    }
}

/// The part's last tensor has no elements, and only tells the merge the lengths of the other axes.
pub(super) fn reduce_part(reduce: &Reduce, along: &ShardedAxis, shard: u32, x: &Tensor) -> Result<Outputs> {
    let (group, outline) = (Group::new(reduce, along, x.shape()), detached(cut(x, along.axis, 0..0)?)?);
    if x.is_empty() {
        return Ok(vec![outline; 3].into());
    }
    let (x, axis) = (group.terms_in(reduce, x)?, group.axes.start);
    let take = |terms: &Range<usize>| Ok(vec![cut(&x, axis, terms.clone())?]);
    let mut outputs = group.terms.part(shard, [axis], take, |terms| group.sum(&take(&terms)?))?;
    outputs.push(outline);
    Ok(outputs)
}

/// [`reduce_part`] along the first axis of a tensor that has elements, of which about so many rows are made at a time.
pub(super) fn reduce_in_slices(
    reduce: &Reduce,
    along: &ShardedAxis,
    shard: u32,
    slice_rows: usize,
    make: impl Fn(Range<usize>) -> Result<Tensor>,
) -> Result<Outputs> {
    let outline = detached(make(0..0)?)?;
    let group = Group::new(reduce, along, outline.shape());
    let width = group.terms.width;
    let take = |terms: &Range<usize>| {
        // A reduction of no rows may be an error.
        let rows = terms.start / width..terms.end.div_ceil(width).max(1);
        let first = terms.start % width;
        Ok(vec![group.terms_in(reduce, &make(rows)?)?.slice_rows(first..first + terms.len())])
    };
    let sum = |terms| group.sum_by_halves(terms, slice_rows * width, &take);
    let mut outputs = group.terms.part(shard, [0], take, sum)?;
    outputs.push(outline);
    Ok(outputs)
}

pub(super) fn merge_reduction(reduce: &Reduce, along: &ShardedAxis, parts: &[[Tensor; 3]]) -> Result<Tensor> {
    let (dtype, mut shape) = (parts[0][2].dtype(), parts[0][2].shape().to_vec());
    shape[along.axis] = along.length;
    if shape.contains(&0) {
        return kernels::reduce(reduce.op, &Tensor::scratch(dtype, &shape)?, &reduce.axes, reduce.keep_dims);
    }
    let group = Group::new(reduce, along, &shape);
    let merged = group.terms.merge(parts, [group.axes.start], |terms| group.sum(terms), group.combiner())?;
    let mut output = kernels::reduce(group.op, &merged, &reduce.axes, reduce.keep_dims)?;
    if reduce.op != ReduceOp::Mean {
        return Ok(output);
    }
    let count = reduce.axes.iter().map(|&axis| shape[axis]).product::<usize>() as f64;
    let mut count = if dtype == DType::F32 { Tensor::scalar(count as f32) } else { Tensor::scalar(count) };
    kernels::binary(BinaryOp::Div, &mut output, &mut count)
}

fn product_terms(along: &ShardedAxis) -> Terms<'_> {
    Terms { tree: Pairwise::ELEMENTS, along, repeats: 1, width: 1 }
}

fn multiply(matmul: &Matmul, factors: &[Tensor]) -> Result<Tensor> {
    kernels::matmul(&factors[0], matmul.transpose_a, &factors[1], matmul.transpose_b)
}

pub(super) fn product_part(
    matmul: &Matmul,
    along: &ShardedAxis,
    shard: u32,
    [a, b]: [&Tensor; 2],
) -> Result<Outputs> {
    let [a_axis, b_axis] = summed_axes(matmul, [a.shape().len(), b.shape().len()]);
    let take =
        |terms: &Range<usize>| Ok(vec![cut(a, a_axis, terms.clone())?, cut(b, b_axis, terms.clone())?]);
    product_terms(along).part(shard, [a_axis, b_axis], take, |terms| multiply(matmul, &take(&terms)?))
}

pub(super) fn merge_product(matmul: &Matmul, along: &ShardedAxis, parts: &[[Tensor; 3]]) -> Result<Tensor> {
    let axes = summed_axes(matmul, [1, 2].map(|factor| parts[0][factor].shape().len()));
    product_terms(along).merge(parts, axes, |factors| multiply(matmul, factors), BinaryOp::Add)
}
