//! Named saves, when they are held up or sent again, and the room that kept checkpoints take.

use stepwise_protocol::client::{CallId, Checkpoint, Error, Reply, Request};
use stepwise_protocol::keeps::Keep;

use super::world::{Client, World, seconds};

fn kept_as(keep: Keep, full: bool) -> Request {
    Request::SaveKept { keep, full }
}

fn named(name: &str) -> Request {
    kept_as(Keep::Name(name.into()), false)
}

fn saved(world: &mut World, client: &Client, call: CallId) -> Checkpoint {
    match world.wait(client, call) {
        Ok(Reply::Saved(checkpoint)) => checkpoint,
        other => panic!("{other:?}"),
    }
}

fn listed(world: &mut World, client: &mut Client) -> Vec<Checkpoint> {
    let Ok(Reply::Checkpoints(listed)) = world.call(client, Request::Checkpoints) else { panic!() };
    listed
}

#[test]
fn a_named_save_that_has_waited_long_keeps_its_step() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.saves = Some(Vec::new());
    let calls = [("a", Request::Save), ("b", Request::Save), ("c", named("c")), ("d", Request::Save)].map(
        |(key, save)| {
            world.run(&mut client, key).unwrap();
            world.send(&mut client, save)
        },
    );
    world.pass(seconds(11));
    world.release_saves();
    assert_eq!(calls.map(|call| saved(&mut world, &client, call).step.0), [1, 3, 3, 4]);
}

#[test]
fn one_that_must_begin_again_after_later_steps_fails_and_names_nothing() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.run(&mut client, "b").unwrap();
    world.saves = Some(Vec::new());
    let call = world.send(&mut client, named("b"));
    world.run(&mut client, "c").unwrap();
    world.store.retain(|path, _| !path.contains("/parts/"));
    world.release_saves();
    let outcome = world.wait(&client, call);
    assert!(matches!(&outcome, Err(Error::Checkpoint(why)) if why.contains("later steps")), "{outcome:?}");
    assert!(listed(&mut world, &mut client).iter().all(|it| it.names.is_empty()));
}

#[test]
fn one_that_is_sent_again_after_later_steps_finds_its_own_checkpoint_or_fails() {
    for is_recorded in [true, false] {
        let mut world = World::new();
        let mut client = world.client("run");
        world.run(&mut client, "a").unwrap();
        world.saves = (!is_recorded).then(Vec::new);
        let call = world.send(&mut client, named("a"));
        world.run(&mut client, "b").unwrap();
        world.pass(seconds(1));
        world.reply(&client, call);
        world.elect();
        world.reconnect(&mut client);
        world.send_as(&client, call, named("a"));
        match world.wait(&client, call) {
            Ok(Reply::Saved(checkpoint)) if is_recorded => assert_eq!(checkpoint.step.0, 1),
            Err(Error::Checkpoint(why)) if !is_recorded => assert!(why.contains("later steps")),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn one_that_is_sent_again_after_a_repair_finds_the_repaired_checkpoint() {
    let mut world = World::new();
    let (mut client, mut other) = (world.client("run"), world.client("other"));
    world.run(&mut client, "a").unwrap();
    let call = world.send(&mut client, named("a"));
    let damaged = saved(&mut world, &client, call);
    world.store.retain(|path, _| !path.contains("/parts/"));
    world.call(&mut other, Request::Save).unwrap();
    world.run(&mut other, "b").unwrap();
    world.elect();
    world.reconnect(&mut client);
    world.send_as(&client, call, named("a"));
    let repaired = saved(&mut world, &client, call);
    assert!(repaired.step == damaged.step && repaired.id != damaged.id, "{repaired:?}");
}

#[test]
fn neither_names_nor_the_ends_of_loops_leave_saves_without_room_in_the_manifest() {
    let mut world = World::new();
    world.settings.manifest_bytes = 16 << 10;
    world.settings.loops_kept = 100;
    world.elect();
    let (mut client, mut refusals) = (world.client("run"), 0);
    for night in 0..40 {
        world.run(&mut client, &format!("named-{night}")).unwrap();
        match world.call(&mut client, kept_as(Keep::Name(night.to_string()), true)) {
            Err(Error::Checkpoint(why)) if why.contains("release one") => refusals += 1,
            outcome => drop(outcome.unwrap()),
        }
        world.run(&mut client, &format!("loop-{night}")).unwrap();
        world.call(&mut client, kept_as(Keep::LoopEnd, true)).unwrap();
    }
    let listed = listed(&mut world, &mut client);
    assert!(refusals > 0 && listed.iter().filter(|it| !it.names.is_empty()).count() == 40 - refusals);
    assert!((5..40).contains(&listed.iter().filter(|it| it.ends_loop).count()));
}
