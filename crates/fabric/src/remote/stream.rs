//! A non-blocking socket, in the clear or under TLS.

use std::cell::RefCell;
use std::io::{self, Read, Write};

use mio::net::TcpStream;
use stepwise_transport::Tls;

use super::frame::Outbox;
use super::tls::Session;

/// Bytes on the sockets, as the network sees them.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub(super) sent: u64,
    pub(super) received: u64,
}

thread_local! {
    /// All of a thread's links read into, and seal into, this one place, so that it stays in the cache.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 256 << 10]);
}

pub(super) struct Stream {
    pub(super) socket: TcpStream,
    tls: Option<Box<Session>>,
}

impl Stream {
    pub(super) fn new(socket: TcpStream, tls: Option<&Tls>, dials: bool) -> io::Result<Self> {
        stepwise_transport::tune_for_bursts(&socket)?;
        stepwise_transport::limit_back_off(&socket);
        Ok(Self { socket, tls: tls.map(|tls| Session::new(tls, dials).map(Box::new)).transpose()? })
    }

    /// Sends from `outbox` until it is empty or the socket is full.
    pub(super) fn write(&mut self, outbox: &mut Outbox, traffic: &mut Traffic) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            while !outbox.is_empty()
                && let Some(bytes) = unless_blocked(|| self.socket.write_vectored(&outbox.slices()))?
            {
                outbox.consume(bytes);
                traffic.sent += bytes as u64;
            }
            return Ok(());
        };
        let mut send = |bytes: &[u8]| {
            let mut sent = 0;
            while sent < bytes.len()
                && let Some(more) = unless_blocked(|| self.socket.write(&bytes[sent..]))?
            {
                sent += more;
            }
            traffic.sent += sent as u64;
            io::Result::Ok(sent)
        };
        tls.unsent.drain(..send(&tls.unsent)?);
        BUFFER.with_borrow_mut(|buffer| {
            while tls.unsent.is_empty()
                && let sealed @ [_, ..] = tls.seal(outbox, buffer)?
            {
                tls.unsent = sealed[send(sealed)?..].to_vec();
            }
            Ok(())
        })
    }

    /// Whether sealed records are waiting for the socket.
    pub(super) fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| !tls.unsent.is_empty())
    }

    /// Reads once, and gives what that yields to `sink`. True if there may be more.
    pub(super) fn read(
        &mut self,
        traffic: &mut Traffic,
        mut sink: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        BUFFER.with_borrow_mut(|buffer| {
            let unread = self.tls.as_ref().map_or(&[][..], |tls| &tls.unread);
            let start = unread.len();
            buffer[..start].copy_from_slice(unread);
            let read = match unless_blocked(|| self.socket.read(&mut buffer[start..]))? {
                None => return Ok(false),
                Some(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Some(read) => read,
            };
            traffic.received += read as u64;
            match &mut self.tls {
                Some(tls) => tls.open(&mut buffer[..start + read], &mut sink)?,
                None => sink(&buffer[..read])?,
            }
            Ok(start + read == buffer.len())
        })
    }
}

fn unless_blocked(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<Option<usize>> {
    loop {
        match call() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            outcome => return outcome.map(Some),
        }
    }
}
