//! The scalars that a workspace's steps fetch, and the steps that fail or are skipped, for those who watch.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_graph::{GraphError, Step};
use stepwise_protocol::watch::Outcomes;
use stepwise_tensor::{DType, Tensor, kernels};

/// How a training loop's key ends when the step stands for a batch that it skipped.
const SKIPPED_SUFFIX: &str = "/skipped";
/// The scalars that steps fetch are summed for the dashboard over intervals of this length.
const INTERVAL: Duration = Duration::from_secs(1);
/// Together they span more than the time between two of the dashboard's questions, so it misses no step.
const INTERVALS: usize = 4;
/// The most fetched scalars that the dashboard is told of for one workspace.
const MOST_SCALARS: usize = 16;
/// A fetched scalar with a longer name than this is not plotted.
const MOST_NAME_BYTES: usize = 128;
/// How much of the last failed step's error is kept for the dashboard.
const MOST_FAILURE_CHARS: usize = 500;

/// The sum of one scalar over some steps, and how many they were.
type Sum = (f64, u32);

/// Counts outcomes in bounded memory, whatever clients name their fetches.
#[derive(Debug, Default)]
pub struct OutcomeMeter {
    /// The start and the sums of each recent interval, oldest first.
    intervals: VecDeque<(Duration, BTreeMap<String, Sum>)>,
    failed_steps: u64,
    last_failure: Option<String>,
    skipped_batches: u64,
}

impl OutcomeMeter {
    pub fn note_commit<'a>(
        &mut self,
        now: Duration,
        key: &str,
        step: &Step,
        fetch: impl Fn(usize) -> Option<&'a Tensor>,
    ) {
        self.skipped_batches += u64::from(key.ends_with(SKIPPED_SUFFIX));
        if step.plotted.is_empty() {
            return;
        }
        if self.intervals.back().is_none_or(|(start, _)| now - *start >= INTERVAL) {
            self.intervals.push_back((now, BTreeMap::new()));
        }
        if self.intervals.len() > INTERVALS {
            self.intervals.pop_front();
        }
        let (_, sums) = self.intervals.back_mut().expect("one was just added if there was none");
        for (position, name) in step.plotted.iter().take(MOST_SCALARS) {
            let Some(value) = fetch(*position as usize).and_then(finite_scalar) else { continue };
            if let Some((sum, count)) = sums.get_mut(name) {
                (*sum, *count) = (*sum + value, *count + 1);
            } else if sums.len() < MOST_SCALARS && name.len() <= MOST_NAME_BYTES {
                sums.insert(name.clone(), (value, 1));
            }
        }
    }

    pub fn note_failure(&mut self, error: &GraphError) {
        self.failed_steps += 1;
        self.last_failure = Some(error.to_string().chars().take(MOST_FAILURE_CHARS).collect());
    }

    pub fn outcomes(&self, now: Duration) -> Outcomes {
        let recent = self.intervals.iter().filter(|(start, _)| now - *start < INTERVAL * INTERVALS as u32);
        let mut totals = BTreeMap::<&String, Sum>::new();
        for (name, (sum, count)) in recent.flat_map(|(_, sums)| sums) {
            let total = totals.entry(name).or_default();
            *total = (total.0 + sum, total.1 + count);
        }
        let means = totals.into_iter().map(|(name, (sum, count))| (name.clone(), sum / f64::from(count)));
        Outcomes {
            scalars: means.filter(|(_, mean)| mean.is_finite()).take(MOST_SCALARS).collect(),
            failed_steps: self.failed_steps,
            last_failure: self.last_failure.clone(),
            skipped_batches: self.skipped_batches,
        }
    }
}

fn finite_scalar(fetch: &Tensor) -> Option<f64> {
    let scalar = fetch.shape().is_empty().then(|| kernels::cast(fetch, DType::F64).ok())??;
    Some(scalar.values::<f64>()[0]).filter(|value| value.is_finite())
}
