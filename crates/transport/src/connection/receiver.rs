//! Reads frames, decodes their messages, and tells a long message from a silence.

use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;
use tokio::time::Instant;

use super::{Reader, recycle};
use crate::delivery::{LEAST_PROGRESS_BYTES, PROGRESS_INTERVAL};
use crate::frame::Fragment;
use crate::{EarlyArrivals, Encoding, Error, Result, frame};

/// The least room offered to a read.
pub(super) const READ_BYTES: usize = 16 << 10;
/// A long message shows that its sender is alive each time that this much more of it has come.
const PROGRESS_BYTES: u64 = 256 << 10;

/// The receiving half of a connection. After any error it is of no further use, except that an [unreadable](Error::Unreadable)
/// message can be [skipped](Self::skip).
pub struct Receiver<T> {
    reader: Reader,
    pub(crate) encoding: Encoding,
    buffer: Vec<u8>,
    consumed: usize,
    ever_read: u64,
    /// When the frame that is arriving began or last showed progress, and `ever_read` as of that.
    progress: Option<(Instant, u64)>,
    /// What arrives beyond lost packets, and how much ever has.
    early: Option<(EarlyArrivals, u64)>,
    message: PhantomData<fn() -> T>,
}

impl<T> Receiver<T> {
    pub(super) fn new(reader: Reader, encoding: Encoding, early: Option<EarlyArrivals>) -> Self {
        let (buffer, early) = (Vec::new(), early.map(|early| (early, 0)));
        Self {
            reader,
            encoding,
            buffer,
            consumed: 0,
            ever_read: 0,
            progress: None,
            early,
            message: PhantomData,
        }
    }
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The same receiver, for a connection that goes on with messages of another type.
    pub fn retyped<U>(self) -> Receiver<U> {
        let Self { reader, encoding, buffer, consumed, ever_read, progress, early, message: _ } = self;
        Receiver { reader, encoding, buffer, consumed, ever_read, progress, early, message: PhantomData }
    }

    /// The next message, or [`Error::Closed`]. Nothing is lost if this is cancelled.
    pub async fn recv(&mut self) -> Result<T> {
        loop {
            if !self.has_whole_frame()? {
                self.fill().await?;
            } else if let Some(message) = self.try_recv()? {
                return Ok(message);
            }
        }
    }

    /// Like [`recv`](Self::recv), but gives `None` now and then while a long message is arriving. Heartbeats wait
    /// behind such a message, so whoever watches for silence must count this as one.
    pub async fn recv_or_progress(&mut self) -> Result<Option<T>> {
        self.await_frame().await?;
        self.try_recv()
    }

    /// Waits for the next frame to have all arrived, but gives false now and then while a long one is arriving.
    pub(crate) async fn await_frame(&mut self) -> Result<bool> {
        loop {
            if self.has_whole_frame()? {
                self.progress = None;
                return Ok(true);
            }
            let unread = &self.buffer[self.consumed..];
            if !unread.is_empty() {
                let now = Instant::now();
                let (shown_at, before) =
                    *self.progress.get_or_insert((now, self.ever_read - unread.len() as u64));
                let enough =
                    if now - shown_at < PROGRESS_INTERVAL { PROGRESS_BYTES } else { LEAST_PROGRESS_BYTES };
                if self.ever_read - before >= enough {
                    self.progress = Some((now, self.ever_read));
                    return Ok(false);
                }
            }
            if !self.fill_or_progress().await? {
                return Ok(false);
            }
        }
    }

    fn has_whole_frame(&self) -> Result<bool> {
        let unread = &self.buffer[self.consumed..];
        Ok(frame::message_bytes(unread)?.is_some_and(|bytes| frame::HEADER_BYTES + bytes <= unread.len()))
    }

    /// The next frame, if it is a fragment that an earlier read already brought in.
    pub(crate) fn try_recv_fragment(&mut self) -> Result<Option<Fragment<'_>>> {
        let Some((fragment, bytes)) = Fragment::decode(&self.buffer[self.consumed..])? else {
            return Ok(None);
        };
        self.consumed += bytes;
        Ok(Some(fragment))
    }

    /// The size of the next message, once its header has come. Nothing is lost if this is cancelled.
    pub async fn next_size(&mut self) -> Result<usize> {
        loop {
            if let Some(bytes) = frame::message_bytes(&self.buffer[self.consumed..])? {
                return Ok(bytes);
            }
            self.fill().await?;
        }
    }

    /// The first of the pair that is the next message, as soon as that has come. Nothing is lost if this is cancelled.
    pub async fn peek<P: DeserializeOwned>(&mut self) -> Result<P> {
        const PREFIX_BYTES: usize = 32;
        let bytes = frame::HEADER_BYTES + self.next_size().await?;
        while self.buffer.len() - self.consumed < bytes.min(frame::HEADER_BYTES + PREFIX_BYTES) {
            self.fill().await?;
        }
        let prefix = self.encoding.read_first(&self.buffer[self.consumed + frame::HEADER_BYTES..]);
        prefix.map_err(|error| Error::Malformed(error.to_string()))
    }

    /// Throws the next message away as it arrives. It must not be cancelled.
    pub async fn skip(&mut self) -> Result<()> {
        let mut left = frame::HEADER_BYTES + self.next_size().await?;
        loop {
            let taken = left.min(self.buffer.len() - self.consumed);
            self.consumed += taken;
            left -= taken;
            if left == 0 {
                return Ok(());
            }
            self.fill().await?;
        }
    }

    /// Waits for the rest of the next message, unless nothing more of it comes for as long as `stall`. `note_read` is told how many
    /// bytes each read brings, and how long they were waited for.
    pub async fn await_rest(
        &mut self,
        stall: Duration,
        mut note_read: impl FnMut(u64, Duration),
    ) -> Result<()> {
        let bytes = frame::HEADER_BYTES + self.next_size().await?;
        while self.buffer.len() - self.consumed < bytes {
            let (before, began) = (self.read_bytes(), Instant::now());
            tokio::time::timeout(stall, self.fill_or_progress()).await.map_err(|_| Error::TimedOut)??;
            note_read(self.read_bytes() - before, began.elapsed());
        }
        Ok(())
    }

    /// Like [`recv`](Self::recv), but checks and decodes the message on another thread. It must not be cancelled.
    ///
    /// If over `most_structure` of its bytes are outside arrays and text, or it is [unreadable](Error::Unreadable), it gives
    /// only the first of the pair that the message is, and the error.
    /// It waits as [`await_rest`](Self::await_rest) does.
    pub async fn recv_large<P: DeserializeOwned + Send + 'static>(
        &mut self,
        most_structure: usize,
        stall: Duration,
        note_read: impl FnMut(u64, Duration),
    ) -> Result<std::result::Result<T, (P, Error)>>
    where
        T: Send + 'static,
    {
        let bytes = frame::HEADER_BYTES + self.next_size().await?;
        self.buffer.drain(..std::mem::take(&mut self.consumed));
        self.buffer.reserve_exact((bytes + READ_BYTES).saturating_sub(self.buffer.len()));
        self.await_rest(stall, note_read).await?;
        let later = self.buffer.split_off(bytes);
        let whole = std::mem::replace(&mut self.buffer, later);
        let encoding = self.encoding;
        let decoded = tokio::task::spawn_blocking(move || {
            let body = frame::checked_body(&whole)?.expect("the whole frame has arrived");
            let undecoded = |error| frame::undecoded(encoding, error);
            match encoding.read_within(body, most_structure).map_err(undecoded) {
                Err(error @ (Error::TooIntricate | Error::Unreadable(_))) => {
                    Ok(Err((encoding.read_first(body).map_err(undecoded)?, error)))
                }
                decoded => decoded.map(Ok),
            }
        });
        decoded.await.map_err(|error| Error::Malformed(error.to_string()))?
    }

    /// The next message if an earlier read already brought it in, unless it is of a kind that a later version has added, and is
    /// skipped. Makes no system call.
    pub fn try_recv(&mut self) -> Result<Option<T>> {
        let Some(body) = frame::checked_body(&self.buffer[self.consumed..])? else { return Ok(None) };
        // A message that finds a bug in decoding must cost only its own connection.
        let decoded = catch_unwind(AssertUnwindSafe(|| frame::read_or_skip(self.encoding, body)));
        let message =
            decoded.map_err(|_| Error::Malformed("its decoding panicked, which is a bug".into()))??;
        self.consumed += frame::HEADER_BYTES + body.len();
        if self.consumed == self.buffer.len() {
            self.consumed = 0;
            recycle(&mut self.buffer);
        }
        Ok(message)
    }

    /// It grows with all that arrives. What comes beyond a lost packet may count twice.
    pub(crate) fn read_bytes(&self) -> u64 {
        self.ever_read + self.early.as_ref().map_or(0, |&(_, bytes)| bytes)
    }

    /// Gives false if more has arrived, but cannot be read yet.
    async fn fill_or_progress(&mut self) -> Result<bool> {
        self.make_room();
        let Some((early, early_bytes)) = &mut self.early else { return self.fill().await.map(|()| true) };
        tokio::select! {
            biased;
            count = self.reader.read_buf(&mut self.buffer) => self.count_read(count?).map(|()| true),
            bytes = early.progress() => {
                *early_bytes += bytes;
                Ok(false)
            }
        }
    }

    async fn fill(&mut self) -> Result<()> {
        self.make_room();
        let count = self.reader.read_buf(&mut self.buffer).await?;
        self.count_read(count)
    }

    /// The buffer grows only with the bytes that arrive, never with the length that a header claims.
    fn make_room(&mut self) {
        self.buffer.drain(..self.consumed);
        self.consumed = 0;
        self.buffer.reserve(READ_BYTES);
    }

    fn count_read(&mut self, count: usize) -> Result<()> {
        match count {
            0 => Err(Error::Closed),
            count => {
                self.ever_read += count as u64;
                Ok(())
            }
        }
    }
}
