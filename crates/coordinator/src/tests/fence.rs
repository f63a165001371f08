//! The store's fence, in the cases that its model shows to matter.

use stepwise_ledger::Ledger;
use stepwise_ledger::change::Change;
use stepwise_ledger::manifest::fence_path;
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{Allowance, Error, Reply, Request, Subject};

use super::old_disks::{busy, expect_loss, resting, still_on_their_way};
use super::world::{World, seconds};
use crate::store_jobs::StoreCall;

pub fn lose_log(world: &mut World) {
    world.ledger = Ledger::default();
    world.elect();
}

#[test]
fn a_cluster_whose_store_was_taken_over_acknowledges_and_deletes_nothing() {
    let (mut first, mut client) = busy();
    let mut second = first.second_cluster("other");
    let mut newcomer = second.client("newcomer");
    second.run(&mut newcomer, "saved").unwrap();
    second.call(&mut newcomer, Request::Save).unwrap();

    first.store = second.store.clone();
    for _ in 0..2 {
        let refusal = first.call(&mut client, Request::Save).unwrap_err().to_string();
        assert!(refusal.contains("another cluster has taken it over"), "{refusal}");
    }
    assert!(second.store.iter().all(|(path, bytes)| first.store.get(path) == Some(bytes)));
    let mut third = first.second_cluster("third");
    let mut client = third.client("run");
    assert_eq!(third.history(&mut client), ["a", "saved"]);
}

#[test]
fn a_save_does_not_wait_for_a_store_that_its_manifest_finds_taken_over() {
    let (mut first, mut client) = busy();
    first.holds_call = |call| matches!(call, StoreCall::Create(path, _) if path.starts_with("manifests/"));
    let call = first.send(&mut client, Request::Save);
    first.store = first.second_cluster("other").store;
    first.holds_call = |_| false;
    first.release_calls();
    let outcome = first.reply(&client, call);
    assert!(matches!(outcome, Some(Err(Error::SaveUnfinished(_)))), "{outcome:?}");
}

#[test]
fn a_cluster_that_was_fenced_out_never_takes_the_store_back() {
    for (has_noticed, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut first, mut client) = busy();
        first.store = first.second_cluster("other").store;
        if has_noticed {
            first.call(&mut client, Request::Save).unwrap_err();
        }
        let records = |world: &World| {
            Vec::from_iter(world.store.keys().filter(|it| !it.starts_with("workspaces/")).cloned())
        };
        let before = records(&first);
        match restarts {
            true => first.resume(first.ledger.clone()),
            false => first.elect(),
        }
        first.pass(seconds(20));
        assert_eq!(records(&first), before);
        let outcome = first.open(&mut client).and_then(|_| first.call(&mut client, Request::Save));
        let refusal = outcome.unwrap_err().to_string();
        assert!(refusal.contains("another cluster has taken it over"), "{refusal}");
    }
}

/// What the first cluster may do while a second has its store.
const RETURNS: [fn(&mut World); 3] = [|_| {}, World::elect, |world| world.resume(world.ledger.clone())];

/// A second cluster at this address saves a step, and the first then meets the store as that has left it.
fn save_in_second_cluster(first: &mut World, address: &str) {
    let mut second = first.second_cluster(address);
    let mut newcomer = second.client("newcomer");
    second.run(&mut newcomer, "saved").unwrap();
    second.call(&mut newcomer, Request::Save).unwrap();
    first.store = second.store;
}

fn stored_history(world: &World) -> Vec<String> {
    let mut third = world.second_cluster("third");
    let mut client = third.client("reader");
    let history = third.history(&mut client);
    third.run(&mut client, "loads").unwrap();
    history
}

#[test]
fn masters_that_restart_where_the_second_clusters_were_recover_its_saves_and_report_their_own_loss() {
    let (mut first, client) = busy();
    save_in_second_cluster(&mut first, "master");
    first.resume(first.ledger.clone());
    assert_eq!(stored_history(&first), ["a", "saved"]);
    expect_loss(&mut first, client.open.seen.0);
}

#[test]
fn a_cluster_that_started_on_a_backup_loses_no_save_to_the_first_and_its_higher_token() {
    for (address, elections) in [("other", 1), ("other", 3), ("master", 1), ("master", 3)] {
        for comeback in RETURNS {
            let (mut first, mut client) = busy();
            let backup = first.store.clone();
            (0..elections).for_each(|_| first.elect());
            first.reconnect(&mut client);
            first.run(&mut client, "c").unwrap();
            first.store = backup;
            save_in_second_cluster(&mut first, address);
            comeback(&mut first);
            first.pass(seconds(30));
            assert_eq!(first.ledger.is_fenced_out, address == "other");
            assert_eq!(stored_history(&first), ["a", "saved"]);
        }
    }
}

#[test]
fn a_cluster_whose_fence_has_gone_loses_no_save_that_the_first_has_made_since() {
    for (address, is_during_claim) in [("other", false), ("master", false), ("other", true)] {
        let (mut first, mut client) = busy();
        let mut second = first.second_cluster(address);
        if is_during_claim {
            (second.store, second.listings) = (first.store.clone(), Some(Vec::new()));
            second.elect();
        }
        first.call(&mut client, Request::Save).unwrap();
        second.store = first.store.clone();
        second.release_listings();
        second.pass(seconds(30));
        assert_eq!(stored_history(&second), ["a", "b"]);
    }
}

#[test]
fn a_leader_whose_token_is_far_above_the_stores_still_fences_the_last_one_there() {
    let (mut first, _) = busy();
    let backup = first.store.clone();
    (0..3).for_each(|_| first.elect());
    first.store = backup;
    let mut second = first.second_cluster("master");
    let mut newcomer = second.client("newcomer");
    first.store = second.store.clone();
    first.resume(first.ledger.clone());
    second.store = first.store;
    let refusal = second.call(&mut newcomer, Request::Save).unwrap_err().to_string();
    assert!(refusal.contains("another cluster has taken it over"), "{refusal}");
}

#[test]
fn a_late_fence_in_a_store_that_has_gone_back_is_not_taken_for_another_clusters() {
    let (mut world, mut client) = busy();
    // The store has lost the fence of one short-lived leader, and that of the next is still on its way.
    let late = world.ledger.serial.token.next().next();
    world.ledger.change(&Change::Claiming(late));
    world.elect();
    world.store.entry(fence_path(late)).or_default();
    world.reconnect(&mut client);
    world.call(&mut client, Request::Save).unwrap();
}

#[test]
fn a_fence_that_the_last_leader_created_unheard_is_not_taken_for_another_clusters() {
    let (mut world, mut client) = busy();
    let token = world.ledger.serial.token.next();
    world.ledger.change(&Change::Claiming(token));
    world.store.insert(fence_path(token), Vec::new());
    world.elect();
    world.reconnect(&mut client);
    world.call(&mut client, Request::Save).unwrap();
}

#[test]
fn a_late_manifest_loses_however_often_the_masters_return_on_old_disks() {
    let (mut world, mut client) = busy();
    let (old, before) = (world.ledger.clone(), world.store.clone());
    for _ in 0..3 {
        world.resume(world.ledger.clone());
        world.pass(seconds(2));
    }
    let late = still_on_their_way(&mut world, before);
    assert!(late.keys().any(|path| path.starts_with("manifests/")));
    world.resume(old);
    world.reconnect(&mut client);
    world.call(&mut client, Request::Save).unwrap();
    world.store.extend(late);
    lose_log(&mut world);
    let mut client = world.client("run");
    assert_eq!(world.history(&mut client), ["a", "b"]);
}

#[test]
fn disks_from_an_abandoned_history_are_not_believed() {
    let (mut world, _) = resting();
    let older = world.ledger.clone();
    // These disks go on for a long time, and none of their manifests reaches the store.
    world.store_is_full = true;
    let mut newcomer = world.stranger("newcomer", None);
    world.open(&mut newcomer).unwrap_err();
    world.pass(seconds(60));
    let abandoned = world.ledger.clone();

    world.store_is_full = false;
    world.resume(older);
    let mut client = world.client("run");
    world.run(&mut client, "saved").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    // No machine remembers anything, so only the store can show these disks up.
    (0..3).for_each(|machine| world.reboot(machine));
    world.resume(abandoned);
    let mut client = world.client("run");
    assert_eq!(world.history(&mut client), ["a", "saved"]);
}

#[test]
fn an_old_disk_deletes_no_part_that_a_late_manifest_needs() {
    let (mut world, mut client) = busy();
    let (old, before) = (world.ledger.clone(), world.store.clone());
    let change_counts = world.agents[0].change_counts.clone();
    world.call(&mut client, Request::Save).unwrap();
    let mut late = still_on_their_way(&mut world, before);
    world.store.extend(late.extract_if(.., |path, _| !path.starts_with("manifests/")));
    world.agents.iter_mut().for_each(|agent| agent.change_counts.clone_from(&change_counts));

    world.store_is_full = true;
    world.resume(old);
    world.pass(seconds(5));
    (world.store_is_full, world.ledger) = (false, Ledger::default());
    world.store.extend(late);
    world.elect();
    expect_loss(&mut world, 2);
    let mut client = world.client("run");
    assert_eq!(world.history(&mut client), ["a", "b", "probe"]);
}

#[test]
fn after_a_restart_no_session_opens_before_a_manifest_counts() {
    let (mut world, mut client) = resting();
    world.store_is_full = true;
    world.resume(world.ledger.clone());
    assert!(matches!(world.open(&mut client), Err(Error::Unavailable(why)) if why.contains("it is full")));
    world.store_is_full = false;
    world.reconnect(&mut client);
    assert_eq!(world.call(&mut client, Request::Losses), Ok(Reply::Losses(Vec::new())));
}

#[test]
fn a_late_tombstone_does_not_drop_a_workspace_that_was_saved_since() {
    let (mut world, mut client) = busy();
    let (before, memo) = (world.store.clone(), world.agents[0].memo.clone());
    world.call(&mut client, Request::DropWorkspace).unwrap();
    let late = still_on_their_way(&mut world, before);
    // No agent hears of a tombstone that has not reached the store.
    world.agents.iter_mut().for_each(|agent| agent.memo.clone_from(&memo));
    assert!(late.keys().any(|path| path.ends_with(".dropped")));
    lose_log(&mut world);
    let mut client = world.client("newcomer");
    world.run(&mut client, "saved").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.store.extend(late);
    lose_log(&mut world);
    let mut client = world.client("run");
    assert_eq!(world.history(&mut client), ["a", "saved"]);
}

#[test]
fn the_next_cluster_finishes_a_drop_that_was_cut_short() {
    let (mut world, mut client) = busy();
    let before = world.store.clone();
    world.call(&mut client, Request::DropWorkspace).unwrap();
    world.store.extend(before);
    lose_log(&mut world);
    world.pass(seconds(1));
    let left: Vec<_> = world.store.keys().filter(|path| !path.starts_with("fences/")).collect();
    assert!(left.len() == 1 && left[0].ends_with(".dropped"), "{left:?}");
}

#[test]
fn manifests_that_were_copied_without_their_fences_are_still_outranked() {
    let (mut world, mut client) = busy();
    for _ in 0..5 {
        world.elect();
        world.pass(seconds(2));
    }
    world.reconnect(&mut client);
    world.store.retain(|path, _| !path.starts_with("fences/"));
    let (mut copy, stale) = (world.second_cluster("other"), world.store.clone());
    let mut client = copy.client("newcomer");
    copy.run(&mut client, "saved").unwrap();
    copy.call(&mut client, Request::Save).unwrap();
    copy.store.extend(stale);
    lose_log(&mut copy);
    let mut client = copy.client("run");
    assert_eq!(copy.history(&mut client), ["a", "saved"]);
}

#[test]
fn a_session_is_told_of_a_loss_though_the_store_too_has_forgotten_the_last_that_it_acknowledged() {
    let (mut world, mut client) = busy();
    let backup = world.store.clone();
    let Ok(Reply::Checkpoints(kept)) = world.call(&mut client, Request::Checkpoints) else { panic!() };
    let Ok(Reply::Losses(losses)) = world.call(&mut client, Request::Restore(kept[0].id.clone())) else {
        panic!()
    };
    world.acknowledge(&mut client, losses[0].generation);
    world.run(&mut client, "c").unwrap();
    world.store = backup;
    lose_log(&mut world);
    world.reconnect(&mut client);
    let Err(Error::StepsLost(losses)) = world.run(&mut client, "d") else { panic!("no loss was told") };
    assert_eq!(losses[0].restored_step, StepNumber(1));
}

#[test]
fn a_store_that_is_put_back_from_a_backup_undoes_no_allowance() {
    let quota = |bytes| Allowance { memory_bytes: Some(bytes), ..Allowance::default() };
    for (has_older, is_leader_new) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, mut client) = resting();
        if has_older {
            world.call(&mut client, Request::Allow(Subject::EachUser, quota(1 << 30))).unwrap();
        }
        let backup = world.store.clone();
        world.call(&mut client, Request::Allow(Subject::EachUser, quota(1 << 20))).unwrap();
        world.put_back(backup);
        if is_leader_new {
            world.elect();
        }
        world.pass(seconds(6));
        lose_log(&mut world);
        assert_eq!(world.ledger.allowances.get(&Subject::EachUser), Some(&quota(1 << 20)));
    }
}
