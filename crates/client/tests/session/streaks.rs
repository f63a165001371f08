//! No step overtakes a failure, at this leader or the next.

use stepwise_protocol::client::{Error, Request};

use super::{World, committed, unavailable};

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
fn a_look_at_a_later_steps_own_failure_lets_nothing_overtake_an_earlier_one() {
    let mut world = World::new();
    let (first, cancelled) = (world.submit("x"), world.submit("y"));
    world.answer(cancelled, Err(Error::Cancelled));
    world.answer(first, unavailable());
    world.session.notice(cancelled);
    world.submit("z");
    assert_eq!(world.transcript().last().unwrap(), "z in streak 0");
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
