//! TLS 1.3 for links that carry tensors. rustls shakes hands and derives every key; the records are sealed and opened
//! here, in the buffer that the socket reads and writes, because rustls would copy each byte three times more.

mod handshake;
mod records;

use std::io;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::{ClientConfig, ServerConfig};
use stepwise_transport::Tls;

use self::handshake::{Handshake, Side};
pub(super) use self::records::MOST_RECORD_BYTES;
use self::records::{Records, take_record};
use super::frame::Outbox;
use crate::malformed;

/// A node's credentials, set up to hand over the keys of each session.
pub(super) struct Credentials {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Credentials {
    pub(super) fn new(tls: &Tls) -> Self {
        let (mut client, mut server) = (ClientConfig::clone(&tls.client), ServerConfig::clone(&tls.server));
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        Self { client: Arc::new(client), server: Arc::new(server) }
    }

    /// Starts the session of an end that dials, or of one that was dialled. Its first words go to `out`.
    pub(super) fn start(&self, dials: bool, out: &mut Vec<u8>) -> io::Result<Session> {
        let side = match dials {
            true => {
                UnbufferedClientConnection::new(self.client.clone(), Tls::server_name()).map(Side::Client)
            }
            false => UnbufferedServerConnection::new(self.server.clone()).map(Side::Server),
        };
        let mut handshake = Box::new(Handshake::new(side.map_err(malformed)?));
        handshake.advance(&[], out)?;
        Ok(Session { handshake: Some(handshake), records: None, partial: Vec::new() })
    }
}

/// One end of a connection, without its socket. After any error it must be dropped.
pub(super) struct Session {
    handshake: Option<Box<Handshake>>,
    /// Only once the peer has proved to be a node.
    records: Option<Box<Records>>,
    /// The start of a record whose end has not come.
    partial: Vec<u8>,
}

impl Session {
    /// Moves bytes from `outbox` into `buffer` as records, and gives their length. None go during the handshake.
    pub(super) fn seal(&mut self, outbox: &mut Outbox, buffer: &mut [u8]) -> io::Result<usize> {
        self.records.as_mut().map_or(Ok(0), |records| records.seal(outbox, buffer))
    }

    /// What must stand in front of the next bytes from the socket when they are given to [`Self::open`].
    pub(super) fn partial(&self) -> &[u8] {
        &self.partial
    }

    /// Gives the contents of each whole record to `sink`. The handshake's answers go to `out`.
    pub(super) fn open(
        &mut self,
        mut bytes: &mut [u8],
        out: &mut Vec<u8>,
        mut sink: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while let Some(record) = take_record(&mut bytes)? {
            if let Some(records) = &mut self.records {
                sink(records.open(record)?)?;
                continue;
            }
            let mut handshake = self.handshake.take().ok_or_else(|| malformed("the handshake failed"))?;
            match handshake.advance(record, out)? {
                true => self.records = Some(Box::new(handshake.finish()?)),
                false => self.handshake = Some(handshake),
            }
        }
        self.partial.clear();
        self.partial.extend_from_slice(bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
