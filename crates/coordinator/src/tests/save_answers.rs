//! An existing checkpoint answers a save only if it is the same, has just been found whole, and will stay as a new one would.

use stepwise_protocol::client::{Checkpoint, Error, Reply, Request};
use stepwise_protocol::control::Chore;

use super::save_places::{named, saved};
use super::world::{Client, PARAMETER, World, seconds};

fn trained() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    (world, client)
}

fn parts(world: &World) -> Vec<String> {
    world.store.keys().filter(|path| path.contains("/parts/")).cloned().collect()
}

fn is_whole(world: &mut World, client: &mut Client, checkpoint: Checkpoint) -> bool {
    world.call(client, Request::Restore(checkpoint.id)).is_ok()
}

#[test]
fn a_name_that_the_step_has_is_confirmed_only_for_a_whole_checkpoint() {
    for case in 0..8 {
        let [is_full, is_base, is_lost] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut world, mut client) = trained();
        let first = saved(world.call(&mut client, named("night", false)));
        let its_parts = parts(&world);
        if !is_base {
            saved(world.call(&mut client, Request::SaveFull));
        }
        world.pass(seconds(3));
        world.store.retain(|path, _| !(is_lost && its_parts.contains(path)));
        let second = saved(world.call(&mut client, named("night", is_full)));
        assert_eq!(second.names, ["night"]);
        assert_eq!(second == first, !is_full && !is_lost, "{case}");
        assert!(is_whole(&mut world, &mut client, second), "{case}");
    }
}

#[test]
fn a_checkpoint_that_the_store_has_lost_is_given_no_name() {
    let (mut world, mut client) = trained();
    let checkpoint = saved(world.call(&mut client, Request::Save)).id;
    world.pass(seconds(3));
    world.store.retain(|path, _| !path.contains("/parts/"));
    let outcome =
        world.call(&mut client, Request::NameCheckpoint { checkpoint, name: "night".into(), replace: false });
    assert!(matches!(&outcome, Err(Error::Checkpoint(why)) if why.contains("damaged")), "{outcome:?}");
}

#[test]
fn a_save_after_a_reshard_has_the_new_shards() {
    for save in [Request::Save, named("before", false), named("after", false)] {
        let (mut world, mut client) = trained();
        saved(world.call(&mut client, named("before", false)));
        world.call(&mut client, Request::Reshard(vec![("v".into(), 4)])).unwrap();
        let id = saved(world.call(&mut client, save)).id;
        let metadata = &world.ledger.workspaces.values().next().unwrap().metadata;
        let variable = metadata.find_checkpoint(&id).unwrap().variables.values().next().unwrap();
        assert_eq!(variable.declaration.variable.shards, 4);
    }
}

#[test]
fn a_save_after_a_restore_is_among_the_newest() {
    let (mut world, mut client) = trained();
    saved(world.call(&mut client, named("old", false)));
    for key in ["b", "c", "d", "e", "f"] {
        world.run(&mut client, key).unwrap();
        saved(world.call(&mut client, Request::Save));
    }
    let Ok(Reply::Losses(losses)) = world.call(&mut client, Request::Restore("old".into())) else { panic!() };
    world.acknowledge(&mut client, losses[0].generation);
    let confirmed = saved(world.call(&mut client, Request::Save));
    assert_eq!(saved(world.call(&mut client, Request::Save)), confirmed);
    world.call(&mut client, Request::ReleaseCheckpoint("old".into())).unwrap();
    world.run(&mut client, "g").unwrap();
    saved(world.call(&mut client, Request::Save));
    assert!(is_whole(&mut world, &mut client, confirmed));
}

#[test]
fn a_full_save_takes_up_nothing_of_one_that_has_failed() {
    let (mut world, mut client) = trained();
    saved(world.call(&mut client, Request::SaveFull));
    world.run(&mut client, "b").unwrap();
    world.disconnect(PARAMETER);
    assert!(matches!(world.call(&mut client, Request::SaveFull), Err(Error::Unavailable(_))));
    assert_eq!(world.ledger.workspaces.values().next().unwrap().saving.full_since(), None);
    world.join(PARAMETER);
    saved(world.call(&mut client, Request::Save));
    world.chores.clear();
    saved(world.call(&mut client, Request::SaveFull));
    let required = world.chores.iter().filter_map(|order| match &order.chore {
        Chore::Save(order) => Some(&order.required),
        _ => None,
    });
    assert_eq!(required.flatten().map(|it| it.rows.len()).sum::<usize>(), 4);
}
