//! Queues messages as frames, and writes them.

use std::marker::PhantomData;

use serde::Serialize;
use tokio::io::AsyncWriteExt;

use super::{Writer, recycle};
use crate::frame::Fragment;
use crate::{Encoding, Error, Result, frame};

/// The sending half of a connection.
pub struct Sender<T> {
    writer: Writer,
    pub(crate) encoding: Encoding,
    buffer: Vec<u8>,
    written: usize,
    ever_written: u64,
    message: PhantomData<fn(T)>,
}

impl<T> Sender<T> {
    pub(super) fn new(writer: Writer, encoding: Encoding) -> Self {
        Self { writer, encoding, buffer: Vec::new(), written: 0, ever_written: 0, message: PhantomData }
    }
}

impl<T: Serialize> Sender<T> {
    /// The same sender, for a connection that goes on with messages of another type.
    pub fn retyped<U>(self) -> Sender<U> {
        let Self { writer, encoding, buffer, written, ever_written, message: _ } = self;
        Sender { writer, encoding, buffer, written, ever_written, message: PhantomData }
    }

    /// Adds a message to the next [`flush`](Self::flush), so that several share one write.
    /// After an error nothing was added, and the connection is still good.
    pub fn queue(&mut self, message: &T) -> Result<()> {
        frame::encode_within(self.encoding, message, self.open_buffer(), usize::MAX)
    }

    /// Queues a message, unless its frame would be over `most_bytes`. Says whether it did.
    pub(crate) fn queue_within(&mut self, message: &T, most_bytes: usize) -> bool {
        frame::encode_within(self.encoding, message, self.open_buffer(), most_bytes).is_ok()
    }

    pub(crate) fn queue_fragment(&mut self, fragment: &Fragment) {
        fragment.encode(self.open_buffer());
    }

    pub(crate) fn written_bytes(&self) -> u64 {
        self.ever_written
    }

    fn open_buffer(&mut self) -> &mut Vec<u8> {
        // A sender that never quite catches up must not keep all that it ever wrote.
        if self.written > self.queued_bytes() {
            self.buffer.drain(..self.written);
            self.written = 0;
        }
        &mut self.buffer
    }

    /// Like [`queue`](Self::queue), for whole frames that [`frame::encode`] made from `T`s. The peer must be of this version.
    pub fn queue_frames(&mut self, mut frames: Vec<u8>) {
        if self.buffer.is_empty() {
            self.buffer = frames;
        } else {
            self.buffer.append(&mut frames);
        }
    }

    /// How much is queued and not yet written.
    pub fn queued_bytes(&self) -> usize {
        self.buffer.len() - self.written
    }

    /// Writes everything queued. If cancelled, the next call carries on where this one stopped.
    pub async fn flush(&mut self) -> Result<()> {
        while self.written < self.buffer.len() {
            match self.writer.write(&self.buffer[self.written..]).await? {
                0 => return Err(Error::Closed),
                count => {
                    self.written += count;
                    self.ever_written += count as u64;
                }
            }
        }
        self.written = 0;
        recycle(&mut self.buffer);
        Ok(self.writer.flush().await?)
    }

    /// Queues one message and flushes.
    pub async fn send(&mut self, message: &T) -> Result<()> {
        self.queue(message)?;
        self.flush().await
    }
}
