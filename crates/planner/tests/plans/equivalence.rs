//! No placement changes a bit of any result.

use stepwise_graph::ops::{BinaryOp, Check, Matmul, Slice};
use stepwise_graph::serial::Interpreter;
use stepwise_graph::{Op, Pure};
use stepwise_planner::{Cluster, Costs};
use stepwise_program::{Action, ExchangeForm, MachineId, Place, Placer, TaskId};
use stepwise_tensor::{DType, Tensor};

use crate::models::Ranker;
use crate::random_graph::{ROWS, Rng, feeds, random_feeds, random_step, random_step_with_copies_and_cuts};
use crate::runner::Runner;
use crate::sketch::Sketch;
use crate::validate::instructions;
use crate::{cluster, plan, plan_with};

/// Costs under which even tiny tensors are striped, or even small exchanges get relays.
pub fn odd_costs(rng: &mut Rng) -> Costs {
    match rng.below(4) {
        0 => Costs::default(),
        3 => costs_that_favour_tasks(),
        1 => Costs { network_bytes_per_second: rng.pick(&[1e3, 1e5, 1e6]), ..Costs::default() },
        _ => Costs { frame_seconds: 1.0, ..Costs::default() },
    }
}

/// Costs under which even a few ids and small sums are too much for an agent.
fn costs_that_favour_tasks() -> Costs {
    Costs { row_seconds: 1e-2, memory_bytes_per_second: 1e3, ..Costs::default() }
}

pub fn random_cluster(rng: &mut Rng) -> Cluster {
    let mut cluster = cluster(1 + rng.below(10), rng.below(40), rng.pick(&[1, 1, 2, 3, 4, 8]));
    cluster.tasks.iter_mut().for_each(|task| task.spec.speed = rng.pick(&[1.0, 1.0, 1.0, 0.3]));
    let machines = cluster.tasks.last().unwrap().id.machine.0 as usize + 1;
    // Neighbours stay linked, so that every machine can be reached somehow.
    let cuts = (0..rng.pick(&[0, 0, 5, 400])).map(|_| [(); 2].map(|()| rng.below(machines) as u32));
    cluster.cuts = cuts.filter(|[a, b]| a.abs_diff(*b) > 1).map(|pair| pair.map(MachineId).into()).collect();
    cluster
}

/// `STEPWISE_SEEDS` asks for a longer run.
pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("STEPWISE_SEEDS").map_or(usual, |seeds| seeds.parse().unwrap())
}

#[test]
fn random_graphs_equal_the_serial_run_under_every_placer() {
    let serial = Interpreter::new();
    for seed in seeds(150) {
        let (step, mut rng) = (random_step(seed), Rng(!seed));
        for placer in [Placer::Cost, Placer::Greedy, Placer::RoundRobin, Placer::Random(seed)] {
            println!("seed {seed}, {placer:?}");
            let (plan, homes) =
                plan_with(&step, &random_cluster(&mut rng), placer, &odd_costs(&mut rng)).unwrap();
            let feeds = [(); 3].map(|()| random_feeds(&step, &mut rng));
            Runner::new(&step, &plan, &homes, serial.clone()).run(&feeds);
        }
    }
}

/// The first round is watched, the second runs fused, and the last has other shapes than fusion guessed.
#[test]
fn so_do_their_copies_and_split_ranges_once_they_are_fused() {
    let serial = Interpreter::new();
    for seed in seeds(60) {
        let (step, mut rng) = (random_step_with_copies_and_cuts(seed), Rng(!seed));
        for placer in [Placer::Cost, Placer::Random(seed)] {
            println!("seed {seed}, {placer:?}");
            let clusters = std::iter::repeat_with(|| random_cluster(&mut rng));
            let cluster =
                { clusters }.find(|it| it.tasks.last().unwrap().id.machine != MachineId(0)).unwrap();
            let (plan, homes) = plan_with(&step, &cluster, placer, &odd_costs(&mut rng)).unwrap();
            let (mut runner, batch) = (Runner::new(&step, &plan, &homes, serial.clone()), rng.below(30));
            for batch in [batch, batch, batch + 1] {
                runner.run(&[(); 3].map(|()| feeds(&step, batch, ROWS, &mut rng)));
            }
        }
    }
}

#[test]
fn training_equals_the_serial_run() {
    let (serial, mut rng) = (Interpreter::new(), Rng(1));
    for (towers, per_machine, is_fed) in [(40, 8, false), (37, 5, true), (70, 1, true), (70, 1, false)] {
        let step = Ranker { towers, rows: 5000, shards: 16, hidden: 64, is_fed, delay: None }.step();
        for placer in [Placer::Cost, Placer::Random(1)] {
            let cluster = cluster(16, 70, per_machine);
            let (plan, homes) = plan_with(&step, &cluster, placer, &Costs::default()).unwrap();
            let feeds = [301, 50, 140].map(|batch| feeds(&step, batch, 5000, &mut rng));
            Runner::new(&step, &plan, &homes, serial.clone()).run(&feeds);
        }
    }
}

#[test]
fn so_does_training_when_tasks_route_and_sum_in_place_of_their_agents() {
    let (serial, mut rng) = (Interpreter::new(), Rng(1));
    for (towers, tasks, machines, is_fed) in [(16, 16, 1, false), (37, 12, 1, true), (21, 21, 4, false)] {
        let step = Ranker { towers, rows: 5000, shards: 12, hidden: 64, is_fed, delay: None }.step();
        let mut cluster = cluster(8, tasks, 8);
        if machines == 1 {
            let ids = (0..).map(|index| TaskId { machine: MachineId(0), index });
            cluster.tasks.iter_mut().zip(ids).for_each(|(task, id)| task.id = id);
        }
        let placer = Placer::CostWith(ExchangeForm::Direct);
        let (plan, homes) = plan_with(&step, &cluster, placer, &costs_that_favour_tasks()).unwrap();
        let places = |is_it: fn(&Action) -> bool| {
            Vec::from_iter(instructions(&plan).filter(|(_, it)| is_it(&it.action)).map(|(place, _)| place))
        };
        let is_task = |place: &Place| matches!(place, Place::Task(_));
        let routes = places(|action| matches!(action, Action::Route(_)));
        assert!(routes.len() >= tasks + 8 && routes.iter().all(is_task));
        assert!(places(|action| matches!(action, Action::TreeSum { .. })).iter().any(is_task));
        let feeds = [301, 50, 140].map(|batch| feeds(&step, batch, 5000, &mut rng));
        Runner::new(&step, &plan, &homes, serial.clone()).run(&feeds);
    }
}

#[test]
fn so_does_training_when_holders_make_the_gradients_of_wide_layers() {
    for towers in [5, 8, 17] {
        let step = Ranker { towers, rows: 5000, shards: 12, hidden: 768, is_fed: false, delay: None }.step();
        let mut cluster = cluster(12, 9, 8);
        let ids = (0..).map(|index| TaskId { machine: MachineId(0), index });
        cluster.tasks.iter_mut().zip(ids).for_each(|(task, id)| task.id = id);
        let placer = Placer::CostWith(ExchangeForm::Direct);
        let (plan, homes) = plan_with(&step, &cluster, placer, &Costs::default()).unwrap();
        let makers = instructions(&plan)
            .filter(|(place, it)| matches!((place, &it.action), (Place::Task(_), Action::SumOf { .. })));
        let makers = std::collections::BTreeSet::from_iter(makers.map(|(place, _)| place));
        assert_eq!(makers.len(), 2 * towers.div_ceil(8) as usize);
        Runner::new(&step, &plan, &homes, Interpreter::new()).run(&[vec![], vec![]]);
    }
}

#[test]
fn what_can_fail_still_does_when_only_its_length_is_used() {
    let mut s = Sketch::default();
    let table = s.variable("table", &[10, 2], 3);
    let ids = s.input("ids", DType::I64, &[Some(2)]);
    let rows = s.add(Op::Lookup(table), &[ids]);
    let length = s.op(stepwise_graph::Pure::Dim { axis: 0 }, &[rows]);
    let step = s.step(&[length]);
    let (plan, homes) = plan(&step, &cluster(3, 1, 1));
    let runner = Runner::new(&step, &plan, &homes, Interpreter::new());
    let error = runner.fail(&[Tensor::from_slice(&[2], &[1i64, 10]).unwrap()]);
    assert!(error.starts_with("gather from 'table' at sketch:1"), "{error}");
}

#[test]
fn a_constant_that_fails_to_fold_fails_in_the_step() {
    let mut s = Sketch::default();
    let one = s.constant(Tensor::scalar(1i64));
    let never = s.op(BinaryOp::Lt, &[one, one]);
    let checked = s.op(Check { message: "never true".into() }, &[never, one]);
    let step = s.step(&[checked]);
    let (plan, homes) = plan(&step, &cluster(1, 1, 1));
    assert!(Runner::new(&step, &plan, &homes, Interpreter::new()).fail(&[]).contains("never true"));
}

#[test]
fn only_the_wanted_rows_or_columns_of_a_product_are_made() {
    for case in 0..16 {
        let [transpose_a, transpose_b, is_of_columns, is_square] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut s = Sketch::default();
        let [a, b] = ["a", "b"].map(|name| s.variable(name, &[9, 9], 1)).map(|variable| s.read(variable));
        let product = s.op(Matmul { transpose_a, transpose_b }, &[a, if is_square { a } else { b }]);
        let part =
            s.op(Slice { axis: is_of_columns.into(), start: Some(2), stop: Some(-1), step: 1 }, &[product]);
        let step = s.step(&[part]);
        let (plan, homes) = plan(&step, &cluster(2, 3, 2));
        Runner::new(&step, &plan, &homes, Interpreter::new()).run(&[vec![]]);
        let node_of_product = instructions(&plan)
            .find(|(_, x)| matches!(x.action, Action::Compute(Pure::Matmul(_))))
            .unwrap()
            .1
            .node;
        let is_narrowed = if is_of_columns { transpose_b } else { !transpose_a };
        assert_eq!(node_of_product == step.fetches[0].node, is_narrowed);
    }
}
