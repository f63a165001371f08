//! One connection between two agents.

use std::io;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use stepwise_tensor::Tensor;
use stepwise_trace::downtime::LinkSilences;
use stepwise_trace::lateness::{Lateness, Stamp};
use stepwise_transport::{
    Backlog, Delivery, EarlyArrivals, Encoding, LEAST_PROGRESS_BYTES, Progress, QueuedPackets,
};

use super::PeerId;
use super::frame::{Decoder, Outbox};
use super::stream::{Stream, Traffic};
use crate::Payload;

/// How long a backlog may excuse a link that brings nothing. A call allows 10 s for a fault to be noticed.
const LONGEST_HOLD_UP_TICKS: u32 = 80;

#[derive(Serialize, Deserialize)]
pub(super) enum Packet<M> {
    /// The dialler's first frame, and the answer to it. Nothing else is sent until both have passed.
    Hello(Hello),
    /// Sent when there is nothing else to say, so that silence means trouble.
    Ping(Stamp),
    Message(Stamp, M),
}

/// Its layout must never change: it is how two releases tell each other apart.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Hello {
    /// See [`stepwise_transport::Versions::to_word`].
    pub(super) versions: u16,
    pub(super) cluster: u64,
    pub(super) from: PeerId,
    pub(super) to: PeerId,
}

impl<M: Payload> Payload for Packet<M> {
    fn tensors(&mut self) -> Option<&mut Vec<Tensor>> {
        match self {
            Self::Message(_, message) => message.tensors(),
            Self::Hello(_) | Self::Ping(_) => None,
        }
    }
}

pub(super) struct Link<M> {
    pub(super) stream: Stream,
    pub(super) decoder: Decoder<Packet<M>>,
    pub(super) outbox: Outbox,
    /// Unknown on an accepted connection until its hello.
    pub(super) peer: Option<PeerId>,
    pub(super) greeted: bool,
    /// What to send in, once it is greeted.
    pub(super) encoding: Encoding,
    /// Since it last brought anything, or took more of a backlog.
    pub(super) ticks_since_read: u32,
    /// Since it last brought anything, even beyond a lost packet.
    pub(super) ticks_since_arrival: u32,
    pub(super) ticks_since_ping: u32,
    pub(super) lateness: Lateness,
    pub(super) silences: LinkSilences,
    /// Whether the last bytes that it brought ended no frame, so that more must be on their way.
    pub(super) is_mid_frame: bool,
    /// Within a host there is no cable to share, and no queue to fill.
    pub(super) is_within_host: bool,
    /// Since when the socket has had no room for all of the outbox.
    full_since: Option<Instant>,
    delivery: Delivery,
    early: EarlyArrivals,
    /// While it is stalled: the watch on its packets, and the ticks since one showed that it is only full.
    stall: Option<(QueuedPackets, u32)>,
    /// What has been written since the socket was last found empty.
    written_bytes: u64,
}

impl<M: Payload> Link<M> {
    pub(super) fn new(stream: Stream, peer: Option<PeerId>, checksum: bool) -> Self {
        let (decoder, outbox) = (Decoder::new(checksum), Outbox::default());
        Self {
            delivery: Delivery::of(&stream.socket),
            early: EarlyArrivals::of(&stream.socket),
            is_within_host: stream.socket.local_addr().is_ok_and(|it| it.ip().is_loopback()),
            stall: None,
            written_bytes: 0,
            stream,
            decoder,
            outbox,
            peer,
            greeted: false,
            encoding: Encoding::Tagged,
            ticks_since_read: 0,
            ticks_since_arrival: 0,
            ticks_since_ping: 0,
            lateness: Lateness::default(),
            silences: LinkSilences::default(),
            is_mid_frame: false,
            full_since: None,
        }
    }

    /// Sends what the socket will take. If that ends a backlog, gives how long it lasted.
    pub(super) fn write(&mut self, traffic: &mut Traffic) -> io::Result<Option<Duration>> {
        let before = traffic.sent;
        self.stream.write(&mut self.outbox, traffic)?;
        self.written_bytes += traffic.sent - before;
        if self.outbox.is_empty() {
            return Ok(self.full_since.take().map(|since| since.elapsed()));
        }
        self.full_since.get_or_insert_with(Instant::now);
        Ok(None)
    }

    /// The outbox counts as unacknowledged too.
    pub(super) fn progress(&self) -> Option<Progress> {
        let progress = self.delivery.progress_so_far()?;
        Some(Progress { unacknowledged: progress.unacknowledged + self.outbox.bytes(), ..progress })
    }

    pub(super) fn has_unsent(&self) -> bool {
        !self.outbox.is_empty() || self.stream.has_unsent()
    }

    /// A link that is carrying a long frame either way is not silent, though there may be nothing to read for seconds. Whether
    /// the peer itself runs is for the leader to find.
    ///
    /// Rule: what the peer takes speaks for the link only briefly, since a link can fail in one direction and still carry acknowledgements.
    pub(super) fn watch_backlog(&mut self) {
        let backlog = (self.written_bytes >= LEAST_PROGRESS_BYTES).then(|| self.delivery.look());
        if backlog == Some(Backlog::Empty) {
            self.written_bytes = 0;
        }
        let is_held_up = self.greeted && self.is_mid_frame && self.ticks_since_arrival > 0;
        if is_held_up && self.early.look().is_some() {
            self.ticks_since_arrival = 0;
        } else if self.ticks_since_arrival >= LONGEST_HOLD_UP_TICKS {
            self.ticks_since_read = self.ticks_since_arrival;
            return;
        } else if !backlog.is_some_and(Backlog::is_moving) {
            return;
        }
        self.ticks_since_read = 0;
        self.silences.note_busy();
    }

    /// Looks whether a link that `is_stalled` is only full.
    pub(super) fn watch_stall(&mut self, is_stalled: bool) {
        let socket = &self.stream.socket;
        if !is_stalled || !self.greeted || self.is_within_host {
            self.stall = None;
            return;
        }
        let (packets, ticks) =
            self.stall.get_or_insert_with(|| (QueuedPackets::of(socket), self.ticks_since_read));
        *ticks = if packets.look() { 0 } else { *ticks + 1 };
    }

    /// For how long it has shown no sign of working. Being full excuses it no longer than a backlog does.
    pub(super) fn silent_ticks(&self) -> u32 {
        let stall = self.stall.as_ref().filter(|_| self.ticks_since_arrival < LONGEST_HOLD_UP_TICKS);
        stall.map_or(self.ticks_since_read, |&(_, ticks)| ticks.min(self.ticks_since_read))
    }

    /// Reads once. True if there may be more.
    pub(super) fn read(&mut self, traffic: &mut Traffic, packets: &mut Vec<Packet<M>>) -> io::Result<bool> {
        let before = traffic.received;
        let more = self.stream.read(traffic, |mut bytes| {
            while let Some(packet) = self.decoder.next(&mut bytes)? {
                // A real peer's messages can share a read with its hello. A false one is closed after it.
                self.decoder.trusting |= self.peer.is_some() && matches!(packet, Packet::Hello(_));
                packets.push(packet);
            }
            Ok(())
        })?;
        if traffic.received > before && self.greeted {
            (self.ticks_since_read, self.ticks_since_arrival) = (0, 0);
        }
        Ok(more)
    }
}
