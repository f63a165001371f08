//! Sockets, a clock and a thread for a [`Session`].

mod clock;
mod depot_link;
mod link;
mod socket;

use std::collections::HashMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak, mpsc};
use std::thread::{self, ThreadId};
use std::time::Duration;

pub use socket::sockets;
use stepwise_graph::Step;
use stepwise_program::Placer;
use stepwise_protocol::client::{CallId, CompiledId, Error, Request, SnapshotId, Terms};
use stepwise_protocol::parcel::DepotRequest;
use stepwise_tensor::Tensor;
use stepwise_transport::Security;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::AbortHandle;

use crate::session::{BudgetId, Identity, Limits, LinkId, Outcome, Output, Session, TICK};

/// How many threads carry a session's parcels.
const PARCEL_THREADS: usize = 4;

/// Where and as whom a [`Client`] connects.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The address of one or more of the masters.
    pub masters: Vec<String>,
    /// The user's credentials.
    pub security: Security,
    /// The session to open. Status needs none.
    pub identity: Option<Identity>,
    /// Limits and patience.
    pub limits: Limits,
}

/// A random number, for naming a session or a run.
pub fn random() -> u64 {
    getrandom::u64().expect("the system has no source of randomness")
}

type Waiter = Box<dyn FnOnce(CallId, Outcome) + Send>;

struct State {
    clock: clock::Clock,
    session: Session,
    waiters: HashMap<CallId, Waiter>,
    links: HashMap<LinkId, (UnboundedSender<(CallId, Request)>, AbortHandle)>,
    depot_links: HashMap<LinkId, (UnboundedSender<DepotRequest>, AbortHandle)>,
    /// The threads for those, once there has been one.
    parcel_threads: Option<Runtime>,
    /// For each thread that is in a call of several stages, that call's.
    budgets: HashMap<ThreadId, BudgetId>,
    closed: bool,
}

impl State {
    fn budget(&self) -> Option<BudgetId> {
        if self.budgets.is_empty() { None } else { self.budgets.get(&thread::current().id()).copied() }
    }
}

struct Shared {
    state: Mutex<State>,
    room: Condvar,
    security: Security,
    runtime: Handle,
    this: Weak<Self>,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Tells the session something, and does what it then asks.
    fn update<T>(&self, change: impl FnOnce(&mut State, Duration) -> T) -> T {
        let mut state = self.lock();
        let was_full = !state.session.has_room();
        let now = state.clock.now();
        let result = change(&mut state, now);
        if state.closed {
            state.session.give_up("the session is closed".into());
        }
        while let Some(output) = state.session.poll() {
            self.perform(&mut state, output);
        }
        if was_full && state.session.has_room() {
            self.room.notify_all();
        }
        result
    }

    fn perform(&self, state: &mut State, output: Output) {
        match output {
            Output::Connect(link, address) => {
                let (sender, outbox) = unbounded_channel();
                let shared = self.this.upgrade().expect("the caller holds it");
                let task = self.runtime.spawn(link::run(shared, link, address, outbox));
                state.links.insert(link, (sender, task.abort_handle()));
            }
            // A link whose task has ended is about to be reported as failed.
            Output::Send(link, call, request) => drop(state.links[&link].0.send((call, request))),
            Output::ConnectToDepot(link, address) => {
                if state.parcel_threads.is_none() && !state.closed {
                    let mut threads = tokio::runtime::Builder::new_multi_thread();
                    threads.worker_threads(PARCEL_THREADS).thread_name("stepwise-parcel").enable_all();
                    state.parcel_threads = threads.build().ok();
                }
                let runtime = state.parcel_threads.as_ref().map_or(&self.runtime, Runtime::handle);
                let (sender, outbox) = unbounded_channel();
                let shared = self.this.upgrade().expect("the caller holds it");
                let task = runtime.spawn(depot_link::run(shared, link, address, outbox));
                state.depot_links.insert(link, (sender, task.abort_handle()));
            }
            Output::AskDepot(link, request) => drop(state.depot_links[&link].0.send(request)),
            Output::Close(link) => {
                let task = state.links.remove(&link).map(|(_, task)| task);
                task.or_else(|| Some(state.depot_links.remove(&link)?.1)).inspect(AbortHandle::abort);
            }
            Output::Finish(call, outcome) => {
                state.waiters.remove(&call).expect("set with the call")(call, outcome)
            }
        }
    }
}

/// A session on a real cluster. Any thread may call it, and no call blocks unless it says so.
pub struct Client(Arc<Shared>);

impl Client {
    /// Starts the client's thread. It connects at the first call.
    pub fn start(config: Config) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let session = Session::new(config.masters, config.identity, config.limits);
        let shared = Arc::new_cyclic(|this| Shared {
            state: Mutex::new(State {
                clock: clock::Clock::new(),
                session,
                waiters: HashMap::new(),
                links: HashMap::new(),
                depot_links: HashMap::new(),
                parcel_threads: None,
                budgets: HashMap::new(),
                closed: false,
            }),
            room: Condvar::new(),
            security: config.security,
            runtime: runtime.handle().clone(),
            this: this.clone(),
        });
        let ticked = shared.clone();
        let keep_time = async move {
            while !ticked.lock().closed {
                tokio::time::sleep(TICK).await;
                ticked.update(|state, now| state.session.tick(now));
            }
            let threads = ticked.lock().parcel_threads.take();
            threads.into_iter().for_each(Runtime::shutdown_background);
        };
        thread::Builder::new().name("stepwise-client".into()).spawn(move || runtime.block_on(keep_time))?;
        Ok(Self(shared))
    }

    /// See [`Session::call`].
    pub fn call(&self, request: Request) -> Pending {
        let (waiter, pending) = Pending::new();
        self.begin(Box::new(waiter), |session, now| (session.call(now, request), ()));
        pending
    }

    /// Like [`Self::call`], but gives the outcome to `then`, which must be quick and not call the client.
    pub fn call_then(&self, request: Request, then: impl FnOnce(CallId, Outcome) + Send + 'static) {
        self.begin(Box::new(then), |session, now| (session.call(now, request), ()));
    }

    /// See [`Session::compile`].
    pub fn compile(&self, step: Step, placer: Placer) -> (Pending, CompiledId) {
        let (waiter, pending) = Pending::new();
        (pending, self.begin(Box::new(waiter), |session, now| session.compile(now, step, placer)))
    }

    /// Blocks until another step may be submitted, or returns false after `timeout`.
    pub fn wait_for_room(&self, timeout: Duration) -> bool {
        let waited =
            self.0.room.wait_timeout_while(self.0.lock(), timeout, |state| !state.session.has_room());
        !waited.unwrap_or_else(PoisonError::into_inner).1.timed_out()
    }

    /// See [`Session::submit`]. `then` must be quick and not call the client.
    pub fn submit(
        &self,
        step: CompiledId,
        key: String,
        feeds: Vec<Tensor>,
        then: impl FnOnce(CallId, Outcome) + Send + 'static,
    ) -> CallId {
        self.submit_on(step, key, feeds, Terms::default(), then)
    }

    /// See [`Session::submit_on`].
    pub fn submit_on(
        &self,
        step: CompiledId,
        key: String,
        feeds: Vec<Tensor>,
        terms: Terms,
        then: impl FnOnce(CallId, Outcome) + Send + 'static,
    ) -> CallId {
        self.begin(Box::new(then), |session, now| {
            let call = session.submit_on(now, step, key, feeds, terms);
            (call, call)
        })
    }

    /// Has this thread's calls share one [budget](Session::open_budget) from now on. False if they do already.
    pub fn open_budget(&self) -> bool {
        self.0.update(|state, now| {
            let is_new = state.budget().is_none();
            if is_new {
                state.budgets.insert(thread::current().id(), state.session.open_budget(now));
            }
            is_new
        })
    }

    /// The time by which its calls' waits are measured. It stands still while the process is paused.
    pub fn now(&self) -> Duration {
        self.0.lock().clock.now()
    }

    /// See [`Session::note_stall`]. It is charged to this thread's budget.
    pub fn note_stall(&self, length: Duration) {
        self.0
            .update(|state, now| state.budget().map(|budget| state.session.note_stall(now, budget, length)));
    }

    /// See [`Session::is_spent`].
    pub fn is_spent(&self, silence: Duration) -> bool {
        self.0.update(|state, now| {
            state.budget().is_some_and(|budget| state.session.is_spent(now, budget, silence))
        })
    }

    /// Gives this thread's calls accounts of their own again.
    pub fn close_budget(&self) {
        let state = &mut *self.0.lock();
        state
            .budgets
            .remove(&thread::current().id())
            .into_iter()
            .for_each(|it| state.session.close_budget(it));
    }

    /// See [`Session::fail_step`].
    pub fn fail_step(&self) -> CallId {
        self.0.update(|state, _| state.session.fail_step())
    }

    /// See [`Session::notice`].
    pub fn notice(&self, failed: CallId) {
        self.0.update(|state, _| state.session.notice(failed));
    }

    /// See [`Session::streak`].
    pub fn streak(&self) -> u64 {
        self.0.lock().session.streak()
    }

    /// See [`Session::release`].
    pub fn release(&self, step: CompiledId) {
        self.0.update(|state, _| state.session.release(step));
    }

    /// See [`Session::unpin`].
    pub fn unpin(&self, snapshot: SnapshotId) {
        self.0.update(|state, _| state.session.unpin(snapshot));
    }

    /// See [`Session::folder`].
    pub fn folder(&self) -> Option<String> {
        self.0.lock().session.folder()
    }

    /// Ends the session. Unanswered and later calls fail at once.
    pub fn close(&self) {
        self.0.update(|state, _| state.closed = true);
    }

    fn begin<T>(&self, waiter: Waiter, start: impl FnOnce(&mut Session, Duration) -> (CallId, T)) -> T {
        self.0.update(|state, now| {
            let (call, result) = start(&mut state.session, now);
            state.waiters.insert(call, waiter);
            state.budget().into_iter().for_each(|budget| state.session.charge_to(now, budget, call));
            result
        })
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.close();
    }
}

/// A call's outcome, to be waited for.
pub struct Pending(mpsc::Receiver<Outcome>);

impl Pending {
    /// A function to give to [`Client::submit`], and where its outcome then arrives.
    pub fn new() -> (impl FnOnce(CallId, Outcome) + Send + 'static, Self) {
        let (sender, receiver) = mpsc::sync_channel(1);
        (move |_, outcome| drop(sender.send(outcome)), Self(receiver))
    }

    /// Blocks until there is an outcome, or returns `None` after `timeout`.
    pub fn wait_for(&mut self, timeout: Duration) -> Option<Outcome> {
        match self.0.recv_timeout(timeout) {
            Ok(outcome) => Some(outcome),
            Err(mpsc::RecvTimeoutError::Timeout) => None,
            Err(mpsc::RecvTimeoutError::Disconnected) => {
                Some(Err(Error::Invalid("already waited for".into())))
            }
        }
    }

    /// Blocks until there is an outcome.
    pub fn wait(mut self) -> Outcome {
        self.wait_for(Duration::MAX).expect("waits for ever")
    }
}
