//! Shards that have no home find one if they ever fitted, and take no room that is not theirs.

use std::collections::BTreeMap;
use std::sync::Arc;

use stepwise_graph::Variable;
use stepwise_ledger::catalog::Declaration;
use stepwise_ledger::change::{Change, Edit};
use stepwise_program::{MachineId, Placer, TaskId};
use stepwise_protocol::client::{
    Allowance, Checkpoint, CompiledId, Error, Reply, Request, Subject, UNNAMED_RUN,
};
use stepwise_protocol::control::Chore;
use stepwise_protocol::{Rows, VariableId};
use stepwise_tensor::Tensor;

use super::backups::lose_log_and_agents;
use super::histories::{hold_history, release_history};
use super::sharing::adding_to;
use super::world::{Client, World, adding, seconds};

/// Each of the two parameter tasks has room for six of these, and not for seven.
const UNIT_BYTES: u64 = 160 << 20;

fn open(world: &mut World, workspace: &str) -> Client {
    let mut client = world.stranger(UNNAMED_RUN, None);
    client.open.workspace = workspace.into();
    world.open(&mut client).unwrap();
    client
}

/// Creates variables that each have a name, some units and a machine for each shard.
fn create(world: &mut World, workspace: &str, variables: &[(&str, u64, &[u32])]) {
    open(world, workspace);
    let id = world.ledger.workspace_named(workspace).unwrap();
    for &(name, units, machines) in variables {
        let shape = vec![(units * UNIT_BYTES / 8) as usize];
        let variable =
            Variable { shape, shards: machines.len() as u32, ..adding_to(name).graph.variables()[0].clone() };
        let declaration = Arc::new(Declaration::new(variable));
        let homes =
            machines.iter().map(|&machine| TaskId { machine: MachineId(machine), index: 0 }).collect();
        world.ledger.change(&Change::In(id, Edit::CreateVariable(declaration, homes)));
    }
    world.elect();
}

/// The same, and saves them in full.
fn save_with(world: &mut World, workspace: &str, variables: &[(&str, u64, &[u32])]) -> (Client, Checkpoint) {
    create(world, workspace, variables);
    let mut client = open(world, workspace);
    let Ok(Reply::Saved(checkpoint)) = world.call(&mut client, Request::SaveFull) else { panic!() };
    (client, checkpoint)
}

fn read(world: &mut World, workspace: &str, name: &str) -> Result<Reply, Error> {
    let mut client = open(world, workspace);
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, Request::Pin) else { panic!() };
    world.call(&mut client, Request::Read(snapshot, name.into(), Rows::Range(0..1)))
}

/// The units on each of the tasks that the cluster has, the fullest first.
fn units_held(world: &World) -> Vec<u64> {
    let mut held = BTreeMap::<_, u64>::new();
    for entry in world.ledger.workspaces.values().flat_map(|state| state.metadata.catalog.values()) {
        for (shard, home) in entry.shards().filter(|(_, home)| home.machine.index() < world.agents.len()) {
            *held.entry(home).or_default() += entry.declaration.shard_bytes(shard) / UNIT_BYTES;
        }
    }
    let mut units: Vec<_> = held.into_values().collect();
    units.sort_by(|a, b| b.cmp(a));
    units
}

fn recover(world: &mut World) {
    world.chores.clear();
    lose_log_and_agents(world);
    world.pass(seconds(10));
}

fn loads_from_store(world: &World) -> usize {
    let reads_parts = |chore: &Chore| matches!(chore, Chore::Load(recipe) if !recipe.saved.is_empty());
    world.chores.iter().filter(|order| reads_parts(&order.chore)).count()
}

fn set_quota(world: &mut World, units: u64) {
    let allowance = Allowance { memory_bytes: Some(units * UNIT_BYTES), ..Allowance::default() };
    let mut operator = open(world, "w");
    world.call(&mut operator, Request::Allow(Subject::EachUser, allowance)).unwrap();
}

/// Runs a step on a small variable, so that a rollback has something to undo.
fn run_a_step(world: &mut World) -> Client {
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    client
}

#[test]
fn a_workspace_is_recovered_onto_the_tasks_that_it_was_saved_from() {
    let mut world = World::new();
    save_with(&mut world, "w", &[("a", 1, &[0]), ("b", 2, &[0, 0]), ("c", 3, &[0]), ("e", 6, &[1])]);
    recover(&mut world);
    assert_eq!((units_held(&world), loads_from_store(&world)), (vec![6, 6], 5));
    read(&mut world, "w", "e").unwrap();
}

/// Neither the order of creation nor that of size finds this layout.
#[test]
fn so_are_several_that_shared_them() {
    let mut world = World::new();
    save_with(&mut world, "z", &[("a", 3, &[0])]);
    save_with(&mut world, "y", &[("b", 3, &[0])]);
    save_with(&mut world, "x", &[("c", 2, &[1]), ("d", 2, &[1]), ("e", 2, &[1])]);
    recover(&mut world);
    assert_eq!((units_held(&world), loads_from_store(&world)), (vec![6, 6], 5));
}

#[test]
fn no_shard_takes_the_room_that_another_needs_while_a_task_is_late() {
    let mut world = World::new();
    save_with(&mut world, "w", &[("a", 1, &[0]), ("b", 6, &[1]), ("c", 5, &[0])]);
    world.agents[1].connection = None;
    recover(&mut world);
    let outcome = read(&mut world, "w", "b");
    assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("no room")), "{outcome:?}");
    assert!(units_held(&world).is_empty());
    world.join(1);
    world.pass(seconds(5));
    assert_eq!((units_held(&world), loads_from_store(&world)), (vec![6, 6], 3));
}

#[test]
fn a_workspace_that_does_not_fit_stops_no_other() {
    let mut world = World::new();
    save_with(&mut world, "first", &[("a", 4, &[0]), ("b", 4, &[1])]);
    save_with(&mut world, "second", &[("c", 1, &[0])]);
    world.agents[1].connection = None;
    recover(&mut world);
    read(&mut world, "second", "c").unwrap();
    assert_eq!(loads_from_store(&world), 1);
}

#[test]
fn a_dropped_variable_never_crowds_out_a_model_that_was_saved_later() {
    for is_drop_undone in [false, true] {
        let mut world = World::new();
        let (mut client, _) = save_with(&mut world, "w", &[("old", 5, &[0])]);
        if is_drop_undone {
            client = run_a_step(&mut world);
        }
        world.call(&mut client, Request::DropVariable("old".into())).unwrap();
        save_with(&mut world, "later", &[("a", 5, &[0]), ("b", 5, &[1])]);
        recover(&mut world);
        assert_eq!(loads_from_store(&world), 2);
        ["a", "b"].into_iter().for_each(|name| _ = read(&mut world, "later", name).unwrap());
    }
}

#[test]
fn a_restore_is_refused_unless_what_it_brings_back_fits() {
    for (quota, others, words) in
        [(7, &[("a", 4, &[0u32][..])][..], "quota"), (99, &[("a", 4, &[0]), ("b", 4, &[1])], "memory")]
    {
        let mut world = World::new();
        set_quota(&mut world, quota);
        let (mut client, checkpoint) = save_with(&mut world, "w", &[("old", 4, &[0])]);
        world.call(&mut client, Request::DropVariable("old".into())).unwrap();
        let (mut client, _) = save_with(&mut world, "w", others);
        let outcome = world.call(&mut client, Request::Restore(checkpoint.id));
        assert!(matches!(&outcome, Err(Error::Placement(why)) if why.message.contains(words)), "{outcome:?}");
        assert_eq!(world.call(&mut client, Request::Losses), Ok(Reply::Losses(Vec::new())));
    }
}

#[test]
fn a_restore_brings_a_variable_back_where_there_is_room_now() {
    for (other, expected) in [("other", vec![4, 4]), ("old", vec![4])] {
        let mut world = World::new();
        set_quota(&mut world, expected.iter().sum());
        let (mut client, checkpoint) = save_with(&mut world, "w", &[("old", 4, &[0])]);
        world.call(&mut client, Request::DropVariable("old".into())).unwrap();
        let (mut client, _) = save_with(&mut world, "w", &[(other, 4, &[0])]);
        world.call(&mut client, Request::Restore(checkpoint.id)).unwrap();
        read(&mut world, "w", "old").unwrap();
        assert_eq!(units_held(&world), expected);
    }
}

#[test]
fn a_variable_that_a_fault_brings_back_waits_for_its_quota() {
    let mut world = World::new();
    set_quota(&mut world, 5);
    save_with(&mut world, "w", &[("old", 4, &[0])]);
    let mut client = run_a_step(&mut world);
    world.call(&mut client, Request::DropVariable("old".into())).unwrap();
    let (mut other, _) = save_with(&mut world, "x", &[("new", 4, &[0])]);
    world.restart_task(0);
    world.pass(seconds(10));
    assert_eq!(units_held(&world).iter().sum::<u64>(), 4);
    world.call(&mut other, Request::DropVariable("new".into())).unwrap();
    read(&mut world, "w", "old").unwrap();
}

#[test]
fn workspaces_that_shared_tasks_all_find_room_however_late_one_task_is() {
    let mut world = World::new();
    for (workspace, units, machine) in [("p", 3, 1), ("q", 4, 0), ("r", 3, 1), ("s", 2, 0)] {
        save_with(&mut world, workspace, &[("a", units, &[machine])]);
    }
    world.agents[1].connection = None;
    recover(&mut world);
    world.join(1);
    world.pass(seconds(60));
    assert_eq!(units_held(&world), [6, 6]);
}

/// Fills two to four tasks with workspaces that may span them, loses the log, and lets the tasks join ten seconds apart. Says whether all
/// found room.
fn is_recovered_onto_late_tasks(seed: u64) -> bool {
    let mut state = seed;
    let mut below = |bound: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) % bound
    };
    let (mut world, machines) = (World::new(), &[0, 1, 3, 4][..2 + below(3) as usize]);
    for &machine in &machines[2..] {
        world.agents.push(Default::default());
        world.join(machine as usize);
    }
    let mut workspaces = BTreeMap::<_, Vec<_>>::new();
    for machine in machines {
        let mut left = 6;
        while left > 0 {
            let (units, variables) = (1 + below(left), workspaces.entry(below(8)).or_default());
            variables.push((
                ["a", "b", "c", "d", "e", "f", "g", "h"][variables.len()],
                units,
                std::slice::from_ref(machine),
            ));
            left -= units;
        }
    }
    workspaces.iter().for_each(|(name, variables)| _ = save_with(&mut world, &name.to_string(), variables));
    (3..world.agents.len()).for_each(|machine| world.reboot(machine));
    machines[1..].iter().for_each(|&machine| world.agents[machine as usize].connection = None);
    recover(&mut world);
    for &machine in &machines[1..] {
        world.join(machine as usize);
        world.pass(seconds(1));
        if below(2) == 0 {
            world.elect();
        }
        for _ in 0..if machine == machines.last().copied().unwrap() { 30 } else { 10 } {
            world.pass(seconds(1));
            assert!(units_held(&world).first().is_none_or(|&most| most <= 6), "{seed}");
        }
    }
    units_held(&world) == vec![6; machines.len()]
}

/// In the last three, shards wait for each other's room in a circle.
#[test]
fn so_do_any_that_filled_their_tasks() {
    let failed: Vec<_> =
        (0..40).chain([509, 998, 999]).filter(|&seed| !is_recovered_onto_late_tasks(seed)).collect();
    assert_eq!(failed, [0; 0]);
}

#[test]
fn room_is_kept_for_a_workspace_whose_history_is_being_read() {
    let mut world = World::new();
    run_a_step(&mut world);
    save_with(&mut world, "w", &[("a", 6, &[0])]);
    save_with(&mut world, "small", &[("a", 2, &[1, 1]), ("b", 2, &[1])]);
    hold_history(&mut world);
    recover(&mut world);
    assert_eq!(units_held(&world), [4]);
    let room =
        world.coordinator.cx.cluster().tasks.into_iter().take(2).map(|task| 6 - task.used_bytes / UNIT_BYTES);
    assert_eq!(room.sum::<u64>(), 2);
    release_history(&mut world);
    read(&mut world, "w", "a").unwrap();
    assert_eq!(units_held(&world), [6, 4]);
}

#[test]
fn a_variable_that_a_fault_brings_back_and_that_has_no_room_holds_up_no_save() {
    let mut world = World::new();
    save_with(&mut world, "w", &[("old", 5, &[0])]);
    let mut client = run_a_step(&mut world);
    world.call(&mut client, Request::DropVariable("old".into())).unwrap();
    save_with(&mut world, "later", &[("a", 5, &[0]), ("b", 5, &[1])]);
    recover(&mut world);
    let mut client = world.client("other");
    world.run(&mut client, "b").unwrap();
    world.call(&mut client, Request::Save).unwrap();

    let mut later = open(&mut world, "later");
    world.call(&mut later, Request::DropWorkspace).unwrap();
    recover(&mut world);
    assert_eq!(loads_from_store(&world), 3);
    read(&mut world, "w", "old").unwrap();
    let mut client = world.client("reader");
    assert_eq!(world.history(&mut client), ["b"]);
}

#[test]
fn a_variable_that_a_fault_brings_back_and_that_has_no_room_holds_up_no_repair() {
    let mut world = World::new();
    save_with(&mut world, "w", &[("old", 5, &[0])]);
    let mut client = run_a_step(&mut world);
    world.call(&mut client, Request::DropVariable("old".into())).unwrap();
    save_with(&mut world, "later", &[("a", 5, &[0]), ("b", 5, &[1])]);
    recover(&mut world);
    let (mut client, backup) = (world.client("other"), world.store.clone());
    world.run(&mut client, "b").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.put_back(backup);
    world.pass(seconds(20));

    recover(&mut world);
    let mut later = open(&mut world, "later");
    world.call(&mut later, Request::DropWorkspace).unwrap();
    recover(&mut world);
    read(&mut world, "w", "old").unwrap();
    let mut client = world.client("reader");
    assert_eq!(world.history(&mut client), ["b"]);
}

#[test]
fn later_variables_that_no_checkpoint_has_make_way_for_one_that_a_fault_brings_back() {
    let faults: [fn(&mut World); 2] = [|world| world.restart_task(0), lose_log_and_agents];
    for (quota, later) in [(99, &[("a", 4, &[0u32][..]), ("b", 4, &[1])][..]), (6, &[("a", 4, &[0])])] {
        for fault in faults {
            let mut world = World::new();
            set_quota(&mut world, quota);
            save_with(&mut world, "w", &[("old", 4, &[0])]);
            let mut client = run_a_step(&mut world);
            world.call(&mut client, Request::DropVariable("old".into())).unwrap();
            create(&mut world, "w", &[&[("small", 1, &[0u32][..])], later].concat());
            world.pass(seconds(2));
            fault(&mut world);
            world.pass(seconds(10));
            for name in ["old", "small"] {
                read(&mut world, "w", name).unwrap();
            }
            assert_eq!(units_held(&world).iter().sum::<u64>(), 1 + 4 * later.len() as u64);

            let mut client = open(&mut world, "w");
            world.call(&mut client, Request::Save).unwrap();
            world.call(&mut client, Request::DropVariable("old".into())).unwrap();
            later.iter().for_each(|(name, ..)| _ = read(&mut world, "w", name).unwrap());
        }
    }
}

#[test]
fn standbys_make_room_too() {
    let mut world = World::new();
    for machine in [3, 4] {
        world.agents.push(Default::default());
        world.join(machine);
    }
    save_with(&mut world, "large", &[("a", 5, &[0]), ("b", 5, &[1]), ("c", 5, &[3])]);
    save_with(&mut world, "small", &[("a", 1, &[0]), ("b", 1, &[1]), ("c", 1, &[3])]);
    let id = world.ledger.workspace_named("small").unwrap();
    (0..3).for_each(|variable| world.ledger.change(&Change::In(id, Edit::Copies(VariableId(variable), 2))));
    world.elect();
    world.pass(seconds(10));
    [3, 4].into_iter().for_each(|machine| world.reboot(machine));
    world.agents[4].connection = None;
    world.agents[3].connection = None;
    recover(&mut world);
    world.join(3);
    world.pass(seconds(10));
    world.join(4);
    world.pass(seconds(30));
    assert_eq!(units_held(&world).iter().sum::<u64>(), 18);
    assert!(world.ledger.copies().all(|shard| shard.holders.len() == shard.wanted as usize));
    assert!(world.coordinator.cx.shard_bytes().values().all(|&bytes| bytes <= 6 * UNIT_BYTES));
}

#[test]
fn second_copies_leave_room_for_a_saved_variable_that_comes_back_but_do_not_wait_for_ever() {
    for has_room in [true, false] {
        let mut world = World::new();
        create(&mut world, "w", &[("kept", 4, &[0, 1]), ("old", 6, &[0, 1])]);
        let id = world.ledger.workspace_named("w").unwrap();
        world.ledger.change(&Change::In(id, Edit::Copies(VariableId(0), 2)));
        save_with(&mut world, "w", &[]);
        let mut client = run_a_step(&mut world);
        world.call(&mut client, Request::DropVariable("old".into())).unwrap();
        create(&mut world, if has_room { "w" } else { "other" }, &[("later", 4, &[0, 1])]);
        world.pass(seconds(2));
        recover(&mut world);
        world.pass(seconds(10));
        assert_eq!(read(&mut world, "w", "old").is_ok(), has_room);
        let metadata = &world.ledger.workspaces[&world.ledger.workspace_named("w").unwrap()].metadata;
        let (_, kept) = metadata.variable("kept").unwrap();
        assert_eq!(kept.holdings().count(), 4, "{has_room}");
    }
}

#[test]
fn one_that_makes_way_and_fits_elsewhere_loses_that_room_to_no_second_copy() {
    let mut world = World::new();
    create(&mut world, "w", &[("old", 4, &[0])]);
    let catalog = &mut world.ledger.workspaces.values_mut().next().unwrap().metadata.catalog;
    Arc::make_mut(&mut catalog.get_mut(&VariableId(0)).unwrap().declaration).variable.copies = 2;
    save_with(&mut world, "w", &[]);
    let mut client = run_a_step(&mut world);
    world.call(&mut client, Request::DropVariable("old".into())).unwrap();
    create(&mut world, "w", &[("later", 6, &[1, 1])]);
    world.pass(seconds(2));
    recover(&mut world);
    for name in ["old", "later"] {
        read(&mut world, "w", name).unwrap();
    }
}

#[test]
fn no_new_variable_takes_the_room_of_a_recovered_workspace_before_that_is_set_aside() {
    for (is_held, is_elected) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::new();
        save_with(&mut world, "w", &[("a", 6, &[0]), ("b", 6, &[1])]);
        if is_held {
            hold_history(&mut world);
        }
        lose_log_and_agents(&mut world);
        if is_elected {
            world.pass(seconds(if is_held { 10 } else { 1 }));
            world.elect();
        }
        let mut other = open(&mut world, "other");
        let step = adding("large", Tensor::scalar(0i64), (2 * UNIT_BYTES / 8) as usize);
        let outcome = world.call(&mut other, Request::Compile(CompiledId(0), step.into(), Placer::Cost));
        release_history(&mut world);
        world.pass(seconds(10));
        assert!(read(&mut world, "w", "a").is_ok(), "{is_held} {is_elected} {outcome:?}");
    }
}

#[test]
fn no_shard_makes_room_by_moving_against_its_constraint() {
    let mut world = World::new();
    world.agents.push(Default::default());
    world.join(3);
    save_with(&mut world, "large", &[("a", 4, &[1]), ("b", 4, &[3])]);
    for (workspace, other) in [("x", 1), ("y", 3)] {
        create(&mut world, workspace, &[("a", 3, &[0])]);
        let state = world.ledger.workspaces.values_mut().last().unwrap();
        let variable =
            &mut Arc::make_mut(&mut state.metadata.catalog.values_mut().next().unwrap().declaration).variable;
        variable.constraint.tasks = vec!["task-0".into(), format!("task-{other}")];
        save_with(&mut world, workspace, &[]);
    }
    world.reboot(3);
    world.agents[0].connection = None;
    recover(&mut world);
    world.join(0);
    world.pass(seconds(60));
    assert_eq!(units_held(&world), [6, 4, 4]);
    for entry in world.ledger.workspaces.values().flat_map(|state| state.metadata.catalog.values()) {
        let (allowed, home) = (&entry.declaration.variable.constraint.tasks, entry.homes[0]);
        let name = &world.ledger.machines[home.machine.index()].tasks[0].name;
        assert!(allowed.is_empty() || allowed.contains(name), "{name} is not among {allowed:?}");
    }
}
