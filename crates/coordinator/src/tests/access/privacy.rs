//! Errors and vitals tell a user nothing of other users' workspaces.

use super::allowances::lose_log_and_agents;
use super::{call_as, open_as, shared_workspace};
use crate::tests::world::World;
use crate::{Input, StoreCallId};
use stepwise_protocol::client::{Error, Reply, Request};
use stepwise_protocol::control::{ChoreError, Report};
use stepwise_protocol::watch::{VitalsReport, Watch};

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
    manifests.for_each(|bytes| bytes.insert("stepwise manifest ".len(), b'9'));
    lose_log_and_agents(&mut world);
    let Err(Error::Checkpoint(refusal)) = open_as(&mut world, Some("ada"), None) else { panic!() };
    assert!(refusal.contains("in version 99 of the format") && !refusal.contains("damaged"), "{refusal}");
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
