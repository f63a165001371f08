//! An agent's search for the leader, and its connection to it.

use stepwise_protocol::control::{Command, Join, Report, Welcome};

use crate::world::network::Socket;
use crate::world::signal::{Message, Signal};
use crate::world::{Env, Node};

const SEARCH_TICKS: u32 = 7;
const SILENCE_TICKS: u32 = 25;
const JOIN_TICKS: u32 = 50;

pub enum LeaderEvent {
    Joined(Welcome),
    /// Another leader has welcomed the machine while it still had a connection to the last.
    Replaced(Welcome),
    Command(Command),
    Lost,
}

/// A connection, and the ticks since anything came on it.
type Line = (Socket, u32);

pub struct LeaderLink {
    node: Node,
    /// Each master's address, and the join that it has yet to answer.
    masters: Vec<(String, Option<Line>)>,
    joined: Option<Line>,
    /// The ticks since a command came on it, whatever the machine's relay has said meanwhile.
    ticks_without_commands: u32,
    /// The address of the last master to welcome it.
    leader: String,
    /// The ticks for which its reports are held up, and those reports.
    held: Option<(u32, Vec<(Socket, Report)>)>,
}

impl LeaderLink {
    pub fn new(node: Node, masters: Vec<String>) -> Self {
        Self {
            node,
            masters: masters.into_iter().map(|address| (address, None)).collect(),
            joined: None,
            ticks_without_commands: 0,
            leader: String::new(),
            held: None,
        }
    }

    pub fn owns(&self, socket: Socket) -> bool {
        let asked = self.masters.iter().filter_map(|(_, line)| *line);
        self.joined.into_iter().chain(asked).any(|(own, _)| own == socket)
    }

    pub fn report(&mut self, report: Report, env: &mut Env) {
        match (self.joined, &mut self.held) {
            (Some((socket, _)), Some((_, held))) => held.push((socket, report)),
            (Some((socket, _)), None) => env.send(socket, Message::Report(report)),
            (None, _) => {}
        }
    }

    /// Has its reports wait for so many ticks.
    pub fn hold_reports(&mut self, ticks: u32) {
        self.held.get_or_insert((ticks, Vec::new()));
    }

    /// Lets a tick pass for the reports that are held up.
    pub fn tick_held_reports(&mut self, env: &mut Env) {
        self.held.iter_mut().for_each(|(ticks, _)| *ticks -= 1);
        for (socket, report) in
            self.held.take_if(|(ticks, _)| *ticks == 0).into_iter().flat_map(|(_, held)| held)
        {
            if self.joined.is_some_and(|(own, _)| own == socket) {
                env.send(socket, Message::Report(report));
            }
        }
    }

    /// Notes that the leader has answered a heartbeat through the machine's relay.
    pub fn note_answer(&mut self, env: &mut Env) {
        if let Some((_, silent)) = &mut self.joined {
            *silent = 0;
            self.stop_asking(env);
        }
    }

    pub fn hang_up(&mut self, env: &mut Env) {
        self.joined.take().into_iter().for_each(|(socket, _)| env.abort(socket));
    }

    /// Turns down a leader whose term is over.
    pub fn reject(&mut self, env: &mut Env) {
        self.report(Report::Superseded, env);
        self.joined.take().into_iter().for_each(|(socket, _)| env.close(socket));
    }

    pub fn hear(&mut self, signal: Signal, env: &mut Env) -> Option<LeaderEvent> {
        let socket = signal.socket()?;
        let command = match signal {
            Signal::Received(_, Message::Command(command)) => Some(command),
            _ => None,
        };
        if let Some((_, silent)) = self.joined.as_mut().filter(|(own, _)| *own == socket) {
            *silent = 0;
            if command.is_some() {
                self.stop_asking(env);
                let ticks = std::mem::take(&mut self.ticks_without_commands);
                if ticks >= SEARCH_TICKS {
                    self.report(Report::HeardNothing(super::TICK * ticks), env);
                }
            }
            return Some(command.map_or_else(|| self.lose(env), LeaderEvent::Command));
        }
        self.masters.iter_mut().for_each(|(_, line)| *line = line.filter(|(own, _)| *own != socket));
        match command {
            Some(Command::Welcome(welcome)) => {
                self.stop_asking(env);
                let had_leader = self.joined.is_some();
                self.hang_up(env);
                self.joined = Some((socket, 0));
                self.ticks_without_commands = 0;
                self.leader.clone_from(&welcome.leader);
                return Some(if had_leader {
                    LeaderEvent::Replaced(welcome)
                } else {
                    LeaderEvent::Joined(welcome)
                });
            }
            Some(Command::Refuse(reason)) => panic!("a sound machine was refused: {reason}"),
            _ => env.close(socket),
        }
        None
    }

    pub fn tick(&mut self, join: &Join, env: &mut Env) -> Option<LeaderEvent> {
        if let Some((_, silent)) = &mut self.joined {
            *silent += 1;
            self.ticks_without_commands += 1;
            if !(SEARCH_TICKS..SILENCE_TICKS).contains(silent) {
                return (*silent >= SILENCE_TICKS).then(|| self.lose(env));
            }
        }
        let except = self.joined.map(|_| &self.leader);
        for (address, line) in self.masters.iter_mut().filter(|(address, _)| Some(address) != except) {
            match line {
                Some((_, silent)) if *silent < JOIN_TICKS => *silent += 1,
                Some(_) => line.take().into_iter().for_each(|(socket, _)| env.abort(socket)),
                None => {
                    let socket = env.connect(self.node, address);
                    env.send(socket, Message::Report(Report::Join(Box::new(join.clone()))));
                    *line = Some((socket, 0));
                }
            }
        }
        None
    }

    fn stop_asking(&mut self, env: &mut Env) {
        self.masters.iter_mut().filter_map(|(_, line)| line.take()).for_each(|(socket, _)| env.abort(socket));
    }

    fn lose(&mut self, env: &mut Env) -> LeaderEvent {
        env.trace_at(self.node, format_args!("has lost the leader"));
        self.hang_up(env);
        LeaderEvent::Lost
    }
}
