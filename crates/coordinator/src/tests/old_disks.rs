//! All the masters start again, and cannot know whether their disks are old.

use std::collections::BTreeMap;

use stepwise_ledger::Ledger;
use stepwise_ledger::manifest::FENCES;
use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Open, Reply, Request};
use stepwise_protocol::control::Report;
use stepwise_protocol::{StepKey, StepNumber, Ticket, WorkspaceId};
use stepwise_tensor::Tensor;

use super::world::{Client, PARAMETER, World, adding, number, seconds};
use crate::{Input, TICK};

/// A world where "a" is saved as step 1, and so at rest.
pub fn resting() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    (world, client)
}

/// The same after "b", with no manifest still to come.
pub fn busy() -> (World, Client) {
    let (mut world, mut client) = resting();
    world.run(&mut client, "b").unwrap();
    world.pass(seconds(2));
    (world, client)
}

/// A new session of the run, which remembers nothing, is told of a loss and never gets a number that was `seen`.
pub fn expect_loss(world: &mut World, seen: u64) {
    let mut client = world.client("run");
    let outcome = world.run(&mut client, "probe");
    let Err(Error::StepsLost(losses)) = outcome else { panic!("step {seen} went in silence: {outcome:?}") };
    world.acknowledge(&mut client, losses.last().unwrap().generation);
    assert!(world.run(&mut client, "probe").unwrap() > seen);
}

#[test]
fn a_rest_does_not_end_behind_the_stores_back() {
    let (mut world, mut client) = resting();
    let old = world.ledger.clone();
    world.store_is_down = true;
    let outcome = world.run(&mut client, "b");
    assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("store")), "{outcome:?}");

    (world.store_is_down, client.streak) = (false, 1);
    let seen = world.run(&mut client, "b").unwrap();
    (0..3).for_each(|machine| world.reboot(machine));
    world.resume(old);
    expect_loss(&mut world, seen);
}

/// The log and the store are here just as in the test above. That is why the step there has to wait for the store.
#[test]
fn a_stop_of_everything_just_after_a_save_is_no_loss() {
    let (mut world, _) = resting();
    (0..3).for_each(|machine| world.reboot(machine));
    world.resume(world.ledger.clone());
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, "b"), Ok(2));
}

#[test]
fn unsaved_training_needs_no_store_however_long_it_pauses() {
    let (mut world, mut client) = busy();
    world.pass(seconds(60));
    let old = world.ledger.clone();
    world.store_is_down = true;
    let seen = world.run(&mut client, "c").unwrap();
    (0..3).for_each(|machine| world.reboot(machine));
    world.store_is_down = false;
    world.resume(old);
    expect_loss(&mut world, seen);
}

#[test]
fn machines_show_up_disks_that_lack_only_the_last_step() {
    for rebooted in [None, Some(0), Some(1), Some(2)] {
        let (mut world, mut client) = busy();
        let old = world.ledger.clone();
        let seen = world.run(&mut client, "c").unwrap();
        rebooted.inspect(|&machine| world.reboot(machine));
        world.resume(old);
        expect_loss(&mut world, seen);
    }
}

#[test]
fn a_machine_that_missed_a_step_does_not_speak_for_the_log() {
    let (mut world, mut client) = busy();
    let old = world.ledger.clone();
    world.take_launches();
    let call = world.submit(&mut client, "c");
    (world.agents[PARAMETER].is_deaf, world.store_is_down) = (true, true);
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    world.pass(seconds(2));
    assert_eq!(world.reply(&client, call), None);

    (world.store_is_down, world.launches) = (false, None);
    let seen = number(world.wait(&client, call)).unwrap();
    world.agents[PARAMETER].is_deaf = false;
    (1..3).for_each(|machine| world.reboot(machine));
    world.resume(old);
    expect_loss(&mut world, seen);
}

#[test]
fn a_witness_that_has_spoken_for_the_log_need_not_outlive_the_check_of_the_store() {
    let (mut world, _) = busy();
    world.store_is_down = true;
    world.resume(world.ledger.clone());
    for machine in 0..3 {
        world.disconnect(machine);
        world.reboot(machine);
        world.join(machine);
    }
    world.store_is_down = false;
    world.pass(seconds(5));
    let mut client = world.client("run");
    let Err(Error::StepsLost(losses)) = world.run(&mut client, "c") else { panic!("the shards were lost") };
    assert_eq!((losses[0].exact, &losses[0].steps[..]), (true, &[(StepNumber(2), "b".into())][..]));
}

#[test]
fn good_disks_lose_nothing_though_steps_were_running() {
    let (mut world, mut client) = busy();
    world.stalled = Some(Vec::new());
    world.submit(&mut client, "c");
    world.resume(world.ledger.clone());
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, "c"), Ok(3));
    assert_eq!(world.call(&mut client, Request::Losses), Ok(Reply::Losses(Vec::new())));
}

#[test]
fn a_dropped_variable_does_not_come_back_in_silence() {
    for (mut world, mut client) in [resting(), busy()] {
        let old = world.ledger.clone();
        world.call(&mut client, Request::DropVariable("v".into())).unwrap();
        world.resume(old);
        expect_loss(&mut world, client.open.seen.0);
    }
}

#[test]
fn an_epoch_that_the_disks_lack_is_not_begun_a_second_time() {
    let (mut world, client) = busy();
    let workspace = WorkspaceId(0);
    let lost =
        StepKey { workspace, epoch: world.ledger.workspaces[&workspace].epoch.next(), ticket: Ticket(0) };
    world.resume(world.ledger.clone());
    world.report(PARAMETER, Report::Progress(vec![lost], Vec::new()));
    expect_loss(&mut world, client.open.seen.0);
}

pub fn restore_of_first_checkpoint(world: &mut World, client: &mut Client) -> Request {
    let Ok(Reply::Checkpoints(kept)) = world.call(client, Request::Checkpoints) else { panic!() };
    Request::Restore(kept[0].id.clone())
}

/// Whether the session gets any answer in the next few seconds.
fn is_answered(world: &mut World, client: &mut Client, request: Request) -> bool {
    let call = world.send(client, request);
    world.pass(seconds(5));
    world.reply(client, call).is_some()
}

#[test]
fn nothing_is_told_that_a_resting_log_could_forget() {
    let step = Box::new(adding("new", Tensor::scalar(0i64), 4));
    let (mut world, mut client) = resting();
    for request in [
        restore_of_first_checkpoint(&mut world, &mut client),
        Request::Compile(CompiledId(1), step, Placer::Cost),
        Request::Reshard(vec![("v".into(), 1)]),
        Request::Share(vec!["outranked_step".into()]),
        Request::EndRun,
    ] {
        let (mut world, mut client) = resting();
        let mut onlooker = world.client("onlooker");
        world.store_is_full = true;
        world.send(&mut client, request.clone());
        assert!(!is_answered(&mut world, &mut onlooker, Request::Variables), "{request:?}");
        let mut late = world.stranger("late", None);
        assert!(matches!(world.open(&mut late), Err(Error::Unavailable(why)) if why.contains("it is full")));
        world.store_is_full = false;
        assert!(is_answered(&mut world, &mut onlooker, Request::Variables), "{request:?}");
    }
}

#[test]
fn a_restore_is_not_heard_of_while_recovery_would_undo_it() {
    let (mut world, mut client) = busy();
    let restore = restore_of_first_checkpoint(&mut world, &mut client);
    let mut onlooker = world.client("onlooker");
    world.store_is_full = true;
    world.send(&mut client, restore);
    assert!(!is_answered(&mut world, &mut onlooker, Request::Losses));
    world.elect();
    assert!(matches!(world.open(&mut onlooker), Err(Error::Unavailable(why)) if why.contains("it is full")));
}

#[test]
fn a_loss_is_not_heard_of_until_old_disks_would_leave_it_on_record() {
    let (mut world, mut client) = busy();
    let old = world.ledger.clone();
    world.store_is_full = true;
    world.restart_task(PARAMETER);
    let call = world.submit(&mut client, "c");
    world.pass(seconds(5));
    assert_eq!(world.reply(&client, call), None);
    world.store_is_full = false;
    let Err(Error::StepsLost(told)) = world.wait(&client, call) else { panic!("no loss was told") };
    world.resume(old);
    let mut client = world.client("run");
    let Err(Error::StepsLost(lost)) = world.run(&mut client, "c") else { panic!("no loss was told") };
    assert!(lost.len() == 2 && lost[0] == told[0] && lost[1].generation > told[0].generation, "{lost:?}");
}

#[test]
fn a_session_does_not_hold_a_generation_that_an_old_disk_could_give_to_a_loss() {
    let (mut world, client) = resting();
    world.store_is_full = true;
    world.restart_task(PARAMETER);
    assert_eq!(world.ledger.workspaces[&WorkspaceId(0)].metadata.generation().0, 1);
    assert_eq!(world.client("unnamed-reader").open.generation, client.open.generation);
    world.store_is_full = false;
    assert_eq!(world.client("reader").open.generation, client.open.generation);
}

#[test]
fn a_recovery_is_not_heard_of_until_the_store_has_it() {
    let (mut world, mut client) = busy();
    (world.store_is_full, world.ledger) = (true, Ledger::default());
    world.elect();
    assert!(matches!(world.open(&mut client), Err(Error::Unavailable(why)) if why.contains("it is full")));
    world.store_is_full = false;
    expect_loss(&mut world, client.open.seen.0);
}

#[test]
fn witnesses_do_not_stand_in_for_the_store_after_a_blind_rollback() {
    let (mut world, mut client) = busy();
    let mut onlooker = world.client("onlooker");
    world.store_is_full = true;
    // A session that is ahead of the log.
    let open = Open { seen: StepNumber(3), attempt: 2, ..client.open.clone() };
    client.connection.0 += 100;
    world.input(Input::ClientConnected(client.connection, None));
    world.send(&mut client, Request::Open(open));
    assert!(!is_answered(&mut world, &mut onlooker, Request::Losses));
}

#[test]
fn witnesses_remember_a_dropped_workspace_until_it_has_its_tombstone() {
    let (mut world, mut client) = busy();
    let is_remembered = |world: &World| world.agents.iter().any(|agent| !agent.change_counts.is_empty());
    world.store_is_full = true;
    assert!(matches!(world.call(&mut client, Request::DropWorkspace), Err(Error::Unconfirmed(_))));
    world.elect();
    world.pass(seconds(2));
    assert!(is_remembered(&world));
    world.store_is_full = false;
    world.pass(seconds(2));
    assert!(!is_remembered(&world));
}

/// Takes out of the store whatever has been put there since it held `before`. Fences stay, since a leader writes
/// nothing else until its own has landed.
pub fn still_on_their_way(world: &mut World, before: BTreeMap<String, Vec<u8>>) -> BTreeMap<String, Vec<u8>> {
    let mut late = std::mem::replace(&mut world.store, before);
    world.store.extend(late.extract_if(.., |path, _| path.starts_with(FENCES)));
    late.retain(|path, _| !world.store.contains_key(path));
    late
}

#[test]
fn a_late_manifest_of_forgotten_records_does_not_outrank_a_later_save() {
    let (mut world, mut client) = busy();
    let (old, before) = (world.ledger.clone(), world.store.clone());
    for _ in 0..10 {
        let mut newcomer = world.stranger(&format!("run-at-{:?}", world.now), None);
        world.open(&mut newcomer).unwrap();
        world.pass(seconds(2));
    }
    let late = still_on_their_way(&mut world, before);
    world.resume(old);
    world.reconnect(&mut client);
    world.call(&mut client, Request::Save).unwrap();
    world.store.extend(late);
    world.ledger = Ledger::default();
    world.elect();
    let mut client = world.client("run");
    assert_eq!(world.history(&mut client), ["a", "b"]);
}

#[test]
fn the_history_of_a_step_that_no_one_heard_of_does_not_pass_for_its_successors() {
    let (mut world, mut client) = busy();
    let (old, before, change_counts) =
        (world.ledger.clone(), world.store.clone(), world.agents[0].change_counts.clone());
    world.run(&mut client.clone(), "forgotten").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    let mut late = still_on_their_way(&mut world, before);
    late.retain(|path, _| path.contains("/history/"));
    world.store.extend(late);
    world.agents.iter_mut().for_each(|agent| agent.change_counts.clone_from(&change_counts));
    world.resume(old);
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "c"), Ok(3));
    world.send(&mut client, Request::Save);
    world.ledger = Ledger::default();
    world.elect();
    let mut client = world.client("run");
    assert!(!world.history(&mut client).contains(&"forgotten".into()));
}

#[test]
fn a_recovery_that_the_store_never_took_does_not_outrank_the_next() {
    let (mut world, _) = busy();
    (world.store_is_full, world.ledger) = (true, Ledger::default());
    world.elect();
    world.pass(seconds(60));
    let old = world.ledger.clone();
    (world.store_is_full, world.ledger) = (false, Ledger::default());
    world.elect();
    let mut client = world.client("newcomer");
    world.run(&mut client, "saved").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.resume(old);
    let mut client = world.client("run");
    assert_eq!(world.history(&mut client), ["a", "saved"]);
}

#[test]
fn a_run_that_has_only_been_opened_is_not_forgotten() {
    let (mut world, _) = resting();
    let old = world.ledger.clone();
    world.client("idle");
    world.resume(old);
    let mut client = world.client("newcomer");
    let restore = restore_of_first_checkpoint(&mut world, &mut client);
    world.call(&mut client, restore).unwrap();
    let mut idle = world.client("idle");
    assert!(matches!(world.call(&mut idle, Request::Pin), Err(Error::StepsLost(_))));
}

#[test]
fn a_late_manifest_of_one_recovery_does_not_outrank_the_next_ones_saves() {
    let (mut world, _) = busy();
    let before = world.store.clone();
    (world.store_is_full, world.ledger) = (true, Ledger::default());
    world.elect();
    world.pass(seconds(60));
    world.store_is_full = false;
    while world.ledger.workspaces[&WorkspaceId(0)].published.is_none() {
        world.pass(TICK);
    }
    let late = still_on_their_way(&mut world, before);
    world.ledger = Ledger::default();
    world.elect();
    let mut client = world.client("newcomer");
    world.run(&mut client, "saved").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.store.extend(late);
    world.ledger = Ledger::default();
    world.elect();
    let mut client = world.client("run");
    assert_eq!(world.history(&mut client), ["a", "saved"]);
}

#[test]
fn disks_from_before_a_revocation_show_that_user_nothing() {
    let (mut world, mut operator) = busy();
    let old = world.ledger.clone();
    world.call(&mut operator, Request::Revoke("mallory".into())).unwrap();
    world.store_is_down = true;
    world.resume(old);
    let mut mallory = world.stranger("spy", Some("mallory"));
    assert!(world.open(&mut mallory).is_err());
    assert!(matches!(world.call(&mut mallory, Request::Status), Err(Error::Unavailable(_))));
    world.store_is_down = false;
    world.pass(seconds(5));
    assert!(matches!(world.call(&mut mallory, Request::Status), Err(Error::Denied(_))));
}

#[test]
fn a_session_comes_back_to_disks_that_lack_only_its_last_opening() {
    let (mut world, _) = busy();
    // No manifest follows an unnamed run's acknowledgement, so the store cannot show that the disks are old.
    let mut client = world.client("unnamed-1");
    world.resume(world.ledger.clone());
    let mut operator = world.client("operator");
    let Ok(Reply::Checkpoints(kept)) = world.call(&mut operator, Request::Checkpoints) else { panic!() };
    let Ok(Reply::Losses(losses)) = world.call(&mut operator, Request::Restore(kept[0].id.clone())) else {
        panic!()
    };
    world.pass(seconds(2));
    let disks = world.ledger.clone();
    world.open(&mut client).unwrap();
    world.acknowledge(&mut client, losses[0].generation);
    world.resume(disks);
    world.open(&mut client).unwrap();
}

#[test]
fn a_session_whose_steps_went_with_old_disks_is_refused_however_many_starts_it_has_missed() {
    // Whether the disks know the session, whether it says which starts it has come through, and how many it misses.
    for (is_known, says, starts) in [(true, true, 2), (false, true, 2), (true, false, 2), (false, false, 1)] {
        let (mut world, known) = resting();
        let (disks, backup) = (world.ledger.clone(), world.store.clone());
        let mut client = if is_known { known } else { world.client("unnamed-1") };
        let seen = world.run(&mut client, "lost").unwrap();
        (0..3).for_each(|machine| world.reboot(machine));
        world.put_back(backup);
        world.resume(disks);
        world.pass(seconds(10));
        let mut other = world.client("other");
        assert_eq!(world.run(&mut other, "successor"), Ok(seen));
        (1..starts).for_each(|_| world.resume(world.ledger.clone()));
        client.open.identity.as_mut().unwrap().starts.take_if(|_| !says);
        assert!(matches!(world.open(&mut client), Err(Error::Invalid(_))), "{is_known} {says}");
        world.open(&mut other).unwrap();
    }
}
