//! A non-blocking socket, in the clear or under TLS.

use std::io::{self, BufRead, Read, Write};

use mio::net::TcpStream;
use stepwise_transport::Peer;

use super::frame::Outbox;
use crate::malformed;

/// Bytes on the sockets, as the network sees them.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub(super) sent: u64,
    pub(super) received: u64,
}

pub(super) struct Stream {
    pub(super) socket: TcpStream,
    tls: Option<Box<rustls::Connection>>,
}

/// Encrypted and waiting for the socket, at most. It stays in the second-level cache.
const MOST_SEALED_BYTES: usize = 256 << 10;

impl Stream {
    pub(super) fn new(socket: TcpStream, mut tls: Option<rustls::Connection>) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        if let Some(tls) = &mut tls {
            tls.set_buffer_limit(Some(MOST_SEALED_BYTES));
        }
        Ok(Self { socket, tls: tls.map(Box::new) })
    }

    /// Whether the other end has shown a node's certificate, or none is needed.
    pub(super) fn is_from_node(&self) -> bool {
        self.tls
            .as_ref()
            .is_none_or(|tls| matches!(Peer::from_certificates(tls.peer_certificates()), Ok(Peer::Node)))
    }

    /// Sends from `outbox` until it is empty or the socket is full.
    pub(super) fn write(&mut self, outbox: &mut Outbox, traffic: &mut Traffic) -> io::Result<()> {
        loop {
            let written = match &mut self.tls {
                Some(tls) if tls.wants_write() => tls.write_tls(&mut self.socket),
                _ if outbox.is_empty() => return Ok(()),
                Some(tls) if tls.is_handshaking() => return Ok(()),
                Some(tls) => {
                    outbox.consume(tls.writer().write_vectored(&outbox.slices())?);
                    continue;
                }
                None => self.socket.write_vectored(&outbox.slices()).inspect(|&bytes| outbox.consume(bytes)),
            };
            match written {
                Ok(bytes) => traffic.sent += bytes as u64,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads once into `scratch`, and gives what that yields to `sink`. Returns the bytes read.
    pub(super) fn read(
        &mut self,
        scratch: &mut [u8],
        mut sink: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<usize> {
        let read = match self.socket.read(scratch) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(0),
            other => other?,
        };
        let mut bytes = &scratch[..read];
        let Some(tls) = &mut self.tls else { return sink(bytes).map(|()| read) };
        while !bytes.is_empty() {
            if tls.read_tls(&mut bytes)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let mut waiting = tls.process_new_packets().map_err(malformed)?.plaintext_bytes_to_read();
            let mut reader = tls.reader();
            while waiting > 0 {
                let plain = reader.fill_buf()?;
                let length = plain.len();
                sink(plain)?;
                reader.consume(length);
                waiting -= length;
            }
        }
        Ok(read)
    }
}
