//! The leader decides who may have a parcel and for how long, and which shards a read pins.

use stepwise_protocol::client::{CallId, Error, NEWS, Reply, Request};
use stepwise_protocol::control::Report;
use stepwise_protocol::parcel::{DepotAnswer, DepotRequest, Item, Layout, ParcelId, Purpose};
use stepwise_protocol::{Rows, Ticket};
use stepwise_tensor::{DType, Tensor};

use super::world::{Client, PARAMETER, World, seconds};
use crate::Input;

const PARCEL: ParcelId = ParcelId(77);

fn started() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "first").unwrap();
    world.take_launches();
    (world, client)
}

/// Submits a step, and has it staged with 800 bytes of fetches in a parcel.
fn stage_with_parcel(world: &mut World, client: &mut Client) -> (CallId, Purpose) {
    let step = world.submit(client, "large");
    let purpose = Purpose::Fetches(world.take_launches()[0].key);
    let items = vec![Item::Absent(Layout { dtype: DType::I64, shape: vec![100] })];
    world.report(PARAMETER, Report::Parcel(purpose, PARCEL, items));
    assert!(matches!(world.reply(client, NEWS), Some(Ok(Reply::Parcel(call, _))) if call == step));
    (step, purpose)
}

#[test]
fn a_commit_waits_for_its_fetches_to_be_collected_but_not_for_long() {
    for is_collected in [true, false] {
        let (mut world, mut client) = started();
        let (step, _) = stage_with_parcel(&mut world, &mut client);
        assert_eq!(world.reply(&client, step), None);
        match is_collected {
            true => drop(world.call(&mut client, Request::Collected(vec![PARCEL]))),
            false => world.pass(seconds(2)),
        }
        assert!(matches!(world.reply(&client, step), Some(Ok(Reply::CommittedWithParcel(.., PARCEL)))));
    }
}

#[test]
fn a_parcel_is_forwarded_once_and_to_its_own_client_and_ends_with_that_session() {
    let (mut world, mut client) = started();
    let mut other = world.client("other");
    let (_, purpose) = stage_with_parcel(&mut world, &mut client);
    let get = Request::Forward(DepotRequest::Get(PARCEL, 0, 800));
    assert!(matches!(world.call(&mut other, get.clone()), Err(Error::Invalid(_))));
    world.call(&mut other, Request::Collected(vec![PARCEL])).unwrap();
    assert_eq!(world.call(&mut client, get.clone()), Ok(Reply::Done));
    assert!(matches!(world.call(&mut client, get), Err(Error::Invalid(_))));
    assert!(world.coordinator.cx.parcels.has(purpose));
    world.reconnect(&mut client);
    world.pass(seconds(1));
    assert!(!world.coordinator.cx.parcels.has(purpose));
}

#[test]
fn a_client_that_asks_the_leader_for_a_discarded_parcel_hears_that_it_is_gone() {
    let (mut world, mut client) = started();
    let (_, purpose) = stage_with_parcel(&mut world, &mut client);
    world.coordinator.cx.discard_parcel(purpose);
    world.call(&mut client, Request::Forward(DepotRequest::Get(PARCEL, 0, 800))).unwrap_err();
    assert_eq!(world.reply(&client, NEWS), Some(Ok(Reply::Forwarded(DepotAnswer::Gone(PARCEL)))));
}

#[test]
fn a_snapshot_of_some_rows_pins_only_their_shards() {
    let (mut world, mut client) = started();
    let pin = Request::PinRows(vec![("v".into(), 0..2)]);
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, pin) else { panic!() };
    world.submit(&mut client, "next");
    let watermark = world.take_launches().remove(0).watermark;
    let own = watermark.row_pins[0].1;
    let pins = [(own, 1..3), (own, 2..4), (own.next(), 0..2)]
        .map(|(id, rows)| watermark.for_shard(id, rows).pins.clone());
    assert_eq!(pins, [vec![Ticket(1)], vec![], vec![]]);
    let mut read = |rows| world.call(&mut client, Request::Read(snapshot, "v".into(), Rows::Range(rows)));
    assert!(read(0..2).is_ok() && matches!(read(1..3), Err(Error::Invalid(_))));
}

#[test]
fn a_client_that_pauses_for_minutes_in_a_read_is_told_to_start_again() {
    let (mut world, mut client) = started();
    let pin = Request::PinRows(vec![("v".into(), 0..2)]);
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, pin) else { panic!() };
    let read = Request::Read(snapshot, "v".into(), Rows::Range(0..2));
    world.call(&mut client, read.clone()).unwrap();
    world.pass(seconds(125));
    assert_eq!(world.call(&mut client, read), Err(Error::snapshot_gone()));
}

#[test]
fn a_paused_clients_fetches_are_kept_for_as_long_as_its_connection() {
    let (mut world, mut client) = started();
    let (_, purpose) = stage_with_parcel(&mut world, &mut client);
    world.pass(seconds(125));
    assert!(world.coordinator.cx.parcels.has(purpose));
}

#[test]
fn a_small_read_that_a_rollback_overtakes_gives_no_later_state() {
    let (mut world, mut trainer) = started();
    let Ok(Reply::Saved(checkpoint)) = world.call(&mut trainer, Request::Save) else { panic!() };
    world.launches = None;
    world.run(&mut trainer, "undone").unwrap();
    let mut reader = world.client("reader");
    let peek = Request::Peek("v".into(), Layout { dtype: DType::I64, shape: vec![4] }, Rows::Range(0..1));
    world.agents[PARAMETER].stalled = Some(Vec::new());
    let read = world.send(&mut reader, peek);
    let restore = world.send(&mut trainer, Request::Restore(checkpoint.id));
    world.wait(&trainer, restore).unwrap();
    world.wake(PARAMETER);
    assert!(matches!(world.wait(&reader, read), Err(Error::StepsLost(_))));
}

#[test]
fn a_small_read_waits_for_the_record_of_a_step_only_if_it_sees_that_step() {
    for sees_step in [false, true] {
        let (mut world, mut trainer) = started();
        let mut reader = world.client("reader");
        world.submit(&mut trainer, "next");
        let launch = world.take_launches().remove(0);
        let peek = Request::Peek("v".into(), Layout { dtype: DType::I64, shape: vec![4] }, Rows::Range(0..1));
        world.stalled = Some(Vec::new());
        world.agents[PARAMETER].stalled = (!sees_step).then(Vec::new);
        world.stage(&launch);
        let read = world.send(&mut reader, peek);
        world.wake(PARAMETER);
        assert!(!world.stalled.as_ref().unwrap().is_empty(), "the step's record is on its way");
        assert_eq!(world.reply(&reader, read), None, "the leader has yet to be confirmed");
        world.input(Input::Confirmed);
        if sees_step {
            assert_eq!(world.reply(&reader, read), None);
            world.release_log();
        }
        let row = Tensor::from_slice(&[1], &[if sees_step { 200_i64 } else { 100 }]).unwrap();
        assert_eq!(world.reply(&reader, read), Some(Ok(Reply::Rows(row))));
    }
}
