use std::ops::Range;

use stepwise_graph::{NodeId, Sharding};
use stepwise_program::{Homes, MachineId, Place, Standbys, TaskId};
use stepwise_protocol::VariableId;
use stepwise_trace::{Cause, Span, Timeline, Trace};

use super::load_sample::{LoadSample, by_task};
use super::rebalance::{Rebalance, Room, gather, relieve_standbys, spread};

const SHARDS: u32 = 8;
const SHARD_ROWS: usize = 10_000;
const LEAST: f64 = 100.0;

/// A table on four machines of two tasks, with each shard's standby on the next machine.
struct Table {
    sharding: Sharding,
    homes: Homes,
    standbys: Standbys,
    room: Room,
}

fn task(number: u32) -> TaskId {
    TaskId { machine: MachineId(number % SHARDS / 2), index: number as u16 % 2 }
}

/// A thousand rows from `hot`, and a hundred from all over.
fn crowded(hot: Range<usize>) -> Vec<usize> {
    let within = (0..1000).map(|at| hot.start + at * hot.len() / 1000);
    within.chain((0..100).map(|at| at * SHARDS as usize * SHARD_ROWS / 100)).collect()
}

impl Table {
    fn new() -> Self {
        Self {
            sharding: Sharding::even(SHARDS as usize * SHARD_ROWS, SHARDS),
            homes: (0..SHARDS).map(task).collect(),
            standbys: (0..SHARDS).map(|shard| vec![task(shard + 2)]).collect(),
            room: (0..SHARDS).map(|number| (task(number), 1 << 30)).collect(),
        }
    }

    /// Samples a step that touches these rows, and applies the rebalance, if there is one.
    fn treat(&mut self, rows: &[usize], find: impl Fn(&LoadSample, &mut Room) -> Option<Rebalance>) -> bool {
        let mut samples = vec![Vec::new(); self.homes.len()];
        rows.chunks(1).for_each(|row| samples[self.sharding.shard_of(row[0]) as usize].push((row, 1.0)));
        let load_sample = LoadSample {
            variables: vec![VariableId(0)],
            sharding: self.sharding.clone(),
            homes: &self.homes,
            standbys: &self.standbys,
            row_bytes: 1,
            seen: self.homes.iter().copied().collect(),
            samples,
        };
        let Some(Rebalance { cuts, homes, standbys }) = find(&load_sample, &mut self.room) else {
            return false;
        };
        assert!(self.sharding.allows(&cuts));
        let new = self.sharding.with_cuts(cuts);
        let old = (0..new.shards).map(|shard| self.sharding.shard_of(new.range(shard).start) as usize);
        (self.homes, self.standbys) = old.map(|old| (self.homes[old], self.standbys[old].clone())).unzip();
        homes.into_iter().for_each(|(shard, task)| self.homes[shard as usize] = task);
        standbys.into_iter().for_each(|(shard, task)| self.standbys[shard as usize] = vec![task]);
        self.sharding = new;
        true
    }

    fn spread(&mut self, rows: &[usize]) -> bool {
        self.treat(rows, |load_sample, room| spread(load_sample, LEAST, room))
    }

    /// The largest share of these rows that one task has, as a multiple of an even one.
    fn imbalance(&self, rows: &[usize], holder: impl Fn(usize) -> TaskId) -> f64 {
        let loads = by_task(rows.iter().map(|&row| (holder(self.sharding.shard_of(row) as usize), 1.0)));
        loads.into_values().fold(0.0, f64::max) * f64::from(SHARDS) / rows.len() as f64
    }
}

#[test]
fn any_hot_range_is_evened_out_at_once_and_then_left_alone() {
    for hot in [0..10_000, 34_000..34_040, 79_000..80_000, 15_000..25_000] {
        let (mut table, rows) = (Table::new(), crowded(hot.clone()));
        assert!(table.spread(&rows));
        assert!(table.imbalance(&rows, |shard| table.homes[shard]) < 2.0, "{hot:?}");
        assert!(!table.spread(&rows));
    }
}

#[test]
fn the_cold_ends_of_a_shard_stay_where_they_are() {
    let mut table = Table::new();
    table.spread(&crowded(34_000..34_400));
    let has_moved =
        |&shard: &u32| table.homes[shard as usize] != task(3) && table.sharding.is_split_range(shard);
    let moved = (0..table.sharding.shards).filter(has_moved).map(|shard| table.sharding.range(shard).len());
    assert!((300..=400).contains(&moved.sum::<usize>()));
}

#[test]
fn nothing_is_done_that_would_not_help() {
    assert!(!Table::new().spread(&crowded(0..80_000)), "it is even");
    assert!(!Table::new().spread(&crowded(34_000..34_001)), "one row cannot be divided");
    assert!(!Table::new().spread(&crowded(0..10_000)[..90]), "it is too little to matter");
    assert!(!Table { room: Room::new(), ..Table::new() }.spread(&crowded(0..10_000)), "there is no room");
}

#[test]
fn split_ranges_that_were_never_moved_are_moved_without_more_cuts() {
    let (mut table, rows) = (Table::new(), crowded(0..10_000));
    table.treat(&rows, |load_sample, room| {
        Some(Rebalance { homes: [].into(), ..spread(load_sample, LEAST, room)? })
    });
    let cuts = table.sharding.cuts().clone();
    assert!(table.spread(&rows) && *table.sharding.cuts() == cuts);
    assert!(table.imbalance(&rows, |shard| table.homes[shard]) < 2.0);
}

#[test]
fn standbys_follow_their_homes() {
    let (mut table, rows) = (Table::new(), crowded(0..10_000));
    table.spread(&rows);
    let relieve = |load_sample: &LoadSample, room: &mut Room| relieve_standbys(load_sample, LEAST, room);
    assert!(table.treat(&rows, relieve) && !table.treat(&rows, relieve));
    assert!(table.imbalance(&rows, |shard| table.standbys[shard][0]) < 2.0);
    assert!(table.homes.iter().zip(&table.standbys).all(|(home, others)| home.machine != others[0].machine));
}

#[test]
fn a_hot_spot_can_wander_for_ever() {
    let mut table = Table::new();
    for turn in 0..40 {
        let first = turn * 3 % SHARDS as usize * SHARD_ROWS + turn * 200;
        let rows = crowded(first..first + 150);
        assert!(table.spread(&rows), "turn {turn}");
        table.treat(&rows, |load_sample, room| relieve_standbys(load_sample, LEAST, room));
        assert!((0..4).any(|_| !table.treat(&rows, |load_sample, room| gather(load_sample, LEAST, room))));
        assert!(table.imbalance(&rows, |shard| table.homes[shard]) < 2.0, "turn {turn}");
    }
}

/// Whether one trace is enough, if the first task has `times` the load of each other, and handles these bytes in its steps.
fn is_plainly_hot(times: f64, step_bytes: &[u64], rows: [&[usize]; 2]) -> bool {
    let table = Table::new();
    let load_sample = LoadSample {
        variables: vec![VariableId(0)],
        sharding: table.sharding.clone(),
        homes: &table.homes,
        standbys: &table.standbys,
        row_bytes: 1,
        seen: table.homes.iter().copied().collect(),
        samples: (0..SHARDS)
            .map(|shard| rows.map(|rows| (rows, LEAST * if shard == 0 { times } else { 1.0 })).into())
            .collect(),
    };
    let span = |(step, &bytes)| Span {
        step,
        node: NodeId(0),
        label: 0,
        start: 0,
        end: 0,
        bytes,
        cause: Cause::Launch,
        seat: stepwise_program::Seat::OWN,
        sent: None,
    };
    let spans: Vec<_> = (0..).zip(step_bytes).map(span).collect();
    let steps = spans.iter().map(|span| (span.step, Vec::new())).collect();
    let timeline = Timeline { spans, ..Timeline::new(Place::Task(task(0))) };
    load_sample.is_plainly_hot(
        LEAST,
        &Trace { timelines: vec![(String::new(), timeline)], steps, ..Trace::default() },
    )
}

#[test]
fn one_trace_is_enough_only_for_great_heat_in_every_step() {
    const SAME: [&[usize]; 2] = [&[0, 8], &[1, 9]];
    assert!(!is_plainly_hot(20.0, &[900, 1000, 800], [&[0, 4], &[5, 9]]), "it sweeps through the table");
    assert!(is_plainly_hot(20.0, &[900, 1000, 800], SAME));
    assert!(!is_plainly_hot(5.0, &[900, 1000, 800], SAME), "it is only warm");
    assert!(!is_plainly_hot(20.0, &[20, 3000, 20], SAME), "one batch was odd");
    assert!(!is_plainly_hot(20.0, &[1000], SAME), "one step shows nothing of the others");
}
