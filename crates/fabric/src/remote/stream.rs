//! A non-blocking socket, in the clear or under TLS.

use std::cell::RefCell;
use std::io::{self, Read, Write};

use mio::net::TcpStream;

use super::frame::Outbox;
use super::tls::{Credentials, MOST_RECORD_BYTES, Session};

/// Bytes on the sockets, as the network sees them.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub(super) sent: u64,
    pub(super) received: u64,
}

thread_local! {
    /// All of a thread's links read and seal in this one place, so that it stays in the second-level cache.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 16 * MOST_RECORD_BYTES]);
}

pub(super) struct Stream {
    pub(super) socket: TcpStream,
    tls: Option<Session>,
    /// Records that the socket has not taken yet.
    unsent: Vec<u8>,
}

impl Stream {
    pub(super) fn new(socket: TcpStream, credentials: Option<&Credentials>, dials: bool) -> io::Result<Self> {
        stepwise_transport::tune_for_bursts(&socket)?;
        let mut unsent = Vec::new();
        let tls = credentials.map(|credentials| credentials.start(dials, &mut unsent)).transpose()?;
        Ok(Self { socket, tls, unsent })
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
        if !self.unsent.is_empty() {
            match offer(&mut self.socket, &self.unsent, traffic)?.len() {
                0 => self.unsent = Vec::new(),
                left => drop(self.unsent.drain(..self.unsent.len() - left)),
            }
        }
        BUFFER.with_borrow_mut(|buffer| {
            while self.unsent.is_empty()
                && let length @ 1.. = tls.seal(outbox, buffer)?
            {
                self.unsent = offer(&mut self.socket, &buffer[..length], traffic)?.to_vec();
            }
            Ok(())
        })
    }

    /// Reads once, and gives what that yields to `sink`. True if there may be more.
    pub(super) fn read(
        &mut self,
        traffic: &mut Traffic,
        mut sink: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        BUFFER.with_borrow_mut(|buffer| {
            let partial = self.tls.as_ref().map_or(&[][..], Session::partial);
            let (start, room) = buffer.split_at_mut(partial.len());
            start.copy_from_slice(partial);
            let read = match unless_blocked(|| self.socket.read(room))? {
                None => return Ok(false),
                Some(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Some(read) => read,
            };
            traffic.received += read as u64;
            let end = partial.len() + read;
            match &mut self.tls {
                Some(tls) => tls.open(&mut buffer[..end], &mut self.unsent, sink)?,
                None => sink(&buffer[..end])?,
            }
            Ok(end == buffer.len())
        })
    }
}

/// Writes until the socket is full, and gives what is left.
fn offer<'a>(socket: &mut TcpStream, mut bytes: &'a [u8], traffic: &mut Traffic) -> io::Result<&'a [u8]> {
    while !bytes.is_empty()
        && let Some(written) = unless_blocked(|| socket.write(bytes))?
    {
        bytes = &bytes[written..];
        traffic.sent += written as u64;
    }
    Ok(bytes)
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
