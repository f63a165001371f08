//! The kernels that carry rows and sums between replicas and shards.

mod directory;
mod products;
mod route;
mod rows;
mod tree;

pub(crate) use directory::classify;
pub(crate) use products::sum_of_products;
pub(crate) use route::{combine, find, reroute, route, route_to_owners, stitch};
pub(crate) use rows::{collect, concat, deal, divide, divide_by};
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use stepwise_program::Routing;
use stepwise_tensor::{Result, Tensor, TensorError};
pub(crate) use tree::tree_sum;

/// The most that a hash map of ids takes for each, when it has just doubled.
const HASHED_ID_BYTES: usize = 40;

/// What ids are mixed with before they are hashed. No result depends on it. A user who knew the hash could choose ids that all
/// collide, and so keep a task's thread for hours.
fn hash_secret() -> i64 {
    static SECRET: LazyLock<i64> = LazyLock::new(|| RandomState::new().hash_one(0) as i64);
    *SECRET
}

fn mismatch(message: impl Into<String>) -> TensorError {
    TensorError::Mismatch(message.into())
}

/// The first of some tensors, which must all have its type and its shape of row.
fn alike_rows(tensors: &[Tensor]) -> Result<&Tensor> {
    let first = tensors.first().ok_or_else(|| mismatch("there is nothing to put together"))?;
    let fits = |other: &Tensor| {
        !other.shape().is_empty() && other.dtype() == first.dtype() && other.row_shape() == first.row_shape()
    };
    match tensors.iter().find(|other| !fits(other)) {
        None => Ok(first),
        Some(other) => Err(mismatch(format!("cannot join {:?} and {:?}", first.shape(), other.shape()))),
    }
}

#[inline]
fn target_of(routing: &Routing, id: i64) -> Result<usize> {
    match usize::try_from(id) {
        Ok(row) if row < routing.sharding.rows => {
            Ok(routing.target_of_shard[routing.sharding.shard_of(row) as usize] as usize)
        }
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

/// Where each run starts when runs of these lengths lie end to end, and then where the last one ends.
fn offsets(lengths: impl IntoIterator<Item = u32>) -> Vec<u32> {
    let mut offsets: Vec<u32> = lengths.into_iter().chain([0]).collect();
    offsets.iter_mut().fold(0, |start, slot| start + std::mem::replace(slot, start));
    offsets
}
