//! The other end is rustls with its own record layer, so these show that what is on the wire is TLS.

use std::io::{Read, Write};

use stepwise_transport::{Security, credentials};

use super::*;
use crate::Parcel;

struct Pair {
    ours: Session,
    theirs: rustls::Connection,
}

impl Pair {
    fn new(we_dial: bool) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let security = Security::load(&credentials::create(folder.path()).unwrap()).unwrap();
        let (tls, mut out) = (security.tls().unwrap(), Vec::new());
        let mut theirs: rustls::Connection = match we_dial {
            true => rustls::ServerConnection::new(tls.server.clone()).unwrap().into(),
            false => rustls::ClientConnection::new(tls.client.clone(), Tls::server_name()).unwrap().into(),
        };
        theirs.set_buffer_limit(None);
        let mut pair = Self { ours: Credentials::new(tls).start(we_dial, &mut out).unwrap(), theirs };
        for _ in 0..2 {
            pair.they_hear(&std::mem::take(&mut out));
            let mut wire = pair.they_say(&[]);
            pair.ours.open(&mut wire, &mut out, |_| unreachable!()).unwrap();
        }
        pair.they_hear(&out);
        pair
    }

    fn they_say(&mut self, data: &[u8]) -> Vec<u8> {
        let mut wire = Vec::new();
        self.theirs.writer().write_all(data).unwrap();
        while self.theirs.write_tls(&mut wire).unwrap() > 0 {}
        wire
    }

    fn they_hear(&mut self, mut wire: &[u8]) -> Vec<u8> {
        let mut data = Vec::new();
        while !wire.is_empty() {
            self.theirs.read_tls(&mut wire).unwrap();
            self.theirs.process_new_packets().unwrap();
            let _drained = self.theirs.reader().read_to_end(&mut data);
        }
        data
    }

    /// Sends a frame, checks that it arrives, and gives the number of records that it took.
    fn we_say(&mut self, length: usize, buffer: &mut [u8]) -> usize {
        let (mut outbox, mut heard, mut records) = (Outbox::default(), Vec::new(), 0);
        outbox.push(Parcel::of_lengths(1, &[length]), false);
        let frame: Vec<u8> = outbox.slices().iter().flat_map(|slice| slice.to_vec()).collect();
        while let length @ 1.. = self.ours.seal(&mut outbox, buffer).unwrap() {
            heard.extend(self.they_hear(&buffer[..length]));
            let mut wire = &mut buffer[..length];
            records += std::iter::from_fn(|| take_record(&mut wire).unwrap()).count();
        }
        assert_eq!(heard, frame);
        records
    }

    fn we_hear(&mut self, wire: &[u8], piece: usize) -> io::Result<Vec<u8>> {
        let mut data = Vec::new();
        for piece in wire.chunks(piece) {
            let mut bytes = [self.ours.partial(), piece].concat();
            self.ours.open(&mut bytes, &mut Vec::new(), |more| data.write_all(more))?;
        }
        Ok(data)
    }
}

#[test]
fn data_crosses_both_ways_however_it_is_divided() {
    let data: Vec<u8> = (0..70_000u32).map(|at| (at / 300) as u8).chain([0; 9]).collect();
    for we_dial in [false, true] {
        let mut pair = Pair::new(we_dial);
        for piece in [3, 1000, 16_406, 100_000] {
            let wire = pair.they_say(&data);
            assert_eq!(pair.we_hear(&wire, piece).unwrap(), data);
            pair.we_say(piece, &mut [0; 3 * MOST_RECORD_BYTES]);
        }
    }
}

#[test]
fn keys_change_with_use_and_when_the_peer_asks() {
    for we_dial in [false, true] {
        let (mut pair, mut buffer) = (Pair::new(we_dial), [0; MOST_RECORD_BYTES]);
        assert_eq!((0..70_000).map(|_| pair.we_say(1, &mut buffer)).sum::<usize>(), 70_001);

        pair.theirs.refresh_traffic_keys().unwrap();
        let wire = pair.they_say(b"under the new key");
        assert_eq!(pair.we_hear(&wire, 7).unwrap(), b"under the new key");
        assert_eq!([(); 2].map(|()| pair.we_say(1, &mut buffer)), [2, 1]);
    }
}

#[test]
fn a_record_that_is_changed_repeated_or_out_of_order_is_refused() {
    for at in 0..Pair::new(true).they_say(b"data").len() {
        let mut pair = Pair::new(true);
        let mut wire = [pair.they_say(b"data"), pair.they_say(&[1; 300])].concat();
        wire[at] ^= 1;
        assert!(pair.we_hear(&wire, 1000).is_err(), "byte {at}");
    }
    for order in [[0, 0], [1, 0]] {
        let mut pair = Pair::new(true);
        let records = [pair.they_say(b"first"), pair.they_say(b"second")];
        assert!(pair.we_hear(&order.map(|which| &records[which][..]).concat(), 1000).is_err());
    }
}

#[test]
fn an_alert_or_an_endless_record_ends_the_link() {
    let mut pair = Pair::new(true);
    pair.theirs.send_close_notify();
    let wire = pair.they_say(&[]);
    assert!(pair.we_hear(&wire, 1000).is_err());
    assert!(Pair::new(false).we_hear(&[23, 3, 3, 255, 255], 1000).is_err());
}
