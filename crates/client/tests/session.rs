//! A session against scripted masters, under a fake clock.

#[path = "session/parcels.rs"]
mod parcels;

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_client::session::{Identity, Limits, LinkId, Outcome, Output, Session, TICK};
use stepwise_graph::{Graph, Initializer, Step, Variable};
use stepwise_program::Placer;
use stepwise_protocol::client::{
    Allowance, ArrivingSteps, CallId, CompiledId, Error, FIRST_UNASKED_PING, Move, Progress, Reply, Request,
    SessionId, SnapshotId, Subject, Work,
};
use stepwise_protocol::deadline::{Cause, Scope, Stalls};
use stepwise_protocol::parcel::DepotRequest;
use stepwise_protocol::{Generation, Rows, StepNumber};
use stepwise_tensor::Tensor;

/// Three masters. The leader answers what needs no work by itself, and leaves the rest to the test.
struct World {
    session: Session,
    now: Duration,
    leader: &'static str,
    frozen: Vec<&'static str>,
    compile_outcome: Outcome,
    open_refusal: Option<Error>,
    holds_opens: bool,
    /// While calls wait for the store: when they last got anywhere, if they have.
    store_progress: Option<Option<Duration>>,
    /// What the leader says has held the calls up, on the test's own clock.
    stalls: Stalls,
    links: BTreeMap<LinkId, String>,
    /// What leaders have been sent, pings aside.
    seen: Vec<(LinkId, CallId, Request)>,
    outcomes: BTreeMap<CallId, Outcome>,
    step: CompiledId,
    /// What depots have been asked, and have yet to answer.
    asked: Vec<(LinkId, DepotRequest)>,
    /// The links on which a frozen leader has been pinged.
    unanswered_pings: Vec<LinkId>,
}

impl World {
    fn new() -> Self {
        let identity = Identity {
            workspace: "w".into(),
            owner: None,
            run: "r".into(),
            is_named: true,
            session: SessionId(1),
        };
        let mut session = Session::new(vec!["b".into()], Some(identity), Limits::default());
        let empty = Step { graph: Graph::default(), feeds: vec![], fetches: vec![], plotted: vec![] };
        let (compile, step) = session.compile(Duration::ZERO, empty, Placer::Cost);
        let mut world = Self {
            session,
            now: Duration::ZERO,
            leader: "a",
            frozen: vec![],
            compile_outcome: Ok(Reply::Done),
            open_refusal: None,
            holds_opens: false,
            store_progress: None,
            stalls: Stalls::default(),
            links: BTreeMap::new(),
            seen: vec![],
            outcomes: BTreeMap::new(),
            step,
            asked: vec![],
            unanswered_pings: vec![],
        };
        world.pass(1);
        assert_eq!(world.outcomes.remove(&compile), Some(Ok(Reply::Done)), "the redirect is followed");
        world.seen.clear();
        world
    }

    fn settle(&mut self) {
        while let Some(output) = self.session.poll() {
            match output {
                Output::Connect(link, address) => drop(self.links.insert(link, address)),
                Output::ConnectToDepot(..) => {}
                Output::AskDepot(link, request) => self.asked.push((link, request)),
                Output::Close(link) => drop(self.links.remove(&link)),
                Output::Finish(call, outcome) => assert!(self.outcomes.insert(call, outcome).is_none()),
                Output::Send(link, call, request) => self.serve(link, call, request),
            }
        }
    }

    fn serve(&mut self, link: LinkId, call: CallId, request: Request) {
        let master = self.links[&link].as_str();
        if self.frozen.contains(&master) {
            return self.unanswered_pings.extend((request == Request::Ping).then_some(link));
        }
        let outcome = match &request {
            _ if master != self.leader => Some(Err(Error::NotLeader(Some(self.leader.into())))),
            Request::Ping => {
                let on_store = |progress: Option<Duration>| Work::Store(progress.map(|at| self.now - at));
                let work = self.store_progress.map_or(Work::Machines, on_store);
                let stalls = self.stalls.clone();
                Some(Ok(Reply::Progress(Progress { work, stalls, now: self.now, arriving: None })))
            }
            Request::Compile(..) => Some(self.compile_outcome.clone()),
            Request::Recompile(..) => Some(self.compile_outcome.clone().map(|_| Reply::Done)),
            Request::Open(_) if self.holds_opens => None,
            Request::Open(_) if self.open_refusal.is_some() => self.open_refusal.clone().map(Err),
            Request::Open(_) => {
                let masters = ["a", "b", "c"].map(String::from).into();
                Some(Ok(Reply::Opened { generation: Generation(0), identity: Default::default(), masters }))
            }
            _ => None,
        };
        if request != Request::Ping {
            self.seen.push((link, call, request));
        }
        outcome.into_iter().for_each(|outcome| self.session.received(self.now, link, call, outcome));
    }

    fn pass(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.settle();
            self.now += TICK;
            self.session.tick(self.now);
        }
        self.settle();
    }

    fn submit(&mut self, key: &str) -> CallId {
        let call = self.session.submit(self.now, self.step, key.into(), vec![Tensor::scalar(1_i64)]);
        self.settle();
        call
    }

    fn call(&mut self, request: Request) -> CallId {
        let call = self.session.call(self.now, request);
        self.settle();
        call
    }

    fn answer(&mut self, call: CallId, outcome: Outcome) {
        let &(link, ..) = self.seen.iter().rfind(|seen| seen.1 == call).expect("the call was sent");
        self.session.received(self.now, link, call, outcome);
        self.settle();
    }

    /// More of a long answer arrives, with the unasked word that the leader put into it at this time.
    fn receive_more(&mut self, link: LinkId, sent_at: Duration) {
        self.session.receiving(self.now, link);
        let progress = Progress { now: sent_at, ..Progress::default() };
        self.session.received(self.now, link, FIRST_UNASKED_PING, Ok(Reply::Progress(progress)));
    }

    /// Freezes the leader and elects another.
    fn fail_over(&mut self) {
        self.frozen.push(std::mem::replace(&mut self.leader, "c"));
        self.seen.clear();
        self.pass(3);
    }

    fn reset_link(&mut self) {
        let link = *self.links.keys().next().expect("it has a link");
        self.stalls = Stalls::default();
        self.session.link_failed(self.now, link, "it was reset", false);
        self.settle();
    }

    /// Lets seconds pass in which the leader says that a call is stalled.
    fn stall(&mut self, call: CallId, seconds: u64) {
        for _ in 0..seconds {
            self.stalls.charge(Scope::From(call), Cause::Outage, self.now..self.now + Duration::from_secs(1));
            self.pass(1);
        }
    }

    fn transcript(&self) -> Vec<String> {
        let describe = |(_, _, request): &(_, _, Request)| match request {
            Request::Open(open) => {
                format!("open {} in {}", open.attempt, open.generation.unwrap_or_default())
            }
            Request::Compile(..) => "compile".into(),
            Request::Recompile(..) => "recompile".into(),
            Request::Submit(step) => format!("{} in streak {}", step.key, step.streak),
            other => format!("{other:?}"),
        };
        self.seen.iter().map(describe).collect()
    }
}

fn committed() -> Outcome {
    Ok(Reply::Committed(StepNumber(1), vec![]))
}

fn unavailable() -> Outcome {
    Err(Error::Unavailable("a shard".into()))
}

fn unknown(key: &str) -> Outcome {
    Err(Error::OutcomeUnknown(key.into()))
}

#[test]
fn a_two_minute_step_is_sent_once_and_succeeds() {
    let mut world = World::new();
    let step = world.submit("slow");
    world.pass(120);
    world.answer(step, committed());
    assert_eq!(world.transcript(), ["slow in streak 0"]);
    assert_eq!(world.outcomes[&step], committed());
}

#[test]
fn a_link_is_kept_while_a_long_answer_is_arriving() {
    let mut world = World::new();
    let step = world.submit("large");
    let link = world.seen[0].0;
    world.frozen.push("a");
    for _ in 0..15 {
        world.pass(1);
        world.session.receiving(world.now, link);
    }
    assert_eq!(Vec::from_iter(world.links.keys()), [&link], "no other was tried");
    world.answer(step, committed());
    assert_eq!(world.outcomes[&step], committed());
}

#[test]
fn a_lone_call_waits_for_as_long_as_its_answer_is_arriving() {
    for (pause, outcome) in [(1, committed()), (3, unknown("large"))] {
        let mut world = World::new();
        let step = world.submit("large");
        let link = world.seen[0].0;
        world.frozen.push("a");
        for _ in 0..60 / pause {
            world.pass(pause);
            world.receive_more(link, world.now);
        }
        world.answer(step, committed());
        assert_eq!(world.outcomes[&step], outcome);
    }
}

#[test]
fn a_call_fails_in_time_though_its_frozen_leaders_kernel_goes_on_sending() {
    let mut world = World::new();
    let step = world.submit("large");
    let link = world.seen[0].0;
    world.frozen.push("a");
    for _ in 0..15 {
        world.pass(1);
        world.session.receiving(world.now, link);
    }
    world.pass(15);
    assert!(world.outcomes.contains_key(&step));
}

#[test]
fn two_calls_wait_for_as_long_as_their_answers_are_arriving() {
    let mut world = World::new();
    let steps = ["large", "next"].map(|key| world.submit(key));
    let link = world.seen[0].0;
    world.frozen.push("a");
    for _ in 0..60 {
        world.pass(1);
        world.receive_more(link, world.now);
    }
    assert!(steps.iter().all(|step| !world.outcomes.contains_key(step)));
}

#[test]
fn a_call_fails_in_time_from_its_leaders_freeze_however_long_the_networks_queue_has_grown() {
    let mut world = World::new();
    let (step, began) = (world.submit("large"), world.now);
    let link = world.seen[0].0;
    world.frozen.push("a");
    // The link delivers in a minute what the leader had sent when it froze, after 45 s.
    for _ in 0..60 {
        world.pass(1);
        world.receive_more(link, began + (world.now - began) * 3 / 4);
    }
    assert!(world.outcomes.is_empty());
    world.pass(10);
    assert_eq!(world.outcomes[&step], unknown("large"));
}

/// What has come of a step whose pings go unanswered for so many seconds, in each of which an unasked ping's answer comes.
/// `progress` makes that from the time since the step was submitted.
fn outcome_with_unasked_pings(
    seconds: u64,
    progress: impl Fn(CallId, Duration) -> Progress,
) -> Option<Outcome> {
    let mut world = World::new();
    let (step, began) = (world.submit("large"), world.now);
    let link = world.seen[0].0;
    world.frozen.push("a");
    for second in 0..seconds {
        world.pass(1);
        let answer = Ok(Reply::Progress(progress(step, world.now - began)));
        world.session.received(world.now, link, CallId(FIRST_UNASKED_PING.0 + second), answer);
    }
    world.outcomes.remove(&step)
}

#[test]
fn unasked_pings_vouch_for_a_step_as_of_when_they_were_answered() {
    let well = |now| Progress { work: Work::Machines, stalls: Stalls::default(), now, arriving: None };
    assert_eq!(outcome_with_unasked_pings(60, |_, time| well(time)), None);
    let long_on_their_way = |_, time| well(time / 100);
    assert_eq!(outcome_with_unasked_pings(30, long_on_their_way), Some(unknown("large")));
    let stalled = |step, time| {
        let mut progress = well(time);
        progress.stalls.charge(Scope::From(step), Cause::Outage, Duration::ZERO..time);
        progress
    };
    assert_eq!(outcome_with_unasked_pings(30, stalled), Some(unknown("large")));
}

#[test]
fn an_arriving_step_fails_in_time_for_a_shard_of_its_own_and_for_no_other() {
    let own = World::new().step;
    let outcome = |seconds, compiled, arrived_steps| {
        outcome_with_unasked_pings(seconds, |step, now| {
            let (first, since) =
                (CallId(step.0 + arrived_steps), now.saturating_sub(Duration::from_secs(10)));
            let arriving = Some(ArrivingSteps {
                first,
                stalled_since: [(compiled, since)].into(),
                snapshots_stalled_since: since,
            });
            Progress { now, arriving, ..Progress::default() }
        })
    };
    assert_eq!(outcome(26, own, 0), Some(unknown("large")));
    assert_eq!(outcome(60, CompiledId(own.0 + 1), 0), None);
    assert_eq!(outcome(60, own, 1), None, "the leader judges a step that has arrived");
}

#[test]
fn a_save_or_a_read_behind_an_arriving_step_fails_in_time_for_any_shard() {
    let ends = |request: Request, is_behind: bool| {
        let mut world = World::new();
        let earlier = (!is_behind).then(|| world.call(request.clone()));
        world.submit("large");
        let call = earlier.unwrap_or_else(|| world.call(request));
        let link = world.seen[0].0;
        world.frozen.push("a");
        for second in 1..=26 {
            world.pass(1);
            let now = Duration::from_secs(second);
            let snapshots_stalled_since = now.saturating_sub(Duration::from_secs(10));
            let arriving =
                ArrivingSteps { first: CallId(0), stalled_since: [].into(), snapshots_stalled_since };
            let answer =
                Ok(Reply::Progress(Progress { now, arriving: Some(arriving), ..Progress::default() }));
            world.session.received(world.now, link, CallId(FIRST_UNASKED_PING.0 + second), answer);
        }
        world.outcomes.contains_key(&call)
    };
    for request in [Request::Pin, Request::Save, Request::SaveFull] {
        assert!(ends(request.clone(), true));
        assert!(!ends(request, false), "the leader judges a call that has arrived");
    }
    assert!(!ends(Request::Status, true));
}

#[test]
fn a_step_released_twice_is_still_compiled_again_for_its_calls() {
    let mut world = World::new();
    world.submit("x");
    (0..2).for_each(|_| world.session.release(world.step));
    world.fail_over();
    assert_eq!(world.transcript(), ["open 2 in 0", "recompile", "x in streak 0"]);
}

#[test]
fn a_frozen_leader_is_only_a_pause() {
    let mut world = World::new();
    let calls = [world.submit("x"), world.submit("y"), world.call(Request::Save), world.submit("z")];
    world.answer(calls[0], committed());
    world.session.release(world.step);
    world.fail_over();
    assert_eq!(world.transcript(), ["open 2 in 0", "recompile", "y in streak 0", "Save", "z in streak 0"]);
    assert_eq!(world.outcomes.len(), 1);
    for &call in &calls[1..] {
        world.answer(call, committed());
    }
    assert!(world.outcomes.values().all(Result::is_ok));
    assert!(matches!(world.seen.last(), Some((_, _, Request::Release(_)))));
    assert_eq!(world.links.len(), 1, "inquiries and the old link are closed");
}

#[test]
fn with_no_leader_every_call_ends_within_thirty_seconds_and_the_session_lives_on() {
    let mut world = World::new();
    world.pass(100);
    world.frozen = vec!["a", "b", "c"];
    let (step, save) = (world.submit("x"), world.call(Request::Save));
    world.pass(20);
    assert!(world.outcomes.is_empty());
    world.pass(6);
    assert_eq!(world.outcomes[&step], unknown("x"));
    assert!(matches!(world.outcomes[&save], Err(Error::Unconfirmed(_))));
    assert!(world.links.is_empty());

    world.frozen.clear();
    world.session.notice(step);
    world.submit("x");
    assert_eq!(world.transcript(), ["open 2 in 0", "recompile", "x in streak 1"]);
}

#[test]
fn the_thirty_seconds_include_those_in_which_the_leader_had_not_noticed_the_fault() {
    let mut world = World::new();
    let step = world.submit("x");
    world.pass(100);
    // A shard is cut off now. In the largest clusters its leader vouches for this long, and is then lost too.
    world.pass(9);
    world.frozen = vec!["a", "b", "c"];
    world.pass(19);
    assert!(world.outcomes.is_empty());
    world.pass(2);
    assert_eq!(world.outcomes.get(&step), Some(&unknown("x")));
}

#[test]
fn a_wait_for_the_store_is_counted_from_its_last_progress() {
    for (moves_for, ends_after) in [(0, 25), (3, 25), (90, 110)] {
        let mut world = World::new();
        let (save, began) = (world.call(Request::Save), world.now);
        world.store_progress = Some(None);
        for _ in 0..moves_for {
            world.pass(1);
            world.store_progress = Some(Some(world.now));
        }
        while world.outcomes.is_empty() {
            world.pass(1);
        }
        assert_eq!((world.now - began).as_secs(), ends_after);
        assert!(matches!(&world.outcomes[&save], Err(Error::Unconfirmed(why)) if why.contains("store")));
    }
}

#[test]
fn one_leader_after_another_does_not_renew_a_steps_patience() {
    let mut world = World::new();
    let step = world.submit("x");
    // Each leader opens the session and answers pings, but goes before it would give up on the shard itself.
    for leader in ["c", "a", "b", "c"] {
        world.pass(7);
        world.leader = leader;
    }
    world.pass(1);
    assert_eq!(world.outcomes[&step], unknown("x"));
}

#[test]
fn the_wait_for_a_session_to_open_is_not_taken_for_honest_work() {
    let mut world = World::new();
    let step = world.submit("x");
    (world.leader, world.holds_opens) = ("c", true);
    world.pass(18);
    world.answer(
        CallId(1),
        Ok(Reply::Opened { generation: Generation(0), identity: Default::default(), masters: vec![] }),
    );
    world.pass(8);
    assert_eq!(world.outcomes.get(&step), Some(&unknown("x")));
}

#[test]
fn giving_up_names_the_leaders_refusal_and_not_the_followers_redirects() {
    let mut world = World::new();
    world.leader = "c";
    world.open_refusal = Some(Error::Unavailable("the checkpoint store failed".into()));
    let call = world.call(Request::Pin);
    world.pass(26);
    let reason = "the session could not be opened in 25s: the checkpoint store failed";
    assert_eq!(world.outcomes[&call], Err(Error::Unavailable(reason.into())));
}

#[test]
fn no_step_overtakes_a_failure_that_the_caller_has_not_seen() {
    let mut world = World::new();
    let (first, second) = (world.submit("x"), world.submit("y"));
    world.answer(first, unavailable());
    let late = world.submit("z");
    assert!(matches!(world.seen.last(), Some((.., Request::Submit(step))) if step.doomed));
    world.answer(late, Err(Error::Unavailable("the streak is broken".into())));
    assert_eq!(world.outcomes[&late], unavailable());

    world.session.notice(first);
    world.submit("x");
    world.answer(second, unavailable());
    world.session.notice(second);
    world.submit("y");
    let sent = ["x in streak 0", "y in streak 0", "z in streak 0", "x in streak 1", "y in streak 1"];
    assert_eq!(world.transcript(), sent);
}

#[test]
fn a_retry_in_a_broken_streak_is_answered_from_its_key() {
    let mut world = World::new();
    let other = world.submit("other");
    world.answer(other, unavailable());
    let retry = world.submit("x");
    assert_eq!(world.outcomes.get(&retry), None, "only the leader can say that it was not applied");
    world.answer(retry, committed());
    assert_eq!(world.outcomes[&retry], committed());
}

#[test]
fn a_step_behind_a_failed_one_stays_in_its_streak_at_the_next_leader() {
    let mut world = World::new();
    let (first, _) = (world.submit("x"), world.submit("y"));
    world.answer(first, unavailable());
    world.session.notice(first);
    world.submit("x");
    world.fail_over();
    assert_eq!(world.transcript(), ["open 2 in 0", "recompile", "y in streak 0", "x in streak 1"]);
}

#[test]
fn a_retry_gets_its_outcome_even_if_it_cannot_be_planned_again() {
    let mut world = World::new();
    let step = world.submit("x");
    world.compile_outcome = unavailable();
    world.fail_over();
    world.answer(step, committed());
    assert_eq!(world.outcomes[&step], committed());
}

#[test]
fn a_new_link_carries_what_was_acknowledged() {
    let mut world = World::new();
    let step = world.submit("x");
    world.answer(step, Err(Error::StepsLost(vec![])));
    let acknowledge = world.call(Request::Acknowledge(Generation(4)));
    world.answer(acknowledge, Ok(Reply::Done));
    world.submit("x");
    world.fail_over();
    assert_eq!(world.transcript(), ["open 2 in 4", "recompile", "x in streak 1"]);
}

#[test]
fn a_snapshot_is_never_confused_with_a_new_leaders_of_the_same_name() {
    let mut world = World::new();
    let pin = |world: &mut World| {
        let call = world.call(Request::Pin);
        world.answer(call, Ok(Reply::Pinned(SnapshotId(7), vec![])));
        let Ok(Reply::Pinned(snapshot, _)) = world.outcomes[&call] else { panic!("not pinned") };
        snapshot
    };
    let read = |snapshot| Request::Read(snapshot, "v".into(), Rows::Range(0..1));
    let old = pin(&mut world);
    let interrupted = world.call(read(old));
    world.fail_over();
    let new = pin(&mut world);
    let (stale, _) = (world.call(read(old)), world.call(read(new)));
    assert_eq!(world.outcomes[&interrupted], Err(Error::NotLeader(None)));
    assert_eq!(world.outcomes[&stale], Err(Error::NotLeader(None)));
    assert_eq!(world.seen.last().unwrap().2, read(SnapshotId(7)));
}

#[test]
fn unanswered_steps_are_bounded() {
    let mut world = World::new();
    let mut last = None;
    while world.session.has_room() {
        last = Some(world.submit("x"));
    }
    assert_eq!(world.seen.len(), Limits::default().calls);
    world.answer(last.unwrap(), committed());
    assert!(world.session.has_room());
}

#[test]
fn a_drop_whose_answer_went_with_the_leader_succeeds() {
    let mut world = World::new();
    let (dropping, after) = (world.call(Request::DropWorkspace), world.call(Request::Save));
    world.open_refusal = Some(Error::WorkspaceIsGone("w".into()));
    world.fail_over();
    assert_eq!(world.outcomes[&dropping], Ok(Reply::Done));
    assert!(
        matches!(&world.outcomes[&after], Err(Error::Unconfirmed(why)) if why.contains("no longer exists"))
    );
}

#[test]
fn the_next_leader_is_told_which_steps_follow_a_refused_one() {
    let mut world = World::new();
    let [_, refused, _] = ["a", "b", "c"].map(|key| world.submit(key));
    world.answer(refused, unavailable());
    world.session.notice(refused);
    world.submit("b");
    world.fail_over();
    let doomed = world.seen.iter().filter_map(|(.., request)| match request {
        Request::Submit(step) => Some((step.key.as_str(), step.doomed)),
        _ => None,
    });
    assert_eq!(doomed.collect::<Vec<_>>(), [("a", false), ("c", true), ("b", false)]);
}

#[test]
fn a_change_is_refused_outright_only_if_no_other_attempt_may_have_run() {
    let changes = [
        Request::Save,
        Request::Restore("step-1".into()),
        Request::Reshard(vec![("v".into(), 2)]),
        Request::Acknowledge(Generation(1)),
        Request::DropVariable("v".into()),
        Request::DropWorkspace,
        Request::EndRun,
        Request::Share(vec!["ada".into()]),
        Request::Move(Move { shards: vec![("v".into(), 0)], to: None }),
        Request::Allow(Subject::EachUser, Allowance::default()),
        Request::Drain("m".into(), true),
    ];
    let refusal = || Err(Error::Invalid("there is no such thing".into()));
    for change in changes {
        let mut world = World::new();
        let only = world.call(change.clone());
        world.answer(only, refusal());
        assert_eq!(world.outcomes[&only], refusal());

        let resent = world.call(change.clone());
        world.fail_over();
        world.answer(resent, refusal());
        assert!(matches!(world.outcomes[&resent], Err(Error::Unconfirmed(_))), "{change:?}");

        let (unanswered, question) = (world.call(change.clone()), world.call(Request::Losses));
        world.frozen.push(world.leader);
        world.pass(30);
        assert!(matches!(world.outcomes[&unanswered], Err(Error::Unconfirmed(_))), "{change:?}");
        assert!(matches!(world.outcomes[&question], Err(Error::Unavailable(_))));

        let unsent = world.call(change.clone());
        world.pass(30);
        assert!(matches!(world.outcomes[&unsent], Err(Error::Unavailable(_))), "{change:?}");
    }
}

fn declaring_a_variable() -> Step {
    let (mut graph, first) = (Graph::default(), Tensor::scalar(0_i64));
    let (cuts, constraint, origin) = Default::default();
    let (name, dtype, init) = ("v".into(), first.dtype(), Initializer::Value(first));
    let variable = Variable {
        name,
        dtype,
        shape: vec![],
        shards: 1,
        cuts,
        copies: 1,
        init,
        constraint,
        origin,
        role: Default::default(),
    };
    graph.declare(variable).unwrap();
    Step { graph, feeds: vec![], fetches: vec![], plotted: vec![] }
}

#[test]
fn a_compile_is_refused_outright_only_if_no_attempt_may_have_made_its_variables() {
    let mut world = World::new();
    let refusal = Err(Error::Unavailable("a shard is away".into()));
    world.compile_outcome = refusal.clone();
    let compile =
        |world: &mut World| world.session.compile(world.now, declaring_a_variable(), Placer::Cost).0;
    let only = compile(&mut world);
    world.settle();
    assert_eq!(world.outcomes[&only], refusal);

    world.frozen.push(world.leader);
    let resent = compile(&mut world);
    world.fail_over();
    assert!(matches!(world.outcomes[&resent], Err(Error::Unconfirmed(_))));

    world.frozen.push(world.leader);
    let unanswered = compile(&mut world);
    world.pass(30);
    assert!(matches!(world.outcomes[&unanswered], Err(Error::Unconfirmed(_))));

    let unsent = compile(&mut world);
    world.pass(30);
    assert!(matches!(world.outcomes[&unsent], Err(Error::Unavailable(_))));
}

#[test]
fn connecting_is_unconfirmed_if_an_attempt_may_have_made_the_workspace_or_the_run() {
    let (made, refused) = (Error::Unconfirmed("no store".into()), Error::Unavailable("no store".into()));
    for (first_answer, is_in_doubt) in [(Some(made), true), (None, true), (Some(refused.clone()), false)] {
        let mut world = World::new();
        let (workspace, run) = ("new".into(), "r".into());
        let identity = Identity { workspace, owner: None, run, is_named: true, session: SessionId(2) };
        world.session = Session::new(vec!["a".into()], Some(identity), Limits::default());
        world.links.clear();
        (world.holds_opens, world.open_refusal) = (first_answer.is_none(), first_answer);
        let connecting = world.call(Request::Greet);
        world.pass(1);
        if world.holds_opens {
            world.reset_link();
        }
        (world.holds_opens, world.open_refusal) = (false, Some(refused.clone()));
        world.pass(30);
        let outcome = &world.outcomes[&connecting];
        assert_eq!(matches!(outcome, Err(Error::Unconfirmed(_))), is_in_doubt, "{outcome:?}");
    }
}

#[test]
fn so_it_is_if_the_leader_goes_just_after_it_has_opened_the_session() {
    let mut world = World::new();
    let connecting = world.call(Request::Greet);
    world.frozen = vec!["a", "b", "c"];
    world.pass(30);
    let outcome = &world.outcomes[&connecting];
    assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
}

#[test]
fn a_resent_step_that_is_turned_away_unread_may_have_committed() {
    let mut world = World::new();
    let step = world.submit("first");
    world.fail_over();
    world.answer(step, Err(Error::Denied("it is no longer shared with you".into())));
    assert_eq!(world.outcomes[&step], unknown("first"));
}

#[test]
fn stalls_add_up_across_lulls_and_links() {
    let mut world = World::new();
    let step = world.submit("x");
    world.stall(step, 9);
    world.pass(30);
    world.reset_link();
    world.pass(30);
    world.stall(step, 7);
    assert!(world.outcomes.is_empty());
    world.stall(step, 3);
    assert_eq!(world.outcomes[&step], unknown("x"));
}

#[test]
fn a_later_calls_stalls_are_not_charged_to_a_long_step() {
    let mut world = World::new();
    let step = world.submit("long");
    for _ in 0..10 {
        let pin = world.call(Request::Pin);
        world.stall(pin, 12);
        world.answer(pin, unavailable());
    }
    assert!(!world.outcomes.contains_key(&step));
}

#[test]
fn a_backlog_outlasts_any_number_of_faults_while_its_steps_commit() {
    let mut world = World::new();
    let steps: Vec<_> = (0..30).map(|key| world.submit(&key.to_string())).collect();
    for step in steps {
        world.pass(8);
        world.reset_link();
        world.stall(step, 5);
        world.answer(step, committed());
        world.stalls.note_commit(step, world.now);
        assert_eq!(world.outcomes[&step], committed());
    }
}

#[test]
fn a_long_step_whose_link_keeps_being_reset_ends() {
    for (period, outlasted, most_resets) in [(5, 3, 5), (13, 2, 3), (20, 1, 2), (35, 1, 2), (600, 9, 10)] {
        let mut world = World::new();
        let step = world.submit("long");
        for resets in 0..most_resets {
            assert!(
                resets > outlasted || world.outcomes.is_empty(),
                "a few resets are only a pause, every {period} s"
            );
            world.pass(period);
            if world.outcomes.is_empty() {
                world.reset_link();
            }
        }
        world.pass(1);
        assert_eq!(world.outcomes.get(&step), Some(&unknown("long")), "every {period} s");
    }
}

#[test]
fn a_short_attempt_that_a_lost_link_undoes_is_a_stall_however_old_the_link() {
    let fails = |cause, stalled: usize, attempt| {
        let mut world = World::new();
        let steps = [world.submit("first"), world.submit("second")];
        world.pass(30);
        world.stalls.charge(
            Scope::From(steps[stalled]),
            cause,
            world.now - Duration::from_secs(6)..world.now,
        );
        world.pass(attempt);
        world.reset_link();
        world.stall(steps[0], 10);
        !world.outcomes.is_empty()
    };
    assert!(fails(Cause::Outage, 0, 10));
    assert!(!fails(Cause::Outage, 0, 13), "it was a long attempt");
    assert!(!fails(Cause::Silence, 0, 10), "the attempt outlasted the silence");
    assert!(!fails(Cause::Outage, 1, 10), "only the later step had waited");
}

#[test]
fn a_lost_link_does_not_charge_a_step_with_the_work_of_one_that_committed() {
    let mut world = World::new();
    let steps = [world.submit("first"), world.submit("second")];
    world.pass(30);
    world.stall(steps[1], 3);
    world.pass(10);
    world.answer(steps[0], committed());
    world.stalls.note_commit(steps[0], world.now);
    world.pass(1);
    world.reset_link();
    world.stall(steps[1], 8);
    world.pass(30);
    world.answer(steps[1], committed());
    assert_eq!(world.outcomes[&steps[1]], committed());
}

#[test]
fn nor_with_the_work_of_one_that_failed() {
    let mut world = World::new();
    let steps = [world.submit("first"), world.submit("second")];
    world.pass(30);
    world.stall(steps[1], 3);
    world.pass(10);
    world.answer(steps[0], Err(Error::Invalid("it is wrong".into())));
    world.pass(1);
    world.reset_link();
    world.stall(steps[1], 8);
    world.pass(30);
    world.answer(steps[1], committed());
    assert_eq!(world.outcomes[&steps[1]], committed());
}

#[test]
fn a_long_step_outlasts_an_election_and_a_reset_however_far_apart() {
    for attempt in 0..15 {
        let mut world = World::new();
        let step = world.submit("long");
        world.pass(40);
        world.fail_over();
        world.stall(step, 1);
        world.pass(attempt);
        world.reset_link();
        world.stall(step, 2);
        world.pass(60);
        assert!(world.outcomes.is_empty(), "{attempt} s apart");
    }
}

#[test]
fn a_read_that_keeps_starting_again_has_one_patience_for_all_its_attempts() {
    let mut world = World::new();
    let began = world.now;
    let outcome = loop {
        assert!(world.now - began <= Duration::from_secs(30), "it starts again for ever");
        let pin = world.call(Request::Pin);
        world.answer(pin, Ok(Reply::Pinned(SnapshotId(7), vec![])));
        let Ok(Reply::Pinned(snapshot, _)) = world.outcomes[&pin] else { break world.outcomes[&pin].clone() };
        let read = world.call(Request::Read(snapshot, "v".into(), Rows::Range(0..1)));
        world.pass(4);
        if !world.outcomes.contains_key(&read) {
            world.reset_link();
            world.pass(1);
        }
        world.session.unpin(snapshot);
        if world.outcomes[&read] != Err(Error::NotLeader(None)) {
            break world.outcomes[&read].clone();
        }
    };
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");

    let next = world.call(Request::Pin);
    world.pass(20);
    assert!(!world.outcomes.contains_key(&next), "the next read starts afresh");
}

#[test]
fn a_readers_own_pause_is_not_charged_to_its_next_attempt() {
    let mut world = World::new();
    let pin = world.call(Request::Pin);
    world.answer(pin, Ok(Reply::Pinned(SnapshotId(7), vec![])));
    let Ok(Reply::Pinned(snapshot, _)) = world.outcomes[&pin] else { panic!() };
    world.reset_link();
    world.pass(30);
    let read = world.call(Request::Read(snapshot, "v".into(), Rows::Range(0..1)));
    world.pass(1);
    assert_eq!(world.outcomes[&read], Err(Error::NotLeader(None)));
    world.session.unpin(snapshot);

    let calls = [world.call(Request::Pin), world.call(Request::Variables)];
    world.pass(1);
    let failures = calls.map(|call| world.outcomes.get(&call).cloned());
    assert_eq!(failures, [None, None]);
}

#[test]
fn a_pin_long_after_an_interrupted_read_has_an_account_of_its_own() {
    let mut world = World::new();
    let pin = world.call(Request::Pin);
    world.answer(pin, Ok(Reply::Pinned(SnapshotId(7), vec![])));
    let Ok(Reply::Pinned(snapshot, _)) = world.outcomes[&pin] else { panic!() };
    let read = world.call(Request::Read(snapshot, "v".into(), Rows::Range(0..1)));
    world.frozen = vec!["a", "b", "c"];
    world.reset_link();
    world.pass(19);
    world.frozen.clear();
    world.pass(5);
    assert_eq!(world.outcomes[&read], Err(Error::NotLeader(None)));
    world.pass(30);
    let pin = world.call(Request::Pin);
    world.pass(3);
    assert_eq!(world.outcomes.get(&pin), None);
}

#[test]
fn the_stalls_of_one_stage_of_a_call_count_against_the_next() {
    for (is_same_call, calm, fails) in [(true, 15, true), (false, 15, false), (true, 60, false)] {
        let mut world = World::new();
        let budget = world.session.open_budget(world.now);
        world.pass(5);
        world.session.note_stall(world.now, budget, Duration::from_secs(5));
        let pin = world.call(Request::Pin);
        world.session.charge_to(world.now, budget, pin);
        world.stalls.charge(Scope::From(pin), Cause::Outage, world.now..world.now + Duration::from_secs(10));
        world.pass(11);
        world.answer(pin, Ok(Reply::Done));
        if !is_same_call {
            world.session.close_budget(budget);
        }
        let step = world.submit("k");
        world.session.charge_to(world.now, budget, step);
        world.pass(calm);
        assert!(!world.outcomes.contains_key(&step), "honest work is not charged");
        world.frozen = vec!["a", "b", "c"];
        world.pass(7);
        assert_eq!(world.outcomes.contains_key(&step), fails);
    }
}

#[test]
fn a_reader_that_is_slow_to_start_again_does_not_do_so_for_ever() {
    let mut world = World::new();
    let budget = world.session.open_budget(world.now);
    let stage = |world: &mut World, request| {
        let call = world.call(request);
        world.session.charge_to(world.now, budget, call);
        call
    };
    for resets in 0.. {
        assert!(resets <= 10, "it starts again for ever");
        let pin = stage(&mut world, Request::Pin);
        world.pass(1);
        if let Some(outcome) = world.outcomes.get(&pin) {
            assert!(resets > 3 && matches!(outcome, Err(Error::Unavailable(_))), "{resets}: {outcome:?}");
            break;
        }
        world.answer(pin, Ok(Reply::Pinned(SnapshotId(7), vec![])));
        let Ok(Reply::Pinned(snapshot, _)) = world.outcomes[&pin] else { panic!() };
        let read = stage(&mut world, Request::Read(snapshot, "v".into(), Rows::Range(0..1)));
        world.pass(60);
        world.reset_link();
        // An export deletes what it has written so far.
        world.pass(5);
        world.session.unpin(snapshot);
        if world.outcomes[&read] != Err(Error::NotLeader(None)) {
            assert!(resets > 3 && matches!(world.outcomes[&read], Err(Error::Unavailable(_))), "{resets}");
            break;
        }
    }
}

/// Two steps that have had no leader for 18 s, of which the first then commits. Gives the second, and when it was submitted.
fn behind_a_late_commit(world: &mut World) -> (CallId, Duration) {
    let (began, [first, second]) = (world.now, ["first", "second"].map(|key| world.submit(key)));
    world.frozen.push("a");
    world.pass(17);
    world.leader = "c";
    world.pass(2);
    world.answer(first, committed());
    assert_eq!(world.outcomes[&first], committed());
    (second, began)
}

#[test]
fn a_commit_gives_no_new_patience_to_a_step_that_has_been_stuck_ever_since() {
    for loses_leader in [false, true] {
        let mut world = World::new();
        let (step, began) = behind_a_late_commit(&mut world);
        world.frozen.extend(loses_leader.then_some("c"));
        world.stall(step, (began + Duration::from_secs(29) - world.now).as_secs());
        assert_eq!(world.outcomes.get(&step), Some(&unknown("second")));
    }
}

#[test]
fn a_step_that_gets_on_after_a_late_commit_is_not_stuck() {
    for waits_for_store in [false, true] {
        let mut world = World::new();
        let (step, _) = behind_a_late_commit(&mut world);
        world.store_progress = waits_for_store.then_some(None);
        world.pass(10);
        world.stall(step, 4);
        assert!(!world.outcomes.contains_key(&step));
    }
}

#[test]
fn a_save_that_faults_have_worn_out_does_not_blame_the_store() {
    for (stalled_seconds, cause) in [(19, "one fault after another"), (0, "the checkpoint store")] {
        let mut world = World::new();
        let save = world.call(Request::Save);
        world.stall(save, stalled_seconds);
        world.store_progress = Some(None);
        world.pass(29 - stalled_seconds);
        let error = world.outcomes[&save].clone().unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}
