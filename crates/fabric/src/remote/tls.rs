//! Mutual TLS on a non-blocking link between two nodes.
//!
//! Records are sealed into, and opened in, a buffer that the caller shares among its links. One for each link would be
//! out of the cache at every step. A link keeps only the bytes that have to wait for its socket.

use std::io;

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use stepwise_transport::{Peer, Tls};

use super::frame::Outbox;
use crate::malformed;

/// The most that TLS puts in a record.
const RECORD_BYTES: usize = 16 << 10;
/// Room for a sealed record, and for a change of keys before it.
const SEALED_BYTES: usize = RECORD_BYTES + 256;
/// The most bytes that may wait for the rest of a record or of a handshake's message.
const MOST_UNREAD_BYTES: usize = 64 << 10;

/// One end of a connection, without its socket. After any error it must be dropped.
pub(super) struct Session {
    end: End,
    /// Whether the peer has proved to be a node. Until then no data passes in either direction.
    is_trusted: bool,
    /// The start of a record, or of a handshake's message. It must come before the next bytes for [`Self::open`].
    pub(super) unread: Vec<u8>,
    /// Records that must go to the socket before any more are sealed.
    pub(super) unsent: Vec<u8>,
}

enum End {
    Dialler(UnbufferedClientConnection),
    Listener(UnbufferedServerConnection),
}

/// What one turn of rustls has come to.
enum Turn {
    /// It has more to do.
    Again,
    /// It waits for the peer, and has sealed this many bytes.
    Idle(usize),
}

/// A record's contents, and where it goes once it is sealed.
type Sealing<'a> = (&'a [u8], &'a mut [u8]);
type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> io::Result<()>;

impl Session {
    pub(super) fn new(tls: &Tls, dials: bool) -> io::Result<Self> {
        tls.begin_refresh();
        let end = match dials {
            true => UnbufferedClientConnection::new(tls.client.clone(), Tls::server_name()).map(End::Dialler),
            false => UnbufferedServerConnection::new(tls.server.clone()).map(End::Listener),
        };
        let mut session =
            Self { end: end.map_err(malformed)?, is_trusted: false, unread: Vec::new(), unsent: Vec::new() };
        session.open(&mut [], &mut |_| Ok(()))?;
        Ok(session)
    }

    /// Moves as much of `outbox` as fits into `buffer`, and gives the records.
    pub(super) fn seal<'a>(&mut self, outbox: &mut Outbox, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let ((scratch, sealed), mut end) = (buffer.split_at_mut(RECORD_BYTES), 0);
        let mut between = Vec::new();
        while self.is_trusted && !outbox.is_empty() && end + SEALED_BYTES <= sealed.len() {
            let plain = outbox.front(scratch);
            let (taken, sealing) = (plain.len(), (plain, &mut sealed[end..]));
            let mut sink = |_: &[u8]| unreachable!("every whole record has been opened");
            if let (_, Turn::Idle(length)) =
                self.end.turn(&mut self.unread, &mut sink, sealing, &mut between)?
            {
                assert!(length > 0, "a connection whose handshake has ended takes data");
                outbox.consume(taken);
                end += length;
            }
            sealed[end..][..between.len()].copy_from_slice(&between);
            end += std::mem::take(&mut between).len();
        }
        Ok(&sealed[..end])
    }

    /// Takes bytes from the socket, and gives whatever they decrypt to to `sink`.
    pub(super) fn open(&mut self, mut bytes: &mut [u8], sink: Sink) -> io::Result<()> {
        loop {
            // The turn that ends the handshake can bring data too.
            let mut early = Vec::new();
            let mut hold = |data: &[u8]| io::Write::write_all(&mut early, data);
            let receiver: Sink = if self.is_trusted { sink } else { &mut hold };
            let (used, turn) = self.end.turn(bytes, receiver, (&[], &mut []), &mut self.unsent)?;
            bytes = &mut bytes[used..];
            self.is_trusted = self.is_trusted || self.end.has_met_a_node()?;
            if !early.is_empty() {
                assert!(self.is_trusted, "rustls gives no data during the handshake");
                sink(&early)?;
            }
            if let Turn::Idle(_) = turn {
                break;
            }
        }
        if bytes.len() > MOST_UNREAD_BYTES {
            return Err(malformed("a handshake's message is too long"));
        }
        self.unread = bytes.to_vec();
        Ok(())
    }
}

impl End {
    /// False during the handshake.
    fn has_met_a_node(&self) -> io::Result<bool> {
        let state: &rustls::CommonState = match self {
            Self::Dialler(connection) => connection,
            Self::Listener(connection) => connection,
        };
        match state.is_handshaking() {
            true => Ok(false),
            false if matches!(Peer::from_certificates(state.peer_certificates()), Ok(Peer::Node)) => Ok(true),
            false => Err(malformed("the peer is not a node")),
        }
    }

    /// Also gives how much of `incoming` it has finished with. TLS's own messages are added to `messages`.
    fn turn(
        &mut self,
        incoming: &mut [u8],
        sink: Sink,
        sealing: Sealing,
        messages: &mut Vec<u8>,
    ) -> io::Result<(usize, Turn)> {
        match self {
            Self::Dialler(end) => act_on(end.process_tls_records(incoming), sink, sealing, messages),
            Self::Listener(end) => act_on(end.process_tls_records(incoming), sink, sealing, messages),
        }
    }
}

fn act_on<Side>(
    UnbufferedStatus { mut discard, state }: UnbufferedStatus<Side>,
    sink: Sink,
    (plain, sealed): Sealing,
    messages: &mut Vec<u8>,
) -> io::Result<(usize, Turn)> {
    match state.map_err(malformed)? {
        ConnectionState::ReadTraffic(mut records) => {
            while let Some(record) = records.next_record().transpose().map_err(malformed)? {
                discard += record.discard;
                sink(record.payload)?;
            }
        }
        ConnectionState::EncodeTlsData(message) => encode(message, messages)?,
        ConnectionState::TransmitTlsData(queued) => queued.done(),
        ConnectionState::WriteTraffic(mut writer) => {
            return Ok((discard, Turn::Idle(writer.encrypt(plain, sealed).map_err(malformed)?)));
        }
        ConnectionState::BlockedHandshake => return Ok((discard, Turn::Idle(0))),
        _ => return Err(io::ErrorKind::UnexpectedEof.into()),
    }
    Ok((discard, Turn::Again))
}

fn encode<Side>(mut message: EncodeTlsData<Side>, out: &mut Vec<u8>) -> io::Result<()> {
    let start = out.len();
    if let Err(EncodeError::InsufficientSize(size)) = message.encode(&mut []) {
        out.resize(start + size.required_size, 0);
    }
    message.encode(&mut out[start..]).map(drop).map_err(malformed)
}

#[cfg(test)]
mod tests {
    use stepwise_transport::{Encoding, Security, credentials};

    use super::*;
    use crate::Parcel;
    use crate::remote::frame::Decoder;

    /// Sends parcels from the first moment on, in reads of `piece` bytes. Gives those that have arrived intact.
    fn carry(
        sent: &[Parcel],
        piece: usize,
        mut meddle: impl FnMut(&mut Session, &mut [u8]),
    ) -> io::Result<Vec<Parcel>> {
        let folder = tempfile::tempdir().unwrap();
        let security = Security::load(&credentials::create(folder.path()).unwrap()).unwrap();
        let mut sessions = [true, false].map(|dials| Session::new(security.tls().unwrap(), dials).unwrap());
        let (mut outboxes, mut decoder) = (<[Outbox; 2]>::default(), Decoder::new(false));
        decoder.trusting = true;
        sent.iter().for_each(|parcel| outboxes[0].push(parcel.clone(), Encoding::Compact, false));
        let (mut buffer, mut received) = (vec![0; 4 * RECORD_BYTES], Vec::new());
        for from in [0, 1].repeat(20) {
            let mut wire = std::mem::take(&mut sessions[from].unsent);
            let mut records = sessions[from].seal(&mut outboxes[from], &mut buffer)?.to_vec();
            if !records.is_empty() {
                meddle(&mut sessions[from], &mut records);
            }
            wire.extend(records);
            for bytes in wire.chunks(piece) {
                let to = &mut sessions[1 - from];
                to.open(&mut [&to.unread, bytes].concat(), &mut |mut plain| {
                    while let Some(parcel) = decoder.next(&mut plain)? {
                        received.push(parcel);
                    }
                    Ok(())
                })?;
            }
        }
        Ok(received)
    }

    fn parcels() -> [Parcel; 3] {
        [&[3, 300, 5000][..], &[], &[40_000, 1]].map(|lengths| Parcel::of_lengths(7, lengths))
    }

    #[test]
    fn data_survives_any_division_and_changes_of_key() {
        for piece in [1, 1000, RECORD_BYTES, 1 << 20] {
            let received = carry(&parcels(), piece, |session, _| {
                let End::Dialler(end) = &mut session.end else { panic!("only the dialler sends") };
                let Ok(ConnectionState::WriteTraffic(writer)) = end.process_tls_records(&mut []).state else {
                    panic!("it has just written")
                };
                writer.refresh_traffic_keys().unwrap();
            });
            assert_eq!(received.unwrap(), parcels());
        }
    }

    #[test]
    fn a_changed_record_ends_the_connection() {
        assert!(carry(&parcels(), 1000, |_, records| records[records.len() / 2] ^= 1).is_err());
    }
}
