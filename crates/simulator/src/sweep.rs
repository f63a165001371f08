//! Many seeds at once, and one seed again.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use crate::run::run;
use crate::{Outcome, Violation};

/// What came of many seeds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The seeds that ran.
    pub seeds: u64,
    /// The steps that clients saw commit.
    pub steps: u64,
    /// The faults that struck.
    pub faults: u64,
    /// The rollbacks that clients were told of.
    pub rollbacks: u64,
    /// The reshards that succeeded.
    pub reshards: u64,
    /// The times that hot shards were cut.
    pub cuts: u64,
    /// The longest that any call waited for its outcome.
    pub longest_wait: Duration,
    /// The time that passed in all the simulations.
    pub simulated: Duration,
    /// The seeds that failed, and how.
    pub violations: BTreeMap<u64, Violation>,
}

impl Summary {
    /// Counts one more seed.
    pub fn add(&mut self, seed: u64, outcome: Outcome) {
        self.seeds += 1;
        self.steps += outcome.steps;
        self.faults += outcome.faults;
        self.rollbacks += outcome.rollbacks;
        self.reshards += outcome.reshards;
        self.cuts += outcome.cuts;
        self.longest_wait = self.longest_wait.max(outcome.longest_wait);
        self.simulated += outcome.simulated;
        self.violations.extend(outcome.violation.map(|violation| (seed, violation)));
    }
}

/// Runs the seeds on this many threads, and shows `progress` the summary so far after each.
pub fn sweep(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    progress: impl Fn(&Summary) + Sync,
) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let next = || seeds.lock().expect("nothing panics with it").next();
    let work = || {
        while let Some(seed) = next() {
            let outcome = run(seed, false);
            let mut summary = summary.lock().expect("`progress` has panicked");
            summary.add(seed, outcome);
            progress(&summary);
        }
    };
    std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| drop(scope.spawn(|| alone(work)))));
    summary.into_inner().expect("`progress` has panicked")
}

/// Runs one seed exactly as [`sweep`] does, and keeps its trace.
pub fn replay(seed: u64) -> Outcome {
    alone(|| run(seed, true))
}

/// In a pool of one, the serial interpreter never hands work to another thread.
fn alone<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("cannot start a thread").install(work)
}
