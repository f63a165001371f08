//! What a save waits for in the store.

use stepwise_protocol::client::{Allowance, Reply, Request, Subject};

use super::{recovered_history, save_steps};
use crate::StoreCall;
use crate::tests::old_disks::busy;
use crate::tests::world::seconds;

/// On a slow store, a save takes as long as the requests that it makes one after another.
#[test]
fn a_save_waits_for_five_rounds_of_requests_after_its_parts() {
    let (mut world, mut client) = busy();
    world.pass(seconds(2));
    world.holds_call = |_| true;
    world.saves = Some(Vec::new());
    let call = world.send(&mut client, Request::Save);
    world.release_calls();
    world.release_saves();
    for _ in 0..5 {
        assert_eq!(world.reply(&client, call), None);
        world.release_calls();
    }
    assert!(matches!(world.reply(&client, call), Some(Ok(Reply::Saved(_)))));
}

/// The first try at every read is held, until the save has been acknowledged without it.
#[test]
fn a_save_does_not_wait_for_reads_that_straggle() {
    let (mut world, mut client) = busy();
    let allowance = Allowance { memory_bytes: Some(1 << 40), ..Allowance::default() };
    world.call(&mut client, Request::Allow(Subject::EachUser, allowance)).unwrap();
    world.pass(seconds(2));
    world.holds_call = |call| matches!(call, StoreCall::Get(_) | StoreCall::List(_));
    let (call, mut stragglers) = (world.send(&mut client, Request::Save), Vec::new());
    for _ in 0..4 {
        assert_eq!(world.reply(&client, call), None);
        stragglers.append(&mut world.held_calls);
        world.pass(seconds(2));
        world.release_calls();
    }
    assert!(matches!(world.reply(&client, call), Some(Ok(Reply::Saved(_)))), "{stragglers:?}");

    world.holds_call = |_| false;
    world.held_calls.append(&mut stragglers);
    world.release_calls();
    save_steps(&mut world, &mut client, &["c"]);
    assert_eq!(recovered_history(&mut world), ["a", "b", "c"]);
}
