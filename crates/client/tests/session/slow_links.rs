//! A call waits for as long as its request or its answer is arriving, and no longer.

use std::time::Duration;

use stepwise_client::session::Outcome;
use stepwise_graph::{Graph, Initializer, Op, Step, TensorType, UpdateKind, Variable};
use stepwise_program::Placer;
use stepwise_protocol::client::{
    ArrivingSteps, CallId, CompiledId, FIRST_UNASKED_PING, Progress, Reply, Request, Work,
};
use stepwise_protocol::deadline::{Cause, Scope};
use stepwise_tensor::{DType, Tensor};

use super::{World, committed, unknown};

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
    let well = |now| Progress { work: Work::Machines, now, ..Progress::default() };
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
                absent_rows: None,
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
            let arriving = ArrivingSteps {
                first: CallId(0),
                stalled_since: [].into(),
                snapshots_stalled_since,
                absent_rows: None,
            };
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
fn an_arriving_step_is_stalled_only_if_its_own_rows_are_absent() {
    let mut graph = Graph::default();
    let (cuts, role, constraint, origin, occupancy) = Default::default();
    let (name, dtype, init) = ("table".into(), DType::I64, Initializer::Value(Tensor::scalar(0i64)));
    let table = Variable {
        name,
        dtype,
        shape: vec![4],
        shards: 2,
        cuts,
        copies: 1,
        role,
        init,
        constraint,
        origin,
        occupancy,
        is_elastic: false,
    };
    let table = graph.declare(table).unwrap();
    let mut add = |op, inputs: &[_]| graph.add(op, inputs, Default::default()).unwrap();
    let id = add(Op::Input { name: "id".into(), ty: TensorType::fixed(DType::I64, &[]) }, &[]).into();
    let update = add(Op::Update(table, UpdateKind::ScatterAssign), &[id, id]);
    let sets_a_row = Step::prune(&graph, &[id], &[], &[update]).unwrap();
    for (absent, seconds, outcome) in [(0..2, 26, Some(unknown("row 1"))), (2..4, 60, None)] {
        let mut world = World::new();
        world.step = world.session.compile(world.now, sets_a_row.clone(), Placer::Cost).1;
        world.settle();
        let (step, began) = (world.submit("row 1"), world.now);
        let link = world.seen[0].0;
        world.frozen.push("a");
        for second in 0..seconds {
            world.pass(1);
            let since = (world.now - began).saturating_sub(Duration::from_secs(10));
            let arriving = Some(ArrivingSteps {
                first: step,
                stalled_since: [(world.step, since)].into(),
                snapshots_stalled_since: since,
                absent_rows: Some([("table".into(), vec![absent.clone()])].into()),
            });
            let answer =
                Ok(Reply::Progress(Progress { now: world.now - began, arriving, ..Progress::default() }));
            world.session.received(world.now, link, CallId(FIRST_UNASKED_PING.0 + second), answer);
        }
        assert_eq!(world.outcomes.remove(&step), outcome);
    }
}
