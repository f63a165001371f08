//! Plans that are patched around lost machines.

use std::collections::BTreeSet;

use stepwise_graph::Step;
use stepwise_planner::{Cluster, Costs, Patch, Plan};
use stepwise_program::{ExchangeForm, Homes, MachineId, Placer, Takeover};

use crate::equivalence::{odd_costs, seeds};
use crate::models::Ranker;
use crate::pipeline::Pipeline;
use crate::random_graph::{ROWS, Rng, feeds, random_step};
use crate::random_trainer::{TABLE_ROWS, random_trainer};
use crate::validate::validate;
use crate::{cluster, plan, plan_with};

/// Also requires that each machine but the heirs gets the same part by readdressing its old one.
fn patch(
    step: &Step,
    plan: &mut Plan,
    homes: &[Homes],
    cluster: &mut Cluster,
    lost: &[u32],
) -> Option<Vec<Takeover>> {
    let (whole, lost) = (cluster.clone(), BTreeSet::from_iter(lost.iter().copied().map(MachineId)));
    let mut left = whole.clone();
    left.tasks.retain(|task| !lost.contains(&task.id.machine));
    let old = plan.machines.clone();
    let takeovers = Patch::find((step, plan, homes), &lost, (&left, &whole), &Costs::default())?.apply(plan);
    *cluster = left;
    validate(plan, step, cluster, homes);
    for (machine, part) in plan.machines.iter().filter(|(id, _)| takeovers.iter().all(|it| it.heir != **id)) {
        let mut own = old[machine].clone();
        takeovers.iter().for_each(|takeover| takeover.readdress(&mut own));
        assert!(own == *part, "machine {machine} and the leader differ");
    }
    assert!(lost.iter().all(|machine| !plan.machines.contains_key(machine)));
    Some(takeovers)
}

#[test]
fn streams_of_steps_on_patched_plans_equal_the_serial_run() {
    let (mut patches, mut lost_roots) = (0, 0);
    for seed in seeds(80) {
        println!("seed {seed}");
        let mut rng = Rng(!seed);
        let (step, rows) =
            if seed % 4 == 0 { (random_step(seed), ROWS) } else { (random_trainer(seed), TABLE_ROWS) };
        let per_machine = rng.pick(&[1, 2, 3, 4]);
        let mut cluster = cluster(2 * per_machine, per_machine * (3 + rng.below(12)), per_machine);
        let placer =
            Placer::CostWith(rng.pick(&[ExchangeForm::Direct, ExchangeForm::Flat, ExchangeForm::Nested]));
        let (mut plan, homes) = plan_with(&step, &cluster, placer, &odd_costs(&mut rng)).unwrap();
        for _ in 0..3 {
            let computing = plan.machines.keys().map(|machine| machine.0).filter(|&machine| machine >= 2);
            let lost: Vec<_> = computing.filter(|_| rng.below(3) == 0).take(2).collect();
            let root = plan.root;
            patches += patch(&step, &mut plan, &homes, &mut cluster, &lost).map_or(0, |it| it.len());
            lost_roots += usize::from(plan.root != root);
        }
        let requests: Vec<_> = (0..12).map(|_| (0, feeds(&step, 8, rows, &mut rng))).collect();
        Pipeline::new(&step, &[plan], &homes).run(&requests, 16, Vec::new(), &mut rng);
    }
    assert!(patches > 80 && lost_roots > 5, "only {patches} patches, and {lost_roots} of a root");
}

#[test]
fn an_idle_machine_takes_over_before_a_busy_one_and_none_takes_over_twice() {
    let (step, mut cluster) = (Ranker { towers: 96, shards: 16, ..Ranker::FULL }.step(), cluster(16, 104, 8));
    let (mut plan, homes) = plan(&step, &cluster);
    let mut heir_of = |lost| patch(&step, &mut plan, &homes, &mut cluster, &[lost]).unwrap()[0].heir.0;
    assert_eq!(heir_of(5), 14);
    let first = heir_of(2);
    assert_ne!(heir_of(if first == 3 { 4 } else { 3 }), first);
}

#[test]
fn a_machine_that_held_shards_or_has_no_like_one_left_is_not_patched_around() {
    let (step, mut cluster) = (Ranker { towers: 96, shards: 16, ..Ranker::FULL }.step(), cluster(16, 96, 8));
    cluster.tasks.iter_mut().filter(|task| task.id.machine.0 == 5).for_each(|task| task.spec.speed = 1.1);
    let (mut plan, homes) = plan(&step, &cluster);
    for lost in [1, 5] {
        assert_eq!(patch(&step, &mut plan, &homes, &mut cluster, &[lost]), None);
    }
}
