//! Users whose requests stop leaders are barred.

use super::{call_as, open_as, shared_workspace};
use crate::tests::sharing::{adding_to, client_of};
use crate::tests::world::{World, seconds, step};
use crate::{Input, Payer};
use std::panic::{AssertUnwindSafe, catch_unwind};
use stepwise_protocol::client::{Allowance, CallId, Error, Request, Subject};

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
