//! Sums across replicas, in the order that the graph fixes.

use std::ops::Range;

use rayon::prelude::*;
use smallvec::SmallVec;
use stepwise_tensor::{Result, Tensor};

pub(super) use stepwise_tensor::sum::add_bytes as add;

use super::rows::{self, TableType};

/// [`crate::Op::ReplicaSum`].
pub(super) fn sum_replicas(mut terms: Vec<Tensor>) -> Result<Tensor> {
    if let Some(odd) = terms.iter().find(|term| term.shape() != terms[0].shape()) {
        return Err(rows::differing_shapes(&terms[0], odd));
    }
    sum_into_first(&mut terms);
    Ok(terms.swap_remove(0))
}

fn sum_into_first(terms: &mut [Tensor]) {
    if terms.len() > 1 {
        let (left, right) = terms.split_at_mut(terms.len().next_power_of_two() / 2);
        rayon::join(|| sum_into_first(left), || sum_into_first(right));
        add(right[0].dtype(), left[0].bytes_mut(), right[0].bytes());
    }
}

/// The same sum, of terms of one shape that are made as they are needed.
pub(super) fn sum_made(
    replicas: Range<usize>,
    term: &(impl Fn(usize) -> Result<Tensor> + Sync),
) -> Result<Tensor> {
    if replicas.len() == 1 {
        return term(replicas.start);
    }
    let middle = replicas.start + replicas.len().next_power_of_two() / 2;
    let (left, right) =
        rayon::join(|| sum_made(replicas.start..middle, term), || sum_made(middle..replicas.end, term));
    sum_replicas(vec![left?, right?])
}

/// One row of one replica's values. The order of the fields is the order of the sum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Term {
    row: usize,
    replica: usize,
    position: usize,
}

/// [`crate::Op::SumRows`].
pub(super) fn sum_rows(
    table: TableType,
    ids: &[Tensor],
    values: &[Tensor],
    are_slots: bool,
) -> Result<(Tensor, Tensor)> {
    let table = TableType { dtype: table.dtype.widened(), ..table };
    let check = |(ids, values)| {
        rows::check_values(table, ids, values)?;
        rows::positions(table, ids, are_slots)
    };
    let positions: Vec<_> = ids.par_iter().zip(values).map(check).collect();
    let mut terms = Vec::with_capacity(ids.iter().map(Tensor::len).sum());
    for (replica, positions) in positions.into_iter().enumerate() {
        let positions = positions?.into_iter().enumerate().filter(|&(_, row)| row != rows::NOWHERE);
        terms.extend(positions.map(|(position, row)| Term { row, replica, position }));
    }
    terms.par_sort_unstable();
    let groups: Vec<&[Term]> = terms.par_chunk_by(|a, b| a.row == b.row).collect();
    let distinct: Vec<i64> = groups.par_iter().map(|group| group[0].row as i64).collect();
    let mut sums = Tensor::scratch(table.dtype, &[&[groups.len()], table.row_shape()].concat())?;
    let rows = sums.bytes_mut().par_chunks_mut(table.row_bytes().max(1));
    rows.zip(groups).for_each(|(sum, group)| sum_terms(group, values, sum));
    Ok((Tensor::from_slice(&[distinct.len()], &distinct)?, sums))
}

/// Writes the sum of one row's terms, of which there is at least one.
fn sum_terms(terms: &[Term], values: &[Tensor], sum: &mut [u8]) {
    let (dtype, width) = (values[0].dtype(), sum.len());
    let (first, last) = (terms[0].replica, terms[terms.len() - 1].replica);
    if first == last {
        let row = |term: &Term| &values[first].bytes()[term.position * width..][..width];
        sum.copy_from_slice(row(&terms[0]));
        terms[1..].iter().for_each(|term| add(dtype, sum, row(term)));
    } else {
        // The smallest subtree that holds both ends forks at the highest bit in which they differ.
        let fork = 1 << (first ^ last).ilog2();
        let (left, right) = terms.split_at(terms.partition_point(|term| term.replica & fork == 0));
        let mut words = SmallVec::<[u64; 64]>::from_elem(0, width.div_ceil(8));
        let right_sum = &mut bytemuck::cast_slice_mut(&mut words)[..width];
        sum_terms(left, values, sum);
        sum_terms(right, values, right_sum);
        add(dtype, sum, right_sum);
    }
}
