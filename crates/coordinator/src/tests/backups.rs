//! The store is put back from a backup, and someone who outlives that knows better.

use stepwise_ledger::manifest::{ManifestName, stem_of_name};
use stepwise_protocol::client::{Error, Request};

use super::fence::lose_log;
use super::old_disks::{busy, resting};
use super::world::backups::in_new_life;
use super::world::{Client, World, seconds};

pub(super) fn lose_log_and_agents(world: &mut World) {
    (0..3).for_each(|machine| world.reboot(machine));
    lose_log(world);
}

/// What may follow the backup's return. Each leaves a survivor for long enough.
const AFTERMATHS: [fn(&mut World); 4] = [
    World::elect,
    lose_log,
    |world| world.resume(world.ledger.clone()),
    |world| {
        world.pass(seconds(6));
        lose_log_and_agents(world)
    },
];

fn is_shut_out(world: &mut World, user: &str) -> bool {
    let mut client = world.stranger("run", Some(user));
    client.open.workspace = "own".into();
    matches!(world.open(&mut client), Err(Error::Denied(_)))
}

fn revoke(world: &mut World, operator: &mut Client, user: &str) {
    assert!(!is_shut_out(world, user));
    world.call(operator, Request::Revoke(user.into())).unwrap();
}

#[test]
fn a_dropped_workspace_stays_dropped_and_its_files_go_again() {
    for aftermath in AFTERMATHS {
        let (mut world, mut client) = resting();
        let backup = world.store.clone();
        world.call(&mut client, Request::DropWorkspace).unwrap();
        world.pass(seconds(1));
        world.put_back(backup);
        aftermath(&mut world);
        assert!(world.ledger.workspaces.is_empty());
        world.pass(seconds(1));
        assert!(!world.store.keys().any(|path| path.starts_with("workspaces/")));
        lose_log_and_agents(&mut world);
        assert!(world.ledger.workspaces.is_empty());
    }
}

#[test]
fn agents_remember_a_drop_though_masters_with_no_log_have_left_their_fences_and_died() {
    let (mut world, mut client) = resting();
    let backup = world.store.clone();
    world.elect();
    world.reconnect(&mut client);
    world.call(&mut client, Request::DropWorkspace).unwrap();
    world.pass(seconds(1));
    world.put_back(backup);
    let (before, memo) = (world.store.clone(), world.agents[0].memo.clone());
    lose_log(&mut world);
    world.store.retain(|path, _| path.starts_with("fences/"));
    world.store.extend(before);
    world.agents.iter_mut().for_each(|agent| agent.memo.clone_from(&memo));
    lose_log(&mut world);
    assert!(world.ledger.recovered && world.ledger.workspaces.is_empty());
}

#[test]
fn a_drop_from_before_the_log_holds_though_its_tombstone_is_damaged_or_a_namesakes() {
    for is_damaged in [true, false] {
        let (mut world, mut client) = resting();
        let backup = world.store.clone();
        world.call(&mut client, Request::DropWorkspace).unwrap();
        if !is_damaged {
            let mut namesake = save_step(&mut world, "new");
            world.call(&mut namesake, Request::DropWorkspace).unwrap();
        }
        world.pass(seconds(1));
        let tombstone = world.store.keys().find(|path| path.ends_with(".dropped")).unwrap().clone();
        world.store.extend(is_damaged.then(|| (tombstone, b"decayed".to_vec())));
        lose_log_and_agents(&mut world);
        world.pass(seconds(1));
        world.put_back(backup);
        world.pass(seconds(6));
        assert!(world.ledger.workspaces.is_empty(), "damaged: {is_damaged}");
        assert!(!world.store.keys().any(|path| path.starts_with("workspaces/")));
    }
}

#[test]
fn a_new_workspace_with_a_dropped_ones_name_is_not_dropped_again() {
    for aftermath in AFTERMATHS {
        let (mut world, mut client) = resting();
        world.call(&mut client, Request::DropWorkspace).unwrap();
        let mut client = world.client("run");
        world.run(&mut client, "new").unwrap();
        world.call(&mut client, Request::Save).unwrap();
        aftermath(&mut world);
        world.pass(seconds(10));
        let mut client = world.client("reader");
        assert_eq!(world.history(&mut client), ["new"]);
    }
}

#[test]
fn the_files_of_a_dropped_workspace_that_came_back_under_its_namesake_go_with_that() {
    let (mut world, mut client) = resting();
    let backup = world.store.clone();
    world.call(&mut client, Request::DropWorkspace).unwrap();
    let mut client = save_step(&mut world, "new");
    world.put_back(backup);
    world.pass(seconds(10));
    world.reconnect(&mut client);
    world.call(&mut client, Request::DropWorkspace).unwrap();
    world.pass(seconds(1));
    assert_eq!(world.store.keys().find(|path| path.starts_with("workspaces/")), None);
}

/// Makes the workspace, or opens it as a new run, and saves one step.
fn save_step(world: &mut World, key: &str) -> Client {
    let mut client = world.client(key);
    world.run(&mut client, key).unwrap();
    world.call(&mut client, Request::Save).unwrap();
    client
}

#[test]
fn a_drop_that_is_made_again_in_a_backup_spares_its_namesake_in_the_real_store() {
    for has_mended_the_backup in [true, false] {
        let (mut world, mut client) = resting();
        let backup = world.store.clone();
        world.call(&mut client, Request::DropWorkspace).unwrap();
        save_step(&mut world, "new");
        let real = std::mem::replace(&mut world.store, in_new_life(backup));
        world.store_is_full = !has_mended_the_backup;
        lose_log(&mut world);
        assert!(world.ledger.workspaces.is_empty());
        (world.store, world.store_is_full) = (in_new_life(real), false);
        world.pass(seconds(10));
        lose_log_and_agents(&mut world);
        assert_recovers(&mut world, &["new"]);
    }
}

#[test]
fn a_whole_log_is_not_given_up_for_a_backup_of_another_lineage() {
    for is_by_hand in [false, true] {
        let (mut world, _) = resting();
        let oldest = world.store.clone();
        world.elect();
        save_step(&mut world, "theirs");
        let diverged = world.store.clone();
        world.put_back(oldest);
        lose_log_and_agents(&mut world);
        let mut client = save_step(&mut world, "ours");
        let (cluster, own) = (world.ledger.cluster, world.store.clone());
        if is_by_hand {
            world.store = diverged;
            world.store.insert("identity".into(), own["identity"].clone());
        } else {
            world.put_back(diverged);
        }
        world.pass(seconds(10));
        world.elect();
        world.pass(seconds(10));
        assert_eq!(world.ledger.cluster, cluster, "the log and its shards have been given up");
        assert!(world.ledger.is_fenced_out || world.ledger.lives.regression().is_some());
        world.put_back(own);
        world.pass(seconds(10));
        world.reconnect(&mut client);
        world.call(&mut client, Request::Save).unwrap();
        assert_eq!(world.history(&mut client), ["a", "ours"]);
    }
}

#[test]
fn nor_is_one_that_has_confirmed_only_a_step() {
    let (mut world, _) = resting();
    let oldest = world.store.clone();
    world.elect();
    save_step(&mut world, "theirs");
    let diverged = world.store.clone();
    world.put_back(oldest);
    lose_log_and_agents(&mut world);
    let mut client = world.client("ours");
    world.run(&mut client, "ours").unwrap();
    let own = world.store.clone();
    world.put_back(diverged);
    world.pass(seconds(10));
    assert!(world.ledger.is_fenced_out);
    world.put_back(own);
    world.pass(seconds(10));
    world.reconnect(&mut client);
    world.call(&mut client, Request::Save).unwrap();
    assert_eq!(world.history(&mut client), ["a", "ours"]);
}

#[test]
fn a_memo_that_comes_late_drops_nothing_that_was_saved_since_the_backup_came_back() {
    // In the first two cases a new workspace gets the very folder of the dropped one.
    for (is_in_backup, elections) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let mut world = World::new();
        if is_in_backup {
            save_step(&mut world, "a");
        }
        let backup = world.store.clone();
        if !is_in_backup || elections > 0 {
            world.elect();
        }
        let mut client = save_step(&mut world, "old");
        (0..elections).for_each(|_| world.elect());
        world.reconnect(&mut client);
        world.call(&mut client, Request::DropWorkspace).unwrap();
        world.pass(seconds(1));
        let memo = world.agents[0].memo.clone();

        world.put_back(backup);
        lose_log_and_agents(&mut world);
        save_step(&mut world, "new");
        world.agents[0].memo = memo;
        lose_log(&mut world);
        world.pass(seconds(10));
        assert_recovers(&mut world, if is_in_backup { &["a", "new"] } else { &["new"] });
    }
}

#[test]
fn a_session_does_not_take_one_recovery_for_another_that_had_the_same_generation() {
    let (mut world, mut client) = resting();
    let backup = world.store.clone();
    let recover_and_run = |world: &mut World, client: &mut Client| {
        lose_log_and_agents(world);
        world.reconnect(client);
        let Err(Error::StepsLost(losses)) = world.run(client, "b") else { panic!("no loss was told") };
        world.acknowledge(client, losses[0].generation);
        world.run(client, "b").unwrap()
    };
    let mut other = client.clone();
    (other.open.session.0, other.open.run) = (0, "unnamed-other".into());
    let step = recover_and_run(&mut world, &mut client);
    world.put_back(backup);
    assert_eq!(recover_and_run(&mut world, &mut other), step);
    assert!(matches!(world.open(&mut client), Err(Error::Invalid(why)) if why.contains("not the workspace")));
}

#[test]
fn a_revoked_user_stays_out() {
    for aftermath in AFTERMATHS {
        let (mut world, mut operator) = resting();
        let backup = world.store.clone();
        revoke(&mut world, &mut operator, "eve");
        world.put_back(backup);
        aftermath(&mut world);
        assert!(is_shut_out(&mut world, "eve"));
        world.pass(seconds(1));
        lose_log_and_agents(&mut world);
        assert!(is_shut_out(&mut world, "eve"));
    }
}

#[test]
fn a_new_cluster_waits_for_an_agent_that_may_know_of_a_revocation() {
    let (mut world, mut operator) = resting();
    let backup = world.store.clone();
    revoke(&mut world, &mut operator, "eve");
    world.put_back(backup);
    world.agents.iter_mut().for_each(|agent| agent.connection = None);
    lose_log(&mut world);
    world.pass(seconds(3));
    assert!(!world.ledger.recovered);
    world.join(0);
    assert!(is_shut_out(&mut world, "eve"));

    world.disconnect(0);
    lose_log(&mut world);
    world.pass(seconds(5));
    assert!(world.ledger.recovered, "it does not wait for ever");
}

#[test]
fn no_save_is_acknowledged_by_a_store_that_has_forgotten_a_revocation() {
    let (mut world, mut operator) = busy();
    let backup = world.store.clone();
    revoke(&mut world, &mut operator, "eve");
    world.put_back(backup);
    world.call_in_any_life(&mut operator, Request::Save).unwrap();
    lose_log_and_agents(&mut world);
    assert!(is_shut_out(&mut world, "eve"));
}

pub(super) fn open_other(world: &mut World) -> Client {
    let mut client = world.stranger("run", None);
    client.open.workspace = "other".into();
    world.open(&mut client).unwrap();
    client
}

#[test]
fn a_drop_during_a_saves_listing_does_not_hold_the_save_back() {
    let (mut world, mut saver) = busy();
    let mut earlier = open_other(&mut world);
    world.call(&mut earlier, Request::DropWorkspace).unwrap();
    let mut other = open_other(&mut world);
    world.listings = Some(Vec::new());
    let save = world.send(&mut saver, Request::Save);
    world.call(&mut other, Request::DropWorkspace).unwrap();
    assert!(world.reply(&saver, save).is_none());
    world.release_listings();
    world.reply(&saver, save).expect("the save waits for another listing").unwrap();
}

#[test]
fn many_tombstones_are_compacted_and_a_save_still_finds_what_the_store_has_forgotten() {
    let (mut world, mut operator) = busy();
    for number in 0..500 {
        let stem = stem_of_name(&format!("gone-{number}"));
        let name = ManifestName { stem, serial: world.ledger.serial, is_tombstone: true };
        world.store.insert(name.path(), Vec::new());
    }
    let mut other = open_other(&mut world);
    world.pass(seconds(6));
    assert!(!world.store.keys().any(|path| path.ends_with(".dropped")));
    let backup = world.store.clone();
    revoke(&mut world, &mut operator, "eve");
    world.call(&mut other, Request::DropWorkspace).unwrap();
    world.put_back(backup);
    world.call_in_any_life(&mut operator, Request::Save).unwrap();

    lose_log_and_agents(&mut world);
    assert!(world.ledger.folders().all(|folder| !folder.starts_with("other")));
    assert!(is_shut_out(&mut world, "eve"));
}

#[test]
fn tokens_that_the_store_has_forgotten_are_not_used_again() {
    let (mut world, _) = resting();
    let backup = world.store.clone();
    for _ in 0..3 {
        world.elect();
        world.pass(seconds(1));
    }
    let token = world.ledger.serial.token;
    world.put_back(backup);
    lose_log(&mut world);
    assert!(world.ledger.serial.token > token);
}

/// Checks that the store alone can bring these steps back, and that a step can follow them.
fn assert_recovers(world: &mut World, keys: &[&str]) {
    lose_log_and_agents(world);
    let mut client = world.client("reader");
    assert_eq!(world.history(&mut client), keys);
    world.run(&mut client, "next").unwrap();
}

#[test]
fn an_idle_workspace_is_saved_again_unasked() {
    for is_leader_new in [false, true] {
        let (mut world, mut client) = busy();
        let backup = world.store.clone();
        world.call(&mut client, Request::Save).unwrap();
        world.put_back(backup);
        if is_leader_new {
            world.elect();
        }
        world.pass(seconds(6));
        assert_recovers(&mut world, &["a", "b"]);
    }
}

#[test]
fn and_so_is_one_whose_store_was_put_back_while_the_masters_were_stopped() {
    for restarts in 1..3 {
        let (mut world, mut client) = busy();
        let backup = world.store.clone();
        world.call(&mut client, Request::Save).unwrap();
        world.put_back(backup);
        for left in (0..restarts).rev() {
            world.store_is_down = left > 0;
            world.resume(world.ledger.clone());
        }
        world.pass(seconds(6));
        assert_recovers(&mut world, &["a", "b"]);
    }
}

#[test]
fn and_so_is_one_whose_leader_changes_before_the_save_can_begin() {
    let (mut world, mut client) = busy();
    let backup = world.store.clone();
    world.call(&mut client, Request::Save).unwrap();
    world.put_back(backup);
    world.agents.iter_mut().for_each(|agent| agent.connection = None);
    world.elect();
    world.pass(seconds(2));
    world.elect();
    (0..3).for_each(|machine| world.join(machine));
    world.pass(seconds(6));
    assert_recovers(&mut world, &["a", "b"]);
}

#[test]
fn and_so_is_one_whose_leader_changes_while_its_log_is_in_doubt() {
    let (mut world, mut client) = busy();
    let backup = world.store.clone();
    world.call(&mut client, Request::Save).unwrap();
    world.run(&mut client, "c").unwrap();
    world.put_back(backup);
    world.agents.iter_mut().for_each(|agent| agent.connection = None);
    world.resume(world.ledger.clone());
    world.pass(seconds(6));
    let state = world.ledger.workspaces.values().next().unwrap();
    assert!(state.saving.is_repair_owed() && state.published.is_some() && state.is_doubted);

    // The new leader has every shard before it can compare its log with the store.
    world.store_is_down = true;
    world.elect();
    (0..3).for_each(|machine| world.join(machine));
    world.pass(seconds(1));
    world.store_is_down = false;
    world.pass(seconds(6));
    assert_recovers(&mut world, &["a", "b", "c"]);
}

#[test]
fn and_so_is_one_that_writes_a_manifest_before_the_next_audit() {
    // A manifest is due 10 s after the last, so some of these put the store back between an audit and that manifest.
    for wait in 1..12 {
        let (mut world, mut client) = busy();
        let backup = world.store.clone();
        world.call(&mut client, Request::Save).unwrap();
        world.run(&mut client, "c").unwrap();
        world.pass(seconds(wait));
        world.put_back(backup);
        world.pass(seconds(6));
        assert_recovers(&mut world, &["a", "b", "c"]);
    }
}

#[test]
fn a_workspace_still_opens_if_the_log_is_lost_before_it_has_been_saved_again() {
    let (mut world, mut client) = busy();
    let backup = world.store.clone();
    world.call(&mut client, Request::Save).unwrap();
    world.put_back(backup);
    world.agents.iter_mut().for_each(|agent| agent.connection = None);
    world.elect();
    world.pass(seconds(2));
    lose_log_and_agents(&mut world);
    world.pass(seconds(6));
    assert_eq!(world.ledger.damaged.values().next(), None);
    assert_eq!(world.ledger.workspaces.len(), 1);
}

#[test]
fn and_so_is_one_whose_backup_is_older_than_the_masters_log() {
    for lost_logs in 1..3 {
        let (mut world, _) = resting();
        let backup = world.store.clone();
        (0..lost_logs).for_each(|_| lose_log_and_agents(&mut world));
        save_step(&mut world, "b");
        world.put_back(backup);
        world.pass(seconds(12));
        assert_recovers(&mut world, &["a", "b"]);
    }
}

#[test]
fn and_so_is_one_whose_last_checkpoint_a_scrub_has_found_damaged() {
    let (mut world, _) = resting();
    world.store.retain(|path, _| !path.contains("/parts/"));
    world.pass(seconds(90));
    assert_recovers(&mut world, &["a"]);
}

#[test]
fn a_part_that_was_missing_and_is_found_damaged_is_not_cleared_by_a_listing() {
    let (mut world, mut client) = resting();
    let parts: Vec<_> = world.store.keys().filter(|path| path.contains("/parts/")).cloned().collect();
    world.store.retain(|path, _| !parts.contains(path));
    world.call(&mut client, Request::Scrub).unwrap();
    world.store.extend(parts.into_iter().map(|path| (path, b"rot".to_vec())));
    world.call(&mut client, Request::Scrub).unwrap();
    world.call(&mut client, Request::Save).unwrap();
    assert_recovers(&mut world, &["a"]);
}

#[test]
fn masters_with_no_log_take_no_other_store_while_an_agent_knows_of_the_real_one() {
    for is_meant in [false, true] {
        let mut world = World::new();
        save_step(&mut world, "saved");
        let real = std::mem::replace(&mut world.store, [("identity".into(), "8 8".into())].into());
        lose_log(&mut world);
        let mut client = world.stranger("later", None);
        let refusal = world.open(&mut client);
        assert!(
            matches!(&refusal, Err(Error::Unavailable(why)) if why.contains("restart the agents")),
            "{refusal:?}"
        );
        assert_eq!((world.store.len(), world.ledger.store), (1, None));
        if is_meant {
            (0..3).for_each(|machine| world.reboot(machine));
            world.elect();
        } else {
            world.store = real;
        }
        world.pass(seconds(2));
        let mut client = world.client("later");
        assert_eq!(world.history(&mut client).len(), usize::from(!is_meant));
    }
}
