//! A drop waits for the work that is ahead of it, and for none that comes later.

use stepwise_ledger::Ledger;
use stepwise_program::Placer;
use stepwise_protocol::client::{CallId, CompiledId, Error, Reply, Request, Submit};

use super::sharing::{adding_to, client_of};
use super::world::{Client, World, number, seconds, step};

/// A save of "v" is being written, and is held.
fn saving() -> (World, Client, CallId) {
    let mut world = World::new();
    let mut saver = world.client("saver");
    world.run(&mut saver, "a").unwrap();
    world.saves = Some(Vec::new());
    let save = world.send(&mut saver, Request::Save);
    (world, saver, save)
}

#[test]
fn a_drop_waits_for_earlier_saves_and_later_ones_wait_for_it() {
    for later in [Request::Save, Request::Reshard(vec![("other".into(), 1)])] {
        let (mut world, saver, first) = saving();
        let mut rival = client_of(&mut world, "w", None, adding_to("other"));
        let mut dropper = world.client("dropper");
        world.run(&mut rival, "b").unwrap();
        let drop = world.send(&mut dropper, Request::DropVariable("v".into()));
        let second = world.send(&mut rival, later);
        world.pass(seconds(1));
        assert_eq!(world.reply(&dropper, drop), None);

        // Only the first save is let through.
        let held = world.saves.replace(Vec::new()).unwrap();
        held.into_iter().for_each(|(machine, order)| world.chore(machine, order));
        assert!(matches!(world.wait(&saver, first), Ok(Reply::Saved(_))));
        assert_eq!(world.wait(&dropper, drop), Ok(Reply::Done));
        world.release_saves();
        world.wait(&rival, second).unwrap();
    }
}

#[test]
fn a_drop_that_waits_for_its_own_step_holds_up_no_save() {
    let mut world = World::new();
    let (mut dropper, mut saver) = (world.client("dropper"), world.client("saver"));
    world.run(&mut saver, "a").unwrap();
    world.take_launches();
    world.submit(&mut dropper, "endless");
    world.send(&mut dropper, Request::DropVariable("v".into()));
    assert!(matches!(world.call(&mut saver, Request::Save), Ok(Reply::Saved(_))));
}

#[test]
fn a_drop_waits_for_no_save_that_lacks_its_variable() {
    let (mut world, saver, save) = saving();
    let mut dropper = client_of(&mut world, "w", None, adding_to("new"));
    assert_eq!(world.call(&mut dropper, Request::DropVariable("new".into())), Ok(Reply::Done));
    assert!(matches!(world.call(&mut dropper, Request::DropVariable("new".into())), Err(Error::Invalid(_))));
    world.release_saves();
    assert!(matches!(world.wait(&saver, save), Ok(Reply::Saved(_))));
}

#[test]
fn a_busy_session_does_not_keep_its_workspace_from_being_dropped() {
    let mut world = World::new();
    let (mut busy, mut owner) = (world.client("busy"), world.client("owner"));
    world.run(&mut busy, "a").unwrap();
    world.run(&mut owner, "b").unwrap();

    // The log is always one commit behind.
    world.stalled = Some(Vec::new());
    world.submit(&mut busy, "first");
    let drop = world.send(&mut owner, Request::DropWorkspace);
    for key in 0..10 {
        let earlier = world.stalled.replace(Vec::new()).unwrap();
        world.submit(&mut busy, &key.to_string());
        world.apply(earlier);
    }
    assert!(world.ledger.workspaces.is_empty());
    world.release_log();
    assert_eq!(world.wait(&owner, drop), Ok(Reply::Done));
}

#[test]
fn a_session_does_not_come_back_to_a_new_workspace_with_its_dropped_ones_name() {
    let mut world = World::new();
    let mut dropper = world.client("dropper");
    world.run(&mut dropper, "a").unwrap();
    world.call(&mut dropper, Request::DropWorkspace).unwrap();
    let mut newcomer = world.client("newcomer");
    world.run(&mut newcomer, "b").unwrap();
    world.elect();
    assert_eq!(world.open(&mut dropper), Err(Error::WorkspaceIsGone("w".into())));
}

#[test]
fn a_step_that_is_sent_again_creates_its_variable_only_if_it_has_to_run() {
    let mut world = World::new();
    let mut client = world.client("run");
    let last = world.submit(&mut client, "a");
    world.wait(&client, last).unwrap();
    let drop = world.send(&mut client, Request::DropVariable("v".into()));
    world.wait(&client, drop).unwrap();

    // The client has heard neither answer.
    world.open(&mut client).unwrap();
    let recompile = Request::Recompile(CompiledId(0), Box::new(adding_to("v")), Placer::Cost);
    world.send_as(&client, CallId(2), recompile);
    let Request::Submit(submit) = step("a", 1, 0) else { unreachable!() };
    world.send_as(&client, last, Request::Submit(Submit { resent: true, ..submit }));
    world.send_as(&client, drop, Request::DropVariable("v".into()));
    assert_eq!(number(world.wait(&client, last)), Ok(1));
    assert_eq!(world.wait(&client, drop), Ok(Reply::Done));
    world.pass(seconds(60));
    assert_eq!(world.call(&mut client, Request::Variables), Ok(Reply::Variables(Vec::new())));
    assert_eq!(world.run(&mut client, "b"), Ok(2));
}

#[test]
fn a_compile_that_is_sent_again_does_not_undo_its_sessions_later_drop() {
    let mut world = World::new();
    let mut client = world.client("run");
    let compile = || Request::Compile(CompiledId(1), Box::new(adding_to("x")), Placer::Cost);
    let [first, drop] = [compile(), Request::DropVariable("x".into())].map(|it| world.send(&mut client, it));
    assert_eq!(world.wait(&client, drop), Ok(Reply::Done));

    // The client has heard neither answer.
    world.elect();
    world.open(&mut client).unwrap();
    world.send_as(&client, first, compile());
    world.send_as(&client, drop, Request::DropVariable("x".into()));
    assert_eq!(world.wait(&client, drop), Ok(Reply::Done));
    assert!(world.ledger.workspaces.values().all(|it| it.metadata.variable("x").is_none()));
    assert!(matches!(world.wait(&client, first), Err(Error::Unavailable(_))));
    world.call(&mut client, compile()).unwrap();
}

#[test]
fn a_confirmed_variable_and_its_confirmed_drop_outlast_the_log_however_soon_that_is_lost() {
    let has_x =
        |world: &World| world.ledger.workspaces.values().any(|it| it.metadata.variable("x").is_some());
    for is_dropped in [false, true] {
        let mut world = World::new();
        let mut trainer = world.client("trainer");
        world.run(&mut trainer, "saved").unwrap();
        world.call(&mut trainer, Request::Save).unwrap();
        world.run(&mut trainer, "unsaved").unwrap();
        let mut maker = client_of(&mut world, "w", None, adding_to("x"));
        if is_dropped {
            world.pass(seconds(2));
            world.call(&mut maker, Request::Share(Vec::new())).unwrap();
            world.call(&mut maker, Request::DropVariable("x".into())).unwrap();
        }
        world.resume(Ledger::default());
        world.pass(seconds(1));
        assert_eq!(has_x(&world), !is_dropped);
    }
}

#[test]
fn only_a_step_that_names_a_new_variable_needs_the_store_to_be_compiled() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.store_is_down = true;
    let compile = |name| Request::Compile(CompiledId(1), Box::new(adding_to(name)), Placer::Greedy);
    assert!(matches!(world.call(&mut client, compile("x")), Err(Error::Unconfirmed(_))));
    world.call(&mut client, compile("v")).unwrap();
    world.run(&mut client, "b").unwrap();
}

#[test]
fn a_late_copy_of_a_sessions_first_open_does_not_make_its_dropped_workspace_again() {
    let mut world = World::new();
    let given_up = world.connection_of(None);
    let mut client = given_up.clone();
    world.reconnect(&mut client);
    world.call(&mut client, Request::DropWorkspace).unwrap();
    let call = stepwise_protocol::client::CallId(1);
    world.send_as(&given_up, call, Request::Open(given_up.open.clone()));
    assert!(matches!(world.wait(&given_up, call), Err(Error::Unavailable(_))));
    assert!(world.ledger.workspaces.is_empty());
    let mut later = world.client("run");
    assert_eq!(world.run(&mut later, "a"), Ok(1));
}
