//! Divides replicas among their machines by measured speed.
//!
//! A slow machine hands its last replicas to quicker ones, and all others stay where they are. They go in aligned blocks, because each
//! block sends a partial sum of its own. The tree of sums is over the replicas' numbers, so no bit changes.

use std::collections::BTreeMap;

use stepwise_program::{MachineId, Place, TaskId};

use crate::{Cluster, Costs};

/// Replicas change machines, or do so in smaller blocks, only if that should cut the last machine's time to this share.
const WORTH_DEALING: f64 = 0.93;

/// What one replica takes.
#[derive(Clone, Copy, Default)]
pub(super) struct Tower {
    pub seconds: f64,
    /// The size of all that is summed over the replicas.
    pub summed_bytes: f64,
}

/// One machine's tasks for some replicas.
#[derive(Clone)]
pub(super) struct Crew {
    tasks: Vec<TaskId>,
    /// The numbers of the replicas that it had at first and still has, which ascend, and the blocks that it has been handed.
    own: Vec<usize>,
    blocks: Vec<Vec<usize>>,
    speed: f64,
    cores: f64,
    /// What it takes to run one replica, and to send one partial sum.
    tower_seconds: f64,
    sum_seconds: f64,
}

impl Crew {
    /// Those of a spread, in order of machine.
    pub fn all_in(spread: &[TaskId], tower: Tower, cluster: &Cluster, costs: &Costs) -> Vec<Self> {
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        spread.iter().zip(0..).for_each(|(task, at)| replicas.entry(task.machine).or_default().push(at));
        let crew = |(machine, own): (MachineId, Vec<usize>)| {
            let mut tasks = Vec::from_iter(own.iter().map(|&replica| spread[replica]));
            tasks.sort_unstable();
            tasks.dedup();
            let known = tasks.iter().filter_map(|&task| cluster.task(Place::Task(task)));
            let rate =
                known.map(|task| task.spec.speed / (1.0 + task.load)).sum::<f64>() / tasks.len() as f64;
            let speed = costs.measure(machine).speed;
            Self {
                tasks,
                own,
                blocks: Vec::new(),
                speed,
                cores: costs.machine_cores.map_or(f64::INFINITY, f64::from),
                tower_seconds: tower.seconds / (rate * speed),
                sum_seconds: tower.summed_bytes / costs.network_bytes_per_second,
            }
        };
        replicas.into_iter().map(crew).collect()
    }

    pub fn machine(&self) -> MachineId {
        self.tasks[0].machine
    }

    /// The time to run so many replicas. Its tasks run one each at a time, and share its cores.
    pub fn seconds_for(&self, replicas: usize) -> f64 {
        let round = |busy: usize| if busy == 0 { 0.0 } else { (busy as f64 / self.cores).max(1.0) };
        let tasks = self.tasks.len();
        self.tower_seconds * ((replicas / tasks) as f64 * round(tasks) + round(replicas % tasks))
    }

    /// A task for each of so many consecutive replicas.
    pub fn tasks_for(&self, replicas: usize) -> Vec<TaskId> {
        let used = self.tasks.len().min(replicas);
        (0..replicas).map(|replica| self.tasks[replica * used / replicas]).collect()
    }

    /// Its time in a step, with a further block of so many replicas.
    fn seconds_with(&self, more: usize) -> f64 {
        let sums = self.own.len().count_ones() as usize + self.blocks.len() + usize::from(more > 0);
        let replicas = self.own.len() + self.blocks.iter().map(Vec::len).sum::<usize>() + more;
        self.seconds_for(replicas) + sums as f64 * self.sum_seconds
    }
}

/// The same replicas on the same machines, in shares that suit their speeds. It is `None` if they would gain too little by that.
pub(super) fn deal(spread: &[TaskId], tower: Tower, cluster: &Cluster, costs: &Costs) -> Option<Vec<TaskId>> {
    spread.iter().find(|task| costs.measure(task.machine).speed < 1.0)?;
    let even = Crew::all_in(spread, tower, cluster, costs);
    let last = |crews: &[Crew]| crews.iter().map(|crew| crew.seconds_with(0)).fold(0.0, f64::max);
    let (mut seconds, mut best) = (last(&even), None);
    for exponent in (0..=even.iter().map(|crew| crew.own.len().ilog2()).max()?).rev() {
        let mut crews = even.clone();
        while hand_on_a_block(&mut crews, 1 << exponent).is_some() {}
        if last(&crews) < WORTH_DEALING * seconds {
            (seconds, best) = (last(&crews), Some(crews));
        }
    }
    let mut dealt = spread.to_vec();
    for (crew, before) in best?.iter().zip(&even) {
        if crew.own.len() < before.own.len() {
            crew.own.iter().zip(crew.tasks_for(crew.own.len())).for_each(|(&at, task)| dealt[at] = task);
        }
        let mut loads = BTreeMap::from_iter(crew.tasks.iter().map(|&task| (task, 0)));
        crew.own.iter().for_each(|&replica| *loads.entry(dealt[replica]).or_default() += 1);
        for &replica in crew.blocks.iter().flatten() {
            let (&task, load) = loads.iter_mut().min_by_key(|(_, load)| **load)?;
            (dealt[replica], *load) = (task, *load + 1);
        }
    }
    Some(dealt)
}

/// Has the machine that would finish last hand a block to a quicker one, if that one would still finish before it. Among equals
/// the nearest in the tree of sums takes it, since that has the same relays.
fn hand_on_a_block(crews: &mut [Crew], size: usize) -> Option<()> {
    let giver = (0..crews.len()).max_by_key(|&at| crews[at].seconds_with(0).to_bits())?;
    let (own, speed) = (&crews[giver].own, crews[giver].speed);
    let last = *own.last()?;
    let kept = own.partition_point(|replica| replica / size < last / size);
    let count = own.len() - kept;
    let rank =
        |&at: &usize| (crews[at].seconds_with(count).to_bits(), crews[at].own.last().map(|it| it ^ last));
    let taker = (0..crews.len()).filter(|&at| crews[at].speed > speed).min_by_key(rank)?;
    (crews[taker].seconds_with(count) < crews[giver].seconds_with(0)).then(|| {
        let block = crews[giver].own.split_off(kept);
        crews[taker].blocks.push(block);
    })
}
