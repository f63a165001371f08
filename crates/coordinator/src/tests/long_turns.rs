//! No turn of the leader may follow the length of a history, or a product such as shards times parts. These count its work.

use std::sync::Arc;

use stepwise_graph::{Graph, Initializer, Op, Step, TensorType, UpdateKind, Variable};
use stepwise_ledger::history::{Request as Asked, RunId};
use stepwise_ledger::manifest::{initializers_of, new_folder};
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_program::{MachineId, Placer};
use stepwise_protocol::client::{CallId, CompiledId, Error, Progress, Reply, Request, Work};
use stepwise_protocol::coverage::take_work;
use stepwise_protocol::deadline::{CallKind, Cause, Scope, Waiter};
use stepwise_protocol::{Part, StepNumber, Ticket, WorkspaceId};
use stepwise_tensor::{DType, Tensor};

use super::repairs::writes_manifest;
use super::world::{Client, PARAMETER, World, seconds};
use crate::{Effect, Input, StoreCall, TICK};

/// A step that adds its feed to so many variables.
pub(super) fn adding_to_all(variables: usize, shards: u32, rows: usize) -> Step {
    let mut graph = Graph::default();
    let input = Op::Input { name: "x".into(), ty: TensorType::fixed(DType::I64, &[]) };
    let x = graph.add(input, &[], Default::default()).unwrap().into();
    let mut update = |index| {
        let (cuts, constraint, origin) = Default::default();
        let (name, dtype, init) = (format!("v{index}"), DType::I64, Initializer::Value(Tensor::scalar(0i64)));
        let variable = Variable {
            name,
            dtype,
            shape: vec![rows],
            shards,
            cuts,
            copies: 1,
            init,
            constraint,
            origin,
            role: Default::default(),
            occupancy: Default::default(),
            is_elastic: false,
        };
        let variable = graph.declare(variable).unwrap();
        graph.add(Op::Update(variable, UpdateKind::Add), &[x], Default::default()).unwrap()
    };
    let updates: Vec<_> = (0..variables).map(&mut update).collect();
    Step::prune(&graph, &[], &[x], &updates).unwrap()
}

pub(super) fn open_with(world: &mut World, client: &mut Client, step: &Step) {
    world.open(client).unwrap();
    world.call(client, Request::Compile(CompiledId(0), step.clone().into(), Placer::Cost)).unwrap();
}

pub(super) fn state(world: &mut World) -> &mut WorkspaceState {
    world.ledger.workspaces.values_mut().next().unwrap()
}

/// Puts steps in the log's history, for the next leader to find.
fn add_history(world: &mut World, keys: impl Iterator<Item = String>) {
    let WorkspaceState { metadata, history, ticket, .. } = state(world);
    for key in keys {
        let step = metadata.committed.next();
        history.push(step, metadata.head, Asked { run: RunId(0), key: key.into(), work: [0; 16] });
        (metadata.committed, metadata.head, *ticket) = (step, step, Ticket(step.0));
    }
}

/// Gives the log copies of its workspace, under other names.
pub(super) fn add_workspaces(world: &mut World, count: u32) {
    for id in (1..=count).map(WorkspaceId) {
        let mut copy = state(world).clone();
        copy.metadata.name = format!("copy-{id}");
        copy.metadata.folder = new_folder(&copy.metadata.name, copy.metadata.serial);
        (copy.published, copy.last_published) = (None, None);
        world.ledger.workspaces.insert(id, copy);
        world.copy_shards(WorkspaceId(0), id);
        world.ledger.next_workspace = id.next();
    }
}

/// A table whose first value has a part for each row, under a leader that keeps so many checkpoints.
pub(super) fn warm_started(shards: u32, rows: usize, kept: usize) -> (World, Client) {
    let (mut world, step) = (World::new(), adding_to_all(1, shards, rows));
    let mut client = world.stranger("run", None);
    open_with(&mut world, &mut client, &step);
    let metadata = &mut state(&mut world).metadata;
    let folder = format!("{}{}", initializers_of(&metadata.folder), metadata.serial);
    let part = |row| Part { path: format!("{folder}/{row}"), span: row..row + 1, bytes: 1, checksum: 0 };
    let parts: Vec<_> = (0..rows).map(part).collect();
    let entry = metadata.catalog.values_mut().next().unwrap();
    Arc::make_mut(&mut entry.declaration).first_value = Some(parts.clone().into());
    world.store.extend(parts.into_iter().map(|part| (part.path, Vec::new())));
    world.settings.checkpoints_kept = kept;
    world.elect();
    open_with(&mut world, &mut client, &step);
    (world, client)
}

fn save(world: &mut World, client: &mut Client) -> String {
    let Ok(Reply::Saved(checkpoint)) = world.call(client, Request::Save) else { panic!() };
    checkpoint.id
}

pub(super) fn train_and_save(world: &mut World, client: &mut Client, saves: usize) {
    for _ in 0..saves {
        world.run(client, &format!("batch-{}", client.open.seen)).unwrap();
        save(world, client);
    }
}

fn restore(world: &mut World, client: &mut Client, checkpoint: &str) {
    let request = Request::Restore(checkpoint.into());
    let Ok(Reply::Losses(losses)) = world.call(client, request) else { panic!() };
    world.acknowledge(client, losses[0].generation);
}

/// The work that the masters do meanwhile.
pub(super) fn work_of<T>(action: impl FnOnce() -> T) -> u64 {
    take_work();
    action();
    take_work()
}

#[test]
fn an_election_and_a_rollback_do_not_go_through_the_history() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "first").unwrap();
    // Two series of keys take turns.
    let key = |step: u64| format!("batch-{}", 1_000_000 * (1 + step % 2) + step / 2);
    add_history(&mut world, (2..=200_000).map(key));
    let election = work_of(|| (world.elect(), world.reconnect(&mut client)));
    assert!(election < 10_000, "{election}");

    save(&mut world, &mut client);
    assert_eq!(world.run(&mut client, "lost"), Ok(200_001));
    let rollback = work_of(|| (world.restart_task(PARAMETER), world.pass(seconds(1))));
    assert!(rollback < 10_000, "{rollback}");

    let Err(Error::StepsLost(losses)) = world.run(&mut client, "lost") else { panic!() };
    world.acknowledge(&mut client, losses[0].generation);
    assert_eq!(world.run(&mut client, "lost"), Ok(200_002));
    for old in [2, 3, 4096, 4097, 199_999, 200_000].map(key) {
        assert_eq!(world.run(&mut client, &old), Err(Error::KeyConflict(old)));
    }
    assert_eq!(world.run(&mut client, &key(200_001)), Ok(200_003));
}

#[test]
fn a_new_leader_indexes_a_few_workspaces_at_a_time_and_any_that_is_opened() {
    const WORKSPACES: u32 = 200;
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "first").unwrap();
    add_history(&mut world, (2..=4000).map(|step| format!("batch-{step}")));
    add_workspaces(&mut world, WORKSPACES);
    let election = work_of(|| world.elect());
    assert!(election < 400_000, "{election}");

    let mut newcomer = world.stranger("run", None);
    newcomer.open.workspace = format!("copy-{WORKSPACES}");
    world.reconnect(&mut newcomer);
    assert_eq!(world.run(&mut newcomer, "batch-7"), Err(Error::KeyConflict("batch-7".into())));
    world.pass(seconds(1));
    assert!(world.coordinator.workspaces.values().all(|it| it.steps().record_bytes() >= 4000));
}

#[test]
fn counting_lost_steps_goes_through_each_loss_once() {
    const LOSSES: u64 = 300;
    let mut world = World::new();
    let mut client = world.client("run");
    for loss in 0..LOSSES {
        world.run(&mut client, &format!("kept-{loss}")).unwrap();
        let checkpoint = save(&mut world, &mut client);
        world.run(&mut client, "lost").unwrap();
        restore(&mut world, &mut client, &checkpoint);
    }
    assert_eq!(state(&mut world).metadata.committed, StepNumber(2 * LOSSES));
    let work = work_of(|| assert_eq!(world.coordinator.status(None).workspaces[0].lost_steps, LOSSES));
    assert!(work < 5 * LOSSES, "{work}");
}

#[test]
fn the_leader_does_not_spell_out_the_keys_of_losses() {
    const STEPS: u64 = 5000;
    const LOSSES: usize = 3;
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "first").unwrap();
    let early = save(&mut world, &mut client);
    let key = |step: u64| format!("{}-{}/{}", "k".repeat(1000), step % 2, step / 2);
    add_history(&mut world, (2..=STEPS).map(key));
    world.elect();
    world.reconnect(&mut client);
    world.run(&mut client, "last").unwrap();
    let late = save(&mut world, &mut client);
    for checkpoint in [&early, &late].into_iter().cycle().take(2 * LOSSES - 1) {
        restore(&mut world, &mut client, checkpoint);
    }
    let redone = [10, 12, 13, 4097];
    redone.iter().for_each(|&step| _ = world.run(&mut client, &key(step)).unwrap());

    let Ok(Reply::Losses(losses)) = world.call(&mut client, Request::Losses) else { panic!() };
    assert!(world.largest_reply_bytes < 100_000, "{}", world.largest_reply_bytes);
    let steps = || {
        (2..=STEPS).map(|step| (StepNumber(step), key(step))).chain([(StepNumber(STEPS + 1), "last".into())])
    };
    assert_eq!(losses.len(), 2 * LOSSES - 1);
    for loss in losses.into_iter().step_by(2) {
        assert!(loss.steps.into_iter().eq(steps()));
        let to_redo = steps().filter(|(step, _)| !redone.contains(&step.0)).map(|(_, key)| key);
        assert!(loss.keys_to_redo.into_iter().eq(to_redo));
    }
}

#[test]
fn each_loss_is_charged_for_its_keys_that_do_not_count() {
    let mut world = World::new();
    let mut client = world.client("run");
    let early = save(&mut world, &mut client);
    for number in 0..100 {
        world.run(&mut client, &format!("{number}-{}-0", "k".repeat(1000))).unwrap();
    }
    let late = save(&mut world, &mut client);
    for checkpoint in [&early, &late].into_iter().cycle().take(41) {
        restore(&mut world, &mut client, checkpoint);
    }
    world.call(&mut client, Request::Losses).unwrap();
    let charged = world.coordinator.workspaces.values().next().unwrap().steps().record_bytes();
    assert!(charged > world.largest_reply_bytes as u64, "{charged} for {}", world.largest_reply_bytes);
}

#[test]
fn finding_new_homes_does_not_go_through_all_shards_for_each_variable_or_workspace() {
    const VARIABLES: usize = 40;
    const WORKSPACES: u32 = 100;
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    open_with(&mut world, &mut client, &adding_to_all(VARIABLES, 2, 2));
    add_workspaces(&mut world, WORKSPACES - 1);
    world.settings.shard_grace = seconds(3);
    world.loads = Some(Vec::new());
    world.elect();
    world.disconnect(PARAMETER);

    let most = (0..100).map(|_| work_of(|| world.pass(TICK))).max().unwrap();
    let mut states = world.ledger.workspaces.values();
    assert!(states.all(|state| !state.metadata.machines().contains(&MachineId(PARAMETER as u32))));
    assert!(most < 10 * 2 * VARIABLES as u64 * u64::from(WORKSPACES), "{most}");
}

#[test]
fn a_save_and_a_load_do_not_go_through_a_first_value_for_each_shard() {
    const PARTS: usize = 5000;
    let (mut world, mut client) = warm_started(250, PARTS, 5);
    let saving = work_of(|| train_and_save(&mut world, &mut client, 1));
    assert!(saving < 20 * PARTS as u64, "{saving}");
    let loading = work_of(|| (world.restart_task(PARAMETER), world.run(&mut client, "next").unwrap()));
    assert!(loading < 20 * PARTS as u64, "{loading}");
}

#[test]
fn a_sweep_does_not_go_through_a_first_value_for_each_checkpoint() {
    const PARTS: usize = 1000;
    const KEPT: usize = 50;
    let (mut world, mut client) = warm_started(2, PARTS, KEPT);
    train_and_save(&mut world, &mut client, KEPT);
    let work = work_of(|| (world.elect(), world.pass(seconds(5))));
    assert!(work < 20 * PARTS as u64, "{work}");
    assert_eq!(world.store.keys().filter(|path| path.contains("/initializers/")).count(), PARTS);
}

#[test]
fn the_record_of_a_save_does_not_repeat_a_first_value() {
    let (mut world, mut client) = warm_started(2, 100, 5);
    train_and_save(&mut world, &mut client, 1);
    let metadata = &state(&mut world).metadata;
    let (id, entry) = metadata.variable("v0").unwrap();
    assert!(Arc::ptr_eq(&metadata.base().unwrap().variables[&id].declaration, &entry.declaration));
}

#[test]
fn a_scrub_drops_all_the_parts_that_saves_have_replaced_at_once() {
    const SHARDS: usize = 100;
    const LAYERS: usize = 16;
    let (mut world, mut client) = warm_started(SHARDS as u32, SHARDS * LAYERS, 5);
    train_and_save(&mut world, &mut client, LAYERS);
    while !world
        .chores
        .iter()
        .any(|order| matches!(order.chore, stepwise_protocol::control::Chore::Verify(_)))
    {
        world.pass(TICK);
    }
    train_and_save(&mut world, &mut client, LAYERS + 5);
    let work = work_of(|| world.pass(seconds(1)));
    assert!(work < 10 * (SHARDS * LAYERS) as u64, "{work}");
    assert_eq!(world.call(&mut client, Request::Scrub), Ok(Reply::Scrubbed(Vec::new())));
}

#[test]
fn a_missing_part_does_not_have_every_checkpoint_composed() {
    const SHARDS: usize = 30;
    const KEPT: usize = 60;
    let (mut world, mut client) = warm_started(SHARDS as u32, SHARDS * KEPT, KEPT);
    train_and_save(&mut world, &mut client, KEPT);
    let part =
        world.store.keys().filter(|path| path.contains("/parts/")).nth(SHARDS * KEPT / 2).unwrap().clone();
    world.store.remove(&part);
    let repair = work_of(|| train_and_save(&mut world, &mut client, 1));
    assert!(repair < 30 * world.store.len() as u64, "{repair}");

    let WorkspaceState { metadata, saving, .. } = &*state(&mut world);
    let needs =
        |state: &stepwise_ledger::catalog::SavedState| state.needed_parts().any(|(_, it)| it.path == part);
    assert!(metadata.checkpoints.iter().all(|state| saving.damage_in(state).is_some() == needs(state)));
    assert!(metadata.checkpoints.iter().any(|state| needs(state)) && !needs(metadata.base().unwrap()));
}

#[test]
fn recovery_from_a_lost_log_serves_a_session_before_it_has_gone_through_the_history() {
    const STEPS: u64 = 50_000;
    let mut world = World::new();
    let mut client = world.client("run");
    add_history(&mut world, (1..=STEPS).map(|step| format!("batch-{step}")));
    world.elect();
    world.reconnect(&mut client);
    world.run(&mut client, "last").unwrap();
    save(&mut world, &mut client);

    let mut neighbour = world.stranger("run", None);
    neighbour.open.workspace = "other".into();
    let work = work_of(|| (world.resume(Default::default()), world.open(&mut neighbour).unwrap()));
    assert!(state(&mut world).metadata.saved_step() > StepNumber(STEPS), "the history was saved");
    assert!(work < STEPS / 5, "{work}");
}

fn writes_history(call: &StoreCall) -> bool {
    matches!(call, StoreCall::Create(path, _) if path.contains("/history/"))
}

/// A world with so many unsaved steps, and a variable of so many rows. Each write of its history will be held.
fn with_unsaved_history(steps: usize, rows: usize) -> (World, Client) {
    let (mut world, step) = (World::new(), adding_to_all(1, 2, rows));
    let mut client = world.stranger("run", None);
    open_with(&mut world, &mut client, &step);
    add_history(&mut world, (0..steps).map(|index| format!("batch-{index}")));
    world.elect();
    open_with(&mut world, &mut client, &step);
    world.run(&mut client, "last").unwrap();
    world.pass(seconds(60));
    world.holds_call = writes_history;
    (world, client)
}

/// Waits for a call as its client would, with `act` after each second. Gives how it ended, and after how many seconds.
fn wait_as_client(
    world: &mut World,
    client: &mut Client,
    call: CallId,
    mut act: impl FnMut(&mut World, u64),
) -> (Result<(), String>, u64) {
    let (began, mut vouched_at) = (world.now, world.now);
    for second in 1..200 {
        world.pass(seconds(1));
        act(world, second);
        let Progress { mut stalls, work, now, .. } = world.progress(client);
        let age = if let Work::Store(age) = work { age } else { Some(seconds(0)) };
        vouched_at = vouched_at.max(age.map_or(began, |age| now - age));
        stalls.charge(Scope::From(call), Cause::Unvouched, vouched_at..now);
        let stalled = stalls.stalled_for(Waiter { call, began, kind: CallKind::Other }, now);
        match world.reply(client, call) {
            Some(outcome) => return (outcome.map(drop).map_err(|error| format!("{error:?}")), second),
            None if second >= 25 && stalled >= seconds(20) => return (Err("given up".into()), second),
            None => {}
        }
    }
    panic!("it never ends")
}

fn release_each(pause: u64) -> impl FnMut(&mut World, u64) {
    move |world, second| {
        if second.is_multiple_of(pause) {
            world.release_calls();
        }
    }
}

#[test]
fn a_save_goes_on_while_its_history_is_being_written() {
    for (files, pause, rows) in [(15, 2, 4), (15, 2, 1 << 20), (1, 60, 4)] {
        let (mut world, mut client) = with_unsaved_history((files << 16) - 1, rows);
        let call = world.send(&mut client, Request::Save);
        let (outcome, waited) = wait_as_client(&mut world, &mut client, call, |world, second| {
            assert_eq!(world.held_calls.len(), 1);
            release_each(pause)(world, second);
        });
        assert!(outcome.is_ok() && waited >= 30, "{outcome:?} after {waited} s");
        world.holds_call = |_| false;
        world.release_calls();
        world.call(&mut client, Request::Save).unwrap();
    }
}

#[test]
fn so_does_a_step_that_needs_the_manifest_after_it_unless_a_write_fails() {
    for fails_at in [u64::MAX, 35] {
        let (mut world, mut client) = with_unsaved_history(4 << 16, 4);
        let mut other = world.client("other");
        world.send(&mut other, Request::Save);
        world.restart_task(PARAMETER);
        let call = world.submit(&mut client, "next");
        let (outcome, waited) = wait_as_client(&mut world, &mut client, call, |world, second| {
            if second == fails_at {
                let Effect::Store(id, _) = world.held_calls.remove(0) else { panic!() };
                world.input(Input::Stored(id, Err("it is silent".into())));
            }
            release_each(10)(world, second);
        });
        assert_eq!(outcome.is_ok(), fails_at > 50, "{outcome:?} after {waited} s");
        assert!((35..=fails_at.min(50) + 12).contains(&waited), "{outcome:?} after {waited} s");
    }
}

#[test]
fn a_step_behind_a_long_history_fails_in_time_for_a_shard_that_is_out_of_reach() {
    let (mut world, mut client) = with_unsaved_history(6 << 16, 4);
    let mut other = world.client("other");
    world.send(&mut other, Request::Save);
    world.restart_task(PARAMETER);
    world.disconnect(PARAMETER);
    let call = world.submit(&mut client, "next");
    let (outcome, waited) = wait_as_client(&mut world, &mut client, call, release_each(10));
    assert!(outcome.is_err() && waited <= 25, "{outcome:?} after {waited} s");
}

#[test]
fn a_long_history_is_no_excuse_for_parts_that_hang() {
    let (mut world, mut client) = with_unsaved_history(4 << 16, 4);
    world.saves = Some(Vec::new());
    let call = world.send(&mut client, Request::Save);
    let (outcome, waited) = wait_as_client(&mut world, &mut client, call, release_each(10));
    assert!(outcome.is_err() && waited == 25, "{outcome:?} after {waited} s");
}

#[test]
fn nor_for_a_manifest_or_a_listing_that_hangs_after_it() {
    let holds: [fn(&StoreCall) -> bool; 2] =
        [writes_manifest, |call| matches!(call, StoreCall::List(it) if it.starts_with("manifests/w"))];
    for (hangs, rows) in holds.into_iter().flat_map(|hangs| [(hangs, 4), (hangs, 1 << 20)]) {
        let (mut world, mut client) = with_unsaved_history(60_000, rows);
        let call = world.send(&mut client, Request::Save);
        world.holds_call = hangs;
        let (outcome, waited) = wait_as_client(&mut world, &mut client, call, |world, second| {
            if second == 30 {
                world.release_calls();
            }
        });
        assert!(outcome.is_err() && (31..=55).contains(&waited), "{outcome:?} after {waited} s");
    }
}

#[test]
fn a_save_ends_in_time_if_its_history_is_short_or_cannot_be_written() {
    for (steps, rows) in [(1000, 4), (1000, 1 << 20), (60_000, 4)] {
        let (mut world, mut client) = with_unsaved_history(steps, rows);
        let call = world.send(&mut client, Request::Save);
        let (outcome, waited) = wait_as_client(&mut world, &mut client, call, |world, second| {
            // A driver fails a large request after so long a silence.
            world.store_is_down = steps > 1000 && second >= 15;
            if world.store_is_down {
                world.holds_call = |_| false;
                world.release_calls();
            }
        });
        assert!(outcome.is_err() && waited <= 25, "{outcome:?} after {waited} s");
    }
}

#[test]
fn or_if_its_long_history_fails_soon_and_then_hangs() {
    for rows in [4, 1 << 20] {
        let (mut world, mut client) = with_unsaved_history(60_000, rows);
        world.saves = Some(Vec::new());
        let call = world.send(&mut client, Request::Save);
        let (outcome, waited) = wait_as_client(&mut world, &mut client, call, |world, second| match second {
            4 => world.release_saves(),
            15 | 31 => {
                world.store_is_down = true;
                world.release_calls();
                world.store_is_down = false;
            }
            _ => {}
        });
        assert!(outcome.is_err() && waited < 30, "{outcome:?} after {waited} s");
    }
}
