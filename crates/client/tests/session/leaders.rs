//! Every call ends in time, whether its leader is slow, frozen, replaced or gone.

use stepwise_protocol::Generation;
use stepwise_protocol::client::{CallId, ClusterIdentity, Error, Reply, Request};

use super::{World, committed, unknown};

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

#[test]
fn another_cluster_is_followed_only_if_it_has_most_of_the_masters_addresses() {
    let mut world = World::new();
    for (leader, store, masters, is_followed) in
        [("b", 1, "abc", true), ("c", 2, "c", false), ("a", 1, "abc", true), ("c", 2, "abc", true)]
    {
        let (store, masters) =
            (Some(stepwise_protocol::StoreId(store)), masters.chars().map(String::from).collect());
        (world.leader, world.cluster) = (leader, Some(ClusterIdentity { store, masters }));
        world.call(Request::Pin);
        world.pass(2);
        assert_eq!(world.seen.drain(..).any(|(.., it)| matches!(it, Request::Open(_))), is_followed);
    }
}
