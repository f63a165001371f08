//! All the masters start again, and cannot know whether their disks are old.

use super::world::{Client, PARAMETER, World, number, seconds};
use crate::client::{Error, Reply, Request};
use crate::control::Report;
use crate::{StepId, StepKey, WorkspaceId};

/// A world where "a" is saved as step 1, and so at rest.
fn resting() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    (world, client)
}

/// The same after "b", with no manifest still to come.
fn busy() -> (World, Client) {
    let (mut world, mut client) = resting();
    world.run(&mut client, "b").unwrap();
    world.pass(seconds(2));
    (world, client)
}

/// A new session of the run, which remembers nothing, is told of a loss and never gets a number that was `seen`.
fn expect_loss(world: &mut World, seen: u64) {
    let mut client = world.client("run");
    let outcome = world.run(&mut client, "probe");
    let Err(Error::StepsLost(losses)) = outcome else { panic!("step {seen} went in silence: {outcome:?}") };
    world.acknowledge(&mut client, losses.last().unwrap().generation);
    assert!(world.run(&mut client, "probe").unwrap() > seen);
}

#[test]
fn a_rest_does_not_end_behind_the_stores_back() {
    let (mut world, mut client) = resting();
    let old = world.ledger.clone();
    world.store_is_down = true;
    let outcome = world.run(&mut client, "b");
    assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("store")), "{outcome:?}");

    (world.store_is_down, client.streak) = (false, 1);
    let seen = world.run(&mut client, "b").unwrap();
    (0..3).for_each(|machine| world.reboot(machine));
    world.resume(old);
    expect_loss(&mut world, seen);
}

#[test]
fn unsaved_training_needs_no_store_however_long_it_pauses() {
    let (mut world, mut client) = busy();
    world.pass(seconds(60));
    let old = world.ledger.clone();
    world.store_is_down = true;
    let seen = world.run(&mut client, "c").unwrap();
    (0..3).for_each(|machine| world.reboot(machine));
    world.store_is_down = false;
    world.resume(old);
    expect_loss(&mut world, seen);
}

#[test]
fn machines_show_up_disks_that_lack_only_the_last_step() {
    for rebooted in [None, Some(0), Some(1), Some(2)] {
        let (mut world, mut client) = busy();
        let old = world.ledger.clone();
        let seen = world.run(&mut client, "c").unwrap();
        rebooted.inspect(|&machine| world.reboot(machine));
        world.resume(old);
        expect_loss(&mut world, seen);
    }
}

#[test]
fn a_machine_that_missed_a_step_does_not_speak_for_the_log() {
    let (mut world, mut client) = busy();
    let old = world.ledger.clone();
    world.take_launches();
    let call = world.submit(&mut client, "c");
    (world.agents[PARAMETER].is_deaf, world.store_is_down) = (true, true);
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    world.pass(seconds(2));
    assert_eq!(world.reply(&client, call), None);

    (world.store_is_down, world.launches) = (false, None);
    let seen = number(world.wait(&client, call)).unwrap();
    world.agents[PARAMETER].is_deaf = false;
    (1..3).for_each(|machine| world.reboot(machine));
    world.resume(old);
    expect_loss(&mut world, seen);
}

#[test]
fn good_disks_lose_nothing_though_steps_were_running() {
    let (mut world, mut client) = busy();
    world.stalled = Some(Vec::new());
    world.submit(&mut client, "c");
    world.resume(world.ledger.clone());
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, "c"), Ok(3));
    assert_eq!(world.call(&mut client, Request::Losses), Ok(Reply::Losses(Vec::new())));
}

#[test]
fn a_dropped_variable_does_not_come_back_in_silence() {
    for (mut world, mut client) in [resting(), busy()] {
        let old = world.ledger.clone();
        world.call(&mut client, Request::DropVariable("v".into())).unwrap();
        world.resume(old);
        expect_loss(&mut world, client.open.seen.0);
    }
}

#[test]
fn an_epoch_that_the_disks_lack_is_not_begun_a_second_time() {
    let (mut world, client) = busy();
    let workspace = WorkspaceId(0);
    let lost =
        StepKey { workspace, epoch: world.ledger.workspaces[&workspace].epoch.next(), ticket: StepId(0) };
    world.resume(world.ledger.clone());
    world.report(PARAMETER, Report::Progress(vec![lost], Vec::new()));
    expect_loss(&mut world, client.open.seen.0);
}
