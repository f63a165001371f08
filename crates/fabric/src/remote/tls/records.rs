//! The record layer of RFC 8446, section 5, with the key updates of section 4.6.3.
//!
//! A record is a header, and then its contents and their kind under one seal. Nodes issue no session tickets, so a key
//! update is the only message that may follow the handshake. Any other, and any alert, ends the link.

use std::io;

use ring::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets};

use crate::malformed;
use crate::remote::frame::Outbox;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MOST_CONTENT_BYTES: usize = 1 << 14;
/// With all the padding that a peer may add.
pub(in crate::remote) const MOST_RECORD_BYTES: usize = HEADER_BYTES + MOST_CONTENT_BYTES + 256;

const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// The second also asks the peer to change its own key.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_IN_TURN: [u8; 5] = [24, 0, 0, 1, 1];

/// AES-GCM is good for 2^24.5 full records (section 5.5). Changing far sooner costs nothing, and means that every
/// long run does it.
const RECORDS_PER_KEY: u64 = 1 << 16;

/// Splits off the first record, if all of it is there.
pub(super) fn take_record<'a>(bytes: &mut &'a mut [u8]) -> io::Result<Option<&'a mut [u8]>> {
    let Some(&[_, _, _, high, low]) = bytes.first_chunk() else { return Ok(None) };
    match HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])) {
        length if length > MOST_RECORD_BYTES => Err(malformed("a record is too long")),
        length if length > bytes.len() => Ok(None),
        length => Ok(bytes.split_off_mut(..length)),
    }
}

/// What is left of rustls after the handshake.
pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl KeySchedule {
    fn next_for_sending(&mut self) -> io::Result<Key> {
        Key::new(match self {
            Self::Client(client) => client.update_tx_secret(),
            Self::Server(server) => server.update_tx_secret(),
        })
    }

    fn next_for_receiving(&mut self) -> io::Result<Key> {
        Key::new(match self {
            Self::Client(client) => client.update_rx_secret(),
            Self::Server(server) => server.update_rx_secret(),
        })
    }
}

/// The key of one direction, and how many records it has served.
struct Key {
    cipher: LessSafeKey,
    iv: Iv,
    records: u64,
}

impl Key {
    fn new(secrets: Result<(u64, ConnectionTrafficSecrets), Error>) -> io::Result<Self> {
        let (records, secrets) = secrets.map_err(malformed)?;
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(malformed("the cipher is not one that nodes offer")),
        };
        let cipher = LessSafeKey::new(UnboundKey::new(algorithm, key.as_ref()).map_err(malformed)?);
        Ok(Self { cipher, iv, records })
    }

    fn next_nonce(&mut self) -> Nonce {
        self.records += 1;
        Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, self.records - 1).0)
    }

    /// Makes a record at the start of `buffer`, of the bytes that `fill` writes and counts. Gives its length.
    fn seal(
        &mut self,
        kind: u8,
        buffer: &mut [u8],
        fill: impl FnOnce(&mut [u8]) -> usize,
    ) -> io::Result<usize> {
        let (header, rest) = buffer.split_at_mut(HEADER_BYTES);
        // With their kind the contents are then whole blocks of the cipher, which it is quickest with.
        let length = fill(&mut rest[..MOST_CONTENT_BYTES - 1]);
        rest[length] = kind;
        let (sealed, rest) = rest.split_at_mut(length + 1);
        let [high, low] = ((sealed.len() + TAG_BYTES) as u16).to_be_bytes();
        header.copy_from_slice(&[APPLICATION_DATA, 3, 3, high, low]);
        let nonce = self.next_nonce();
        let tag =
            self.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), sealed).map_err(malformed)?;
        rest[..TAG_BYTES].copy_from_slice(tag.as_ref());
        Ok(HEADER_BYTES + sealed.len() + TAG_BYTES)
    }

    /// A whole record's kind and contents.
    fn open<'a>(&mut self, record: &'a mut [u8]) -> io::Result<(u8, &'a [u8])> {
        let ((header, sealed), nonce) = (record.split_at_mut(HEADER_BYTES), self.next_nonce());
        let padded = self.cipher.open_in_place(nonce, Aad::from(&*header), sealed);
        let padded = padded.map_err(|_| malformed("a record is damaged or forged"))?;
        match padded.iter().rposition(|&byte| byte != 0) {
            Some(end) if header[0] == APPLICATION_DATA && padded.len() <= MOST_CONTENT_BYTES + 1 => {
                Ok((padded[end], &padded[..end]))
            }
            _ => Err(malformed("a record is malformed")),
        }
    }
}

pub(super) struct Records {
    sending: Key,
    receiving: Key,
    schedule: KeySchedule,
    /// Whether the peer has asked for a new key in what it is sent.
    owes_update: bool,
}

impl Records {
    pub(super) fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> io::Result<Self> {
        let (sending, receiving) = (Key::new(Ok(secrets.tx))?, Key::new(Ok(secrets.rx))?);
        Ok(Self { sending, receiving, schedule, owes_update: false })
    }

    /// Moves as much of `outbox` into `buffer` as is sure to fit, and gives the length of the records.
    pub(super) fn seal(&mut self, outbox: &mut Outbox, buffer: &mut [u8]) -> io::Result<usize> {
        let mut end = 0;
        while !outbox.is_empty() && buffer.len() - end >= MOST_RECORD_BYTES {
            if std::mem::take(&mut self.owes_update) || self.sending.records >= RECORDS_PER_KEY {
                end += self.sending.seal(HANDSHAKE, &mut buffer[end..], |contents| {
                    contents[..KEY_UPDATE.len()].copy_from_slice(&KEY_UPDATE);
                    KEY_UPDATE.len()
                })?;
                self.sending = self.schedule.next_for_sending()?;
            } else {
                let fill = |contents: &mut [u8]| outbox.move_into(contents);
                end += self.sending.seal(APPLICATION_DATA, &mut buffer[end..], fill)?;
            }
        }
        Ok(end)
    }

    /// The data in a whole record, which is opened where it lies.
    pub(super) fn open<'a>(&mut self, record: &'a mut [u8]) -> io::Result<&'a [u8]> {
        match self.receiving.open(record)? {
            (APPLICATION_DATA, data) => Ok(data),
            (HANDSHAKE, message) if message == KEY_UPDATE || message == KEY_UPDATE_IN_TURN => {
                self.owes_update |= message == KEY_UPDATE_IN_TURN;
                self.receiving = self.schedule.next_for_receiving()?;
                Ok(&[])
            }
            (kind, _) => Err(malformed(format!("the peer sent a record of kind {kind}"))),
        }
    }
}
