//! Rare cases that the simulator once found. A seed stops meeting its case when timing changes, so each is scripted.

use stepwise_program::Placer;
use stepwise_protocol::client::{Allowance, CompiledId, Error, Request, Subject};
use stepwise_protocol::control::{ChoreError, Report};
use stepwise_protocol::coverage::{
    Probe, {self},
};
use stepwise_tensor::Tensor;

use super::world::{COMPUTE, Client, PARAMETER, World, adding_with_copies, number, seconds, step};

const OTHER_PARAMETER: usize = 1;

fn compile_with_two_copies() -> Request {
    let step = adding_with_copies("v", Tensor::scalar(0i64), 4, 2);
    Request::Compile(CompiledId(0), Box::new(step), Placer::Cost)
}

fn open(world: &mut World, user: Option<&str>) -> Client {
    let mut client = world.stranger("run", user);
    world.open(&mut client).unwrap();
    client
}

#[test]
fn machines_that_find_a_new_leader_late_keep_their_copies() {
    let mut world = World::new();
    let mut client = open(&mut world, None);
    world.call(&mut client, compile_with_two_copies()).unwrap();
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.agents.iter_mut().for_each(|agent| agent.connection = None);
    world.elect();
    world.pass(seconds(20));
    world.join(PARAMETER);
    world.join(COMPUTE);
    world.reconnect(&mut client);
    let call = world.submit(&mut client, "b");
    let is_holder = |world: &World| {
        world.ledger.copies().flat_map(|copies| copies.holders).any(|(machine, _)| machine == "machine-1")
    };
    world.pass(seconds(1) / 10);
    assert!(is_holder(&world), "the other machine may be just behind the first");
    assert_eq!(number(world.wait(&client, call)), Ok(2));
    assert!(!is_holder(&world), "the step goes on without a machine that stays away");
}

#[test]
fn a_standby_whose_load_failed_tries_again_when_its_home_has_gone() {
    let mut world = World::new();
    let mut client = open(&mut world, None);
    world.loads = Some(Vec::new());
    world.send(&mut client, compile_with_two_copies());
    let call = world.submit(&mut client, "a");
    world.disconnect(PARAMETER);
    coverage::take_hits();
    for (_, order) in world.loads.take().unwrap().into_iter().filter(|(machine, _)| *machine != PARAMETER) {
        match order.shard.index {
            0 => {
                world.report(OTHER_PARAMETER, Report::Chore(order.id, Err(ChoreError::Damaged("no".into()))))
            }
            _ => world.chore(OTHER_PARAMETER, order),
        }
    }
    assert_eq!(number(world.wait(&client, call)), Ok(1));
    assert!(coverage::take_hits().count(Probe::StandbyReloadedWithoutHome) > 0);
}

#[test]
fn a_step_that_finds_no_room_is_not_overtaken_when_room_is_made() {
    let mut world = World::new();
    let (mut operator, mut client) = (world.stranger("operator", None), world.stranger("run", Some("ada")));
    world.reconnect(&mut client);
    world.open(&mut operator).unwrap();
    let mut set_quota = |world: &mut World, memory_bytes| {
        let allowance = Allowance { memory_bytes, ..Allowance::default() };
        world.call(&mut operator, Request::Allow(Subject::User("ada".into()), allowance)).unwrap();
    };
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.call(&mut client, Request::DropVariable("v".into())).unwrap();
    set_quota(&mut world, Some(1));
    assert!(matches!(world.run(&mut client, "b"), Err(Error::Placement(_))));
    set_quota(&mut world, None);
    assert!(matches!(world.run(&mut client, "c"), Err(Error::Unavailable(_))));
    client.streak += 1;
    world.pass(seconds(10));
    assert_eq!(world.run(&mut client, "b"), Ok(2));
}

#[test]
fn no_step_overtakes_a_refused_one_when_the_log_has_forgotten_the_refusal() {
    let mut world = World::new();
    let mut client = world.client("run");
    let Request::Submit(mut follower) = step("b", 1, client.streak) else { unreachable!() };
    (follower.resent, follower.doomed) = (true, true);
    assert!(matches!(world.call(&mut client, Request::Submit(follower)), Err(Error::Unavailable(_))));
    assert!(world.history(&mut client).is_empty());
}
