//! The calls that have no outcome yet, and the order among them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_graph::{FedIds, Step};
use stepwise_protocol::client::{
    AbsentRows, ArrivingSteps, CallId, CompiledId, Consequence, Error, Reply, Request, SnapshotId, Submit,
    Terms,
};
use stepwise_protocol::deadline::{CallKind, Waiter};
use stepwise_protocol::limits::Limit;
use stepwise_protocol::parcel::{self, FeedOutline};
use stepwise_protocol::work::Meaning;
use stepwise_tensor::Tensor;

use super::{LinkId, OPEN, Outcome, Output};

/// A reader who is told to start again does so at once. A later pin is another read's.
const RESTARTS_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct Call {
    request: Request,
    /// When its caller began to wait. For a read that has had to start again, that was at its first attempt.
    began: Duration,
    is_restart: bool,
    /// How many links it has gone out on. A leader may have acted on each.
    attempts: u32,
    /// For a step that joined a broken streak, the error that broke it.
    streak_error: Option<Error>,
    /// The feeds that its outline leaves out.
    absent_feeds: Vec<Tensor>,
}

impl Call {
    fn step(&self) -> Option<&Submit> {
        if let Request::Submit(submit) = &self.request { Some(submit) } else { None }
    }

    /// What to say when `cause` ends the call, and an attempt that was never answered may have taken effect.
    ///
    /// Rule: no error says "not applied" of a call that may be.
    fn in_doubt(&self, cause: Error) -> Error {
        match self.request.consequence() {
            Consequence::None => cause,
            Consequence::Step(key) => Error::OutcomeUnknown(key.into()),
            Consequence::Change(_) if matches!(cause, Error::Unconfirmed(_) | Error::SaveUnfinished(_)) => {
                cause
            }
            Consequence::Change(change) => Error::Unconfirmed(format!("{change} was not confirmed: {cause}")),
        }
    }

    /// What to say when the client ends the call itself.
    fn abandoned(&self, cause: Error) -> Error {
        let may_have_run = self.attempts > 0 || matches!(cause, Error::OutcomeUnknown(_));
        if may_have_run { self.in_doubt(cause) } else { cause }
    }

    /// What to say when a leader refuses the last attempt. That speaks for earlier attempts too only if the leader has
    /// looked up a step's key, which it does unless it turns the caller or the request away unread.
    fn refused(&self, refusal: Error) -> Error {
        let covers_all = self.step().is_some()
            && !matches!(
                refusal,
                Error::Denied(_) | Error::Invalid(_) | Error::WorkspaceIsGone(_) | Error::Limit(_)
            );
        match (&refusal, &self.streak_error) {
            _ if self.attempts > 1 && !covers_all => self.in_doubt(refusal),
            (_, None | Some(Error::OutcomeUnknown(_))) => refusal,
            // The leader knows only that the streak is broken, and not why.
            (Error::Unavailable(_), Some(cause)) => cause.clone(),
            _ => refusal,
        }
    }
}

/// A compiled step, kept so that it can be compiled again on a new link.
#[derive(Debug)]
struct Compiled {
    request: Request,
    on_link: bool,
    /// Why the leader refused to compile it again, if it did the last time. Its next step asks once more.
    refusal: Option<Error>,
    /// It is kept until it has been released, and has no unanswered steps.
    is_released: bool,
    steps: usize,
    /// It is worked out for the first step whose feeds need a parcel.
    meaning: Option<Meaning>,
}

impl Compiled {
    fn step(&self) -> &Step {
        let Request::Recompile(_, step, _) = &self.request else { unreachable!("it is kept as such") };
        step
    }

    fn meaning(&mut self) -> Meaning {
        *self.meaning.insert(self.meaning.unwrap_or_else(|| Meaning::of(self.step())))
    }
}

/// Whether the leader may find that a step touches any of these rows. It sees only the feeds that are in no parcel.
fn may_touch(step: &Step, fed_ids: &FedIds, submit: &Submit, absent: &AbsentRows) -> bool {
    let ids = fed_ids.evaluate_known(|position| match &submit.outline {
        Some(outline) => outline.items.get(position)?.value(),
        None => submit.feeds.get(position),
    });
    step.graph.variables().iter().zip(ids).any(|(variable, ids)| {
        let Some(ranges) = absent.get(&variable.name) else { return false };
        let is_absent =
            |&id: &i64| usize::try_from(id).is_ok_and(|row| ranges.iter().any(|it| it.contains(&row)));
        // Even no ids are sent to some shard.
        ids.is_none_or(|ids| ids.is_empty() || ids.iter().any(is_absent))
    })
}

/// Steps that stand or fall together: see [`Submit::streak`].
#[derive(Debug, Default)]
struct Streak {
    number: u64,
    /// Its earliest step to have failed for the cluster's reasons.
    broken_by: Option<(CallId, Error)>,
    /// All that have failed so. A step that fails by its own fault tells the caller nothing of the break.
    failed: BTreeSet<CallId>,
}

#[derive(Debug)]
pub(super) struct Calls {
    last: CallId,
    pending: BTreeMap<CallId, Call>,
    /// Calls before this one have been sent on the current link.
    cursor: CallId,
    compiled: BTreeMap<CompiledId, Compiled>,
    /// The leader's name for each snapshot on the current link. Callers know it by the call that pinned it,
    /// since a new leader may use an old name again.
    snapshots: BTreeMap<SnapshotId, SnapshotId>,
    /// When the reader of each snapshot began, and whether it has started again since. This outlasts the link.
    readers: BTreeMap<SnapshotId, (Duration, bool)>,
    /// When a reader began who has just been told to start again.
    interrupted: Option<Duration>,
    /// When a reader can last have been told so, which is as a read is made or as a link opens.
    interrupted_at: Duration,
    /// Requests that concern only the current link, and whose answers do not matter.
    tidying: Vec<Request>,
    streak: Streak,
    /// The reads to send once more on this link.
    repeats: Vec<CallId>,
    inline_feed_bytes: usize,
    absent_feed_bytes: usize,
    /// Larger feeds go in a parcel.
    inline_bytes: usize,
    pub(super) finished: VecDeque<(CallId, Outcome)>,
}

fn bytes_of<'a>(tensors: impl IntoIterator<Item = &'a Tensor>) -> usize {
    tensors.into_iter().map(|tensor| tensor.bytes().len()).sum()
}

/// The size of the feeds that go to the leader.
fn inline_bytes(step: &Submit) -> usize {
    let outlined = step.outline.iter().flat_map(|outline| &outline.items).filter_map(parcel::Item::value);
    bytes_of(step.feeds.iter().chain(outlined))
}

impl Calls {
    pub(super) fn new(inline_bytes: usize) -> Self {
        Self {
            last: OPEN,
            pending: BTreeMap::new(),
            cursor: OPEN,
            compiled: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            readers: BTreeMap::new(),
            interrupted: None,
            interrupted_at: Duration::ZERO,
            tidying: Vec::new(),
            streak: Streak::default(),
            repeats: Vec::new(),
            inline_feed_bytes: 0,
            absent_feed_bytes: 0,
            inline_bytes,
            finished: VecDeque::new(),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.pending.len()
    }

    pub(super) fn feed_bytes(&self) -> usize {
        self.inline_feed_bytes + self.absent_feed_bytes
    }

    pub(super) fn inline_feed_bytes(&self) -> usize {
        self.inline_feed_bytes
    }

    /// What a call has to fill a parcel with, unless it has ended.
    pub(super) fn absent_feeds(&self, id: CallId) -> Option<&[Tensor]> {
        self.pending.get(&id).map(|call| &call.absent_feeds[..])
    }

    /// Sends a read again, since some of its answer has been lost.
    pub(super) fn repeat(&mut self, id: CallId) {
        self.repeats.push(id);
    }

    pub(super) fn streak(&self) -> u64 {
        self.streak.number
    }

    /// When the oldest was made.
    pub(super) fn waiting_since(&self) -> Option<Duration> {
        self.pending.values().map(|call| call.began).min()
    }

    /// The calls that may have the most against them, given those at which a charge begins.
    pub(super) fn most_charged(&self, firsts: impl Iterator<Item = CallId>) -> impl Iterator<Item = Waiter> {
        let mut ids: BTreeSet<_> =
            firsts.filter_map(|first| Some(*self.pending.range(first..).next()?.0)).collect();
        ids.extend(self.pending.iter().find(|(_, call)| call.step().is_some()).map(|(&id, _)| id));
        ids.extend(self.pending.iter().filter(|(_, call)| call.step().is_none()).map(|(&id, _)| id));
        ids.into_iter().filter_map(|id| self.waiter(id))
    }

    pub(super) fn waiter(&self, call: CallId) -> Option<Waiter> {
        let Call { request, began, .. } = self.pending.get(&call)?;
        let kind = match request {
            Request::Submit(_) => CallKind::Step,
            _ if request.is_save() => CallKind::Save,
            _ => CallKind::Other,
        };
        Some(Waiter { call, began: *began, kind })
    }

    /// The earliest step that has no outcome.
    pub(super) fn first_step(&self) -> Option<CallId> {
        self.pending.iter().find(|(_, call)| call.step().is_some()).map(|(&id, _)| id)
    }

    /// The earliest step of each compiled step that has yet to arrive and may need an absent shard, and since when it is stalled.
    pub(super) fn first_stalled_steps(&self, arriving: &ArrivingSteps) -> Vec<(CallId, Duration)> {
        let (mut stalled, mut fed_ids) = (BTreeMap::new(), BTreeMap::new());
        for (&id, call) in self.pending.range(arriving.first..) {
            let Some(submit) = call.step().filter(|it| !stalled.contains_key(&it.compiled)) else { continue };
            let Some(&since) = arriving.stalled_since.get(&submit.compiled) else { continue };
            let step = self.compiled[&submit.compiled].step();
            let is_stalled = arriving.absent_rows.as_ref().is_none_or(|absent| {
                may_touch(
                    step,
                    fed_ids.entry(submit.compiled).or_insert_with(|| FedIds::new(step)),
                    submit,
                    absent,
                )
            });
            stalled.extend(is_stalled.then_some((submit.compiled, (id, since))));
        }
        stalled.into_values().collect()
    }

    /// The saves and pins that were made after some step, among the calls from `first` on.
    pub(super) fn snapshots_behind_steps(&self, first: CallId) -> impl Iterator<Item = CallId> {
        let behind = self.pending.range(first..).skip_while(|(_, call)| call.step().is_none());
        behind
            .filter(|(_, call)| {
                call.request.is_pin() || matches!(call.request, Request::Peek(..)) || call.request.is_save()
            })
            .map(|(&id, _)| id)
    }

    pub(super) fn next_id(&self) -> CallId {
        self.last.next()
    }

    pub(super) fn request(&self, id: CallId) -> Option<&Request> {
        self.pending.get(&id).map(|call| &call.request)
    }

    pub(super) fn add(&mut self, now: Duration, request: Request) -> CallId {
        self.last = self.last.next();
        self.interrupted.take_if(|_| now >= self.interrupted_at + RESTARTS_WITHIN);
        let earlier = match &request {
            Request::Pin | Request::PinRows(_) => self.interrupted.take(),
            Request::Read(snapshot, ..) => {
                self.interrupted_at = now;
                self.readers.get(snapshot).and_then(|&(began, is_restart)| is_restart.then_some(began))
            }
            _ => None,
        };
        let (began, is_restart) = (earlier.unwrap_or(now), earlier.is_some());
        self.pending.insert(
            self.last,
            Call { request, began, is_restart, attempts: 0, streak_error: None, absent_feeds: Vec::new() },
        );
        self.last
    }

    /// Takes a pin for a further attempt at a read that began earlier.
    pub(super) fn note_restart(&mut self, pin: CallId, began: Duration) {
        if let Some(call) = self.pending.get_mut(&pin) {
            (call.began, call.is_restart) = (call.began.min(began), true);
        }
    }

    pub(super) fn add_step(
        &mut self,
        now: Duration,
        compiled: CompiledId,
        key: String,
        feeds: Vec<Tensor>,
        Terms { unless, kind }: Terms,
    ) -> CallId {
        // A step that is doomed still goes to the leader, since its key may have committed.
        let streak_error = self.streak.broken_by.clone().map(|(_, error)| error);
        let (streak, doomed) = (self.streak.number, streak_error.is_some());
        let mut step = Submit {
            compiled,
            key,
            feeds,
            outline: None,
            streak,
            resent: false,
            doomed,
            unless,
            kind: Some(kind),
        };
        let mut absent_feeds = Vec::new();
        if let Some((items, contents)) = parcel::split(&step.feeds, self.inline_bytes)
            && let Some(compiled) = self.compiled.get_mut(&compiled)
        {
            let work = compiled.meaning().work(&std::mem::take(&mut step.feeds));
            (step.outline, absent_feeds) = (Some(Box::new(FeedOutline { items, work })), contents);
        }
        self.inline_feed_bytes += inline_bytes(&step);
        self.absent_feed_bytes += bytes_of(&absent_feeds);
        let id = self.add(now, Request::Submit(step));
        self.pending
            .entry(id)
            .and_modify(|call| (call.streak_error, call.absent_feeds) = (streak_error, absent_feeds));
        match self.compiled.get_mut(&compiled) {
            Some(compiled) => compiled.steps += 1,
            None => self.abandon(id, &Error::Invalid("the step is not compiled in this session".into())),
        }
        id
    }

    pub(super) fn fail_step(&mut self) -> CallId {
        self.last = self.last.next();
        let cause = Error::Unavailable("an earlier step of the session could not be compiled".into());
        self.streak.broken_by.get_or_insert((self.last, cause));
        self.streak.failed.insert(self.last);
        self.last
    }

    pub(super) fn release(&mut self, id: CompiledId) {
        self.let_go(id, |compiled| compiled.is_released = true);
    }

    fn let_go(&mut self, id: CompiledId, change: impl FnOnce(&mut Compiled)) {
        let Some(compiled) = self.compiled.get_mut(&id) else { return };
        change(compiled);
        if compiled.is_released
            && compiled.steps == 0
            && self.compiled.remove(&id).is_some_and(|it| it.on_link)
        {
            self.tidying.push(Request::Release(id));
        }
    }

    pub(super) fn unpin(&mut self, snapshot: SnapshotId) {
        self.readers.remove(&snapshot);
        self.tidying.extend(self.snapshots.remove(&snapshot).map(Request::Unpin));
    }

    /// Notes that the leader has let a snapshot go, and that its reader is told to start again. False if that was known.
    pub(super) fn lose_snapshot(&mut self, snapshot: SnapshotId, now: Duration) -> bool {
        self.interrupt_reader(snapshot);
        self.interrupted_at = now;
        self.snapshots.remove(&snapshot).is_some()
    }

    fn interrupt_reader(&mut self, snapshot: SnapshotId) {
        let began = self.readers.get(&snapshot).map(|&(began, _)| began);
        self.interrupted = self.interrupted.into_iter().chain(began).min();
    }

    /// Starts a new streak if this step is among those that have broken the current one.
    pub(super) fn notice(&mut self, failed: CallId) {
        if self.streak.failed.contains(&failed) {
            self.leave_broken_streak();
        }
    }

    pub(super) fn leave_broken_streak(&mut self) {
        if self.streak.broken_by.is_some() {
            self.streak = Streak { number: self.streak.number + 1, ..Streak::default() };
        }
    }

    /// Sends what has not gone out on this link yet, in order. The answers to the `errands` do not matter.
    pub(super) fn send(&mut self, link: LinkId, errands: Vec<Request>, out: &mut VecDeque<Output>) {
        for request in self.tidying.drain(..).chain(errands) {
            self.last = self.last.next();
            out.push_back(Output::Send(link, self.last, request));
        }
        while let Some(id) = self.repeats.pop().or_else(|| Some(*self.pending.range(self.cursor..).next()?.0))
        {
            let Some(call) = self.pending.get_mut(&id) else { continue };
            let mut request = call.request.clone();
            if let Request::Submit(step) = &mut request {
                step.resent = call.attempts > 0;
                let compiled = self.compiled.get_mut(&step.compiled).expect("held by this step");
                if !std::mem::replace(&mut compiled.on_link, true) {
                    // The step need not wait for the answer: if the plan cannot be made, the step is told so itself.
                    out.push_back(Output::Send(link, CallId(step.compiled.0), compiled.request.clone()));
                }
            } else if let Request::Read(snapshot, ..) = &mut request {
                let Some(&leaders) = self.snapshots.get(snapshot) else {
                    self.interrupt_reader(*snapshot);
                    self.abandon(id, &Error::NotLeader(None));
                    continue;
                };
                *snapshot = leaders;
            }
            call.attempts += 1;
            self.cursor = self.cursor.max(id.next());
            out.push_back(Output::Send(link, id, request));
        }
    }

    /// Takes in the leader's answer.
    pub(super) fn answer(&mut self, id: CallId, mut outcome: Outcome) {
        // That refusal says nothing of an earlier attempt, whose key the leader has not looked up.
        let first_attempt = self.pending.get(&id).filter(|call| call.attempts <= 1);
        let compiled = first_attempt.and_then(Call::step).and_then(|step| self.compiled.get(&step.compiled));
        if let (Some(Compiled { refusal: Some(cause), .. }), Err(Error::Invalid(_))) = (compiled, &outcome) {
            // The leader knows only that the step is not compiled, and not why.
            outcome = Err(cause.clone());
        }
        let Some(call) = self.remove(id) else {
            if let Some(compiled) = self.compiled.get_mut(&CompiledId(id.0)) {
                compiled.on_link &= outcome.is_ok();
                compiled.refusal = outcome.err();
            }
            return;
        };
        match (&call.request, &mut outcome) {
            (Request::Compile(compiled, step, placer), Ok(_)) => {
                let request = Request::Recompile(*compiled, step.clone(), *placer);
                self.compiled.insert(
                    *compiled,
                    Compiled {
                        request,
                        on_link: true,
                        refusal: None,
                        is_released: false,
                        steps: 0,
                        meaning: None,
                    },
                );
                return self.finished.push_back((id, outcome));
            }
            (&Request::Compile(compiled, ..), Err(error)) => {
                self.tidying.push(Request::Release(compiled));
                *error = call.refused(error.clone());
            }
            (_, Err(error)) => *error = call.refused(error.clone()),
            (Request::Pin | Request::PinRows(_), Ok(Reply::Pinned(snapshot, _))) => {
                self.snapshots.insert(SnapshotId(id.0), std::mem::replace(snapshot, SnapshotId(id.0)));
                self.readers.insert(SnapshotId(id.0), (call.began, call.is_restart));
            }
            _ => {}
        }
        self.finish(id, &call, outcome);
    }

    /// The workspace is gone, so a drop whose answer went missing must not be told that nothing ran.
    pub(super) fn confirm_drop(&mut self) {
        let is_sent_drop = |call: &Call| call.attempts > 0 && call.request == Request::DropWorkspace;
        if let Some((&id, _)) = self.pending.iter().find(|(_, call)| is_sent_drop(call)) {
            self.answer(id, Ok(Reply::Done));
        }
    }

    /// Ends the call by which a program connects, when an attempt to open its session may have made a workspace or a run.
    pub(super) fn doubt_connecting(&mut self, reason: &str) {
        if let Some((&id, _)) = self.pending.iter().find(|(_, call)| call.request == Request::Greet) {
            let why = format!("the making of the workspace or the run was not confirmed: {reason}");
            self.abandon(id, &Error::Unconfirmed(why));
        }
    }

    pub(super) fn link_opened(&mut self, now: Duration) {
        self.interrupted_at = now;
    }

    /// Forgets what only the last link knew.
    pub(super) fn link_lost(&mut self) {
        self.cursor = OPEN;
        self.snapshots.clear();
        self.interrupted = None;
        self.compiled.values_mut().for_each(|compiled| compiled.on_link = false);
        self.tidying.clear();
        self.repeats.clear();
    }

    /// Ends every call without the leader's word, for one reason if it is a step and another if not.
    pub(super) fn abandon_all(&mut self, for_steps: &Error, for_others: &Error) {
        while let Some((&id, call)) = self.pending.first_key_value() {
            self.abandon(id, if call.step().is_some() { for_steps } else { for_others });
        }
    }

    /// Ends one call without the leader's word, while the link goes on.
    pub(super) fn give_up(&mut self, id: CallId, cause: &Error) {
        let Some(request) = self.request(id) else { return };
        if let &Request::Compile(compiled, ..) = request {
            self.tidying.push(Request::Release(compiled));
        }
        self.abandon(id, cause);
    }

    fn abandon(&mut self, id: CallId, cause: &Error) {
        let call = self.remove(id).expect("only a pending call is abandoned");
        self.finish(id, &call, Err(call.abandoned(cause.clone())));
    }

    /// Marks the steps that fall with one that has failed, in case they are sent again.
    fn doom_followers(&mut self, failed: CallId, streak: u64) {
        for (_, call) in self.pending.range_mut(failed..) {
            if let Request::Submit(step) = &mut call.request {
                step.doomed |= step.streak == streak;
            }
        }
    }

    fn finish(&mut self, id: CallId, call: &Call, outcome: Outcome) {
        if let (Some(step), Err(error)) = (call.step(), &outcome)
            && is_contagious(error)
        {
            self.doom_followers(id, step.streak);
            let is_first = self.streak.broken_by.as_ref().is_none_or(|(first, _)| id < *first);
            if step.streak == self.streak.number {
                self.streak.failed.insert(id);
                if is_first {
                    self.streak.broken_by = Some((id, error.clone()));
                }
            }
        }
        self.finished.push_back((id, outcome));
    }

    fn remove(&mut self, id: CallId) -> Option<Call> {
        let call = self.pending.remove(&id)?;
        if let Some(step) = call.step() {
            self.inline_feed_bytes -= inline_bytes(step);
            self.absent_feed_bytes -= bytes_of(&call.absent_feeds);
            self.let_go(step.compiled, |compiled| compiled.steps -= 1);
        }
        Some(call)
    }
}

/// Whether a step failed for the cluster's reasons, and so takes the steps after it along.
fn is_contagious(error: &Error) -> bool {
    matches!(
        error,
        Error::Unavailable(_)
            | Error::Checkpoint(_)
            | Error::Placement(_)
            | Error::Overloaded(_)
            | Error::OutcomeUnknown(_)
            | Error::StepsLost(_)
    ) || matches!(error, Error::Limit(exceeded) if exceeded.limit != Limit::MessageBytes)
}
