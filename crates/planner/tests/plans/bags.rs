//! Lookups whose rows are summed in bags.

use stepwise_graph::ops::{Arange, BinaryOp, Cast, Gather, ReduceOp, Repeat, SegmentSum, UnaryOp, Widen};
use stepwise_graph::serial::Interpreter;
use stepwise_graph::{Context, Gradient, Initializer, Op, Sharding, Step, UpdateKind, Value, VariableRef};
use stepwise_planner::{Cluster, Costs, Plan};
use stepwise_program::{Action, MachineId, Place, Placer};
use stepwise_tensor::{DType, Tensor, kernels};

use crate::equivalence::{odd_costs, random_cluster, seeds};
use crate::models::adagrad;
use crate::patch::Planned;
use crate::pipeline::Pipeline;
use crate::random_graph::Rng;
use crate::runner::Runner;
use crate::shape::between_hosts;
use crate::sketch::Sketch;
use crate::validate::programs;
use crate::{cluster, plan, plan_with};

/// A training step over some tables of one shape.
#[derive(Clone, Copy, Debug)]
struct Model {
    replicas: usize,
    tables: usize,
    shape: [usize; 2],
    shards: u32,
    dtype: DType,
    /// How many each replica has, and the ids in each.
    bags: [usize; 2],
    /// With none, each id is given a segment.
    reduce: Option<ReduceOp>,
    is_weighted: bool,
    is_copied: bool,
    /// Whether the sums, their gradients and a dense weight cross as bfloat16.
    is_halved: bool,
    /// The row at which the second part begins, if each bag is summed in two.
    cut: Option<i64>,
}

impl Model {
    const LONG_BAGS: Self = Self {
        replicas: 8,
        tables: 1,
        shape: [100_000, 64],
        shards: 1,
        dtype: DType::F32,
        bags: [32, 100],
        reduce: Some(ReduceOp::Sum),
        is_weighted: false,
        is_copied: false,
        is_halved: false,
        cut: None,
    };

    fn random(rng: &mut Rng) -> Self {
        Self {
            replicas: 1 + rng.below(12),
            tables: rng.pick(&[1, 1, 3]),
            shape: [rng.pick(&[7, 500]), rng.pick(&[1, 3, 32, 247])],
            shards: rng.pick(&[1, 1, 2, 5]),
            dtype: rng.pick(&[DType::F32, DType::F32, DType::F32, DType::F64]),
            bags: [1 + rng.below(5), rng.pick(&[0, 1, 2, 9, 65, 150])],
            reduce: rng.pick(&[None, None, Some(ReduceOp::Sum), Some(ReduceOp::Mean)]),
            is_weighted: rng.below(3) == 0,
            is_copied: false,
            is_halved: false,
            cut: None,
        }
    }

    /// The shapes of all the replicas' ids, and of their weights.
    fn fed_shapes(self) -> [Vec<usize>; 2] {
        let (bags, length) = (self.replicas * self.bags[0], self.bags[1]);
        let ids = if self.reduce.is_some() { vec![bags, length] } else { vec![bags * length] };
        [ids.clone(), [ids, vec![1]].concat()]
    }

    fn step(self) -> Step {
        let (mut s, [ids, weights], mut fetches) = (Sketch::default(), self.fed_shapes(), Vec::new());
        s.is_copied = self.is_copied;
        for seed in 0..self.tables as u64 {
            let fed = [
                ("ids", DType::I64, &ids),
                ("segments", DType::I64, &ids),
                ("weights", self.dtype, &weights),
            ];
            let [ids, segments, weights] = fed.map(|(name, dtype, shape)| {
                let whole = s.input(
                    &format!("{name} {seed}"),
                    dtype,
                    &Vec::from_iter(shape.iter().copied().map(Some)),
                );
                s.add(Op::Split { replicas: self.replicas as u32 }, &[whole])
            });
            let init = Initializer::Uniform { low: -1.0, high: 1.0, seed, zero_row: Some(1) };
            let table = s.declare(&format!("table {seed}"), self.dtype, &self.shape, self.shards, init);
            let mut sums = match self.cut {
                None => self.sum(&mut s, table, [ids, segments, weights]),
                Some(cut) => {
                    let parts = [BinaryOp::Lt, BinaryOp::Ge].map(|side| {
                        let own = self.positions(&mut s, ids, side, cut);
                        let picked =
                            [ids, segments, weights].map(|all| s.op(Gather { axis: 0 }, &[all, own]));
                        self.sum(&mut s, table, picked)
                    });
                    s.op(BinaryOp::Add, &parts)
                }
            };
            let scale = self.is_halved.then(|| s.variable(&format!("scale {seed}"), &self.shape[1..], 1));
            if let Some(scale) = scale {
                let (read, index) =
                    (s.read(scale), s.add(Op::ReplicaIndex { replicas: self.replicas as u32 }, &[]));
                let rounded = s.op(Cast { dtype: DType::BF16 }, &[read]);
                let seen = s.op(Widen {}, &[rounded, index]);
                sums = s.op(BinaryOp::Mul, &[sums, seen]);
            }
            let sines = s.op(UnaryOp::Sin, &[sums]);
            let all = s.add(Op::Join, &[sines]);
            let (loss, read) = (s.reduce(ReduceOp::Sum, all, &[0, 1], false), s.read(table));
            if let Gradient::Rows { ids, values } =
                s.graph.gradients(loss, &[read], Context::default()).unwrap()[0]
            {
                s.update(table, UpdateKind::ScatterAdd, &[ids, values]);
            }
            if let Some(scale) = scale {
                let read = s.read(scale);
                let gradient = s.graph.gradients(loss, &[read], Context::default()).unwrap()[0];
                adagrad(&mut s, scale, gradient);
            }
            fetches.push(all);
        }
        s.step(&fetches)
    }

    fn sum(self, s: &mut Sketch, table: VariableRef, [ids, segments, weights]: [Value; 3]) -> Value {
        let rows = s.add(Op::Lookup(table), &[ids]);
        let rows = if self.is_weighted { s.op(BinaryOp::Mul, &[rows, weights]) } else { rows };
        let sums = match self.reduce {
            Some(op) => s.reduce(op, rows, &[1], false),
            None => s.op(SegmentSum { segments: Some(self.bags[0]) }, &[rows, segments]),
        };
        if !self.is_halved {
            return sums;
        }
        let rounded = s.op(Cast { dtype: DType::BF16 }, &[sums]);
        s.op(Widen {}, &[rounded])
    }

    /// Those of the ids that are on one side of a row.
    fn positions(self, s: &mut Sketch, ids: Value, side: BinaryOp, row: i64) -> Value {
        let (row, all) = (
            s.constant(Tensor::scalar(row)),
            s.op(Arange { length: Some(self.bags[0] * self.bags[1]) }, &[]),
        );
        let mask = s.op(side, &[ids, row]);
        let counts = s.op(Cast { dtype: DType::I64 }, &[mask]);
        s.op(Repeat {}, &[all, counts])
    }

    /// Segments come in runs, in no order, and some weights are negative.
    fn feeds(self, step: &Step, rng: &mut Rng) -> Vec<Tensor> {
        let [ids, weights] = self.fed_shapes();
        let feed = |&input| {
            let Op::Input { name, .. } = &step.graph.node(input).op else { unreachable!() };
            let mut segment = 0;
            let draw = |_| match &name[..3] {
                "ids" => rng.below(self.shape[0]) as f64,
                "seg" => {
                    segment =
                        if rng.below(1 + self.bags[1]) == 0 { rng.below(self.bags[0]) } else { segment };
                    segment as f64
                }
                _ => (rng.below(9) as f64 - 4.0) / 3.0,
            };
            let values = Vec::from_iter((0..ids.iter().product()).map(draw));
            let values =
                Tensor::from_slice(if name.starts_with("weights") { &weights } else { &ids }, &values);
            kernels::cast(&values.unwrap(), step.graph.type_of(input.into()).dtype).unwrap()
        };
        step.feeds.iter().map(feed).collect()
    }
}

fn one_machine(parameter_tasks: usize, compute_tasks: usize) -> Cluster {
    let mut cluster = cluster(parameter_tasks, compute_tasks, 1);
    for (task, index) in cluster.tasks.iter_mut().zip(0..) {
        (task.id.machine, task.id.index) = (MachineId(0), index);
    }
    cluster
}

fn places_of(plan: &Plan, name: &str) -> Vec<Place> {
    let has =
        |actions: &[stepwise_program::Instruction]| actions.iter().any(|it| Action::name(&it.action) == name);
    programs(plan)
        .into_iter()
        .filter(|(_, program)| has(&program.instructions))
        .map(|(place, _)| place)
        .collect()
}

#[test]
fn no_replica_makes_a_row_for_each_id_and_no_bit_changes() {
    let serial = Interpreter::new();
    for seed in seeds(300) {
        let mut rng = Rng(seed);
        let (model, placer) = (Model::random(&mut rng), rng.pick(&[Placer::Cost, Placer::Random(seed)]));
        println!("seed {seed}, {model:?}");
        let cluster =
            if seed % 2 == 0 { random_cluster(&mut rng) } else { one_machine(3, 1 + rng.below(12)) };
        let step = model.step();
        let (plan, homes) = plan_with(&step, &cluster, placer, &odd_costs(&mut rng)).unwrap();
        assert!(!places_of(&plan, "pool rows").is_empty());
        assert!(model.bags[1] == 1 || !places_of(&plan, "combine bags").is_empty());
        Runner::new(&step, &plan, &homes, serial.clone())
            .run(&[(); 3].map(|()| model.feeds(&step, &mut rng)));
    }
}

#[test]
fn nor_once_the_plan_has_been_patched_around_a_machine_that_pooled() {
    let mut patches = 0;
    for seed in seeds(40) {
        let mut rng = Rng(seed);
        let model = Model { is_copied: true, ..Model::random(&mut rng) };
        let mut planned = Planned::new(model.step(), cluster(6, 12, 2), Placer::Cost, &odd_costs(&mut rng));
        let lost = planned.homes[0][0].machine;
        let has_pooled = places_of(&planned.plan, "pool rows").iter().any(|place| place.machine() == lost);
        patches += usize::from(planned.lose(&[lost.0]).is_some() && has_pooled);
        let requests = Vec::from_iter((0..6).map(|_| (0, model.feeds(&planned.step, &mut rng))));
        Pipeline::new(&planned.step, &[planned.plan], &planned.homes).run(
            &requests,
            16,
            Vec::new(),
            &mut rng,
        );
    }
    assert!(patches > 5, "only {patches} patches");
}

#[test]
fn a_bad_id_or_segment_fails_the_step() {
    let model = Model { reduce: None, shape: [50, 4], ..Model::LONG_BAGS };
    let step = model.step();
    let (plan, homes) = plan(&step, &cluster(1, 8, 4));
    for (feed, bad) in [(0, 50), (1, 32), (1, -1)] {
        let mut feeds = model.feeds(&step, &mut Rng(0));
        feeds[feed].values_mut::<i64>()[9] = bad;
        let message = Runner::new(&step, &plan, &homes, Interpreter::new()).fail(&feeds);
        assert!(message.contains(&format!("{bad} is out of")), "{message}");
    }
}

#[test]
fn sums_or_distinct_rows_cross_between_machines_whichever_are_fewer_bytes() {
    for (rows, shards, reduce) in [(100_000, 1, Some(ReduceOp::Sum)), (100_000, 4, None), (10, 1, None)] {
        let model = Model { shape: [rows, 64], shards, reduce, ..Model::LONG_BAGS };
        let step = model.step();
        let (plan, homes) = plan(&step, &cluster(4, 8, 4));
        let mut runner = Runner::new(&step, &plan, &homes, Interpreter::new());
        runner.run(&[model.feeds(&step, &mut Rng(0))]);
        let holder = homes[0][0].machine;
        let (pooled, distinct) = (8 * 32 * (100 * 8 + 2 * 256), 2 * rows * (8 + 2 * 256));
        let bytes = runner.sent_bytes[&holder] + runner.received_bytes[&holder];
        assert!(bytes as f64 <= 1.05 * pooled.min(distinct) as f64, "{bytes} bytes for {model:?}");
    }
}

#[test]
fn the_shards_of_a_table_with_long_bags_share_a_machine_and_tables_do_not() {
    let (_, homes) = plan(&Model { tables: 3, shards: 3, ..Model::LONG_BAGS }.step(), &cluster(12, 8, 4));
    let machines = homes.iter().map(|homes| Vec::from_iter(homes.iter().map(|home| home.machine.0)));
    assert_eq!(Vec::from_iter(machines), [[0; 3], [1; 3], [2; 3]]);
}

#[test]
fn on_one_machine_the_holders_of_many_tables_route_their_ids() {
    let step = Model { tables: 40, shape: [1000, 32], bags: [256, 1], ..Model::LONG_BAGS }.step();
    let routers = places_of(&plan(&step, &one_machine(4, 8)).0, "route ids");
    assert!(routers.len() == 4 && routers.iter().all(|it| matches!(it, Place::Task(_))), "{routers:?}");
}

#[test]
fn an_agent_routes_other_machines_ids_if_they_are_very_many() {
    for (bags, is_on_agent, is_patched) in [(32, false, false), (320, true, false), (320, true, true)] {
        let model = Model { bags: [bags, 100], shape: [1_000_000, 16], shards: 2, ..Model::LONG_BAGS };
        let (model, mut rng) = (Model { is_copied: true, ..model }, Rng(0));
        let mut planned = Planned::new(model.step(), cluster(4, 8, 2), Placer::Cost, &Costs::default());
        let holder = planned.homes[0][0].machine;
        let [router] = places_of(&planned.plan, "route ids")[..] else { panic!("it has several routers") };
        assert_eq!((router.machine(), router == Place::Agent(holder)), (holder, is_on_agent));
        assert!(places_of(&planned.plan, "combine bags").iter().all(|it| matches!(it, Place::Task(_))));
        assert!(!is_patched || planned.lose(&[holder.0]).is_some());
        let requests = Vec::from_iter((0..3).map(|_| (0, model.feeds(&planned.step, &mut rng))));
        Pipeline::new(&planned.step, &[planned.plan], &planned.homes).run(&requests, 3, Vec::new(), &mut rng);
    }
}

#[test]
fn bags_in_parts_and_in_sixteen_bits_equal_the_serial_run_even_after_a_patch() {
    let mut patches = 0;
    for seed in seeds(200) {
        let mut rng = Rng(seed);
        let model =
            Model { dtype: DType::F32, is_copied: true, is_halved: seed % 3 > 0, ..Model::random(&mut rng) };
        let last_shard = Sharding::even(model.shape[0], model.shards).range(model.shards - 1);
        let cut = rng.pick(&[None, Some(3), Some(last_shard.start as i64), Some(last_shard.start as i64)]);
        let model = Model { cut, reduce: model.reduce.filter(|_| cut.is_none()), ..model };
        println!("seed {seed}, {model:?}");
        let placer = rng.pick(&[Placer::Cost, Placer::Random(seed)]);
        let mut planned = Planned::new(model.step(), cluster(6, 12, 2), placer, &odd_costs(&mut rng));
        let lost = planned.homes[0][0].machine;
        patches += usize::from(seed % 2 == 0 && planned.lose(&[lost.0]).is_some());
        let requests = Vec::from_iter((0..6).map(|_| (0, model.feeds(&planned.step, &mut rng))));
        Pipeline::new(&planned.step, &[planned.plan], &planned.homes).run(
            &requests,
            16,
            Vec::new(),
            &mut rng,
        );
    }
    assert!(patches > 20, "only {patches} patches");
}

#[test]
fn each_part_of_a_table_has_a_machine_even_if_memory_is_short() {
    let model = Model {
        tables: 2,
        shape: [10_000_000, 64],
        shards: 4,
        reduce: None,
        cut: Some(5_000_000),
        ..Model::LONG_BAGS
    };
    let (plan, homes) = plan(&model.step(), &cluster(8, 8, 2));
    assert_eq!(Vec::from_iter(homes.iter().flatten().map(|home| home.machine.0)), [0, 0, 1, 1, 2, 2, 3, 3]);
    assert!(places_of(&plan, "pool rows").iter().all(|place| place.machine().0 < 4));
}

#[test]
fn busy_tables_avoid_slow_machines_only_if_the_lag_is_longer_than_their_transfers() {
    let step = Model { tables: 3, bags: [16_384, 20], ..Model::LONG_BAGS }.step();
    for (lag, expected) in [(0.03, [0, 1, 2]), (3.0, [2; 3])] {
        let costs = Costs { measures: crate::late([lag; 2]), ..between_hosts() };
        let (_, homes) = plan_with(&step, &cluster(6, 8, 2), Placer::Cost, &costs).unwrap();
        assert_eq!(Vec::from_iter(homes.iter().map(|homes| homes[0].machine.0)), expected);
    }
}

#[test]
fn a_slow_machine_gets_a_part_if_its_lag_costs_less_than_sending_that_parts_rows() {
    let model = Model {
        replicas: 24,
        shape: [10_000_000, 256],
        shards: 4,
        bags: [1024, 200],
        reduce: None,
        cut: Some(5_000_000),
        ..Model::LONG_BAGS
    };
    // The third machine has one task, which is too few for a part.
    let mut cluster = cluster(7, 24, 3);
    cluster.tasks.iter_mut().for_each(|task| task.spec.memory_bytes = 16 << 30);
    for (lag, expected) in [(0.3, [0, 0, 1, 1]), (300.0, [1, 1, 1, 2])] {
        let costs = Costs { measures: crate::late([lag]), ..between_hosts() };
        let (_, homes) = plan_with(&model.step(), &cluster, Placer::Cost, &costs).unwrap();
        assert_eq!(Vec::from_iter(homes[0].iter().map(|home| home.machine.0)), expected, "{lag} s");
    }
}
