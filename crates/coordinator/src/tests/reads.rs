//! Reads and steps that only read: what they cost, and what they wait for.

use stepwise_program::Placer;
use stepwise_protocol::client::{CallId, CompiledId, Reply, Request, Submit};
use stepwise_protocol::control::Chore;
use stepwise_protocol::parcel::Layout;
use stepwise_protocol::step::Launch;
use stepwise_protocol::{Rows, Ticket};
use stepwise_tensor::{DType, Tensor};

use super::long_turns::{adding_to_all, open_with, work_of};
use super::sharing::{adding_to, client_of, reading_v};
use super::world::{Client, World, adding_with_copies, number, seconds, step};
use crate::TICK;

fn peek(name: &str) -> Request {
    Request::Peek(name.into(), Layout { dtype: DType::I64, shape: vec![4] }, Rows::Range(0..4))
}

/// A workspace with so many variables of four shards, which have all been loaded.
fn with_variables(count: usize) -> (World, Client) {
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    open_with(&mut world, &mut client, &adding_to_all(count, 4, 4));
    world.run(&mut client, "first").unwrap();
    world.pass(seconds(2));
    (world, client)
}

#[test]
fn a_small_read_costs_the_same_beside_any_number_of_shards_and_waits_for_no_tick() {
    let work = [1, 400].map(|variables| {
        let (mut world, mut client) = with_variables(variables);
        work_of(|| {
            for _ in 0..1000 {
                let read = world.send(&mut client, peek("v0"));
                assert!(matches!(world.reply(&client, read), Some(Ok(Reply::Rows(_)))));
                let pin = world.send(&mut client, Request::PinRows(vec![("v0".into(), 0..4)]));
                let Some(Ok(Reply::Pinned(snapshot, _))) = world.reply(&client, pin) else { panic!() };
                world.send(&mut client, Request::Unpin(snapshot));
            }
        })
    });
    assert_eq!(work, [2000; 2]);
}

#[test]
fn a_save_and_the_step_behind_it_do_not_wait_for_a_crowd_of_readers() {
    let (mut world, mut trainer) = with_variables(400);
    let mut crowd = Vec::from_iter((0..64).map(|_| world.stranger("crowd", None)));
    crowd.iter_mut().for_each(|reader| _ = world.open(reader).unwrap());
    let calls = Vec::from_iter(crowd.iter_mut().map(|reader| world.send(reader, Request::Variables)));
    assert_eq!(world.reply(&crowd[63], calls[63]), None, "they have used up their allowance");

    world.send(&mut trainer, Request::Save);
    let behind = world.submit(&mut trainer, "behind");
    assert_eq!(world.reply(&trainer, behind).map(number), Some(Ok(2)));
    assert!(world.wait(&crowd[63], calls[63]).is_ok());
}

fn with_two_copies() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    open_with(&mut world, &mut client, &adding_with_copies("v", Tensor::scalar(0i64), 4, 2));
    world.run(&mut client, "first").unwrap();
    world.pass(seconds(2));
    (world, client)
}

/// How many shards have been asked for rows since the last call.
fn take_reads(world: &mut World) -> usize {
    world.chores.drain(..).filter(|order| matches!(order.chore, Chore::Read(_))).count()
}

#[test]
fn one_read_waits_briefly_for_a_silent_machine_and_the_next_do_not() {
    for silent in [0, 1] {
        let (mut world, mut client) = with_two_copies();
        let rows = world.call(&mut client, peek("v"));
        world.agents[silent].stalled = Some(Vec::new());
        let (began, first) = (world.now, world.send(&mut client, peek("v")));
        assert_eq!(world.wait(&client, first), rows);
        assert_eq!(world.now - began, 4 * TICK);

        take_reads(&mut world);
        let next = world.send(&mut client, peek("v"));
        assert_eq!((world.reply(&client, next), take_reads(&mut world)), (Some(rows), 2));
        world.wake(silent);
        assert!(world.coordinator.cx.chores.is_empty());
    }
}

#[test]
fn a_read_that_has_been_asked_of_two_copies_takes_the_first_answer() {
    let (mut world, mut client) = with_two_copies();
    let request =
        || Request::Peek("v".into(), Layout { dtype: DType::I64, shape: vec![4] }, Rows::Range(0..1));
    let rows = world.call(&mut client, request());
    let home =
        world.ledger.workspaces.values().next().unwrap().metadata.catalog.values().next().unwrap().homes[0];
    world.agents[..2].iter_mut().for_each(|agent| agent.stalled = Some(Vec::new()));
    take_reads(&mut world);
    let read = world.send(&mut client, request());
    world.pass(seconds(1));
    assert_eq!(take_reads(&mut world), 2);
    world.wake(home.machine.index());
    assert_eq!(world.reply(&client, read), Some(rows));
}

/// One step of the trainer's has committed, and these three are running. The other session only reads.
fn in_training() -> (World, Client, Client, Vec<Launch>) {
    let mut world = World::new();
    let mut trainer = world.client("trainer");
    let scorer = client_of(&mut world, "w", None, reading_v());
    world.run(&mut trainer, "confirmed").unwrap();
    world.take_launches();
    ["a", "b", "c"].into_iter().for_each(|key| _ = world.submit(&mut trainer, key));
    let writers = world.take_launches();
    (world, trainer, scorer, writers)
}

#[test]
fn a_score_reads_the_last_committed_step_and_waits_for_no_writer() {
    let (mut world, mut trainer, mut scorer, writers) = in_training();
    let call = world.submit(&mut scorer, "quick");
    let quick = world.take_launches().remove(0);
    assert_eq!(quick.versions, writers[0].versions);
    world.stage(&quick);
    assert_eq!(world.reply(&scorer, call).map(number), Some(Ok(2)));

    let call = world.submit(&mut scorer, "slow");
    let slow = world.take_launches().remove(0);
    world.stage(&writers[0]);
    world.submit(&mut scorer, "later");
    let later = world.take_launches().remove(0);
    assert_eq!(later.versions, [writers[0].key.version()]);
    assert_eq!(later.watermark.pins, [Ticket(1)], "the slow one's version is kept");
    [&slow, &later, &writers[1], &writers[2]].into_iter().for_each(|launch| world.stage(launch));
    assert_eq!(world.reply(&scorer, call).map(number), Some(Ok(3)));
    assert_eq!(world.history(&mut trainer), ["confirmed", "quick", "slow", "a", "later", "b", "c"]);
}

/// The session's second compiled step.
fn second_step(key: &str) -> Request {
    let Request::Submit(submit) = step(key, 1, 0) else { unreachable!() };
    Request::Submit(Submit { compiled: CompiledId(1), ..submit })
}

/// Launches a reader on the newest versions, by putting it behind a write of its own session's, which then commits.
pub(super) fn follow(world: &mut World, reader: &mut Client) -> (CallId, Launch) {
    world.call(reader, Request::Compile(CompiledId(1), Box::new(adding_to("own")), Placer::Cost)).unwrap();
    let calls = [world.send(reader, second_step("own")), world.submit(reader, "reader")];
    let [own, read] = world.take_launches().try_into().unwrap();
    world.stage(&own);
    world.wait(reader, calls[0]).unwrap();
    (calls[1], read)
}

/// How a step stands to another session's write of `v` that is running.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Behind {
    Writer,
    Follower,
    ReaderAhead,
}

impl Behind {
    pub const ALL: [Self; 3] = [Self::Writer, Self::Follower, Self::ReaderAhead];

    pub fn client(self, world: &mut World) -> Client {
        client_of(world, "w", None, if self == Self::Writer { adding_to("v") } else { reading_v() })
    }

    /// Launches are held, and all earlier ones have been taken.
    pub fn launch(self, world: &mut World, client: &mut Client) -> (CallId, Launch) {
        if self == Self::Follower {
            return follow(world, client);
        }
        let call = world.submit(client, "behind");
        let [launch] = world.take_launches().try_into().unwrap();
        (call, launch)
    }

    /// How many steps commit on the way to its launch.
    pub fn own_steps(self) -> u64 {
        u64::from(self == Self::Follower)
    }
}

#[test]
fn a_score_sees_its_own_sessions_write_and_those_after_it_go_ahead_again() {
    let (mut world, mut trainer, mut scorer, writers) = in_training();
    world.call(&mut scorer, Request::Compile(CompiledId(1), adding_to("v").into(), Placer::Cost)).unwrap();
    world.send(&mut scorer, second_step("own"));
    world.submit(&mut scorer, "follower");
    let [own, follower] = world.take_launches().try_into().unwrap();
    assert_eq!(follower.versions, [own.key.version()]);

    world.submit(&mut trainer, "d");
    let running = world.take_launches().remove(0);
    writers.iter().chain([&own]).for_each(|launch| world.stage(launch));
    let call = world.submit(&mut scorer, "next");
    world.stage(&follower);
    let next = world.take_launches().remove(0);
    assert_eq!(next.versions, running.versions);
    world.stage(&next);
    assert_eq!(world.reply(&scorer, call).map(number), Some(Ok(7)));
}

#[test]
fn a_snapshot_pins_one_version_though_scores_have_overtaken_the_writers() {
    let (mut world, mut trainer, mut scorer, _) = in_training();
    world.submit(&mut scorer, "score");
    let score = world.take_launches().remove(0);
    world.stage(&score);
    let mut pins_after_a_pin = |world: &mut World, scorer: &mut Client, key| {
        let Ok(Reply::Pinned(snapshot, _)) = world.call(scorer, Request::Pin) else { panic!() };
        world.submit(&mut trainer, key);
        world.call(scorer, Request::Unpin(snapshot)).unwrap();
        world.take_launches().remove(0).watermark.pins
    };
    assert_eq!(pins_after_a_pin(&mut world, &mut scorer, "d"), [Ticket(1)]);

    // A variable that is made now begins at the score's ticket, and so needs a pin of its own.
    world.call(&mut scorer, Request::Compile(CompiledId(1), adding_to("u").into(), Placer::Cost)).unwrap();
    assert_eq!(pins_after_a_pin(&mut world, &mut scorer, "e"), [Ticket(1), score.key.ticket]);
}
