//! What a folder and a bucket are both asked about an object, and what they answer.

use std::io;
use std::sync::Arc;

use stepwise_tensor::account::{Account, charging};
use stepwise_tensor::{DType, Tensor};

use crate::error::Away;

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

/// Where what is read goes.
#[derive(Clone)]
pub(crate) enum Room {
    Memory,
    /// This machine's, within this account's share of it.
    Disk(Option<Arc<dyn Account>>),
}

/// Room for an object's bytes, aligned so that tensors can be laid over them.
pub(crate) fn buffer(bytes: u64, room: &Room) -> io::Result<Tensor> {
    let shape = [usize::try_from(bytes).unwrap_or(usize::MAX)];
    let buffer = match room {
        Room::Memory => Tensor::private(DType::Bool, &shape),
        Room::Disk(payer) => {
            let _charging = payer.clone().map(charging);
            Tensor::spilled(DType::Bool, &shape)
        }
    };
    buffer.map_err(|error| io::Error::other(Away::NoRoom(error.to_string())))
}
