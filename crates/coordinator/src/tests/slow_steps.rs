//! What a slow step is blamed on.

use std::time::Duration;

use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Reply, Request};
use stepwise_protocol::control::{Delay, DelaySource, Health, Report};
use stepwise_protocol::watch::{CauseKind, Watch};
use stepwise_tensor::Tensor;

use super::world::{Client, World, adding, number, seconds};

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
