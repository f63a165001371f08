use std::collections::BTreeMap;

use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::VariableId;
use stepwise_protocol::coverage::take_work;

use super::{Danger, Group, Host, Layout, Site, Unit, level};

const GIB: u64 = 1 << 30;

fn task(machine: usize) -> TaskId {
    TaskId { machine: MachineId(machine as u32), index: 0 }
}

/// Every combination of a zone and of the four things that may be wrong with a task.
fn site(task: TaskId) -> Site<'static> {
    let has = |bit: u32| task.machine.0 >> bit & 1 == 1;
    let zone = if has(0) { "east" } else { "west" };
    Site {
        zone,
        is_draining: has(1),
        is_exposed: has(2),
        is_crawling: has(3),
        is_evacuated: has(4),
        has_notice: false,
    }
}

fn layout(copies: usize, holders: &[TaskId]) -> Layout<'_, fn(TaskId) -> Site<'static>> {
    Layout { copies, has_zones: true, holders, site }
}

#[test]
fn a_copy_that_was_worth_making_is_kept() {
    for (home, standby, new) in (0..1 << 15).map(|bits| (bits & 31, 32 + (bits >> 5 & 31), 64 + (bits >> 10)))
    {
        let (pair, new) = ([task(home), task(standby)], task(new));
        for (copies, holders) in [(1, &pair[..1]), (2, &pair[..1]), (2, &pair[..])] {
            let before = layout(copies, holders);
            if before.stayers().iter().any(|staying| before.gain(staying, new).is_some()) {
                assert!(before.danger().is_some());
                let kept = layout(copies, &[holders, &[new]].concat()).kept(None, None);
                assert!(kept.contains(&new) && kept.len() == copies, "{holders:?} and {new:?} left {kept:?}");
            }
        }
    }
}

#[test]
fn the_most_endangered_shard_comes_first() {
    let (east, west, draining_east, compute_west, compute_east) = (1, 0, 3, 4, 5);
    let danger = |holders: &[usize]| layout(2, &Vec::from_iter(holders.iter().map(|&at| task(at)))).danger();
    let cases: [&[usize]; 4] =
        [&[east], &[compute_west, compute_east], &[draining_east, west], &[east, compute_west]];
    let expected = [Danger::Short, Danger::Adrift, Danger::Misplaced, Danger::Slight];
    assert_eq!(cases.map(danger), expected.map(Some));
    assert!(expected.is_sorted() && danger(&[east, west]).is_none());
}

/// Tasks of 64 GiB, five to a machine, on machines that are in three zones.
struct Cluster {
    tasks: Vec<TaskId>,
    groups: Vec<Group>,
}

fn are_apart(one: TaskId, other: TaskId) -> bool {
    one.machine.0 % 3 != other.machine.0 % 3
}

impl Cluster {
    /// Each table is its shards and their size, and lies on the first `old` tasks.
    fn new(tasks: usize, old: usize, tables: &[(usize, u64)]) -> Self {
        let tasks: Vec<_> = (0..tasks).map(|at| TaskId { index: at as u16 % 5, ..task(at / 5) }).collect();
        let group = |(id, &(shards, bytes)): (usize, &(usize, u64))| {
            let unit = |index: usize| {
                let (home, standby) = (tasks[(id + index) % old], Some(tasks[(id + index + 5) % old]));
                Unit { index: index as u32, bytes, home, standby, is_movable: true }
            };
            Group { variables: vec![VariableId(id as u32)], units: (0..shards).map(unit).collect() }
        };
        Self { groups: tables.iter().enumerate().map(group).collect(), tasks }
    }

    fn used(&self) -> BTreeMap<TaskId, u64> {
        let mut used: BTreeMap<_, _> = self.tasks.iter().map(|&task| (task, 0)).collect();
        for unit in self.groups.iter().flat_map(|group| &group.units) {
            unit.standby
                .iter()
                .chain([&unit.home])
                .for_each(|task| *used.entry(*task).or_default() += unit.bytes);
        }
        used
    }

    /// Makes a round of moves as the leader would, and says how many there were.
    fn level(&mut self) -> usize {
        let host =
            |(task, used)| (task, Host { memory: 64 * GIB, used, is_new: true, room: 64 * GIB - used });
        let transfers =
            level(self.used().into_iter().map(host).collect(), &are_apart, &self.groups, &self.groups);
        for transfer in &transfers {
            let unit = &mut self.groups[transfer.variables[0].index()].units[transfer.index as usize];
            if !transfer.is_home {
                unit.standby = Some(transfer.to);
            } else if unit.standby.is_some_and(|standby| !are_apart(standby, transfer.to)) {
                unit.standby = Some(std::mem::replace(&mut unit.home, transfer.to));
            } else {
                unit.home = transfer.to;
            }
            assert!(are_apart(unit.home, unit.standby.unwrap()));
        }
        transfers.len()
    }
}

#[test]
fn levelling_comes_to_an_end_with_no_task_far_ahead() {
    for case in 0..300u64 {
        let draw =
            |salt: u64, bound: u64| ((case * 7 + salt).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40) % bound;
        let table = |at| (1 + draw(2 * at + 1, 40) as usize, (1 + draw(2 * at + 2, 64)) * GIB / 32);
        let tables: Vec<_> = (0..1 + draw(0, 6)).map(table).collect();
        let mut cluster = Cluster::new(15 + draw(20, 30) as usize, 15, &tables);
        let most = |cluster: &Cluster| cluster.used().into_values().max().unwrap();
        let before = most(&cluster);
        assert!((0..8).any(|_| cluster.level() == 0), "case {case} never ends");
        assert!(most(&cluster) <= before + 2 * GIB, "case {case}");
    }
}

#[test]
fn doubling_a_large_cluster_levels_it_in_a_few_rounds_of_little_work() {
    let mut cluster = Cluster::new(4800, 2400, &[(4800, GIB), (9600, GIB), (16, GIB), (1, GIB)]);
    let mut rounds = 0;
    while (take_work(), cluster.level()).1 > 0 {
        rounds += 1;
        assert!(take_work() < 20 * (4800 + 14400) && rounds < 6);
    }
    let used = cluster.used();
    let (least, most) = (used.values().min().unwrap() / GIB, used.values().max().unwrap() / GIB);
    // The two small tables stay where they are.
    assert!(least == 6 && most <= 9, "tasks hold from {least} to {most} GiB");
}
