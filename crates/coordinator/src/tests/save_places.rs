//! A save has one place in the order, whatever becomes of its connection or its leader.

use stepwise_program::Placer;
use stepwise_protocol::client::{CallId, Checkpoint, CompiledId, Error, Reply, Request, Submit};
use stepwise_protocol::control::{ChoreError, Report};
use stepwise_protocol::keeps::Keep;

use super::sharing::adding_to;
use super::world::{Client, World, number, seconds, step};

pub fn named(name: &str, full: bool) -> Request {
    Request::SaveKept { keep: Keep::Name(name.into()), full }
}

pub fn saved(outcome: Result<Reply, Error>) -> Checkpoint {
    match outcome {
        Ok(Reply::Saved(checkpoint)) => checkpoint,
        other => panic!("{other:?}"),
    }
}

fn every_kind() -> [Request; 4] {
    [Request::Save, Request::SaveFull, named("night", false), named("night", true)]
}

fn has_variable(world: &World, checkpoint: &Checkpoint) -> bool {
    let metadata = &world.ledger.workspaces.values().next().unwrap().metadata;
    !metadata.find_checkpoint(&checkpoint.id).unwrap().variables.is_empty()
}

/// One step has committed, and the shards hold back their saves. A full one takes two stages.
fn holding() -> (World, Client, Client) {
    let mut world = World::new();
    world.settings.first_stage_bytes = 1;
    world.elect();
    let (mut keeper, other) = (world.client("keeper"), world.client("other"));
    world.run(&mut keeper, "a").unwrap();
    world.saves = Some(Vec::new());
    (world, keeper, other)
}

fn send_drop(world: &mut World, client: &mut Client) -> CallId {
    world.send(client, Request::DropVariable("v".into()))
}

fn send_again(world: &mut World, client: &mut Client, call: CallId, save: Request) -> Result<Reply, Error> {
    world.open(client).unwrap();
    world.send_as(client, call, save);
    world.release_saves();
    world.wait(client, call)
}

#[test]
fn every_stage_holds_a_later_drop_back_under_any_leader() {
    for (save, elects) in every_kind().into_iter().flat_map(|it| [(it.clone(), false), (it, true)]) {
        let (mut world, mut keeper, mut other) = holding();
        let call = world.send(&mut keeper, save.clone());
        if elects {
            world.elect();
            world.open(&mut other).unwrap();
        }
        let drop = send_drop(&mut world, &mut other);
        world.release_saves();
        assert_eq!(world.wait(&other, drop), Ok(Reply::Done));
        let checkpoint = saved(send_again(&mut world, &mut keeper, call, save.clone()));
        assert!(has_variable(&world, &checkpoint), "{save:?} {elects}");
    }
}

#[test]
fn a_named_save_keeps_its_step_under_the_next_leader() {
    for ends_first in [false, true] {
        let (mut world, mut keeper, mut other) = holding();
        let call = world.send(&mut keeper, named("night", false));
        world.run(&mut other, "b").unwrap();
        world.elect();
        if ends_first {
            world.release_saves();
            world.pass(seconds(1));
        }
        let checkpoint = saved(send_again(&mut world, &mut keeper, call, named("night", false)));
        assert_eq!((checkpoint.step.0, checkpoint.names), (1, vec!["night".into()]));
    }
}

#[test]
fn one_that_was_still_waiting_is_made_again_only_if_its_place_can_be_had() {
    for (save, change) in
        every_kind().into_iter().flat_map(|it| ["", "step", "drop"].map(|by| (it.clone(), by)))
    {
        let (mut world, mut keeper, mut other) = holding();
        world.send(&mut other, Request::Save);
        let call = world.send(&mut keeper, save.clone());
        world.elect();
        world.release_saves();
        world.reconnect(&mut other);
        match change {
            "step" => _ = world.run(&mut other, "b").unwrap(),
            "drop" => _ = world.call(&mut other, Request::DropVariable("v".into())).unwrap(),
            _ => {}
        }
        let must_fail = change == "drop" || change == "step" && matches!(save, Request::SaveKept { .. });
        match send_again(&mut world, &mut keeper, call, save.clone()) {
            Err(Error::Checkpoint(_)) if must_fail => {}
            Ok(Reply::Saved(checkpoint)) if !must_fail => assert!(has_variable(&world, &checkpoint)),
            other => panic!("{save:?} after {change}: {other:?}"),
        }
    }
}

#[test]
fn one_that_is_sent_again_behind_its_sessions_drop_gets_its_first_answer() {
    for save in every_kind() {
        let (mut world, mut keeper, _) = holding();
        let call = world.send(&mut keeper, save.clone());
        let drop = send_drop(&mut world, &mut keeper);
        world.release_saves();
        let first = saved(world.wait(&keeper, call));
        world.wait(&keeper, drop).unwrap();
        assert_eq!(saved(send_again(&mut world, &mut keeper, call, save)), first);
    }
}

#[test]
fn a_save_has_no_variable_that_its_session_makes_afterwards() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    world.submit(&mut client, "a");
    let save = world.send(&mut client, named("night", false));
    let compile = Request::Compile(CompiledId(1), Box::new(adding_to("later")), Placer::Cost);
    let compile = world.send(&mut client, compile);
    world.pass(seconds(1));
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    let checkpoint = saved(world.wait(&client, save));
    assert!(world.wait(&client, compile).is_ok());
    let metadata = &world.ledger.workspaces.values().next().unwrap().metadata;
    assert_eq!(metadata.find_checkpoint(&checkpoint.id).unwrap().variables.len(), 1);
}

#[test]
fn nor_one_that_a_later_step_makes_again() {
    let mut world = World::new();
    let mut client = world.client("run");
    world
        .call(&mut client, Request::Compile(CompiledId(1), Box::new(adding_to("later")), Placer::Cost))
        .unwrap();
    world.call(&mut client, Request::DropVariable("later".into())).unwrap();
    world.take_launches();
    world.submit(&mut client, "a");
    let save = world.send(&mut client, named("night", false));
    let Request::Submit(submit) = step("b", 1, 0) else { unreachable!() };
    let later = world.send(&mut client, Request::Submit(Submit { compiled: CompiledId(1), ..submit }));
    world.pass(seconds(1));
    world.launches.take().unwrap().iter().for_each(|launch| world.stage(launch));
    let checkpoint = saved(world.wait(&client, save));
    assert_eq!(number(world.wait(&client, later)), Ok(2));
    let metadata = &world.ledger.workspaces.values().next().unwrap().metadata;
    assert_eq!(metadata.find_checkpoint(&checkpoint.id).unwrap().variables.len(), 1);
}

#[test]
fn a_reshard_that_is_sent_again_does_not_undo_a_later_one() {
    let (mut world, mut first, mut second) = holding();
    world.release_saves();
    let reshard = |count| Request::Reshard(vec![("v".into(), count)]);
    let call = world.send(&mut first, reshard(3));
    world.wait(&first, call).unwrap();
    world.call(&mut second, reshard(4)).unwrap();
    world.elect();
    assert_eq!(send_again(&mut world, &mut first, call, reshard(3)), Ok(Reply::Done));
    let metadata = &world.ledger.workspaces.values().next().unwrap().metadata;
    assert_eq!(metadata.variable("v").unwrap().1.homes.len(), 4);
}

#[test]
fn a_reshard_that_is_sent_again_gets_its_first_answer_whatever_has_followed_it() {
    let reshard = |count| Request::Reshard(vec![("v".into(), count)]);
    let sequels: [fn(&mut World, &mut Client, &mut Client); 2] = [
        |world, first, _| _ = world.call(first, Request::Share(Vec::new())).unwrap(),
        |world, _, second| {
            let Ok(Reply::Checkpoints(kept)) = world.call(second, Request::Checkpoints) else { panic!() };
            world.call(second, Request::Restore(kept[0].id.clone())).unwrap();
        },
    ];
    let outcomes = sequels.map(|sequel| {
        let (mut world, mut first, mut second) = holding();
        world.release_saves();
        let call = world.send(&mut first, reshard(3));
        world.wait(&first, call).unwrap();
        world.call(&mut second, reshard(4)).unwrap();
        sequel(&mut world, &mut first, &mut second);
        world.elect();
        let answer = send_again(&mut world, &mut first, call, reshard(3));
        let metadata = &world.ledger.workspaces.values().next().unwrap().metadata;
        (answer, metadata.variable("v").unwrap().1.homes.len())
    });
    assert_eq!(outcomes, [(Ok(Reply::Done), 4), (Ok(Reply::Done), 4)]);
}

#[test]
fn a_named_save_keeps_its_step_when_the_one_ahead_of_it_begins_again() {
    let (mut world, mut keeper, _) = holding();
    let calls = [(Request::Save, "b"), (named("night", false), "c")].map(|(save, key)| {
        let call = world.send(&mut keeper, save);
        world.run(&mut keeper, key).unwrap();
        call
    });
    let (machine, order) = world.saves.take().unwrap().remove(0);
    world.report(machine, Report::Chore(order.id, Err(ChoreError::Spent)));
    assert_eq!(calls.map(|call| saved(world.wait(&keeper, call)).step.0), [2, 2]);
}

#[test]
fn ordinary_saves_pass_a_drop_that_waits_for_a_full_one() {
    let (mut world, mut keeper, mut other) = holding();
    world.send(&mut keeper, Request::SaveFull);
    let drop = send_drop(&mut world, &mut other);
    let calls = [Request::Save, Request::SaveFull].map(|save| world.send(&mut keeper, save));
    world.release_saves();
    let checkpoints = calls.map(|call| saved(world.wait(&keeper, call)));
    assert_eq!(checkpoints.map(|it| has_variable(&world, &it)), [true, false]);
    assert_eq!(world.wait(&other, drop), Ok(Reply::Done));
}

#[test]
fn the_newest_of_the_unfinished_saves_goes_on() {
    for save in [Request::Save, Request::SaveFull] {
        let mut world = World::new();
        let mut client = world.client("run");
        world.run(&mut client, "a").unwrap();
        world.store_is_down = true;
        for key in ["b", "c", "d"] {
            world.run(&mut client, key).unwrap();
            let outcome = world.call(&mut client, save.clone());
            assert!(matches!(outcome, Err(Error::SaveUnfinished(_))), "{outcome:?}");
        }
        world.store_is_down = false;
        world.pass(seconds(30));
        assert_eq!(world.ledger.workspaces.values().next().unwrap().metadata.saved_step().0, 4);
    }
}

#[test]
fn a_waiting_save_keeps_its_step_unless_the_queue_would_take_ten_seconds() {
    for (first_takes, step) in [(3, 3), (4, 4)] {
        let (mut world, mut keeper, _) = holding();
        let calls = ["b", "c", "d"].map(|key| {
            world.run(&mut keeper, key).unwrap();
            world.send(&mut keeper, Request::Save)
        });
        world.pass(seconds(first_takes));
        world.release_saves();
        assert_eq!(saved(world.wait(&keeper, calls[1])).step.0, step);
    }
}
