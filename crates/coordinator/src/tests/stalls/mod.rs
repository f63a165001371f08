//! A call that gets nowhere ends in time, and trouble is charged only to the calls that it touches.

mod bystanders;
mod drains;
mod drops;
mod moves;
mod queues;
mod restarts;
mod retries;
mod silences;
mod slow_links;

use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::client::{CallId, Move, Reply, Request};
use stepwise_protocol::control::{Health, Report};
use stepwise_protocol::step::Launch;
use stepwise_tensor::Tensor;

use super::sharing::{adding_to, client_of};
use super::world::{Client, Outcome, PARAMETER, World, adding_with_copies, seconds};

/// A world in which "v" has been written, and launches are held.
fn started() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "first").unwrap();
    world.pass(seconds(20));
    world.take_launches();
    (world, client)
}

fn freeze(world: &mut World, machine: usize, millis: u64) {
    world.agents[machine].stalled = Some(Vec::new());
    world.pass(Duration::from_millis(millis));
    world.agents[machine].downtime.note_wake(Duration::ZERO, Duration::from_millis(millis));
    world.wake(machine);
}

/// A machine says that its link from a peer has brought nothing for so long.
fn end_silence(world: &mut World, machine: usize, peer: u32, millis: u64) {
    let silences = vec![(MachineId(peer), Duration::from_millis(millis))];
    world.report(machine, Report::Heartbeat(Health { silences, ..world.health(machine) }));
}

/// Repeats `trouble` until a call has its answer, which must be within 30 seconds.
fn answer_under(world: &mut World, client: &Client, call: CallId, trouble: impl Fn(&mut World)) -> Outcome {
    let began = world.now;
    loop {
        trouble(world);
        assert!(world.now - began <= seconds(30), "the call has no answer in time");
        if let Some(outcome) = world.reply(client, call) {
            return outcome;
        }
    }
}

/// Puts both shards of a variable on one machine.
pub(super) fn gather(world: &mut World, client: &mut Client, name: &str, machine: usize) {
    let (shards, to) = (vec![(name.into(), 0), (name.into(), 1)], Some(format!("task-{machine}")));
    assert_eq!(world.call(client, Request::Move(Move { shards, to })), Ok(Reply::Done));
}

/// Two sessions whose steps add to "v" and to "far", which is alone on the second machine.
pub(super) fn apart() -> (World, Client, Client) {
    let mut world = World::new();
    let (mut near, mut far) = (world.client("near"), client_of(&mut world, "w", None, adding_to("far")));
    gather(&mut world, &mut near, "v", PARAMETER);
    gather(&mut world, &mut far, "far", 1);
    world.run(&mut near, "first").unwrap();
    world.run(&mut far, "first").unwrap();
    world.take_launches();
    (world, near, far)
}

/// Gives the outcome of a step that needs a minute to itself, while `trouble` comes every 15 seconds.
fn long_step_under(world: &mut World, client: &mut Client, mut trouble: impl FnMut(&mut World)) -> Outcome {
    let call = world.submit(client, "long");
    let (mut attempt, began) = ((world.take_launches().remove(0), world.now), world.now);
    for second in 1.. {
        assert!(world.now - began < seconds(600), "it has no outcome");
        world.pass(seconds(1));
        if second % 15 == 0 {
            trouble(world);
        }
        if let Some(launch) = world.take_launches().into_iter().rfind(|it| it.plan == attempt.0.plan) {
            attempt = (launch, world.now);
        }
        if world.now - attempt.1 >= seconds(60) {
            world.stage(&attempt.0);
            break;
        }
        if let Some(outcome) = world.reply(client, call) {
            return outcome;
        }
    }
    world.wait(client, call)
}

/// Lets `pester` have a turn each second, until an attempt at the step that is running has been left alone for 30 seconds.
fn finish_beside(world: &mut World, mut pester: impl FnMut(&mut World, Vec<Launch>)) {
    let (mut attempt, began) = ((world.take_launches().remove(0), world.now), world.now);
    while world.now - attempt.1 < seconds(30) {
        assert!(world.now - began < seconds(150), "the long step is starved");
        world.pass(seconds(1));
        let (own, others): (Vec<_>, _) =
            world.take_launches().into_iter().partition(|launch| launch.plan == attempt.0.plan);
        own.into_iter().for_each(|launch| attempt = (launch, world.now));
        pester(world, others);
        let held = world.launches.as_ref().unwrap();
        if held.iter().any(|launch| launch.plan == attempt.0.plan) {
            attempt.1 = world.now;
        }
    }
    world.stage(&attempt.0);
}

/// Runs a step that needs so many seconds to itself, while `pester` is called every second. Gives its outcome, and how long that took.
fn step_beside(
    world: &mut World,
    client: &mut Client,
    length: u64,
    mut pester: impl FnMut(&mut World),
) -> (Outcome, Duration) {
    let (call, began) = (world.submit(client, "long"), world.now);
    let mut attempt = (world.take_launches().remove(0), began);
    loop {
        assert!(world.now - began < seconds(600), "it has no outcome");
        pester(world);
        world.pass(seconds(1));
        // A new epoch may bring another plan, but the step stays ahead of those that came later.
        let launches = world.take_launches().into_iter().filter(|it| it.key.epoch > attempt.0.key.epoch);
        if let Some(launch) = launches.max_by_key(|it| (it.key.epoch, std::cmp::Reverse(it.key.ticket))) {
            attempt = (launch, world.now);
        }
        if world.now - attempt.1 >= seconds(length) {
            world.stage(&attempt.0);
        }
        if let Some(outcome) = world.reply(client, call) {
            return (outcome, world.now - began);
        }
    }
}

/// Two sessions whose steps add to "v" and to "far", which has a copy on each of the first two machines.
fn beside_copies() -> (World, Client, Client) {
    let mut world = World::new();
    let mut near = world.client("near");
    let mut far = client_of(&mut world, "w", None, adding_with_copies("far", Tensor::scalar(0i64), 4, 2));
    gather(&mut world, &mut far, "far", PARAMETER);
    world.run(&mut near, "first").unwrap();
    world.run(&mut far, "first").unwrap();
    world.pass(seconds(20));
    world.take_launches();
    (world, near, far)
}

fn beat(world: &mut World) {
    world.report(PARAMETER, Report::Heartbeat(world.health(PARAMETER)));
}
