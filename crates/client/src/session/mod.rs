//! One session's decisions, with no I/O and with time as an argument.
//!
//! The driver passes in calls, answers and ticks, and after each carries out every [`Session::poll`] output.
//! A session keeps each call until it is answered. When its leader goes, it finds the next and sends them all
//! again, in order and under the same keys, so a caller sees only a pause.

mod account;
mod calls;
mod courier;
mod depots;
mod expiry;
mod io;
mod parcels;
mod search;
mod stages;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use account::Account;
use calls::Calls;
use courier::Courier;
pub use io::{Identity, Limits, LinkId, Outcome, Output};
use search::Search;
pub use stages::BudgetId;
use stages::Stages;
use stepwise_graph::Step;
use stepwise_program::Placer;
use stepwise_protocol::client::{
    CallId, CompiledId, Error, FIRST_UNASKED_PING, NEWS, Open, PING, Progress, Reply, Request, SnapshotId,
    Terms, Work, WorkspaceIdentity,
};
use stepwise_protocol::deadline::{Cause, Scope};
use stepwise_protocol::timing::{PING_AFTER, PROMPT};
use stepwise_protocol::{Generation, StepNumber};
use stepwise_tensor::Tensor;

/// How often a session with unanswered calls wants a [`Session::tick`].
pub const TICK: Duration = Duration::from_millis(50);

const OPEN: CallId = CallId(1);

/// Once a call has waited this long, the leader is asked about it even while other answers keep coming.
const NEWS_AFTER: Duration = Duration::from_secs(2);
/// After this much silence the other masters are asked too. The link is kept, in case it is only slow.
const SEARCH_AFTER: Duration = Duration::from_millis(600);
/// After this much, plus the time that feeds take to send, a new link to the same master is tried as well.
const REDIAL_AFTER: Duration = Duration::from_secs(5);

/// The connection to the master that last said it leads.
#[derive(Debug)]
struct Link {
    id: LinkId,
    address: String,
    open: bool,
    /// When the last ping was sent, and whether it is still unanswered.
    pinged_at: Duration,
    pinged: bool,
    /// Whether the last ping found the calls waiting for the store.
    awaits_store: bool,
    silent_since: Duration,
    /// A time on the leader's clock, and the earliest that it can have been on this one.
    clock: Option<(Duration, Duration)>,
}

impl Link {
    /// The earliest time at which the leader can have given an answer that came no earlier than `asked_at`. It may have been long on its way.
    fn date(&mut self, progress: &Progress, asked_at: Duration) -> Duration {
        let by_clock = self.clock.map(|(leaders, own)| (own + progress.now).saturating_sub(leaders));
        let earliest = asked_at.max(by_clock.unwrap_or_default());
        self.clock = self.open.then_some((progress.now, earliest));
        earliest
    }
}

/// A session, across all its connections.
#[derive(Debug)]
pub struct Session {
    identity: Option<Identity>,
    limits: Limits,
    attempt: u64,
    generation: Option<Generation>,
    /// The highest step number that the leader has given.
    seen: StepNumber,
    /// The workspace as it last found it.
    workspace: Option<WorkspaceIdentity>,
    search: Search,
    link: Option<Link>,
    calls: Calls,
    courier: Courier,
    /// The leader's answers whose parcels are still being collected.
    incomplete: BTreeMap<CallId, Reply>,
    account: Account,
    stages: Stages,
    /// The latest thing that went wrong, to explain giving up.
    trouble: String,
    /// Why a leader last would not open the session. That explains more than the followers' redirects after it.
    refusal: Option<String>,
    /// Whether an attempt to open it that did not succeed may have made its workspace or its run.
    is_opening_in_doubt: bool,
    outputs: VecDeque<Output>,
}

impl Session {
    /// A session that will connect when it is first called. With no identity it can only ask for status.
    pub fn new(masters: Vec<String>, identity: Option<Identity>, limits: Limits) -> Self {
        Self {
            identity,
            calls: Calls::new(limits.inline_bytes),
            courier: Courier::new(limits.piece_bytes),
            incomplete: BTreeMap::new(),
            limits,
            attempt: 0,
            generation: None,
            seen: StepNumber(0),
            workspace: None,
            search: Search::new(masters),
            link: None,
            account: Account::default(),
            stages: Stages::default(),
            trouble: String::new(),
            refusal: None,
            is_opening_in_doubt: false,
            outputs: VecDeque::new(),
        }
    }

    /// Makes any call that has no method of its own here. A [`Request::Read`] whose snapshot has gone, as with its
    /// link, ends in [`Error::NotLeader`], and the reader should start again; no other call ever does. The next
    /// [`Request::Pin`] is taken for that if it comes at once, and goes on with what is left of the reader's patience.
    pub fn call(&mut self, now: Duration, request: Request) -> CallId {
        if matches!(request, Request::Acknowledge(_)) {
            self.calls.leave_broken_streak();
        }
        self.begin(now, |calls| calls.add(now, request))
    }

    /// Compiles a step. The id may be submitted once the call has succeeded.
    pub fn compile(&mut self, now: Duration, step: Step, placer: Placer) -> (CallId, CompiledId) {
        let id = CompiledId(self.calls.next_id().0);
        (self.call(now, Request::Compile(id, Box::new(step), placer)), id)
    }

    /// Runs a step, after all those submitted before it. Callers should wait for [`Self::has_room`].
    pub fn submit(&mut self, now: Duration, step: CompiledId, key: String, feeds: Vec<Tensor>) -> CallId {
        self.submit_on(now, step, key, feeds, Terms::default())
    }

    /// Like [`Self::submit`], on these terms.
    pub fn submit_on(
        &mut self,
        now: Duration,
        step: CompiledId,
        key: String,
        feeds: Vec<Tensor>,
        terms: Terms,
    ) -> CallId {
        self.begin(now, |calls| calls.add_step(now, step, key, feeds, terms))
    }

    /// Begins a call of the user's that has several stages. They share one patience.
    pub fn open_budget(&mut self, now: Duration) -> BudgetId {
        self.stages.open(now)
    }

    /// Makes a call that has just been made one of those stages. A second pin among them starts a read again, however late it comes.
    pub fn charge_to(&mut self, now: Duration, budget: BudgetId, call: CallId) {
        self.stages.join(budget, call, now);
        if self.calls.request(call).is_some_and(Request::is_pin)
            && let Some(began) = self.stages.note_pin(budget, now)
        {
            self.calls.note_restart(call, began);
        }
    }

    /// Notes that a stage which is no call here, such as an upload, has been stalled for this long until now.
    pub fn note_stall(&mut self, now: Duration, budget: BudgetId, length: Duration) {
        self.stages.spent(budget).into_iter().for_each(|spent| spent.note_stall(length, now));
    }

    /// Whether such a stage should give up, when it has also been waiting this long for an answer.
    pub fn is_spent(&mut self, now: Duration, budget: BudgetId, silence: Duration) -> bool {
        let spent = self.stages.spent(budget).map(|spent| (spent.began, spent.stalled_for(now)));
        spent.is_some_and(|(began, stalled)| self.is_too_long(began, stalled + silence, now))
    }

    /// Ends the user's call.
    pub fn close_budget(&mut self, budget: BudgetId) {
        self.stages.close(budget);
    }

    /// Counts a step as failed for the cluster's reasons although it was never submitted, as when it could not be compiled.
    /// The caller gives the id to [`Self::notice`].
    pub fn fail_step(&mut self) -> CallId {
        self.calls.fail_step()
    }

    /// Says that the caller has seen this step fail.
    ///
    /// Once a step fails for the cluster's reasons, so does every later one until then. Otherwise a step that
    /// was submitted while the news was on its way to the caller would overtake the retries.
    pub fn notice(&mut self, failed: CallId) {
        self.calls.notice(failed);
    }

    /// The number of the streak that a step would join now. It could overtake the retries of any earlier one's.
    pub fn streak(&self) -> u64 {
        self.calls.streak()
    }

    /// Its workspace's store and folder, as a loss gives them, once it has been opened.
    pub fn folder(&self) -> Option<String> {
        self.workspace.as_ref().map(WorkspaceIdentity::qualified_folder)
    }

    /// Forgets a compiled step, once its submitted steps have ended.
    pub fn release(&mut self, step: CompiledId) {
        self.calls.release(step);
    }

    /// Lets go of a snapshot.
    pub fn unpin(&mut self, snapshot: SnapshotId) {
        self.calls.unpin(snapshot);
    }

    /// Whether another step may be submitted.
    pub fn has_room(&self) -> bool {
        self.calls.len() < self.limits.calls && self.calls.feed_bytes() < self.limits.feed_bytes
    }

    /// Whether every call has its outcome.
    pub fn is_idle(&self) -> bool {
        self.calls.len() == 0
    }

    /// Ends every call and link, as when the session is closed.
    pub fn give_up(&mut self, reason: String) {
        self.drop_link();
        self.refusal = None;
        self.search.stop(&mut self.outputs);
        if self.is_opening_in_doubt || self.workspace.is_some() {
            self.calls.doubt_connecting(&reason);
        }
        self.calls.abandon_all(&Error::OutcomeUnknown(String::new()), &Error::Unavailable(reason));
    }

    /// Lets time pass.
    pub fn tick(&mut self, now: Duration) {
        self.courier.tick(now, &mut self.account);
        let Some(oldest) = self.calls.waiting_since() else { return self.search.stop(&mut self.outputs) };
        let expired = self.expired_calls(oldest, now);
        if !expired.is_empty() {
            return self.end_expired(&expired, now);
        }
        let sending = self.sending_time();
        let Some(link) = &mut self.link else { return self.search.poll(now, None, &mut self.outputs) };
        let silence = now.saturating_sub(link.silent_since);
        let needs_news = now >= oldest + NEWS_AFTER && now >= link.pinged_at + PING_AFTER;
        if (silence >= PING_AFTER || needs_news) && !std::mem::replace(&mut link.pinged, true) {
            link.pinged_at = now;
            self.outputs.push_back(Output::Send(link.id, PING, Request::Ping));
        }
        if silence >= SEARCH_AFTER {
            let trusted = (silence < REDIAL_AFTER + sending).then_some(link.address.as_str());
            self.search.poll(now, trusted, &mut self.outputs);
        }
    }

    /// Takes in an answer.
    pub fn received(&mut self, now: Duration, from: LinkId, call: CallId, mut outcome: Outcome) {
        stepwise_protocol::client::spell_out(&mut outcome);
        if let Ok(Reply::Masters(masters)) = outcome {
            if self.link.as_ref().is_some_and(|link| link.id == from) {
                self.search.learn_all(masters, &mut self.outputs);
            }
            return;
        }
        if let Err(Error::NotLeader(leader)) = outcome {
            leader.into_iter().for_each(|address| self.search.learn(address));
            return self.link_failed(now, from, "it does not lead", false);
        }
        self.receiving(now, from);
        let Some(link) = self.link.as_mut().filter(|link| link.id == from) else {
            if let Ok(Reply::Progress(Progress { cluster: Some(cluster), .. })) = outcome
                && !self.search.accepts(from, *cluster, &mut self.outputs)
            {
                return self.link_failed(now, from, "it leads another cluster", false);
            }
            return self.adopt(now, from);
        };
        match call {
            PING => {
                link.pinged = false;
                let progress = match outcome {
                    Ok(Reply::Progress(progress)) => progress,
                    Ok(_) => Progress::default(),
                    Err(_) => return,
                };
                link.awaits_store = matches!(progress.work, Work::Store(_));
                self.account.note_progress(&progress, link.pinged_at);
                link.date(&progress, link.pinged_at);
            }
            NEWS => match outcome {
                Ok(Reply::Parcel(call, parcel)) => self.hear_of_parcel(now, call, parcel),
                Ok(Reply::Forwarded(answer)) => self.take_piece(now, None, answer),
                _ => {}
            },
            _ if call >= FIRST_UNASKED_PING => {
                if let (Ok(Reply::Progress(progress)), Some(oldest)) = (outcome, self.calls.waiting_since()) {
                    link.awaits_store = matches!(progress.work, Work::Store(_));
                    let answered_at = link.date(&progress, oldest).min(now);
                    self.account.note_progress(&progress, answered_at);
                    self.charge_arriving_steps(&progress, answered_at);
                }
            }
            OPEN => {
                self.opened(now, outcome);
                self.update_stages(now);
            }
            _ => {
                self.update_stages(now);
                if let (Some(&Request::Acknowledge(generation)), Ok(_)) = (self.calls.request(call), &outcome)
                {
                    self.generation = self.generation.max(Some(generation));
                }
                if let Ok(Reply::Committed(step, _) | Reply::CommittedWithParcel(step, ..))
                | Err(Error::ResultExpired(step)) = outcome
                {
                    self.seen = self.seen.max(step);
                    self.account.note_commit(call, now);
                }
                if outcome.is_err() && self.calls.first_step() == Some(call) {
                    self.account.note_first_step_failed(now);
                }
                self.answer(now, call, outcome);
                self.courier.send(now);
            }
        }
    }

    /// Hears that more of an answer has arrived, so that its link is not taken for dead. That vouches for no call, since a network
    /// goes on delivering what a frozen leader had sent.
    pub fn receiving(&mut self, now: Duration, from: LinkId) {
        if let Some(link) = self.link.as_mut().filter(|link| link.id == from) {
            let silent_since = std::mem::replace(&mut link.silent_since, now);
            if now >= silent_since + PROMPT && self.calls.len() > 0 {
                self.account.charge(Scope::Session, Cause::Silence, silent_since..now);
            }
            self.search.stop(&mut self.outputs);
        }
    }

    /// Hears that a link broke or could not be made. `for_good` means that trying again cannot help, as when
    /// the master refuses the client's credentials.
    pub fn link_failed(&mut self, now: Duration, link: LinkId, reason: &str, for_good: bool) {
        if depots::is_to_depot(link) {
            self.courier.link_failed(now, link, &mut self.account);
        } else if let Some(current) = self.link.as_ref().filter(|current| current.id == link) {
            self.trouble = format!("{}: {reason}", current.address);
            self.drop_link();
        } else if let Some(address) = self.search.conclude(now, link, for_good) {
            self.trouble = format!("{address}: {reason}");
            self.outputs.push_back(Output::Close(link));
            if self.link.is_none() && self.search.is_hopeless() {
                let denied = Error::Denied(self.trouble.clone());
                self.calls.abandon_all(&denied, &denied);
            }
        }
        self.tick(now);
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        if let Some(link) = self.link.as_ref().filter(|link| link.open && self.outputs.is_empty()) {
            self.calls.send(link.id, self.courier.take_requests(), &mut self.outputs);
        }
        let finished =
            || self.calls.finished.pop_front().map(|(call, outcome)| Output::Finish(call, outcome));
        self.outputs.pop_front().or_else(|| self.courier.outputs.pop_front()).or_else(finished)
    }

    fn charge_arriving_steps(&mut self, progress: &Progress, answered_at: Duration) {
        let Some(arriving) = &progress.arriving else { return };
        let time = |since| answered_at.saturating_sub(progress.now.saturating_sub(since))..answered_at;
        for (step, since) in self.calls.first_stalled_steps(arriving) {
            self.account.charge(Scope::From(step), Cause::Silence, time(since));
        }
        for call in self.calls.snapshots_behind_steps(arriving.first) {
            self.account.charge(Scope::Only(call), Cause::Silence, time(arriving.snapshots_stalled_since));
        }
    }

    fn begin(&mut self, now: Duration, add: impl FnOnce(&mut Calls) -> CallId) -> CallId {
        if self.is_idle() {
            self.link.iter_mut().for_each(|link| link.silent_since = now);
            self.account.note_idle(now);
        }
        let call = add(&mut self.calls);
        if self.link.is_none() {
            self.tick(now);
        }
        call
    }

    /// Moves to a master that answered an inquiry as the leader.
    fn adopt(&mut self, now: Duration, inquiry: LinkId) {
        let Some(address) = self.search.conclude(now, inquiry, false) else { return };
        self.search.stop(&mut self.outputs);
        self.drop_link();
        let open = self.identity.is_none();
        if open {
            self.account.note_opened(now);
        }
        self.link = Some(Link {
            id: inquiry,
            address,
            open,
            pinged_at: now,
            pinged: false,
            awaits_store: false,
            silent_since: now,
            clock: None,
        });
        if let Some(Identity { workspace, owner, run, is_named, session }) = self.identity.clone() {
            self.attempt += 1;
            let open = Open {
                workspace,
                owner,
                run,
                is_named,
                session,
                attempt: self.attempt,
                generation: self.generation,
                seen: self.seen,
                identity: self.workspace.clone(),
            };
            self.outputs.push_back(Output::Send(inquiry, OPEN, Request::Open(open)));
        }
    }

    fn opened(&mut self, now: Duration, outcome: Outcome) {
        match outcome {
            Ok(Reply::Opened { generation, identity, masters }) => {
                self.workspace = Some(identity);
                self.generation.get_or_insert(generation);
                self.search.learn_all(masters, &mut self.outputs);
                self.link.iter_mut().for_each(|link| link.open = true);
                self.account.note_opened(now);
                self.calls.link_opened(now);
                self.trouble.clear();
                self.refusal = None;
            }
            Err(Error::Unavailable(reason) | Error::Overloaded(reason)) => {
                self.refusal = Some(reason);
                self.drop_link();
            }
            Err(Error::Unconfirmed(reason)) => {
                self.refusal = Some(reason);
                self.is_opening_in_doubt = true;
                self.drop_link();
            }
            other => {
                self.drop_link();
                let nonsense = || Error::Invalid("the leader did not open the session".into());
                let refusal = other.err().unwrap_or_else(nonsense);
                if matches!(refusal, Error::WorkspaceIsGone(_)) {
                    self.calls.confirm_drop();
                }
                self.calls.abandon_all(&refusal, &refusal);
            }
        }
    }

    fn drop_link(&mut self) {
        if let Some(link) = self.link.take() {
            self.is_opening_in_doubt |= !link.open && self.refusal.is_none();
            self.outputs.push_back(Output::Close(link.id));
            self.lose_parcels();
            self.calls.link_lost();
            self.account.note_link_lost(link.silent_since, self.calls.first_step());
        }
    }
}
