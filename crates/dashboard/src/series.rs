//! One workspace's past, for the charts.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;
use stepwise_protocol::Term;
use stepwise_protocol::watch::{Histogram, Vitals};

/// How many vitals reports the latency "of late" is taken over.
const LATE_VITALS_REPORTS: usize = 5;
/// The most fetched scalars that one point of a workspace's charts holds.
const MOST_SCALARS: usize = 16;

/// A workspace's vitals reports, joined across changes of leader.
pub struct MetricHistory {
    /// Every vitals report, for a quarter of an hour.
    pub recent: Series,
    /// Every minute, for a day.
    pub day: Series,
    last: Option<(Term, Vitals)>,
    late: VecDeque<Histogram>,
    saved_at: Option<Instant>,
    /// The last vitals report at which it had committed something, or had nothing to commit.
    moved_at: Instant,
}

/// The newest points of a chart.
pub struct Series {
    period: Duration,
    capacity: usize,
    points: VecDeque<Point>,
    /// When the next point began, and what it has so far.
    since: Instant,
    open: Stretch,
}

#[derive(Default)]
struct Stretch {
    latency: Histogram,
    lost: u64,
    failed: u64,
    saved: bool,
    /// For each fetched scalar, the sum of its means in some vitals reports, and how many those were.
    scalars: BTreeMap<String, (f64, u32)>,
}

/// A stretch of time, and what happened in it.
#[derive(Serialize)]
pub struct Point {
    /// Its end, in seconds since 1970.
    time: u64,
    steps_per_minute: f32,
    p50: Option<f32>,
    p99: Option<f32>,
    lost: u64,
    failed: u64,
    saved: bool,
    scalars: BTreeMap<String, f32>,
}

impl MetricHistory {
    pub fn new(now: Instant) -> Self {
        Self {
            recent: Series::new(now, Duration::from_secs(1), 450),
            day: Series::new(now, Duration::from_secs(60), 1440),
            last: None,
            late: VecDeque::new(),
            saved_at: None,
            moved_at: now,
        }
    }

    pub fn absorb(&mut self, now: Instant, term: Term, vitals: &Vitals) {
        let saved_at = vitals.saved_seconds_ago.and_then(|ago| now.checked_sub(Duration::from_secs_f64(ago)));
        self.saved_at = saved_at.or(self.saved_at);
        let Some((last_term, last)) = self.last.replace((term, vitals.clone())) else { return };
        let mut latency = Histogram::default();
        // A new leader counts from nothing.
        latency.add_growth(
            &if term == last_term { last.latency } else { Histogram::default() },
            &vitals.latency,
        );
        if latency.count() > 0 || vitals.status.pending == 0 {
            self.moved_at = now;
        }
        let lost = vitals.status.lost_steps.saturating_sub(last.status.lost_steps);
        let failed_before = if term == last_term { last.outcomes.failed_steps } else { 0 };
        let stretch = Stretch {
            latency,
            lost,
            failed: vitals.outcomes.failed_steps.saturating_sub(failed_before),
            saved: vitals.checkpoints.last() != last.checkpoints.last(),
            scalars: vitals.outcomes.scalars.iter().map(|(name, mean)| (name.clone(), (*mean, 1))).collect(),
        };
        self.recent.add(now, &stretch);
        self.day.add(now, &stretch);
        self.late.truncate(LATE_VITALS_REPORTS - 1);
        self.late.push_front(stretch.latency);
    }

    pub fn latency_of_late(&self) -> Histogram {
        let mut sum = Histogram::default();
        self.late.iter().for_each(|latency| sum.add_growth(&Histogram::default(), latency));
        sum
    }

    pub fn saved_seconds_ago(&self) -> Option<f64> {
        self.saved_at.map(|at| at.elapsed().as_secs_f64())
    }

    /// How long steps have waited with none committing.
    pub fn stalled_seconds(&self) -> f64 {
        self.recent.since.saturating_duration_since(self.moved_at).as_secs_f64()
    }
}

impl Series {
    fn new(since: Instant, period: Duration, capacity: usize) -> Self {
        Self { period, capacity, points: VecDeque::new(), since, open: Stretch::default() }
    }

    pub fn points(&self) -> &VecDeque<Point> {
        &self.points
    }

    fn add(&mut self, now: Instant, more: &Stretch) {
        self.open.latency.add_growth(&Histogram::default(), &more.latency);
        self.open.lost += more.lost;
        self.open.failed += more.failed;
        for (name, (sum, count)) in &more.scalars {
            let total = self.open.scalars.entry(name.clone()).or_default();
            *total = (total.0 + sum, total.1 + count);
        }
        self.open.saved |= more.saved;
        if now - self.since < self.period {
            return;
        }
        let Stretch { latency, lost, failed, saved, scalars } = std::mem::take(&mut self.open);
        let minutes = (now - std::mem::replace(&mut self.since, now)).as_secs_f32() / 60.0;
        let [p50, p99] = [0.5, 0.99].map(|share| latency.quantile(share).map(|seconds| seconds as f32));
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        // A chart's times must ascend, even if the clock was set back.
        while self.points.pop_back_if(|point| point.time >= time).is_some() {}
        if self.points.len() == self.capacity {
            self.points.pop_front();
        }
        let steps_per_minute = (latency.count() as f32 / minutes).round();
        let means = scalars.into_iter().map(|(name, (sum, count))| (name, (sum / f64::from(count)) as f32));
        let scalars = means.take(MOST_SCALARS).collect();
        self.points.push_back(Point { time, steps_per_minute, p50, p99, lost, failed, saved, scalars });
    }
}
