//! How much work each shard of a table did in some traced steps. A *load* is bytes of rows read and written in a step.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stepwise_graph::Sharding;
use stepwise_ledger::workspace::Metadata;
use stepwise_program::{Homes, Place, Standbys, TaskId};
use stepwise_protocol::VariableId;
use stepwise_trace::{Touch, Trace};

/// A task is hot if its load is this many times the mean of the others'. One that has taken over from another has two.
const HOT: f64 = 3.0;
/// A task whose load is this many times the mean of the others', and much the same in each traced step, needs no second trace.
const PLAINLY_HOT: f64 = 10.0;

/// Of variables that are divided alike among the same homes, such as a table and its optimizer's state.
#[derive(Debug)]
pub struct LoadSample<'a> {
    pub variables: Vec<VariableId>,
    pub sharding: Sharding,
    pub homes: &'a Homes,
    /// Those of the first variable that has any.
    pub standbys: &'a Standbys,
    /// A row of each.
    pub row_bytes: u64,
    /// The tasks that the trace covers. That of a large plan leaves most out.
    pub seen: BTreeSet<TaskId>,
    /// For each shard, samples of the rows that its home touched, each with the load that one row of it stands for.
    pub samples: Vec<Vec<(&'a [usize], f64)>>,
}

impl<'a> LoadSample<'a> {
    /// One for each such group that was touched.
    pub fn all(metadata: &'a Metadata, trace: &'a Trace) -> Vec<Self> {
        let mut touches = BTreeMap::<VariableId, Vec<(TaskId, &Touch)>>::new();
        let mut seen = BTreeSet::new();
        for (_, timeline) in &trace.timelines {
            let Place::Task(task) = timeline.place else { continue };
            seen.insert(task);
            timeline
                .touches
                .iter()
                .for_each(|it| touches.entry(VariableId(it.variable)).or_default().push((task, it)));
        }
        let mut load_samples = BTreeMap::new();
        for (&id, entry) in metadata.catalog.iter().filter(|(_, entry)| entry.homes.len() > 1) {
            let load_sample = load_samples.entry((entry.sharding(), &entry.homes)).or_insert_with(|| Self {
                variables: Vec::new(),
                sharding: entry.sharding(),
                homes: &entry.homes,
                standbys: &entry.standbys,
                row_bytes: 0,
                seen: entry.homes.iter().copied().filter(|home| seen.contains(home)).collect(),
                samples: vec![Vec::new(); entry.homes.len()],
            });
            let row_bytes = entry.declaration.row_bytes();
            load_sample.variables.push(id);
            load_sample.row_bytes += row_bytes;
            if load_sample.standbys.iter().all(Vec::is_empty) {
                load_sample.standbys = &entry.standbys;
            }
            for &(task, touch) in touches.get(&id).into_iter().flatten() {
                load_sample.add(task, touch, row_bytes as f64 / trace.steps.len() as f64);
            }
        }
        load_samples
            .into_values()
            .filter(|load_sample| load_sample.samples.iter().any(|it| !it.is_empty()))
            .collect()
    }

    /// What a standby repeats is not counted, nor what was touched before the shards last changed.
    fn add(&mut self, task: TaskId, Touch { rows, sample, .. }: &'a Touch, load_of_row: f64) {
        let Some(&first) = sample.first().filter(|&&row| row < self.sharding.rows) else { return };
        let shard = self.sharding.shard_of(first);
        let range = self.sharding.range(shard);
        if self.homes[shard as usize] == task && sample.iter().all(|row| range.contains(row)) {
            self.samples[shard as usize].push((sample, load_of_row * *rows as f64 / sample.len() as f64));
        }
    }

    /// Each shard's. One that the trace left out is taken to be like the median of the rest.
    pub fn loads(&self) -> Vec<f64> {
        let load = |samples: &Vec<(&[usize], f64)>| {
            samples.iter().map(|(rows, each)| rows.len() as f64 * each).sum()
        };
        let known = |(home, samples)| self.seen.contains(home).then(|| load(samples));
        let loads: Vec<Option<f64>> = self.homes.iter().zip(&self.samples).map(known).collect();
        let mut sorted: Vec<f64> = loads.iter().flatten().copied().collect();
        sorted.sort_by(f64::total_cmp);
        let median = sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or(0.0);
        loads.into_iter().map(|load| load.unwrap_or(median)).collect()
    }

    pub fn bytes(&self, rows: Range<usize>) -> u64 {
        self.row_bytes * rows.len() as u64
    }

    pub fn hot_homes(&self, least: f64) -> BTreeSet<TaskId> {
        hot(&by_task(self.homes.iter().copied().zip(self.loads())), least)
    }

    /// Whether some task is so hot, all through the `trace`, that neither chance nor an odd batch can be the cause.
    pub fn is_plainly_hot(&self, least: f64, trace: &Trace) -> bool {
        let loads = by_task(self.homes.iter().copied().zip(self.loads()));
        let mut hot = hotter_than(PLAINLY_HOT, &loads, least).into_iter();
        hot.any(|task| works_evenly(task, trace) && self.stays_in_place(task))
    }

    /// Whether all the samples of each of a task's shards overlap. Those of steps that sweep through a table do not.
    fn stays_in_place(&self, task: TaskId) -> bool {
        self.homes.iter().zip(&self.samples).filter(|(home, _)| **home == task).all(|(_, samples)| {
            let latest_start = samples.iter().filter_map(|(rows, _)| rows.iter().min()).max();
            latest_start <= samples.iter().filter_map(|(rows, _)| rows.iter().max()).min()
        })
    }

    /// The rows sampled from one shard, ascending, and the load that each stands for.
    pub fn marks(&self, shard: u32) -> Vec<(usize, f64)> {
        let samples = self.samples[shard as usize].iter();
        let mut marks: Vec<_> =
            samples.flat_map(|&(rows, each)| rows.iter().map(move |&row| (row, each))).collect();
        marks.sort_by_key(|mark| mark.0);
        marks
    }
}

pub fn by_task(loads: impl Iterator<Item = (TaskId, f64)>) -> BTreeMap<TaskId, f64> {
    let mut sums = BTreeMap::new();
    loads.for_each(|(task, load)| *sums.entry(task).or_default() += load);
    sums
}

pub fn hot(loads: &BTreeMap<TaskId, f64>, least: f64) -> BTreeSet<TaskId> {
    hotter_than(HOT, loads, least)
}

/// Whether there are several steps, and in each the task's instructions took at least half as many bytes as in any other.
fn works_evenly(task: TaskId, trace: &Trace) -> bool {
    let mut bytes: BTreeMap<_, u64> = trace.steps.keys().map(|&step| (step, 0)).collect();
    let own = trace.timelines.iter().filter(|(_, timeline)| timeline.place == Place::Task(task));
    for span in own.flat_map(|(_, timeline)| &timeline.spans) {
        bytes.entry(span.step).and_modify(|sum| *sum = sum.saturating_add(span.bytes));
    }
    let most = bytes.values().copied().max().unwrap_or(0);
    bytes.len() > 1 && bytes.values().all(|&sum| sum > most / 2)
}

fn hotter_than(factor: f64, loads: &BTreeMap<TaskId, f64>, least: f64) -> BTreeSet<TaskId> {
    let (total, others) = (loads.values().sum::<f64>(), loads.len() as f64 - 1.0);
    let is_hot = |load: f64| load >= least && load * others > factor * (total - load);
    loads.iter().filter(|&(_, &load)| is_hot(load)).map(|(&task, _)| task).collect()
}
