//! Constraints, memory, load, and how the placers compare.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::ops::{BinaryOp, BroadcastTo, Matmul, Pad, ReduceOp, Slice, UnaryOp};
use stepwise_graph::{Constraint, GraphError, Op, Step, TaskKind, UpdateKind, Value};
use stepwise_planner::{
    Cluster, Costs, MissingCopy, Plan, Request, place_copies, place_shards, standby_beside,
};
use stepwise_program::{Action, MachineId, Place, Placer, TaskId};
use stepwise_tensor::{DType, Tensor};

use crate::models::{Ranker, irregular};
use crate::sketch::Sketch;
use crate::validate::instructions;
use crate::{cluster, plan, plan_with};

const PLACERS: [Placer; 4] = [Placer::Cost, Placer::Greedy, Placer::RoundRobin, Placer::Random(3)];
const SMALL: Ranker = Ranker { towers: 25, rows: 1000, shards: 4, hidden: 8, is_fed: false, delay: None };

/// How many operations of this name each task runs.
fn running(plan: &Plan, name: &str) -> BTreeMap<TaskId, usize> {
    let mut counts = BTreeMap::new();
    for (place, instruction) in instructions(plan) {
        if let (Place::Task(task), Action::Compute(pure)) = (place, &instruction.action) {
            *counts.entry(task).or_default() += usize::from(pure.name() == name);
        }
    }
    counts.retain(|_, count| *count > 0);
    counts
}

fn named(cluster: &Cluster, name: &str) -> TaskId {
    cluster.tasks.iter().find(|task| task.spec.name == name).unwrap().id
}

fn on(names: &[&str]) -> Constraint {
    Constraint { tasks: names.iter().map(|&name| name.into()).collect(), ..Constraint::default() }
}

fn near(value: Value) -> Constraint {
    Constraint { near: Some(value.node), ..Constraint::default() }
}

fn refusal(step: &Step, cluster: &Cluster) -> GraphError {
    plan_with(step, cluster, Placer::Cost, &Costs::default()).unwrap_err()
}

#[test]
fn every_placer_honours_names_kinds_and_nearness() {
    let mut s = Sketch::default();
    let x = s.input("x", DType::F32, &[]);
    let first = s.op(UnaryOp::Sin, &[x]);
    s.context.constraint = Constraint { near: Some(first.node), ..on(&["compute-5", "parameter-1"]) };
    let second = s.op(UnaryOp::Cos, &[first]);
    s.context.constraint = Constraint { kind: Some(TaskKind::Compute), ..near(second) };
    let third = s.op(UnaryOp::Exp, &[second]);
    s.context.constraint = on(&["compute-2"]);
    let pinned = s.variable("pinned", &[], 1);
    s.context.constraint = near(s.read(pinned));
    let (follower, fourth) = (s.variable("follower", &[], 1), s.op(UnaryOp::Tanh, &[third]));
    s.update(follower, UpdateKind::Add, &[fourth]);
    let (step, cluster) = (s.step(&[]), cluster(4, 8, 2));
    for placer in PLACERS {
        let (plan, homes) = plan_with(&step, &cluster, placer, &Costs::default()).unwrap();
        for (operation, task) in [("sin", 5), ("cos", 5), ("exp", 5), ("tanh", 2)] {
            assert_eq!(running(&plan, operation), [(named(&cluster, &format!("compute-{task}")), 1)].into());
        }
        assert_eq!(homes, [[named(&cluster, "compute-2")]; 2]);
    }
}

#[test]
fn an_impossible_constraint_names_its_operation() {
    let mut s = Sketch::default();
    let x = s.input("x", DType::F32, &[]);
    s.context.constraint = on(&["compute-0"]);
    let first = s.op(UnaryOp::Sin, &[x]);
    s.context.constraint = on(&["nowhere"]);
    let lost = s.op(UnaryOp::Cos, &[x]);
    s.context.constraint = Constraint { near: Some(first.node), ..on(&["compute-1"]) };
    let torn = s.op(UnaryOp::Exp, &[x]);
    let [lost, torn] =
        [lost, torn].map(|fetch| refusal(&s.step(&[first, fetch]), &cluster(1, 2, 1)).to_string());
    assert!(lost.starts_with("cos at sketch:2") && lost.contains("'nowhere'"), "{lost}");
    assert!(torn.starts_with("exp at sketch:3"), "{torn}");
}

#[test]
fn what_does_not_fit_is_refused_and_what_barely_does_is_found_room() {
    let mut cluster = cluster(4, 3, 2);
    let error = refusal(&Ranker { rows: 30_000_000, ..SMALL }.step(), &cluster).to_string();
    assert!(error.contains("'table/adagrad") && error.contains("does not fit"), "{error}");

    let mut s = Sketch::default();
    let x = s.input("x", DType::F32, &[]);
    let large = s.op(BroadcastTo { shape: vec![Some(1 << 29)] }, &[x]);
    let sum = s.reduce(ReduceOp::Sum, large, &[0], false);
    let step = s.step(&[sum]);
    assert!(refusal(&step, &cluster).to_string().starts_with("broadcast_to at sketch:1: it needs 2.1 GB"));
    cluster.tasks[5].spec.memory_bytes = 3 << 30;
    for placer in PLACERS {
        let (plan, _) = plan_with(&step, &cluster, placer, &Costs::default()).unwrap();
        assert_eq!(running(&plan, "broadcast_to"), [(cluster.tasks[5].id, 1)].into());
    }
}

#[test]
fn clients_land_on_different_tasks_and_leave_spares_alone() {
    let (step, mut cluster, costs) = (SMALL.step(), cluster(8, 408, 8), Costs::default());
    cluster.tasks[8..16].iter_mut().for_each(|task| task.spare = true);
    let (mut homes, mut used) = (vec![None; step.graph.variables().len()], BTreeSet::new());
    for _ in 0..16 {
        let request = Request {
            memory_limit: &Default::default(),
            step: &step,
            cluster: &cluster,
            homes: &homes,
            standbys: &[],
            placer: Placer::Cost,
            costs: &costs,
        };
        let (plan, placed) = stepwise_planner::plan(&request).unwrap();
        assert!(
            homes
                .iter()
                .zip(&placed)
                .all(|(before, after)| before.as_ref().is_none_or(|before| before == after))
        );
        homes = placed.into_iter().map(Some).collect();
        used.extend(running(&plan, "concat").into_keys());
        cluster.tasks.iter_mut().filter(|task| used.contains(&task.id)).for_each(|task| task.load = 0.3);
    }
    assert_eq!(used, cluster.tasks[16..].iter().map(|task| task.id).collect());
}

#[test]
fn independent_jobs_spread_over_the_tasks_and_a_crowded_plan_is_forecast_to_be_slow() {
    let mut s = Sketch::default();
    let variable = s.variable("w", &[256, 256], 1);
    let (w, mut x) = (s.read(variable), s.input("x", DType::F32, &[Some(256), Some(256)]));
    (0..12).for_each(|_| x = s.op(Matmul::default(), &[x, w]));
    s.update(variable, UpdateKind::Add, &[x]);
    let (step, cluster, mut costs) = (s.step(&[]), cluster(4, 24, 4), Costs::default());
    let (first, mut used) = (plan(&step, &cluster).0, BTreeSet::new());
    for _ in 0..24 {
        let plan = plan_with(&step, &cluster, Placer::Cost, &costs).unwrap().0;
        used.extend(running(&plan, "matmul").into_keys());
        plan.forecast
            .utilization
            .iter()
            .for_each(|&(task, share)| *costs.contention.entry(task).or_default() += share);
    }
    assert!(
        used.len() >= 22 && costs.contention.values().all(|&demand| demand < 2.1),
        "{:?}",
        costs.contention
    );
    assert!(first.model.forecast(&cluster, &costs).seconds > 1.5 * first.forecast.seconds);
}

#[test]
fn the_transpose_of_a_join_goes_back_to_the_replicas_by_way_of_no_other_task() {
    let mut s = Sketch::default();
    let batch = s.input("x", DType::F32, &[Some(256), Some(32)]);
    let own = s.add(Op::Split { replicas: 8 }, &[batch]);
    let all = s.add(Op::Join, &[own]);
    let all = s.op(stepwise_graph::ops::Transpose { axes: vec![1, 0] }, &[all]);
    let all = s.scale(all, 0.5);
    let scores = s.op(Matmul::default(), &[own, all]);
    let scores = s.add(Op::Join, &[scores]);
    let step = s.step(&[scores]);
    let (plan, homes) = plan(&step, &cluster(2, 8, 4));
    assert!(running(&plan, "transpose").is_empty() && running(&plan, "mul").is_empty());
    let feed = Tensor::from_slice(&[256, 32], &Vec::from_iter((0..8192).map(|at| at as f32))).unwrap();
    crate::runner::Runner::new(&step, &plan, &homes, Default::default()).run(&[vec![feed]]);
}

#[test]
fn faster_tasks_take_more_replicas_and_named_tasks_take_all() {
    let mut cluster = cluster(1, 4, 2);
    cluster.tasks[1].spec.speed = 2.0;
    assert_eq!(
        Vec::from_iter(running(&plan(&SMALL.step(), &cluster).0, "concat").into_values()),
        [10, 5, 5, 5]
    );

    let mut s = Sketch::default();
    s.context.constraint = on(&["compute-1", "compute-3"]);
    let tasks = running(&plan(&SMALL.step_in(s), &cluster).0, "matmul");
    assert_eq!(
        Vec::from_iter(tasks.into_keys()),
        ["compute-1", "compute-3"].map(|name| named(&cluster, name))
    );
}

#[test]
fn lost_shards_are_spread_over_survivors_and_followed_by_their_state() {
    let (step, mut cluster) = (Ranker { shards: 6, ..SMALL }.step(), cluster(6, 2, 2));
    let before = plan(&step, &cluster).1.swap_remove(0);
    cluster.tasks.retain(|task| task.id.machine != MachineId(1));
    let kept: Vec<_> = before.iter().map(|&home| (home.machine != MachineId(1)).then_some(home)).collect();
    let table = &step.graph.variables()[0];
    let after = place_shards(table, &kept, None, &cluster).unwrap();
    assert_eq!(after, [0, 1, 0, 4, 4, 5].map(|shard| before[shard]));
    let beside = [0, 1, 5, 5, 4, 5].map(|shard| before[shard]);
    assert_eq!(place_shards(table, &kept, Some(&beside), &cluster).unwrap(), beside);
}

/// It takes a moment. If the list were gone through for each shard, it would take most of an hour.
#[test]
fn a_long_list_of_tasks_is_not_gone_through_for_each_shard_that_wants_a_copy() {
    let (shards, cluster) = (100_000, cluster(4, 0, 1));
    let mut variable = SMALL.step().graph.variables()[0].clone();
    (variable.shape, variable.shards) = (vec![shards as usize], shards);
    variable.constraint = on(&vec!["parameter-2"; 2_000_000]);
    let (home, variable) = (named(&cluster, "parameter-0"), &variable);
    let missing = (0..shards).map(|shard| MissingCopy {
        step_bytes: 0,
        variable,
        shard,
        holders: vec![home],
        leaving: vec![],
        beside: None,
    });
    let (chosen, wanted) = (place_copies(&Vec::from_iter(missing), &cluster), named(&cluster, "parameter-2"));
    assert!(chosen.len() == shards as usize && chosen.iter().all(|&task| task == Some(wanted)));
}

/// It takes a moment. If the homes were compared for each shard, it would take most of an hour.
#[test]
fn homes_are_compared_only_with_those_of_a_variable_that_has_a_copy() {
    let (shards, cluster) = (3_000_000, cluster(2, 0, 1));
    let homes = vec![cluster.tasks[0].id; shards];
    let (theirs, mut standbys) = (homes.clone(), vec![Vec::new(); shards]);
    standbys[7].push(cluster.tasks[1].id);
    let found = (0..shards as u32).filter_map(|shard| standby_beside(&homes, shard, [(&theirs, &standbys)]));
    assert_eq!(Vec::from_iter(found), [cluster.tasks[1].id]);
}

#[test]
fn a_machine_that_nobody_reaches_is_left_out() {
    let mut cluster = cluster(2, 8, 2);
    cluster.cuts = [0, 1, 3, 4].map(|other| (MachineId(2), MachineId(other))).to_vec();
    assert!(!plan(&SMALL.step(), &cluster).0.machines.contains_key(&MachineId(2)));
}

#[test]
fn the_cost_placer_predicts_better_than_the_others_and_repeats_itself() {
    let cluster = cluster(4, 28, 8);
    for is_trained in [false, true] {
        let step = irregular(600, 12, is_trained);
        let plans = PLACERS.map(|placer| plan_with(&step, &cluster, placer, &Costs::default()).unwrap().0);
        let [cost, greedy, round_robin, _] = plans.each_ref().map(|plan| plan.forecast.seconds);
        println!("cost {cost}, greedy {greedy}, round robin {round_robin}");
        assert!(cost <= greedy && cost < round_robin);
        assert!(plan(&step, &cluster).0 == plans[0]);
    }
}

/// Sixteen tensors of 4 MB that are all needed until the last is made.
fn hoard(constraint: Constraint) -> Step {
    let mut s = Sketch::default();
    let x = s.input("x", DType::F32, &[]);
    s.context.constraint = constraint;
    let mut last = s.op(BroadcastTo { shape: vec![Some(1 << 20)] }, &[x]);
    let next = |_| {
        last = s.op(UnaryOp::Sin, &[last]);
        last
    };
    let all: Vec<Value> = (0..16).map(next).collect();
    let total = all.into_iter().rev().reduce(|total, other| s.op(BinaryOp::Mul, &[total, other])).unwrap();
    let total = s.reduce(ReduceOp::Sum, total, &[0], false);
    s.step(&[total])
}

#[test]
fn a_tasks_memory_bounds_all_its_tensors_together_and_so_the_steps_in_flight() {
    let mut cluster = cluster(1, 7, 8);
    cluster.tasks.iter_mut().for_each(|task| task.spec.memory_bytes = 30 << 20);
    let error = refusal(&hoard(on(&["compute-0"])), &cluster).to_string();
    assert!(error.contains("would take 67.1 MB at once on compute-0"), "{error}");
    assert!(running(&plan(&hoard(Constraint::default()), &cluster).0, "sin").len() >= 3);
    cluster.tasks[1].spec.memory_bytes = 200 << 20;
    assert_eq!(plan(&hoard(on(&["compute-0"])), &cluster).0.model.most_in_flight(), 3);
}

#[test]
fn where_memory_is_tight_the_terms_of_a_sum_are_added_as_they_come() {
    let mut s = Sketch::default();
    s.context.constraint = on(&["compute-0"]);
    let terms = Vec::from_iter((0..16).map(|term| {
        let x = s.input(&format!("x{term}"), DType::F32, &[Some(64), Some(1024)]);
        s.op(Matmul { transpose_a: true, transpose_b: false }, &[x, x])
    }));
    let total = terms.into_iter().reduce(|total, term| s.op(BinaryOp::Add, &[total, term])).unwrap();
    let total = s.reduce(ReduceOp::Sum, total, &[0, 1], false);
    let products_before_any_sum = |memory_bytes: u64| {
        let mut cluster = cluster(1, 1, 1);
        cluster.tasks[1].spec.memory_bytes = memory_bytes;
        let (plan, _) = plan(&s.step(&[total]), &cluster);
        let names = instructions(&plan).map(|(_, it)| it.action.name());
        names.take_while(|&name| name != "add").filter(|&name| name == "matmul").count()
    };
    assert!(products_before_any_sum(1 << 30) > 8);
    assert_eq!(products_before_any_sum(60 << 20), 2);
}

#[test]
fn a_shard_takes_room_again_in_each_step_that_sends_it_whole() {
    let sum_on = |task: &str, memory_bytes: u64| {
        let mut s = Sketch::default();
        s.context.constraint = on(&["parameter-0"]);
        let variable = s.variable("v", &[10 << 18], 1);
        let whole = s.read(variable);
        s.context.constraint = on(&[task]);
        let sum = s.reduce(ReduceOp::Sum, whole, &[0], false);
        let mut cluster = cluster(1, 1, 1);
        cluster.tasks[0].spec.memory_bytes = memory_bytes;
        let planned = plan_with(&s.step(&[sum]), &cluster, Placer::Cost, &Costs::default());
        planned.ok().map(|(plan, _)| plan.model.most_in_flight())
    };
    assert_eq!([45 << 20, 15 << 20].map(|bytes| sum_on("compute-0", bytes)), [Some(3), None]);
    assert!(sum_on("parameter-0", 45 << 20) > Some(16));
}

#[test]
fn so_does_the_value_that_a_whole_update_replaces() {
    let mut s = Sketch::default();
    let (variable, one) = (s.variable("v", &[10 << 18], 1), s.constant(Tensor::scalar(1f32)));
    s.update(variable, UpdateKind::Add, &[one]);
    let in_flight = |memory_bytes: u64| {
        let mut cluster = cluster(1, 1, 1);
        cluster.tasks[0].spec.memory_bytes = memory_bytes;
        plan(&s.step(&[]), &cluster).0.model.most_in_flight()
    };
    assert_eq!([45 << 20, 15 << 20].map(in_flight), [3, 1]);
}

#[test]
fn a_hasty_plan_of_part_of_a_model_keeps_the_tasks_that_a_search_gave_the_whole() {
    let mut s = Sketch::default();
    let x = s.input("x", DType::F32, &[Some(256), Some(256)]);
    let mut head = |factor| {
        let scaled = s.scale(x, factor);
        let deep =
            (0..8).fold(scaled, |y, _| s.op(Matmul { transpose_a: false, transpose_b: false }, &[y, y]));
        s.reduce(ReduceOp::Sum, deep, &[0, 1], false)
    };
    let (heads, cluster) = ([2.0, 3.0, 4.0, 5.0, 6.0, 7.0].map(&mut head), cluster(1, 6, 8));
    let costs = Costs { steps_in_flight: 1, ..Costs::default() };
    let products = |fetches: &[Value], costs: &Costs| {
        let step = s.step(fetches);
        let (plan, _) = plan_with(&step, &cluster, Placer::Cost, costs).unwrap();
        let is_product = |(_, it): &(Place, &stepwise_program::Instruction)| it.action.name() == "matmul";
        let places = instructions(&plan).filter(is_product);
        let by_line = places.map(|(place, it)| (step.graph.node(it.node).origin.to_string(), place));
        (BTreeMap::from_iter(by_line), plan.searched_tasks.clone())
    };
    let (whole, searched) = products(&heads, &costs);
    let hasty = Costs { is_hasty: true, ..costs };
    let agrees =
        |costs: &Costs| products(&heads[2..], costs).0.iter().all(|(line, place)| whole[line] == *place);
    assert!(!agrees(&hasty));
    assert!(agrees(&Costs { earlier_tasks: searched.unwrap(), ..hasty }));
}

#[test]
fn new_weights_go_where_they_are_used_and_stay_on_parameter_tasks() {
    let mut s = Sketch::default();
    let x = s.input("x", DType::F32, &[Some(8), Some(512)]);
    let lane = |lane| {
        (0..6).fold(x, |x, layer| {
            let weights = s.variable(&format!("w{lane}/{layer}"), &[512, 512], 1);
            let weights = s.read(weights);
            s.op(Matmul::default(), &[x, weights])
        })
    };
    let ends: Vec<Value> = (0..8).map(lane).collect();
    let (plan, homes) = plan(&s.step(&ends), &cluster(16, 16, 4));
    let mut held: BTreeMap<TaskId, usize> = BTreeMap::new();
    homes.iter().for_each(|homes| *held.entry(homes[0]).or_default() += 1);
    assert_eq!(running(&plan, "matmul"), held);
    assert!(held.len() >= 4 && held.keys().all(|task| task.machine < MachineId(4)));
}

#[test]
fn so_do_those_with_state_that_must_be_near_them() {
    let mut s = Sketch::default();
    let x = s.input("x", DType::F32, &[Some(8), Some(512)]);
    let lane = |lane| {
        (0..6).fold(x, |x, layer| {
            let variable = s.variable(&format!("w{lane}/{layer}"), &[512, 512], 1);
            let weights = s.read(variable);
            s.context.constraint = near(weights);
            let count = s.variable(&format!("w{lane}/{layer}/count"), &[], 1);
            let counted = s.read(count);
            let next = s.op(UnaryOp::Cos, &[counted]);
            s.update(count, UpdateKind::Assign, &[next]);
            s.context.constraint = Constraint::default();
            s.op(Matmul::default(), &[x, weights])
        })
    };
    let ends: Vec<Value> = (0..8).map(lane).collect();
    let (plan, homes) = plan(&s.step(&ends), &cluster(16, 16, 4));
    let mut held: BTreeMap<TaskId, usize> = BTreeMap::new();
    for pair in homes.chunks(2) {
        assert_eq!(pair[0], pair[1]);
        *held.entry(pair[0][0]).or_default() += 1;
    }
    assert_eq!((running(&plan, "matmul"), running(&plan, "cos")), (held.clone(), held));
    // Weights that were spread before the operations were placed would take each lane from task to task.
    let pieces: usize = homes.chunks(12).map(|lane| lane.chunk_by(|a, b| a == b).count()).sum();
    assert!(pieces <= 24, "{}", plan.description);
}

/// Eight layers of six blocks, each of which reads two below it. Every weight is updated from the result.
fn lattice(seat: impl Fn(usize) -> Constraint) -> Step {
    let mut s = Sketch::default();
    let mut below = vec![s.input("x", DType::F32, &[Some(64), Some(512)]); 6];
    let mut weights = Vec::new();
    for layer in 0..8 {
        let block = |column: usize| {
            s.context.constraint = seat(column);
            let variable = s.variable(&format!("w{layer}/{column}"), &[512, 512], 1);
            let (x, w) = (s.op(BinaryOp::Add, &[below[column], below[(column + 1) % 6]]), s.read(variable));
            weights.push((column, variable, w));
            s.op(Matmul::default(), &[x, w])
        };
        below = (0..6).map(block).collect();
    }
    let all = below.into_iter().reduce(|all, other| s.op(BinaryOp::Add, &[all, other])).unwrap();
    let total = s.reduce(ReduceOp::Mean, all, &[0, 1], false);
    for (column, variable, w) in weights {
        s.context.constraint = seat(column);
        let change = s.op(BinaryOp::Mul, &[w, total]);
        s.update(variable, UpdateKind::Add, &[change]);
    }
    s.step(&[total])
}

#[test]
fn a_lattice_is_placed_about_as_well_as_by_columns() {
    let cluster = cluster(32, 32, 4);
    let found = plan(&lattice(|_| Constraint::default()), &cluster).0;
    let by_hand = plan(&lattice(|column| on(&[&format!("parameter-{column}")])), &cluster).0;
    let [seconds, hand_seconds] = [&found, &by_hand].map(|plan| plan.forecast.seconds);
    assert!(seconds < 1.1 * hand_seconds, "{seconds} against {hand_seconds}");
    assert!(running(&found, "matmul").len() <= 12, "{}", found.description);
}

#[test]
fn a_slow_machine_shows_in_the_old_plans_forecast_and_is_left_out_of_the_new() {
    let (step, cluster) = (SMALL.step(), cluster(2, 8, 2));
    let costs = Costs { measures: crate::late([0.0, 0.0, 0.05]), ..Costs::default() };
    let (old, new) = (plan(&step, &cluster).0, plan_with(&step, &cluster, Placer::Cost, &costs).unwrap().0);
    assert!(old.forecast.seconds < 0.01 && old.model.forecast(&cluster, &costs).seconds > 0.05);
    assert!(new.forecast.seconds < 0.01 && !new.machines.contains_key(&MachineId(2)));
}

#[test]
fn new_shards_go_to_parameter_tasks_even_if_their_machines_or_all_are_slow() {
    for machines in [1, 5] {
        let costs = Costs { measures: crate::late(vec![0.05; machines]), ..Costs::default() };
        for step in [SMALL.step(), irregular(100, 4, true)] {
            let (_, homes) = plan_with(&step, &cluster(2, 8, 2), Placer::Cost, &costs).unwrap();
            assert!(homes.iter().flatten().all(|home| home.machine == MachineId(0)));
        }
    }
}

#[test]
fn new_shards_crowd_together_only_to_escape_a_machine_that_hardly_runs() {
    let (step, cluster) = (SMALL.step(), cluster(4, 8, 2));
    let on_first = |lags: &[f64]| {
        let costs = Costs { measures: crate::late(lags.to_vec()), ..Costs::default() };
        let (_, homes) = plan_with(&step, &cluster, Placer::Cost, &costs).unwrap();
        homes.iter().filter(|it| it.len() > 1).flatten().filter(|home| home.machine == MachineId(0)).count()
    };
    assert!(on_first(&[]) > 0);
    assert_eq!([on_first(&[0.05]), on_first(&[0.4])], [on_first(&[]), 0]);
}

/// Run with `cargo test --release -p stepwise-planner -- --ignored --nocapture`.
#[test]
#[ignore = "a benchmark"]
fn report_planning_times() {
    let ten_times = Ranker { towers: 4000, shards: 800, ..Ranker::FULL };
    let cases = [
        ("400 towers", Ranker::FULL.step(), cluster(80, 400, 8)),
        ("400 towers, a task a machine", Ranker::FULL.step(), cluster(80, 400, 1)),
        ("4,000 towers", ten_times.step(), cluster(800, 4000, 5)),
        ("3,000 operations, pipelined", irregular(3000, 50, false), cluster(80, 400, 8)),
        ("3,000 operations, chained", irregular(3000, 50, true), cluster(80, 400, 8)),
        ("100,000 operations", irregular(100_000, 500, true), cluster(80, 400, 8)),
    ];
    for (name, step, cluster) in cases {
        for placer in [Placer::Cost, Placer::Greedy, Placer::RoundRobin] {
            let (homes, costs) = (vec![None; step.graph.variables().len()], Costs::default());
            let started = std::time::Instant::now();
            let request = Request {
                memory_limit: &Default::default(),
                step: &step,
                cluster: &cluster,
                homes: &homes,
                standbys: &[],
                placer,
                costs: &costs,
            };
            let (plan, _) = stepwise_planner::plan(&request).unwrap();
            let (elapsed, predicted_ms) = (started.elapsed(), plan.forecast.seconds * 1e3);
            let peers = plan.machines.values().map(|machine| machine.peers.len()).max().unwrap();
            println!(
                "{name}, {placer:?}: planned in {elapsed:.2?}, predicts {predicted_ms:.2} ms, {peers} peers at most"
            );
        }
    }
}

#[test]
fn the_shards_of_a_stencil_do_not_wait_for_the_bulk_of_each_others_work() {
    let mut s = Sketch::default();
    let variable = s.variable("grid", &[2048, 1024], 4);
    let grid = s.read(variable);
    let padded = s.op(Pad { widths: vec![(1, 1); 2] }, &[grid]);
    let [middle, above, below, left, right] = [[1, 1], [0, 1], [2, 1], [1, 0], [1, 2]].map(|starts| {
        [2048, 1024].into_iter().enumerate().fold(padded, |x, (axis, length)| {
            s.op(Slice { axis, start: Some(starts[axis]), stop: Some(starts[axis] + length), step: 1 }, &[x])
        })
    });
    let around = [below, left, right].into_iter().fold(above, |sum, x| s.op(BinaryOp::Add, &[sum, x]));
    let (around, kept) = (s.scale(around, 0.2), s.scale(middle, 0.2));
    let next = s.op(BinaryOp::Add, &[kept, around]);
    s.update(variable, UpdateKind::Assign, &[next]);
    let total = s.reduce(ReduceOp::Sum, next, &[0, 1], false);
    let forecast = plan(&s.step(&[total]), &cluster(4, 0, 2)).0.forecast;
    assert!(forecast.utilization.iter().any(|&(_, share)| share > 0.75), "{forecast:?}");
}

#[test]
fn work_that_is_due_together_does_not_go_to_tasks_that_share_one_core() {
    let costs = Costs { machine_cores: Some(1), ..Costs::default() };
    let step = lattice(|_| Constraint::default());
    let seconds = |per_machine: usize| {
        let cluster = cluster(6 * per_machine, 0, per_machine);
        plan_with(&step, &cluster, Placer::Cost, &costs).unwrap().0.forecast.seconds
    };
    let [alone, crowded] = [1, 4].map(seconds);
    assert!(crowded < 1.1 * alone, "{crowded} against {alone}");
}
