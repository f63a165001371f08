//! A workload's handle on its session. Every call goes through here, and so into the history.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use stepwise_client::session::{Identity, Limits, LinkId, Outcome, Session};
use stepwise_graph::Step;
use stepwise_program::Placer;
use stepwise_protocol::client::{
    Allowance, CallId, CompiledId, Error, Reply, Request, SessionId, Subject, VariableInfo,
};
use stepwise_protocol::keeps::Keep;
use stepwise_protocol::{Generation, Rows, StepNumber};

use super::Script;
use crate::history::{Ask, Call};
use crate::programs::{SCRATCH, vector};
use crate::random::Random;

/// No simulated upload is larger.
const UPLOAD_BYTES: u64 = 4096;

/// A call's position in the history.
pub type CallIndex = usize;

#[derive(Clone)]
pub struct Caller {
    pub script: Script,
    inbox: Rc<RefCell<Inbox>>,
}

/// What a workload shares with the process that runs it.
pub struct Inbox {
    pub session: Session,
    pub history: Rc<RefCell<Vec<Call>>>,
    pub now: Duration,
    pub is_calm: bool,
    /// How soon the workload wants waking.
    pub alarm: Option<Duration>,
    id: u64,
    random: Random,
    generation: Option<Generation>,
    compiled: BTreeMap<usize, CompiledId>,
    /// As last listed. Steps declare the numbers of shards that these have.
    pub variables: Vec<VariableInfo>,
    /// What its snapshots are of, unless that is the whole workspace.
    pub pinned_rows: Option<Vec<(String, std::ops::Range<usize>)>>,
    pending: BTreeMap<CallId, CallIndex>,
    /// The steps that have failed without the workload's having looked yet.
    unnoticed: BTreeMap<CallIndex, CallId>,
}

impl Inbox {
    pub fn received(&mut self, link: LinkId, call: CallId, outcome: Outcome) {
        if let Ok(Reply::Opened { generation, .. }) = outcome {
            self.generation.get_or_insert(generation);
        }
        self.session.received(self.now, link, call, outcome);
    }

    pub fn finish(&mut self, id: CallId, outcome: Outcome) -> CallIndex {
        let call_index = self.pending.remove(&id).expect("a call has one outcome");
        let call = &mut self.history.borrow_mut()[call_index];
        match (&call.ask, &outcome) {
            (Ask::Open, Ok(_)) => call.generation = self.generation,
            (&Ask::Acknowledge(generation), Ok(_)) => self.generation = self.generation.max(Some(generation)),
            (&Ask::Compile(program), Ok(_)) => drop(self.compiled.insert(program, CompiledId(id.0))),
            (Ask::Submit(_) | Ask::Misuse(_), Err(_)) => drop(self.unnoticed.insert(call_index, id)),
            _ => {}
        }
        (call.ended, call.outcome) = (Some(self.now), Some(outcome));
        call_index
    }

    pub fn abandon(&mut self, now: Duration) {
        self.pending.values().for_each(|&call_index| self.history.borrow_mut()[call_index].ended = Some(now));
    }

    fn request(&self, ask: &Ask) -> Request {
        match ask {
            Ask::Open => Request::Ping,
            // One that has ended is cancelled in vain, and so is a call that was never a step.
            Ask::Cancel(step, _) => Request::Cancel(
                self.pending
                    .iter()
                    .find(|(_, call_index)| *call_index == step)
                    .map_or(CallId(0), |(&id, _)| id),
            ),
            Ask::Pin => self.pinned_rows.clone().map_or(Request::Pin, Request::PinRows),
            Ask::Peek { variable, layout, rows } => {
                Request::Peek(variable.clone(), layout.clone(), Rows::Listed(vector(rows)))
            }
            Ask::Read { pin, variable, rows } => match self.history.borrow()[*pin].reply() {
                Some(&Reply::Pinned(snapshot, _)) => {
                    let is_range = !rows.is_empty() && rows.iter().copied().eq(0..rows.len() as i64);
                    let rows = if is_range { Rows::Range(0..rows.len()) } else { Rows::Listed(vector(rows)) };
                    Request::Read(snapshot, variable.clone(), rows)
                }
                _ => unreachable!("only a snapshot is read"),
            },
            Ask::DropScratch => Request::DropVariable(SCRATCH.into()),
            Ask::Move(request) => Request::Move(request.clone()),
            Ask::Drain(machine, draining) => Request::Drain(machine.clone(), *draining),
            Ask::Allow(user) => Request::Allow(
                Subject::User(user.clone()),
                Allowance { memory_bytes: Some(1), ..Allowance::default() },
            ),
            Ask::Status => Request::Status,
            Ask::Save => Request::Save,
            Ask::SaveFull => Request::SaveFull,
            Ask::SaveNamed(name) => Request::SaveKept { keep: Keep::Name(name.clone()), full: false },
            Ask::Name(checkpoint, name) => Request::NameCheckpoint {
                checkpoint: checkpoint.id.clone(),
                name: name.clone(),
                replace: false,
            },
            Ask::Release(name) => Request::ReleaseCheckpoint(name.clone()),
            Ask::Contents(address) => Request::Contents(address.clone()),
            Ask::Beginning => Request::Beginning,
            Ask::Scrub => Request::Scrub,
            Ask::Restore(checkpoint, counts) if counts.is_empty() => Request::Restore(checkpoint.id.clone()),
            Ask::Restore(checkpoint, counts) => Request::RestoreOnto(checkpoint.id.clone(), counts.clone()),
            Ask::Reshard(counts) => Request::Reshard(counts.clone()),
            Ask::Variables => Request::Variables,
            Ask::Acknowledge(generation) => Request::Acknowledge(*generation),
            Ask::History(after) => Request::History(*after),
            Ask::Losses => Request::Losses,
            Ask::Checkpoints => Request::Checkpoints,
            &Ask::Upload(id) => Request::Upload(id, UPLOAD_BYTES),
            Ask::UploadPiece(id, piece) => {
                Request::UploadPiece(*id, piece.rows.clone(), piece.values.clone())
            }
            &Ask::EndUpload(id) => Request::EndUpload(id),
            Ask::Compile(_) | Ask::CompileStep(_) | Ask::Submit(_) | Ask::Misuse(_) => {
                unreachable!("it has a method of its own")
            }
        }
    }
}

impl Caller {
    pub fn new(
        script: Script,
        (masters, limits): (Vec<String>, Limits),
        history: Rc<RefCell<Vec<Call>>>,
        mut random: Random,
    ) -> Self {
        let id = random.bits();
        let (workspace, run) = (script.workspace.name.clone(), script.run.clone());
        let identity = Identity { workspace, owner: None, run, is_named: false, session: SessionId(id) };
        let inbox = Inbox {
            session: Session::new(masters, Some(identity), limits),
            history,
            now: Duration::ZERO,
            is_calm: false,
            alarm: None,
            id,
            random,
            generation: None,
            compiled: BTreeMap::new(),
            variables: Vec::new(),
            pinned_rows: None,
            pending: BTreeMap::new(),
            unnoticed: BTreeMap::new(),
        };
        Self { script, inbox: Rc::new(RefCell::new(inbox)) }
    }

    pub fn inbox(&self) -> RefMut<'_, Inbox> {
        self.inbox.borrow_mut()
    }

    pub fn random(&self) -> Random {
        self.inbox().random.fork()
    }

    pub fn is_calm(&self) -> bool {
        self.inbox().is_calm
    }

    pub fn start(&self, ask: Ask) -> CallIndex {
        let (inbox, Script { workspace, run, .. }) = (&mut *self.inbox(), &self.script);
        let id = match &ask {
            &Ask::Compile(program) => {
                let step = workspace.step(program, &inbox.variables);
                inbox.session.compile(inbox.now, step, workspace.programs[program].1).0
            }
            Ask::CompileStep(step) => inbox.session.compile(inbox.now, Step::clone(&step.0), Placer::Cost).0,
            Ask::Submit(work) if let Some(compiled) = work.stand_in => {
                inbox.session.submit(inbox.now, compiled, work.key.clone(), Vec::new())
            }
            Ask::Submit(work) | Ask::Misuse(work) => inbox.session.submit(
                inbox.now,
                inbox.compiled[&work.program],
                work.key.clone(),
                work.feeds.clone(),
            ),
            other => inbox.session.call(inbox.now, inbox.request(other)),
        };
        let mut history = inbox.history.borrow_mut();
        inbox.pending.insert(id, history.len());
        history.push(Call {
            workspace: workspace.name.clone(),
            run: run.clone(),
            session: inbox.id,
            generation: inbox.generation,
            ask,
            began: inbox.now,
            backlog_moved: None,
            noticed: None,
            computed: BTreeMap::new(),
            attempts: Default::default(),
            ended: None,
            outcome: None,
        });
        history.len() - 1
    }

    /// The id that a pending call is to give its step.
    pub fn compiled_by(&self, call_index: CallIndex) -> CompiledId {
        let inbox = self.inbox();
        let (id, _) = inbox.pending.iter().find(|(_, other)| **other == call_index).expect("it is pending");
        CompiledId(id.0)
    }

    pub async fn wait(&self, call_index: CallIndex) -> Outcome {
        let outcome = || self.inbox().history.borrow()[call_index].outcome.clone();
        let outcome = poll_fn(|_| outcome().map_or(Poll::Pending, Poll::Ready)).await;
        let mut inbox = self.inbox();
        if let Some(failed) = inbox.unnoticed.remove(&call_index) {
            inbox.session.notice(failed);
            inbox.history.borrow_mut()[call_index].noticed = Some(inbox.now);
        }
        outcome
    }

    pub async fn call(&self, ask: Ask) -> Outcome {
        self.wait(self.start(ask)).await
    }

    /// Pauses for about `mean`, or until the storm is over.
    pub async fn rest(&self, mean: Duration) {
        let mut time = self.random().around(mean);
        if let Some(beat) = self.script.habits.beat {
            let beats = (self.inbox().now + time).as_nanos() / beat.as_nanos() + 1;
            time = beat * beats as u32 - self.inbox().now;
        }
        self.sleep(time, |inbox| inbox.is_calm).await
    }

    /// Opens the session, runs `work` until it succeeds, and acknowledges each loss on the way.
    pub async fn persist(&self, mut work: impl AsyncFnMut() -> Result<(), Error>) {
        while self.call(Ask::Open).await.is_err() {
            self.back_off().await;
        }
        while let Err(error) = work().await {
            let pending: Vec<_> = self.inbox().pending.values().copied().collect();
            let unnoticed: Vec<_> = self.inbox().unnoticed.keys().copied().collect();
            for call_index in pending.into_iter().chain(unnoticed) {
                let _ = self.wait(call_index).await;
            }
            if let Error::Graph(_) = error
                && let Ok(Reply::Variables(variables)) = self.call(Ask::Variables).await
            {
                let mut inbox = self.inbox();
                (inbox.variables, inbox.compiled) = (variables, BTreeMap::new());
            }
            if let Error::StepsLost(losses) = error {
                let generation = losses.last().map(|loss| loss.generation).unwrap_or_default();
                while self.call(Ask::Acknowledge(generation)).await.is_err() {
                    self.back_off().await;
                }
            }
            self.back_off().await;
        }
    }

    pub async fn compile(&self, program: usize) -> Result<(), Error> {
        if !self.inbox().compiled.contains_key(&program) {
            self.call(Ask::Compile(program)).await?;
        }
        Ok(())
    }

    pub async fn history(&self) -> Result<Vec<(StepNumber, String)>, Error> {
        match self.call(Ask::History(StepNumber(0))).await? {
            Reply::History(steps) => Ok(steps),
            other => unreachable!("asked for history, and got {other:?}"),
        }
    }

    /// Reads every variable from a snapshot, one after another, and lets it go.
    pub async fn read(&self, pin: CallIndex, whole: bool) -> Result<(), Error> {
        let Reply::Pinned(snapshot, variables) = self.wait(pin).await? else { unreachable!("it was a pin") };
        let (mut random, mut outcome) = (self.random(), Ok(()));
        // A rollback may keep a later scratch variable under a longer name.
        for VariableInfo { name, shape, .. } in
            variables.into_iter().filter(|it| !it.name.starts_with(SCRATCH))
        {
            let count = shape.first().copied().unwrap_or(1);
            let rows = match whole || random.chance(0.7) {
                true => (0..count as i64).collect(),
                false => (0..3).map(|_| random.within(0..=count - 1) as i64).collect(),
            };
            if outcome.is_ok() {
                outcome = self.call(Ask::Read { pin, variable: name, rows }).await.map(drop);
            }
        }
        self.inbox().session.unpin(snapshot);
        outcome
    }

    async fn back_off(&self) {
        let time = self.random().span(10, 1_000);
        self.sleep(time, |_| false).await
    }

    async fn sleep(&self, time: Duration, is_roused: fn(&Inbox) -> bool) {
        let until = self.inbox().now + time;
        self.inbox().alarm = Some(time);
        let is_over = |inbox: &Inbox| inbox.now >= until || is_roused(inbox);
        poll_fn(|_| if is_over(&self.inbox()) { Poll::Ready(()) } else { Poll::Pending }).await
    }
}
