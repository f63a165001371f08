//! An agent's connections to its peers: dialling, greeting, and noticing silence.
//!
//! Of two peers, the one with the lower id dials. Time is counted in ticks and not read from a clock, so an
//! agent that was itself frozen does not wake to blame its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use stepwise_trace::lateness::{self, Stamp};
use stepwise_transport::{Encoding, Security, Versions};

use super::frame::Outbox;
use super::link::{Hello, Link, Packet};
use super::pacer::{Pace, Pacer};
use super::stream::{Stream, Traffic};
use crate::{Payload, malformed};

/// A machine's number in its cluster.
pub type PeerId = u32;

/// Where a peer listens.
pub type Address = SocketAddr;

/// A link sends a ping after this many ticks, times the cluster's slack, unless it has a backlog. Pings also show a clock that has slipped.
const PING_TICKS: u32 = 5;
/// A link that brings nothing for this long has missed a ping.
const STALL_TICKS: u32 = 8;
/// A link that brings nothing for this many ticks, times the cluster's slack, is closed, and its peer counts as unreachable.
const SILENCE_TICKS: u32 = 30;
/// A peer that no plan needs is still dialled for this long, to learn when a cut has healed.
const REDIAL_TICKS: u32 = 6000;
/// A link that no plan needs is kept for this long. For good, they would add up to one with every machine.
const IDLE_TICKS: u32 = 600;
/// A link is read this many times in a turn, since a fast peer could otherwise keep the agent from everything else.
const MOST_READS_A_TURN: usize = 32;
/// How many more links than known peers an agent may have. Further connections are dropped.
const MOST_STRANGERS: usize = 2048;
/// A message below this size does not count against the pacer's windows.
const SMALL_BYTES: usize = 48 << 10;
/// Nothing more should be queued for a link that has this much to write.
const MOST_BACKLOG_BYTES: usize = 8 << 20;
/// The shortest delay on a link that is reported, whether in the sender's queue or on the way.
const SHORTEST_DELAY: Duration = Duration::from_millis(2);

/// What the mesh has to tell its agent.
#[derive(Debug, PartialEq)]
pub enum MeshEvent<M> {
    /// A message arrived.
    Message(PeerId, M),
    /// Messages to or from this wanted peer may have been lost.
    Broke(PeerId),
}

/// A delay on a link, which has just ended.
#[derive(Debug, PartialEq)]
pub enum LinkDelay {
    /// A frame from this peer took so much longer than the link's best.
    Arrival(PeerId, Duration),
    /// Frames for this peer waited so long for a connection, or for room in its socket.
    SendQueue(PeerId, Duration),
}

#[derive(Default)]
struct Peer {
    address: Option<Address>,
    wanted: bool,
    /// Greeted, or being dialled.
    link: Option<Token>,
    /// Messages that wait for a greeted link.
    waiting: Outbox,
    waiting_since: Option<Instant>,
    silent_ticks: u32,
    /// For how long it has been linked and not wanted.
    idle_ticks: u32,
}

/// The connections of one agent. Its event loop passes on their readiness, and ten ticks a second.
pub struct Mesh<M> {
    registry: Registry,
    listener: TcpListener,
    /// The listener's token. Those of links are all greater.
    first_token: Token,
    last_token: Token,
    security: Security,
    /// The cluster, and this machine's id in it.
    identity: Option<(u64, PeerId)>,
    peers: BTreeMap<PeerId, Peer>,
    links: FxHashMap<Token, Link<M>>,
    unflushed: Vec<Token>,
    /// The links whose sockets may have more to read.
    undrained: BTreeSet<Token>,
    is_congested: bool,
    pacer: Pacer,
    events: Vec<MeshEvent<M>>,
    delays: Vec<LinkDelay>,
    stalled: BTreeSet<PeerId>,
    silences: BTreeMap<PeerId, Duration>,
    /// The zero of its frames' stamps.
    origin: Instant,
    traffic: Traffic,
    /// What the times between pings, and of silence, are multiplied by.
    slack: u32,
}

impl<M: Payload> Mesh<M> {
    /// Listens at `address`. The mesh takes all tokens from `first_token` up.
    pub fn bind(
        address: Address,
        security: Security,
        registry: &Registry,
        first_token: Token,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::bind(address)?;
        stepwise_transport::tune_for_bursts(&listener)?;
        registry.register(&mut listener, first_token, Interest::READABLE)?;
        Ok(Self {
            registry: registry.try_clone()?,
            listener,
            first_token,
            last_token: first_token,
            security,
            identity: None,
            peers: BTreeMap::new(),
            links: FxHashMap::default(),
            unflushed: Vec::new(),
            undrained: BTreeSet::new(),
            is_congested: false,
            pacer: Pacer::default(),
            events: Vec::new(),
            delays: Vec::new(),
            stalled: BTreeSet::new(),
            silences: BTreeMap::new(),
            origin: Instant::now(),
            traffic: Traffic::default(),
            slack: 1,
        })
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<Address> {
        self.listener.local_addr()
    }

    /// Says who this machine is. Connections made under another identity are dropped.
    pub fn identify(&mut self, cluster: u64, id: PeerId) {
        if self.identity.replace((cluster, id)) != Some((cluster, id)) {
            self.links.clear();
            self.peers.clear();
        }
    }

    /// Makes pings this many times rarer, and waits as much longer for them.
    pub fn relax(&mut self, factor: u32) {
        self.slack = factor.max(1);
    }

    /// How many connections it has.
    pub fn links(&self) -> usize {
        self.links.len()
    }

    /// Says where a peer listens.
    pub fn locate(&mut self, peer: PeerId, address: Address) {
        let entry = self.peers.entry(peer).or_default();
        if entry.address.replace(address) != Some(address) {
            entry.silent_ticks = 0;
        }
    }

    /// Names the peers that plans need, and starts connecting to them.
    pub fn want(&mut self, wanted: &BTreeSet<PeerId>) {
        self.peers.iter_mut().for_each(|(id, peer)| peer.wanted &= wanted.contains(id));
        for &id in wanted {
            let (dials, peer) =
                (self.identity.is_some_and(|(_, own)| own < id), self.peers.entry(id).or_default());
            let is_new = !std::mem::replace(&mut peer.wanted, true);
            let patience = (SILENCE_TICKS - PING_TICKS) * self.slack;
            if is_new && !dials {
                // It had no reason to call until now.
                peer.silent_ticks = 0;
            } else if is_new && peer.silent_ticks > patience {
                // A cut may have healed since the last dial, so a fresh one has a moment to show that.
                if let Some(dial) = peer.link.take_if(|token| !self.links[token].greeted) {
                    self.links.remove(&dial);
                }
                peer.silent_ticks = patience;
            }
            peer.idle_ticks = 0;
            self.dial(id);
        }
    }

    /// The wanted peers that have been silent for too long. The silence of any other proves nothing: it may have
    /// moved, or restarted and forgotten that it is the one to dial.
    pub fn unreachable(&self) -> impl Iterator<Item = PeerId> {
        self.peers
            .iter()
            .filter(|(_, peer)| peer.wanted && peer.silent_ticks >= SILENCE_TICKS * self.slack)
            .map(|(&id, _)| id)
    }

    /// The bytes written to the sockets so far, and the bytes read.
    pub fn traffic(&self) -> (u64, u64) {
        (self.traffic.sent, self.traffic.received)
    }

    /// What has happened since the last call.
    pub fn events(&mut self) -> std::vec::Drain<'_, MeshEvent<M>> {
        self.events.drain(..)
    }

    /// The delays since the last call, apart from very short ones.
    pub fn delays(&mut self) -> std::vec::Drain<'_, LinkDelay> {
        self.delays.drain(..)
    }

    fn stamp(&self) -> Stamp {
        lateness::stamp(self.origin, Instant::now())
    }

    /// Adds a message to the next flush.
    pub fn queue(&mut self, to: PeerId, message: M) {
        let packet = Packet::Message(self.stamp(), message);
        let (checksum, peer) = (self.checksums(), self.peers.entry(to).or_default());
        match peer
            .link
            .and_then(|token| Some((token, self.links.get_mut(&token).filter(|link| link.greeted)?)))
        {
            Some((token, link)) => {
                // Otherwise it is already listed, or is waiting for the socket to have room.
                if link.outbox.is_empty() {
                    self.unflushed.push(token);
                }
                let before = link.outbox.bytes();
                link.outbox.push(packet, link.encoding, checksum);
                if let bytes @ SMALL_BYTES.. = link.outbox.bytes() - before
                    && !link.is_within_host
                {
                    self.pacer.note_handed(to, bytes);
                }
            }
            None => {
                if peer.waiting.is_empty() {
                    peer.waiting_since = Some(Instant::now());
                }
                // The peer's version is not known yet, and any can read this.
                peer.waiting.push(packet, Encoding::Tagged, checksum)
            }
        }
    }

    /// The socket on which a peer's messages come.
    pub fn socket(&self, peer: PeerId) -> Option<BorrowedFd<'_>> {
        Some(self.links.get(&self.peers.get(&peer)?.link?)?.stream.socket.as_fd())
    }

    /// Whether a socket has lately been too full for what was written to it.
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// How large a message should be queued for a peer now, if any. What is queued can no longer be overtaken.
    pub fn room(&self, to: PeerId, pace: Pace) -> usize {
        let Some(peer) = self.peers.get(&to) else { return MOST_BACKLOG_BYTES };
        let link = peer.link.and_then(|token| self.links.get(&token)).filter(|link| link.greeted);
        match link {
            _ if link.map_or(&peer.waiting, |link| &link.outbox).bytes() >= MOST_BACKLOG_BYTES => 0,
            Some(link) if !link.is_within_host && pace != Pace::Unpaced => {
                self.pacer.room((pace == Pace::Paced).then_some(to)).min(MOST_BACKLOG_BYTES)
            }
            _ => MOST_BACKLOG_BYTES,
        }
    }

    /// Whether a peer has greeted in this process's own version of the protocol.
    pub fn is_of_this_version(&self, peer: PeerId) -> bool {
        let link = self.peers.get(&peer).and_then(|peer| self.links.get(&peer.link?));
        link.is_some_and(|link| link.greeted && link.encoding == Encoding::Compact)
    }

    /// The bytes a second that this machine's link has carried while paced messages filled it, if they lately have.
    pub fn take_rate(&mut self) -> Option<f32> {
        self.pacer.take_rate()
    }

    /// Finds what room has been made since the last call. No readiness tells of that.
    pub fn look_for_room(&mut self, now: Instant) {
        self.pacer.look(now, |peer| self.links.get(&self.peers.get(&peer)?.link?)?.progress());
    }

    /// Whether [`Self::read_on`] has anything to do.
    pub fn is_undrained(&self) -> bool {
        !self.undrained.is_empty()
    }

    /// Goes on with the sockets that had more than one turn's worth. No readiness will come for them.
    pub fn read_on(&mut self) {
        for token in std::mem::take(&mut self.undrained) {
            if let Err(error) = self.read(token) {
                self.close(token, &error);
            }
        }
    }

    /// Writes what was queued, as one write to each peer.
    pub fn flush(&mut self) {
        std::mem::take(&mut self.unflushed).into_iter().for_each(|token| self.write(token));
    }

    /// Handles readiness on one of the mesh's tokens.
    pub fn ready(&mut self, event: &mio::event::Event) {
        let token = event.token();
        if token == self.first_token {
            return self.accept();
        }
        if event.is_readable() || event.is_read_closed() || event.is_error() {
            // A short read means that the socket is drained, unless its end is waiting behind the data.
            let outcome = self.read(token);
            let outcome =
                outcome.and_then(|()| if event.is_read_closed() { self.read(token) } else { Ok(()) });
            if let Err(error) = outcome {
                return self.close(token, &error);
            }
        }
        self.write(token);
    }

    /// The peers that have been heard again since the last call, after a silence too short to end their links.
    pub fn take_stalled(&mut self) -> BTreeSet<PeerId> {
        std::mem::take(&mut self.stalled)
    }

    /// Whether [`Self::take_silences`] has any.
    pub fn has_silences(&self) -> bool {
        !self.silences.is_empty()
    }

    /// For how long, since the last call, each link has brought nothing though something had been sent.
    pub fn take_silences(&mut self) -> BTreeMap<PeerId, Duration> {
        std::mem::take(&mut self.silences)
    }

    /// Pings, redials, and gives up on the silent.
    pub fn tick(&mut self) {
        let (checksum, stamp) = (self.checksums(), self.stamp());
        self.is_congested = self.is_congested && self.links.values().any(Link::has_unsent);
        for token in self.links.keys().copied().collect::<Vec<_>>() {
            let link = self.links.get_mut(&token).expect("only this turn of the loop closes it");
            link.watch_backlog();
            link.ticks_since_read += 1;
            link.ticks_since_arrival += 1;
            link.silences.tick();
            link.ticks_since_ping += 1;
            link.watch_stall(link.ticks_since_read >= STALL_TICKS * self.slack);
            if link.silent_ticks() > SILENCE_TICKS * self.slack {
                self.close(token, &io::ErrorKind::TimedOut.into());
            } else if link.greeted
                && link.ticks_since_ping >= PING_TICKS * self.slack
                && link.outbox.is_empty()
            {
                link.ticks_since_ping = 0;
                link.outbox.push(Packet::<M>::Ping(stamp), link.encoding, checksum);
                self.write(token);
            }
        }
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.tick_peer(id);
        }
        self.accept();
    }

    fn tick_peer(&mut self, id: PeerId) {
        let peer = self.peers.get_mut(&id).expect("listed by the caller");
        if let Some(link) = peer.link.map(|token| &self.links[&token]).filter(|link| link.greeted) {
            peer.silent_ticks = link.silent_ticks();
            peer.idle_ticks += u32::from(!peer.wanted);
            if let Some(token) = peer.link.filter(|_| peer.idle_ticks >= IDLE_TICKS) {
                self.close(token, &io::ErrorKind::ConnectionAborted.into());
            }
            return;
        }
        peer.silent_ticks = peer.silent_ticks.saturating_add(1);
        if peer.silent_ticks >= SILENCE_TICKS * self.slack && !std::mem::take(&mut peer.waiting).is_empty() {
            self.events.push(MeshEvent::Broke(id));
        }
        let is_redialled = peer.silent_ticks < REDIAL_TICKS && peer.address.is_some();
        if !(peer.wanted || is_redialled || peer.link.is_some() || !peer.waiting.is_empty()) {
            self.peers.remove(&id);
        } else if peer.silent_ticks < SILENCE_TICKS
            || peer.silent_ticks.is_multiple_of(PING_TICKS * self.slack)
        {
            self.dial(id);
        }
    }

    /// TLS already detects damage.
    fn checksums(&self) -> bool {
        self.security.tls().is_none()
    }

    fn hello(&self, to: PeerId) -> Option<Hello> {
        self.identity.map(|(cluster, from)| Hello { versions: Versions::OURS.to_word(), cluster, from, to })
    }

    fn dial(&mut self, id: PeerId) {
        let Some(hello) = self.hello(id).filter(|hello| hello.from < id) else { return };
        let Some(Peer { address: Some(address), link: None, .. }) = self.peers.get(&id) else { return };
        match TcpStream::connect(*address).and_then(|socket| self.add(socket, Some(id))) {
            Ok(token) => {
                let checksum = self.checksums();
                self.links.get_mut(&token).expect("just added").outbox.push(
                    Packet::<M>::Hello(hello),
                    Encoding::Compact,
                    checksum,
                );
                self.peers.entry(id).or_default().link = Some(token);
            }
            Err(error) => tracing::debug!(peer = id, %error, "could not dial"),
        }
    }

    fn accept(&mut self) {
        while let Ok((socket, from)) = self.listener.accept() {
            if self.links.len() >= self.peers.len() + MOST_STRANGERS {
                continue;
            }
            let ends =
                self.listener.local_addr().and_then(|listening| Ok((listening.ip(), socket.local_addr()?)));
            let admitted = ends.and_then(|(listening, near)| {
                self.security.check_account(listening, near, from).map_err(io::Error::other)
            });
            if let Err(error) = admitted.and_then(|()| self.add(socket, None)) {
                tracing::debug!(%from, %error, "could not accept");
            }
        }
    }

    /// `peer` is the one that was dialled.
    fn add(&mut self, socket: TcpStream, peer: Option<PeerId>) -> io::Result<Token> {
        let mut stream = Stream::new(socket, self.security.tls(), peer.is_some())?;
        self.last_token.0 += 1;
        self.registry.register(
            &mut stream.socket,
            self.last_token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.links.insert(self.last_token, Link::new(stream, peer, self.checksums()));
        Ok(self.last_token)
    }

    fn write(&mut self, token: Token) {
        let Some(link) = self.links.get_mut(&token) else { return };
        match link.write(&mut self.traffic) {
            Ok(Some(backlog)) if backlog >= SHORTEST_DELAY => {
                self.delays.extend(link.peer.map(|peer| LinkDelay::SendQueue(peer, backlog)))
            }
            Ok(_) => self.is_congested |= link.has_unsent(),
            Err(error) => self.close(token, &error),
        }
    }

    fn read(&mut self, token: Token) -> io::Result<()> {
        let mut packets = Vec::new();
        for _ in 0..MOST_READS_A_TURN {
            let Some(link) = self.links.get_mut(&token) else { return Ok(()) };
            let was_stalled = link.ticks_since_read >= STALL_TICKS * self.slack;
            let received = self.traffic.received;
            let more = link.read(&mut self.traffic, &mut packets)?;
            let mut from = link.peer.filter(|_| link.greeted);
            self.stalled.extend(from.filter(|_| was_stalled && link.ticks_since_read == 0));
            let now = lateness::stamp(self.origin, Instant::now());
            let (mut latest, mut held_up) = (Duration::ZERO, Duration::ZERO);
            for packet in &packets {
                let (&Packet::Message(sent, _) | &Packet::Ping(sent)) = packet else { continue };
                let late = link.lateness.measure(sent, now);
                latest = latest.max(late);
                held_up = held_up.max(link.silences.note_frame(late, matches!(packet, Packet::Ping(_))));
            }
            let latest = Some(latest).filter(|&late| late >= SHORTEST_DELAY);
            self.delays.extend(from.zip(latest).map(|(peer, late)| LinkDelay::Arrival(peer, late)));
            if let bytes @ 1.. = self.traffic.received - received {
                let was_mid_frame = std::mem::replace(&mut link.is_mid_frame, packets.is_empty());
                let late = if was_mid_frame { Duration::MAX } else { held_up };
                if let Some((peer, silence)) = from.zip(link.silences.note_read(bytes, late)) {
                    *self.silences.entry(peer).or_default() += silence;
                }
            }
            for packet in packets.drain(..) {
                match (packet, from) {
                    (Packet::Message(_, message), Some(from)) => {
                        self.events.push(MeshEvent::Message(from, message))
                    }
                    (Packet::Ping(_), Some(_)) => {}
                    (Packet::Hello(hello), None) => from = Some(self.greet(token, hello)?),
                    _ => return Err(malformed("a frame came out of turn")),
                }
            }
            if !more {
                return Ok(());
            }
        }
        self.undrained.insert(token);
        Ok(())
    }

    /// Checks a peer's hello, answers it if the peer dialled, and makes this the peer's link.
    fn greet(&mut self, token: Token, theirs: Hello) -> io::Result<PeerId> {
        let (id, link) = (theirs.from, &self.links[&token]);
        let encoding = Versions::OURS.agree_with(Versions::from_word(theirs.versions)).map_err(|error| {
            tracing::warn!(peer = id, %error, "refused another agent");
            malformed(error)
        })?;
        let expected = Hello { versions: Versions::OURS.to_word(), from: theirs.to, to: id, ..theirs };
        if self.hello(id) != Some(expected) || link.peer.is_some_and(|dialled| dialled != id) {
            return Err(malformed("the peer belongs to another cluster, or wants another machine"));
        }
        if let Some(old) = self.peers.get(&id).and_then(|peer| peer.link).filter(|&old| old != token) {
            self.close(old, &io::ErrorKind::ConnectionReset.into());
        }
        let (checksum, peer) = (self.checksums(), self.peers.entry(id).or_default());
        let link = self.links.get_mut(&token).expect("looked up above");
        if link.peer.replace(id).is_none() {
            link.outbox.push(Packet::<M>::Hello(expected), Encoding::Compact, checksum);
        }
        let waited = peer.waiting_since.take().filter(|_| !peer.waiting.is_empty());
        self.delays.extend(waited.map(|since| LinkDelay::SendQueue(id, since.elapsed())));
        link.outbox.extend(std::mem::take(&mut peer.waiting));
        (link.greeted, link.decoder.trusting, link.encoding) = (true, true, encoding);
        (link.ticks_since_read, link.ticks_since_arrival) = (0, 0);
        (peer.link, peer.silent_ticks) = (Some(token), 0);
        Ok(id)
    }

    fn close(&mut self, token: Token, error: &io::Error) {
        let Some(Link { peer: Some(id), greeted, .. }) = self.links.remove(&token) else { return };
        let peer = self.peers.entry(id).or_default();
        peer.link = None;
        if greeted && !peer.wanted {
            // No step can have been using it. Only after silence is there a cut to keep an eye on.
            if error.kind() != io::ErrorKind::TimedOut {
                self.peers.remove(&id);
            }
        } else if greeted {
            tracing::info!(peer = id, %error, "lost the link to a peer");
            self.events.push(MeshEvent::Broke(id));
        }
    }
}

#[cfg(test)]
mod tests {
    use mio::{Events, Poll};
    use serde::{Deserialize, Serialize};
    use stepwise_tensor::Tensor;

    use super::*;

    #[derive(Debug, Serialize, Deserialize)]
    struct Note;

    impl Payload for Note {
        fn tensors(&mut self) -> Option<&mut Vec<Tensor>> {
            None
        }
    }

    /// Sends a message from the first mesh to the second, after a pause that is too short for the link to be idle.
    fn send_after_a_pause(nodes: &mut [(Poll, Mesh<Note>); 2]) {
        (1..PING_TICKS).for_each(|_| nodes.iter_mut().for_each(|(_, mesh)| mesh.tick()));
        nodes[0].1.queue(2, Note);
        let mut events = Events::with_capacity(16);
        while nodes[1].1.events().next().is_none() {
            for (poll, mesh) in nodes.iter_mut() {
                mesh.flush();
                poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
                events.iter().for_each(|event| mesh.ready(event));
                mesh.read_on();
            }
        }
    }

    #[test]
    fn a_slip_of_the_clock_is_learned_under_light_and_steady_traffic() {
        let mut nodes = [1, 2].map(|id| {
            let (poll, security) = (Poll::new().unwrap(), Security::from_folder(None).unwrap());
            let mut mesh =
                Mesh::bind(([127, 0, 0, 1], 0).into(), security, poll.registry(), Token(0)).unwrap();
            mesh.identify(7, id);
            (poll, mesh)
        });
        for (at, peer) in [(0, 2), (1, 1)] {
            let address = nodes[1 - at].1.address().unwrap();
            nodes[at].1.locate(peer, address);
            nodes[at].1.want(&[peer].into());
        }
        (0..10).for_each(|_| send_after_a_pause(&mut nodes));
        nodes[1].1.origin -= Duration::from_secs(5);
        let is_calm = |_| {
            (0..20).for_each(|_| send_after_a_pause(&mut nodes));
            nodes[1].1.take_silences().is_empty()
        };
        assert!((0..100).any(is_calm));
    }
}
