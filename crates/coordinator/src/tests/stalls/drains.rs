//! A drain neither extends nor shortens a step's deadline.

use std::time::Duration;

use stepwise_protocol::client::{Error, Request};

use super::{apart, beside_copies, end_silence, freeze, step_beside};
use crate::tests::health::holders;
use crate::tests::sharing::{client_of, reading_v};
use crate::tests::world::{COMPUTE, Client, Outcome, PARAMETER, World, seconds};

fn drain_only(world: &mut World, client: &mut Client, drained: Option<usize>) {
    for machine in [PARAMETER, 1, COMPUTE] {
        world.call(client, Request::Drain(format!("machine-{machine}"), drained == Some(machine))).unwrap();
    }
}

#[test]
fn a_long_step_outlasts_one_drain_after_another_and_holds_none_up() {
    for (has_copies, is_writer) in [(false, true), (false, false), (true, true), (true, false)] {
        let (mut world, mut near, mut far) = if has_copies { beside_copies() } else { apart() };
        if !is_writer {
            near = client_of(&mut world, "w", None, reading_v());
        }
        let mut second = 0;
        let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
            let (round, into_it) = (second / 10, second % 10);
            second += 1;
            if into_it == 0 {
                drain_only(world, &mut far, (round < 6).then_some(round % 2));
            } else if into_it == 9 && round < 6 {
                assert!(!holders(world).concat().contains(&&*format!("machine-{}", round % 2)));
            }
        });
        assert!(outcome.is_ok(), "{outcome:?}");
    }
}

#[test]
fn a_long_step_outlasts_drains_that_are_undone_before_they_end() {
    for (has_copies, undone_after) in [false, true].into_iter().flat_map(|it| (1..10).map(move |at| (it, at)))
    {
        let (mut world, mut near, mut far) = if has_copies { beside_copies() } else { apart() };
        let mut second = 0;
        let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
            let (round, into_it) = (second / 10, second % 10);
            second += 1;
            if into_it == 0 && round < 6 {
                let home = usize::from(holders(world)[0][0] == "machine-1");
                drain_only(world, &mut far, Some(home));
            } else if into_it == undone_after {
                drain_only(world, &mut far, None);
            }
        });
        assert!(outcome.is_ok(), "{has_copies} {undone_after}: {outcome:?}");
    }
}

#[test]
fn drains_do_not_put_off_the_error_of_a_step_whose_machine_or_link_keeps_stalling() {
    let freezing: fn(&mut World) = |world| {
        freeze(world, PARAMETER, 800);
        if world.agents[PARAMETER].connection.is_none() {
            world.join(PARAMETER);
        }
    };
    let hanging: fn(&mut World) = |world| world.agents[PARAMETER].is_overdue = true;
    let stalling_link: fn(&mut World) = |world| {
        world.pass(Duration::from_millis(800));
        [(0, 1), (1, 0)].into_iter().for_each(|(machine, peer)| end_silence(world, machine, peer, 900));
    };
    for (case, trouble) in [freezing, hanging, stalling_link].into_iter().enumerate() {
        for (first_drain, is_writer) in [(0, true), (0, false), (10, true), (10, false)] {
            let (mut world, mut near, mut far) = beside_copies();
            if !is_writer {
                near = client_of(&mut world, "w", None, reading_v());
            }
            let (call, began) = (world.submit(&mut near, "endless"), world.now);
            // A drain that came sooner would gather a reader's shards, and it would never cross the link.
            trouble(&mut world);
            world.pass(Duration::from_millis(200));
            let outcome = loop {
                let round = (world.now - began).as_secs().checked_sub(first_drain).map(|it| it / 10);
                drain_only(&mut world, &mut far, round.map(|round| round as usize % 2));
                trouble(&mut world);
                world.pass(Duration::from_millis(200));
                assert!(
                    world.now - began <= seconds(30),
                    "no answer in time: {case} {first_drain} {is_writer}"
                );
                if let Some(outcome) = world.reply(&near, call) {
                    break outcome;
                }
            };
            assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
        }
    }
}

#[test]
fn a_long_step_outlasts_one_drain_after_another_after_one_brief_freeze() {
    for (millis, frozen_at) in [(800, &[0][..]), (2500, &[0]), (800, &[0, 10, 20, 25]), (2500, &[0, 25])] {
        let (mut world, mut near, mut far) = apart();
        let mut second = 0;
        let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
            if frozen_at.contains(&second) {
                freeze(world, usize::from(holders(world)[0][0] == "machine-1"), millis);
            } else if second % 5 == 1 {
                drain_only(world, &mut far, (second < 30).then_some(second / 5 % 2));
            }
            second += 1;
        });
        assert!(outcome.is_ok(), "{millis} {frozen_at:?}: {outcome:?}");
    }
}

/// Drains the first two machines in turn for 40 s, beside a step of a minute. `trouble` is told each second's number.
fn step_beside_drains(trouble: impl Fn(&mut World, usize)) -> Outcome {
    let (mut world, mut near, mut far) = apart();
    let mut second = 0;
    let pester = |world: &mut World| {
        trouble(world, second);
        if second % 5 == 1 {
            drain_only(world, &mut far, (second < 40).then_some(second / 5 % 2));
        }
        second += 1;
    };
    step_beside(&mut world, &mut near, 60, pester).0
}

#[test]
fn a_long_step_outlasts_drains_beside_silences_that_it_would_outlast_without_them() {
    let outcome = step_beside_drains(|world, second| {
        if second % 3 == 0 {
            freeze(world, PARAMETER, 800);
        }
    });
    assert!(outcome.is_ok(), "{outcome:?}");
}

#[test]
fn a_long_step_outlasts_drains_after_one_brief_freeze_beside_a_hung_task_that_it_does_not_use() {
    let outcome = step_beside_drains(|world, second| {
        if second == 0 {
            freeze(world, PARAMETER, 800);
        } else {
            world.agents[1].is_overdue = true;
        }
    });
    assert!(outcome.is_ok(), "{outcome:?}");
}

#[test]
fn drains_that_never_end_fail_a_long_step_in_the_end() {
    let (mut world, mut near, mut far) = apart();
    let mut second = 0;
    let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
        drain_only(world, &mut far, Some(second / 10 % 2));
        second += 1;
    });
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
}

#[test]
fn a_drain_whose_copies_keep_failing_at_the_last_pass_does_not_restart_a_step_for_ever() {
    let (mut world, mut near, mut far) = apart();
    world.fails_last_passes = true;
    let mut is_draining = false;
    let (outcome, took) = step_beside(&mut world, &mut near, 60, |world| {
        if !std::mem::replace(&mut is_draining, true) {
            drain_only(world, &mut far, Some(1));
        }
    });
    assert!(matches!(outcome, Err(Error::Unavailable(_))) && took < seconds(45), "{outcome:?} {took:?}");
}
