//! A call waits for as long as its request or its answer is arriving, and no longer.

use std::time::Duration;

use stepwise_client::session::Outcome;
use stepwise_protocol::client::{
    ArrivingSteps, CallId, CompiledId, FIRST_UNASKED_PING, Progress, Reply, Request, Work,
};
use stepwise_protocol::deadline::{Cause, Scope, Stalls};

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
