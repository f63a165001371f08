//! What a folder and a bucket are both asked about an object, and what they answer.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};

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
    Disk(Arc<Spill>),
}

/// Room for one part on this machine's disk.
pub struct Spill {
    payer: Option<Arc<dyn Account>>,
    /// The first read takes this. One that is repeated has given it up, and asks for as much again.
    reserved: Mutex<Option<Tensor>>,
}

impl Spill {
    /// `None` if the disk has no room, or the `payer`'s share of it has none.
    pub fn reserve(bytes: u64, payer: Option<Arc<dyn Account>>) -> Option<Self> {
        let spill = Self { payer, reserved: Mutex::default() };
        let reserved = spill.take(usize::try_from(bytes).ok()?).ok()?;
        Some(Self { reserved: Some(reserved).into(), ..spill })
    }

    fn take(&self, bytes: usize) -> stepwise_tensor::Result<Tensor> {
        let reserved = self.reserved.lock().unwrap_or_else(PoisonError::into_inner).take();
        let _charging = self.payer.clone().map(charging);
        reserved.filter(|it| it.len() == bytes).map_or_else(|| Tensor::spilled(DType::Bool, &[bytes]), Ok)
    }
}

/// Room for an object's bytes, aligned so that tensors can be laid over them.
pub(crate) fn buffer(bytes: u64, room: &Room) -> io::Result<Tensor> {
    let bytes = usize::try_from(bytes).unwrap_or(usize::MAX);
    let buffer = match room {
        Room::Memory => Tensor::private(DType::Bool, &[bytes]),
        Room::Disk(spill) => spill.take(bytes),
    };
    buffer.map_err(|error| io::Error::other(Away::NoRoom(error.to_string())))
}
