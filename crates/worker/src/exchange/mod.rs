//! The kernels that carry rows and sums between replicas and shards.

mod bags;
mod combine;
mod directory;
mod id_table;
mod map;
mod products;
mod route;
mod rows;
mod stitch;
#[cfg(test)]
mod tests;
mod tree;

pub(crate) use bags::{bytes_to_combine, bytes_to_pool, combine_bags, join_bags, pool, runs};
pub(crate) use combine::{combine, combine_one};
pub(crate) use directory::{classify, unmarked};
pub(crate) use products::sum_of_products;
pub(crate) use route::{find, reroute, route, route_to_owners};
pub(crate) use rows::{collect, concat, deal, divide, divide_by};
use stepwise_program::Routing;
use stepwise_tensor::idle_cores::Borrowed;
use stepwise_tensor::kernels::home_of;
use stepwise_tensor::{NO_ROW, Result, Tensor, TensorError};
pub(crate) use stitch::{stitch, stitch_one};
pub(crate) use tree::tree_sum;

/// The idle cores that are worth borrowing to add so many rows. A busy table's task is often the last at work.
fn cores_for_rows(rows: usize, width: usize) -> Borrowed {
    /// What adding one element of a cold row costs, in multiply-adds.
    const ELEMENT_COST: usize = 8;
    Borrowed::for_effort(rows.saturating_mul(width).saturating_mul(ELEMENT_COST))
}

fn mismatch(message: impl Into<String>) -> TensorError {
    TensorError::Mismatch(message.into())
}

/// The first of some tensors, which must all have its type and its shape of row.
fn alike_rows(tensors: &[Tensor]) -> Result<&Tensor> {
    let first = tensors.first().ok_or_else(|| mismatch("there is nothing to put together"))?;
    let fits = |other: &Tensor| {
        !other.shape().is_empty()
            && other.dtype() == first.dtype()
            && other.row_shape().iter().eq(first.row_shape())
    };
    match tensors.iter().find(|other| !fits(other)) {
        None => Ok(first),
        Some(other) => Err(mismatch(format!("cannot join {:?} and {:?}", first.shape(), other.shape()))),
    }
}

/// That of `NO_ROW` is the one after the last.
#[inline(always)]
fn target_of(routing: &Routing, id: i64) -> Result<usize> {
    let id = if routing.by_key { home_of(id, routing.sharding.rows as i64) } else { id };
    match usize::try_from(id) {
        Ok(row) if row < routing.sharding.rows => {
            Ok(routing.target_of_shard[routing.sharding.shard_of(row) as usize] as usize)
        }
        _ if routing.takes_slots && id == NO_ROW => Ok(routing.targets as usize),
        _ => Err(TensorError::OutOfRange { index: id, size: routing.sharding.rows }),
    }
}

/// Consecutive ranges of `whole`'s rows, without a copy.
fn cut(whole: &Tensor, lengths: impl IntoIterator<Item = usize>) -> impl Iterator<Item = Tensor> {
    lengths.into_iter().scan(0, move |start, length| {
        *start += length;
        Some(whole.slice_rows(*start - length..*start))
    })
}
