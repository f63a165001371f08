//! What a slow step is blamed on.

use std::time::Duration;

use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Reply, Request};
use stepwise_protocol::control::{Delay, DelaySource, Health, Report};
use stepwise_protocol::watch::{CauseKind, Watch};
use stepwise_tensor::Tensor;

use super::world::{PARAMETER, World, adding, number, seconds};

#[test]
fn a_machine_that_stalls_while_a_plan_is_installed_is_named() {
    const STALL: Duration = Duration::from_millis(1500);
    let mut world = World::new();
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.pass(seconds(5));

    world.take_launches();
    world.agents[PARAMETER].stalled = Some(Vec::new());
    let other = Box::new(adding("v", Tensor::scalar(0i64), 4));
    world.send(&mut client, Request::Compile(CompiledId(0), other, Placer::Greedy));
    let call = world.submit(&mut client, "b");
    world.pass(STALL);
    assert!(world.take_launches().is_empty(), "the step must be waiting for its plan");
    world.launches = None;
    let delays = vec![Delay { source: DelaySource::NotRunning, length: STALL, ended_ago: Duration::ZERO }];
    world.report(PARAMETER, Report::Heartbeat(Health { delays, ..world.health(PARAMETER) }));
    world.wake(PARAMETER);
    assert_eq!(number(world.wait(&client, call)), Ok(2));

    let workspace = client.open.workspace.clone();
    let watch = Request::Watch(Watch::SlowSteps { workspace, seconds: 1, count: 1 }, None);
    let Ok(Reply::SlowSteps(slowest)) = world.call(&mut client, watch) else { panic!() };
    let causes = Vec::from_iter(slowest[0].causes.iter().map(|cause| (cause.kind, cause.name.as_str())));
    assert_eq!(causes, [(CauseKind::Machine, "machine-0")]);
}
