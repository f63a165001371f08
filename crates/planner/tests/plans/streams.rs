//! Long streams of steps equal the serial run, whatever the order of their messages.

use std::collections::BTreeSet;

use stepwise_graph::Step;
use stepwise_planner::{Cluster, Costs, Plan, Request};
use stepwise_program::{Action, ExchangeForm, Homes, MachineId, Placer};
use stepwise_protocol::coverage::{Probe, take_hits};

use crate::equivalence::{odd_costs, random_cluster, seeds};
use crate::models::Ranker;
use crate::pipeline::Pipeline;
use crate::random_graph::{ROWS, Rng, feeds, random_step, random_step_with_copies_and_cuts};
use crate::random_trainer::{TABLE_ROWS, random_trainer};
use crate::validate::{instructions, validate};
use crate::{cluster, plan_with};

const STEPS: usize = 24;

/// Two plans that share their shards.
fn two_plans(step: &Step, cluster: &Cluster, placers: [Placer; 2], rng: &mut Rng) -> ([Plan; 2], Vec<Homes>) {
    let (first, homes) = plan_with(step, cluster, placers[0], &odd_costs(rng)).unwrap();
    let known: Vec<_> = homes.iter().cloned().map(Some).collect();
    let (standbys, costs) = (&first.standbys, &odd_costs(rng));
    let request = Request {
        step,
        cluster,
        homes: &known,
        standbys,
        placer: placers[1],
        costs,
        memory_limit: &Default::default(),
    };
    let (second, _) = stepwise_planner::plan(&request).unwrap();
    validate(&second, step, cluster, &homes);
    ([first, second], homes)
}

/// Runs mostly the first of two plans. The second stands for another session that writes the same variables.
fn run_stream(step: &Step, rows: usize, seed: u64) {
    let mut rng = Rng(!seed);
    let mut clusters = std::iter::repeat_with(|| random_cluster(&mut rng));
    let cluster = clusters.find(|it| it.tasks.last().unwrap().id.machine != MachineId(0)).unwrap();
    let placers = [seed, !seed].map(|seed| {
        let [striped, flat, nested] =
            [ExchangeForm::Striped, ExchangeForm::Flat, ExchangeForm::Nested].map(Placer::CostWith);
        rng.pick(&[Placer::Cost, striped, flat, nested, Placer::Random(seed), Placer::Random(seed ^ 1)])
    });
    println!("seed {seed}, {placers:?}");
    let (plans, homes) = two_plans(step, &cluster, placers, &mut rng);
    let (most_batch, interruptions) = (rng.pick(&[8, 30]), rng.pick(&[0, 1, 4]));
    let request = |_| {
        let plan = usize::from(rng.below(10) < interruptions);
        (plan, feeds(step, rng.below(most_batch), rows, &mut rng))
    };
    let requests: Vec<_> = (0..STEPS).map(request).collect();
    let aborts = (0..rng.pick(&[0, 1, 3])).map(|_| rng.below(STEPS)).collect();
    Pipeline::new(step, &plans, &homes).run(&requests, rng.pick(&[1, 3, 6, 16, 16]), aborts, &mut rng);
}

#[test]
fn of_random_trainers() {
    seeds(60).for_each(|seed| run_stream(&random_trainer(seed), TABLE_ROWS, seed));
    let hits = take_hits();
    for probe in [
        Probe::KeptValueRecalled,
        Probe::RowsRecalledFromLongAgo,
        Probe::RowServedByItsOwner,
        Probe::RowAwaitedAtItsShard,
        Probe::RowsReadEarly,
        Probe::EpochEndedInASuccession,
    ] {
        assert!(hits.count(probe) >= 10, "{hits:?}");
    }
}

#[test]
fn of_random_graphs() {
    for seed in seeds(20) {
        let make = if seed % 2 == 0 { random_step } else { random_step_with_copies_and_cuts };
        run_stream(&make(seed), ROWS, seed);
    }
}

#[test]
fn of_a_table_with_two_levels_of_owners() {
    run_nested_owners(&Costs::default(), 2);
}

#[test]
fn of_a_table_with_three_levels_of_owners() {
    run_nested_owners(&Costs { most_peers_of_owners: 16, ..Costs::default() }, 3);
}

fn run_nested_owners(costs: &Costs, levels: usize) {
    let step = Ranker { towers: 260, shards: 40, rows: 20_000, hidden: 4, ..Ranker::FULL }.step();
    let placer = Placer::CostWith(ExchangeForm::Nested);
    let (plan, homes) = plan_with(&step, &cluster(40, 260, 1), placer, costs).unwrap();
    let strides = instructions(&plan).filter_map(|(_, it)| match it.action {
        Action::Reroute(_, routing) | Action::RouteToOwners(routing) => {
            (routing.targets > 1).then_some(routing.stride)
        }
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(strides).len(), levels, "each level divides the owners further");
    assert!(plan.description.contains("update 'table'"), "{}", plan.description);
    Pipeline::new(&step, &[plan], &homes).run(&vec![(0, Vec::new()); 8], 8, Vec::new(), &mut Rng(1));
    assert!(take_hits().count(Probe::RowServedByItsOwner) > 0);
}

#[test]
fn of_stripes_through_relays() {
    for (towers, shards, per_machine) in [(131, 21, 1), (400, 7, 3)] {
        let step = Ranker { towers, shards, rows: 20_000, hidden: 8, ..Ranker::FULL }.step();
        let cluster = cluster(shards as usize, towers as usize, per_machine);
        let (plan, homes) =
            plan_with(&step, &cluster, Placer::CostWith(ExchangeForm::Striped), &Costs::default()).unwrap();
        assert!(plan.description.contains("striped"), "{}", plan.description);
        assert!(plan.machines.values().all(|machine| machine.peers.len() < 64));
        Pipeline::new(&step, &[plan], &homes).run(&vec![(0, Vec::new()); 5], 4, vec![3], &mut Rng(1));
    }
}
