//! Machines that have left are forgotten in the end.

use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request};
use stepwise_tensor::Tensor;

use super::world::{Agent, COMPUTE, Client, World, adding, seconds};

/// Twenty more parameter machines have come and gone, one at a time, and the last of them is still there.
fn after_many_machines() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    for machine in 3..23 {
        world.agents.push(Agent::default());
        world.join(machine);
        if machine < 22 {
            world.disconnect(machine);
        }
    }
    (world, client)
}

fn machines_down(world: &mut World, client: &mut Client) -> Vec<String> {
    let Ok(Reply::Status(status)) = world.call(client, Request::Status) else { panic!("it has no status") };
    status.machines.into_iter().filter(|machine| !machine.up).map(|machine| machine.name).collect()
}

#[test]
fn machines_that_were_replaced_lend_no_room_to_a_model() {
    let (mut world, mut client) = after_many_machines();
    world.pass(seconds(11 * 60));
    world.elect();
    world.reconnect(&mut client);
    // Each shard takes most of a task, and there are three parameter tasks.
    let mut compile = |id, name| {
        let step = Box::new(adding(name, Tensor::scalar(0i64), 200 << 20));
        world.call(&mut client, Request::Compile(CompiledId(id), step, Placer::Cost))
    };
    compile(1, "fits").unwrap();
    let refusal = compile(2, "too large");
    assert!(matches!(refusal, Err(Error::Placement(_))), "{refusal:?}");
    assert_eq!(machines_down(&mut world, &mut client), [""; 0]);
}

#[test]
fn a_machine_that_none_has_replaced_stays_down_and_a_forgotten_one_may_come_back() {
    let (mut world, mut client) = after_many_machines();
    world.pass(seconds(1));
    world.disconnect(COMPUTE);
    world.pass(seconds(11 * 60));
    assert_eq!(machines_down(&mut world, &mut client), [format!("machine-{COMPUTE}")]);
    world.elect();
    let known = world.ledger.machines.len();
    world.join(3);
    assert_eq!(world.ledger.machines.len(), known);
    world.reconnect(&mut client);
    world.run(&mut client, "b").unwrap();
}
