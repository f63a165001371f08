//! Plans that are patched around lost machines, and for their shards' new holders.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{Step, UpdateKind};
use stepwise_planner::{Change, Cluster, Costs, Patch, Plan};
use stepwise_program::{Action, ExchangeForm, Homes, MachineId, Place, Placer, Standbys, TaskId};

use crate::equivalence::{odd_costs, seeds};
use crate::models::Ranker;
use crate::pipeline::Pipeline;
use crate::random_graph::{ROWS, Rng, feeds, random_step, random_step_with_copies_and_cuts};
use crate::random_trainer::{TABLE_ROWS, random_trainer};
use crate::shape::between_hosts;
use crate::sketch::Sketch;
use crate::validate::{instructions, validate};
use crate::{cluster, plan_with};

/// A plan, and all that it is for.
pub struct Planned {
    pub step: Step,
    pub cluster: Cluster,
    pub plan: Plan,
    pub homes: Vec<Homes>,
}

impl Planned {
    pub fn new(step: Step, cluster: Cluster, placer: Placer, costs: &Costs) -> Self {
        let (plan, homes) = plan_with(&step, &cluster, placer, costs).unwrap();
        Self { step, cluster, plan, homes }
    }

    /// Twelve machines of towers and three of shards, with two copies of each shard.
    fn with_copies() -> Self {
        let mut sketch = Sketch::default();
        sketch.is_copied = true;
        let step = Ranker { towers: 48, shards: 12, rows: 20_000, hidden: 4, ..Ranker::FULL }.step_in(sketch);
        Self::new(step, cluster(12, 48, 4), Placer::CostWith(ExchangeForm::Nested), &between_hosts())
    }

    /// The homes and the standbys after `change` has been made to each shard's holders, of which the home is the first.
    pub fn holders(&self, mut change: impl FnMut(&mut Vec<TaskId>)) -> (Vec<Homes>, Vec<Standbys>) {
        let mut of_shard = |(&home, standbys): (&TaskId, &Vec<TaskId>)| {
            let mut holders = [&[home], &standbys[..]].concat();
            change(&mut holders);
            (holders.remove(0), holders)
        };
        let variables = self.homes.iter().zip(&self.plan.standbys);
        variables.map(|(homes, standbys)| homes.iter().zip(standbys).map(&mut of_shard).unzip()).unzip()
    }

    /// Loses some machines, with their copies.
    pub fn lose(&mut self, lost: &[u32]) -> Option<Patch> {
        self.patch(lost, |holders| holders.retain(|task| !lost.contains(&task.machine.0)))
    }

    /// Also requires that each machine that is not rewritten gets the same part by readdressing its old one.
    pub fn patch(&mut self, lost: &[u32], change: impl FnMut(&mut Vec<TaskId>)) -> Option<Patch> {
        let ((homes, standbys), old) = (self.holders(change), self.plan.clone());
        let mut left = self.cluster.clone();
        left.tasks.retain(|task| !lost.contains(&task.id.machine.0));
        let lost = lost.iter().copied().map(MachineId).filter(|it| old.machines.contains_key(it)).collect();
        let change = Change {
            step: &self.step,
            old_homes: &self.homes,
            homes: &homes,
            standbys: &standbys,
            lost: &lost,
            cluster: &left,
            whole: &self.cluster,
            costs: &Costs::default(),
        };
        let Some(patch) = stepwise_planner::patch(&mut self.plan, &change) else {
            assert!(self.plan == old, "a patch that was refused has changed the plan");
            return None;
        };
        (self.cluster, self.homes) = (left, homes);
        validate(&self.plan, &self.step, &self.cluster, &self.homes);
        for (machine, part) in self.plan.machines.iter().filter(|(id, _)| !patch.rewritten.contains(id)) {
            let mut own = (*old.machines[machine]).clone();
            patch.takeovers.iter().for_each(|takeover| takeover.readdress(&mut own));
            assert!(own == **part, "machine {machine} and the leader differ");
        }
        assert!(lost.iter().all(|machine| !self.plan.machines.contains_key(machine)));
        Some(patch)
    }

    pub fn run(self, rows: usize, rng: &mut Rng) {
        let requests: Vec<_> = (0..12).map(|_| (0, feeds(&self.step, 8, rows, rng))).collect();
        Pipeline::new(&self.step, &[self.plan], &self.homes).run(&requests, 16, Vec::new(), rng);
    }

    /// The names of the tasks that multiply matrices.
    fn multipliers(&self) -> BTreeSet<String> {
        let products = instructions(&self.plan).filter(|(_, it)| it.action.name() == "matmul");
        let places: BTreeSet<_> = products.map(|(place, _)| place).collect();
        let tasks = self.cluster.tasks.iter().filter(|task| places.contains(&Place::Task(task.id)));
        tasks.map(|task| task.spec.name.clone()).collect()
    }
}

fn draw(seed: u64, parameter_machines: usize, rng: &mut Rng) -> (Planned, usize) {
    println!("seed {seed}");
    let (step, rows) = match seed % 6 {
        0 => (random_step(seed), ROWS),
        1 => (random_step_with_copies_and_cuts(seed), ROWS),
        _ => (random_trainer(seed), TABLE_ROWS),
    };
    let per_machine = rng.pick(&[1, 2, 3, 4]);
    let cluster = cluster(parameter_machines * per_machine, per_machine * (3 + rng.below(12)), per_machine);
    let [direct, striped, flat, nested] =
        [ExchangeForm::Direct, ExchangeForm::Striped, ExchangeForm::Flat, ExchangeForm::Nested]
            .map(Placer::CostWith);
    let placer = rng.pick(&[direct, striped, flat, nested, flat, nested, Placer::Random(seed)]);
    (Planned::new(step, cluster, placer, &odd_costs(rng)), rows)
}

#[test]
fn streams_of_steps_on_patched_plans_equal_the_serial_run() {
    let (mut patches, mut lost_roots) = (0, 0);
    for seed in seeds(80) {
        let mut rng = Rng(!seed);
        let (mut planned, rows) = draw(seed, 2, &mut rng);
        for _ in 0..3 {
            let holders = planned.homes.iter().chain(planned.plan.standbys.iter().flatten()).flatten();
            let holders: BTreeSet<_> = holders.map(|task| task.machine).collect();
            let computing = planned.plan.machines.keys().filter(|it| !holders.contains(it)).map(|it| it.0);
            let lost: Vec<_> = computing.filter(|_| rng.below(3) == 0).take(2).collect();
            let root = planned.plan.root;
            patches += planned.lose(&lost).map_or(0, |patch| patch.takeovers.len());
            lost_roots += usize::from(planned.plan.root != root);
        }
        planned.run(rows, &mut rng);
    }
    assert!(patches > 80 && lost_roots > 5, "only {patches} patches, and {lost_roots} of a root");
}

#[test]
fn so_do_they_whatever_becomes_of_the_shards_holders() {
    let mut patches = 0;
    for seed in seeds(120) {
        let mut rng = Rng(!seed);
        let (mut planned, rows) = draw(seed, 4, &mut rng);
        for _ in 0..1 + rng.below(4) {
            let machines = Vec::from_iter(planned.plan.machines.keys().map(|machine| machine.0));
            let lost: Vec<_> =
                (0..rng.below(3)).map(|_| rng.pick(&machines[..machines.len().min(5)])).collect();
            let tasks = planned.cluster.tasks.iter().map(|task| task.id);
            let tasks: Vec<_> = tasks.filter(|task| !lost.contains(&task.machine.0)).take(12).collect();
            if tasks.is_empty() {
                break;
            }
            // Shards with the same holders mostly share their fate.
            let (mut fates, often) = (BTreeMap::new(), rng.pick(&[2, 4, 100]));
            let change = |holders: &mut Vec<TaskId>| {
                let fate = fates.entry((holders.clone(), rng.below(8) == 0)).or_insert_with(|| {
                    let (mut holders, task) = (holders.clone(), rng.pick(&tasks));
                    holders.retain(|task| !lost.contains(&task.machine.0));
                    if holders.is_empty()
                        || rng.below(often) == 0 && holders.iter().all(|it| it.machine != task.machine)
                    {
                        holders.push(task);
                    }
                    holders.rotate_right(usize::from(rng.below(often) == 0));
                    holders.truncate(if rng.below(often) == 0 { 1 } else { 3 });
                    holders
                });
                holders.clone_from(fate);
            };
            patches += usize::from(planned.patch(&lost, change).is_some_and(|patch| patch.is_provisional));
        }
        planned.run(rows, &mut rng);
    }
    assert!(patches > 150, "only {patches} patches");
}

#[test]
fn an_idle_machine_takes_over_before_a_busy_one_and_none_takes_over_twice() {
    let step = Ranker { towers: 96, shards: 16, ..Ranker::FULL }.step();
    let mut planned = Planned::new(step, cluster(16, 104, 8), Placer::Cost, &Costs::default());
    let mut heir_of = |lost| planned.lose(&[lost]).unwrap().takeovers[0].heir.0;
    assert_eq!(heir_of(5), 14);
    let first = heir_of(2);
    assert_ne!(heir_of(if first == 3 { 4 } else { 3 }), first);
}

#[test]
fn a_machine_that_has_no_like_one_left_is_not_patched_around() {
    let (step, mut cluster) = (Ranker { towers: 96, shards: 16, ..Ranker::FULL }.step(), cluster(16, 96, 8));
    cluster.tasks.iter_mut().filter(|task| task.id.machine.0 == 5).for_each(|task| task.spec.speed = 1.1);
    assert_eq!(Planned::new(step, cluster, Placer::Cost, &Costs::default()).lose(&[5]), None);
}

#[test]
fn the_loss_of_a_parameter_machine_rewrites_no_compute_machine() {
    for lost in 0..3 {
        let mut planned = Planned::with_copies();
        let patch = planned.lose(&[lost]).unwrap();
        assert_eq!(
            Vec::from_iter(patch.takeovers.iter().map(|it| (it.lost.0, it.heir.0))),
            [(lost, (lost + 1) % 3)]
        );
        assert!(patch.rewritten.iter().all(|machine| machine.0 < 3), "{patch:?}");
        planned.run(0, &mut Rng(1));
    }
}

#[test]
fn a_machine_that_has_handed_its_shards_over_is_left_with_a_standbys_writes() {
    let mut planned = Planned::with_copies();
    let hand_over = |holders: &mut Vec<TaskId>| {
        if holders[0].machine.0 == 1 {
            holders.reverse()
        }
    };
    planned.patch(&[], hand_over).unwrap();
    let left = Vec::from_iter(instructions(&planned.plan).filter(|(place, _)| place.machine().0 == 1));
    assert!(
        left.iter()
            .all(|(_, it)| matches!(it.action, Action::Receive | Action::Send { .. } | Action::Write(..)))
    );
    planned.run(0, &mut Rng(1));
}

#[test]
fn a_large_shard_that_is_updated_whole_can_lose_a_standby_by_a_patch_but_not_gain_one() {
    let mut sketch = Sketch::default();
    sketch.is_copied = true;
    let table = sketch.variable("table", &[4 << 20, 8], 4);
    let before = sketch.read(table);
    let decayed = sketch.scale(before, 0.5);
    sketch.update(table, UpdateKind::Assign, &[decayed]);
    let mut planned = Planned::new(sketch.step(&[]), cluster(4, 1, 1), Placer::Cost, &Costs::default());
    assert_eq!(planned.patch(&[], |holders| holders.reverse()), None);
    assert!(planned.lose(&[1]).is_some());
}

/// Eight towers that are pinned to some of 24 compute tasks, on machines of four. The first of those machines is number 1.
fn pinned_to(tasks: impl IntoIterator<Item = u32>) -> Planned {
    let mut sketch = Sketch::default();
    sketch.context.constraint.tasks = tasks.into_iter().map(|n| format!("compute-{n}")).collect();
    let step = Ranker { towers: 8, shards: 4, rows: 2000, hidden: 4, ..Ranker::FULL }.step_in(sketch);
    Planned::new(step, cluster(4, 24, 4), Placer::Cost, &Costs::default())
}

#[test]
fn pinned_work_goes_only_to_tasks_that_it_names() {
    // A whole machine is named, or else tasks that have other indices and lie on several machines.
    for named in [Vec::from_iter((0..8).chain(16..20)), vec![0, 1, 2, 3, 5, 6, 9, 15, 22]] {
        let mut planned = pinned_to(named.iter().copied());
        assert!(planned.multipliers().contains("compute-0"));
        planned.lose(&[1]).unwrap();
        let left: BTreeSet<_> = named[4..].iter().map(|n| format!("compute-{n}")).collect();
        assert!(planned.multipliers().is_subset(&left), "{:?}", planned.multipliers());
        planned.run(0, &mut Rng(1));
    }
}

#[test]
fn work_whose_named_tasks_are_all_lost_is_not_patched() {
    assert_eq!(pinned_to(0..4).lose(&[1]), None);
}
