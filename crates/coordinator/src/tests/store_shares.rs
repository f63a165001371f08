//! A save that is under way is slowed for as long as another user wants the store.

use stepwise_protocol::client::Request;
use stepwise_protocol::control::Chore;

use super::sharing::{adding_to, client_of};
use super::world::{World, seconds};

/// The folders of the shares that tasks are told in the next second.
fn shares_told(world: &mut World) -> Vec<String> {
    world.chores.clear();
    world.pass(seconds(1));
    let folder =
        |chore: &Chore| if let Chore::ShareStore(share) = chore { Some(share.folder.clone()) } else { None };
    world.chores.iter().filter_map(|order| folder(&order.chore)).collect()
}

#[test]
fn a_save_that_has_begun_is_told_its_share_while_another_user_saves() {
    let mut world = World::new();
    let [mut first, mut second] = ["first", "second"].map(|name| {
        let mut client = client_of(&mut world, name, Some(name), adding_to("v"));
        world.run(&mut client, "a").unwrap();
        client
    });
    world.saves = Some(Vec::new());
    world.send(&mut first, Request::Save);
    assert!(shares_told(&mut world).is_empty());

    let firsts_chores = world.saves.replace(Vec::new()).unwrap();
    let save = world.send(&mut second, Request::Save);
    assert!(shares_told(&mut world).iter().any(|folder| folder.starts_with("first-")));

    assert!(!firsts_chores.is_empty());
    world.release_saves();
    world.wait(&second, save).unwrap();
    world.pass(seconds(1));
    assert!(shares_told(&mut world).is_empty());
}
