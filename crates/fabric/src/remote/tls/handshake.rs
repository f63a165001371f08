//! Drives rustls until it has keys to hand over.

use std::io;

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{CommonState, Error};
use stepwise_transport::Peer;

use super::records::{KeySchedule, Records};
use crate::malformed;

/// Far more than any message of a handshake between nodes.
const MOST_PENDING_BYTES: usize = 128 << 10;

pub(super) enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

pub(super) struct Handshake {
    side: Side,
    /// Records that rustls has not finished with.
    pending: Vec<u8>,
}

impl Handshake {
    pub(super) fn new(side: Side) -> Self {
        Self { side, pending: Vec::new() }
    }

    fn state(&self) -> &CommonState {
        match &self.side {
            Side::Client(client) => client,
            Side::Server(server) => server,
        }
    }

    /// Takes a single record, so that rustls never sees one that follows the handshake. True if that is over.
    pub(super) fn advance(&mut self, record: &[u8], out: &mut Vec<u8>) -> io::Result<bool> {
        self.pending.extend_from_slice(record);
        if self.pending.len() > MOST_PENDING_BYTES {
            return Err(malformed("the handshake is too long"));
        }
        loop {
            let (used, is_waiting) = match &mut self.side {
                Side::Client(client) => act(client.process_tls_records(&mut self.pending), out)?,
                Side::Server(server) => act(server.process_tls_records(&mut self.pending), out)?,
            };
            self.pending.drain(..used);
            if is_waiting {
                return Ok(!self.state().is_handshaking());
            }
        }
    }

    /// Refuses any peer but a node.
    pub(super) fn finish(self) -> io::Result<Records> {
        if !matches!(Peer::from_certificates(self.state().peer_certificates()), Ok(Peer::Node)) {
            return Err(malformed("the peer is not a node"));
        }
        let hand_over = || -> Result<_, Error> {
            Ok(match self.side {
                Side::Client(client) => {
                    let (secrets, schedule) = client.dangerous_into_kernel_connection()?;
                    (secrets, KeySchedule::Client(schedule))
                }
                Side::Server(server) => {
                    let (secrets, schedule) = server.dangerous_into_kernel_connection()?;
                    (secrets, KeySchedule::Server(schedule))
                }
            })
        };
        let (secrets, schedule) = hand_over().map_err(malformed)?;
        Records::new(secrets, schedule)
    }
}

/// Does what rustls asks. Gives the bytes that it has finished with, and whether it now waits for the peer.
fn act<Data>(status: UnbufferedStatus<'_, '_, Data>, out: &mut Vec<u8>) -> io::Result<(usize, bool)> {
    match status.state.map_err(malformed)? {
        ConnectionState::EncodeTlsData(mut data) => {
            if let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) {
                let start = out.len();
                out.resize(start + size.required_size, 0);
                data.encode(&mut out[start..]).map_err(malformed)?;
            }
        }
        // `out` goes ahead of anything that is sealed later.
        ConnectionState::TransmitTlsData(data) => data.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
            return Ok((status.discard, true));
        }
        _ => return Err(malformed("the peer broke off the handshake")),
    }
    Ok((status.discard, false))
}
