//! A client's trace waits for as long as steps make progress, and no longer.

use stepwise_protocol::client::{Reply, Request};

use super::world::{World, seconds};

#[test]
fn a_trace_waits_for_steps_that_take_long_from_launch_to_commit() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "first").unwrap();
    world.take_launches();
    (0..8).for_each(|key| _ = world.submit(&mut client, &format!("earlier-{key}")));
    let call = world.send(&mut client, Request::Trace(4));
    (0..4).for_each(|key| _ = world.submit(&mut client, &format!("traced-{key}")));
    let launches = world.take_launches();
    assert_eq!(launches.iter().filter(|launch| launch.trace.is_some()).count(), 4);
    for launch in &launches {
        world.pass(seconds(20));
        assert!(world.reply(&client, call).is_none());
        world.stage(launch);
    }
    let Ok(Reply::Traced(trace)) = world.wait(&client, call) else { panic!("there is no trace") };
    assert_eq!((trace.steps.len(), trace.uncommitted.len()), (4, 0));
    assert!(!trace.silent.is_empty(), "these machines send no timelines");
    assert_eq!(trace.requests.latency.unwrap().count, 1);
}

#[test]
fn a_trace_ends_when_no_step_comes_or_none_ends() {
    for (is_submitted, patience) in [(false, 10), (true, 70)] {
        let mut world = World::new();
        let mut client = world.client("run");
        world.run(&mut client, "first").unwrap();
        world.take_launches();
        let call = world.send(&mut client, Request::Trace(1));
        is_submitted.then(|| world.submit(&mut client, "endless"));
        world.pass(seconds(patience + 1));
        let Some(Ok(Reply::Traced(trace))) = world.reply(&client, call) else { panic!("it still waits") };
        assert_eq!(trace.uncommitted.len(), usize::from(is_submitted));
    }
}
