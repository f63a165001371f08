//! What a folder and a bucket are both asked about an object, and what they answer.

use std::io;

use stepwise_tensor::{DType, Tensor};

/// The largest record, such as a manifest, that is written to the store or read from it.
pub(crate) const MAX_RECORD_BYTES: u64 = 1 << 30;

/// The outcome of [`Store::create`](crate::Store::create).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Created {
    /// This call made the record.
    New,
    /// The name was taken, perhaps by an earlier attempt of the caller's own: [`Store::get`](crate::Store::get) tells.
    AlreadyThere,
}

#[derive(Clone, Copy)]
pub(crate) enum Mode {
    Replace,
    IfAbsent,
}

pub(crate) enum Fetched {
    Missing,
    WrongSize(u64),
    Whole(Tensor),
}

/// Room for an object's bytes, aligned so that tensors can be laid over them.
pub(crate) fn buffer(bytes: u64) -> io::Result<Tensor> {
    Tensor::private(DType::Bool, &[usize::try_from(bytes).unwrap_or(usize::MAX)]).map_err(io::Error::other)
}
