//! Divides replicas among their machines by measured speed.
//!
//! A slow machine hands its last replicas to quicker ones, and all others stay where they are. They go in aligned blocks, because each
//! block sends a partial sum of its own. A machine that takes a block then owns no weights, which leaves its link as busy as it was and
//! spreads the cost over the owners. The tree of sums is over the replicas' numbers, so no bit changes.

use std::collections::BTreeMap;

use stepwise_program::{MachineId, Place, TaskId};

use crate::{Cluster, Costs};

/// Replicas change machines, or do so in smaller blocks, only if that should cut the last machine's time to this share.
const WORTH_DEALING: f64 = 0.93;
/// It must also save this share of a whole step, of which light replicas are very little.
const LEAST_SHARE_OF_A_STEP: f64 = 0.03;
/// A borrowed core does this share of the work that it would do for a replica of its own.
const USE_OF_A_BORROWED_CORE: f64 = 0.7;
/// At most one machine in this many is spared from owning weights.
pub(crate) const MACHINES_FOR_EACH_SPARED: usize = 3;

/// What one replica takes.
#[derive(Clone, Copy, Default)]
pub(super) struct Tower {
    pub seconds: f64,
    /// The part of those that is in products large enough to borrow idle cores.
    pub divisible_seconds: f64,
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
    /// The share of a replica's time that idle cores could take.
    lendable: f64,
    /// How many partial sums it sent at first.
    first_sums: usize,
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
                first_sums: own.len().count_ones() as usize,
                own,
                blocks: Vec::new(),
                speed,
                cores: costs.machine_cores.map_or(f64::INFINITY, f64::from),
                tower_seconds: tower.seconds / (rate * speed),
                sum_seconds: tower.summed_bytes / costs.network_bytes_per_second,
                lendable: costs.machine_cores.map_or(0.0, |_| {
                    USE_OF_A_BORROWED_CORE * tower.divisible_seconds / tower.seconds.max(f64::MIN_POSITIVE)
                }),
            }
        };
        replicas.into_iter().map(crew).collect()
    }

    pub fn machine(&self) -> MachineId {
        self.tasks[0].machine
    }

    /// The time to run so many replicas. Its tasks run one each at a time, and share its cores.
    pub fn seconds_for(&self, replicas: usize) -> f64 {
        let round = |busy: usize| {
            let load = busy as f64 / self.cores;
            if busy == 0 { 0.0 } else { load.max(1.0 - self.lendable * (1.0 - load).max(0.0)) }
        };
        let tasks = self.tasks.len();
        self.tower_seconds * ((replicas / tasks) as f64 * round(tasks) + round(replicas % tasks))
    }

    /// A task for each of so many consecutive replicas.
    pub fn tasks_for(&self, replicas: usize) -> Vec<TaskId> {
        let used = self.tasks.len().min(replicas);
        (0..replicas).map(|replica| self.tasks[replica * used / replicas]).collect()
    }

    fn sums(&self) -> usize {
        self.own.len().count_ones() as usize + self.blocks.len()
    }

    /// Its time in a step, with a further block of so many replicas. Its first further sum goes in place of an owner's weights.
    fn seconds_with(&self, more: usize) -> f64 {
        let sums = self.sums() + usize::from(more > 0);
        let replicas = self.own.len() + self.blocks.iter().map(Vec::len).sum::<usize>() + more;
        self.seconds_for(replicas) + (sums - usize::from(sums > self.first_sums)) as f64 * self.sum_seconds
    }

    /// How many of its own replicas it would keep, without the last aligned block of this size.
    fn kept_without(&self, size: usize) -> Option<usize> {
        let last = self.own.last()?;
        Some(self.own.partition_point(|replica| replica / size < last / size))
    }
}

/// The last machine's time, and what owners lose by being fewer and by taking in more sums.
fn seconds_of(crews: &[Crew]) -> f64 {
    let last = crews.iter().map(|crew| crew.seconds_with(0)).fold(0.0, f64::max);
    let takers = crews.iter().filter(|crew| crew.sums() > crew.first_sums).count();
    let spared = takers.min(crews.len() / MACHINES_FOR_EACH_SPARED);
    let [sums, first_sums] =
        [Crew::sums, |it: &Crew| it.first_sums].map(|of| crews.iter().map(of).sum::<usize>() as f64);
    let for_an_owner = sums / (crews.len() - spared) as f64 - first_sums / crews.len() as f64;
    last + (for_an_owner.max(0.0) + f64::from(u8::from(takers > spared))) * crews[0].sum_seconds
}

/// The same replicas on the same machines, in shares that suit their speeds. It is `None` if they would gain too little by that.
pub(super) fn deal(spread: &[TaskId], tower: Tower, cluster: &Cluster, costs: &Costs) -> Option<Vec<TaskId>> {
    spread.iter().find(|task| costs.measure(task.machine).is_slow())?;
    let even = Crew::all_in(spread, tower, cluster, costs);
    let bar =
        |seconds: f64| (WORTH_DEALING * seconds).min(seconds - LEAST_SHARE_OF_A_STEP * costs.usual_seconds);
    let (mut to_beat, mut best) = (bar(seconds_of(&even)), None);
    for exponent in (0..=even.iter().map(|crew| crew.own.len().ilog2()).max()?).rev() {
        let mut crews = even.clone();
        let times = std::iter::from_fn(|| hand_on_a_block(&mut crews, exponent).map(|()| seconds_of(&crews)));
        let Some((seconds, blocks)) = times.zip(1..).min_by(|a, b| a.0.total_cmp(&b.0)) else { continue };
        if seconds < to_beat {
            (to_beat, best) = (bar(seconds), Some((exponent, blocks)));
        }
    }
    let ((exponent, blocks), mut crews) = (best?, even.clone());
    (0..blocks).try_for_each(|_| hand_on_a_block(&mut crews, exponent))?;
    let mut dealt = spread.to_vec();
    for (crew, before) in crews.iter().zip(&even) {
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

/// Has the machine that would finish last hand a block of up to `2 ** exponent` replicas to a quicker one, if that one would still finish
/// before it. Among equals the nearest in the tree of sums takes it, since that has the same relays.
///
/// A machine with no replica cannot be timed, so it keeps some as long as fewer would make it quicker.
fn hand_on_a_block(crews: &mut [Crew], exponent: u32) -> Option<()> {
    let giver = (0..crews.len()).max_by_key(|&at| crews[at].seconds_with(0).to_bits())?;
    let crew @ Crew { own, speed, .. } = &crews[giver];
    let gains = |&kept: &usize| kept > 0 && crew.seconds_for(kept) < crew.seconds_for(own.len());
    let choices = || (0..=exponent).rev().filter_map(|exponent| crew.kept_without(1 << exponent));
    let kept = choices().find(gains).or(choices().next())?;
    let (last, count) = (own[own.len() - 1], own.len() - kept);
    let rank =
        |&at: &usize| (crews[at].seconds_with(count).to_bits(), crews[at].own.last().map(|it| it ^ last));
    let taker = (0..crews.len()).filter(|&at| crews[at].speed > *speed).min_by_key(rank)?;
    (crews[taker].seconds_with(count) < crew.seconds_with(0)).then(|| {
        let block = crews[giver].own.split_off(kept);
        crews[taker].blocks.push(block);
    })
}
