//! Plans that follow their machines' lateness and speed.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::Step;
use stepwise_graph::serial::Interpreter;
use stepwise_planner::{Cluster, Costs, Measure, Plan, Request, recast};
use stepwise_program::{Cover, Exchange, Homes, MachineId, Placer, TaskId};

use crate::backups::OWNERS_WITH_REPLICAS;
use crate::equivalence::seeds;
use crate::models::Ranker;
use crate::random_graph::{Rng, random_feeds, random_step};
use crate::runner::Runner;
use crate::shape::between_hosts;
use crate::validate::validate;
use crate::{cluster, late, plan_with};

type Planned = (Plan, Vec<Homes>);

pub fn recast_with(step: &Step, cluster: &Cluster, placer: Placer, costs: &Costs, old: &Planned) -> Planned {
    let (homes, memory_limit) = (&Vec::from_iter(old.1.iter().cloned().map(Some)), &Default::default());
    let request = Request { step, cluster, homes, standbys: &[], placer, costs, memory_limit };
    recast(&request, &old.0.precedent).inspect(|(plan, homes)| validate(plan, step, cluster, homes)).unwrap()
}

fn replicas(plan: &Plan) -> &[TaskId] {
    &plan.precedent.spreads[0].1
}

pub fn shares(plan: &Plan) -> BTreeMap<u32, usize> {
    let mut shares = BTreeMap::new();
    replicas(plan).iter().for_each(|task| *shares.entry(task.machine.0).or_default() += 1);
    shares
}

fn moved(one: &Plan, other: &Plan) -> usize {
    replicas(one).iter().zip(replicas(other)).filter(|(one, other)| one != other).count()
}

fn with_speeds(speed: impl Fn(u32) -> f64, costs: &Costs) -> Costs {
    Costs {
        measures: (0..100).map(|id| Measure { lateness: 0.0, speed: speed(id) }).collect(),
        ..costs.clone()
    }
}

#[test]
fn a_machine_at_half_speed_gets_half_the_replicas_and_gets_them_back() {
    let (step, cluster) = (&Ranker::FULL.step(), &cluster(80, 400, 8));
    let calm = Costs { machine_cores: Some(4), compute_scale: 1000.0, ..between_hosts() };
    let is_slow = |machine| machine >= 10 && machine % 4 == 0;
    let costs = with_speeds(|machine| if is_slow(machine) { 0.5 } else { 1.0 }, &calm);
    let even = plan_with(step, cluster, Placer::Wide, &calm).unwrap();
    let dealt = recast_with(step, cluster, Placer::Wide, &costs, &even);
    for (machine, share) in shares(&dealt.0) {
        assert!(if is_slow(machine) { share == 4 } else { share == 8 || share == 12 }, "{machine}: {share}");
    }
    assert_eq!(moved(&even.0, &dealt.0), 12 * 4);
    assert!(dealt.0.forecast.seconds < 0.85 * even.0.model.forecast(cluster, &costs).seconds);
    assert!(recast_with(step, cluster, Placer::Wide, &calm, &dealt).0.machines == even.0.machines);
}

#[test]
fn no_replica_leaves_a_slow_machine_if_its_sum_would_cost_more_or_no_core_is_gained() {
    let (step, cluster) = (&Ranker::FULL.step(), &cluster(80, 400, 8));
    for (cores, network_bytes_per_second) in [(4, 1e4), (8, 1e9)] {
        let calm = Costs {
            machine_cores: Some(cores),
            compute_scale: 1000.0,
            network_bytes_per_second,
            ..between_hosts()
        };
        let costs = with_speeds(|machine| if machine == 20 { 0.5 } else { 1.0 }, &calm);
        let (plan, _) = plan_with(step, cluster, Placer::Wide, &costs).unwrap();
        assert!(shares(&plan).values().all(|&share| share == 8), "{cores} cores");
    }
}

#[test]
fn no_replica_leaves_a_slow_machine_if_replicas_are_little_of_a_step() {
    let (step, cluster) = (&Ranker::FULL.step(), &cluster(80, 400, 8));
    let moves = |usual_seconds| {
        let calm = Costs { machine_cores: Some(4), compute_scale: 1000.0, usual_seconds, ..between_hosts() };
        let costs = with_speeds(|machine| if machine == 20 { 0.5 } else { 1.0 }, &calm);
        shares(&plan_with(step, cluster, Placer::Wide, &costs).unwrap().0)[&20] < 8
    };
    assert_eq!([0.1, 100.0].map(moves), [true, false]);
}

#[test]
fn a_recast_swaps_only_the_machines_that_have_become_far_later_than_idle_ones() {
    let (step, cluster) = (&Ranker::FULL.step(), &cluster(80, 400, 8));
    let costs = |ms: &dyn Fn(u32) -> f64| Costs {
        machine_cores: Some(4),
        measures: late((0..60).map(|machine| ms(machine) / 1e3)),
        ..between_hosts()
    };
    let at_first = |machine| if machine < 35 { 0.1 } else { 1.0 };
    // A backup would hide most of what the swap gains.
    let placer =
        Placer::Exchange(Exchange { cover: Some(Cover::None), ..OWNERS_WITH_REPLICAS.exchange().unwrap() });
    let old = plan_with(step, cluster, placer, &costs(&at_first)).unwrap();
    assert!(shares(&old.0).into_keys().eq(10..35));
    let later = costs(&|machine| match machine {
        17 => 5.0,
        20 => 0.3,
        40 | 41 => 0.2,
        _ => at_first(machine),
    });
    let (new, _) = recast_with(step, cluster, placer, &later, &old);
    assert!(!new.machines.contains_key(&MachineId(17)) && new.machines.len() == old.0.machines.len());
    assert_eq!(moved(&old.0, &new), 16);
    assert!(new.forecast.seconds < 0.9 * old.0.model.forecast(cluster, &later).seconds);
}

#[test]
fn by_default_too_a_recast_swaps_only_those_and_such_owners() {
    let (step, cluster) = (&Ranker::FULL.step(), &cluster(80, 400, 8));
    let costs = |ms: &dyn Fn(u32) -> f64| Costs {
        measures: late((0..60).map(|machine| ms(machine) / 1e3)),
        ..between_hosts()
    };
    let at_first = |machine| [0.1, 0.15, 2.0][usize::from(machine >= 22) + usize::from(machine >= 47)];
    let old = plan_with(step, cluster, Placer::Cost, &costs(&at_first)).unwrap();
    let owners = |plan: &Plan| {
        BTreeSet::from_iter(plan.precedent.hubs.iter().filter(|it| it.ends == 12).map(|it| it.machine.0))
    };
    assert!(
        shares(&old.0).into_keys().eq(22..47) && owners(&old.0).into_iter().eq(10..22),
        "{:?}",
        old.0.precedent.choices
    );
    let later = costs(&|machine| match machine {
        12 | 30 => 5.0,
        13 => 0.25,
        31 => 0.4,
        50 => 0.05,
        51 | 52 => 0.4,
        _ => at_first(machine),
    });
    let (new, _) = recast_with(step, cluster, Placer::Cost, &later, &old);
    assert!(owners(&new).into_iter().eq((10..22).filter(|&it| it != 12).chain([50])), "{:?}", owners(&new));
    assert!(!shares(&new).contains_key(&30) && moved(&old.0, &new) == 16);
    assert!(new.forecast.seconds < 0.9 * old.0.model.forecast(cluster, &later).seconds);
}

#[test]
fn recast_random_graphs_equal_the_serial_run() {
    let (serial, mut changed) = (Interpreter::new(), 0);
    for seed in seeds(100) {
        println!("seed {seed}");
        let (step, mut rng) = (random_step(seed), Rng(!seed));
        let (cluster, calm) =
            (cluster(2, rng.pick(&[2, 3, 5]), 1), Costs { compute_scale: 1e4, ..Costs::default() });
        let Ok(old) = plan_with(&step, &cluster, Placer::Cost, &calm) else { continue };
        let measure =
            |_| Measure { lateness: rng.pick(&[0.0, 1e-3, 5e-3]), speed: rng.pick(&[1.0, 1.0, 0.4, 0.1]) };
        let costs = Costs { measures: (0..7).map(measure).collect(), ..calm };
        let (plan, homes) = recast_with(&step, &cluster, Placer::Cost, &costs, &old);
        Runner::new(&step, &plan, &homes, serial.clone())
            .run(&[(); 3].map(|()| random_feeds(&step, &mut rng)));
        changed += usize::from(plan.precedent.spreads != old.0.precedent.spreads);
    }
    assert!(changed >= 20, "{changed}");
}
