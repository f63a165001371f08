//! Reads and saves that are tried again.

use std::time::Duration;

use stepwise_protocol::Rows;
use stepwise_protocol::client::{Reply, Request};

use super::started;
use crate::tests::world::{World, seconds};

#[test]
fn a_read_that_a_crowded_task_gives_back_is_tried_again_after_a_pause_and_does_not_fail() {
    let (mut world, mut client) = started();
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, Request::Pin) else { panic!() };
    world.crowded_reads = 1000;
    let reads = [0, 1]
        .map(|row| world.send(&mut client, Request::Read(snapshot, "v".into(), Rows::Range(row..row + 1))));
    world.pass(seconds(100));
    assert_eq!(reads.map(|read| world.reply(&client, read)), [None, None]);
    assert!((100..900).contains(&std::mem::take(&mut world.crowded_reads)));
    for read in reads {
        assert!(matches!(world.wait(&client, read), Ok(Reply::Rows(_))));
    }
}

#[test]
fn reads_that_were_given_back_go_again_one_at_a_time_and_give_their_own_rows() {
    let (mut world, mut client) = started();
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, Request::Pin) else { panic!() };
    let read = |row| Request::Read(snapshot, "v".into(), Rows::Range(row..row + 1));
    let expected = [0, 1, 0].map(|row| world.call(&mut client, read(row)));
    world.crowded_reads = 3;
    let reads = [0, 1, 0].map(|row| world.send(&mut client, read(row)));
    world.agents.iter_mut().for_each(|agent| agent.stalled = Some(Vec::new()));
    world.chores.clear();
    world.pass(Duration::from_millis(400));
    assert_eq!(world.chores.len(), 1);
    (0..world.agents.len()).for_each(|machine| world.wake(machine));
    assert_eq!(reads.map(|read| world.wait(&client, read)), expected);
}

#[test]
fn saves_that_are_tried_again_share_one_checkpoint() {
    let mut world = World::new();
    let (mut first, mut second) = (world.client("first"), world.client("second"));
    world.run(&mut first, "a").unwrap();
    world.saves = Some(Vec::new());
    world.send(&mut first, Request::Save);
    world.pass(seconds(11));
    world.reconnect(&mut first);
    world.run(&mut first, "b").unwrap();
    let retry = world.send(&mut first, Request::Save);
    world.run(&mut second, "c").unwrap();
    let behind = world.send(&mut second, Request::Save);
    world.release_saves();
    assert_eq!(world.wait(&first, retry).unwrap(), world.wait(&second, behind).unwrap());
}
