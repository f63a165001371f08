//! What a session tells its next leader, and what it keeps for that.

use stepwise_client::session::Limits;
use stepwise_protocol::client::{Error, Reply, Request, SnapshotId};
use stepwise_protocol::{Generation, Rows};

use super::{World, committed};

#[test]
fn a_step_released_twice_is_still_compiled_again_for_its_calls() {
    let mut world = World::new();
    world.submit("x");
    (0..2).for_each(|_| world.session.release(world.step));
    world.fail_over();
    assert_eq!(world.transcript(), ["open 2 in 0", "recompile", "x in streak 0"]);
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
