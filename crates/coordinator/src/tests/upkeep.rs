//! What a long-lived cluster must not pile up.

use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request};
use stepwise_tensor::{DType, Tensor};

use super::world::{Agent, Client, PARAMETER, World, adding, adding_with_copies, number, seconds, step};
use crate::TICK;

#[test]
fn a_step_leaves_a_few_bytes_in_the_ledger_and_its_key_is_still_good() {
    const STEPS: u64 = 3 * 4096;
    let mut world = World::new();
    let mut clients = [world.client("one"), world.client("other")];
    let key = |step: u64| format!("nightly/{}/batch-{}", step % 2, step / 2);
    let mut sizes = Vec::new();
    for step in 1..=2 * STEPS {
        assert_eq!(world.run(&mut clients[step as usize % 2], &key(step)), Ok(step));
        let history = &world.ledger.workspaces.values().next().unwrap().history;
        sizes.extend((step % STEPS == 0).then(|| postcard::to_stdvec(history).unwrap().len() as u64));
    }
    assert!(sizes[1] - sizes[0] < 3 * STEPS, "{sizes:?}");

    let client = &mut clients[0];
    assert!(matches!(world.call(client, Request::Save), Ok(Reply::Saved(_))));
    world.elect();
    world.reconnect(client);
    for old in [2, 18, 20, 4096, 4098, 2 * STEPS] {
        assert_eq!(world.run(client, &key(old)), Ok(old));
        assert_eq!(number(world.call(client, step(&key(old), 2, 0))), Err(Error::KeyConflict(key(old))));
    }
    assert!(world.history(client).into_iter().eq((1..=16_384).map(key)));
    assert_eq!(world.run(client, &key(1)), Ok(2 * STEPS + 1), "that was another run's key");
}

#[test]
fn a_first_value_leaves_the_store_once_no_variable_or_checkpoint_has_it() {
    let mut world = World::new();
    let mut client = world.client("run");
    let first_values =
        |world: &World| world.store.keys().filter(|path| path.contains("/initializers/")).count();
    let declare = |world: &mut World, client: &mut Client, name: &str| {
        let step = Box::new(adding(name, Tensor::zeros(DType::I64, &[10_000]).unwrap(), 10_000));
        world.call(client, Request::Compile(CompiledId(1), step, Placer::Cost)).unwrap();
        world.call(client, Request::Release(CompiledId(1))).unwrap();
    };
    let drop = |world: &mut World, client: &mut Client, name: &str| {
        world.call(client, Request::DropVariable(name.into())).unwrap();
    };
    declare(&mut world, &mut client, "kept");
    declare(&mut world, &mut client, "saved");
    world.call(&mut client, Request::Save).unwrap();
    declare(&mut world, &mut client, "unsaved");
    world.pass(seconds(60));
    assert_eq!(first_values(&world), 6);

    ["saved", "unsaved"].into_iter().for_each(|name| drop(&mut world, &mut client, name));
    world.pass(seconds(60));
    assert_eq!(first_values(&world), 4);
    for key in 0..world.settings.checkpoints_kept {
        world.run(&mut client, &key.to_string()).unwrap();
        world.call(&mut client, Request::Save).unwrap();
    }
    assert_eq!(first_values(&world), 2);

    // One that is made again while its plan lingers has its first value written again.
    declare(&mut world, &mut client, "again");
    drop(&mut world, &mut client, "again");
    world.call(&mut client, Request::Save).unwrap();
    declare(&mut world, &mut client, "again");
    assert_eq!(first_values(&world), 4);
    world.pass(seconds(60));
    assert_eq!(first_values(&world), 4);
    drop(&mut world, &mut client, "again");
    world.pass(seconds(60));
    assert_eq!(first_values(&world), 2);
}

#[test]
fn a_variable_that_is_made_again_does_not_rely_on_a_first_value_that_the_store_has_lost() {
    let mut world = World::new();
    let mut client = world.client("run");
    let compile = |id| {
        let step = Box::new(adding("large", Tensor::zeros(DType::I64, &[10_000]).unwrap(), 10_000));
        Request::Compile(CompiledId(id), step, Placer::Cost)
    };
    world.call(&mut client, compile(1)).unwrap();
    world.store.retain(|path, _| !path.contains("/initializers/"));
    world.call(&mut client, Request::DropVariable("large".into())).unwrap();
    world.call(&mut client, compile(2)).unwrap();
    assert_eq!(world.store.keys().filter(|path| path.contains("/initializers/")).count(), 2);
}

#[test]
fn nothing_is_left_of_a_dropped_variable_that_had_failed_over() {
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    let step = Box::new(adding_with_copies("v", Tensor::scalar(0i64), 4, 2));
    world.call(&mut client, Request::Compile(CompiledId(0), step, Placer::Cost)).unwrap();
    world.run(&mut client, "a").unwrap();
    world.disconnect(PARAMETER);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
    world.call(&mut client, Request::Release(CompiledId(0))).unwrap();
    assert!(world.dump().contains("ShardId"));
    world.call(&mut client, Request::DropVariable("v".into())).unwrap();
    world.pass(seconds(10));
    assert!(!world.dump().contains("ShardId"), "{}", world.dump());
}

#[test]
fn a_key_that_is_made_to_share_anothers_hash_is_refused() {
    // XXH3 adds up these two words, and the products of their halves, which are made to be alike.
    let key = |one, other| format!("{:x<16}{one}xxxAaaa{:x<120}{other}xxx:-t_{:x<160}", "", "", "");
    let (first, duplicate) = (key('b', 'c'), key('c', 'b'));
    let mut world = World::new();
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, &first), Ok(1));
    assert_eq!(world.run(&mut client, &duplicate), Err(Error::KeyConflict(duplicate)));
    assert_eq!(world.run(&mut client, &first), Ok(1));
}

#[test]
fn machines_that_have_come_and_gone_do_not_slow_the_noticing_of_a_fault() {
    let mut world = World::new();
    for machine in 3..900 {
        world.agents.push(Agent::default());
        world.join(machine);
        world.disconnect(machine);
    }
    world.elect();
    world.agents[PARAMETER].is_silent = true;
    world.pass(world.settings.silence + 2 * TICK);
    assert_eq!(world.agents[PARAMETER].connection, None);
}
