//! What the chain between two steps does not wait for.

use std::collections::BTreeSet;

use stepwise_planner::{Costs, Plan};
use stepwise_program::{ExchangeForm, Homes, MachineId, Place, Placer};

use crate::models::Ranker;
use crate::pipeline::Pipeline;
use crate::shape::between_hosts;
use crate::{cluster, plan_with};

const FLAT: Placer = Placer::CostWith(ExchangeForm::Flat);

fn holders(homes: &[Homes]) -> BTreeSet<MachineId> {
    homes.iter().flatten().map(|task| task.machine).collect()
}

#[test]
fn towers_go_on_for_nearly_half_of_the_steps_in_flight_while_any_machine_with_shards_is_stalled() {
    let step = Ranker { towers: 8, shards: 6, rows: 20_000, hidden: 4, ..Ranker::FULL }.step();
    for (window, least) in [(8, 2), (16, 6)] {
        let costs = Costs { steps_in_flight: window, ..between_hosts() };
        let (plan, homes) = plan_with(&step, &cluster(6, 8, 2), FLAT, &costs).unwrap();
        let tower = Place::Task(cluster(6, 8, 2).tasks[6].id);
        let (plans, requests) = ([plan], vec![(0, Vec::new()); 64]);
        for holder in holders(&homes) {
            let pipeline = Pipeline::new(&step, &plans, &homes);
            let steps = pipeline.run_with_a_stall(&requests, window as usize, (holder, 40), tower);
            assert!(steps >= least, "only {steps} of {window} without {holder:?}");
        }
    }
}

fn parents(plan: &Plan) -> BTreeSet<MachineId> {
    plan.machines.values().filter_map(|part| part.parent).collect()
}

#[test]
fn launches_pass_only_through_machines_that_hold_shards() {
    for (shards, is_fed) in [(80, false), (80, true), (16, false), (16, true)] {
        let step = Ranker { shards, is_fed, ..Ranker::FULL }.step();
        let (plan, homes) =
            plan_with(&step, &cluster(shards as usize, 400, 8), FLAT, &between_hosts()).unwrap();
        assert!(plan.machines.len() > 50 && parents(&plan).is_subset(&holders(&homes)), "{shards} {is_fed}");
    }
}

#[test]
fn one_holder_does_not_pass_launches_to_fifty_machines() {
    let step = Ranker { shards: 8, ..Ranker::FULL }.step();
    let (plan, _) = plan_with(&step, &cluster(8, 400, 8), FLAT, &between_hosts()).unwrap();
    assert!(plan.machines.len() > 50 && plan.machines.values().all(|part| part.children.len() <= 8));
}

#[test]
fn the_frames_that_trail_are_those_from_replicas_machines_to_shards() {
    let (plan, homes) =
        plan_with(&Ranker::FULL.step(), &cluster(80, 400, 8), FLAT, &between_hosts()).unwrap();
    let holders = holders(&homes);
    for (machine, part) in &plan.machines {
        let trailing = BTreeSet::from_iter(part.trailing.iter().map(|(to, _)| to.machine()));
        assert!(
            if holders.contains(machine) { trailing.is_empty() } else { trailing == holders },
            "{machine:?}"
        );
    }
}
