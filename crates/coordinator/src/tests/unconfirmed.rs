//! Which calls need the store, and what those are told that have made something by the time that they fail.

use stepwise_program::{MachineId, Placer};
use stepwise_protocol::client::{Allowance, CompiledId, Error, Request, Subject};
use stepwise_protocol::limits::Limit;

use super::old_disks::busy;
use super::sharing::{adding_to, client_of, reading};
use super::world::{PARAMETER, World, seconds};

fn has_variable(world: &World, name: &str) -> bool {
    world.ledger.workspaces.values().any(|it| it.metadata.variable(name).is_some())
}

fn compile_of_v_and_x() -> Request {
    Request::Compile(CompiledId(1), Box::new(reading(&["v", "x"])), Placer::Cost)
}

#[test]
fn witnesses_stand_in_for_the_store_only_for_steps_and_the_end_of_a_run() {
    let compile = |name| Request::Compile(CompiledId(1), Box::new(adding_to(name)), Placer::Cost);
    for request in [compile("v"), Request::Pin, Request::Variables, Request::EndRun] {
        let (mut world, mut client) = busy();
        world.store_is_down = true;
        assert!(world.call(&mut client, request.clone()).is_ok(), "{request:?}");
    }
    for request in [compile("x"), Request::DropVariable("v".into()), Request::Share(vec!["ada".into()])] {
        let (mut world, mut client) = busy();
        world.store_is_down = true;
        assert!(
            matches!(world.call(&mut client, request.clone()), Err(Error::Unconfirmed(_))),
            "{request:?}"
        );
        assert_eq!(world.run(&mut client, "c"), Ok(3), "training goes on after {request:?}");
        world.store_is_down = false;
        world.pass(seconds(2));
        assert!(world.call(&mut client, request.clone()).is_ok(), "{request:?}");
    }
}

#[test]
fn a_compile_that_loses_its_plan_after_making_a_variable_is_unconfirmed() {
    let (mut world, mut client) = busy();
    world.plans = Some(Vec::new());
    let call = world.send(&mut client, compile_of_v_and_x());
    world.agents[PARAMETER].unreachable = vec![MachineId(1)];
    world.agents[PARAMETER + 1].unreachable = vec![MachineId(0)];
    world.pass(seconds(1));
    for answer in world.plans.replace(Vec::new()).unwrap() {
        world.input(answer);
    }
    assert!(has_variable(&world, "x") && world.reply(&client, call).is_none());
    world.disconnect(PARAMETER);
    world.disconnect(PARAMETER + 1);
    let outcome = world.wait(&client, call);
    assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
}

#[test]
fn a_plan_that_comes_after_its_compile_was_refused_makes_no_variable() {
    let (mut world, mut client) = busy();
    world.plans = Some(Vec::new());
    let call = world.send(&mut client, compile_of_v_and_x());
    world.disconnect(PARAMETER);
    let outcome = world.wait(&client, call);
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    world.join(PARAMETER);
    world.pass(seconds(1));
    world.release_plans();
    assert!(!has_variable(&world, "x"));
    world.call(&mut client, compile_of_v_and_x()).unwrap();
}

#[test]
fn an_opening_that_has_made_a_workspace_or_a_run_is_unconfirmed() {
    for (workspace, run) in [("new", "unnamed-1"), ("w", "new")] {
        let (mut world, _) = busy();
        world.store_is_full = true;
        let mut client = world.stranger(run, None);
        client.open.workspace = workspace.into();
        let outcome = world.open(&mut client);
        assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
    }
    let (mut world, _) = busy();
    world.store_is_down = true;
    let mut client = world.stranger("run", None);
    client.open.workspace = "new".into();
    assert!(matches!(world.open(&mut client), Err(Error::Unavailable(_))));
    assert_eq!(world.ledger.workspaces.len(), 1);
}

#[test]
fn an_opening_whose_run_is_beyond_its_owners_limit_makes_no_workspace() {
    let mut world = World::new();
    client_of(&mut world, "w", Some("ada"), adding_to("v"));
    let limits = Allowance { limits: [(Limit::RecordBytes, 1)].into(), ..Allowance::default() };
    let mut operator = world.connection_of(None);
    world.call(&mut operator, Request::Allow(Subject::User("ada".into()), limits)).unwrap();
    world.pass(seconds(1));
    for (run, is_made) in [("named", false), ("unnamed-1", true)] {
        let mut client = world.stranger(run, Some("ada"));
        client.open.workspace = "new".into();
        let outcome = world.open(&mut client);
        assert_eq!(matches!(outcome, Err(Error::Limit(_))), !is_made, "{outcome:?}");
        assert_eq!(world.ledger.workspace_named("new").is_some(), is_made);
    }
}
