//! Steps that overtake each other, and users who share a cluster.

use stepwise_graph::{Graph, Op, Step, TensorType};
use stepwise_ledger::Ledger;
use stepwise_program::Placer;
use stepwise_protocol::client::{
    Allowance, CompiledId, Error, Priority, Reply, Request, Subject, UNNAMED_RUN,
};
use stepwise_protocol::step::Launch;
use stepwise_protocol::{Epoch, StepNumber};
use stepwise_tensor::{DType, Tensor};

use super::world::{COMPUTE, Client, World, adding, number, seconds};

pub fn adding_to(name: &str) -> Step {
    adding(name, Tensor::scalar(0i64), 4)
}

pub fn reading_v() -> Step {
    reading(&["v"])
}

pub fn reading(names: &[&str]) -> Step {
    let mut graph = Graph::default();
    let declare = |name: &&str| graph.declare(adding_to(name).graph.variables()[0].clone()).unwrap();
    let variables: Vec<_> = names.iter().map(declare).collect();
    let mut add = |op| graph.add(op, &[], Default::default()).unwrap().into();
    let x = add(Op::Input { name: "x".into(), ty: TensorType::fixed(DType::I64, &[]) });
    let values: Vec<_> = variables.into_iter().map(Op::Read).map(add).collect();
    Step::prune(&graph, &[x], &values, &[]).unwrap()
}

fn compile(world: &mut World, client: &mut Client, step: Step) -> Result<Reply, Error> {
    world.call(client, Request::Compile(CompiledId(0), Box::new(step), Placer::Cost))
}

pub fn client_of(world: &mut World, workspace: &str, user: Option<&str>, step: Step) -> Client {
    let mut client = world.stranger(UNNAMED_RUN, user);
    client.open.workspace = workspace.into();
    let existing = world.ledger.workspaces.values().find(|it| it.metadata.name == workspace);
    client.open.owner = existing.and_then(|it| it.metadata.owner.clone());
    world.open(&mut client).unwrap();
    compile(world, &mut client, step).unwrap();
    client
}

fn launch_of(world: &mut World) -> Launch {
    let [launch] = world.take_launches().try_into().unwrap();
    launch
}

fn allow(world: &mut World, subject: Subject, memory_bytes: Option<u64>, priority: Option<Priority>) {
    let mut operator = world.client("operator");
    world
        .call(
            &mut operator,
            Request::Allow(subject, Allowance { memory_bytes, priority, ..Allowance::default() }),
        )
        .unwrap();
}

#[test]
fn a_step_overtakes_one_that_it_shares_nothing_with_and_no_other() {
    let mut world = World::new();
    let (mut slow, mut rival) = (world.client("slow"), world.client("rival"));
    let mut quick = client_of(&mut world, "w", None, adding_to("u"));
    world.take_launches();
    let calls = [world.submit(&mut slow, "a"), world.submit(&mut rival, "b"), world.submit(&mut quick, "c")];
    let launches = world.take_launches();
    launches[1..].iter().for_each(|launch| world.stage(launch));
    assert_eq!(world.reply(&quick, calls[2]).map(number), Some(Ok(1)));
    assert_eq!(world.reply(&rival, calls[1]), None);

    world.submit(&mut quick, "d");
    let watermark = launch_of(&mut world).watermark;
    assert_eq!(
        launches.iter().map(|it| watermark.has_passed(it.key.ticket)).collect::<Vec<_>>(),
        [false, false, true]
    );
    world.stage(&launches[0]);
    assert_eq!(number(world.wait(&rival, calls[1])), Ok(3));
    assert_eq!(world.history(&mut slow), ["c", "a", "b"]);
}

#[test]
fn a_reader_that_is_overtaken_keeps_its_place_and_its_versions() {
    let mut world = World::new();
    let mut trainer = world.client("trainer");
    let mut reader = client_of(&mut world, "w", None, reading_v());
    world.take_launches();
    let reading = world.submit(&mut reader, "read");
    let held = launch_of(&mut world);
    for step in 2..40 {
        let call = world.submit(&mut trainer, &step.to_string());
        let launch = launch_of(&mut world);
        assert!(step == 2 || launch.watermark.pins == [held.versions[0].ticket]);
        world.stage(&launch);
        assert_eq!(world.reply(&trainer, call).map(number), Some(Ok(step)));
    }
    assert!(matches!(world.call(&mut trainer, Request::Save), Ok(Reply::Saved(_))));
    assert_eq!(world.history(&mut trainer)[0], "2");

    // The checkpoint has passed it, so it is not answered until recovery from the store would know of it.
    let manifests = world.store.clone();
    world.stage(&held);
    assert_eq!(number(world.wait(&reader, reading)), Ok(1));
    assert_ne!(world.store, manifests);
    assert_eq!(world.history(&mut trainer)[..2], ["read", "2"]);
}

#[test]
fn no_step_is_heard_of_while_recovery_would_forget_the_one_before_it_in_its_run() {
    let mut world = World::new();
    let mut trainer = world.client("trainer");
    let mut reader = client_of(&mut world, "w", None, reading_v());
    world.take_launches();
    let first = world.submit(&mut reader, "first");
    let held = launch_of(&mut world);
    world.launches = None;
    assert_eq!(world.run(&mut trainer, "saved"), Ok(2));
    world.call(&mut trainer, Request::Save).unwrap();

    world.store_is_full = true;
    world.stage(&held);
    let unknown = |key: &str| Err(Error::OutcomeUnknown(key.into()));
    assert_eq!(number(world.wait(&reader, first)), unknown("first"));
    assert_eq!(world.run(&mut reader, "second"), unknown("second"));
    assert_eq!(world.run(&mut reader, "second"), unknown("second"), "nor is its retry");
    assert_eq!(world.run(&mut trainer, "other"), Ok(4), "other runs go on");
    let listed = world.call(&mut trainer, Request::History(StepNumber(0)));
    assert!(matches!(listed, Err(Error::Unavailable(_))), "a lost log would shorten {listed:?}");

    world.store_is_full = false;
    world.pass(seconds(5));
    world.run(&mut reader, "third").unwrap();
    assert_eq!(world.history(&mut reader), ["first", "saved", "second", "other", "third"]);
}

#[test]
fn a_reserved_number_that_an_epoch_ends_is_no_step() {
    let mut world = World::new();
    let mut trainer = world.client("trainer");
    let mut reader = client_of(&mut world, "w", None, reading_v());
    world.take_launches();
    let reading = world.submit(&mut reader, "read");
    world.submit(&mut trainer, "write");
    let launches = world.take_launches();
    world.stage(&launches[1]);

    world.launches = None;
    world.elect();
    world.open(&mut reader).unwrap();
    compile(&mut world, &mut reader, reading_v()).unwrap();
    world.send_as(&reader, reading, super::world::step("read", 1, 0));
    assert_eq!(number(world.wait(&reader, reading)), Ok(3));
    let history = world.call(&mut reader, Request::History(StepNumber(0)));
    assert_eq!(
        history,
        Ok(Reply::History(vec![(StepNumber(2), "write".into()), (StepNumber(3), "read".into())]))
    );
}

#[test]
fn a_lower_priority_runs_one_step_at_a_time_beside_a_higher_and_is_never_shut_out() {
    let mut world = World::new();
    allow(&mut world, Subject::Workspace("night".into()), None, Some(Priority::High));
    let mut night = client_of(&mut world, "night", None, adding_to("v"));
    let mut crowd: Vec<_> =
        (0..10).map(|n| client_of(&mut world, &n.to_string(), None, adding_to("v"))).collect();
    world.take_launches();
    (0..8).for_each(|key| _ = world.submit(&mut night, &key.to_string()));
    for client in &mut crowd {
        (0..8).for_each(|key| _ = world.submit(client, &key.to_string()));
    }
    let count = |launches: &[Launch], priority| launches.iter().filter(|it| it.priority == priority).count();
    let launches = world.take_launches();
    assert_eq!((count(&launches, Priority::High), count(&launches, Priority::Normal)), (8, 4));
    world.pass(seconds(1));
    assert_eq!(count(&world.take_launches(), Priority::Normal), 6);

    launches[..8].iter().for_each(|launch| world.stage(launch));
    world.pass(seconds(1));
    assert_eq!(count(&world.take_launches(), Priority::Normal), 70);
}

#[test]
fn a_quota_covers_all_of_a_users_workspaces_and_is_freed_by_a_drop() {
    let mut world = World::new();
    allow(&mut world, Subject::EachUser, Some(64), None);
    let mut first = client_of(&mut world, "first", Some("ada"), adding_to("v"));
    let mut second = client_of(&mut world, "second", Some("ada"), adding_to("v"));
    client_of(&mut world, "third", Some("bob"), adding_to("v"));
    assert!(matches!(compile(&mut world, &mut second, adding_to("u")), Err(Error::Placement(_))));
    let more = Request::Allow(
        Subject::User("ada".into()),
        Allowance { memory_bytes: Some(999), ..Allowance::default() },
    );
    assert!(matches!(world.call(&mut second, more), Err(Error::Denied(_))));
    world.call(&mut first, Request::DropWorkspace).unwrap();
    compile(&mut world, &mut second, adding_to("u")).unwrap();
}

#[test]
fn an_unnamed_run_leaves_no_entry_but_keeps_its_keys() {
    let mut world = World::new();
    let [mut one, mut other] = [(); 2].map(|()| client_of(&mut world, "w", None, adding_to("v")));
    assert_eq!((world.run(&mut one, "a"), world.run(&mut other, "a")), (Ok(1), Ok(1)));
    assert!(world.ledger.workspaces.values().all(|state| state.metadata.runs.is_empty()));
    world.call(&mut one, Request::EndRun).unwrap();
    assert!(matches!(world.run(&mut other, "a"), Err(Error::Invalid(_))));
}

#[test]
fn the_loss_of_a_machine_that_holds_and_runs_nothing_ends_no_epoch() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    let epochs = |world: &World| world.ledger.workspaces.values().map(|it| it.epoch).collect::<Vec<Epoch>>();
    let before = epochs(&world);
    world.disconnect(COMPUTE);
    assert_eq!((world.run(&mut client, "b"), epochs(&world)), (Ok(2), before));
}

#[test]
fn an_allowance_is_confirmed_only_once_no_old_or_empty_disk_can_undo_it() {
    let mut world = World::new();
    let ada = || Subject::User("ada".into());
    let quotas =
        |world: &World| world.ledger.allowances.values().map(|it| it.memory_bytes).collect::<Vec<_>>();
    allow(&mut world, ada(), Some(1), None);
    allow(&mut world, Subject::EachUser, Some(2), None);
    let old = world.ledger.clone();
    allow(&mut world, ada(), Some(3), None);
    allow(&mut world, Subject::EachUser, None, None);
    for disks in [old, Ledger::default()] {
        world.resume(disks);
        assert_eq!(quotas(&world), [Some(3)]);
    }

    let mut operator = world.client("operator");
    world.store_is_full = true;
    let request = Request::Allow(ada(), Allowance { memory_bytes: Some(4), ..Allowance::default() });
    assert!(
        matches!(world.call(&mut operator, request), Err(Error::Unconfirmed(why)) if why.contains("full"))
    );
    world.store_is_full = false;
    world.pass(seconds(2));
    world.resume(Ledger::default());
    assert_eq!(quotas(&world), [Some(4)]);
    assert_eq!(world.store.keys().filter(|path| path.contains("allowances")).count(), 1);
}
