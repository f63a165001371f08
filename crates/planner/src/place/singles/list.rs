//! List scheduling: takes the jobs in order of urgency, and gives each the task that is best for it just then.

use super::Assignment;
use super::problem::{Problem, Site, Spot};

/// What "best" means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Aim {
    EarliestFinish,
    /// Counts the way on to an update or a fetch that the job leads to.
    EarliestArrival,
}

/// Among equals, the least busy task wins.
const TIE_BREAK: f64 = 1e-6;
/// Stands for the task of a unit that has none yet.
const UNPLACED: usize = usize::MAX;

struct Schedule<'a> {
    problem: &'a Problem<'a>,
    assignment: Assignment,
    finish: Vec<f64>,
    /// For each job, the one fixed spot that all its results lead to, and the bytes that it sends straight there.
    goals: Vec<Option<(Spot, u64)>>,
    clocks: Vec<f64>,
    busy: Vec<f64>,
    free_bytes: Vec<u64>,
}

/// Units that have a task in `given` keep it.
pub(super) fn schedule(problem: &Problem, aim: Aim, given: &[Option<usize>]) -> Assignment {
    let mut schedule = Schedule {
        problem,
        assignment: vec![UNPLACED; problem.units.len()],
        finish: vec![0.0; problem.jobs.len()],
        goals: if aim == Aim::EarliestArrival { goals(problem) } else { vec![None; problem.jobs.len()] },
        clocks: vec![0.0; problem.busy.len()],
        busy: problem.busy.clone(),
        free_bytes: problem.free_bytes.clone(),
    };
    for (unit, task) in given.iter().enumerate().filter_map(|(unit, &task)| Some((unit, task?))) {
        schedule.assign(unit, task);
    }
    problem.order.iter().for_each(|&job| schedule.place(job));
    schedule.assignment
}

fn goals(problem: &Problem) -> Vec<Option<(Spot, u64)>> {
    // `Wide` stands for no one goal.
    let mut goals: Vec<Option<(Spot, u64)>> = vec![None; problem.jobs.len()];
    for (index, job) in problem.jobs.iter().enumerate().rev() {
        for product in job.inputs.iter().map(|&input| &problem.products[input]) {
            let (spot, bytes) = match job.site {
                Site::Fixed(spot) => (spot, product.bytes),
                Site::Unit(_) => (goals[index].map_or(Spot::Wide, |goal| goal.0), 0),
            };
            goals[product.maker] = Some(match goals[product.maker] {
                Some((other, _)) if problem.machine(other) != problem.machine(spot) => (Spot::Wide, 0),
                Some((other, more)) => (other, bytes.max(more)),
                None => (spot, bytes),
            });
        }
    }
    goals.into_iter().map(|goal| goal.filter(|goal| goal.0 != Spot::Wide)).collect()
}

impl Schedule<'_> {
    fn assign(&mut self, unit: usize, task: usize) {
        self.assignment[unit] = task;
        self.free_bytes[task] = self.free_bytes[task].saturating_sub(self.problem.units[unit].bytes);
    }

    fn place(&mut self, index: usize) {
        let (problem, job) = (self.problem, &self.problem.jobs[index]);
        if let Site::Unit(unit) = job.site
            && self.assignment[unit] == UNPLACED
        {
            self.assign(unit, self.best_task(index, unit));
        }
        let spot = problem.spot(index, &self.assignment);
        let ready = self.ready(index, spot);
        self.finish[index] = ready + job.seconds;
        if let Spot::Task(task) = spot {
            let seconds = job.seconds * problem.slowness[task];
            self.clocks[task] = self.clocks[task].max(ready) + seconds;
            self.busy[task] += seconds;
            self.finish[index] = self.clocks[task];
        }
    }

    fn best_task(&self, index: usize, unit: usize) -> usize {
        let (problem, unit) = (self.problem, &self.problem.units[unit]);
        let makers = problem.jobs[index].inputs.iter().map(|&input| self.maker_spot(input));
        let makers: Vec<Spot> = makers.collect();
        // All the tasks of a machine are equally easy to supply, but for those that made an input.
        let mut shared: Option<(usize, f64)> = None;
        let mut best = (true, f64::INFINITY, unit.tasks[0]);
        for &task in unit.tasks.iter() {
            let (spot, machine) = (Spot::Task(task), problem.machine_of[task]);
            let ready = match shared {
                _ if makers.contains(&spot) => self.ready(index, spot),
                Some((same, ready)) if same == machine => ready,
                _ => shared.insert((machine, self.ready(index, spot))).1,
            };
            let candidate = (self.free_bytes[task] < unit.bytes, self.cost(index, task, ready), task);
            if (candidate.0, candidate.1) < (best.0, best.1) {
                best = candidate;
            }
        }
        best.2
    }

    #[inline]
    fn cost(&self, index: usize, task: usize, ready: f64) -> f64 {
        let problem = self.problem;
        let seconds = problem.jobs[index].seconds * problem.slowness[task];
        let onward = |(goal, bytes)| problem.delay(Spot::Task(task), goal, problem.costs.remote_hop(bytes));
        let finish = self.clocks[task].max(ready) + seconds + self.goals[index].map_or(0.0, onward);
        finish + TIE_BREAK * (self.busy[task] + seconds)
    }

    fn maker_spot(&self, product: usize) -> Spot {
        self.problem.spot(self.problem.products[product].maker, &self.assignment)
    }

    /// When a job's inputs could all be in some spot.
    fn ready(&self, index: usize, to: Spot) -> f64 {
        let arrival = |&input: &usize| {
            let product = &self.problem.products[input];
            self.finish[product.maker]
                + self.problem.delay(self.maker_spot(input), to, product.remote_seconds)
        };
        self.problem.jobs[index].inputs.iter().map(arrival).fold(0.0, f64::max)
    }
}
