//! What goes first where large tensors cross links, held to the best schedule by hand.

use std::collections::BTreeSet;

use stepwise_graph::ops::{Concat, Matmul, RandomIntegers, ReduceOp, UnaryOp};
use stepwise_graph::{Context, Gradient, Initializer, NodeId, Op, Pure, Step, UpdateKind};
use stepwise_planner::{Costs, Measure, Plan};
use stepwise_program::{
    Action, Admission, Deadline, Departure, Exchange, ExchangeForm, Homes, Instruction, MachineId, Place,
    Placer,
};
use stepwise_tensor::{DType, Tensor};

use crate::equivalence::{odd_costs, random_cluster, seeds};
use crate::models::{Ranker, adagrad};
use crate::pipeline::Pipeline;
use crate::random_graph::Rng;
use crate::recast::{recast_with, shares};
use crate::shape::between_hosts;
use crate::sketch::Sketch;
use crate::{cluster, late, plan_with};

const WIDTH: usize = 256;
const TABLES: usize = 2;
const LAYERS: usize = 3;
const FLAT: Placer = Placer::CostWith(ExchangeForm::Flat);
const HOLDER: MachineId = MachineId(0);

/// Towers that sum long bags of two tables, and pass the sums through square layers of a megabyte each.
struct Model {
    step: Step,
    /// The sums of each table, the read of each layer, and the sum of each layer's gradients.
    sums: Vec<NodeId>,
    reads: Vec<NodeId>,
    gradients: Vec<NodeId>,
}

impl Model {
    fn new(towers: u32, bags: usize) -> Self {
        Self::with_rows(towers, bags, [20_000; TABLES])
    }

    fn with_rows(towers: u32, bags: usize, rows: [usize; TABLES]) -> Self {
        let mut s = Sketch::default();
        let counter = s.declare("counter", DType::I64, &[], 1, Initializer::Value(Tensor::scalar(0i64)));
        let one = s.constant(Tensor::scalar(1i64));
        s.update(counter, UpdateKind::Add, &[one]);
        let keys = [s.read(counter), s.add(Op::ReplicaIndex { replicas: towers }, &[])];
        let tables =
            Vec::from_iter((0..TABLES).map(|at| s.variable(&format!("t{at}"), &[rows[at], WIDTH], 1)));
        let layers = Vec::from_iter((0..LAYERS).map(|at| s.variable(&format!("w{at}"), &[2 * WIDTH; 2], 1)));
        let pool = |(&table, seed)| {
            let shape = vec![Some(bags), Some(20)];
            let ids = s.op(
                RandomIntegers { seed, dtype: DType::I64, shape, low: 0, high: rows[seed as usize] as i64 },
                &keys,
            );
            let rows = s.add(Op::Lookup(table), &[ids]);
            s.reduce(ReduceOp::Sum, rows, &[1], false)
        };
        let sums = Vec::from_iter(tables.iter().zip(0..).map(pool));
        let mut x = s.op(Concat { axis: 1 }, &sums);
        for &layer in &layers {
            let weights = s.read(layer);
            let product = s.op(Matmul { transpose_a: false, transpose_b: false }, &[x, weights]);
            x = s.op(UnaryOp::Sin, &[product]);
        }
        let all = s.add(Op::Join, &[x]);
        let (loss, trained) = (s.reduce(ReduceOp::Sum, all, &[0, 1], false), [tables, layers].concat());
        let reads = Vec::from_iter(trained.iter().map(|&variable| s.read(variable)));
        let gradients: Vec<Gradient> = s.graph.gradients(loss, &reads, Context::default()).unwrap();
        trained
            .into_iter()
            .zip(gradients)
            .for_each(|(variable, gradient)| adagrad(&mut s, variable, gradient));
        let step = s.step(&[]);
        let nodes = || step.graph.ids().zip(step.graph.nodes());
        let read_by = |is_reader: fn(&Op) -> bool| {
            Vec::from_iter(nodes().filter(|it| is_reader(&it.1.op)).map(|it| it.1.inputs.clone()))
        };
        let sums = read_by(|op| matches!(op, Op::Pure(Pure::Concat(_))))[0].clone();
        let products = read_by(|op| matches!(op, Op::Pure(Pure::Matmul(_))));
        let reads = products[..LAYERS].iter().map(|inputs| inputs[1].node).collect();
        let gradients = nodes().filter(|it| it.1.op == Op::ReplicaSum).map(|it| it.0).collect();
        Self { sums: sums.iter().map(|it| it.node).collect(), reads, gradients, step }
    }

    fn plan(&self) -> (Plan, Vec<Homes>) {
        self.plan_with(gigabit(), FLAT)
    }

    /// On one machine for the variables and eight for the towers.
    fn plan_with(&self, costs: Costs, placer: Placer) -> (Plan, Vec<Homes>) {
        plan_with(&self.step, &cluster(2, 16, 2), placer, &costs).unwrap()
    }
}

fn gigabit() -> Costs {
    Costs { network_bytes_per_second: 125e6, ..between_hosts() }
}

/// The deadline of each of a machine's sends to another, with its node and its receiver, the first due first.
fn sends(plan: &Plan, machine: u32) -> Vec<(Deadline, NodeId, MachineId)> {
    let part = &plan.machines[&MachineId(machine)];
    let send = |&(to, edge, due): &(Place, _, Departure)| {
        let sent = part.agent.instructions.iter().find(|it| it.action == Action::Send { to, edge }).unwrap();
        (due.deadline, sent.node, to.machine())
    };
    Vec::from_iter(BTreeSet::from_iter(part.departures.iter().map(send)))
}

/// The nodes of some sends, in the order in which they are first due.
fn nodes(sends: impl IntoIterator<Item = (Deadline, NodeId, MachineId)>) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(sends.into_iter().map(|(_, node, _)| node));
    nodes.dedup();
    nodes
}

#[test]
fn a_machine_sends_the_tables_gradients_then_each_layers_and_only_then_what_shards_wait_for() {
    let model = Model::new(16, 256);
    let (plan, _) = model.plan();
    let (to_shards, to_owners): (Vec<_>, Vec<_>) = sends(&plan, 3).into_iter().partition(|it| it.2 == HOLDER);
    // Gradients are made from the last layer back.
    let layers = Vec::from_iter(model.gradients.iter().copied().rev());
    assert_eq!(nodes(to_owners.clone()), [model.reads.clone(), layers.clone()].concat());
    let [_ids, _, last_table, first_sum, _, _] = to_shards[..] else { panic!("{to_shards:?}") };
    let gradients = to_owners.iter().filter(|it| layers.contains(&it.1));
    assert!(gradients.clone().all(|it| last_table.0 < it.0 && it.0 < first_sum.0));
    let next_weights = to_owners.iter().filter(|it| model.reads.contains(&it.1));
    assert!(next_weights.clone().all(|it| it.0.in_step(1, 0) < first_sum.0.in_step(0, 0)));
    assert!(next_weights.clone().all(|it| it.0.in_step(1, 0) > last_table.0.in_step(0, 0)));
}

#[test]
fn a_tower_makes_the_tables_gradients_before_any_layers_and_sends_each_as_it_is_made() {
    let (plan, _) = Model::new(16, 256).plan();
    let letter = |it: &Instruction| match &it.action {
        Action::Compute(Pure::Matmul(it)) => Some(if it.transpose_a { 'w' } else { 'x' }),
        Action::Send { .. } => Some('>'),
        _ => None,
    };
    let tower = &plan.machines[&MachineId(3)].tasks[&0];
    assert_eq!(String::from_iter(tower.instructions.iter().filter_map(letter)), ">xxxxxx>>w>w>w>");
}

#[test]
fn the_table_whose_gradients_come_first_sends_all_its_sums_first() {
    let model = Model::new(16, 256);
    let (plan, _) = model.plan();
    let sums = Vec::from_iter(sends(&plan, HOLDER.0).into_iter().filter(|it| model.sums.contains(&it.1)));
    assert!(sums.iter().map(|it| it.2.0).eq((1..=8).chain(1..=8)));
    let columns = |node| {
        let graph = &model.step.graph;
        let Op::Pure(Pure::Slice(slice)) = &graph.node(graph.node(node).inputs[0].node).op else { panic!() };
        model.sums[slice.start.unwrap() as usize / WIDTH]
    };
    for machine in 1..=8 {
        let gradients = nodes(sends(&plan, machine).into_iter().filter(|it| it.2 == HOLDER));
        assert!(gradients[1..=TABLES].iter().copied().map(columns).eq(nodes(sums.clone())), "{machine}");
    }
}

#[test]
fn the_gradients_of_a_small_table_wait_behind_nothing_large() {
    for rows in [[20_000, 80], [80, 20_000]] {
        let model = Model::with_rows(16, 256, rows);
        let is_small = |node| matches!(model.step.graph.node(node).op, Op::SumRows { .. });
        let (plan, _) = model.plan_with(Costs { network_bytes_per_second: 25e6, ..gigabit() }, Placer::Wide);
        let after_weights = nodes(sends(&plan, 3)).into_iter().skip_while(|it| *it != model.reads[2]);
        let gradients = Vec::from_iter(after_weights.skip(1));
        assert!(is_small(gradients[0]) && gradients[2] == model.gradients[2], "{gradients:?}");
    }
}

#[test]
fn where_all_send_to_all_no_two_begin_with_the_same_machine() {
    let model = Model::new(16, 256);
    let (plan, _) = model.plan();
    let first = |machine| sends(&plan, machine).into_iter().find(|it| it.1 == model.reads[0]).unwrap().2;
    assert_eq!(BTreeSet::from_iter((1..=8).map(first)).len(), 8);
}

#[test]
fn only_the_machine_that_all_send_to_grants_their_transfers() {
    let (plan, _) = Model::new(16, 1024).plan();
    let departures = plan.machines.values().flat_map(|part| &part.departures);
    let admitted = departures.filter(|it| it.2.admission != Admission::Free);
    assert_eq!(BTreeSet::from_iter(admitted.map(|it| it.0)), [Place::Agent(HOLDER)].into());
}

#[test]
fn a_slow_machine_has_its_sums_first_and_owns_no_weights() {
    let (model, mut measures) = (Model::new(16, 256), vec![Measure::default(); 9]);
    measures[5].speed = 0.75;
    let (plan, _) = model.plan_with(Costs { measures: measures.into(), ..gigabit() }, FLAT);
    assert_eq!(sends(&plan, HOLDER.0).iter().find(|it| model.sums.contains(&it.1)).unwrap().2, MachineId(5));
    let owners = (1..=8).filter(|&machine| sends(&plan, machine).iter().any(|it| it.1 == model.reads[0]));
    assert!(owners.eq([1, 2, 3, 4, 6, 7, 8]));
}

#[test]
fn a_slow_machine_hands_towers_to_the_quickest_which_then_sends_no_more_than_an_owner() {
    let (step, cluster) = (&Model::new(96, 8).step, &cluster(8, 96, 8));
    let calm =
        Costs { machine_cores: Some(4), network_bytes_per_second: 60e6, compute_scale: 128.0, ..gigabit() };
    let speeds = [1.0, 0.8, 0.85, 0.8, 0.8, 0.4, 0.85, 0.8, 0.85, 1.0, 0.8, 0.8, 0.85];
    let costs =
        Costs { measures: speeds.map(|speed| Measure { lateness: 0.0, speed }).into(), ..calm.clone() };
    let even = plan_with(step, cluster, FLAT, &calm).unwrap();
    let dealt = recast_with(step, cluster, FLAT, &costs, &even);
    assert_eq!(Vec::from_iter(shares(&dealt.0).into_iter().filter(|it| it.1 != 8)), [(5, 4), (9, 12)]);
    let sent = |machine| {
        let sent = dealt.0.machines[&MachineId(machine)].sent_bytes.iter();
        sent.filter(|it| *it.0 != HOLDER).map(|it| *it.1).sum::<u64>()
    };
    assert!(sent(9) < sent(1) * 11 / 10 && sent(5) < sent(1) * 6 / 10, "{:?}", [9, 5, 1].map(sent));
    let gain = |old: &Plan, new: &Plan, costs| {
        old.model.forecast(cluster, costs).for_recasts / new.forecast.for_recasts
    };
    assert!(gain(&even.0, &dealt.0, &costs) > 1.3);
    let back = recast_with(step, cluster, FLAT, &calm, &dealt).0;
    assert!(back.machines == even.0.machines && gain(&dealt.0, &back, &calm) > 1.1);
}

#[test]
fn a_step_that_fills_its_links_is_given_no_backups_unasked() {
    let (step, cluster) = (&Model::new(24, 1).step, &cluster(1, 24, 1));
    let has_backups = |network_bytes_per_second| {
        let (measures, socket_bytes_per_second) = (late((0..25).map(|it| f64::from(it % 3) * 4e-3)), 20e9);
        let costs = Costs {
            machine_cores: Some(4),
            measures,
            socket_bytes_per_second,
            network_bytes_per_second,
            ..between_hosts()
        };
        let placer = Placer::Exchange(Exchange {
            form: Some(ExchangeForm::Flat),
            machines: Some(Exchange::ALL_MACHINES),
            owners: Some(8),
            ..Exchange::default()
        });
        !plan_with(step, cluster, placer, &costs).unwrap().0.precedent.backups.is_empty()
    };
    assert_eq!([20e9, 19e9].map(has_backups), [true, false]);
}

#[test]
fn weights_that_fill_their_links_have_a_flat_exchange() {
    let costs = Costs { network_bytes_per_second: 25e6, ..gigabit() };
    let (plan, _) = Model::new(16, 256).plan_with(costs, Placer::Wide);
    assert!(plan.description.contains("flat exchange"), "{}", plan.description);
}

#[test]
fn small_tensors_have_no_deadlines() {
    let (plan, _) =
        plan_with(&Ranker::FULL.step(), &cluster(80, 400, 8), Placer::Cost, &between_hosts()).unwrap();
    assert!(plan.machines.values().all(|part| part.departures.is_empty()));
}

#[test]
fn no_timetable_changes_a_bit() {
    let mut timed = 0;
    for seed in seeds(12) {
        let mut rng = Rng(seed);
        let (step, cluster) = (Model::new(2 + rng.below(5) as u32, 4).step, random_cluster(&mut rng));
        let (plan, homes) = plan_with(&step, &cluster, Placer::Random(seed), &odd_costs(&mut rng)).unwrap();
        timed += usize::from(plan.machines.values().any(|part| !part.departures.is_empty()));
        Pipeline::new(&step, &[plan], &homes).run(&vec![(0, Vec::new()); 4], 3, Vec::new(), &mut rng);
    }
    assert!(timed > 0);
}
