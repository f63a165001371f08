//! An agent's connections to its peers. It dials, greets, waits and gives up as `stepwise_fabric`'s mesh does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_program::{Admission, Departure, MachineId};
use stepwise_protocol::step::Transfer;
use stepwise_protocol::{ClusterId, StepKey};
use stepwise_trace::downtime::LinkSilences;
use stepwise_worker::{Grants, PeerMessage, Room, SendQueues};

use crate::world::network::Socket;
use crate::world::signal::{Message, Signal};
use crate::world::{Env, Node};

const PING_TICKS: u32 = 5;
const STALL_TICKS: u32 = 8;
const SILENCE_TICKS: u32 = 30;
const REDIAL_TICKS: u32 = 6000;
const MESSAGES_A_TURN: usize = 16;

#[allow(clippy::large_enum_variant, reason = "nearly every packet is a message")]
pub enum MeshEvent {
    Message(MachineId, Box<PeerMessage>),
    Broke(MachineId),
}

#[derive(Default)]
struct Peer {
    address: Option<String>,
    wanted: bool,
    link: Option<Link>,
    /// Messages that wait for a greeted link.
    waiting: Vec<PeerMessage>,
    silent_ticks: u32,
}

struct Link {
    socket: Socket,
    greeted: bool,
    ticks_since_read: u32,
    ticks_since_write: u32,
    silences: LinkSilences,
}

impl Link {
    fn new(socket: Socket, greeted: bool) -> Self {
        Self { socket, greeted, ticks_since_read: 0, ticks_since_write: 0, silences: LinkSilences::default() }
    }

    fn send(&mut self, message: Message, env: &mut Env) {
        self.ticks_since_write = 0;
        env.send(self.socket, message);
    }
}

impl Peer {
    fn close(&mut self, id: MachineId, events: &mut Vec<MeshEvent>, env: &mut Env) {
        if let Some(link) = self.link.take() {
            env.abort(link.socket);
            events.extend(link.greeted.then_some(MeshEvent::Broke(id)));
        }
    }

    /// Of two peers, the one with the lower id dials.
    fn dial(&mut self, node: Node, identity: Option<(ClusterId, MachineId)>, to: MachineId, env: &mut Env) {
        if let (Some((cluster, from)), Some(address), None) = (identity, &self.address, &self.link)
            && from < to
        {
            let link = self.link.insert(Link::new(env.connect(node, address), false));
            link.send(Message::Hello { cluster, from, to }, env);
        }
    }
}

pub struct Mesh {
    pub events: Vec<MeshEvent>,
    /// The peers that have been heard again after a silence too short to end their links.
    pub stalled: BTreeSet<MachineId>,
    /// For how long each link has brought nothing, though something had been sent.
    pub silences: BTreeMap<MachineId, Duration>,
    node: Node,
    identity: Option<(ClusterId, MachineId)>,
    peers: BTreeMap<MachineId, Peer>,
    /// The peers whose links have no room, and the room of the others.
    clogged: BTreeSet<MachineId>,
    link_room: Option<usize>,
    queues: SendQueues,
    grants: Grants,
}

impl Mesh {
    pub fn new(node: Node, link_room: Option<usize>) -> Self {
        let mut queues = link_room.map_or_else(SendQueues::default, |_| SendQueues::with_least_fragment(16));
        // Every other machine packs its floats.
        queues.note_rate(if node.0.is_multiple_of(2) { 0.0 } else { f32::MAX });
        Self {
            events: Vec::new(),
            stalled: BTreeSet::new(),
            silences: BTreeMap::new(),
            node,
            identity: None,
            peers: BTreeMap::new(),
            clogged: BTreeSet::new(),
            link_room,
            queues,
            grants: Grants::default(),
        }
    }

    pub fn identify(&mut self, cluster: ClusterId, id: MachineId, env: &mut Env) {
        if self.identity.replace((cluster, id)) != Some((cluster, id)) {
            let links = std::mem::take(&mut self.peers).into_values().filter_map(|peer| peer.link);
            links.for_each(|link| env.abort(link.socket));
        }
    }

    /// Whether one of its machine's plans needs the link to another. If that one has no identity yet, any may.
    pub fn wants(&self, other: &Self) -> bool {
        other.identity.is_none_or(|(_, id)| self.peers.get(&id).is_some_and(|peer| peer.wanted))
    }

    pub fn locate(&mut self, id: MachineId, address: &str) {
        let peer = self.peers.entry(id).or_default();
        if peer.address.replace(address.into()).as_deref() != Some(address) {
            peer.silent_ticks = 0;
        }
    }

    pub fn want(&mut self, wanted: &BTreeSet<MachineId>, env: &mut Env) {
        self.peers.values_mut().for_each(|peer| peer.wanted = false);
        for &id in wanted {
            let peer = self.peers.entry(id).or_default();
            peer.wanted = true;
            peer.dial(self.node, self.identity, id, env);
        }
    }

    pub fn unreachable(&self) -> impl Iterator<Item = MachineId> {
        self.peers
            .iter()
            .filter(|(_, peer)| peer.wanted && peer.silent_ticks >= SILENCE_TICKS)
            .map(|(&id, _)| id)
    }

    pub fn id(&self) -> Option<MachineId> {
        self.identity.map(|(_, id)| id)
    }

    pub fn set_clogged(&mut self, peer: MachineId, is_clogged: bool) {
        _ = if is_clogged { self.clogged.insert(peer) } else { self.clogged.remove(&peer) };
    }

    fn room(clogged: &BTreeSet<MachineId>, link_room: Option<usize>) -> impl Room {
        move |peer, _| if clogged.contains(&peer) { 0 } else { link_room.unwrap_or(usize::MAX / 2) }
    }

    /// Whether any transfer that waits could go now.
    pub fn is_ready(&self) -> bool {
        self.queues.is_ready(Self::room(&self.clogged, self.link_room))
    }

    /// Drops the transfers of steps that have ended, and gives up on overdue grants.
    pub fn tick_queues(&mut self, is_live: impl Fn(StepKey) -> bool) {
        self.queues.tick(is_live);
        self.grants.tick();
    }

    /// Sends the grants that are due, and a turn's worth of what there is room for.
    pub fn send_queued(&mut self, is_live: impl Fn(StepKey) -> bool, env: &mut Env) {
        self.grants.take().into_iter().for_each(|(to, grant)| self.send_now(to, grant, env));
        for _ in 0..MESSAGES_A_TURN {
            let next = self.queues.take_next(Self::room(&self.clogged, self.link_room), &is_live);
            let Some((to, message)) = next else { return };
            self.send_now(to, message, env);
        }
    }

    /// A departure decides only when a transfer goes, so it is drawn at random. The planner gives none to such tiny ones.
    pub fn send(&mut self, to: MachineId, message: PeerMessage, env: &mut Env) {
        let PeerMessage::Transfer(transfer) = message else { return self.send_now(to, message, env) };
        let departure = |_: &Transfer| {
            self.link_room.filter(|_| env.random.chance(0.7))?;
            let admission = env.random.one_of([Admission::Free, Admission::Announced, Admission::Granted]);
            Some(Departure { admission, ..Departure::default() })
        };
        let message = self.queues.admit(to, transfer, Self::room(&self.clogged, self.link_room), departure);
        message.into_iter().for_each(|message| self.send_now(to, message, env));
    }

    fn send_now(&mut self, to: MachineId, message: PeerMessage, env: &mut Env) {
        let peer = self.peers.entry(to).or_default();
        match peer.link.as_mut().filter(|link| link.greeted) {
            Some(link) => link.send(Message::Peer(message), env),
            None => peer.waiting.push(message),
        }
    }

    pub fn hear(&mut self, signal: Signal, env: &mut Env) {
        let Some(socket) = signal.socket() else { return };
        if let Signal::Received(_, Message::Hello { cluster, from, to }) = signal
            && self.identity == Some((cluster, to))
        {
            return self.greet(socket, Message::Hello { cluster, from: to, to: from }, from, env);
        }
        let uses_socket = |peer: &Peer| peer.link.as_ref().is_some_and(|link| link.socket == socket);
        let Some((&id, peer)) = self.peers.iter_mut().find(|(_, peer)| uses_socket(peer)) else {
            return env.close(socket);
        };
        if peer.link.as_mut().is_some_and(|link| std::mem::take(&mut link.ticks_since_read) >= STALL_TICKS) {
            self.stalled.insert(id);
        }
        let late = env.take_lateness(socket);
        if let Some(silence) = peer.link.as_mut().and_then(|link| link.silences.note_read(0, late)) {
            *self.silences.entry(id).or_default() += silence;
        }
        match signal {
            Signal::Received(_, Message::Peer(PeerMessage::Grant(key, edge))) => {
                self.queues.grant(id, key, edge)
            }
            Signal::Received(_, Message::Peer(message)) => {
                self.grants.hear(id, &message);
                self.queues.hear(id, &message);
                self.events.push(MeshEvent::Message(id, message.into()))
            }
            Signal::Received(_, Message::Ping) => {}
            _ => peer.close(id, &mut self.events, env),
        }
    }

    fn greet(&mut self, socket: Socket, answer: Message, id: MachineId, env: &mut Env) {
        let peer = self.peers.entry(id).or_default();
        if peer.link.as_ref().is_none_or(|link| link.socket != socket) {
            peer.close(id, &mut self.events, env);
            env.send(socket, answer);
        }
        let link = peer.link.insert(Link::new(socket, true));
        peer.waiting.drain(..).for_each(|message| link.send(Message::Peer(message), env));
        peer.silent_ticks = 0;
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.peers.retain(|&id, peer| {
            if let Some(link) = &mut peer.link {
                link.ticks_since_read += 1;
                link.silences.tick();
                link.ticks_since_write += 1;
                if link.ticks_since_read > SILENCE_TICKS {
                    peer.close(id, &mut self.events, env);
                } else if link.greeted {
                    if link.ticks_since_write >= PING_TICKS {
                        link.send(Message::Ping, env);
                    }
                    peer.silent_ticks = link.ticks_since_read;
                    return true;
                }
            }
            peer.silent_ticks += 1;
            if peer.silent_ticks >= SILENCE_TICKS && !std::mem::take(&mut peer.waiting).is_empty() {
                self.events.push(MeshEvent::Broke(id));
            }
            let is_redialled = peer.silent_ticks < REDIAL_TICKS && peer.address.is_some();
            let is_kept = peer.wanted || is_redialled || peer.link.is_some() || !peer.waiting.is_empty();
            if is_kept && (peer.silent_ticks < SILENCE_TICKS || peer.silent_ticks.is_multiple_of(PING_TICKS))
            {
                peer.dial(self.node, self.identity, id, env);
            }
            is_kept
        });
    }
}
