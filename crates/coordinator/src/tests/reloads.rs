//! What the store holds is loaded again with no rollback, and with all its copies.

use stepwise_program::Placer;
use stepwise_protocol::Generation;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request};
use stepwise_protocol::control::Chore;
use stepwise_tensor::Tensor;

use super::world::{Agent, Client, PARAMETER, World, adding_with_copies, seconds};

fn train(world: &mut World, client: &mut Client, name: &str, copies: u32) {
    let step = Box::new(adding_with_copies(name, Tensor::scalar(0i64), 4, copies));
    world.call(client, Request::Release(CompiledId(0))).unwrap();
    world.call(client, Request::Compile(CompiledId(0), step, Placer::Cost)).unwrap();
    world.run(client, &format!("{}", client.open.seen)).unwrap();
}

fn three_holders() -> (World, Client) {
    let mut world = World::new();
    world.agents.push(Agent::default());
    world.join(3);
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    (world, client)
}

#[test]
fn the_loss_of_an_only_copy_undoes_steps_only_if_one_has_written_it_since_the_save() {
    for (is_written, comes_back) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, mut client) = three_holders();
        train(&mut world, &mut client, "frozen", 1);
        world.call(&mut client, Request::Save).unwrap();
        if is_written {
            world.run(&mut client, "unsaved").unwrap();
        }
        train(&mut world, &mut client, "head", 2);
        let home = world.ledger.copies().next().unwrap().holders[0].0["machine-".len()..].parse().unwrap();
        if comes_back {
            world.restart_task(home);
        } else {
            world.disconnect(home);
        }
        world.pass(world.settings.shard_grace + seconds(10));
        match world.run(&mut client, "next") {
            Ok(step) => assert!(!is_written && step == 3),
            outcome => assert!(is_written && matches!(outcome, Err(Error::StepsLost(_))), "{outcome:?}"),
        }
        if !is_written {
            train(&mut world, &mut client, "frozen", 1);
        }
    }
}

#[test]
fn shards_that_are_given_new_homes_have_both_copies_before_any_step() {
    for is_dropped in [true, false] {
        let (mut world, mut client) = three_holders();
        train(&mut world, &mut client, "v", 2);
        let Ok(Reply::Saved(checkpoint)) = world.call(&mut client, Request::Save) else { panic!() };
        world.holds_copies = true;
        if is_dropped {
            world.call(&mut client, Request::DropVariable("v".into())).unwrap();
            world.call(&mut client, Request::Restore(checkpoint.id)).unwrap();
        } else {
            (PARAMETER..4).for_each(|machine| world.reboot(machine));
            world.resume(Default::default());
        }
        world.pass(seconds(20));
        assert_eq!(Vec::from_iter(world.ledger.copies().map(|it| it.holders.len())), [2, 2], "{is_dropped}");
    }
}

#[test]
fn a_home_that_cannot_be_loaded_again_fails_no_step_beside_a_sound_standby() {
    let (mut world, mut client) = three_holders();
    train(&mut world, &mut client, "v", 2);
    let Ok(Reply::Saved(checkpoint)) = world.call(&mut client, Request::Save) else { panic!() };
    world.run(&mut client, "undone").unwrap();
    world.call(&mut client, Request::Restore(checkpoint.id)).unwrap();
    world.acknowledge(&mut client, Generation(1));
    world.pass(seconds(5));
    world.store.retain(|path, _| !path.contains("/parts/"));
    world.loads = Some(Vec::new());
    let home = world.ledger.copies().next().unwrap().holders[0].0["machine-".len()..].parse().unwrap();
    world.restart_task(home);
    let call = world.submit(&mut client, "next");
    world.pass(seconds(1));
    assert!(!world.loads.as_ref().unwrap().is_empty());
    world.release_loads();
    world.wait(&client, call).unwrap();
}

#[test]
fn a_shard_is_read_during_its_grace_where_it_would_go_and_nothing_is_undone_until_that_ends() {
    for comes_back in [false, true] {
        let (mut world, mut client) = three_holders();
        world.settings.least_preloaded_bytes = 0;
        world.elect();
        world.reconnect(&mut client);
        train(&mut world, &mut client, "v", 1);
        world.call(&mut client, Request::Save).unwrap();
        world.run(&mut client, "unsaved").unwrap();
        let home = |world: &World| -> usize {
            world.ledger.copies().next().unwrap().holders[0].0["machine-".len()..].parse().unwrap()
        };
        let lost = home(&world);
        world.disconnect(lost);
        world.pass(seconds(10));
        let (heir, preload) = world.preloads[0].clone();
        let Chore::Preload(recipe) = preload.chore else { panic!("{preload:?}") };
        // It would otherwise be the better place.
        world.agents.push(Agent::default());
        world.join(4);
        world.pass(world.settings.shard_grace - seconds(20));
        assert_eq!((world.preloads.len(), home(&world)), (1, lost));
        if comes_back {
            world.join(lost);
        }
        world.pass(seconds(20));
        let [_, (task, cancellation)] = &world.preloads[..] else { panic!("{:?}", world.preloads) };
        assert_eq!((*task, &cancellation.chore), (heir, &Chore::CancelPreload));
        if comes_back {
            assert_eq!(world.run(&mut client, "next"), Ok(3));
        } else {
            assert_eq!(home(&world), heir);
            let load = world.chores.iter().rfind(|it| it.shard == preload.shard).unwrap();
            assert_eq!(load.chore, Chore::Load(recipe));
            assert!(load.id < cancellation.id, "the load would have begun afresh");
            assert!(matches!(world.run(&mut client, "next"), Err(Error::StepsLost(_))));
        }
    }
}
