//! Revocations and limits outlast damage to the store's file of them.

use super::{call_as, is_denied, open_as, shared_workspace};
use crate::tests::world::{Outcome, World, seconds};
use stepwise_ledger::Ledger;
use stepwise_protocol::client::{Allowance, Error, Reply, Request, Subject};
use stepwise_protocol::limits::Limit;
use stepwise_protocol::watch::Watch;

/// Revokes Mallory, and then damages the file that says so. Gives its path, and what it held.
fn damage_allowances(world: &mut World) -> (String, Vec<u8>) {
    call_as(world, None, Request::Revoke("mallory".into())).unwrap();
    let (path, bytes) = world.store.iter_mut().rfind(|(path, _)| path.contains("allowances")).unwrap();
    let sound = bytes.clone();
    *bytes.last_mut().unwrap() ^= 1;
    (path.clone(), sound)
}

/// No agent is left to remember a revocation either.
pub(super) fn lose_log_and_agents(world: &mut World) {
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
