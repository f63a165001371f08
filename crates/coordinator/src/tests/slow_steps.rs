//! What a slow step is blamed on.

use std::time::Duration;

use stepwise_program::Placer;
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request};
use stepwise_protocol::control::{Delay, DelaySource, Health, Report};
use stepwise_protocol::watch::{CauseKind, Watch};
use stepwise_tensor::Tensor;

use super::world::{Client, PARAMETER, World, adding, number, seconds};
use crate::TICK;

/// It holds a shard and is a witness, but it is not the machine that reports a step as staged.
const STALLING: usize = 1;
/// Shorter than the wait after which the store stands in for a witness.
const STALL: Duration = Duration::from_millis(900);

/// Runs a step while a machine stalls, which must be the step's only cause. Gives how many commits the stall let through.
fn commits_during_a_stall(prepare: impl FnOnce(&mut World, &mut Client)) -> u64 {
    let mut world = World::new();
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.pass(seconds(5));

    world.agents[STALLING].stalled = Some(Vec::new());
    prepare(&mut world, &mut client);
    let call = world.submit(&mut client, "b");
    world.pass(STALL);
    assert_eq!(world.reply(&client, call), None);
    let commits = world.ledger.workspaces.values().next().unwrap().metadata.committed.0 - 1;
    let delays = vec![Delay { source: DelaySource::NotRunning, length: STALL, ended_ago: Duration::ZERO }];
    world.report(STALLING, Report::Heartbeat(Health { delays, ..world.health(STALLING) }));
    world.wake(STALLING);
    assert_eq!(number(world.wait(&client, call)), Ok(2));

    let watch = Request::Watch(Watch::SlowSteps { workspace: "w".into(), seconds: 1, count: 1 }, None);
    let Ok(Reply::SlowSteps(slowest)) = world.call(&mut client, watch) else { panic!() };
    let causes = Vec::from_iter(slowest[0].causes.iter().map(|cause| (cause.kind, cause.name.as_str())));
    assert_eq!(causes, [(CauseKind::Machine, "machine-1")]);
    commits
}

#[test]
fn a_machine_that_stalls_while_a_plan_is_installed_is_named() {
    let commits = commits_during_a_stall(|world, client| {
        let other = Box::new(adding("v", Tensor::scalar(0i64), 4));
        world.send(client, Request::Compile(CompiledId(0), other, Placer::Greedy));
    });
    assert_eq!(commits, 0);
}

#[test]
fn a_witness_that_stalls_after_the_commit_is_named() {
    assert_eq!(commits_during_a_stall(|_, _| {}), 1);
}

/// A world in which a step has been saved and another has not.
fn after_an_unsaved_step() -> (World, Client) {
    let mut world = World::new();
    world.settings.shard_grace = seconds(8);
    world.elect();
    let mut client = world.client("run");
    world.run(&mut client, "saved").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.run(&mut client, "unsaved").unwrap();
    world.pass(seconds(5));
    (world, client)
}

/// Waits for the rollback that the loss of a machine brings, and acknowledges it. Gives how long the step waited.
fn wait_for_rollback(world: &mut World, client: &mut Client, pause: Duration) -> Duration {
    let began = world.now;
    let outcome = world.run(client, "next");
    let Err(Error::StepsLost(losses)) = outcome else { panic!("{outcome:?}") };
    let waited = world.now - began;
    world.pass(pause);
    world.acknowledge(client, losses[0].generation);
    client.streak += 1;
    waited
}

/// Runs a step, and gives the seconds for which it blames the lost machine.
fn seconds_blamed(world: &mut World, client: &mut Client, key: &str) -> f64 {
    let step = StepNumber(world.run(client, key).unwrap());
    let watch = Request::Watch(Watch::SlowSteps { workspace: "w".into(), seconds: 600, count: 9 }, None);
    let Ok(Reply::SlowSteps(slowest)) = world.call(client, watch) else { panic!() };
    let causes = slowest.iter().filter(|slow| slow.step == step).flat_map(|slow| &slow.causes);
    causes
        .filter(|it| (it.kind, it.name.as_str()) == (CauseKind::Fault, "machine-0"))
        .map(|it| it.seconds)
        .sum()
}

#[test]
fn a_machine_that_is_lost_while_a_commit_waits_for_the_log_is_named() {
    let (mut world, mut client) = after_an_unsaved_step();
    world.stalled = Some(Vec::new());
    let held = world.submit(&mut client, "held");
    world.pass(TICK);
    world.disconnect(PARAMETER);
    world.pass(TICK);
    world.release_log();
    assert_eq!(number(world.wait(&client, held)), Ok(3));
    let waited = wait_for_rollback(&mut world, &mut client, Duration::ZERO);
    assert!(seconds_blamed(&mut world, &mut client, "next") >= waited.as_secs_f64());
}

#[test]
fn a_fault_is_charged_to_the_next_commit_alone_however_late_the_client_goes_on() {
    let (mut world, mut client) = after_an_unsaved_step();
    world.disconnect(PARAMETER);
    let waited = wait_for_rollback(&mut world, &mut client, seconds(60)).as_secs_f64();
    let blamed = seconds_blamed(&mut world, &mut client, "next");
    assert!(waited > 1.0 && (blamed - waited).abs() < 1.0, "{blamed} s for a wait of {waited} s");
    world.pass(seconds(5));
    assert_eq!(seconds_blamed(&mut world, &mut client, "later"), 0.0);
}

#[test]
fn a_fault_is_named_though_the_clients_first_call_after_it_waits_for_the_log() {
    let (mut world, mut client) = after_an_unsaved_step();
    world.stalled = Some(Vec::new());
    world.disconnect(PARAMETER);
    let listing = world.send(&mut client, Request::History(StepNumber(0)));
    world.pass(seconds(3));
    world.release_log();
    world.wait(&client, listing).unwrap();
    let waited = seconds(3) + wait_for_rollback(&mut world, &mut client, Duration::ZERO);
    assert!(seconds_blamed(&mut world, &mut client, "next") >= waited.as_secs_f64());
}
