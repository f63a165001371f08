//! Evens out a workspace's shards over the parameter tasks, as when machines have joined or come back.
//!
//! A variable's homes are spread just as a new variable's are. Standbys and bytes move only to a task that is new to the
//! workspace, or off one that is nearly full. So what the planner has placed stays where it is while the cluster does not change.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stepwise_planner::crowded_share;
use stepwise_program::TaskId;
use stepwise_protocol::VariableId;
use stepwise_protocol::coverage::count_work;

/// Nothing smaller is moved for the sake of memory.
const LEAST_LEVELLED_BYTES: u64 = 8 << 20;
/// How many of the emptiest tasks are tried for a copy. Its zone or its other copy may rule some out.
const MOST_TRIED: usize = 64;

/// A parameter task that is fit to hold shards.
#[derive(Clone, Copy, Debug)]
pub struct Host {
    pub memory: u64,
    /// What the shards of all workspaces take.
    pub used: u64,
    /// What this workspace may still take.
    pub room: u64,
    /// Whether it had none of the workspace's shards until the last round.
    pub is_new: bool,
}

/// Variables that are divided alike and have the same holders, and so move together.
#[derive(Clone, Debug)]
pub struct Group {
    pub variables: Vec<VariableId>,
    pub units: Vec<Unit>,
}

/// One shard of each of a group's variables.
#[derive(Clone, Copy, Debug)]
pub struct Unit {
    pub index: u32,
    pub bytes: u64,
    pub home: TaskId,
    pub standby: Option<TaskId>,
    pub is_movable: bool,
}

/// A copy that should be elsewhere.
#[derive(Clone, Debug, PartialEq)]
pub struct Transfer {
    pub variables: Vec<VariableId>,
    pub index: u32,
    pub to: TaskId,
    pub is_home: bool,
}

/// Whether two tasks may hold the two copies of a shard.
type AreApart<'a> = &'a dyn Fn(TaskId, TaskId) -> bool;

/// The next round of moves. `kin` are the same variables as `groups`, in the smallest sets that belong together. Those are parted only
/// to relieve a crowded task.
pub fn level(
    hosts: BTreeMap<TaskId, Host>,
    are_apart: AreApart,
    groups: &[Group],
    kin: &[Group],
) -> Vec<Transfer> {
    let rounds: [&dyn Fn(&mut Leveller); 4] = [
        &|leveller| groups.iter().for_each(|group| leveller.spread_homes(group)),
        &|leveller| leveller.spread_standbys(groups),
        &|leveller| leveller.even_out_bytes(groups, false),
        &|leveller| leveller.even_out_bytes(kin, true),
    ];
    let transfers = |round: &dyn Fn(&mut Leveller)| {
        let mut leveller = Leveller::new(hosts.clone(), are_apart);
        round(&mut leveller);
        leveller.transfers
    };
    rounds.into_iter().map(transfers).find(|transfers| !transfers.is_empty()).unwrap_or_default()
}

/// A share of a task's memory, which sorts as the number does.
type Fullness = u64;

impl Host {
    fn share(&self, bytes: u64) -> f64 {
        bytes as f64 / self.memory.max(1) as f64
    }

    fn fullness(&self) -> Fullness {
        self.fullness_with(0)
    }

    fn fullness_with(&self, bytes: u64) -> Fullness {
        self.share(self.used.saturating_add(bytes)).to_bits()
    }
}

struct Leveller<'a> {
    hosts: BTreeMap<TaskId, Host>,
    emptiest: BTreeSet<(Fullness, TaskId)>,
    are_apart: AreApart<'a>,
    transfers: Vec<Transfer>,
}

impl<'a> Leveller<'a> {
    fn new(hosts: BTreeMap<TaskId, Host>, are_apart: AreApart<'a>) -> Self {
        count_work(hosts.len());
        let emptiest = hosts.iter().map(|(&task, host)| (host.fullness(), task)).collect();
        Self { hosts, emptiest, are_apart, transfers: Vec::new() }
    }

    /// Whether a unit's copy on this task may move. None does while its home is unfit.
    fn can_move(&self, unit: &Unit, from: TaskId) -> bool {
        unit.is_movable && self.hosts.contains_key(&from) && self.hosts.contains_key(&unit.home)
    }

    /// Leaves no task with two more of a group's homes than another that has room.
    fn spread_homes(&mut self, group: &Group) {
        count_work(group.units.len());
        let mut homes = BTreeMap::<_, Vec<_>>::new();
        let placed = group.units.iter().filter(|unit| self.hosts.contains_key(&unit.home));
        placed.for_each(|unit| homes.entry(unit.home).or_default().push(unit));
        let mut counts: BTreeMap<_, _> = homes.iter().map(|(&task, units)| (task, units.len())).collect();
        let mut sources: BTreeSet<_> = counts.iter().map(|(&task, &count)| (count, task)).collect();
        // Hand-overs come first, since they copy nothing.
        for (&from, units) in &mut homes {
            units.retain(|unit| {
                let count = |task| counts.get(&task).copied().unwrap_or(0);
                let is_due = |&to: &TaskId| self.can_move(unit, to) && count(from) >= count(to) + 2;
                let Some(to) = unit.standby.filter(is_due) else { return unit.is_movable };
                shift_count(&mut counts, &mut sources, from, to);
                self.note(group, unit, to, true);
                false
            });
        }
        if sources.last().is_none_or(|&(most, _)| most < 2) {
            return;
        }
        // Of the tasks that have none, no more are needed than there are shards.
        let idle =
            self.emptiest.iter().filter(|(_, task)| !counts.contains_key(task)).take(group.units.len());
        let rank = |task: TaskId, count| (count, self.hosts[&task].fullness(), task);
        let busy = counts.iter().map(|(&task, &count)| rank(task, count));
        let mut targets: BTreeSet<_> = idle.map(|&(_, task)| rank(task, 0)).chain(busy).collect();
        while let (Some(&(most, from)), Some(&(least, _, to))) = (sources.last(), targets.first())
            && most >= least + 2
        {
            let Some(&unit) = homes.get(&from).and_then(|units| units.last()) else {
                sources.pop_last();
                continue;
            };
            targets.pop_first();
            let (source, target) = (self.hosts[&from], self.hosts[&to]);
            let fits = unit.bytes <= target.room
                && target.fullness_with(unit.bytes) <= source.fullness().max(crowded_share(0.0).to_bits());
            if fits && counts.get(&to).is_none_or(|&count| count == least) {
                homes.entry(from).and_modify(|units| _ = units.pop());
                shift_count(&mut counts, &mut sources, from, to);
                self.transfer(group, unit, to, true);
                targets.insert((least + 1, self.hosts[&to].fullness(), to));
            }
        }
    }

    /// Gives the new tasks that have none of the workspace's standbys their share.
    fn spread_standbys(&mut self, groups: &[Group]) {
        let mut standbys = BTreeMap::<_, Vec<_>>::new();
        for (group, unit) in units(groups).filter(|(group, _)| group.units.len() > 1) {
            if let Some(task) = unit.standby.filter(|&task| self.can_move(unit, task)) {
                standbys.entry(task).or_default().push((group, unit));
            }
        }
        let taken: BTreeSet<_> = units(groups).filter_map(|(_, unit)| unit.standby).collect();
        let new = self.hosts.iter().filter(|(task, host)| host.is_new && !taken.contains(task));
        let mut targets: BTreeSet<_> = new.map(|(&task, _)| (0, task)).collect();
        let mut sources: BTreeSet<_> = standbys.iter().map(|(&task, units)| (units.len(), task)).collect();
        while let Some((most, from)) = sources.pop_last() {
            let Some((group, unit)) = standbys.get_mut(&from).and_then(Vec::pop) else { continue };
            let behind = targets.iter().take_while(|&&(count, _)| count + 2 <= most).take(MOST_TRIED);
            let target = behind.copied().find(|&(_, to)| {
                self.suits(unit, to, false)
                    && self.hosts[&to].fullness_with(unit.bytes) <= self.hosts[&from].fullness()
            });
            if let Some((count, to)) = target {
                targets.remove(&(count, to));
                targets.insert((count + 1, to));
                self.transfer(group, unit, to, false);
            }
            sources.insert((most - usize::from(target.is_some()), from));
        }
    }

    /// Moves large copies from the fullest tasks to new ones that are less than half as full as the mean, or to any if the source is
    /// crowded. That is done only if it comes to a quarter of what the workspace has on a task.
    fn even_out_bytes(&mut self, groups: &[Group], is_for_crowded_only: bool) {
        let (mut copies, mut own_bytes) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, u64>::new());
        let mut homes = BTreeMap::<_, usize>::new();
        for (group, unit) in units(groups) {
            *homes.entry((group.variables[0], unit.home)).or_default() += 1;
            for task in unit.standby.into_iter().chain([unit.home]) {
                *own_bytes.entry(task).or_default() += unit.bytes;
                if unit.bytes >= LEAST_LEVELLED_BYTES && self.can_move(unit, task) {
                    copies.entry(task).or_default().push((group, unit));
                }
            }
        }
        copies.values_mut().for_each(|units| units.sort_by_key(|(_, unit)| unit.bytes));
        let mean = self.hosts.values().map(|it| it.share(it.used)).sum::<f64>() / self.hosts.len() as f64;
        let is_behind = |host: &Host| host.is_new && host.share(host.used) < mean / 2.0;
        let behind: BTreeSet<_> = self.hosts.iter().filter(|it| is_behind(it.1)).map(|it| *it.0).collect();
        let mut sources: BTreeSet<_> =
            copies.keys().map(|&task| (Reverse(self.hosts[&task].fullness()), task)).collect();
        let (mut moved, mut moved_bytes) = (BTreeSet::new(), 0);
        while let Some((Reverse(fullness), from)) = sources.pop_first() {
            let Some((group, unit)) = copies.get_mut(&from).and_then(Vec::pop) else { continue };
            let (is_home, is_crowded) = (from == unit.home, fullness > crowded_share(mean).to_bits());
            let homes_on = |task| homes.get(&(group.variables[0], task)).copied().unwrap_or(0);
            let target = self.emptiest.iter().take(MOST_TRIED).map(|&(_, to)| to).find(|&to| {
                (is_crowded || !is_for_crowded_only && behind.contains(&to))
                    && self.hosts[&to].fullness_with(unit.bytes + LEAST_LEVELLED_BYTES) <= fullness
                    && self.suits(unit, to, is_home)
                    // Or the homes would be spread again.
                    && (!is_home || homes_on(to) < homes_on(from))
            });
            if let Some(to) = target.filter(|_| moved.insert((group.variables[0], unit.index))) {
                if is_home {
                    homes.entry((group.variables[0], from)).and_modify(|count| *count -= 1);
                    *homes.entry((group.variables[0], to)).or_default() += 1;
                }
                self.transfer(group, unit, to, is_home);
                moved_bytes += unit.bytes;
            }
            sources.insert((Reverse(self.hosts[&from].fullness()), from));
        }
        if 4 * moved_bytes * (own_bytes.len() as u64) < own_bytes.values().sum() {
            self.transfers.clear();
        }
    }

    /// Whether a task has room for a unit's home or its standby, apart from the other of the two.
    fn suits(&self, unit: &Unit, to: TaskId, is_home: bool) -> bool {
        count_work(1);
        let other = if is_home { unit.standby } else { Some(unit.home) };
        unit.bytes <= self.hosts[&to].room && other.is_none_or(|other| (self.are_apart)(other, to))
    }

    /// The room that a copy leaves is free only in the next round.
    fn transfer(&mut self, group: &Group, unit: &Unit, to: TaskId, is_home: bool) {
        let from = unit.standby.filter(|_| !is_home).unwrap_or(unit.home);
        if unit.standby != Some(to) {
            self.change(from, |host| host.used = host.used.saturating_sub(unit.bytes));
            self.change(to, |host| (host.used, host.room) = (host.used + unit.bytes, host.room - unit.bytes));
        }
        self.note(group, unit, to, is_home);
    }

    fn change(&mut self, task: TaskId, change: impl FnOnce(&mut Host)) {
        let host = self.hosts.get_mut(&task).expect("copies move only among the hosts");
        self.emptiest.remove(&(host.fullness(), task));
        change(host);
        self.emptiest.insert((host.fullness(), task));
    }

    fn note(&mut self, group: &Group, unit: &Unit, to: TaskId, is_home: bool) {
        self.transfers.push(Transfer { variables: group.variables.clone(), index: unit.index, to, is_home });
    }
}

fn units(groups: &[Group]) -> impl Iterator<Item = (&Group, &Unit)> {
    let groups = groups.iter().inspect(|group| count_work(group.units.len()));
    groups.flat_map(|group| group.units.iter().map(move |unit| (group, unit)))
}

/// Counts one home less on a task and one more on another, and keeps `ranked` in step.
fn shift_count(
    counts: &mut BTreeMap<TaskId, usize>,
    ranked: &mut BTreeSet<(usize, TaskId)>,
    from: TaskId,
    to: TaskId,
) {
    for (task, change) in [(from, -1), (to, 1)] {
        let count = counts.entry(task).or_default();
        ranked.remove(&(*count, task));
        *count = count.strict_add_signed(change);
        ranked.insert((*count, task));
    }
}
