//! A master's process: it carries out a coordinator's effects while it has one, and redirects otherwise.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_coordinator::{ConnectionId, Coordinator, Effect, Input, Leadership, Settings, TICK};
use stepwise_ledger::{LOG_VERSION, Ledger};
use stepwise_protocol::client::Error;
use stepwise_protocol::control::Command;

use super::Env;
use super::env::ProcessId;
use super::log::LeaderTerm;
use super::network::Socket;
use super::signal::{Message, Signal};

/// As in a real master, the coordinator's clock all but stands still while the process does.
const LONGEST_GAP: Duration = Duration::from_millis(500);

pub struct Master {
    me: ProcessId,
    settings: Settings,
    leading: Option<Leading>,
    redirected: BTreeSet<Socket>,
    is_ticking: bool,
}

struct Leading {
    leader_term: LeaderTerm,
    coordinator: Coordinator,
    sockets: BTreeSet<Socket>,
    clock: Duration,
    clock_read: Duration,
}

fn connection(socket: Socket) -> ConnectionId {
    ConnectionId(socket.0 as u64)
}

impl Leading {
    fn handle(&mut self, input: Input, env: &Env) {
        self.clock += (env.now() - std::mem::replace(&mut self.clock_read, env.now())).min(LONGEST_GAP);
        self.coordinator.handle(self.clock, input);
    }
}

impl Master {
    pub fn start(me: ProcessId, settings: Settings, env: &mut Env) -> Self {
        env.network.listen(env.name(me.node).into(), me);
        Self { me, settings, leading: None, redirected: BTreeSet::new(), is_ticking: false }
    }

    pub fn handle(&mut self, signal: Signal, env: &mut Env) {
        let is_turn = matches!(signal, Signal::Turn);
        match (signal, &mut self.leading) {
            (Signal::Elected(leader_term, ledger), _) => self.lead(leader_term, *ledger, env),
            (Signal::Deposed(leader_term), Some(leading)) if leading.leader_term == leader_term => {
                self.step_down(env)
            }
            (Signal::Input(leader_term, input), Some(leading)) if leading.leader_term == leader_term => {
                leading.handle(input, env)
            }
            (Signal::Tick, Some(leading)) => {
                leading.handle(Input::Tick, env);
                env.post(self.me, TICK, Signal::Tick);
            }
            (Signal::Backlogged(socket, is_behind), Some(leading)) if leading.sockets.contains(&socket) => {
                leading.handle(Input::Backlogged(connection(socket), is_behind), env)
            }
            (Signal::Tick, None) => self.is_ticking = false,
            (Signal::Received(socket, message), _) => self.receive(socket, message, env),
            (Signal::Closed(socket), leading) => {
                env.close(socket);
                self.redirected.remove(&socket);
                if let Some(leading) = leading
                    && leading.sockets.remove(&socket)
                {
                    leading.handle(Input::Disconnected(connection(socket)), env);
                }
            }
            _ => {}
        }
        // A real master takes in all that is at hand before it acts.
        if !is_turn && env.random.chance(0.1) {
            let delay = env.delay(env.pace.process);
            env.post(self.me, delay, Signal::Turn);
        } else if let Some(leading) = &mut self.leading {
            let effects = leading.coordinator.effects();
            leading.coordinator.assert_invariants();
            effects.into_iter().for_each(|effect| self.perform(effect, env));
        }
    }

    pub fn has_pending_steps(&self) -> bool {
        self.leading.as_ref().is_some_and(|leading| leading.coordinator.has_pending_steps())
    }

    fn lead(&mut self, leader_term: LeaderTerm, ledger: Ledger, env: &mut Env) {
        self.step_down(env);
        let leadership = Leadership {
            term: leader_term.term,
            bootstrap: env.log.bootstrap(),
            seed: env.random.bits(),
            first_connection: connection(env.network.next_socket()),
            address: env.name(self.me.node).into(),
            masters: env.master_addresses(),
            store: "store".into(),
        };
        let coordinator = Coordinator::new(ledger, leadership, self.settings.clone(), Duration::ZERO);
        let (sockets, clock) = Default::default();
        self.leading = Some(Leading { leader_term, coordinator, sockets, clock, clock_read: env.now() });
        let until_upgrade = env.pace.upgraded_at.saturating_sub(env.now());
        env.post(self.me, until_upgrade, Signal::Input(leader_term, Input::LogVersion(LOG_VERSION)));
        if !std::mem::replace(&mut self.is_ticking, true) {
            env.post(self.me, Duration::ZERO, Signal::Tick);
        }
    }

    fn step_down(&mut self, env: &mut Env) {
        self.leading.take().into_iter().flat_map(|it| it.sockets).for_each(|socket| env.abort(socket));
    }

    fn receive(&mut self, socket: Socket, message: Message, env: &mut Env) {
        let Some(leading) = self.leading.as_mut().filter(|_| !self.redirected.contains(&socket)) else {
            self.redirected.insert(socket);
            let leader = env.log.leader().map(|leader| env.name(leader).to_string());
            return env.send(
                socket,
                match message {
                    Message::Request(call, _) => Message::Answer(call, Err(Error::NotLeader(leader))),
                    _ => Message::Command(Command::Redirect(leader)),
                },
            );
        };
        let (id, is_new) = (connection(socket), leading.sockets.insert(socket));
        match message {
            Message::Request(call, request) => {
                if is_new {
                    leading.handle(Input::ClientConnected(id, None), env);
                }
                leading.handle(Input::Request(id, call, request), env);
            }
            Message::Report(report) => leading.handle(Input::Report(id, report), env),
            other => unreachable!("a master was sent {other:?}"),
        }
    }

    fn perform(&mut self, effect: Effect, env: &mut Env) {
        let Some(leading) = &mut self.leading else { return };
        let leader_term = leading.leader_term;
        match effect {
            Effect::Reply(id, call, outcome) => env.send(Socket(id.index()), Message::Answer(call, outcome)),
            Effect::Command(id, command) => env.send(Socket(id.index()), Message::Command(command)),
            Effect::Close(id) => {
                if leading.sockets.remove(&Socket(id.index())) {
                    env.close(Socket(id.index()));
                    env.post(self.me, Duration::ZERO, Signal::Input(leader_term, Input::Disconnected(id)));
                }
            }
            Effect::Propose(record) => env.propose(leader_term, record),
            Effect::Confirm => env.confirm(leader_term),
            Effect::Plan(job) => {
                let delay = env.delay(env.pace.planner);
                env.post(self.me, delay, Signal::Input(leader_term, Input::Planned(job.run())));
            }
            Effect::Store(id, call) => {
                env.call_store((self.me, leading.coordinator.store_identity()), call, move |outcome| {
                    Signal::Input(leader_term, Input::Stored(id, outcome))
                })
            }
            Effect::Resign => {
                env.trace_at(self.me.node, format_args!("resigns"));
                self.step_down(env);
                env.resign(leader_term);
            }
        }
    }
}
