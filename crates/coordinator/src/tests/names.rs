//! Named saves, when they are held up or sent again, the naming of damaged checkpoints, and the room that kept checkpoints take.

use stepwise_protocol::client::{Allowance, CallId, Checkpoint, Error, Reply, Request, Subject};
use stepwise_protocol::keeps::Keep;
use stepwise_protocol::limits::Limit;

use super::sharing::{adding_to, client_of};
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
fn one_that_is_sent_again_after_later_steps_finds_its_own_checkpoint() {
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
        world.release_saves();
        let checkpoint = saved(&mut world, &client, call);
        assert_eq!((checkpoint.step.0, checkpoint.names), (1, vec!["a".into()]));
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

#[test]
fn a_users_workspaces_share_the_room_for_named_checkpoints() {
    /// Names checkpoints in a new workspace until that is refused. Gives the session, how many it named, and why no more.
    fn fill(world: &mut World, workspace: &str, user: &str) -> (Client, usize, String) {
        let mut client = client_of(world, workspace, Some(user), adding_to("v"));
        for count in 0.. {
            world.run(&mut client, &count.to_string()).unwrap();
            world.pass(seconds(1));
            match world.call(&mut client, kept_as(Keep::Name(count.to_string()), true)) {
                Err(Error::Checkpoint(why)) => return (client, count, why),
                outcome => drop(outcome.unwrap()),
            }
        }
        unreachable!()
    }
    let allow = |world: &mut World, bytes| {
        let limits = Allowance { limits: [(Limit::RecordBytes, bytes)].into(), ..Allowance::default() };
        let mut operator = world.client("operator");
        world.call(&mut operator, Request::Allow(Subject::EachUser, limits)).unwrap();
    };
    let mut world = World::new();
    world.settings.manifest_bytes = 64 << 10;
    world.elect();
    allow(&mut world, 48 << 10);
    let (mut first, alone, _) = fill(&mut world, "first", "ada");
    let (mut second, beside, why) = fill(&mut world, "second", "ada");
    assert!(beside < alone && why.contains("all of your workspaces"), "{alone} {beside} {why}");
    assert!(fill(&mut world, "other", "bob").1 > beside);

    world.elect();
    world.reconnect(&mut first);
    world.reconnect(&mut second);
    world.pass(seconds(1));
    assert!(world.call(&mut second, named("more")).is_err());
    world.call(&mut first, Request::DropWorkspace).unwrap();
    world.call(&mut second, named("more")).unwrap();
}

fn fill_parts(world: &mut World, contents: &[u8]) {
    let parts = world.store.iter_mut().filter(|(path, _)| path.contains("/parts/"));
    parts.for_each(|(_, file)| *file = contents.into());
}

/// A world in which a scrub has found both parts of a checkpoint damaged, and a request to name or restore that.
fn damaged(is_restore: bool) -> (World, Client, Request) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    let call = world.send(&mut client, Request::Save);
    let checkpoint = saved(&mut world, &client, call).id;
    fill_parts(&mut world, b"rot");
    assert!(
        matches!(world.call(&mut client, Request::Scrub), Ok(Reply::Scrubbed(parts)) if parts.len() == 2)
    );
    let request = match is_restore {
        true => Request::Restore(checkpoint),
        false => Request::NameCheckpoint { checkpoint, name: "night".into(), replace: false },
    };
    (world, client, request)
}

fn expect_damage(world: &mut World, client: &mut Client, request: &Request) {
    let outcome = world.call(client, request.clone());
    assert!(matches!(&outcome, Err(Error::Checkpoint(why)) if why.ends_with("is damaged")), "{outcome:?}");
}

#[test]
fn a_damaged_checkpoint_can_be_named_or_restored_as_soon_as_all_its_parts_are_put_back() {
    for is_restore in [false, true] {
        let (mut world, mut client, request) = damaged(is_restore);
        for path in Vec::from_iter(world.store.keys().filter(|path| path.contains("/parts/")).cloned()) {
            expect_damage(&mut world, &mut client, &request);
            world.store.insert(path, Vec::new());
        }
        world.call(&mut client, request).unwrap();
    }
}

#[test]
fn a_part_that_cannot_be_read_again_in_time_still_counts_as_damaged() {
    for is_restore in [false, true] {
        let (mut world, mut client, request) = damaged(is_restore);
        fill_parts(&mut world, b"");
        world.loses_verifications = true;
        expect_damage(&mut world, &mut client, &request);
        world.loses_verifications = false;
        world.call(&mut client, request).unwrap();
    }
}
