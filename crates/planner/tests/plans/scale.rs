//! How the planner's time grows with the cluster.
//!
//! Run with `cargo test --release -p stepwise-planner report_growth -- --ignored --nocapture`. Under `taskset -c 0` all the work is
//! on one thread, whose processor time a busy machine hardly changes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stepwise_planner::{Change, Request, patch, repair};
use stepwise_program::{MachineId, Placer, TaskId};

use crate::cluster;
use crate::models::Ranker;
use crate::patch::Planned;
use crate::shape::between_hosts;
use crate::sketch::Sketch;

/// The tasks in all, and on each machine.
const SIZES: [(u32, usize); 4] = [(480, 8), (4800, 32), (4800, 5), (48_000, 48)];

/// Prints the time that some work takes, and this thread's processor time for it.
fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let processor_time = || {
        // The system brings its count up to date whenever it chooses the next thread.
        std::thread::yield_now();
        let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        Duration::from_nanos(counts.split(' ').next().unwrap().parse().unwrap())
    };
    let (before, began) = (processor_time(), Instant::now());
    let result = work();
    let took = began.elapsed();
    println!("  {name}: {took:.1?}, with {:.1?} on this thread", processor_time() - before);
    result
}

fn time_patch(name: &str, planned: &Planned, lost: &[MachineId], change: impl FnMut(&mut Vec<TaskId>)) {
    let ((homes, standbys), mut plan) = (planned.holders(change), planned.plan.clone());
    // The leader's plan shares its parts with nothing, once they have been sent.
    plan.machines.values_mut().for_each(|part| _ = Arc::make_mut(part));
    let mut left = planned.cluster.clone();
    left.tasks.retain(|task| !lost.contains(&task.id.machine));
    let change = Change {
        step: &planned.step,
        old_homes: &planned.homes,
        homes: &homes,
        standbys: &standbys,
        lost: &BTreeSet::from_iter(lost.iter().copied()),
        cluster: &left,
        whole: &planned.cluster,
        costs: &between_hosts(),
    };
    timed(name, || patch(&mut plan, &change).unwrap());
}

#[test]
#[ignore = "a benchmark"]
fn report_growth() {
    for (tasks, per_machine) in SIZES {
        let (shards, towers, mut sketch) = (tasks / 6, tasks / 6 * 5, Sketch::default());
        sketch.is_copied = true;
        let step = Ranker { towers, shards, rows: shards as usize * 390_625, ..Ranker::FULL }.step_in(sketch);
        let (cluster, costs) = (cluster(shards as usize, towers as usize, per_machine), &between_hosts());
        println!("{tasks} tasks on {} machines", cluster.tasks[cluster.tasks.len() - 1].id.machine.0 + 1);
        let (homes, placer) = (&vec![None; step.graph.variables().len()], Placer::Cost);
        let request = Request {
            step: &step,
            cluster: &cluster,
            homes,
            standbys: &[],
            placer,
            costs,
            memory_limit: &Default::default(),
        };
        let (plan, homes) = timed("the first plan", || stepwise_planner::plan(&request).unwrap());
        let known: Vec<_> = homes.iter().cloned().map(Some).collect();
        let request = Request { homes: &known, standbys: &plan.standbys, ..request };
        timed("a search for a better one", || stepwise_planner::plan(&request).unwrap());
        timed("a repair", || repair(&request, &plan.precedent).unwrap());

        let (holder, last) = (MachineId(1), *plan.machines.keys().next_back().unwrap());
        let planned = Planned { step, cluster, plan, homes };
        time_patch("a patch for a compute machine", &planned, &[last], |_| {});
        time_patch("for a parameter machine", &planned, &[holder], |it| it.retain(|it| it.machine != holder));
        let hand_over = |it: &mut Vec<TaskId>| it.sort_by_key(|task| task.machine == holder);
        time_patch("for a hand-over", &planned, &[], hand_over);
    }
}
