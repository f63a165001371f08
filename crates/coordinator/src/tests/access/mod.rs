//! Who is let into a workspace, and what becomes of a user's calls when that ends.

mod allowances;
mod bars;
mod privacy;
mod unfinished_work;

use super::sharing::{adding_to, client_of, reading_v};
use super::world::{Client, Outcome, World, seconds};
use stepwise_ledger::Ledger;
use stepwise_program::Placer;
use stepwise_protocol::client::{Allowance, CompiledId, Error, Open, Reply, Request, Subject};
use stepwise_protocol::limits::Limit;
use stepwise_protocol::watch::Watch;

fn share(world: &mut World, owner: &mut Client, users: &[&str]) {
    world.call(owner, Request::Share(users.iter().map(|&user| user.into()).collect())).unwrap();
}

/// Opens a session on the workspace "w".
fn open_as(world: &mut World, user: Option<&str>, owner: Option<&str>) -> Result<Client, Error> {
    let mut client = world.stranger("run", user);
    client.open.owner = owner.map(Into::into);
    world.open(&mut client).map(|_| client)
}

fn is_denied(world: &mut World, user: &str) -> bool {
    [None, Some("ada")]
        .into_iter()
        .all(|owner| matches!(open_as(world, Some(user), owner), Err(Error::Denied(_))))
}

/// Makes a call on a connection that has no session.
fn call_as(world: &mut World, user: Option<&str>, request: Request) -> Outcome {
    let mut client = world.connection_of(user);
    world.call(&mut client, request)
}

/// Ada's workspace, and a session of Mallory's in it.
fn shared_workspace() -> (World, Client, Client) {
    let mut world = World::new();
    let mut ada = client_of(&mut world, "w", Some("ada"), adding_to("v"));
    world.run(&mut ada, "first").unwrap();
    share(&mut world, &mut ada, &["mallory"]);
    let mallory = client_of(&mut world, "w", Some("mallory"), reading_v());
    (world, ada, mallory)
}

#[test]
fn no_step_of_a_user_runs_or_is_answered_once_her_access_has_ended() {
    let (mut world, mut ada, mut mallory) = shared_workspace();
    world.take_launches();
    let calls = Vec::from_iter((0..40).map(|key| world.submit(&mut mallory, &key.to_string())));
    let running = world.take_launches();
    assert!(!running.is_empty() && running.len() < calls.len(), "some run, and some wait");

    share(&mut world, &mut ada, &[]);
    running.iter().for_each(|launch| world.stage(launch));
    world.pass(seconds(1));
    assert_eq!(world.take_launches().len(), 0);
    assert!(calls.iter().all(|&call| world.reply(&mallory, call).is_none()));
    assert!(world.closed.contains(&mallory.connection), "her calls end");
    assert!(matches!(world.open(&mut mallory), Err(Error::Denied(_))));
    world.launches = None;
    world.run(&mut ada, "second").unwrap();
    assert_eq!(world.history(&mut ada), ["first", "second"]);
}

#[test]
fn a_step_that_a_user_has_cancelled_does_not_go_on_running_once_her_access_has_ended() {
    let (mut world, mut ada, mut mallory) = shared_workspace();
    world.take_launches();
    world.submit(&mut ada, "slow");
    world.pass(seconds(2));
    let call = world.submit(&mut mallory, "endless");
    world.call(&mut mallory, Request::Cancel(call)).unwrap();
    let key = world.take_launches()[1].key;

    let mut owner = client_of(&mut world, "w", Some("ada"), reading_v());
    share(&mut world, &mut owner, &[]);
    assert!(world.has_aborted(key));
}

#[test]
fn an_idle_session_is_told_that_its_access_has_ended_and_goes_on_if_that_is_given_back() {
    let (mut world, mut ada, mut mallory) = shared_workspace();
    share(&mut world, &mut ada, &[]);
    assert!(matches!(world.run(&mut mallory, "a"), Err(Error::Denied(_))));
    assert_eq!(world.closed, []);

    share(&mut world, &mut ada, &["mallory"]);
    world.submit(&mut mallory, "a");
    assert_eq!(world.closed, [mallory.connection], "so her client opens its session again");
    world.open(&mut mallory).unwrap();
    world.send(&mut mallory, Request::Compile(CompiledId(0), Box::new(reading_v()), Placer::Cost));
    world.run(&mut mallory, "a").unwrap();
}

#[test]
fn a_trace_that_was_asked_for_before_access_ended_shows_no_later_step() {
    let (mut world, mut ada, _) = shared_workspace();
    let mut watcher = world.connection_of(Some("mallory"));
    let call = world.send(&mut watcher, Request::Watch(Watch::Trace("w".into(), 1), None));
    share(&mut world, &mut ada, &[]);
    world.run(&mut ada, "secret").unwrap();
    assert!(matches!(world.wait(&watcher, call), Err(Error::Unavailable(_))));
}

#[test]
fn an_operators_workspace_is_open_only_to_those_it_is_shared_with() {
    let mut world = World::new();
    let mut operator = world.client("operator");
    world.run(&mut operator, "a").unwrap();
    share(&mut world, &mut operator, &["ada"]);
    world.call(&mut operator, Request::Save).unwrap();
    for _ in 0..2 {
        assert!(is_denied(&mut world, "mallory"));
        let Ok(Reply::VitalsReport(report)) =
            call_as(&mut world, None, Request::Watch(Watch::VitalsReport, None))
        else {
            panic!()
        };
        let shown = ["ada", "mallory"].map(|user| report.workspaces[0].admits(Some(user)));
        assert_eq!(shown, [true, false]);
        let mut ada = open_as(&mut world, Some("ada"), None).unwrap();
        assert!(matches!(world.call(&mut ada, Request::DropWorkspace), Err(Error::Denied(_))));
        assert!(matches!(open_as(&mut world, Some("ada"), Some("ada")), Err(Error::Denied(_))));
        world.resume(Ledger::default());
    }
}

#[test]
fn an_operator_makes_a_workspace_for_the_user_who_is_named_or_has_reserved_it() {
    for is_reserved in [false, true] {
        let mut world = World::new();
        if is_reserved {
            let reservation = Allowance { owner: Some("ada".into()), ..Allowance::default() };
            call_as(&mut world, None, Request::Allow(Subject::Workspace("w".into()), reservation)).unwrap();
            assert!(matches!(open_as(&mut world, None, Some("bob")), Err(Error::Denied(_))));
        }
        open_as(&mut world, None, (!is_reserved).then_some("ada")).unwrap();
        assert!(is_denied(&mut world, "mallory"));
        let mut ada = open_as(&mut world, Some("ada"), Some("ada")).unwrap();
        world.call(&mut ada, Request::DropWorkspace).unwrap();
    }
}

#[test]
fn a_list_of_users_counts_against_its_owners_records() {
    let (mut world, mut ada, _) = shared_workspace();
    let limits = Allowance { limits: [(Limit::RecordBytes, 1 << 20)].into(), ..Allowance::default() };
    call_as(&mut world, None, Request::Allow(Subject::User("ada".into()), limits)).unwrap();
    let mut other = client_of(&mut world, "other", Some("ada"), adding_to("v"));
    let many = || Request::Share((0..1500).map(|number| format!("{number:064}")).collect());
    world.call(&mut ada, many()).unwrap();
    world.pass(seconds(1));
    assert!(matches!(world.call(&mut other, many()), Err(Error::Limit(_))));
    world.call(&mut ada, many()).expect("a list that does not grow is always accepted");
    assert!(matches!(world.call(&mut ada, Request::Share(vec!["x".repeat(65)])), Err(Error::Invalid(_))));
}

#[test]
fn a_connections_workspace_is_the_one_that_it_opened_and_not_one_that_it_was_refused() {
    let mut world = World::new();
    let mut client = world.connection_of(Some("mallory"));
    let decoy = Open { workspace: "decoy".into(), run: String::new(), ..client.open.clone() };
    assert!(matches!(world.call(&mut client, Request::Open(decoy)), Err(Error::Invalid(_))));
    assert_eq!(world.coordinator.workspace_of(client.connection), None);
    let open = Request::Open(client.open.clone());
    world.call(&mut client, open).unwrap();
    assert_eq!(world.coordinator.workspace_of(client.connection), Some("w"));
}
