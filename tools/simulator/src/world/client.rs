//! A client's process: a production session, its sockets, and the workload that calls it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use stepwise_client::session::{Limits, LinkId, Output, TICK};

use super::Env;
use super::env::ProcessId;
use super::network::Socket;
use super::signal::{Message, Signal};
use crate::history::Call;
use crate::workloads::{Caller, Job, Script};

pub struct Client {
    me: ProcessId,
    caller: Caller,
    /// `None` once it has finished.
    job: Option<Job>,
    links: BTreeMap<LinkId, Socket>,
    is_ticking: bool,
    /// The positions in the history of the calls that have ended during the current signal.
    ended: Vec<usize>,
}

impl Client {
    pub fn start(me: ProcessId, script: &Script, history: &Rc<RefCell<Vec<Call>>>, env: &mut Env) -> Self {
        let mut limits = Limits::default();
        if env.pace.has_parcels {
            (limits.inline_bytes, limits.piece_bytes) =
                (env.random.one_of([0, 0, 16, 1 << 16]), env.random.one_of([8, 64]));
        }
        let caller =
            Caller::new(script.clone(), (env.master_addresses(), limits), history.clone(), env.random.fork());
        let job = Some((script.workload.start)(caller.clone()));
        env.post(me, Duration::ZERO, Signal::Turn);
        Self { me, caller, job, links: BTreeMap::new(), is_ticking: false, ended: Vec::new() }
    }

    pub fn has_finished(&self) -> bool {
        self.job.is_none()
    }

    pub fn sockets(&self) -> impl Iterator<Item = Socket> {
        self.links.values().copied()
    }

    /// The process has died, and its calls wait no more.
    pub fn abandon(&self, now: Duration) {
        self.caller.inbox().abandon(now);
    }

    /// Returns the positions in the history of the calls that this has ended.
    pub fn handle(&mut self, signal: Signal, env: &mut Env) -> Vec<usize> {
        let mut is_due = matches!(signal, Signal::Turn);
        self.hear(signal, env);
        is_due |= self.speak(env);
        while is_due && let Some(job) = &mut self.job {
            if job.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
                self.job = None;
                self.caller.inbox().session.give_up("the session is closed".into());
            }
            is_due = self.speak(env);
        }
        let mut inbox = self.caller.inbox();
        inbox.alarm.take().into_iter().for_each(|delay| env.post(self.me, delay, Signal::Turn));
        if !inbox.session.is_idle() && !std::mem::replace(&mut self.is_ticking, true) {
            env.post(self.me, TICK, Signal::Tick);
        }
        std::mem::take(&mut self.ended)
    }

    fn hear(&mut self, signal: Signal, env: &Env) {
        let (mut inbox, now) = (self.caller.inbox(), env.now());
        (inbox.now, inbox.is_calm) = (now, env.is_calm);
        let link = self.links.iter().find(|&(_, &socket)| Some(socket) == signal.socket());
        match (signal, link) {
            (Signal::Tick, _) => {
                self.is_ticking = false;
                inbox.session.tick(now);
            }
            (Signal::Received(_, Message::Answer(call, outcome)), Some((&link, _))) => {
                inbox.received(link, call, outcome)
            }
            (Signal::Received(_, Message::DepotAnswer(answer)), Some((&link, _))) => {
                inbox.session.depot_answered(now, link, answer)
            }
            (Signal::Closed(_), Some((&link, _))) => inbox.session.link_failed(now, link, "it closed", false),
            _ => {}
        }
    }

    /// Does what the session asks. True if a call has ended.
    fn speak(&mut self, env: &mut Env) -> bool {
        let (mut inbox, mut has_news) = (self.caller.inbox(), false);
        while let Some(output) = inbox.session.poll() {
            match output {
                Output::Connect(link, address) | Output::ConnectToDepot(link, address) => {
                    self.links.insert(link, env.connect(self.me.node, &address));
                }
                Output::Send(link, call, request) => {
                    env.send(self.links[&link], Message::Request(call, request))
                }
                Output::AskDepot(link, request) => {
                    env.send(self.links[&link], Message::DepotRequest(request))
                }
                Output::Close(link) => {
                    self.links.remove(&link).into_iter().for_each(|socket| env.abort(socket))
                }
                Output::Finish(call, outcome) => {
                    let position = inbox.finish(call, outcome);
                    env.trace_at(self.me.node, format_args!("ends {}", inbox.history.borrow()[position]));
                    self.ended.push(position);
                    has_news = true;
                }
            }
        }
        has_news
    }
}
