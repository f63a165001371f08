//! Order, commit and keys.

use stepwise_graph::{Graph, NodeId, Op, Step, TensorType};
use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request, Submit};
use stepwise_protocol::control::Report;
use stepwise_protocol::step::{Failure, Launch};
use stepwise_protocol::{Rows, Ticket};
use stepwise_tensor::{DType, Tensor};

use super::world::{COMPUTE, World, adding, number, seconds, step};

fn fail(world: &mut World, launch: &Launch) {
    world.report(COMPUTE, Report::Failed(launch.key, Failure::new(NodeId(0), "bad")));
}

#[test]
fn steps_chain_their_versions_and_commit_in_order_within_the_window() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    let calls: Vec<_> = (0..20).map(|key| world.submit(&mut client, &key.to_string())).collect();
    let launches = world.take_launches();
    // The last quarter of the window is filled all at once, or not at all.
    assert_eq!(launches.len(), 13);
    assert!(launches.windows(2).all(|pair| pair[1].versions == [pair[0].key.version()]));

    world.stage(&launches[1]);
    assert_eq!(world.reply(&client, calls[1]), None);
    world.stage(&launches[0]);
    assert_eq!([0, 1].map(|at| number(world.reply(&client, calls[at]).unwrap())), [Ok(1), Ok(2)]);
    assert_eq!(launches.len() - 2 + world.take_launches().len(), 16);
}

#[test]
fn nothing_is_answered_or_folded_before_its_record_is_durable() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    let first = world.submit(&mut client, "a");
    world.stalled = Some(Vec::new());
    let launch = world.take_launches().remove(0);
    world.stage(&launch);
    world.submit(&mut client, "b");
    assert_eq!(world.reply(&client, first), None);
    assert_eq!(world.take_launches()[0].watermark.committed, Ticket(0));
    world.release_log();
    assert_eq!(number(world.reply(&client, first).unwrap()), Ok(1));
}

#[test]
fn a_leader_that_cannot_confirm_itself_answers_no_read() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.pass(seconds(2));
    world.stalled = Some(Vec::new());
    let pin = world.send(&mut client, Request::Pin);
    world.pass(seconds(2));
    assert_eq!(world.reply(&client, pin), None);
}

#[test]
fn a_failure_counts_only_once_its_step_is_first_and_takes_no_number() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    let calls = ["a", "b", "c"].map(|key| world.submit(&mut client, key));
    let old = world.take_launches();
    fail(&mut world, &old[1]);
    assert_eq!(world.reply(&client, calls[1]), None);
    fail(&mut world, &old[0]);
    assert!(matches!(world.reply(&client, calls[0]), Some(Err(Error::StepFailed(_)))));

    // The old epoch's reports say nothing of the new one's steps, though they have the same numbers.
    old.iter().for_each(|launch| world.stage(launch));
    assert_eq!(world.reply(&client, calls[1]), None);
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    assert_eq!([1, 2].map(|at| number(world.wait(&client, calls[at]))), [Ok(1), Ok(2)]);
}

#[test]
fn a_key_gives_its_first_outcome_at_any_leader_and_only_within_its_run() {
    let mut world = World::new();
    let mut client = world.client("run");
    let first = world.call(&mut client, step("a", 1, 0));
    world.elect();
    world.reconnect(&mut client);
    assert_eq!(world.call(&mut client, step("a", 1, 0)), first);
    assert_eq!(world.call(&mut client, step("a", 2, 0)), Err(Error::KeyConflict("a".into())));
    let mut other = world.client("other");
    assert_eq!(world.run(&mut other, "a"), Ok(2));
    world.call(&mut other, Request::EndRun).unwrap();
    assert!(matches!(world.run(&mut other, "a"), Err(Error::Invalid(_))));
}

#[test]
fn a_retry_joins_the_step_in_flight() {
    let mut world = World::new();
    let (mut one, mut two) = (world.client("run"), world.client("run"));
    world.take_launches();
    let calls = (world.submit(&mut one, "a"), world.submit(&mut two, "a"));
    let [launch] = &world.take_launches()[..] else { panic!("it ran twice") };
    world.stage(launch);
    assert_eq!(world.wait(&one, calls.0), world.wait(&two, calls.1));
    assert!(world.take_launches().is_empty());
}

#[test]
fn a_step_whose_failure_went_astray_does_not_commit_behind_later_ones() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    let failed = world.submit(&mut client, "a");
    let launch = world.take_launches().remove(0);
    fail(&mut world, &launch);
    world.launches = None;
    assert_eq!(world.run(&mut client, "b"), Ok(1));

    world.elect();
    world.reconnect(&mut client);
    world.send_as(&client, failed, step("a", 1, 0));
    assert!(matches!(world.wait(&client, failed), Err(Error::StepFailed(_))));
}

#[test]
fn a_flood_is_refused_and_its_streak_stays_broken_at_the_next_leader() {
    let mut world = World::new();
    world.settings.queued_steps = 2;
    world.elect();
    let mut client = world.client("run");
    world.take_launches();
    let calls = ["a", "b", "c", "d"].map(|key| world.submit(&mut client, key));
    assert!(matches!(world.wait(&client, calls[2]), Err(Error::Overloaded(_))));

    world.launches = None;
    world.elect();
    world.reconnect(&mut client);
    for (at, key) in [(0, "a"), (1, "b"), (3, "d")] {
        world.send_as(&client, calls[at], step(key, 1, 0));
    }
    assert!(matches!(world.wait(&client, calls[3]), Err(Error::Unavailable(_))));
    client.streak = 1;
    world.run(&mut client, "c").unwrap();
    assert_eq!(world.history(&mut client), ["a", "b", "c"]);
}

#[test]
fn a_later_connection_silences_earlier_ones_and_their_steps() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    world.submit(&mut client, "a");
    let (launch, mut earlier) = (world.take_launches().remove(0), client.clone());
    world.reconnect(&mut client);
    world.stage(&launch);
    assert!(world.history(&mut client).is_empty());

    world.elect();
    earlier.open.attempt -= 1;
    assert!(matches!(world.open(&mut earlier), Err(Error::Invalid(_))));
}

#[test]
fn a_snapshot_holds_its_place_while_training_goes_on() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    world.submit(&mut client, "a");
    let pin = world.send(&mut client, Request::Pin);
    world.submit(&mut client, "b");
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    let Ok(Reply::Pinned(snapshot, _)) = world.wait(&client, pin) else { panic!() };

    world.submit(&mut client, "c");
    assert_eq!(world.take_launches()[0].watermark.pins, [Ticket(1)]);
    let rows = Rows::Listed(Tensor::from_slice(&[4], &[3i64, 0, 3, 2]).unwrap());
    let read = world.call(&mut client, Request::Read(snapshot, "v".into(), rows));
    assert_eq!(read, Ok(Reply::Rows(Tensor::from_slice(&[4], &[103i64, 100, 103, 102]).unwrap())));
    let beyond = world.call(&mut client, Request::Read(snapshot, "v".into(), Rows::Range(0..5)));
    assert!(matches!(beyond, Err(Error::Invalid(_))));
    // These fit a client's message, but not a chore's. Their pages are never written, and so take no memory.
    let crowd = Rows::Listed(Tensor::private(DType::I64, &[(1 << 27) - 8]).unwrap());
    let read = world.send(&mut client, Request::Read(snapshot, "v".into(), crowd));
    assert!(matches!(world.reply(&client, read), Some(Err(Error::Limit(_)))));
}

#[test]
fn a_variable_has_one_declaration() {
    let mut world = World::new();
    let mut client = world.client("run");
    let other = Box::new(adding("v", Tensor::scalar(0i64), 6));
    let compile = Request::Compile(CompiledId(1), other, Placer::Cost);
    assert!(matches!(world.call(&mut client, compile.clone()), Err(Error::Graph(_))));
    world.call(&mut client, Request::DropVariable("v".into())).unwrap();
    assert!(matches!(world.call(&mut client, compile), Ok(Reply::Compiled(_))));
    assert!(matches!(world.run(&mut client, "a"), Err(Error::Graph(_))));
}

#[test]
fn a_workspace_is_open_only_to_its_owner_and_those_named() {
    let mut world = World::new();
    let (mut ada, mut bob) = (world.stranger("a", Some("ada")), world.stranger("b", Some("bob")));
    bob.open.owner = Some("ada".into());
    world.reconnect(&mut ada);
    assert!(matches!(world.open(&mut bob), Err(Error::Denied(_))));
    world.call(&mut ada, Request::Share(vec!["bob".into()])).unwrap();
    world.reconnect(&mut bob);
    assert_eq!(world.run(&mut bob, "a"), Ok(1));
    assert!(matches!(world.call(&mut bob, Request::DropWorkspace), Err(Error::Denied(_))));
    world.call(&mut ada, Request::Share(Vec::new())).unwrap();
    assert!(matches!(world.run(&mut bob, "b"), Err(Error::Denied(_))));
}

#[test]
fn a_share_that_is_sent_again_lets_no_one_back_in() {
    let mut world = World::new();
    let [mut one, mut two] = ["a", "b"].map(|run| world.stranger(run, Some("ada")));
    let mut bob = world.stranger("c", Some("bob"));
    bob.open.owner = Some("ada".into());
    world.reconnect(&mut one);
    world.reconnect(&mut two);
    let share = Request::Share(vec!["bob".into()]);
    let call = world.send(&mut one, share.clone());
    world.wait(&one, call).unwrap();
    world.call(&mut two, Request::Share(Vec::new())).unwrap();
    world.reconnect(&mut one);
    world.send_as(&one, call, share);
    assert_eq!(world.wait(&one, call), Ok(Reply::Done));
    assert!(matches!(world.open(&mut bob), Err(Error::Denied(_))));
}

#[test]
fn feeds_that_would_leave_no_room_for_their_launch_are_refused() {
    // Its pages are never touched, and so take no memory.
    let feed = Tensor::private(DType::Bool, &[(1 << 30) - 64]).unwrap();
    let mut graph = Graph::default();
    let input = Op::Input { name: "x".into(), ty: TensorType::of(&feed) };
    let x = graph.add(input, &[], Default::default()).unwrap().into();
    let echo = Step::prune(&graph, &[], &[x], &[]).unwrap();

    let mut world = World::new();
    let (mut client, compiled) = (world.client("run"), CompiledId(1));
    world.call(&mut client, Request::Compile(compiled, Box::new(echo), Placer::Cost)).unwrap();
    world.take_launches();
    let submit = Submit {
        outline: None,
        compiled,
        key: "k".into(),
        feeds: vec![feed],
        streak: 0,
        resent: false,
        doomed: false,
        unless: vec![],
        kind: None,
    };
    let call = world.send(&mut client, Request::Submit(submit));
    assert!(world.take_launches().is_empty());
    assert!(matches!(world.reply(&client, call), Some(Err(Error::Invalid(_)))));
}
