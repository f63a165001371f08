//! How a call and its answer cross: tensors and then JSON in a file in memory, and where that JSON lies over a socket.
//!
//! The file is sealed against shrinking, and this side only copies to it and from it. So nothing that the other does to it can be worse
//! than a wrong result of its own.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use memmap2::MmapRaw;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, OFlags, SealFlags, fcntl_add_seals, fcntl_setfl, memfd_create};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Shape, Tensor};

use crate::Fault;

/// Each tensor in the file begins at a multiple of this.
const ALIGNMENT_BYTES: usize = 64;
/// The longest answer that a stage's process may give, apart from its tensors.
const MOST_ANSWER_BYTES: usize = 16 << 20;

/// A tensor in the file: its type, its shape and where it begins.
#[derive(Serialize, Deserialize)]
pub(crate) struct Placed<T>(pub T, pub Shape, pub usize);

pub(crate) struct Mailbox {
    file: File,
    mapped: MmapRaw,
    socket: UnixStream,
}

impl Mailbox {
    /// With the other side's socket and file.
    pub fn new() -> io::Result<(Self, UnixStream, File)> {
        let file =
            File::from(memfd_create("stepwise-stage", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(ALIGNMENT_BYTES as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::SEAL)?;
        let (socket, other) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        Ok((Self { mapped: MmapRaw::map_raw(&file)?, file: file.try_clone()?, socket }, other, file))
    }

    /// Has this process sent `SIGIO` whenever there is news, or no longer.
    pub fn signal_news(&self, is_wanted: bool) -> io::Result<()> {
        // SAFETY: it takes no pointer.
        if is_wanted && unsafe { libc::fcntl(self.socket.as_raw_fd(), libc::F_SETOWN, libc::getpid()) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(fcntl_setfl(
            &self.socket,
            OFlags::NONBLOCK | if is_wanted { OFlags::ASYNC } else { OFlags::empty() },
        )?)
    }

    /// Sends some tensors, and the message that `describe` makes of their places.
    pub fn send<'a, T: Serialize>(
        &mut self,
        tensors: impl Iterator<Item = Option<&'a Tensor>>,
        describe: impl FnOnce(Vec<Option<Placed<DType>>>) -> T,
    ) -> io::Result<()> {
        let mut end = 0;
        let mut place = |tensor: &Tensor| {
            let start = end;
            end = (start + tensor.bytes().len()).next_multiple_of(ALIGNMENT_BYTES);
            self.write(tensor.bytes(), start).map(|()| Placed(tensor.dtype(), tensor.shape().into(), start))
        };
        let places = tensors.map(|tensor| tensor.map(&mut place).transpose()).collect::<io::Result<_>>()?;
        let message = serde_json::to_vec(&describe(places))?;
        self.write(&message, end)?;
        (&self.socket).write_all([end, message.len()].map(|it| (it as u64).to_le_bytes()).as_flattened())
    }

    /// Whether there is an answer, or the other side has gone, within this time.
    pub fn has_news(&self, patience: Duration) -> bool {
        let patience = patience.try_into().expect("it is far less than a century");
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&patience)).is_ok_and(|ready| ready > 0)
    }

    /// The answer, once [`Self::has_news`].
    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut words = [[0; 8]; 2];
        (&self.socket).read_exact(words.as_flattened_mut())?;
        let [start, bytes] = words.map(|it| u64::from_le_bytes(it) as usize);
        let mut message = vec![0; bytes.min(MOST_ANSWER_BYTES)];
        self.read(&mut message, start)?;
        Ok(serde_json::from_slice(&message)?)
    }

    /// A copy of a tensor that the answer names.
    pub fn take(&mut self, dtype: DType, shape: &[usize], start: usize) -> Result<Tensor, Fault> {
        let mut tensor = Tensor::scratch(dtype, shape)?;
        self.read(tensor.bytes_mut(), start)?;
        Ok(tensor)
    }

    fn write(&mut self, bytes: &[u8], start: usize) -> io::Result<()> {
        let end = start + bytes.len();
        if end > self.mapped.len() && end as u64 > self.file.metadata()?.len() {
            // A page takes no memory until it is used.
            self.file.set_len(2 * end as u64)?;
        }
        let place = self.reach(start, bytes.len())?;
        // SAFETY: that range is mapped, and no reference leads into it.
        unsafe { place.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        Ok(())
    }

    fn read(&mut self, bytes: &mut [u8], start: usize) -> io::Result<()> {
        let place = self.reach(start, bytes.len())?;
        // SAFETY: as above. The other side may be writing there, and only the copy is ever looked at.
        unsafe { place.copy_to_nonoverlapping(bytes.as_mut_ptr(), bytes.len()) };
        Ok(())
    }

    /// Where so many bytes are mapped, unless they are beyond the end of the file.
    fn reach(&mut self, start: usize, bytes: usize) -> io::Result<*mut u8> {
        let end = start.saturating_add(bytes);
        if end > self.mapped.len() {
            let length = (self.file.metadata()?.len() as usize).min(end.saturating_mul(2));
            if end > length {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.mapped = memmap2::MmapOptions::new().len(length).map_raw(&self.file)?;
        }
        Ok(self.mapped.as_mut_ptr().wrapping_add(start))
    }
}
