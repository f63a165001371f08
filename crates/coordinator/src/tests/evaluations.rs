//! A write that follows nothing but evaluations must not hide behind them on old disks.

use std::time::Duration;

use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request, StepKind, Submit};
use stepwise_protocol::lost_steps::Doubt;
use stepwise_tensor::Tensor;

use super::old_disks::{busy, resting};
use super::world::{Client, World, adding, seconds, step};

const STOPPED: &str = "the cluster stopped while steps were running";

/// A world where only an evaluation has followed the save, with no manifest still to come.
fn evaluated() -> (World, Client) {
    let (mut world, mut client) = resting();
    let other = Box::new(adding("other", Tensor::scalar(0i64), 4));
    world.call(&mut client, Request::Compile(CompiledId(1), other, Placer::Cost)).unwrap();
    world.run(&mut client, "t-evaluation-0").unwrap();
    world.pass(seconds(2));
    (world, client)
}

/// Whether the disks from before the `work` pass for those of a plain stop that came just after it.
fn is_hidden(mut world: World, work: impl FnOnce(&mut World)) -> bool {
    let old = world.ledger.clone();
    work(&mut world);
    (0..3).for_each(|machine| world.reboot(machine));
    world.resume(old);
    let mut client = world.client("run");
    let Err(Error::StepsLost(losses)) = world.run(&mut client, "probe") else { panic!("no loss was told") };
    let (loss, is_marked) = losses.last().map(|loss| (loss, loss.reason.starts_with(STOPPED))).unwrap();
    assert_eq!(loss.doubt() == Some(Doubt::Stopped), is_marked, "stored losses have that mark");
    is_marked
}

fn restart_other(world: &mut World, client: &mut Client) {
    let mut restart = step("run/restart-0", 1, client.streak);
    let Request::Submit(request) = &mut restart else { unreachable!() };
    request.compiled = CompiledId(1);
    world.call(client, restart).unwrap();
}

fn time_to_run(world: &mut World, client: &mut Client, key: &str) -> Duration {
    let began = world.now;
    world.run(client, key).unwrap();
    world.now - began
}

#[test]
fn the_store_shows_a_write_that_followed_only_evaluations() {
    let (world, mut client) = evaluated();
    assert!(is_hidden(world, |world| _ = world.run(&mut client, "t-evaluation-1").unwrap()));
    let (world, mut client) = evaluated();
    assert!(!is_hidden(world, |world| _ = world.run(&mut client, "b").unwrap()));
}

#[test]
fn a_write_waits_no_longer_than_its_manifest_takes() {
    let (mut world, mut client) = evaluated();
    assert_eq!(time_to_run(&mut world, &mut client, "b"), Duration::ZERO);
}

#[test]
fn the_store_shows_a_restart_of_what_no_evaluation_had_written() {
    let (world, mut client) = evaluated();
    assert!(!is_hidden(world, |world| restart_other(world, &mut client)));
}

#[test]
fn a_new_leader_knows_that_only_evaluations_have_run() {
    let (mut world, _) = evaluated();
    world.elect();
    let mut client = world.client("run");
    world.pass(seconds(2));
    assert!(!is_hidden(world, |world| _ = world.run(&mut client, "b").unwrap()));
}

#[test]
fn steps_that_a_rollback_undid_do_not_count() {
    let (mut world, mut client) = busy();
    let restore = super::old_disks::restore_of_first_checkpoint(&mut world, &mut client);
    world.call(&mut client, restore).unwrap();
    client.open.generation = None;
    world.acknowledge(&mut client, world.ledger.workspaces.values().next().unwrap().metadata.generation());
    world.run(&mut client, "t-evaluation-0").unwrap();
    world.pass(seconds(2));
    assert!(!is_hidden(world, |world| _ = world.run(&mut client, "c").unwrap()));
}

#[test]
fn a_write_after_evaluations_is_confirmed_only_once_the_store_is_back() {
    let (mut world, mut client) = evaluated();
    world.store_is_down = true;
    assert!(!is_hidden(world, |world| {
        let request = step("b", 1, client.streak);
        let call = world.send(&mut client, request);
        world.pass(seconds(10));
        assert_eq!(world.reply(&client, call), None);
        world.store_is_down = false;
        assert!(matches!(world.wait(&client, call), Ok(Reply::Committed(..))));
    }));
}

#[test]
fn a_silent_store_is_never_given_up_on() {
    let (mut world, mut client) = evaluated();
    world.store_is_hung = true;
    let request = step("b", 1, client.streak);
    let call = world.send(&mut client, request);
    world.pass(seconds(60));
    assert_eq!(world.reply(&client, call), None);
}

#[test]
fn the_next_leader_owes_the_manifest_too() {
    let (mut world, mut client) = evaluated();
    world.store_is_down = true;
    assert!(!is_hidden(world, |world| {
        let request = step("b", 1, client.streak);
        world.send(&mut client, request);
        world.pass(seconds(1));
        world.elect();
        // Even the answer to this would tell of the write.
        let open = world.send_open(&mut client);
        world.pass(seconds(10));
        assert_eq!(world.reply(&client, open), None);
        world.store_is_down = false;
        world.reconnect(&mut client);
        assert_eq!(world.run(&mut client, "b"), Ok(3));
    }));
}

#[test]
fn only_the_first_write_needs_the_store() {
    let (mut world, mut client) = evaluated();
    world.run(&mut client, "b").unwrap();
    world.store_is_hung = true;
    for key in ["c", "t-evaluation-1", "d"] {
        assert_eq!(time_to_run(&mut world, &mut client, key), Duration::ZERO, "{key}");
    }
}

#[test]
fn evaluations_go_on_without_the_store() {
    let (mut world, mut client) = evaluated();
    world.store_is_hung = true;
    assert_eq!(time_to_run(&mut world, &mut client, "t-evaluation-1"), Duration::ZERO);
}

#[test]
fn a_step_is_what_its_client_declares_whatever_its_key() {
    let cases = [
        ("post-evaluation-1", StepKind::Other, false),
        ("run/claim-1", StepKind::Other, false),
        ("held out", StepKind::Evaluation, true),
    ];
    for (key, kind, may_be_hidden) in cases {
        let (world, mut client) = evaluated();
        let declared = step_of_kind(key, kind, client.streak);
        assert_eq!(
            is_hidden(world, |world| _ = world.call(&mut client, declared).unwrap()),
            may_be_hidden,
            "{key}"
        );
    }
}

pub(super) fn step_of_kind(key: &str, kind: StepKind, streak: u64) -> Request {
    let Request::Submit(submit) = step(key, 1, streak) else { unreachable!() };
    Request::Submit(Submit { kind: Some(kind), ..submit })
}
