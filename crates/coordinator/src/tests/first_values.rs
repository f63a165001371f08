//! What keeps the parts of imports and uploads in the store for as long as they are needed, and no longer.

use stepwise_graph::{Graph, Import, ImportSource, Initializer, Op, Step, UpdateKind, Variable, VariableRef};
use stepwise_program::Placer;
use stepwise_protocol::Part;
use stepwise_protocol::client::{CallId, CompiledId, Error, Reply, Request, Submit, Work};
use stepwise_protocol::control::{Chore, ChoreError, ChoreOutput, ImportFrom, Liveness, Report};
use stepwise_protocol::upload::UploadId;
use stepwise_tensor::Tensor;

use super::fence::lose_log;
use super::sharing::client_of;
use super::world::{Client, PARAMETER, World, adding, seconds, step};

pub fn starting_from(source: ImportSource) -> Request {
    let mut step: Step = adding("new", Tensor::scalar(0i64), 4);
    let import = Import::new(source, Initializer::Value(Tensor::scalar(0i64)));
    step.graph.set_initializer(VariableRef(0), Initializer::Import(Box::new(import))).unwrap();
    Request::Compile(CompiledId(1), Box::new(step), Placer::Cost)
}

fn count_paths(world: &World, within: &str) -> usize {
    world.store.keys().filter(|path| path.contains(within)).count()
}

/// "w" is saved, and "tonight" waits for its tasks to copy from that. Gives their clients, and the waiting call.
fn importing(world: &mut World) -> (Client, Client, CallId) {
    let mut source = world.client("run");
    world.run(&mut source, "a").unwrap();
    world.call(&mut source, Request::Save).unwrap();
    let mut client = client_of(world, "tonight", None, adding("other", Tensor::scalar(0i64), 4));
    world.loads = Some(Vec::new());
    let from = ImportSource::Checkpoint {
        workspace: "w".into(),
        variable: "v".into(),
        checkpoint: None,
        owner: None,
    };
    let call = world.send(&mut client, starting_from(from));
    world.pass(seconds(1));
    (source, client, call)
}

/// The parts that the held imports are to read.
fn source_paths(world: &World) -> Vec<String> {
    let recipes = world.loads.iter().flatten().filter_map(|(_, order)| match &order.chore {
        Chore::Import(order) if let ImportFrom::Checkpoint(recipe) = &order.from => Some(recipe),
        _ => None,
    });
    recipes.flat_map(|recipe| &recipe.saved).map(|part| part.path.clone()).collect()
}

#[test]
fn a_checkpoint_that_is_being_copied_outlasts_its_retention_and_its_workspace() {
    for is_dropped in [false, true] {
        let mut world = World::new();
        world.settings.checkpoints_kept = 1;
        world.elect();
        let (mut source, client, call) = importing(&mut world);
        let paths = source_paths(&world);
        assert_eq!(paths.len(), 2);
        let retire = |world: &mut World, source: &mut Client| {
            world.call(source, Request::SaveFull).unwrap();
        };
        if is_dropped {
            world.call(&mut source, Request::DropWorkspace).unwrap();
        } else {
            retire(&mut world, &mut source);
        }
        world.pass(seconds(60));
        assert!(paths.iter().all(|path| world.store.contains_key(path)));

        world.release_loads();
        assert!(matches!(world.wait(&client, call), Ok(Reply::Compiled(_))));
        if !is_dropped {
            retire(&mut world, &mut source);
        }
        world.pass(seconds(5));
        assert!(!paths.iter().any(|path| world.store.contains_key(path)));
        assert_eq!(count_paths(&world, "/initializers/"), 2);
    }
}

#[test]
fn the_parts_of_a_slow_import_are_kept_and_those_of_a_failed_one_are_not() {
    let mut world = World::new();
    let (_, mut client, call) = importing(&mut world);
    let [(machine, first), (other_machine, second)] = world.loads.take().unwrap().try_into().unwrap();
    world.chore(machine, first);
    let mut saver = client_of(&mut world, "tonight", None, adding("other", Tensor::scalar(0i64), 4));
    world.call(&mut saver, Request::Save).unwrap();
    world.pass(seconds(60));
    assert_eq!(count_paths(&world, "/initializers/"), 1);

    world.report(
        other_machine,
        Report::Chore(second.id, Err(ChoreError::Damaged("a part is missing".into()))),
    );
    assert!(matches!(world.wait(&client, call), Err(Error::Checkpoint(why)) if why.contains("is missing")));
    world.pass(seconds(5));
    assert_eq!(count_paths(&world, "/initializers/"), 0);
    let Ok(Reply::Variables(variables)) = world.call(&mut client, Request::Variables) else { panic!() };
    assert_eq!(variables.len(), 1);
}

#[test]
fn an_import_outlasts_a_short_failure_of_the_store_and_gives_up_on_a_long_one() {
    for (tries, is_done) in [(5, true), (25, false)] {
        let mut world = World::new();
        let (_, client, call) = importing(&mut world);
        for _ in 0..tries {
            for (machine, order) in world.loads.replace(Vec::new()).unwrap() {
                world.report(machine, Report::Chore(order.id, Err(ChoreError::Store("it is down".into()))));
            }
            world.pass(seconds(1));
        }
        let early = world.reply(&client, call);
        if is_done {
            world.release_loads();
            assert!(early.is_none() && world.wait(&client, call).is_ok());
        } else {
            assert!(matches!(early, Some(Err(Error::Unavailable(why))) if why.contains("it is down")));
        }
    }
}

#[test]
fn a_range_whose_task_restarts_is_copied_again_under_other_names() {
    let mut world = World::new();
    let (_, client, call) = importing(&mut world);
    world.restart_task(PARAMETER);
    world.pass(seconds(1));
    let prefixes = world.loads.iter().flatten().filter_map(|(machine, order)| match &order.chore {
        Chore::Import(order) if *machine == PARAMETER => Some(order.prefix.clone()),
        _ => None,
    });
    let prefixes: Vec<_> = prefixes.collect();
    assert!(prefixes.len() == 2 && prefixes[0] != prefixes[1], "{prefixes:?}");
    world.release_loads();
    assert!(world.wait(&client, call).is_ok());
}

#[test]
fn a_task_hears_of_each_attempt_at_a_range_that_is_given_up() {
    for is_restarted in [true, false] {
        let mut world = World::new();
        let (_, client, call) = importing(&mut world);
        let mut held = world.loads.replace(Vec::new()).unwrap();
        let (_, first) = held.extract_if(.., |(machine, _)| *machine == PARAMETER).next().unwrap();
        if is_restarted {
            // The order may have crossed the news of the restart, and so have reached the new task.
            world.restart_task(PARAMETER);
        } else {
            world.report(PARAMETER, Report::Chore(first.id, Err(ChoreError::Store("it is down".into()))));
            world.agents[PARAMETER].liveness = Liveness::Frozen;
        }
        world.pass(seconds(2));
        let mut imports = world.loads.clone().unwrap();
        imports.retain(|(_, order)| matches!(order.chore, Chore::Import(_)));
        let [(machine, second)] = &imports[..] else { panic!("{imports:?}") };
        assert_eq!(*machine == PARAMETER, is_restarted);
        let (Chore::Import(first), Chore::Import(second)) = (first.chore, &second.chore) else { panic!() };
        assert!(!second.prefix.starts_with(&first.prefix));
        let cancel = Chore::CancelImport(first.prefix);
        assert!(world.chores.iter().any(|order| order.chore == cancel));

        world.agents[PARAMETER].liveness = Liveness::default();
        world.loads.as_mut().unwrap().extend(held);
        world.release_loads();
        assert!(world.wait(&client, call).is_ok());
    }
}

fn tiny_imports(count: usize) -> Request {
    let source = ImportSource::File { path: "/models/tiny.safetensors".into(), tensor: "t".into() };
    let import = Import::new(source, Initializer::Value(Tensor::scalar(0i64)));
    let like = adding("new", Tensor::scalar(0i64), 4).graph.variables()[0].clone();
    let (mut graph, mut reads) = (Graph::default(), Vec::new());
    for index in 0..count {
        let init = Initializer::Import(Box::new(import.clone()));
        let variable =
            graph.declare(Variable { name: format!("new-{index}"), init, ..like.clone() }).unwrap();
        reads.push(graph.add(Op::Read(variable), &[], Default::default()).unwrap().into());
    }
    let step = Box::new(Step::prune(&graph, &[], &reads, &[]).unwrap());
    Request::Compile(CompiledId(1), step, Placer::Cost)
}

/// The task keeps the buffers of a range that has failed, so it might have no room to begin others in its place.
#[test]
fn ranges_that_the_store_has_failed_keep_their_turns() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.pass(seconds(5));
    world.loads = Some(Vec::new());
    let call = world.send(&mut client, tiny_imports(300));
    world.pass(seconds(8));
    let failed = world.loads.replace(Vec::new()).unwrap();
    for (machine, order) in &failed {
        world.report(*machine, Report::Chore(order.id, Err(ChoreError::Store("it is down".into()))));
    }
    world.pass(seconds(3));
    let given = world.loads.as_ref().unwrap();
    assert_eq!((failed.len(), given.len()), (64, 64));
    assert!(failed.iter().all(|(_, old)| given.iter().any(|(_, new)| new.chore == old.chore)));
    world.release_loads();
    assert!(world.wait(&client, call).is_ok());
}

#[test]
fn many_tiny_ranges_are_copied_together_and_their_progress_renews_patience() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.pass(seconds(5));
    world.loads = Some(Vec::new());
    let call = world.send(&mut client, tiny_imports(300));
    world.pass(seconds(8));
    assert_eq!(world.loads.as_ref().unwrap().len(), 2 * 32);

    let (machine, order) = world.loads.as_mut().unwrap().remove(0);
    world.chore(machine, order);
    world.pass(seconds(1));
    let ping = world.progress(&mut client).work;
    assert!(matches!(ping, Work::Store(Some(age)) if age <= seconds(1)), "{ping:?}");
    world.release_loads();
    assert!(world.wait(&client, call).is_ok());
}

#[test]
fn a_tiny_warm_start_renews_patience_once_its_file_has_answered() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.pass(seconds(5));
    world.loads = Some(Vec::new());
    world.send(&mut client, tiny_imports(10));
    world.pass(seconds(8));
    assert_eq!(world.progress(&mut client).work, Work::Store(None));

    let (machine, order) = world.loads.as_mut().unwrap().remove(0);
    let output = ChoreOutput::Imported { parts: Vec::new(), stamp: Some(7) };
    world.report(machine, Report::Chore(order.id, Ok(output)));
    world.pass(seconds(1));
    let ping = world.progress(&mut client).work;
    assert!(matches!(ping, Work::Store(Some(age)) if age <= seconds(1)), "{ping:?}");
}

#[test]
fn a_warm_start_outwaits_the_headers_of_its_users_others() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.loads = Some(Vec::new());
    let call = world.send(&mut client, tiny_imports(1));
    world.pass(seconds(1));
    assert!(!world.loads.as_ref().unwrap().is_empty());
    let refuse_for = |world: &mut World, count, error: ChoreError| {
        for _ in 0..count {
            for (machine, order) in world.loads.replace(Vec::new()).unwrap() {
                world.report(machine, Report::Chore(order.id, Err(error.clone())));
            }
            world.pass(seconds(1));
        }
    };
    refuse_for(&mut world, 40, ChoreError::Crowded);
    assert!(world.reply(&client, call).is_none());
    let ping = world.progress(&mut client).work;
    assert!(matches!(ping, Work::Store(Some(age)) if age <= seconds(3)), "{ping:?}");

    refuse_for(&mut world, 15, ChoreError::Store("the room no longer changes hands".into()));
    assert!(matches!(world.reply(&client, call), Some(Err(Error::Unavailable(_)))));
}

#[test]
fn of_two_steps_that_race_to_create_a_variable_the_loser_relies_on_no_swept_part() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    let compile = |id: u64| {
        let first_value = Tensor::from_slice(&[10_000], &[id as i64; 10_000]).unwrap();
        Request::Compile(CompiledId(id as _), Box::new(adding("large", first_value, 10_000)), Placer::Cost)
    };
    world.plans = Some(Vec::new());
    let calls = world.send_together(&mut client, [compile(1), compile(2)]);
    world.pass(seconds(1));
    assert_eq!(world.plans.as_ref().unwrap().len(), 1, "a workspace plans one step at a time");
    assert_eq!(count_paths(&world, "/initializers/"), 4, "each step has written its own value");
    world.release_plans();
    assert!(calls.iter().all(|&call| world.wait(&client, call).is_ok()));
    world.pass(seconds(5));
    assert_eq!(count_paths(&world, "/initializers/"), 2);

    world.call(&mut client, Request::DropVariable("large".into())).unwrap();
    world.chores.clear();
    world.call(&mut client, compile(2)).unwrap();
    let recipes = world.chores.iter().filter_map(|order| match &order.chore {
        Chore::Load(recipe) => Some(recipe),
        _ => None,
    });
    let parts: Vec<_> = recipes.flat_map(|recipe| &recipe.source.parts).collect();
    assert!(parts.len() == 2 && parts.iter().all(|part| world.store.contains_key(&part.path)), "{parts:?}");
}

/// Plays the client and the agent of an upload, and gives its one part.
fn upload(world: &mut World, client: &mut Client) -> Part {
    upload_as(world, client, UploadId(7))
}

fn upload_as(world: &mut World, client: &mut Client, id: UploadId) -> Part {
    let Ok(Reply::Upload(targets)) = world.call(client, Request::Upload(id, 32)) else { panic!() };
    let path = targets.folder + "part";
    world.store.insert(path.clone(), Vec::new());
    Part { path, span: 0..4, bytes: 32, checksum: 0 }
}

#[test]
fn no_variable_starts_from_a_part_whose_size_is_understated() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.call(&mut client, Request::Upload(UploadId(7), 32)).unwrap();
    let values = Tensor::zeros(stepwise_tensor::DType::I64, &[4]).unwrap();
    let piece = Request::UploadPiece(UploadId(7), stepwise_protocol::Rows::Range(0..4), values);
    let Ok(Reply::Part(part)) = world.call(&mut client, piece) else { panic!() };
    let understated = ImportSource::Upload(vec![Part { bytes: 1, ..part.clone() }]);
    let outcome = world.call(&mut client, starting_from(understated));
    assert!(matches!(&outcome, Err(Error::Invalid(why)) if why.contains("32 bytes")), "{outcome:?}");
    world.call(&mut client, starting_from(ImportSource::Upload(vec![part]))).unwrap();
}

#[test]
fn an_upload_outlasts_its_leader_and_its_parts_stay_with_their_variable() {
    let mut world = World::new();
    let mut client = world.client("run");
    let part = upload(&mut world, &mut client);
    world.elect();
    world.reconnect(&mut client);
    world.pass(seconds(120));
    world.call(&mut client, starting_from(ImportSource::Upload(vec![part.clone()]))).unwrap();
    world.call(&mut client, Request::EndUpload(UploadId(7))).unwrap();
    world.pass(seconds(5));
    assert!(world.store.contains_key(&part.path));
}

#[test]
fn a_variable_whose_first_value_was_lost_before_it_loaded_can_be_dropped() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    let part = upload(&mut world, &mut client);
    world.loads = Some(Vec::new());
    world.send(&mut client, starting_from(ImportSource::Upload(vec![part.clone()])));
    world.pass(seconds(1));
    world.store.remove(&part.path);
    world.release_loads();
    assert!(matches!(world.call(&mut client, Request::Save), Err(Error::Checkpoint(_))));
    world.call(&mut client, Request::DropVariable("new".into())).unwrap();
    world.run(&mut client, "b").unwrap();
    world.call(&mut client, Request::Save).unwrap();
}

#[test]
fn no_variable_starts_from_an_upload_that_is_over_or_incomplete() {
    for flaw in ["ended", "abandoned", "incomplete"] {
        let mut world = World::new();
        let mut client = world.client("run");
        let mut part = upload(&mut world, &mut client);
        match flaw {
            "ended" => drop(world.call(&mut client, Request::EndUpload(UploadId(7))).unwrap()),
            "abandoned" => world.elect(),
            _ => part.span.end = 3,
        }
        world.pass(seconds(65));
        assert_eq!(world.store.contains_key(&part.path), flaw == "incomplete");
        let mut client = world.client("run");
        let outcome = world.call(&mut client, starting_from(ImportSource::Upload(vec![part])));
        assert!(matches!(outcome, Err(Error::Graph(why)) if why.message.contains("compile the step again")));
    }
}

fn create_variable(world: &mut World, client: &mut Client) {
    let creating = Box::new(adding("new", Tensor::scalar(0i64), 4));
    world.call(client, Request::Compile(CompiledId(9), creating, Placer::Cost)).unwrap();
}

fn writing_an_upload(world: &mut World, client: &mut Client, kind: UpdateKind) -> Box<Step> {
    let source = ImportSource::Upload(vec![upload(world, client)]);
    let Request::Compile(_, declaring, _) = starting_from(source) else { unreachable!() };
    let mut graph = Graph::default();
    let variable = graph.declare(declaring.graph.variables()[0].clone()).unwrap();
    let write = graph.add(Op::Update(variable, kind), &[], Default::default()).unwrap();
    Box::new(Step::prune(&graph, &[], &[], &[write]).unwrap())
}

#[test]
fn a_write_of_an_upload_is_planned_on_every_shard() {
    for kind in [UpdateKind::AssignUpload, UpdateKind::ScatterUpload] {
        let mut world = World::new();
        let mut client = world.client("run");
        create_variable(&mut world, &mut client);
        let step = writing_an_upload(&mut world, &mut client, kind);
        let compiled = world.call(&mut client, Request::Compile(CompiledId(1), step, Placer::Cost));
        assert!(matches!(&compiled, Ok(Reply::Compiled(plan)) if plan.tasks == 2), "{compiled:?}");
    }
}

#[test]
fn an_upload_waits_for_the_machines_to_find_a_new_leader() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.agents.iter_mut().for_each(|agent| agent.connection = None);
    world.elect();
    world.open(&mut client).unwrap();
    let call = world.send(&mut client, Request::Upload(UploadId(7), 32));
    world.pass(seconds(2));
    assert_eq!(world.reply(&client, call), None);
    world.join(PARAMETER);
    assert!(matches!(world.wait(&client, call), Ok(Reply::Upload(_))));

    world.disconnect(PARAMETER);
    assert!(matches!(world.call(&mut client, Request::Upload(UploadId(7), 32)), Err(Error::Unavailable(_))));
}

#[test]
fn a_step_that_reads_an_upload_is_waiting_for_the_store() {
    let mut world = World::new();
    let mut client = world.client("run");
    create_variable(&mut world, &mut client);
    let write = writing_an_upload(&mut world, &mut client, UpdateKind::AssignUpload);
    world.call(&mut client, Request::Compile(CompiledId(0), write, Placer::Cost)).unwrap();
    let Request::Submit(submit) = step("write", 0, 0) else { unreachable!() };
    world.take_launches();
    world.send(&mut client, Request::Submit(Submit { feeds: Vec::new(), ..submit }));
    world.pass(seconds(14));
    assert_eq!(world.take_launches().len(), 1);
    assert_eq!(world.progress(&mut client).work, Work::Store(None));
}

#[test]
fn a_write_whose_variable_and_upload_went_with_the_log_may_be_made_again() {
    let mut world = World::new();
    let mut client = world.client("run");
    let write = writing_an_upload(&mut world, &mut client, UpdateKind::AssignUpload);
    lose_log(&mut world);
    world.open(&mut client).unwrap();
    let outcome = world.call(&mut client, Request::Compile(CompiledId(1), write, Placer::Cost));
    assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("lost")), "{outcome:?}");
}

#[test]
fn a_write_of_every_row_does_not_bring_its_variable_back() {
    let mut world = World::new();
    let mut client = world.client("run");
    create_variable(&mut world, &mut client);
    let write = writing_an_upload(&mut world, &mut client, UpdateKind::AssignUpload);
    world.call(&mut client, Request::DropVariable("new".into())).unwrap();
    let outcome = world.call(&mut client, Request::Compile(CompiledId(1), write, Placer::Cost));
    assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("dropped")), "{outcome:?}");
}

#[test]
fn a_step_cannot_name_another_workspaces_parts() {
    let mut world = World::new();
    let mut owner = world.client("run");
    let part = upload(&mut world, &mut owner);
    let mut thief = client_of(&mut world, "thief", None, adding("other", Tensor::scalar(0i64), 4));
    assert!(matches!(world.call(&mut thief, Request::Upload(UploadId(7), 32)), Err(Error::Invalid(_))));
    let own = upload_as(&mut world, &mut thief, UploadId(8)).path;
    for path in [part.path.clone(), format!("{own}/../../../../../{}", part.path)] {
        let forged = ImportSource::Upload(vec![Part { path, ..part.clone() }]);
        assert!(matches!(world.call(&mut thief, starting_from(forged)), Err(Error::Denied(_))));
    }
}
