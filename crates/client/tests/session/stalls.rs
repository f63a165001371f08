//! Stalls add up across links and attempts, and are charged only to the calls that they touch.

use std::time::Duration;

use stepwise_protocol::Rows;
use stepwise_protocol::client::{CallId, Error, Reply, Request, SnapshotId};
use stepwise_protocol::deadline::{Cause, Scope};

use super::{World, committed, unavailable, unknown};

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
fn a_read_whose_snapshot_the_leader_has_let_go_starts_again_but_not_for_ever() {
    let mut world = World::new();
    let mut restarts = 0;
    let outcome = loop {
        assert!(restarts <= 10, "it starts again for ever");
        let pin = world.call(Request::Pin);
        world.answer(pin, Ok(Reply::Pinned(SnapshotId(7), vec![])));
        let Ok(Reply::Pinned(snapshot, _)) = world.outcomes[&pin] else { panic!() };
        world.pass(125);
        let reads =
            [0..1, 1..2].map(|rows| world.call(Request::Read(snapshot, "v".into(), Rows::Range(rows))));
        world.pass(1);
        if let Some(outcome) = world.outcomes.get(&reads[0]) {
            break outcome.clone();
        }
        for read in reads {
            world.answer(read, Err(Error::snapshot_gone()));
            assert_eq!(world.outcomes[&read], Err(Error::NotLeader(None)));
        }
        world.session.unpin(snapshot);
        restarts += 1;
    };
    assert!(restarts == 10 && matches!(outcome, Err(Error::Unavailable(_))), "{restarts}: {outcome:?}");
}

#[test]
fn a_call_that_waits_for_the_store_beside_a_long_step_fails_alone() {
    let mut world = World::new();
    let (save, step) = (world.call(Request::Save), world.submit("long"));
    (world.store_progress, world.store_calls) = (Some(None), Some([save].into()));
    world.pass(27);
    assert!(matches!(world.outcomes[&save], Err(Error::Unconfirmed(_))));
    world.pass(60);
    assert!(!world.outcomes.contains_key(&step) && world.seen.len() == 2, "{:?}", world.transcript());
    world.store_calls = None;
    world.pass(22);
    assert!(world.outcomes.contains_key(&step), "it waits for the store too");
}

#[test]
fn a_stage_that_has_failed_leaves_the_next_no_patience() {
    let mut world = World::new();
    let budget = world.session.open_budget(world.now);
    world.frozen = vec!["a", "b", "c"];
    for seconds in [26, 1] {
        let call = world.call(Request::Variables);
        world.session.charge_to(world.now, budget, call);
        world.pass(seconds);
        assert!(matches!(world.outcomes.get(&call), Some(Err(Error::Unavailable(_)))));
    }
}

#[test]
fn a_long_read_starts_again_under_each_of_two_new_leaders() {
    for gap in 1..=20 {
        let mut world = World::new();
        world.pass(20);
        let budget = world.session.open_budget(world.now);
        for (seconds, next) in [(20, Some("b")), (gap, Some("c")), (60, None)] {
            let pin = world.call(Request::Pin);
            world.session.charge_to(world.now, budget, pin);
            world.answer(pin, Ok(Reply::Pinned(SnapshotId(7), vec![])));
            let Ok(Reply::Pinned(snapshot, _)) = world.outcomes[&pin] else { panic!() };
            let read = world.call(Request::Read(snapshot, "v".into(), Rows::Range(0..1)));
            world.session.charge_to(world.now, budget, read);
            world.pass(seconds);
            assert_eq!(world.outcomes.get(&read), None, "{gap} s apart");
            let Some(next) = next else { break };
            world.frozen.push(std::mem::replace(&mut world.leader, next));
            world.pass(1);
            assert_eq!(world.outcomes[&read], Err(Error::NotLeader(None)), "{gap} s apart");
            world.session.unpin(snapshot);
        }
    }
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
