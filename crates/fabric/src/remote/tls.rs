//! Mutual TLS on a non-blocking link between two nodes.

use std::io::{self, BufRead, Write};

use rustls::{ClientConnection, Connection, ServerConnection};
use stepwise_transport::{Peer, Tls};

use super::frame::Outbox;
use crate::malformed;

/// The most bytes that are encrypted ahead of the socket. This many stay in the second-level cache.
const MOST_UNSENT_BYTES: usize = 256 << 10;

/// One end of a connection, without its socket. After any error it must be dropped.
pub(super) struct Session {
    connection: Connection,
    /// Whether the peer has proved to be a node. Until then no data passes in either direction.
    is_trusted: bool,
}

impl Session {
    pub(super) fn new(tls: &Tls, dials: bool) -> io::Result<Self> {
        tls.begin_refresh();
        let connection = match dials {
            true => ClientConnection::new(tls.client.clone(), Tls::server_name()).map(Connection::from),
            false => ServerConnection::new(tls.server.clone()).map(Connection::from),
        };
        let mut connection = connection.map_err(malformed)?;
        connection.set_buffer_limit(Some(MOST_UNSENT_BYTES));
        Ok(Self { connection, is_trusted: false })
    }

    /// Encrypts as much of `outbox` as there is room for. True if there is anything for [`Self::write_to`].
    pub(super) fn encrypt(&mut self, outbox: &mut Outbox) -> io::Result<bool> {
        if self.is_trusted && !outbox.is_empty() {
            let taken = self.connection.writer().write_vectored(&outbox.slices())?;
            outbox.consume(taken);
        }
        Ok(self.connection.wants_write())
    }

    pub(super) fn write_to(&mut self, socket: &mut impl Write) -> io::Result<usize> {
        self.connection.write_tls(socket)
    }

    /// Takes bytes from the socket, and gives whatever they decrypt to to `sink`.
    pub(super) fn decrypt(
        &mut self,
        mut bytes: &[u8],
        mut sink: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            self.connection.read_tls(&mut bytes)?;
            let state = self.connection.process_new_packets().map_err(malformed)?;
            if !self.is_trusted && !self.connection.is_handshaking() {
                if !matches!(Peer::from_certificates(self.connection.peer_certificates()), Ok(Peer::Node)) {
                    return Err(malformed("the peer is not a node"));
                }
                self.is_trusted = true;
            }
            let (mut reader, mut left) = (self.connection.reader(), state.plaintext_bytes_to_read());
            while left > 0 {
                assert!(self.is_trusted, "rustls gives no data during the handshake");
                let chunk = reader.fill_buf()?;
                let length = chunk.len();
                sink(chunk)?;
                reader.consume(length);
                left -= length;
            }
            if state.peer_has_closed() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}
