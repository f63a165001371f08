//! Copies end where they should be, and stay there.

use std::collections::BTreeMap;

use stepwise_graph::{Constraint, Graph, Op, Step, TaskKind, TensorType, UpdateKind, Variable};
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Move, Reply, Request};
use stepwise_protocol::control::Chore;
use stepwise_tensor::{DType, Tensor};

use super::long_turns::{add_workspaces, work_of};
use super::world::{Agent, COMPUTE, Client, PARAMETER, World, adding, seconds};
use crate::TICK;

const OTHER_PARAMETER: usize = 1;
const MIB: usize = 1 << 20;

fn variable(name: &str, mib: usize, shards: u32, copies: u32) -> Variable {
    let like = adding(name, Tensor::scalar(0i64), 4).graph.variables()[0].clone();
    Variable { shape: vec![(mib * MIB / 8).max(64)], shards, copies, ..like }
}

fn adding_to_each(variables: &[Variable]) -> Box<Step> {
    let mut graph = Graph::default();
    let input = Op::Input { name: "x".into(), ty: TensorType::fixed(DType::I64, &[]) };
    let x = graph.add(input, &[], Default::default()).unwrap().into();
    let update = |variable: &Variable| {
        let variable = graph.declare(variable.clone()).unwrap();
        graph.add(Op::Update(variable, UpdateKind::Add), &[x], Default::default()).unwrap()
    };
    let updates: Vec<_> = variables.iter().map(update).collect();
    Step::prune(&graph, &[], &[x], &updates).unwrap().into()
}

fn create(world: &mut World, variables: &[Variable]) -> Client {
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    world
        .call(&mut client, Request::Compile(CompiledId(0), adding_to_each(variables), Placer::Cost))
        .unwrap();
    client
}

/// One step has committed.
fn trained(variable: Variable) -> (World, Client) {
    let mut world = World::new();
    let mut client = create(&mut world, &[variable]);
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    (world, client)
}

fn add_machine(world: &mut World) {
    world.agents.push(Agent::default());
    world.join(world.agents.len() - 1);
}

/// For each machine, how many homes it has and how many standbys.
fn held(world: &World) -> Vec<(usize, usize)> {
    let mut counts = BTreeMap::<_, usize>::new();
    for copies in world.ledger.copies() {
        for (at, (name, _)) in copies.holders.into_iter().enumerate() {
            *counts.entry((name.to_string(), at == 0)).or_default() += 1;
        }
    }
    let count = |machine, is_home| counts.get(&(format!("machine-{machine}"), is_home)).copied().unwrap_or(0);
    (0..world.agents.len()).map(|machine| (count(machine, true), count(machine, false))).collect()
}

fn passes(world: &World) -> usize {
    world.chores.iter().filter(|order| matches!(order.chore, Chore::Copy(_))).count()
}

fn drain(world: &mut World, client: &mut Client, machine: usize, is_draining: bool) {
    world.call(client, Request::Drain(format!("machine-{machine}"), is_draining)).unwrap();
    world.pass(seconds(20));
}

fn moving_to_compute() -> Request {
    Request::Move(Move { shards: vec![("v".into(), 0)], to: Some(format!("task-{COMPUTE}")) })
}

fn move_to_compute(world: &mut World, client: &mut Client) {
    assert_eq!(world.call(client, moving_to_compute()), Ok(Reply::Done));
}

#[test]
fn an_only_copy_leaves_a_compute_task_once_a_parameter_task_is_back() {
    for has_new_leader in [false, true] {
        let mut world = World::new();
        world.disconnect(OTHER_PARAMETER);
        world.pass(seconds(15));
        let mut client = create(&mut world, &[variable("v", 0, 2, 1)]);
        world.run(&mut client, "a").unwrap();
        drain(&mut world, &mut client, PARAMETER, true);
        assert_eq!(held(&world), [(0, 0), (0, 0), (2, 0)]);
        if has_new_leader {
            world.elect();
        }
        world.join(OTHER_PARAMETER);
        world.pass(seconds(3));
        assert_eq!(held(&world), [(0, 0), (2, 0), (0, 0)]);
    }
}

#[test]
fn a_drained_only_copy_goes_to_a_parameter_task_though_a_compute_task_is_in_another_zone() {
    let mut world = World::new();
    world.agents[COMPUTE].zone = "far";
    world.join(COMPUTE);
    let mut client = create(&mut world, &[variable("v", 0, 2, 1)]);
    world.run(&mut client, "a").unwrap();
    drain(&mut world, &mut client, PARAMETER, true);
    assert_eq!(held(&world), [(0, 0), (2, 0), (0, 0)]);
    assert_eq!(passes(&world), 2, "one shard is copied, and then sealed");
}

/// The two parameter machines share a host, as a launcher may have it, and so do the others.
fn put_on_two_hosts(world: &mut World) {
    add_machine(world);
    for (machine, address) in ["a:1", "a:2", "b:1", "b:2"].into_iter().enumerate() {
        world.agents[machine].address = address;
        world.disconnect(machine);
        world.join(machine);
    }
    world.pass(seconds(5));
}

#[test]
fn a_shards_copies_are_on_different_hosts_though_no_machine_has_a_label() {
    for is_there_first in [false, true] {
        let mut world = World::new();
        let mut client = is_there_first.then(|| create(&mut world, &[variable("v", 0, 4, 2)]));
        put_on_two_hosts(&mut world);
        let client = client.get_or_insert_with(|| create(&mut world, &[variable("v", 0, 4, 2)]));
        world.run(client, "a").unwrap();
        world.pass(seconds(if is_there_first { 20 } else { 0 }));
        let is_on_a = |name: &str| ["machine-0", "machine-1"].contains(&name);
        let on_a = world.ledger.copies().map(|it| it.holders.iter().filter(|it| is_on_a(it.0)).count());
        assert_eq!(Vec::from_iter(on_a), [1; 4]);
    }
}

#[test]
fn a_rolling_reboot_of_the_parameter_machines_ends_as_it_began() {
    let (mut world, mut client) = trained(variable("v", 0, 8, 2));
    let before = held(&world);
    assert_eq!(before, [(4, 4), (4, 4), (0, 0)]);
    for machine in [PARAMETER, OTHER_PARAMETER] {
        world.disconnect(machine);
        world.reboot(machine);
        world.pass(seconds(5));
        assert_ne!(held(&world)[COMPUTE], (0, 0));
    }
    assert_eq!(held(&world)[COMPUTE], (8, 0));
    world.join(PARAMETER);
    world.join(OTHER_PARAMETER);
    world.pass(seconds(15));
    assert_eq!(held(&world), before);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
}

#[test]
fn so_do_rolling_drains() {
    for copies in [1, 2] {
        let (mut world, mut client) = trained(variable("v", 0, 8, copies));
        let before = held(&world);
        for machine in [PARAMETER, OTHER_PARAMETER] {
            drain(&mut world, &mut client, machine, true);
            assert_eq!(held(&world)[machine], (0, 0));
            drain(&mut world, &mut client, machine, false);
            assert_eq!(held(&world), before);
        }
    }
}

#[test]
fn a_shard_that_a_client_has_moved_to_a_compute_task_stays_there_under_any_leader() {
    let (mut world, mut client) = trained(variable("v", 0, 2, 1));
    move_to_compute(&mut world, &mut client);
    world.pass(seconds(60));
    world.elect();
    world.pass(seconds(60));
    assert_eq!(held(&world)[COMPUTE], (1, 0));
}

#[test]
fn the_move_is_forgotten_once_the_shard_has_had_to_leave() {
    let (mut world, mut client) = trained(variable("v", 0, 2, 1));
    move_to_compute(&mut world, &mut client);
    drain(&mut world, &mut client, COMPUTE, true);
    drain(&mut world, &mut client, COMPUTE, false);
    assert!(world.ledger.copies().all(|copies| copies.asked.is_none()));
    assert_eq!(held(&world), [(1, 0), (1, 0), (0, 0)]);
}

#[test]
fn a_variable_that_is_pinned_to_compute_tasks_stays_there_with_whatever_is_near_it() {
    let mut graph = Graph::default();
    let on_compute = Constraint { kind: Some(TaskKind::Compute), ..Constraint::default() };
    let pinned = graph.declare(Variable { constraint: on_compute, ..variable("pinned", 0, 1, 1) }).unwrap();
    let read = graph.add(Op::Read(pinned), &[], Default::default()).unwrap();
    let near = Constraint { near: Some(read), ..Constraint::default() };
    let follower = graph.declare(Variable { constraint: near, ..variable("follower", 0, 1, 1) }).unwrap();
    let update =
        graph.add(Op::Update(follower, UpdateKind::Add), &[read.into()], Default::default()).unwrap();
    let step = Step::prune(&graph, &[], &[], &[update]).unwrap();

    let mut world = World::new();
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    world.call(&mut client, Request::Compile(CompiledId(0), step.into(), Placer::Cost)).unwrap();
    world.pass(seconds(60));
    assert_eq!((held(&world)[COMPUTE], passes(&world)), ((2, 0), 0));
}

#[test]
fn levelling_does_not_part_a_variable_from_the_one_that_it_is_near() {
    let mut graph = Graph::default();
    let anchor = graph.declare(variable("anchor", 64, 1, 1)).unwrap();
    let read = graph.add(Op::Read(anchor), &[], Default::default()).unwrap();
    let near = Constraint { near: Some(read), ..Constraint::default() };
    let follower = graph.declare(Variable { constraint: near, ..variable("follower", 64, 1, 1) }).unwrap();
    let update =
        graph.add(Op::Update(follower, UpdateKind::Add), &[read.into()], Default::default()).unwrap();
    let step = Step::prune(&graph, &[], &[], &[update]).unwrap();

    let mut world = World::new();
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    world.call(&mut client, Request::Compile(CompiledId(0), step.into(), Placer::Cost)).unwrap();
    add_machine(&mut world);
    world.pass(seconds(60));
    assert!(held(&world).contains(&(2, 0)), "{:?}", held(&world));
}

#[test]
fn a_lost_copy_is_made_again_while_machines_keep_joining() {
    let (mut world, _) = trained(variable("v", 0, 2, 2));
    world.pass(seconds(10));
    world.disconnect(PARAMETER);
    for _ in 0..8 {
        add_machine(&mut world);
        world.pass(seconds(1) / 2);
    }
    assert_eq!(world.coordinator.status(None).workspaces[0].missing_copies, 0);
}

#[test]
fn new_parameter_machines_become_level_with_the_others() {
    for (mib, copies) in [(0, 1), (0, 2), (400, 1), (400, 2)] {
        let (mut world, mut client) = trained(variable("v", mib, 8, copies));
        add_machine(&mut world);
        add_machine(&mut world);
        world.pass(seconds(15));
        let level = (2, 2 * (copies as usize - 1));
        assert_eq!(held(&world), [level, level, (0, 0), level, level], "{mib} MiB");
        let made = passes(&world);
        assert_eq!(made, 2 * 4 * copies as usize, "each copy that had to move was copied and sealed");
        world.elect();
        world.pass(seconds(120));
        assert_eq!(passes(&world), made);
        world.open(&mut client).unwrap();
    }
}

#[test]
fn they_are_level_within_half_a_second_of_the_last_arrival_however_they_are_spaced() {
    for (ticks_apart, is_link_slow) in (0..12).chain([30]).flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, _) = trained(variable("v", 400, 8, 2));
        world.pass(seconds(5));
        add_machine(&mut world);
        world.agents[3].passes = is_link_slow.then(Vec::new);
        world.pass(TICK * ticks_apart);
        add_machine(&mut world);
        world.release_passes(3);
        world.pass(seconds(1) / 2);
        assert_eq!(held(&world), [(2, 2), (2, 2), (0, 0), (2, 2), (2, 2)], "{ticks_apart}");
        assert!(passes(&world) <= 2 * 10, "eight copies had to move, and {} did", passes(&world) / 2);
    }
}

#[test]
fn they_relieve_machines_that_are_full_of_whole_variables_and_each_takes_its_state_along() {
    let mut world = World::new();
    let pair = |at| [variable(&format!("v{at}"), 100, 1, 1), variable(&format!("v{at}/state"), 100, 1, 1)];
    create(&mut world, &Vec::from_iter((0..8).flat_map(pair)));
    for entry in world.ledger.workspaces.values_mut().flat_map(|it| it.metadata.catalog.values_mut()) {
        entry.homes[0].machine.0 = u32::from(entry.name().as_bytes()[1] % 2);
    }
    world.elect();
    add_machine(&mut world);
    add_machine(&mut world);
    world.pass(seconds(30));
    assert_eq!(held(&world), [(4, 0), (4, 0), (0, 0), (4, 0), (4, 0)]);
    let homes: Vec<_> = world.ledger.copies().map(|copies| copies.holders).collect();
    assert!(homes.chunks(2).all(|pair| pair[0] == pair[1]), "{homes:?}");
}

#[test]
fn nothing_moves_in_a_calm_cluster() {
    let mut luck = 1usize;
    let mut below = |bound: usize| {
        luck = luck.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (luck >> 33) % bound
    };
    for case in 0..60 {
        let mut world = World::new();
        (0..below(6)).for_each(|_| add_machine(&mut world));
        world.pass(seconds(2));
        let copies = 1 + below(2) as u32;
        for step in 0..1 + below(3) {
            let draw = |at| {
                let (mib, shards) = ([0, 0, 1, 10, 60][below(5)], [1, 1, 2, 3, 4, 8, 12][below(7)]);
                variable(&format!("v{step}-{at}"), mib, shards, copies)
            };
            create(&mut world, &Vec::from_iter((0..1 + case % 5).map(draw)));
        }
        let before = held(&world);
        world.pass(seconds(20));
        assert_eq!((passes(&world), held(&world)), (0, before), "case {case}");
    }
}

#[test]
fn levelling_makes_way_for_a_repair() {
    let mut world = World::new();
    create(&mut world, &[variable("copied", 0, 1, 2), variable("spread", 0, 8, 1)]);
    world.holds_copies = true;
    add_machine(&mut world);
    add_machine(&mut world);
    world.pass(seconds(5));
    assert!(!world.coordinator.cx.incoming.is_empty(), "levelling has not begun");
    world.holds_copies = false;
    world.disconnect(PARAMETER);
    world.pass(seconds(4));
    assert_eq!(world.coordinator.status(None).workspaces[0].missing_copies, 0);
}

#[test]
fn a_repair_does_not_wait_for_a_clients_long_move_which_loses_no_ground_by_it() {
    let mut world = World::new();
    let mut client = create(&mut world, &[variable("v", 64, 1, 1), variable("small", 0, 1, 2)]);
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    add_machine(&mut world);
    world.pass(seconds(2));
    let holders = |world: &World, name: &str| -> Vec<usize> {
        let copies = world.ledger.copies().filter(|copies| copies.variable == name);
        copies.flat_map(|it| it.holders).map(|(name, _)| name["machine-".len()..].parse().unwrap()).collect()
    };
    let home = holders(&world, "v")[0];
    let lost = holders(&world, "small").into_iter().find(|&machine| machine != home).unwrap();
    world.agents[COMPUTE].passes = Some(Vec::new());
    let moved = world.send(&mut client, moving_to_compute());
    world.pass(seconds(1));

    world.disconnect(lost);
    world.pass(seconds(8));
    assert!(matches!(holders(&world, "small")[..], [one, other] if one != lost && other != lost));
    assert_eq!(world.agents[COMPUTE].passes.as_ref().map(Vec::len), Some(1), "it never began again");
    world.release_passes(COMPUTE);
    assert!(world.wait(&client, moved).is_ok());
    assert_eq!(holders(&world, "v"), [COMPUTE]);
}

#[test]
fn no_turn_does_much_work_when_a_thousand_machines_join_many_workspaces() {
    let (mut world, _) = trained(variable("v", 0, 8, 2));
    add_workspaces(&mut world, 99);
    world.elect();
    world.pass(seconds(5));
    (0..1000).for_each(|_| add_machine(&mut world));
    let most = (0..400).map(|_| work_of(|| world.pass(TICK))).max().unwrap();
    let spread = |state: &WorkspaceState| state.metadata.machines().len();
    assert!(world.ledger.workspaces.values().all(|state| spread(state) >= 8));
    assert!(most < 60_000, "{most}");
}
