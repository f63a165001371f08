//! Saves system calls under TLS, which asks its socket for only 4 KiB at a time.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::task::coop::consume_budget;

/// How much a connection under TLS takes from its socket at a time, while a long message is arriving.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// A socket that is read in large pieces while it has more than its reader asks for. It has no buffer while it is idle.
pub(super) struct ReadAhead<S> {
    pub socket: S,
    buffer: Vec<u8>,
    consumed: usize,
    /// Whether the last read got all that it asked for.
    may_have_more: bool,
}

impl<S> ReadAhead<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, buffer: Vec::new(), consumed: 0, may_have_more: false }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAhead<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.consumed < this.buffer.len() {
            // The reader gives way to its thread's other connections as often as if it had asked the socket.
            ready!(pin!(consume_budget()).poll(cx));
        } else if this.may_have_more {
            let mut buffer = std::mem::take(&mut this.buffer);
            this.consumed = 0;
            buffer.clear();
            buffer.reserve_exact(READ_AHEAD_BYTES);
            ready!(pin!(this.socket.read_buf(&mut buffer)).poll(cx))?;
            this.buffer = buffer;
        } else {
            ready!(Pin::new(&mut this.socket).poll_read(cx, to))?;
        }
        let count = to.remaining().min(this.buffer.len() - this.consumed);
        to.put_slice(&this.buffer[this.consumed..][..count]);
        this.consumed += count;
        this.may_have_more = to.remaining() == 0;
        if !this.may_have_more {
            (this.buffer, this.consumed) = Default::default();
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ReadAhead<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn bytes_arrive_in_order_however_they_are_divided_and_no_buffer_is_left() {
        let sent = Vec::from_iter((0..3 * READ_AHEAD_BYTES + 5).map(|at| (at % 251) as u8));
        for (link_bytes, read_bytes) in [(1000, 4096), (4096, 4096), (10_000, 777), (1 << 20, 4096)] {
            let (mut near, far) = tokio::io::duplex(link_bytes);
            let (mut far, mut received, bytes) = (ReadAhead::new(far), Vec::new(), sent.clone());
            tokio::spawn(async move { near.write_all(&bytes).await.unwrap() });
            let (mut piece, mut has_read_ahead) = (vec![0; read_bytes], false);
            while let count @ 1.. = far.read(&mut piece).await.unwrap() {
                received.extend_from_slice(&piece[..count]);
                has_read_ahead |= far.consumed < far.buffer.len();
            }
            assert!(received == sent);
            assert_eq!((has_read_ahead, far.buffer.capacity()), (link_bytes > read_bytes, 0));
        }
    }
}
