//! Connections, as TCP makes them: each direction keeps its order, and can stall or lose its tail, but never
//! loses anything in the middle. If the scenario says so, messages also overtake one another as their lanes allow.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_protocol::control::Command;
use stepwise_worker::PeerMessage;

use super::env::{Event, ProcessId};
use super::signal::{Message, Signal};
use super::{Env, Node};
use crate::random::Random;

/// How long the peers of a node that has lost its power may take to hear that it has gone.
pub const LONGEST_SILENT_DEATH: Duration = Duration::from_secs(20);

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket(pub usize);

impl Socket {
    pub(super) fn other(self) -> Self {
        Self(self.0 ^ 1)
    }
}

struct End {
    node: Node,
    open: bool,
    /// What is on its way here. There is one [`Event::Deliver`] for each, unless that is counted in `stalled`.
    incoming: VecDeque<Message>,
    stalled: usize,
    /// When a cut first held up anything that is still on its way here.
    held_since: Option<Duration>,
    /// Nothing more will be added to `incoming`.
    severed: bool,
    /// Whether the handshake, which needs both directions, is over.
    established: bool,
}

impl End {
    /// Leaves out what a command makes pointless. Something harmless takes its place, since each message has its delivery.
    fn drop_superseded(&mut self, message: &Message) {
        let Message::Command(new) = message else { return };
        for waiting in &mut self.incoming {
            if matches!(waiting, Message::Command(old) if old.lane() == new.lane() && new.supersedes(old)) {
                *waiting = Message::Command(Command::Pong);
            }
        }
    }

    /// The position of a message that may arrive next, and mostly of the last such one.
    fn draw_overtaker(&self, random: &mut Random) -> usize {
        let (mut chosen, mut passed) = (0, Vec::new());
        for (position, lane) in self.incoming.iter().map(Message::lane).enumerate() {
            if !passed.contains(&lane) && random.chance(0.9) {
                chosen = position;
            }
            if lane.is_none() {
                break;
            }
            passed.push(lane);
        }
        chosen
    }
}

#[derive(Default)]
pub struct Network {
    ends: Vec<End>,
    listeners: BTreeMap<String, ProcessId>,
    /// Nothing passes from the first to the second. Faults overlap, so a pair may be listed twice.
    cuts: Vec<(Node, Node)>,
    stalled: Vec<Socket>,
    /// The two ends of a slow link, and how much longer everything takes between them.
    pub slow_link: Option<([Node; 2], Duration)>,
}

impl Network {
    pub(super) fn listen(&mut self, address: String, listener: ProcessId) {
        self.listeners.insert(address, listener);
    }

    /// Sockets are numbered as their connections are opened.
    pub(super) fn next_socket(&self) -> Socket {
        Socket(self.ends.len())
    }

    pub(super) fn is_open(&self, socket: Socket) -> bool {
        self.ends[socket.0].open
    }

    pub(super) fn peer(&self, socket: Socket) -> Node {
        self.ends[socket.other().0].node
    }

    /// The socket's own node, and the one at its other end.
    pub fn route(&self, socket: Socket) -> (Node, Node) {
        (self.ends[socket.0].node, self.peer(socket))
    }

    pub(super) fn joins(&self, one: Node, other: Node) -> bool {
        !self.cuts.contains(&(one, other)) && !self.cuts.contains(&(other, one))
    }

    /// Every socket whose connection is whole.
    pub fn sockets(&self) -> Vec<Socket> {
        let whole = |socket: &Socket| !self.ends[socket.0].severed && !self.ends[socket.other().0].severed;
        (0..self.ends.len()).map(Socket).filter(whole).collect()
    }

    pub fn cut(&mut self, from: Node, to: Node) {
        self.cuts.push((from, to));
    }
}

impl Env {
    pub(super) fn connect(&mut self, from: Node, address: &str) -> Socket {
        let listener = self.network.listeners.get(address).copied();
        let accepted = listener.is_some_and(|listener| self.is_alive(listener));
        let end = |node, open| End {
            node,
            open,
            incoming: VecDeque::new(),
            stalled: 0,
            held_since: None,
            severed: !open,
            established: false,
        };
        let socket = self.network.next_socket();
        self.network
            .ends
            .extend([end(from, true), end(listener.map_or(from, |incarnation| incarnation.node), accepted)]);
        if !accepted {
            self.sever(socket, Duration::ZERO);
        }
        socket
    }

    pub(super) fn send(&mut self, from: Socket, message: Message) {
        self.hash(&(from.0, &message));
        if let Message::Command(command) = &message {
            self.reliance.note_command(self.now(), self.log.ledger(), self.network.peer(from), command);
        } else if let Message::Peer(PeerMessage::Launch(launch)) = &message {
            let (machine, workspace) = (self.network.peer(from), launch.key.workspace);
            self.reliance.note_order(self.now(), self.log.ledger(), machine, workspace);
        }
        let end = &mut self.network.ends[from.other().0];
        if end.severed {
            return;
        }
        let has_lane = self.pace.has_lanes && message.lane().is_some();
        if has_lane {
            end.drop_superseded(&message);
        }
        end.incoming.push_back(message);
        if has_lane && self.random.chance(0.05) {
            // It is behind some bulk data of its own lane's.
            let longest = self.random.one_of([5, 50, 300]);
            let delay = self.random.span(1, longest);
            self.schedule(delay, Event::Deliver(from.other()));
        } else {
            self.carry(from.other());
        }
    }

    /// The other end hears of it after all that was sent.
    pub(super) fn close(&mut self, socket: Socket) {
        self.shut(socket);
        self.sever(socket.other(), Duration::ZERO);
    }

    /// As [`Self::close`], but some of what was sent may never leave.
    pub(super) fn abort(&mut self, socket: Socket) {
        self.lose_tail(socket.other());
        self.close(socket);
    }

    /// Breaks a connection under both its ends, which notice after these delays.
    pub fn reset(&mut self, socket: Socket, delays: [Duration; 2]) {
        for (end, delay) in [socket, socket.other()].into_iter().zip(delays) {
            self.lose_tail(end);
            self.sever(end, delay);
        }
    }

    pub(super) fn close_all(&mut self, node: Node, silent: bool) {
        for socket in (0..self.network.ends.len()).map(Socket) {
            if self.network.ends[socket.0].node == node && self.network.is_open(socket) {
                let delay = if silent {
                    self.random.span(2_000, LONGEST_SILENT_DEATH.as_millis() as u64)
                } else {
                    Duration::ZERO
                };
                self.shut(socket);
                self.lose_tail(socket.other());
                self.sever(socket.other(), delay);
            }
        }
    }

    pub fn mend(&mut self, routes: &[(Node, Node)]) {
        let cuts = &mut self.network.cuts;
        for route in routes {
            cuts.swap_remove(cuts.iter().position(|cut| cut == route).expect("it was cut"));
        }
        for socket in std::mem::take(&mut self.network.stalled) {
            // A sender that has backed off takes a while to try again.
            let backoff = self.random.span(1, 1_000);
            for _ in 0..std::mem::take(&mut self.network.ends[socket.0].stalled) {
                self.schedule(backoff, Event::Deliver(socket));
            }
        }
    }

    pub(super) fn deliver(&mut self, socket: Socket) -> Option<(Node, Signal)> {
        let (from, now, network) = (self.network.peer(socket), self.now(), &mut self.network);
        let End { node, open, established, .. } = network.ends[socket.0];
        if !open {
            return None;
        }
        if network.cuts.contains(&(from, node)) || !(established || network.joins(from, node)) {
            network.stalled.extend((network.ends[socket.0].stalled == 0).then_some(socket));
            network.ends[socket.0].stalled += 1;
            network.ends[socket.0].held_since.get_or_insert(now);
            return None;
        }
        network.ends[socket.other().0].established = true;
        let end = &mut network.ends[socket.0];
        end.established = true;
        let position = if self.pace.has_lanes { end.draw_overtaker(&mut self.random) } else { 0 };
        Some((
            node,
            end.incoming.remove(position).map_or(Signal::Closed(socket), |it| Signal::Received(socket, it)),
        ))
    }

    /// How long a cut has held up what has just arrived at a socket.
    pub(super) fn take_lateness(&mut self, socket: Socket) -> Duration {
        self.network.ends[socket.0].held_since.take().map_or(Duration::ZERO, |since| self.now() - since)
    }

    fn carry(&mut self, to: Socket) {
        let (one, other) = self.network.route(to);
        let slow_link =
            self.network.slow_link.filter(|(ends, _)| *ends == [one, other] || *ends == [other, one]);
        let delay = self.delay(self.pace.network) + slow_link.map_or(Duration::ZERO, |(_, lag)| lag);
        self.schedule(delay, Event::Deliver(to));
    }

    fn shut(&mut self, socket: Socket) {
        let end = &mut self.network.ends[socket.0];
        (end.open, end.severed, end.incoming) = (false, true, VecDeque::new());
    }

    /// A delivery that finds nothing on its way is the end of the stream.
    fn sever(&mut self, to: Socket, delay: Duration) {
        if !std::mem::replace(&mut self.network.ends[to.0].severed, true) {
            let delay = delay + self.delay(self.pace.network);
            self.schedule(delay, Event::Deliver(to));
        }
    }

    fn lose_tail(&mut self, to: Socket) {
        let incoming = &mut self.network.ends[to.0].incoming;
        incoming.truncate(self.random.within(0..=incoming.len()));
    }
}
