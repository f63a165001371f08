//! Parcels, between a session and scripted depots.

use std::collections::VecDeque;

use stepwise_protocol::client::NEWS;
use stepwise_protocol::parcel::{DepotAnswer, Item, Layout, Parcel, ParcelId, piece_of};

use super::*;

fn five_megabytes() -> Tensor {
    Tensor::from_slice(&[625_000], &Vec::from_iter(0..625_000_i64)).unwrap()
}

fn serve(contents: &Tensor, request: DepotRequest) -> DepotAnswer {
    match request {
        DepotRequest::Ping => DepotAnswer::Pong,
        DepotRequest::Get(id, start, most) => {
            DepotAnswer::Piece(id, start, piece_of(std::slice::from_ref(contents), start, most).unwrap())
        }
        DepotRequest::Put(id, start, piece) => DepotAnswer::Taken(id, start + piece.bytes().len()),
    }
}

/// A step that has committed as step 1, with its fetch in a parcel of the call's own number.
fn committed_with(world: &mut World, fetch: &Tensor) -> CallId {
    let (call, layout) = (world.submit("large"), Layout::of(fetch));
    let parcel =
        Parcel { id: ParcelId(call.0), address: "agent".into(), contents: Some(vec![layout.clone()]) };
    world.session.received(world.now, world.seen[0].0, NEWS, Ok(Reply::Parcel(call, parcel)));
    world.answer(
        call,
        Ok(Reply::CommittedWithParcel(StepNumber(1), vec![Item::Absent(layout)], ParcelId(call.0))),
    );
    call
}

/// Lets seconds pass, in which pieces and the answers to pings share a queue that drops nothing and empties at 600 kbit/s.
fn pass_on_a_thin_link(world: &mut World, seconds: u64, contents: &Tensor, leader_answers: bool) {
    let (leader, end) = (world.seen[0].0, world.now + Duration::from_secs(seconds));
    let (mut queue, mut free_at) = (VecDeque::new(), world.now);
    world.frozen.push("a");
    while world.now < end {
        for (link, request) in std::mem::take(&mut world.asked) {
            let bytes = if let DepotRequest::Get(.., bytes) = request { bytes } else { 0 };
            free_at = free_at.max(world.now) + Duration::from_secs_f64(bytes as f64 / 75e3);
            queue.push_back((free_at, link, Some(serve(contents, request))));
        }
        if std::mem::take(&mut world.unanswered_pings).contains(&leader) && leader_answers {
            queue.push_back((free_at, leader, None));
        }
        world.now += TICK;
        while let Some((_, link, answer)) = queue.pop_front_if(|(at, ..)| *at <= world.now) {
            match answer {
                Some(answer) => world.session.depot_answered(world.now, link, answer),
                None => world.session.received(world.now, link, CallId(0), Ok(Reply::Done)),
            }
        }
        world.session.tick(world.now);
        world.settle();
    }
}

#[test]
fn calls_wait_for_as_long_as_their_parcels_take_on_a_thin_link() {
    let (mut world, fetch) = (World::new(), five_megabytes());
    let steps = [(); 2].map(|()| committed_with(&mut world, &fetch));
    let save = world.call(Request::Save);
    pass_on_a_thin_link(&mut world, 140, &fetch, true);
    assert!(
        steps
            .iter()
            .all(|step| world.outcomes[step] == Ok(Reply::Committed(StepNumber(1), vec![fetch.clone()])))
    );
    assert!(!world.outcomes.contains_key(&save));
}

#[test]
fn a_parcel_that_goes_on_arriving_does_not_put_off_the_error_of_a_frozen_leader() {
    let (mut world, fetch) = (World::new(), five_megabytes());
    let step = committed_with(&mut world, &fetch);
    pass_on_a_thin_link(&mut world, 30, &fetch, false);
    assert_eq!(world.outcomes[&step], Err(Error::ResultExpired(StepNumber(1))));
}

#[test]
fn a_parcel_goes_on_by_way_of_the_leader_once_its_depot_is_silent() {
    let (mut world, fetch) = (World::new(), five_megabytes());
    let step = committed_with(&mut world, &fetch);
    for (link, request) in std::mem::take(&mut world.asked) {
        world.session.depot_answered(world.now, link, serve(&fetch, request));
    }
    world.pass(4);
    while !world.seen.is_empty() {
        if let (link, _, Request::Forward(request)) = world.seen.remove(0) {
            world.session.received(world.now, link, NEWS, Ok(Reply::Forwarded(serve(&fetch, request))));
            world.settle();
        }
    }
    assert_eq!(world.outcomes[&step], Ok(Reply::Committed(StepNumber(1), vec![fetch])));
}

#[test]
fn a_step_whose_feeds_get_nowhere_fails_in_time_though_its_leader_vouches_for_it() {
    let mut world = World::new();
    let step = world.session.submit(world.now, world.step, "large".into(), vec![five_megabytes()]);
    world.settle();
    assert!(matches!(&world.seen[0].2, Request::Submit(step) if step.feeds.is_empty()));
    let parcel = Parcel { id: ParcelId(1), address: "agent".into(), contents: None };
    world.session.received(world.now, world.seen[0].0, NEWS, Ok(Reply::Parcel(step, parcel)));
    world.pass(30);
    assert_eq!(world.outcomes[&step], unknown("large"));
}
