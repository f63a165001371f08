//! How a job's pace fares beside slow machines, by the simulated clock.

use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use stepwise_coordinator::Settings;
use stepwise_graph::TaskKind;

use crate::programs::Workspace;
use crate::random::Random;
use crate::scenario::{Family, MachineSpec, Pace, Scenario};
use crate::workloads::Script;
use crate::world::{Node, Recording, Role, World};
use crate::{Violation, checks};

const COMPUTE_MACHINES: usize = 12;
const SLICE: Duration = Duration::from_millis(10);

struct Job {
    world: World,
    /// The compute machines.
    machines: Vec<Node>,
    random: Random,
}

impl Job {
    /// It has trained calmly for a while.
    fn start(seed: u64, is_large: bool) -> Result<Self, Violation> {
        let mut random = Random::new(seed);
        let workspace =
            Rc::new(Workspace::draw("space".into(), 0.0, &mut random).with_towers(COMPUTE_MACHINES));
        let kind = |index| if index == 0 { TaskKind::Parameter } else { TaskKind::Compute };
        let machine =
            |at| MachineSpec { spare: false, ..MachineSpec::draw_alike(at, (kind(at), 1), &mut random) };
        let machines = (0..=COMPUTE_MACHINES).map(machine).collect();
        let plain = Scenario::draw(Family::Plain, &mut random);
        let [network, process, log, store, planner] = [2, 2, 2, 10, 20].map(Duration::from_millis);
        let scenario = Scenario {
            machines,
            clients: vec![Script::flat_out(workspace.clone())],
            workspaces: vec![workspace],
            settings: Settings {
                least_repaired_instructions: if is_large { 0 } else { usize::MAX },
                ..Settings::default()
            },
            pace: Pace { network, process, log, store, planner, stragglers: 0.0, ..plain.pace },
            ..plain
        };
        let world = World::new(&scenario, random.fork(), Recording::Nothing);
        let machines = world.nodes(|role| matches!(role, Role::Machine(_)))[1..].to_vec();
        let mut job = Self { world, machines, random };
        job.world.run_for(Duration::from_secs(8))?;
        Ok(job)
    }

    /// The steps that commit in so many seconds, while the first `slow` machines keep stopping. Each stop and each run between two
    /// lasts a number of slices in these ranges.
    fn steps_in(&mut self, seconds: u32, slow: usize, spells: [(usize, usize); 2]) -> Result<u64, Violation> {
        let before = checks::count_steps(&self.world.history.borrow());
        let mut states = vec![(false, 0); slow];
        for _ in 0..seconds * 100 {
            for (&machine, (is_stopped, slices)) in self.machines.iter().zip(&mut states) {
                if *slices == 0 {
                    *is_stopped = !*is_stopped;
                    let (least, most) = spells[usize::from(!*is_stopped)];
                    *slices = self.random.within(least..=most);
                    if *is_stopped { self.world.freeze(machine) } else { self.world.thaw(machine) }
                }
                *slices -= 1;
            }
            self.world.run_for(SLICE)?;
        }
        Ok(checks::count_steps(&self.world.history.borrow()) - before)
    }

    fn has_had_errors(&self) -> bool {
        self.world.history.borrow().iter().any(|call| call.error().is_some())
    }

    fn machines_in_plans(&self) -> usize {
        let machines = || self.world.machines();
        machines().skip(1).filter(|one| machines().any(|other| one.shares_a_plan_with(other))).count()
    }
}

/// Whether the job has its pace back 3 s after a quarter of the compute machines have become very slow.
fn regains_its_pace(seed: u64) -> bool {
    const STUTTER: [(usize, usize); 2] = [(40, 40), (1, 3)];
    let mut job = Job::start(seed, seed.is_multiple_of(2)).unwrap();
    let calm = job.steps_in(2, 0, STUTTER).unwrap();
    assert_eq!(job.machines_in_plans(), COMPUTE_MACHINES);
    job.steps_in(3, COMPUTE_MACHINES / 4, STUTTER).unwrap();
    let later = job.steps_in(2, COMPUTE_MACHINES / 4, STUTTER).unwrap();
    assert!(!job.has_had_errors(), "seed {seed}");
    4 * later >= 3 * calm
}

#[test]
fn with_a_quarter_of_the_compute_machines_very_slow_the_job_has_its_pace_back_within_3_s() {
    let late: Vec<u64> = (0..40).into_par_iter().filter(|&seed| !regains_its_pace(seed)).collect();
    assert!(late.is_empty(), "seeds {late:?}");
}

#[test]
fn no_machine_is_left_out_for_the_stalls_of_an_ordinary_host() {
    // Each machine is stopped for 7% of the time.
    let spells = [[(1, 4), (1, 65)], [(1, 12), (1, 170)], [(1, 25), (1, 345)]];
    (0..6).into_par_iter().for_each(|seed| {
        let mut job = Job::start(seed as u64, true).unwrap();
        let stalling = if seed < 3 { COMPUTE_MACHINES } else { COMPUTE_MACHINES / 4 };
        for _ in 0..4 {
            job.steps_in(10, stalling, spells[seed % 3]).unwrap();
            assert_eq!(job.machines_in_plans(), COMPUTE_MACHINES, "seed {seed}");
        }
    });
}

#[test]
fn no_machine_is_left_out_of_a_cluster_that_is_overloaded_throughout() {
    for (seed, longest_stop) in (0..).zip([3, 6, 12, 25]) {
        let mut job = Job::start(seed, seed % 2 == 0).unwrap();
        for _ in 0..6 {
            job.steps_in(10, COMPUTE_MACHINES, [(1, longest_stop), (1, longest_stop)]).unwrap();
            assert_eq!(job.machines_in_plans(), COMPUTE_MACHINES, "seed {seed}");
        }
    }
}
