//! The default plans for hundreds of machines, and what more machines may cost.

use std::collections::BTreeSet;

use stepwise_encoding::Encoding;
use stepwise_graph::Step;
use stepwise_planner::{Cluster, Costs, Plan, Request};
use stepwise_program::{Cover, Exchange, ExchangeForm, Homes, Hub, MachineId, MachinePlan, OwnersOn, Placer};

use crate::backups::table;
use crate::models::Ranker;
use crate::shape::between_hosts;
use crate::validate::validate;
use crate::{cluster, late, plan_with};

/// Machines of two cores that are up to 3 ms late, in an order that follows from the seed.
fn stalling(seed: u32) -> Costs {
    let measures = late((0..1000).map(|machine| f64::from((machine * 37 + seed) % 101) * 3e-5));
    Costs { measures, machine_cores: Some(2), ..between_hosts() }
}

fn ranker(towers: u32, shards: u32) -> Step {
    Ranker { towers, shards, rows: shards as usize * 390_625, ..Ranker::FULL }.step()
}

fn links(plan: &Plan) -> BTreeSet<(MachineId, MachineId)> {
    let pairs =
        plan.machines.iter().flat_map(|(&one, part)| part.peers.iter().map(move |&other| (one, other)));
    pairs.filter(|(one, other)| one < other).collect()
}

fn with_replicas(plan: &Plan) -> BTreeSet<MachineId> {
    plan.precedent.spreads[0].1.iter().map(|task| task.machine).collect()
}

/// The relays or else the ends of the exchange that has so many owners.
fn hubs(plan: &Plan, owners: u32, are_ends: bool) -> BTreeSet<MachineId> {
    let is_wanted = |hub: &&Hub| hub.ends == owners && hub.is_end == are_ends;
    plan.precedent.hubs.iter().filter(is_wanted).map(|hub| hub.machine).collect()
}

fn mean_lateness(machines: &BTreeSet<MachineId>, costs: &Costs) -> f64 {
    machines.iter().map(|&machine| costs.measure(machine).lateness).sum::<f64>() / machines.len() as f64
}

/// Loses one compute machine in twenty, while all the others' lateness changes. Only what was lost may move.
fn check_repair(
    step: &Step,
    cluster: &Cluster,
    placer: Placer,
    (plan, homes): &(Plan, Vec<Homes>),
    owners: u32,
) {
    let holders = BTreeSet::from_iter(homes.iter().flatten().map(|task| task.machine));
    let is_lost = |machine: &MachineId| !holders.contains(machine) && machine.0 % 20 == 3;
    let mut left = cluster.clone();
    left.tasks.retain(|task| !is_lost(&task.id.machine));
    let (known, costs) = (&Vec::from_iter(homes.iter().cloned().map(Some)), &stalling(50));
    let (cluster, standbys, memory_limit) = (&left, &plan.standbys, &Default::default());
    let request = Request { step, cluster, homes: known, standbys, placer, costs, memory_limit };
    let (repaired, _) = stepwise_planner::repair(&request, &plan.precedent).unwrap();
    validate(&repaired, step, cluster, homes);
    let stayed = |are_ends| &hubs(plan, owners, are_ends) & &hubs(&repaired, owners, are_ends);
    for are_ends in [true, plan.precedent.choices.form == ExchangeForm::Flat] {
        let (mut before, stayed) = (hubs(plan, owners, are_ends), stayed(are_ends).len());
        before.retain(|machine| !is_lost(machine));
        assert!(100 * stayed >= 95 * before.len(), "{stayed} of {} hubs stayed", before.len());
    }
    let (before, after) = (&table(plan).backups, &table(&repaired).backups);
    let stayed = before.iter().filter(|it| after.contains(it)).count();
    assert!(10 * stayed >= 7 * before.len(), "{stayed} of {} backups stayed", before.len());
    let (old, new) = (links(plan), links(&repaired));
    println!("{} new links beside {}", (&new - &old).len(), old.len());
    assert!(4 * (&new - &old).len() < old.len());
}

#[test]
fn all_of_hundreds_of_machines_have_backups_and_the_steadier_half_relay_to_owners() {
    for (machines, holders) in [(200, 50), (400, 200)] {
        let (step, costs) = (ranker(2 * machines, 2 * holders), stalling(0));
        let cluster = cluster(2 * holders as usize, 2 * machines as usize, 2);
        let planned @ (plan, _) = &plan_with(&step, &cluster, Placer::Wide, &costs).unwrap();
        assert_eq!(plan.precedent.choices.form, ExchangeForm::Nested);
        assert!(plan.model.looks_ahead(), "rows have owners");
        let (all, relays, owners) = (with_replicas(plan), hubs(plan, 48, false), hubs(plan, 48, true));
        assert!(owners.len() == 48 && 100 * relays.len() <= 55 * all.len(), "{} relays", relays.len());
        assert!(mean_lateness(&relays, &costs) < 0.7 * mean_lateness(&all, &costs));
        assert!(all.iter().all(|&it| table(plan).backups_of(it).count() == 1));

        let (form, machines) = (Some(ExchangeForm::Nested), Some(Exchange::ALL_MACHINES));
        let bare =
            Placer::Exchange(Exchange { form, machines, cover: Some(Cover::None), ..Exchange::default() });
        let [bare, covered] =
            [&plan_with(&step, &cluster, bare, &costs).unwrap().0, plan].map(|it| links(it).len());
        println!("{covered} links with backups, and {bare} without");
        assert!(2 * covered < 5 * bare);
        check_repair(&step, &cluster, Placer::Wide, planned, 48);
    }
}

#[test]
fn left_to_itself_a_vast_step_takes_two_hops_between_the_steadiest_machines() {
    let (step, cluster, costs) = (ranker(3200, 800), cluster(800, 3200, 16), stalling(0));
    let planned @ (plan, _) = &plan_with(&step, &cluster, Placer::Cost, &costs).unwrap();
    let choices = plan.precedent.choices;
    assert_eq!((choices.form, choices.owners_on), (ExchangeForm::Flat, OwnersOn::Idle));
    let (busy, owners) = (with_replicas(plan), hubs(plan, 25, true));
    assert!(busy.len() == 50 && owners.len() == 25 && busy.is_disjoint(&owners));
    assert!(busy.iter().all(|&it| table(plan).backups_of(it).count() == 1));
    let lateness = |machine: &MachineId| costs.measure(*machine).lateness;
    let others = Vec::from_iter((50..250).map(MachineId).filter(|it| !(&busy | &owners).contains(it)));
    assert!(owners.iter().all(|owner| busy.iter().all(|it| lateness(owner) <= lateness(it))));
    assert!(busy.iter().all(|it| others.iter().all(|other| lateness(it) <= lateness(other))));
    check_repair(&step, &cluster, Placer::Cost, planned, 25);
}

#[test]
fn ten_times_the_main_job_on_a_thousand_machines_has_few_links_and_a_precedent_that_the_log_keeps() {
    let (step, cluster) = (ranker(4000, 800), cluster(800, 4000, 5));
    let planned @ (plan, _) = &plan_with(&step, &cluster, Placer::Wide, &stalling(0)).unwrap();
    assert!(plan.model.looks_ahead() && with_replicas(plan).len() == 800);
    assert!(with_replicas(plan).iter().all(|&it| table(plan).backups_of(it).count() == 1));
    let most = |of: fn(&MachinePlan) -> usize| plan.machines.values().map(|part| of(part)).max().unwrap();
    let (peers, children) = (most(|part| part.peers.len()), most(|part| part.children.len()));
    let installed: usize = plan.machines.values().map(|part| Encoding::Compact.to_vec(&**part).len()).sum();
    let precedent = Encoding::Compact.to_vec(&*plan.precedent).len();
    println!("{peers} peers, {children} children, {installed} bytes, and {precedent} in the precedent");
    assert!(peers <= 256 && children <= 32 && installed < 64 << 20 && precedent < 64 << 10);
    check_repair(&step, &cluster, Placer::Wide, planned, 48);
}

/// Each cluster has all the machines of those before it.
fn check_that_more_cost_little(step: &Step, each: usize, sizes: &[(usize, usize)]) {
    let (most_holders, _) = sizes[sizes.len() - 1];
    let mut least = f64::INFINITY;
    for &(holders, others) in sizes {
        let mut cluster = cluster(most_holders * each, others * each, each);
        cluster.tasks.retain(|task| !(holders..most_holders).contains(&task.id.machine.index()));
        let (plan, _) = plan_with(step, &cluster, Placer::Cost, &stalling(0)).unwrap();
        let (seconds, used) = (plan.forecast.seconds, with_replicas(&plan).len());
        println!("{holders} + {others}: {:.1} ms on {used}, {:?}", seconds * 1e3, plan.precedent.choices);
        assert!(seconds <= 1.1 * least, "{holders} + {others} machines: {seconds} s after {least}");
        least = least.min(seconds);
    }
}

#[test]
fn more_machines_never_cost_the_main_job_over_a_tenth() {
    let sizes = [(5, 8), (10, 13), (10, 20), (10, 32), (10, 37), (10, 50), (10, 65), (20, 130), (80, 400)];
    check_that_more_cost_little(&ranker(400, 80), 8, &sizes);
}

#[test]
fn more_machines_never_cost_a_vast_step_over_a_tenth() {
    let sizes = [(25, 25), (25, 50), (50, 64), (50, 100), (50, 150), (100, 400), (200, 800)];
    check_that_more_cost_little(&ranker(3200, 800), 16, &sizes);
}
