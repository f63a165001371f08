//! Plans that are repaired after a machine is lost.

use std::collections::BTreeSet;

use stepwise_graph::Step;
use stepwise_graph::serial::Interpreter;
use stepwise_planner::{Cluster, Costs, Plan, Request, repair};
use stepwise_program::{Action, Exchange, ExchangeForm, Homes, MachineId, Placer};

use crate::equivalence::{random_cluster, seeds};
use crate::models::Ranker;
use crate::random_graph::{Rng, random_feeds, random_step};
use crate::runner::Runner;
use crate::shape::{between_hosts, lateness_of};
use crate::validate::{instructions, validate};
use crate::{cluster, plan, plan_with};

/// The shards of the lost machine go to the first task that is left.
fn without(
    lost: MachineId,
    step: &Step,
    cluster: &Cluster,
    (old, homes): &(Plan, Vec<Homes>),
) -> Option<(Plan, Vec<Homes>)> {
    let mut cluster = Cluster { cuts: Vec::new(), ..cluster.clone() };
    cluster.tasks.retain(|task| task.id.machine != lost);
    let heir = cluster.tasks.first()?.id;
    let rehome = |homes: &Homes| {
        Some(homes.iter().map(|&home| if home.machine == lost { heir } else { home }).collect())
    };
    let (homes, costs): (Vec<_>, _) = (homes.iter().map(rehome).collect(), Costs::default());
    let request = Request {
        memory_limit: &Default::default(),
        step,
        cluster: &cluster,
        homes: &homes,
        standbys: &[],
        placer: Placer::Cost,
        costs: &costs,
    };
    repair(&request, &old.precedent).inspect(|(plan, homes)| validate(plan, step, &cluster, homes))
}

fn machines(plan: &Plan) -> BTreeSet<u32> {
    plan.machines.keys().map(|machine| machine.0).collect()
}

#[test]
fn repaired_random_graphs_equal_the_serial_run() {
    let (serial, mut repaired) = (Interpreter::new(), 0);
    for seed in seeds(100) {
        println!("seed {seed}");
        let (step, mut rng) = (random_step(seed), Rng(!seed));
        let (cluster, placer) = (random_cluster(&mut rng), rng.pick(&[Placer::Cost, Placer::Random(seed)]));
        let old = plan_with(&step, &cluster, placer, &Costs::default()).unwrap();
        let lost = rng.pick(&Vec::from_iter(old.0.machines.keys().copied()));
        let Some((plan, homes)) = without(lost, &step, &cluster, &old) else { continue };
        Runner::new(&step, &plan, &homes, serial.clone())
            .run(&[(); 3].map(|()| random_feeds(&step, &mut rng)));
        repaired += 1;
    }
    assert!(repaired > 70, "only {repaired} could be repaired");
}

#[test]
fn a_spare_takes_a_lost_machines_place_and_no_other_task_gets_new_work() {
    let (step, cluster) = (Ranker { towers: 64, shards: 16, ..Ranker::FULL }.step(), cluster(16, 72, 8));
    let old = plan(&step, &cluster);
    assert_eq!(machines(&old.0), (0..10).collect());
    let (new, _) = without(MachineId(5), &step, &cluster, &old).unwrap();
    assert_eq!(machines(&new), (0..11).filter(|&machine| machine != 5).collect());
    let sizes = |plan: &Plan, machine| {
        Vec::from_iter(plan.machines[&MachineId(machine)].tasks.values().map(|it| it.slots))
    };
    assert_eq!(sizes(&new, 10), sizes(&old.0, 5));
}

#[test]
fn with_no_spare_the_lost_replicas_go_to_different_machines() {
    let (step, cluster) = (Ranker { towers: 96, shards: 16, ..Ranker::FULL }.step(), cluster(16, 96, 8));
    let old = plan(&step, &cluster);
    let (new, _) = without(MachineId(5), &step, &cluster, &old).unwrap();
    let usual = old.0.machines[&MachineId(5)].tasks[&1].slots;
    let doubled = |machine: u32| {
        new.machines[&MachineId(machine)].tasks.values().filter(|it| 2 * it.slots > 3 * usual).count()
    };
    let doubled: Vec<_> = machines(&new).into_iter().filter(|&machine| machine >= 2).map(doubled).collect();
    assert_eq!((doubled.iter().sum::<usize>(), doubled.iter().max()), (8, Some(&1)));
}

#[test]
fn a_search_and_a_repair_both_share_a_large_machines_replicas_out_in_aligned_blocks() {
    let step = Ranker { towers: 320, shards: 32, ..Ranker::FULL }.step();
    let (whole, short) = (cluster(32, 320, 32), cluster(32, 288, 32));
    let repaired = without(MachineId(10), &step, &whole, &plan(&step, &whole)).unwrap().0;
    for plan in [repaired, plan(&step, &short).0] {
        let sums = instructions(&plan).filter_map(|(place, it)| match &it.action {
            Action::SumOf { leaves, .. } => Some((place.machine(), leaves.len())),
            _ => None,
        });
        let blocks: Vec<_> = sums.filter(|&(_, replicas)| replicas < 32).collect();
        assert_eq!(Vec::from_iter(blocks.iter().map(|it| it.1)), [4; 8]);
        assert_eq!(BTreeSet::from_iter(blocks.iter().map(|it| it.0)).len(), 8);
    }
}

/// The towers that move start new leaves on the machines that take them, which once tipped the exchange into using relays.
#[test]
fn a_repair_among_owners_sends_hardly_more_than_the_plan_before_it() {
    let step = Ranker { towers: 4000, shards: 800, rows: 312_500_000, ..Ranker::FULL }.step();
    let (mut machines, costs) = (cluster(800, 4000, 32), between_hosts());
    let placer = Placer::CostWith(stepwise_program::ExchangeForm::Nested);
    let homes = vec![None; step.graph.variables().len()];
    let whole = machines.clone();
    let request = Request {
        step: &step,
        cluster: &whole,
        homes: &homes,
        standbys: &[],
        placer,
        costs: &costs,
        memory_limit: &Default::default(),
    };
    let (plan, homes) = stepwise_planner::plan(&request).unwrap();

    machines.tasks.retain(|task| task.id.machine != MachineId(60));
    let homes: Vec<_> = homes.into_iter().map(Some).collect();
    let (repaired, _) =
        repair(&Request { cluster: &machines, homes: &homes, ..request }, &plan.precedent).unwrap();

    let sent = |plan: &Plan| plan.machines.values().flat_map(|part| part.sent_bytes.values()).sum::<u64>();
    assert!(sent(&repaired) < sent(&plan) / 20 * 21, "{} bytes after {}", sent(&repaired), sent(&plan));
}

#[test]
fn after_a_loss_among_hundreds_of_machines_relays_keep_their_links_and_stay_even() {
    let (step, whole) = (Ranker { towers: 2000, shards: 400, ..Ranker::FULL }.step(), cluster(400, 2000, 5));
    let (unsteady, mut left) = (|machine: usize| machine % 40 == 11, whole.clone());
    left.tasks.retain(|task| task.id.machine.0 < 80 || task.id.machine.0 % 20 != 7);
    let [before, after] = [7, 13].map(|period| {
        let stolen = |machine| if unsteady(machine) { 0.3 } else { (machine % period) as f64 / 1000.0 };
        Costs {
            measures: crate::late((0..480).map(|machine| lateness_of(stolen(machine), 4))),
            ..between_hosts()
        }
    });
    let placer =
        Placer::Exchange(Exchange { form: Some(ExchangeForm::Striped), ..Placer::Wide.exchange().unwrap() });
    let (first, homes) = plan_with(&step, &whole, placer, &before).unwrap();
    let request = Request {
        step: &step,
        cluster: &left,
        homes: &Vec::from_iter(homes.into_iter().map(Some)),
        standbys: &[],
        placer,
        costs: &after,
        memory_limit: &Default::default(),
    };
    let (repaired, homes) = repair(&request, &first.precedent).unwrap();
    validate(&repaired, &step, &left, &homes);
    let searched = stepwise_planner::plan(&request).unwrap().0;

    let links = |plan: &Plan| {
        BTreeSet::from_iter(
            plan.machines.iter().flat_map(|(&id, part)| part.peers.iter().map(move |&it| (id, it))),
        )
    };
    let (old, new) = (links(&first).len(), links(&repaired).difference(&links(&first)).count());
    assert!(5 * new < old, "{new} new links beside {old}");
    for plan in [first, repaired, searched] {
        let sends =
            plan.machines.range(MachineId(80)..).map(|(id, part)| (part.sent_bytes.len(), id.index()));
        let sends = Vec::from_iter(BTreeSet::from_iter(sends));
        let (usual, most) = (sends[sends.len() * 3 / 4].0, sends[sends.len() - 1].0);
        assert!(4 * most < 7 * usual, "one machine sends to {most} others, and a usual relay to {usual}");
        assert!(
            sends.iter().all(|&(peers, id)| !unsteady(id) || peers < usual),
            "an unsteady machine relays"
        );
    }
}
