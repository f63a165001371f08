//! A call that waits behind others ends in time if they get nowhere, or if its own shards are gone.

use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Request, Submit};
use stepwise_tensor::Tensor;

use super::apart;
use crate::tests::reads::follow;
use crate::tests::sharing::{adding_to, client_of, reading};
use crate::tests::world::{number, seconds};

#[test]
fn a_step_or_a_save_whose_shard_is_gone_fails_in_time_however_far_back_it_is() {
    let (mut world, mut near, _) = apart();
    world.call(&mut near, Request::Compile(CompiledId(1), Box::new(adding_to("far")), Placer::Cost)).unwrap();
    world.disconnect(1);
    let ahead: Vec<_> = (0..20).map(|key| world.submit(&mut near, &key.to_string())).collect();
    let (compiled, feeds) = (CompiledId(1), vec![Tensor::scalar(1i64)]);
    let step = Submit {
        outline: None,
        compiled,
        key: "far".into(),
        feeds,
        streak: 0,
        resent: false,
        doomed: false,
        unless: vec![],
        kind: None,
    };
    let [save, innocent] = [world.send(&mut near, Request::Save), world.submit(&mut near, "innocent")];
    let step = world.send(&mut near, Request::Submit(step));
    assert!(matches!(world.wait(&near, step), Err(Error::Unavailable(why)) if why.contains("'far'")));
    assert!(matches!(world.reply(&near, save), Some(Err(Error::Unavailable(_)))));

    for call in ahead.into_iter().chain([innocent]) {
        world.take_launches().iter().for_each(|launch| world.stage(launch));
        assert!(world.wait(&near, call).is_ok());
    }
}

#[test]
fn a_step_is_not_held_up_by_a_reader_that_waits_for_a_stalled_step() {
    let (mut world, mut near, mut far) = apart();
    let mut reader = client_of(&mut world, "w", None, reading(&["v", "far"]));
    world.submit(&mut far, "stalled");
    world.take_launches();
    follow(&mut world, &mut reader);
    world.pass(seconds(1));
    let call = world.submit(&mut near, "behind");
    let launches = world.take_launches();
    let before = world.stalled_for(&mut near, call);
    world.agents[1].is_overdue = true;
    world.pass(seconds(10));
    assert_eq!(world.stalled_for(&mut near, call), before);
    launches.iter().for_each(|launch| world.stage(launch));
    assert!(world.wait(&near, call).is_ok());
}

#[test]
fn a_reader_that_goes_ahead_takes_no_number_until_a_write_commits() {
    let (mut world, mut near, mut far) = apart();
    let mut reader = client_of(&mut world, "w", None, reading(&["v", "far"]));
    let long = world.submit(&mut far, "long");
    let launched = world.take_launches();
    let (read, _) = follow(&mut world, &mut reader);
    world.pass(seconds(1));
    let call = world.submit(&mut near, "behind");
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    let behind = number(world.wait(&near, call)).unwrap();
    world.pass(seconds(1));
    let again = world.take_launches();
    assert_eq!(again.len(), 1, "the reader has been launched again");
    assert_eq!(world.ledger.workspaces.values().next().unwrap().metadata.head.0, behind);
    launched.iter().chain(&again).for_each(|launch| world.stage(launch));
    assert_eq!(
        [world.wait(&reader, read), world.wait(&far, long)].map(number),
        [Ok(behind + 1), Ok(behind + 2)]
    );
}

#[test]
fn a_commit_ahead_of_a_step_does_not_excuse_the_silence_of_its_own_shard() {
    let (mut world, mut near, _) = apart();
    world.call(&mut near, Request::Compile(CompiledId(1), Box::new(adding_to("far")), Placer::Cost)).unwrap();
    world.submit(&mut near, "near");
    let (compiled, feeds) = (CompiledId(1), vec![Tensor::scalar(1i64)]);
    let step = Submit {
        outline: None,
        compiled,
        key: "far".into(),
        feeds,
        streak: 0,
        resent: false,
        doomed: false,
        unless: vec![],
        kind: None,
    };
    let call = world.send(&mut near, Request::Submit(step));
    let first = world.take_launches().remove(0);
    world.agents[..2].iter_mut().for_each(|agent| agent.is_overdue = true);
    world.pass(seconds(18));
    world.stage(&first);
    world.pass(seconds(10));
    assert!(matches!(world.reply(&near, call), Some(Err(Error::Unavailable(_)))));
}
