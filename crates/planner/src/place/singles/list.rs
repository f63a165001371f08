//! List scheduling: takes the jobs in order of urgency, and gives each the task that is best for it just then.

use rustc_hash::FxHashSet;

use super::Assignment;
use super::problem::{Problem, Site, Spot};

/// What "best" means.
#[derive(Clone, Copy)]
pub(super) struct Weights {
    /// The weight of the time at which the job would finish.
    pub finish: f64,
    /// The weight of the processor time that bringing its inputs would take.
    pub transfers: f64,
    /// No task or agent should be busy for longer than this in a step.
    pub cap_seconds: f64,
    /// Whether to count the way on to an update or a fetch that the job leads to.
    pub looks_ahead: bool,
}

impl Weights {
    pub const EARLIEST_FINISH: Self =
        Self { finish: 1.0, transfers: 0.0, cap_seconds: f64::INFINITY, looks_ahead: false };
}

/// The weight of time beyond the cap.
const OVERLOAD: f64 = 8.0;
/// Among equals, the least busy task wins.
const TIE_BREAK: f64 = 1e-6;
const UNPLACED: usize = usize::MAX;

struct Schedule<'a> {
    problem: &'a Problem<'a>,
    weights: Weights,
    assignment: Assignment,
    finish: Vec<f64>,
    /// For each job, the one fixed spot that all its results lead to, and the bytes that it sends straight there.
    goals: Vec<Option<(Spot, u64)>>,
    clocks: Vec<f64>,
    busy: Vec<f64>,
    agents_busy: Vec<f64>,
    free_bytes: Vec<u64>,
    /// The machines that each product has crossed to.
    crossed: FxHashSet<(usize, usize)>,
    /// How many those are, for each product.
    crossings: Vec<usize>,
}

/// What it takes to bring a job's inputs to one machine, or to one task.
#[derive(Clone, Copy, Default)]
struct Supply {
    ready: f64,
    /// The receiving agent's time.
    agent_seconds: f64,
    /// The time of all others concerned, with a penalty for any beyond the cap.
    other_seconds: f64,
}

pub(super) fn schedule(problem: &Problem, weights: Weights) -> Assignment {
    let mut schedule = Schedule {
        problem,
        weights,
        assignment: vec![UNPLACED; problem.units.len()],
        finish: vec![0.0; problem.jobs.len()],
        goals: if weights.looks_ahead { goals(problem) } else { vec![None; problem.jobs.len()] },
        clocks: vec![0.0; problem.busy.len()],
        busy: problem.busy.clone(),
        agents_busy: vec![problem.agent_busy; problem.machines],
        free_bytes: problem.free_bytes.clone(),
        crossed: FxHashSet::default(),
        crossings: vec![0; problem.products.len()],
    };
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
    fn place(&mut self, index: usize) {
        let (problem, job) = (self.problem, &self.problem.jobs[index]);
        if let Site::Unit(unit) = job.site
            && self.assignment[unit] == UNPLACED
        {
            let task = self.best_task(index, unit);
            self.assignment[unit] = task;
            self.free_bytes[task] = self.free_bytes[task].saturating_sub(problem.units[unit].bytes);
        }
        let spot = problem.spot(index, &self.assignment);
        let ready = self.supply(index, spot).ready;
        job.inputs.iter().for_each(|&input| self.book_transfer(input, spot));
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
        let mut shared: Option<(usize, Supply)> = None;
        let mut best = (true, f64::INFINITY, unit.tasks[0]);
        for &task in unit.tasks.iter() {
            let (spot, machine) = (Spot::Task(task), problem.machine_of[task]);
            let supply = match shared {
                _ if makers.contains(&spot) => self.supply(index, spot),
                Some((same, supply)) if same == machine => supply,
                _ => shared.insert((machine, self.supply(index, spot))).1,
            };
            let candidate = (self.free_bytes[task] < unit.bytes, self.cost(index, task, supply), task);
            if (candidate.0, candidate.1) < (best.0, best.1) {
                best = candidate;
            }
        }
        best.2
    }

    #[inline]
    fn cost(&self, index: usize, task: usize, supply: Supply) -> f64 {
        let (problem, weights) = (self.problem, self.weights);
        let seconds = problem.jobs[index].seconds * problem.slowness[task];
        let onward = self.goals[index].map_or(0.0, |(goal, bytes)| {
            problem.delay(Spot::Task(task), goal, problem.costs.remote_hop(bytes))
        });
        let finish = self.clocks[task].max(supply.ready) + seconds + onward;
        let overload = self.overload(self.busy[task], seconds)
            + self.overload(self.agents_busy[problem.machine_of[task]], supply.agent_seconds);
        weights.finish * finish
            + weights.transfers * (supply.agent_seconds + supply.other_seconds + overload)
            + TIE_BREAK * (self.busy[task] + seconds)
    }

    /// The penalty for adding work to a process.
    #[inline]
    fn overload(&self, busy: f64, added: f64) -> f64 {
        let excess = busy + added - self.weights.cap_seconds;
        if excess > 0.0 {
            OVERLOAD * excess.min(added) * (1.0 + excess / self.weights.cap_seconds)
        } else {
            0.0
        }
    }

    fn maker_spot(&self, product: usize) -> Spot {
        self.problem.spot(self.problem.products[product].maker, &self.assignment)
    }

    fn supply(&self, index: usize, to: Spot) -> Supply {
        let (problem, costs) = (self.problem, self.problem.costs);
        let mut supply = Supply::default();
        for &input in &problem.jobs[index].inputs {
            let (product, from) = (&problem.products[input], self.maker_spot(input));
            supply.ready = supply
                .ready
                .max(self.finish[product.maker] + problem.delay(from, to, product.remote_seconds));
            if from == to || self.weights.transfers == 0.0 {
                continue;
            }
            supply.agent_seconds += 2.0 * costs.message_seconds;
            supply.other_seconds += 2.0 * costs.message_seconds;
            if let Some((source, machine)) = self.crossing(from, to)
                && (product.readers.len() == 1 || !self.crossed.contains(&(input, machine)))
            {
                let frame = costs.frame(product.bytes);
                supply.agent_seconds += frame;
                if self.crossings[input] < product.source_copies {
                    supply.other_seconds += frame + self.overload(self.agents_busy[source], frame);
                } else {
                    supply.agent_seconds += frame;
                }
            }
        }
        supply
    }

    fn crossing(&self, from: Spot, to: Spot) -> Option<(usize, usize)> {
        self.problem.machine(from).zip(self.problem.machine(to)).filter(|(from, to)| from != to)
    }

    fn book_transfer(&mut self, product: usize, to: Spot) {
        let (problem, from) = (self.problem, self.maker_spot(product));
        for end in [from, to].into_iter().filter(|_| from != to) {
            if let Spot::Task(task) = end {
                self.busy[task] += problem.costs.message_seconds;
                self.agents_busy[problem.machine_of[task]] += problem.costs.message_seconds;
            }
        }
        if let Some((source, machine)) = self.crossing(from, to)
            && self.crossed.insert((product, machine))
        {
            let frame = problem.costs.frame(problem.products[product].bytes);
            let sender = if self.crossings[product] < problem.products[product].source_copies {
                source
            } else {
                machine
            };
            self.crossings[product] += 1;
            [sender, machine].into_iter().for_each(|agent| self.agents_busy[agent] += frame);
        }
    }
}
