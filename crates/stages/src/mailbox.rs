//! How a call and its answer cross: tensors and then JSON in a file in memory, and where that JSON lies over a socket.
//!
//! This side never maps the file, so nothing that the other does to it can be worse than an error.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Shape, Tensor};

use crate::Fault;

/// Each tensor in the file begins at a multiple of this.
const ALIGNMENT_BYTES: u64 = 64;
/// The longest answer that a stage's process may give, apart from its tensors.
const MOST_ANSWER_BYTES: u64 = 16 << 20;

/// A tensor in the file: its type, its shape and where it begins.
#[derive(Serialize, Deserialize)]
pub(crate) struct Placed<T>(pub T, pub Shape, pub u64);

pub(crate) struct Mailbox {
    pub memory: File,
    pub socket: UnixStream,
}

impl Mailbox {
    /// This side's, and the other's.
    pub fn pair() -> io::Result<(Self, Self)> {
        let memory = File::from(memfd_create("stepwise-stage", MemfdFlags::CLOEXEC)?);
        let (socket, other) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let other = Self { memory: memory.try_clone()?, socket: other };
        Ok((Self { memory, socket }, other))
    }

    /// Sends some tensors, and the message that `describe` makes of their places.
    pub fn send<T: Serialize>(
        &self,
        tensors: &[Tensor],
        describe: impl FnOnce(Vec<Placed<DType>>) -> T,
    ) -> io::Result<()> {
        let (mut places, mut end) = (Vec::with_capacity(tensors.len()), 0);
        for tensor in tensors {
            self.memory.write_all_at(tensor.bytes(), end)?;
            places.push(Placed(tensor.dtype(), tensor.shape().into(), end));
            end = (end + tensor.bytes().len() as u64).next_multiple_of(ALIGNMENT_BYTES);
        }
        let message = serde_json::to_vec(&describe(places))?;
        self.memory.write_all_at(&message, end)?;
        (&self.socket).write_all([end, message.len() as u64].map(u64::to_le_bytes).as_flattened())
    }

    /// Whether there is an answer, or the other side has gone, within this time.
    pub fn has_news(&self, patience: Duration) -> bool {
        let patience = patience.try_into().expect("it is far less than a century");
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&patience)).is_ok_and(|ready| ready > 0)
    }

    /// The answer, once [`Self::has_news`].
    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<T> {
        let mut words = [[0; 8]; 2];
        (&self.socket).read_exact(words.as_flattened_mut())?;
        let [start, bytes] = words.map(u64::from_le_bytes);
        let mut message = vec![0; bytes.min(MOST_ANSWER_BYTES) as usize];
        self.memory.read_exact_at(&mut message, start)?;
        Ok(serde_json::from_slice(&message)?)
    }

    /// A copy of a tensor that the answer names.
    pub fn take(&self, dtype: DType, shape: &[usize], start: u64) -> Result<Tensor, Fault> {
        let mut tensor = Tensor::scratch(dtype, shape)?;
        self.memory.read_exact_at(tensor.bytes_mut(), start)?;
        Ok(tensor)
    }
}
