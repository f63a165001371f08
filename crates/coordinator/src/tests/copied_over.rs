//! A store that has gone back within one life is left untouched, until a backup is put back or the real store returns.

use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request};
use stepwise_tensor::Tensor;

use super::backups::open_other;
use super::old_disks::busy;
use super::repairs::{recovered_history, save_steps, writes_manifest};
use super::world::backups::Store;
use super::world::{Client, PARAMETER, World, adding, seconds};

/// Each of these is all that a backup lacks.
const CHANGES: [fn(&mut World, &mut Client); 4] = [
    |world, client| _ = world.call(client, Request::Save).unwrap(),
    |world, client| _ = world.call(client, Request::Revoke("eve".into())).unwrap(),
    |world, _| {
        let mut other = open_other(world);
        world.call(&mut other, Request::DropWorkspace).unwrap();
    },
    |world, _| world.elect(),
];

const NEXT_FAULTS: [fn(&mut World); 3] = [|_| {}, World::elect, |world| world.resume(world.ledger.clone())];

/// A world with "a" saved and "b" run, whose store has been copied over with a backup that lacks a change. Also gives the real store.
fn copied_over(change: fn(&mut World, &mut Client)) -> (World, Client, Store) {
    let (mut world, mut client) = busy();
    open_other(&mut world);
    world.pass(seconds(11));
    let backup = world.store.clone();
    change(&mut world, &mut client);
    world.pass(seconds(2));
    let real = std::mem::replace(&mut world.store, backup);
    (world, client, real)
}

fn assert_names_the_command(error: &Error) {
    assert!(error.to_string().contains("stepwise store put-back"), "{error}");
}

#[test]
fn nothing_is_written_or_deleted_and_each_error_names_the_command() {
    for (change, fault) in CHANGES.into_iter().flat_map(|it| NEXT_FAULTS.map(|fault| (it, fault))) {
        let (mut world, mut client, _) = copied_over(change);
        let backup = world.store.clone();
        fault(&mut world);
        world.pass(seconds(6));
        match world.open(&mut client) {
            Err(error) => assert_names_the_command(&error),
            Ok(_) => {
                let Ok(Reply::Checkpoints(kept)) = world.call(&mut client, Request::Checkpoints) else {
                    panic!()
                };
                let large =
                    adding("large", Tensor::from_slice(&[100_000], &vec![7i64; 100_000]).unwrap(), 100_000);
                let compile = Request::Compile(CompiledId(1), Box::new(large), Placer::Cost);
                for request in
                    [Request::Save, Request::SaveFull, Request::Restore(kept[0].id.clone()), compile]
                {
                    assert_names_the_command(&world.call(&mut client, request).unwrap_err());
                }
            }
        }
        world.pass(seconds(100));
        assert!(world.store == backup, "{:?}", world.store.keys());

        world.put_back(backup);
        world.pass(seconds(10));
        world.reconnect(&mut client);
        save_steps(&mut world, &mut client, &["c"]);
        assert_eq!(recovered_history(&mut world), ["a", "b", "c"]);
    }
}

#[test]
fn the_cluster_goes_on_by_itself_if_the_real_store_returns() {
    for change in CHANGES {
        let (mut world, mut client, real) = copied_over(change);
        world.pass(seconds(20));
        assert!(world.ledger.lives.regression().is_some());
        world.store = real;
        world.pass(seconds(3));
        world.reconnect(&mut client);
        save_steps(&mut world, &mut client, &["c"]);
        assert_eq!(recovered_history(&mut world), ["a", "b", "c"]);
    }
}

#[test]
fn training_goes_on_meanwhile_and_no_shard_is_given_up() {
    let (mut world, mut client, _) = copied_over(CHANGES[1]);
    world.pass(seconds(6));
    world.reconnect(&mut client);
    world.run(&mut client, "c").unwrap();
    world.disconnect(PARAMETER);
    world.pass(seconds(100));
    world.join(PARAMETER);
    world.put_back(world.store.clone());
    world.pass(seconds(10));
    world.reconnect(&mut client);
    save_steps(&mut world, &mut client, &["d"]);
    assert_eq!(recovered_history(&mut world), ["a", "b", "c", "d"]);
}

#[test]
fn a_machine_with_the_only_copy_of_what_was_erased_is_awaited_though_another_has_room() {
    let (mut world, mut client, _) = copied_over(CHANGES[0]);
    world.pass(seconds(6));
    let home =
        super::long_turns::state(&mut world).metadata.variable("v").unwrap().1.homes[0].machine.index();
    world.disconnect(home);
    world.pass(10 * world.settings.shard_grace);
    assert_eq!(super::long_turns::state(&mut world).metadata.generation().0, 0, "the shard was given up");
    world.join(home);
    world.put_back(world.store.clone());
    world.pass(seconds(10));
    world.reconnect(&mut client);
    save_steps(&mut world, &mut client, &["c"]);
    assert_eq!(recovered_history(&mut world), ["a", "b", "c"]);
}

#[test]
fn a_shard_that_cannot_be_loaded_from_there_names_the_command_too() {
    let (mut world, mut client, _) = copied_over(CHANGES[0]);
    world.pass(seconds(6));
    world.reconnect(&mut client);
    world.restart_task(PARAMETER);
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, Request::Pin) else { panic!() };
    let read = Request::Read(snapshot, "v".into(), stepwise_protocol::Rows::Range(0..1));
    assert_names_the_command(&world.call(&mut client, read).unwrap_err());
}

#[test]
fn no_manifest_is_written_there_before_the_next_audit() {
    let (mut world, mut client, _) = copied_over(CHANGES[0]);
    let backup = world.store.clone();
    world.listings = Some(Vec::new());
    world.send(&mut client, Request::Share(Vec::new()));
    assert!(world.ledger.lives.regression().is_some() && world.store == backup);
}

#[test]
fn a_manifest_that_was_on_its_way_hides_nothing_from_later_leaders() {
    let (mut world, mut client) = busy();
    let backup = world.store.clone();
    save_steps(&mut world, &mut client, &["c"]);
    world.holds_call = writes_manifest;
    world.send(&mut client, Request::Share(Vec::new()));
    world.store = backup.clone();
    world.holds_call = |_| false;
    world.release_calls();
    let touched = world.store.clone();
    assert_eq!(touched.len(), backup.len() + 1);
    for fault in NEXT_FAULTS {
        fault(&mut world);
        world.pass(seconds(20));
        assert!(world.ledger.lives.regression().is_some() && world.store == touched);
    }
    world.restart_task(PARAMETER);
    world.put_back(touched);
    world.pass(seconds(10));
    assert_eq!(recovered_history(&mut world), ["a"]);
}

#[test]
fn a_life_that_the_cluster_has_left_is_not_followed_again() {
    let (mut world, _) = busy();
    let lives = [(); 2].map(|()| {
        world.put_back(world.store.clone());
        world.pass(seconds(10));
        world.store.clone()
    });
    world.store = lives[0].clone();
    world.pass(seconds(30));
    assert!(world.store == lives[0]);
}
