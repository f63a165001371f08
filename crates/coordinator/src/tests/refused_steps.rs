//! A step that has made a dropped variable again, and is then refused, takes that along unless someone relies on it.

use stepwise_graph::NodeId;
use stepwise_ledger::Ledger;
use stepwise_program::Placer;
use stepwise_protocol::client::{CallId, CompiledId, Error, Reply, Request, Submit};
use stepwise_protocol::control::Report;
use stepwise_protocol::step::{Failure, Launch};

use super::reads::Behind;
use super::sharing::{adding_to, client_of, reading, reading_v};
use super::world::{Client, PARAMETER, World, number, seconds, step};

fn has_v(world: &World) -> bool {
    world.ledger.workspaces.values().any(|it| it.metadata.variable("v").is_some())
}

/// The variable of the client's step has been dropped, and launches are held.
fn dropped() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "first").unwrap();
    world.call(&mut client, Request::DropVariable("v".into())).unwrap();
    world.take_launches();
    (world, client)
}

fn launch(world: &mut World, client: &mut Client, key: &str) -> (CallId, Launch) {
    let call = world.submit(client, key);
    world.pass(seconds(1));
    assert!(has_v(world));
    (call, world.take_launches().pop().unwrap())
}

fn fail(world: &mut World, client: &Client, (call, launch): (CallId, Launch)) {
    world.report(PARAMETER, Report::Failed(launch.key, Failure::new(NodeId(0), "a bad id")));
    assert!(matches!(world.wait(client, call), Err(Error::StepFailed(_))));
}

#[test]
fn a_step_that_fails_leaves_no_variable_in_the_log_or_the_store_and_the_next_makes_it() {
    let (mut world, mut client) = dropped();
    let bad = launch(&mut world, &mut client, "bad");
    let listing = world.send(&mut client, Request::Variables);
    fail(&mut world, &client, bad);
    assert_eq!(world.wait(&client, listing), Ok(Reply::Variables(Vec::new())));

    let bad = launch(&mut world, &mut client, "bad");
    fail(&mut world, &client, bad);
    world.launches = None;
    assert_eq!(world.run(&mut client, "good"), Ok(2));
    assert!(has_v(&world));

    world.call(&mut client, Request::DropVariable("v".into())).unwrap();
    world.take_launches();
    let bad = launch(&mut world, &mut client, "bad");
    fail(&mut world, &client, bad);
    world.pass(seconds(2));
    world.resume(Ledger::default());
    world.pass(seconds(1));
    assert!(world.ledger.workspace_named("w").is_some() && !has_v(&world));
}

#[test]
fn nor_does_one_that_is_unavailable_or_is_cancelled_while_it_runs_or_is_planned() {
    let (mut world, mut client) = dropped();
    let (call, running) = launch(&mut world, &mut client, "away");
    let failure = Failure { is_transient: true, ..Failure::new(NodeId(0), "the bucket is away") };
    world.report(PARAMETER, Report::Failed(running.key, failure));
    assert!(matches!(world.wait(&client, call), Err(Error::Unavailable(_))) && !has_v(&world));
    client.streak += 1;

    let (call, _) = launch(&mut world, &mut client, "running");
    world.call(&mut client, Request::Cancel(call)).unwrap();
    assert!(world.wait(&client, call) == Err(Error::Cancelled) && !has_v(&world));

    world.plans = Some(Vec::new());
    let call = world.submit(&mut client, "planned");
    world.call(&mut client, Request::Cancel(call)).unwrap();
    assert_eq!(world.wait(&client, call), Err(Error::Cancelled));
    world.release_plans();
    assert!(!has_v(&world));
}

#[test]
fn the_variable_stays_for_as_long_as_another_step_waits_for_it() {
    for (behind, commits) in Behind::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new();
        let (mut client, mut other) = (world.client("run"), behind.client(&mut world));
        world.call(&mut client, Request::DropVariable("v".into())).unwrap();
        world.take_launches();
        let bad = launch(&mut world, &mut client, "bad");
        let (call, first) = behind.launch(&mut world, &mut other);
        let made = world.ledger.workspaces.values().next().unwrap().metadata.next_variable;
        fail(&mut world, &client, bad);
        world.pass(seconds(1));
        let again = world.take_launches().pop();
        assert_eq!(again.is_none(), behind == Behind::ReaderAhead);
        assert!(has_v(&world), "{behind:?}");
        assert_eq!(world.ledger.workspaces.values().next().unwrap().metadata.next_variable, made);
        let last = again.unwrap_or(first);
        if commits {
            world.stage(&last);
            assert_eq!(number(world.wait(&other, call)), Ok(1 + behind.own_steps()));
        } else {
            fail(&mut world, &other, (call, last));
        }
        assert_eq!(has_v(&world), commits, "{behind:?}");
    }
}

#[test]
fn it_stays_once_another_session_has_compiled_listed_pinned_or_saved_it() {
    for request in [None, Some(Request::Variables), Some(Request::Pin), Some(Request::Save)] {
        let (mut world, mut client) = dropped();
        let mut other = client_of(&mut world, "w", None, adding_to("other"));
        let bad = launch(&mut world, &mut client, "bad");
        match request.clone() {
            Some(request) => drop(world.call(&mut other, request).unwrap()),
            None => drop(client_of(&mut world, "w", None, reading(&["other", "v"]))),
        }
        fail(&mut world, &client, bad);
        world.pass(seconds(2));
        assert!(has_v(&world), "{request:?}");
    }
}

#[test]
fn a_variable_that_a_compile_has_made_outlasts_a_step_that_fails() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    let bad = launch(&mut world, &mut client, "bad");
    fail(&mut world, &client, bad);
    assert!(has_v(&world));
}

#[test]
fn a_step_that_fails_under_the_next_leader_leaves_no_variable() {
    let (mut world, mut client) = dropped();
    let (call, _) = launch(&mut world, &mut client, "bad");
    world.elect();
    world.open(&mut client).unwrap();
    world.send_as(
        &client,
        CallId(2),
        Request::Recompile(CompiledId(0), Box::new(adding_to("v")), Placer::Cost),
    );
    let Request::Submit(submit) = step("bad", 1, 0) else { unreachable!() };
    world.send_as(&client, call, Request::Submit(Submit { resent: true, ..submit }));
    world.pass(seconds(1));
    let again = world.take_launches().pop().unwrap();
    fail(&mut world, &client, (call, again));
    assert!(!has_v(&world));
}

#[test]
fn neither_the_next_leader_nor_old_disks_take_one_that_a_client_has_heard_of() {
    for has_old_disks in [false, true] {
        let (mut world, mut client) = dropped();
        launch(&mut world, &mut client, "pending");
        let disks = world.ledger.clone();
        client_of(&mut world, "w", None, reading_v());
        if has_old_disks {
            world.resume(disks)
        } else {
            world.elect()
        }
        world.pass(seconds(5));
        assert!(has_v(&world));
    }
}

#[test]
#[should_panic(expected = "known issue: refused_call_keeps_the_variables_that_it_made")]
fn a_step_that_fails_after_another_session_has_listed_the_variables_leaves_none() {
    let (mut world, mut client) = dropped();
    let mut other = client_of(&mut world, "w", None, adding_to("other"));
    let bad = launch(&mut world, &mut client, "bad");
    world.call(&mut other, Request::Variables).unwrap();
    fail(&mut world, &client, bad);
    assert!(!has_v(&world), "known issue: refused_call_keeps_the_variables_that_it_made");
}
