//! Saves, the store, and recovery from it.

use std::collections::BTreeMap;

use stepwise_ledger::Ledger;
use stepwise_program::Placer;
use stepwise_protocol::client::{Checkpoint, CompiledId, Error, Loss, Reply, Request};
use stepwise_protocol::control::{Chore, ChoreError, Recipe, Report, Source};
use stepwise_protocol::{Epoch, StepKey, StepNumber, Ticket, WorkspaceId};
use stepwise_tensor::Tensor;

use super::long_turns::{adding_to_all, open_with, train_and_save};
use super::old_disks::still_on_their_way;
use super::repairs::{assert_one_manifest, is_manifest};
use super::world::{Client, PARAMETER, World, adding, seconds};
use crate::StoreCall;

fn save(world: &mut World, client: &mut Client) -> Checkpoint {
    match world.call(client, Request::Save) {
        Ok(Reply::Saved(checkpoint)) => checkpoint,
        other => panic!("{other:?}"),
    }
}

/// A world where "a" is saved as step 1 and "b" has committed since.
fn half_saved() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    save(&mut world, &mut client);
    world.run(&mut client, "b").unwrap();
    (world, client)
}

fn meet_loss(world: &mut World, client: &mut Client) -> Loss {
    let Err(Error::StepsLost(mut losses)) = world.run(client, "probe") else { panic!("no loss was told") };
    let loss = losses.pop().unwrap();
    world.acknowledge(client, loss.generation);
    loss
}

fn paths(world: &World, within: &str) -> Vec<String> {
    world.store.keys().filter(|path| path.contains(within)).cloned().collect()
}

#[test]
fn one_checkpoint_serves_all_the_saves_that_have_waited_long() {
    for (wait, expected) in [(1, [1, 2, 3, 4]), (3, [1, 4, 4, 4])] {
        let mut world = World::new();
        let mut client = world.client("run");
        world.saves = Some(Vec::new());
        let calls = ["a", "b", "c", "d"].map(|key| {
            world.run(&mut client, key).unwrap();
            world.send(&mut client, Request::Save)
        });
        world.pass(seconds(wait));
        world.release_saves();
        let steps = calls.map(|call| match world.wait(&client, call) {
            Ok(Reply::Saved(checkpoint)) => checkpoint.step.0,
            other => panic!("{other:?}"),
        });
        assert_eq!(steps, expected);
        let written = world.chores.iter().filter(|order| matches!(order.chore, Chore::Save(_))).count();
        assert_eq!(written, if wait < 2 { 8 } else { 4 });
    }
}

#[test]
fn shards_share_their_machines_budget_unless_all_are_on_one_host() {
    for has_many_hosts in [false, true] {
        let mut world = World::new();
        world.has_many_hosts = has_many_hosts;
        world.elect();
        let mut client = world.stranger("run", None);
        open_with(&mut world, &mut client, &adding_to_all(2, 4, 400));
        train_and_save(&mut world, &mut client, 1);
        let shares = Vec::from_iter(world.chores.iter().filter_map(|order| match &order.chore {
            Chore::Save(order) => Some(order.share_of_machine),
            _ => None,
        }));
        assert_eq!(shares, [if has_many_hosts { 0.25 } else { 1.0 }; 8]);
    }
}

#[test]
fn shards_are_told_how_many_turns_their_slot_must_serve() {
    for (slots, other_turns) in [(8, 0), (7, 1), (3, 2), (1, 7)] {
        let mut world = World::new();
        world.settings.chores_at_once = slots;
        world.elect();
        let mut client = world.stranger("run", None);
        open_with(&mut world, &mut client, &adding_to_all(2, 4, 400));
        train_and_save(&mut world, &mut client, 1);
        let told = Vec::from_iter(world.chores.iter().filter_map(|order| match &order.chore {
            Chore::Save(order) => Some(order.other_turns),
            _ => None,
        }));
        assert_eq!(told, [other_turns; 8]);
    }
}

#[test]
fn old_parts_go_once_all_their_rows_have_been_rewritten() {
    let mut world = World::new();
    world.settings.checkpoints_kept = 1;
    world.elect();
    let mut client = world.client("run");
    let sizes = ["a", "b", "c", "d", "e"].map(|key| {
        world.run(&mut client, key).unwrap();
        (save(&mut world, &mut client).bytes, paths(&world, "/parts/").len())
    });
    assert_eq!(sizes, [(2000, 2), (2000, 4), (2000, 4), (2000, 4), (2000, 4)]);
    assert_one_manifest(&world);
}

#[test]
fn saves_that_waited_for_a_silent_store_fail_together() {
    let (mut world, mut client) = half_saved();
    world.saves = Some(Vec::new());
    let held_up = [(); 3].map(|()| world.send(&mut client, Request::Save));
    world.pass(seconds(15));
    let newcomer = world.send(&mut client, Request::Save);
    for (machine, order) in world.saves.take().unwrap() {
        world.report(machine, Report::Chore(order.id, Err(ChoreError::Store("it does not answer".into()))));
    }
    for call in held_up {
        assert!(matches!(world.reply(&client, call), Some(Err(Error::SaveUnfinished(_)))));
    }
    assert!(matches!(world.wait(&client, newcomer), Ok(Reply::Saved(_))));
}

#[test]
fn only_so_many_shards_save_at_once() {
    let mut world = World::new();
    world.settings.chores_at_once = 1;
    world.elect();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.saves = Some(Vec::new());
    let call = world.send(&mut client, Request::Save);
    world.pass(seconds(60));
    assert_eq!(world.saves.as_ref().map(Vec::len), Some(1));
    world.release_saves();
    assert!(matches!(world.wait(&client, call), Ok(Reply::Saved(Checkpoint { bytes: 2000, .. }))));
}

#[test]
fn the_shards_that_save_at_once_are_on_different_machines() {
    let mut world = World::new();
    world.settings.chores_at_once = 2;
    world.elect();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Reshard(vec![("v".into(), 4)])).unwrap();
    let homes = world.ledger.copies().map(|copies| copies.holders[0].0);
    assert_eq!(Vec::from_iter(homes), ["machine-0", "machine-0", "machine-1", "machine-1"]);
    world.saves = Some(Vec::new());
    world.send(&mut client, Request::SaveFull);
    world.pass(seconds(1));
    assert_eq!(Vec::from_iter(world.saves.iter().flatten().map(|(machine, _)| *machine)), [0, 1]);
}

#[test]
fn a_save_that_is_sent_again_keeps_its_place_and_its_work() {
    let (mut world, mut client) = half_saved();
    world.saves = Some(Vec::new());
    let call = world.send(&mut client, Request::Save);
    world.run(&mut client, "later").unwrap();
    world.reconnect(&mut client);
    world.send_as(&client, call, Request::Save);
    world.release_saves();
    let outcome = world.wait(&client, call);
    assert!(matches!(outcome, Ok(Reply::Saved(Checkpoint { step: StepNumber(2), .. }))), "{outcome:?}");
}

#[test]
fn no_earlier_step_commits_behind_a_save_that_is_sent_again() {
    let (mut world, mut client) = half_saved();
    world.take_launches();
    world.saves = Some(Vec::new());
    let (cancelled, save) = (world.submit(&mut client, "c"), world.send(&mut client, Request::Save));
    world.send(&mut client, Request::Cancel(cancelled));
    world.launches = None;

    // No answer arrived, and this time the step is quicker than its cancel.
    world.reconnect(&mut client);
    world.send_as(&client, cancelled, super::world::step("c", 1, 0));
    world.send_as(&client, save, Request::Save);
    world.release_saves();
    let outcome = world.wait(&client, save);
    assert!(matches!(outcome, Ok(Reply::Saved(Checkpoint { step: StepNumber(2), .. }))), "{outcome:?}");
    assert!(matches!(world.wait(&client, cancelled), Err(Error::Unavailable(_) | Error::Cancelled)));
    assert_eq!(world.history(&mut client).len(), 2);
}

#[test]
fn a_rollback_voids_the_save_under_way() {
    let (mut world, mut client) = half_saved();
    world.saves = Some(Vec::new());
    let call = world.send(&mut client, Request::Save);
    world.restart_task(PARAMETER);
    world.release_saves();
    assert!(matches!(world.wait(&client, call), Err(Error::StepsLost(_))));
    let Ok(Reply::Checkpoints(kept)) = world.call(&mut client, Request::Checkpoints) else { panic!() };
    assert_eq!(kept.iter().map(|checkpoint| checkpoint.step).collect::<Vec<_>>(), [StepNumber(1)]);
}

#[test]
fn a_save_that_finds_its_version_spent_moves_to_the_present_and_spends_no_more() {
    let (mut world, mut client) = half_saved();
    world.saves = Some(Vec::new());
    let calls = [Request::Save, Request::Save].map(|request| world.send(&mut client, request));
    world.run(&mut client, "c").unwrap();
    let (machine, order) = world.saves.as_mut().unwrap().remove(0);
    world.report(machine, Report::Chore(order.id, Err(ChoreError::Spent)));

    world.take_launches();
    world.submit(&mut client, "d");
    let watermark = world.take_launches().remove(0).watermark;
    assert_eq!((watermark.pins, watermark.saving), (vec![Ticket(3)], vec![]));
    world.release_saves();
    for call in calls {
        assert!(matches!(world.wait(&client, call), Ok(Reply::Saved(saved)) if saved.step == StepNumber(3)));
    }
}

#[test]
fn a_save_waits_for_a_store_that_is_away_for_a_moment() {
    let (mut world, mut client) = half_saved();
    world.holds_call = |call| matches!(call, StoreCall::Create(path, _) if path.starts_with("manifests/"));
    let call = world.send(&mut client, Request::Save);
    assert!(!world.held_calls.is_empty());
    world.store_is_down = true;
    world.holds_call = |_| false;
    world.release_calls();
    world.store_is_down = false;
    let outcome = world.wait(&client, call);
    assert!(matches!(outcome, Ok(Reply::Saved(_))), "{outcome:?}");
}

#[test]
fn but_not_beyond_its_patience() {
    let (mut world, mut client) = half_saved();
    world.holds_call = |call| matches!(call, StoreCall::Create(path, _) if path.starts_with("manifests/"));
    let call = world.send(&mut client, Request::Save);
    world.store_is_down = true;
    world.holds_call = |_| false;
    world.release_calls();
    world.pass(seconds(11));
    assert_eq!(world.reply(&client, call), None);
    world.pass(seconds(3));
    assert!(matches!(world.reply(&client, call), Some(Err(Error::SaveUnfinished(_)))));
}

#[test]
fn without_the_store_saves_fail_and_training_goes_on_but_a_rollback_waits() {
    let (mut world, mut client) = half_saved();
    world.store_is_down = true;
    assert!(matches!(world.call(&mut client, Request::Save), Err(Error::SaveUnfinished(_))));
    world.elect();
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "c"), Ok(3));

    world.restart_task(PARAMETER);
    let waiting = world.submit(&mut client, "b");
    world.pass(seconds(25));
    assert_eq!(world.reply(&client, waiting), None);
    assert!(world.closed.contains(&client.connection));
    assert!(matches!(world.open(&mut client), Err(Error::Unavailable(why)) if why.contains("it is down")));
    world.store_is_down = false;
    world.pass(seconds(2));
    world.reconnect(&mut client);
    meet_loss(&mut world, &mut client);
    assert_eq!(world.run(&mut client, "b"), Ok(4));
}

#[test]
fn the_store_alone_brings_back_keys_and_never_a_step_number() {
    let (mut world, mut client) = half_saved();
    let cluster = world.ledger.cluster;
    world.ledger = Ledger::default();
    world.elect();
    assert_ne!(world.ledger.cluster, cluster);
    world.reconnect(&mut client);
    let loss = meet_loss(&mut world, &mut client);
    assert_eq!((loss.restored_step, loss.exact), (StepNumber(1), false));
    assert_eq!(world.run(&mut client, "a"), Err(Error::ResultExpired(StepNumber(1))));
    assert!(world.run(&mut client, "b").unwrap() > 2);
    assert_eq!(world.history(&mut client), ["a", "b"]);
}

#[test]
fn a_rewound_log_is_shown_up_by_the_store_or_a_machine_or_a_session() {
    for witness in ["store", "machine", "change_count", "session"] {
        let (mut world, mut client) = half_saved();
        let (old, seen) = (world.ledger.clone(), client.open.seen);
        world.run(&mut client, "c").unwrap();
        if witness == "store" {
            save(&mut world, &mut client);
        }
        if witness != "session" {
            client.open.seen = seen;
        }
        // Otherwise the change counts would show it up, whether or not the other witness did.
        if witness != "change_count" {
            world.agents.iter_mut().for_each(|agent| agent.change_counts.clear());
        }
        world.ledger = old;
        world.elect();
        if witness == "machine" {
            let progress = StepKey { workspace: WorkspaceId(0), epoch: Epoch(1), ticket: Ticket(3) };
            world.report(PARAMETER, Report::Progress(vec![progress], Vec::new()));
        }
        world.reconnect(&mut client);
        let loss = meet_loss(&mut world, &mut client);
        assert_eq!((loss.restored_step.0, loss.exact), (if witness == "store" { 3 } else { 1 }, false));
        assert!(world.run(&mut client, "d").unwrap() > 3, "{witness}");
    }
}

#[test]
fn the_status_counts_down_from_the_moment_that_a_restore_is_confirmed() {
    let (mut world, mut client) = half_saved();
    save(&mut world, &mut client);
    let Ok(Reply::Checkpoints(kept)) = world.call(&mut client, Request::Checkpoints) else { panic!() };
    world.loads = Some(Vec::new());
    world.call(&mut client, Request::Restore(kept[0].id.clone())).unwrap();
    let mut share_left = |world: &mut World| {
        let Ok(Reply::Status(status)) = world.call(&mut client, Request::Status) else { panic!() };
        status.workspaces[0].loading_bytes as f64 / status.workspaces[0].bytes as f64
    };
    assert_eq!(share_left(&mut world), 1.0);
    for (machine, order) in world.loads.clone().unwrap() {
        world.report(machine, Report::Loading(order.id, 750));
    }
    assert_eq!(share_left(&mut world), 0.25);
    world.release_loads();
    assert_eq!(share_left(&mut world), 0.0);
}

#[test]
fn a_damaged_part_is_named_and_no_older_checkpoint_stands_in() {
    let (mut world, mut client) = half_saved();
    save(&mut world, &mut client);
    let damaged = paths(&world, "/parts/").pop().unwrap();
    world.store.remove(&damaged);
    world.restart_task(PARAMETER);
    for outcome in [world.run(&mut client, "c").map(drop), world.call(&mut client, Request::Save).map(drop)] {
        assert!(matches!(&outcome, Err(Error::Checkpoint(why)) if why.contains(&damaged)), "{outcome:?}");
    }
}

#[test]
fn a_damaged_manifest_is_named_and_its_workspace_is_not_made_afresh() {
    let (mut world, _) = half_saved();
    let damaged = world.store.keys().rfind(|path| is_manifest(path)).unwrap().clone();
    *world.store.get_mut(&damaged).unwrap().last_mut().unwrap() ^= 1;
    world.ledger = Ledger::default();
    world.elect();
    let mut client = world.stranger("run", None);
    assert!(matches!(world.open(&mut client), Err(Error::Checkpoint(why)) if why.contains(&damaged)));
}

#[test]
fn a_restore_can_be_undone_by_another_and_is_not_repeated_when_sent_again() {
    let (mut world, mut client) = half_saved();
    let later = save(&mut world, &mut client);
    let Ok(Reply::Checkpoints(kept)) = world.call(&mut client, Request::Checkpoints) else { panic!() };
    let restore = Request::Restore(kept[0].id.clone());
    let call = world.send(&mut client, restore.clone());
    let first = world.wait(&client, call);
    world.elect();
    world.reconnect(&mut client);
    world.send_as(&client, call, restore);
    assert_eq!(world.wait(&client, call), first);

    meet_loss(&mut world, &mut client);
    world.run(&mut client, "c").unwrap();
    assert_eq!(world.history(&mut client), ["a", "c"]);
    world.call(&mut client, Request::Restore(later.id)).unwrap();
    assert_eq!(meet_loss(&mut world, &mut client).steps, [(StepNumber(3), "c".into())]);
    assert_eq!(world.history(&mut client), ["a", "b"]);
}

#[test]
fn a_large_initializer_stays_out_of_the_log_and_each_shard_gets_its_own_rows() {
    let mut world = World::new();
    let mut client = world.client("run");
    let step = adding("large", Tensor::from_slice(&[100_000], &vec![7i64; 100_000]).unwrap(), 100_000);
    world.call(&mut client, Request::Compile(CompiledId(1), Box::new(step), Placer::Cost)).unwrap();
    assert!(postcard::to_stdvec(&world.ledger).unwrap().len() < 10_000);
    let Chore::Load(Recipe { rows, source: Source { parts, .. }, .. }) = &world.chores.last().unwrap().chore
    else {
        panic!("it was not loaded from the store")
    };
    assert_eq!(parts.iter().map(|part| &part.span).collect::<Vec<_>>(), [rows]);
}

#[test]
fn a_part_that_lands_after_its_workspace_was_dropped_is_deleted() {
    let (mut world, mut client) = half_saved();
    let parts = paths(&world, "/parts/");
    world.call(&mut client, Request::DropWorkspace).unwrap();
    world.pass(seconds(5));
    assert!(!parts.is_empty() && paths(&world, "/parts/").is_empty());
    world.store.extend(parts.into_iter().map(|path| (path, Vec::new())));
    world.pass(seconds(3600));
    world.elect();
    world.pass(seconds(60));
    assert!(paths(&world, "/parts/").is_empty());
}

#[test]
fn a_dropped_workspace_leaves_only_a_tombstone_and_never_comes_back() {
    let (mut world, mut client) = half_saved();
    let before = world.store.clone();
    world.call(&mut client, Request::DropWorkspace).unwrap();
    world.pass(seconds(1));
    assert_eq!(paths(&world, ".dropped").len(), 1);
    assert_eq!(paths(&world, ""), [paths(&world, "fences/"), paths(&world, ".dropped")].concat());

    // As if a deposed leader's writes had landed late.
    world.store.extend(before);
    world.ledger = Ledger::default();
    world.elect();
    assert!(matches!(world.open(&mut client), Err(Error::WorkspaceIsGone(_))));
    let mut fresh = world.client("run");
    assert_eq!(world.run(&mut fresh, "b"), Ok(1));
    assert!(matches!(world.open(&mut client), Err(Error::WorkspaceIsGone(_))));
}

#[test]
fn resharding_puts_no_shard_on_a_compute_task_while_the_parameter_tasks_are_away() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    let reshard = Request::Reshard(vec![("v".into(), 4)]);
    (0..2).for_each(|machine| world.disconnect(machine));
    assert!(matches!(world.call(&mut client, reshard.clone()), Err(Error::Unavailable(_))));
    (0..2).for_each(|machine| world.join(machine));
    assert_eq!(world.call(&mut client, reshard), Ok(Reply::Done));
}

/// The masters lose their log as "w" is first made. Gives its manifest, which has yet to reach the store.
fn lose_log_and_first_manifest(world: &mut World) -> BTreeMap<String, Vec<u8>> {
    let mut client = world.stranger("run", None);
    // The manifest has to be tried several times.
    world.store_is_full = true;
    world.open(&mut client).unwrap_err();
    world.store_is_full = false;
    world.pass(seconds(2));
    let late = still_on_their_way(world, BTreeMap::new());
    assert_eq!(late.len(), 1);
    world.ledger = Ledger::default();
    world.elect();
    late
}

#[test]
fn an_empty_namesake_costs_no_rollback_and_is_cleared_away() {
    for is_log_lost_again in [false, true] {
        let mut world = World::new();
        let late = lose_log_and_first_manifest(&mut world);
        let stray = late.keys().next().unwrap().clone();
        let mut client = world.client("run");
        world.run(&mut client, "a").unwrap();
        save(&mut world, &mut client);
        world.run(&mut client, "b").unwrap();
        world.store.extend(late);
        if is_log_lost_again {
            world.ledger = Ledger::default();
        }
        world.elect();
        world.reconnect(&mut client);
        assert_eq!(world.history(&mut client), ["a", "b"][..if is_log_lost_again { 1 } else { 2 }]);
        assert_eq!(world.ledger.workspaces.len(), 1);
        // It goes with the other old manifests, once the new leader has written one.
        world.pass(seconds(2));
        assert!(!world.store.contains_key(&stray));
    }
}

#[test]
fn a_late_workspace_with_no_namesake_is_taken_in_and_disturbs_no_other() {
    let mut world = World::new();
    let late = lose_log_and_first_manifest(&mut world);
    let mut client = world.stranger("run", None);
    client.open.workspace = "another".into();
    world.reconnect(&mut client);
    world.run(&mut client, "a").unwrap();
    world.store.extend(late);
    world.elect();
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
    assert_eq!(world.ledger.workspaces.len(), 2);
}

#[test]
fn of_two_empty_namesakes_one_stays() {
    let mut world = World::new();
    let late = lose_log_and_first_manifest(&mut world);
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    world.store.extend(late);
    world.ledger = Ledger::default();
    world.elect();
    world.reconnect(&mut client);
    meet_loss(&mut world, &mut client);
    assert_eq!(world.ledger.workspaces.len(), 1);
}

/// A client that lacks the step's answer sends it to the next leader, where it would commit behind them.
#[test]
fn neither_a_cancel_nor_a_later_save_is_answered_before_the_step_that_was_cancelled() {
    let (mut world, mut client) = half_saved();
    world.take_launches();
    world.is_slow_to_confirm = true;
    let step = world.submit(&mut client, "c");
    let later = [Request::Save, Request::Cancel(step)].map(|request| world.send(&mut client, request));
    world.pass(seconds(1));
    assert_eq!([step, later[0], later[1]].map(|call| world.reply(&client, call)), [None, None, None]);
    world.is_slow_to_confirm = false;
    world.release_log();
    assert_eq!(world.wait(&client, step), Err(Error::Cancelled));
    assert!(later.iter().all(|&call| world.wait(&client, call).is_ok()));
}
