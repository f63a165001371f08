//! What to do about a load sample. Only split ranges are ever moved, and only among the tasks that hold the variable already,
//! so whatever its user said of where it should be still holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stepwise_graph::Cuts;
use stepwise_program::{MachineId, TaskId};

use super::load_sample::{LoadSample, by_task, hot};

/// The memory that is free on each task that may take a shard.
pub type Room = BTreeMap<TaskId, u64>;

/// A variable has at most this many cuts for each shard that it declares, and is crowded from half of that.
const MOST_CUTS: usize = 4;
/// A spread must bring the hottest task's load down to this share of what it was.
const WORTHWHILE: f64 = 0.75;
/// A task answers no one while it joins shards, which takes about a second for this much.
const MOST_JOINED_BYTES: u64 = 1 << 30;

#[derive(Debug, PartialEq)]
pub struct Rebalance {
    pub cuts: Cuts,
    /// Where shards are to go, by their numbers after the cuts.
    pub homes: BTreeMap<u32, TaskId>,
    pub standbys: BTreeMap<u32, TaskId>,
}

impl Rebalance {
    fn of(cuts: Cuts) -> Self {
        Self { cuts, homes: BTreeMap::new(), standbys: BTreeMap::new() }
    }
}

/// Cuts the hot tasks' shards into split ranges of about a task's fair load, and deals them out.
pub fn spread(load_sample: &LoadSample, least: f64, room: &mut Room) -> Option<Rebalance> {
    let (old, loads) = (&load_sample.sharding, load_sample.loads());
    let mut tasks = by_task(load_sample.homes.iter().copied().zip(loads.iter().copied()));
    let (hot, before) = (hot(&tasks, least), tasks.values().copied().fold(0.0, f64::max));
    // Each split range costs a few instructions in every step, so none is made for very little.
    let fair = (loads.iter().sum::<f64>() / tasks.len() as f64).max(least / 2.0);
    let shards = (0..old.shards).filter(|&shard| hot.contains(&load_sample.homes[shard as usize]));
    let marks: Vec<_> = shards.map(|shard| (old.range(shard), load_sample.marks(shard))).collect();
    let mut cuts: Vec<_> = marks.iter().flat_map(|(rows, marks)| cuts_within(rows, marks, fair)).collect();
    cuts.extend(old.cuts().iter());
    cuts.sort_unstable();
    let is_allowed = cuts.len() <= MOST_CUTS * old.uncut().shards as usize && old.allows(&cuts);
    let new = if is_allowed { old.with_cuts(cuts.into()) } else { old.clone() };

    let mut split_ranges = BTreeMap::<u32, f64>::new();
    for &(row, load) in marks.iter().flat_map(|(_, marks)| marks) {
        *split_ranges.entry(new.shard_of(row)).or_default() += load;
    }
    let mut split_ranges: Vec<_> = split_ranges
        .into_iter()
        .filter(|&(shard, load)| new.is_split_range(shard) && load >= fair / 4.0)
        .collect();
    split_ranges.sort_by(|one, other| other.1.total_cmp(&one.1));
    let home = |shard: u32| load_sample.homes[old.shard_of(new.range(shard).start) as usize];
    split_ranges.iter().for_each(|&(shard, load)| *tasks.entry(home(shard)).or_default() -= load);

    let (mut balancer, mut left) = (Balancer::new(tasks), room.clone());
    let mut rebalance = Rebalance::of(new.cuts().clone());
    for (shard, load) in split_ranges {
        let bytes = load_sample.bytes(new.range(shard));
        let task = balancer.assign(load, |task| task == home(shard) || left.get(&task) >= Some(&bytes));
        if task != home(shard) && take(&mut left, task, bytes) {
            rebalance.homes.insert(shard, task);
        }
    }
    (balancer.tasks.values().all(|&load| load <= WORTHWHILE * before)).then(|| {
        *room = left;
        rebalance
    })
}

/// Rows that divide a shard into runs of about the `fair` load. A long cold run at either end is cut off too, so that
/// it need not be moved.
fn cuts_within(rows: &Range<usize>, marks: &[(usize, f64)], fair: f64) -> BTreeSet<usize> {
    let total: f64 = marks.iter().map(|mark| mark.1).sum();
    let (runs, mut cuts) = ((total / fair).round(), BTreeSet::new());
    if runs < 2.0 {
        return cuts;
    }
    let (mut before, mut next) = (0.0, 1.0);
    for &(row, load) in marks {
        let passed = (before + load / 2.0) * runs / total;
        if passed >= next {
            cuts.insert(row);
            next = passed.floor() + 1.0;
        }
        before += load;
    }
    // The ends are found with a little to spare, since even a cold run is touched now and then.
    let strays = marks.len() / (8 * runs as usize);
    let (first, end) = (marks[strays].0, marks[marks.len() - 1 - strays].0 + 1);
    let is_long = |length: usize| length > rows.len() / 4;
    cuts.extend(Some(first).filter(|_| is_long(first - rows.start)));
    cuts.extend(Some(end).filter(|_| is_long(rows.end - end)));
    cuts.remove(&rows.start);
    cuts
}

/// Gives each load to the task that has least, counting its part of what its machine's link carries.
struct Balancer {
    tasks: BTreeMap<TaskId, f64>,
    /// Each one's load, and how many of the tasks it has.
    machines: BTreeMap<MachineId, (f64, f64)>,
}

impl Balancer {
    fn new(tasks: BTreeMap<TaskId, f64>) -> Self {
        let mut machines = BTreeMap::<_, (f64, f64)>::new();
        for (task, load) in &tasks {
            let machine = machines.entry(task.machine).or_default();
            *machine = (machine.0 + load, machine.1 + 1.0);
        }
        Self { tasks, machines }
    }

    fn assign(&mut self, load: f64, suits: impl Fn(TaskId) -> bool) -> TaskId {
        let burden = |(&task, own): (&TaskId, &f64)| {
            let (shared, among) = self.machines[&task.machine];
            (task, own + shared / among)
        };
        let choices = self.tasks.iter().map(burden).filter(|&(task, _)| suits(task));
        let (task, _) = choices.min_by(|one, other| one.1.total_cmp(&other.1)).expect("its home suits it");
        self.tasks.entry(task).and_modify(|own| *own += load);
        self.machines.entry(task.machine).and_modify(|machine| machine.0 += load);
        task
    }
}

/// Split ranges that have moved leave their standbys behind on one task, which repeats all their writes. Each goes where
/// the rest of its new home's writes do.
pub fn relieve_standbys(load_sample: &LoadSample, least: f64, room: &mut Room) -> Option<Rebalance> {
    let sharding = &load_sample.sharding;
    let standby = |shard: u32| load_sample.standbys[shard as usize].first().copied();
    let loads = (0..).zip(load_sample.loads()).filter_map(|(shard, load)| Some((standby(shard)?, load)));
    let hot = hot(&by_task(loads), least);
    let wholes = (0..sharding.shards).filter(|&shard| !sharding.is_split_range(shard));
    let partners: BTreeMap<_, _> =
        wholes.filter_map(|shard| Some((load_sample.homes[shard as usize], standby(shard)?))).collect();
    let mut rebalance = Rebalance::of(sharding.cuts().clone());
    for shard in (0..sharding.shards).filter(|&shard| sharding.is_split_range(shard)) {
        if standby(shard).is_some_and(|task| hot.contains(&task))
            && let Some(&partner) =
                partners.get(&load_sample.homes[shard as usize]).filter(|task| !hot.contains(task))
            && take(room, partner, load_sample.bytes(sharding.range(shard)))
        {
            rebalance.standbys.insert(shard, partner);
        }
    }
    (!rebalance.standbys.is_empty()).then_some(rebalance)
}

/// Makes room for new cuts. The split ranges of each declared shard that has cooled go back to the holders of its first
/// rows, homes and then standbys, and are joined.
pub fn gather(load_sample: &LoadSample, least: f64, room: &mut Room) -> Option<Rebalance> {
    let (sharding, even, loads) = (&load_sample.sharding, load_sample.sharding.uncut(), load_sample.loads());
    let total: f64 = loads.iter().sum();
    // A step that hardly touches the variable says nothing of what has cooled.
    if 2 * sharding.cuts().len() < MOST_CUTS * even.shards as usize || total < least {
        return None;
    }
    let fair = total / f64::from(even.shards);
    let (mut rebalance, mut kept) = (Rebalance::of(Cuts::default()), sharding.cuts().to_vec());
    for rows in (0..even.shards).map(|shard| even.range(shard)) {
        let shards = sharding.shard_of(rows.start) as usize..sharding.shard_of(rows.end - 1) as usize + 1;
        let is_cool = loads[shards.clone()].iter().sum::<f64>() <= fair;
        if is_cool
            && load_sample.bytes(rows.clone()) <= MOST_JOINED_BYTES
            && recall(load_sample, shards, room, &mut rebalance)
        {
            kept.retain(|cut| !rows.contains(cut));
        }
    }
    if kept.len() < sharding.cuts().len() {
        // The moves go by the old numbers, and can wait.
        return Some(Rebalance::of(kept.into()));
    }
    (!rebalance.homes.is_empty() || !rebalance.standbys.is_empty())
        .then(|| Rebalance { cuts: kept.into(), ..rebalance })
}

/// Asks for shards to be brought to the first one's holders. True if they are all there already.
fn recall(
    load_sample: &LoadSample,
    shards: Range<usize>,
    room: &mut Room,
    rebalance: &mut Rebalance,
) -> bool {
    let holders = |shard: usize| (load_sample.homes[shard], &load_sample.standbys[shard]);
    let (home, standbys) = holders(shards.start);
    let strays: Vec<_> = shards.filter(|&shard| holders(shard) != (home, standbys)).collect();
    for &shard in &strays {
        let (moves, task) = match load_sample.homes[shard] == home {
            false => (&mut rebalance.homes, Some(home)),
            true => (&mut rebalance.standbys, standbys.first().copied()),
        };
        let bytes = load_sample.bytes(load_sample.sharding.range(shard as u32));
        moves.extend(task.filter(|&task| take(room, task, bytes)).map(|task| (shard as u32, task)));
    }
    strays.is_empty()
}

fn take(room: &mut Room, task: TaskId, bytes: u64) -> bool {
    room.get_mut(&task).filter(|free| **free >= bytes).map(|free| *free -= bytes).is_some()
}
