//! A quick estimate of an assignment's time per step in the steady state.

use super::agenda::Agenda;
use super::problem::{Problem, Site, Spot};

#[derive(Clone, Copy, Debug)]
pub(super) struct Score {
    /// What does not fit in the tasks' memory.
    excess_bytes: u64,
    /// The largest of the chain, the busiest task, the busiest agent, and the latency over the steps in flight.
    period: f64,
    /// The period, and a little of all that could become the period. A maximum alone is flat almost everywhere.
    smoothed: f64,
    /// The tasks that have any work.
    pub tasks: usize,
}

impl Score {
    /// The better comes first.
    pub fn compare(&self, other: &Self) -> std::cmp::Ordering {
        self.excess_bytes.cmp(&other.excess_bytes).then(self.smoothed.total_cmp(&other.smoothed))
    }

    pub fn fits(&self) -> bool {
        self.excess_bytes == 0
    }

    pub fn beats(&self, other: &Self) -> bool {
        self.compare(other).is_lt()
    }

    pub fn comes_close_to(&self, other: &Self) -> bool {
        self.excess_bytes <= other.excess_bytes && self.period <= 1.3 * other.period
    }

    /// Whether it is about as quick, on no more tasks.
    pub fn rivals(&self, other: &Self) -> bool {
        self.period <= 1.12 * other.period && self.tasks <= other.tasks
    }

    /// By more than the error of the estimates. A smaller gain is not worth the hops that bought it.
    pub fn clearly_beats(&self, other: &Self) -> bool {
        Self { smoothed: 1.02 * self.smoothed, ..*self }.beats(other)
    }
}

/// Scores assignments, and remembers why the last one was no faster.
pub(super) struct Evaluator<'a> {
    problem: &'a Problem<'a>,
    spots: Vec<Spot>,
    /// For each task, and then each agent.
    pub busy: Vec<f64>,
    /// For each task, and then each agent, the last product that came to it.
    last_received: Vec<usize>,
    /// For each job, when it ends and the job that it last waited for: in a whole step, and in the chain alone.
    ends: [Vec<(f64, Option<usize>)>; 2],
    /// For each task.
    agendas: Vec<Agenda>,
    /// Whether so much is on the chain that a whole step takes little longer.
    is_mostly_chained: bool,
    /// The last job of the path that bounds the period, if a path does.
    critical: Option<(usize, usize)>,
}

impl<'a> Evaluator<'a> {
    pub fn new(problem: &'a Problem<'a>) -> Self {
        let ends = [(); 2].map(|()| vec![(0.0, None); problem.jobs.len()]);
        let signed =
            problem.jobs.iter().map(|job| if job.chained { job.seconds } else { -4.0 * job.seconds });
        Self {
            problem,
            spots: Vec::new(),
            busy: Vec::new(),
            last_received: Vec::new(),
            ends,
            agendas: vec![Agenda::default(); problem.busy.len()],
            is_mostly_chained: signed.sum::<f64>() > 0.0 && problem.costs.steps_in_flight > 1,
            critical: None,
        }
    }

    pub fn score(&mut self, assignment: &[usize]) -> Score {
        let (problem, costs) = (self.problem, self.problem.costs);
        self.spots.clear();
        self.spots.extend((0..problem.jobs.len()).map(|job| problem.spot(job, assignment)));
        let tasks = self.tally_work();
        let busiest = self.busy.iter().copied().fold(0.0, f64::max);
        let shared = self.busiest_cores();
        let (chain, last_update) = self.simulate(true);
        let (latency, last) =
            if self.is_mostly_chained { (chain, last_update) } else { self.simulate(false) };
        let pipelined = latency / f64::from(costs.steps_in_flight);
        let period = busiest.max(shared).max(chain).max(pipelined);
        self.critical =
            if chain >= period { Some((1, last_update)) } else { (pipelined >= period).then_some((0, last)) };
        let nearly_busiest = self.busy.iter().map(|busy| busy.powi(4)).sum::<f64>().sqrt().sqrt();
        let smoothed = period + 0.2 * (nearly_busiest + chain) + 0.3 * (pipelined + shared);
        Score { excess_bytes: self.excess_bytes(assignment), period, smoothed, tasks }
    }

    /// Whether the chain is what makes the last assignment as slow as it is.
    pub fn is_bound_by_chain(&self) -> bool {
        matches!(self.critical, Some((1, _)))
    }

    /// The units that make the last assignment as slow as it is.
    pub fn culprits(&self) -> Vec<usize> {
        let problem = self.problem;
        let jobs: Vec<usize> = match self.critical {
            Some((run, last)) => std::iter::successors(Some(last), |&job| self.ends[run][job].1).collect(),
            None => {
                let busiest = (0..self.busy.len()).max_by(|&a, &b| self.busy[a].total_cmp(&self.busy[b]));
                let is_busiest =
                    |task: usize| [task, self.agent(problem.machine_of[task])].map(Some).contains(&busiest);
                (0..problem.jobs.len())
                    .filter(|&job| matches!(self.spots[job], Spot::Task(task) if is_busiest(task)))
                    .collect()
            }
        };
        let unit = |job: usize| if let Site::Unit(unit) = problem.jobs[job].site { Some(unit) } else { None };
        jobs.into_iter().filter_map(unit).collect()
    }

    /// The processor time on the busiest host, for each of its cores. A task that is held back sleeps.
    fn busiest_cores(&self) -> f64 {
        let (problem, costs) = (self.problem, self.problem.costs);
        let (tasks, agents) = self.busy.split_at(problem.busy.len());
        let mut machines = agents.to_vec();
        (0..tasks.len()).for_each(|task| {
            machines[problem.machine_of[task]] += tasks[task] / problem.slowness[task].max(1.0)
        });
        match (costs.shared_cores, costs.machine_cores) {
            (Some(cores), _) => machines.iter().sum::<f64>() / f64::from(cores),
            (None, Some(cores)) => machines.into_iter().fold(0.0, f64::max) / f64::from(cores),
            (None, None) => 0.0,
        }
    }

    fn agent(&self, machine: usize) -> usize {
        self.problem.busy.len() + machine
    }

    /// Gives the number of tasks that have any.
    fn tally_work(&mut self) -> usize {
        let problem = self.problem;
        self.busy.clone_from(&problem.busy);
        self.busy.resize(self.agent(problem.machines), problem.agent_busy);
        self.last_received.clear();
        self.last_received.resize(self.busy.len(), usize::MAX);
        for (job, spot) in problem.jobs.iter().zip(&self.spots) {
            if let Spot::Task(task) = *spot {
                self.busy[task] += job.seconds * problem.slowness[task];
            }
        }
        for (index, product) in problem.products.iter().enumerate() {
            let from = self.spots[product.maker];
            let mut crossings = 0;
            for &reader in &product.readers {
                if self.spots[reader] != from {
                    self.tally_transfer(index, from, self.spots[reader], &mut crossings);
                }
            }
        }
        let mut tasks = 0;
        for task in 0..problem.busy.len() {
            if self.busy[task] > 0.0 {
                // For its launch, and its word that it has staged.
                let agent = self.agent(problem.machine_of[task]);
                [task, agent]
                    .into_iter()
                    .for_each(|process| self.busy[process] += problem.costs.message_seconds);
                tasks += 1;
            }
        }
        tasks
    }

    /// A product leaves its task once, crosses to a machine once, and enters a task once.
    fn tally_transfer(&mut self, product: usize, from: Spot, to: Spot, crossings: &mut usize) {
        let (problem, costs) = (self.problem, self.problem.costs);
        for end in [from, to] {
            if let Spot::Task(task) = end
                && std::mem::replace(&mut self.last_received[task], product) != product
            {
                let agent = self.agent(problem.machine_of[task]);
                [task, agent].into_iter().for_each(|process| self.busy[process] += costs.message_seconds);
                if end == to {
                    self.busy[task] += problem.products[product].handover_seconds * problem.slowness[task];
                }
            }
        }
        let [source, target] =
            [from, to].map(|spot| problem.machine(spot).map(|machine| self.agent(machine)));
        if source != target
            && target
                .is_none_or(|agent| std::mem::replace(&mut self.last_received[agent], product) != product)
        {
            let frame = costs.frame(problem.products[product].bytes);
            let sender = if *crossings < problem.products[product].source_copies { source } else { target };
            *crossings += 1;
            [sender, target].into_iter().flatten().for_each(|agent| self.busy[agent] += frame);
        }
    }

    /// When the last job ends, and which it is. For the chain alone, other jobs have been done ahead of time, and
    /// only updates count as ends.
    fn simulate(&mut self, chain_alone: bool) -> (f64, usize) {
        let (problem, ends) = (self.problem, &mut self.ends[usize::from(chain_alone)]);
        let counts = |job: usize| problem.jobs[job].chained || !chain_alone;
        self.agendas.iter_mut().for_each(Agenda::clear);
        let mut last = (0.0, 0);
        for index in problem.order.iter().copied().filter(|&job| counts(job)) {
            let (job, spot) = (&problem.jobs[index], self.spots[index]);
            let mut start = (0.0, None);
            for product in job
                .inputs
                .iter()
                .map(|&input| &problem.products[input])
                .filter(|product| counts(product.maker))
            {
                let from = self.spots[product.maker];
                let arrival = ends[product.maker].0
                    + problem.delay(from, spot, product.remote_seconds)
                    + if from == spot { 0.0 } else { product.handover_seconds };
                start = if arrival > start.0 { (arrival, Some(product.maker)) } else { start };
            }
            let (end, blocker) = match spot {
                Spot::Task(task) => {
                    self.agendas[task].book(index, start.0, job.seconds * problem.slowness[task])
                }
                _ => (start.0 + job.seconds, None),
            };
            ends[index] = (end, blocker.or(start.1));
            last = if end > last.0 && (job.is_update || !chain_alone) { (end, index) } else { last };
        }
        last
    }

    fn excess_bytes(&self, assignment: &[usize]) -> u64 {
        let mut needed = vec![0u64; self.problem.free_bytes.len()];
        for (unit, &task) in self.problem.units.iter().zip(assignment) {
            needed[task] = needed[task].saturating_add(unit.bytes);
        }
        let excesses =
            needed.iter().zip(&self.problem.free_bytes).map(|(needed, free)| needed.saturating_sub(*free));
        excesses.fold(0, u64::saturating_add)
    }
}
