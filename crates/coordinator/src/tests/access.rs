//! Who is let into a workspace, and what becomes of a user's calls when that ends.

use std::panic::{AssertUnwindSafe, catch_unwind};

use stepwise_graph::ImportSource;
use stepwise_ledger::Ledger;
use stepwise_program::Placer;
use stepwise_protocol::client::{Allowance, CallId, CompiledId, Error, Move, Open, Reply, Request, Subject};
use stepwise_protocol::control::{Chore, ChoreError, Report};
use stepwise_protocol::limits::Limit;
use stepwise_protocol::upload::UploadId;
use stepwise_protocol::watch::{VitalsReport, Watch};

use super::first_values::starting_from;
use super::sharing::{adding_to, client_of, reading_v};
use super::world::{Client, Outcome, World, seconds, step};
use crate::{Input, Payer, StoreCallId};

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

/// Revokes Mallory, and then damages the file that says so. Gives its path, and what it held.
fn damage_allowances(world: &mut World) -> (String, Vec<u8>) {
    call_as(world, None, Request::Revoke("mallory".into())).unwrap();
    let (path, bytes) = world.store.iter_mut().rfind(|(path, _)| path.contains("allowances")).unwrap();
    let sound = bytes.clone();
    *bytes.last_mut().unwrap() ^= 1;
    (path.clone(), sound)
}

/// No agent is left to remember a revocation either.
fn lose_log_and_agents(world: &mut World) {
    (0..world.agents.len()).for_each(|machine| world.reboot(machine));
    world.resume(Ledger::default());
    world.pass(seconds(1));
}

#[test]
fn damaged_allowances_are_written_again_while_the_log_has_them() {
    for has_election in [false, true] {
        let (mut world, ..) = shared_workspace();
        damage_allowances(&mut world);
        if has_election {
            world.elect();
        }
        world.pass(seconds(6));
        lose_log_and_agents(&mut world);
        assert!(is_denied(&mut world, "mallory") && !is_denied(&mut world, "ada"));
    }
}

#[test]
fn allowances_that_only_a_damaged_file_has_keep_users_out_until_it_is_mended_or_deleted() {
    for is_mended in [false, true] {
        let (mut world, ..) = shared_workspace();
        let (path, sound) = damage_allowances(&mut world);
        lose_log_and_agents(&mut world);
        assert!(is_denied(&mut world, "mallory"));
        let Ok(Reply::VitalsReport(report)) =
            call_as(&mut world, None, Request::Watch(Watch::VitalsReport, None))
        else {
            panic!()
        };
        assert!(report.store_error.is_some_and(|why| why.contains(&path)));
        assert!(!report.workspaces[0].admits(Some("mallory")));
        open_as(&mut world, None, None).unwrap();

        // A new file would hide the damaged one, and with it every revocation but this.
        let revoked = call_as(&mut world, None, Request::Revoke("eve".into()));
        assert!(matches!(revoked, Err(Error::Unconfirmed(_))));
        world.elect();
        world.pass(seconds(30));
        assert!(is_denied(&mut world, "ada") && world.store.contains_key(&path));

        match is_mended {
            true => world.store.insert(path, sound),
            false => world.store.remove(&path),
        };
        world.pass(seconds(6));
        lose_log_and_agents(&mut world);
        assert!(!is_denied(&mut world, "ada"));
        assert_eq!(is_denied(&mut world, "mallory"), is_mended);
        assert!(matches!(call_as(&mut world, Some("eve"), Request::Status), Err(Error::Denied(_))));
    }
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

fn limit_records(world: &mut World, user: &str) -> Outcome {
    let limits = Allowance { limits: [(Limit::RecordBytes, 1 << 20)].into(), ..Allowance::default() };
    call_as(world, None, Request::Allow(Subject::User(user.into()), limits))
}

fn is_limited(world: &World, user: &str) -> bool {
    world.coordinator.limit(Some(user), Limit::RecordBytes) == 1 << 20
}

#[test]
fn a_backups_allowances_take_the_place_of_a_damaged_file() {
    for has_election in [false, true] {
        let (mut world, ..) = shared_workspace();
        call_as(&mut world, None, Request::Revoke("eve".into())).unwrap();
        limit_records(&mut world, "ada").unwrap();
        let backup = world.store.clone().into_iter().filter(|(path, _)| path.contains("allowances"));
        let (path, _) = damage_allowances(&mut world);
        lose_log_and_agents(&mut world);
        limit_records(&mut world, "bob").unwrap_err();

        world.store.remove(&path);
        world.store.extend(backup);
        if has_election {
            world.elect();
        }
        world.pass(seconds(12));
        lose_log_and_agents(&mut world);
        assert!(matches!(call_as(&mut world, Some("eve"), Request::Status), Err(Error::Denied(_))));
        assert!(is_limited(&world, "ada") && is_limited(&world, "bob") && !is_denied(&mut world, "ada"));
    }
}

#[test]
fn allowances_that_were_set_again_reach_the_store_though_the_leader_falls_as_the_damage_ends() {
    let (mut world, ..) = shared_workspace();
    let (path, _) = damage_allowances(&mut world);
    lose_log_and_agents(&mut world);
    limit_records(&mut world, "ada").unwrap_err();
    world.store.remove(&path);
    world.store_is_full = true;
    world.pass(seconds(6));
    world.store_is_full = false;
    world.elect();
    world.pass(seconds(6));
    lose_log_and_agents(&mut world);
    assert!(is_limited(&world, "ada"));
}

#[test]
fn allowances_that_cannot_be_read_back_are_written_again() {
    for is_bad_sector in [false, true] {
        let (mut world, ..) = shared_workspace();
        let (path, _) = damage_allowances(&mut world);
        *(if is_bad_sector { &mut world.failing } else { &mut world.unreadable }) = Some(path.leak());
        world.pass(seconds(20));
        lose_log_and_agents(&mut world);
        assert!(!is_denied(&mut world, "ada") && is_denied(&mut world, "mallory"));
        open_as(&mut world, Some("ada"), None).unwrap();
    }
}

#[test]
fn no_reshard_is_finished_for_a_user_whose_access_has_ended() {
    for case in 0..8 {
        let [is_loading, has_left, is_revoked] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut world, mut ada, mut mallory) = shared_workspace();
        *(if is_loading { &mut world.loads } else { &mut world.saves }) = Some(Vec::new());
        for shards in [4, 3] {
            world.send(&mut mallory, Request::Reshard(vec![("v".into(), shards)]));
        }
        world.pass(seconds(1));
        assert!(world.loads.iter().chain(&world.saves).any(|held| !held.is_empty()));
        if has_left {
            world.input(Input::Disconnected(mallory.connection));
        }
        match is_revoked {
            true => drop(call_as(&mut world, None, Request::Revoke("mallory".into())).unwrap()),
            false => share(&mut world, &mut ada, &[]),
        }
        world.release_saves();
        world.release_loads();
        world.pass(seconds(5));
        world.run(&mut ada, "second").expect("her step is compiled for two shards");
        world.call(&mut ada, Request::Save).unwrap();
        world.call(&mut ada, Request::Reshard(vec![("v".into(), 4)])).unwrap();
    }
}

/// Ends Mallory's access in one of four ways: by `share` or by a revocation, and before or after she has hung up.
fn put_out(world: &mut World, ada: &mut Client, mallory: &Client, case: u32) {
    if case & 1 > 0 {
        world.input(Input::Disconnected(mallory.connection));
    }
    match case & 2 > 0 {
        true => drop(call_as(world, None, Request::Revoke("mallory".into())).unwrap()),
        false => share(world, ada, &[]),
    }
}

fn count_checkpoints(world: &World) -> usize {
    world.ledger.workspaces.values().map(|state| state.metadata.checkpoints.len()).sum()
}

#[test]
fn no_save_is_finished_for_a_user_whose_access_has_ended() {
    for (case, first) in (0..4).flat_map(|case| [(case, Request::Save), (case, Request::SaveFull)]) {
        let (mut world, mut ada, mut mallory) = shared_workspace();
        world.saves = Some(Vec::new());
        world.send_together(&mut mallory, [first, Request::SaveFull]);
        world.run(&mut ada, "second").unwrap();
        let own = world.send(&mut ada, Request::Save);
        put_out(&mut world, &mut ada, &mallory, case);
        world.release_saves();
        assert!(matches!(world.wait(&ada, own), Ok(Reply::Saved(saved)) if saved.step.0 == 2));
        world.pass(seconds(5));
        assert_eq!(count_checkpoints(&world), 1);
    }
}

#[test]
fn a_removed_users_save_is_not_finished_by_the_next_leader() {
    let (mut world, mut ada, mut mallory) = shared_workspace();
    world.saves = Some(Vec::new());
    world.send(&mut mallory, Request::Save);
    world.elect();
    world.reconnect(&mut ada);
    share(&mut world, &mut ada, &[]);
    world.release_saves();
    world.pass(seconds(5));
    assert_eq!(count_checkpoints(&world), 0);
    world.call(&mut ada, Request::Save).unwrap();
}

#[test]
fn a_move_waits_for_a_machine_that_has_yet_to_find_a_new_leader_unless_its_user_is_removed() {
    for (is_removed, is_found) in [(false, true), (true, true), (false, false)] {
        let (mut world, mut ada, mut mallory) = shared_workspace();
        world.agents[2].connection = None;
        world.elect();
        [&mut ada, &mut mallory].into_iter().for_each(|client| world.reconnect(client));
        let request = Request::Move(Move { shards: vec![("v".into(), 0)], to: Some("task-2".into()) });
        let call = world.send(&mut mallory, request);
        assert_eq!(world.reply(&mallory, call), None);
        if is_removed {
            share(&mut world, &mut ada, &[]);
        }
        if is_found {
            world.join(2);
        }
        world.pass(seconds(10));
        let Ok(Reply::Variables(variables)) = world.call(&mut ada, Request::Variables) else { panic!() };
        assert_eq!(variables[0].homes[0] == "task-2", is_found && !is_removed);
        match world.reply(&mallory, call) {
            Some(Ok(_)) => assert!(is_found && !is_removed),
            Some(Err(Error::Unavailable(_))) => assert!(!is_found),
            _ => assert!(is_removed),
        }
    }
}

#[test]
fn no_move_is_finished_for_a_user_whose_access_has_ended_unless_another_wants_it() {
    for case in 0..8 {
        let (mut world, mut ada, mut mallory) = shared_workspace();
        let homes = |world: &World| {
            let entries = world.ledger.workspaces.values().flat_map(|state| state.metadata.catalog.values());
            Vec::from_iter(entries.flat_map(|entry| entry.homes.clone()))
        };
        let before = homes(&world);
        let request = Request::Move(Move { shards: vec![("v".into(), 0)], to: Some("task-2".into()) });
        // The new copy waits for this step before its last pass.
        let mut writer = client_of(&mut world, "w", Some("ada"), adding_to("v"));
        world.take_launches();
        world.submit(&mut writer, "second");
        world.send(&mut mallory, request.clone());
        let own = (case & 4 > 0).then(|| world.send(&mut ada, request));
        world.pass(seconds(3));
        assert!(
            world.chores.iter().any(|order| matches!(order.chore, Chore::Copy(_))) && homes(&world) == before
        );
        put_out(&mut world, &mut ada, &mallory, case);
        world.take_launches().iter().for_each(|launch| world.stage(launch));
        world.pass(seconds(10));
        assert_eq!(homes(&world) == before, own.is_none());
        own.inspect(|&call| assert_eq!(world.wait(&ada, call), Ok(Reply::Done)));
    }
}

#[test]
fn no_scrub_is_begun_for_a_user_whose_access_has_ended() {
    let (mut world, mut ada, mut mallory) = shared_workspace();
    world.call(&mut ada, Request::Save).unwrap();
    (0..world.agents.len()).for_each(|machine| world.agents[machine].stalled = Some(Vec::new()));
    world.send(&mut mallory, Request::Scrub);
    world.send(&mut mallory, Request::Scrub);
    world.send(&mut ada, Request::Share(Vec::new()));
    world.chores.clear();
    (0..world.agents.len()).for_each(|machine| world.wake(machine));
    world.pass(seconds(5));
    assert_eq!(world.chores, []);
}

#[test]
fn no_agent_takes_a_removed_users_upload_whichever_leader_granted_it() {
    for has_election in [false, true] {
        let (mut world, mut ada, mut mallory) = shared_workspace();
        world.call(&mut mallory, Request::Upload(UploadId(7), 1000)).unwrap();
        let is_taken =
            |world: &World| world.agents.iter().flat_map(|it| it.leases.values()).any(|it| !it.is_zero());
        assert!(is_taken(&world));
        if has_election {
            world.elect();
            world.reconnect(&mut ada);
        }
        share(&mut world, &mut ada, &[]);
        assert!(!is_taken(&world));
    }
}

#[test]
fn no_warm_start_is_finished_from_a_workspace_that_is_no_longer_shared() {
    for is_copied in [false, true] {
        let (mut world, mut ada, _) = shared_workspace();
        world.call(&mut ada, Request::Save).unwrap();
        let mut mallory = client_of(&mut world, "loot", Some("mallory"), adding_to("other"));
        let (workspace, variable, owner) = ("w".into(), "v".into(), Some("ada".into()));
        world.loads = Some(Vec::new());
        let from = ImportSource::Checkpoint { workspace, variable, checkpoint: None, owner };
        let call = world.send(&mut mallory, starting_from(from));
        world.pass(seconds(1));
        if is_copied {
            world.plans = Some(Vec::new());
            world.release_loads();
        }
        share(&mut world, &mut ada, &[]);
        world.release_plans();
        world.release_loads();
        assert!(matches!(world.wait(&mallory, call), Err(Error::Denied(_))));
        assert!(world.ledger.workspaces.values().all(|state| state.metadata.variable("new").is_none()));
    }
}

#[test]
fn no_variable_is_made_for_a_user_who_was_removed_while_it_was_planned() {
    let (mut world, mut ada, _) = shared_workspace();
    let mut mallory = open_as(&mut world, Some("mallory"), Some("ada")).unwrap();
    world.plans = Some(Vec::new());
    world.send(&mut mallory, Request::Compile(CompiledId(0), Box::new(adding_to("new")), Placer::Cost));
    assert!(world.plans.as_ref().is_some_and(|held| !held.is_empty()));
    share(&mut world, &mut ada, &[]);
    world.release_plans();
    world.pass(seconds(1));
    assert!(world.ledger.workspaces.values().all(|state| state.metadata.variable("new").is_none()));
}

fn vitals_for(world: &mut World, user: Option<&str>) -> VitalsReport {
    let Ok(Reply::VitalsReport(report)) = call_as(world, user, Request::Watch(Watch::VitalsReport, None))
    else {
        panic!()
    };
    report
}

#[test]
fn no_user_learns_the_steps_of_a_workspace_that_cannot_be_recovered() {
    let (mut world, mut ada, _) = shared_workspace();
    world.call(&mut ada, Request::Save).unwrap();
    let (path, bytes) = world.store.iter_mut().find(|(path, _)| path.contains("/history/")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    let steps = path.rsplit('.').next().unwrap().to_owned();
    lose_log_and_agents(&mut world);
    for user in [None, Some("eve")] {
        let [reason] = vitals_for(&mut world, user).unrecoverable.try_into().unwrap();
        let Err(Error::Checkpoint(refusal)) = open_as(&mut world, user, None) else { panic!() };
        assert_eq!([reason.contains(&steps), refusal.contains(&steps)], [user.is_none(); 2]);
        assert!(reason.contains("w-"));
    }
}

#[test]
fn a_user_is_told_that_a_workspace_is_of_a_newer_format_and_not_that_it_is_damaged() {
    let (mut world, mut ada, _) = shared_workspace();
    world.call(&mut ada, Request::Save).unwrap();
    let manifests = world.store.values_mut().filter(|bytes| bytes.starts_with(b"stepwise manifest "));
    manifests.for_each(|bytes| bytes["stepwise manifest ".len()] = b'9');
    lose_log_and_agents(&mut world);
    let Err(Error::Checkpoint(refusal)) = open_as(&mut world, Some("ada"), None) else { panic!() };
    assert!(refusal.contains("in version 9 of the format") && !refusal.contains("damaged"), "{refusal}");
}

#[test]
fn no_user_learns_the_steps_or_rows_of_a_workspace_from_a_failing_store() {
    let (mut world, mut ada, _) = shared_workspace();
    world.saves = Some(Vec::new());
    world.send(&mut ada, Request::Save);
    let (machine, order) = world.saves.as_mut().unwrap().remove(0);
    let why = "/store/workspaces/w/parts/1-5/0-123456: it is full";
    world.report(machine, Report::Chore(order.id, Err(ChoreError::Store(why.into()))));
    // The dashboard shows everyone what the operators are told.
    let shown = vitals_for(&mut world, None).store_error.unwrap();
    assert!(shown.ends_with("/store/workspaces/w/parts/*: it is full"), "{shown}");

    world
        .input(Input::Stored(StoreCallId(u64::MAX), Err("'workspaces/w/history/1-5.1-77' is locked".into())));
    assert_eq!(
        vitals_for(&mut world, Some("eve")).store_error.unwrap(),
        "'workspaces/w/history/*' is locked"
    );
}

fn strike(world: &mut World, subject: &Subject, occasion: u64) {
    world.elect();
    world.input(Input::Strike(subject.clone(), occasion));
}

fn is_barred(world: &mut World, user: &str) -> bool {
    match open_as(world, Some(user), Some("ada")) {
        Ok(_) => false,
        Err(Error::Unavailable(why)) if why.contains("'ada'") => true,
        Err(other) => panic!("{other:?}"),
    }
}

#[test]
fn a_user_who_has_stopped_two_leaders_is_barred_while_one_is_stuck_or_until_an_operator_acts() {
    let (mut world, ..) = shared_workspace();
    let ada = Subject::User("ada".into());
    strike(&mut world, &ada, 1);
    strike(&mut world, &ada, 1);
    world.input(Input::StillStuck([1].into()));
    world.pass(seconds(3601));
    assert!(!is_barred(&mut world, "ada"), "that was one occasion");
    strike(&mut world, &ada, 2);
    world.elect();
    world.input(Input::StillStuck([2].into()));
    world.pass(seconds(3601));
    assert!(is_barred(&mut world, "ada") && is_barred(&mut world, "mallory"));
    assert!(matches!(call_as(&mut world, Some("ada"), Request::Status), Err(Error::Unavailable(_))));
    client_of(&mut world, "own", Some("mallory"), adding_to("v"));

    call_as(&mut world, None, Request::Allow(ada.clone(), Allowance::default())).unwrap();
    strike(&mut world, &ada, 3);
    world.pass(seconds(3601));
    strike(&mut world, &ada, 4);
    assert!(!is_barred(&mut world, "ada"));
}

#[test]
fn a_bar_for_which_no_master_is_stuck_ends_by_itself_and_doubles_with_each_strike() {
    let (mut world, ..) = shared_workspace();
    let ada = Subject::User("ada".into());
    strike(&mut world, &ada, 0);
    for length in [10, 20, 40] {
        strike(&mut world, &ada, length);
        world.pass(seconds(length - 2));
        assert!(is_barred(&mut world, "ada"));
        world.pass(seconds(3));
        assert!(!is_barred(&mut world, "ada"));
    }
    world.pass(seconds(3601));
    strike(&mut world, &ada, 1);
    assert!(!is_barred(&mut world, "ada"), "the others are forgotten");
}

#[test]
fn the_work_of_a_request_that_had_to_wait_is_shown_as_its_workspaces_owners() {
    let (mut world, _, mut mallory) = shared_workspace();
    let payer = Payer::default();
    world.coordinator.show_payer_in(payer.clone());
    world.coordinator.handle(world.now, Input::Request(mallory.connection, CallId(100), Request::Pin));
    assert_eq!(payer.get(), Some(Subject::User("mallory".into())));
    world.call(&mut mallory, Request::Variables).unwrap();
    assert_eq!(payer.get(), None);

    // A step is launched after its arrival. This one's launch panics, as its variable has vanished.
    world
        .coordinator
        .cx
        .ledger
        .workspaces
        .values_mut()
        .for_each(|state| state.metadata.catalog = Default::default());
    world.coordinator.handle(world.now, Input::Request(mallory.connection, CallId(102), step("a", 1, 0)));
    assert!(catch_unwind(AssertUnwindSafe(|| world.coordinator.effects())).is_err());
    assert_eq!(payer.get(), Some(Subject::User("ada".into())));
}
