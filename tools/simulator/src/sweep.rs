//! Many seeds at once, and one seed again.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use stepwise_protocol::coverage::Hits;

use crate::run::run;
use crate::world::Recording;
use crate::{Case, Outcome, Violation};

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
    /// How often the code passed each probe.
    pub probes: Hits,
    /// The seeds that failed, and how.
    pub violations: BTreeMap<Case, Violation>,
    /// The hash of each seed's trace, if those were asked for.
    pub trace_hashes: BTreeMap<Case, u64>,
}

impl Summary {
    /// Counts one more seed.
    pub fn add(&mut self, case: Case, outcome: Outcome) {
        self.seeds += 1;
        self.steps += outcome.steps;
        self.faults += outcome.faults;
        self.rollbacks += outcome.rollbacks;
        self.reshards += outcome.reshards;
        self.cuts += outcome.cuts;
        self.longest_wait = self.longest_wait.max(outcome.longest_wait);
        self.simulated += outcome.simulated;
        self.probes.add(&outcome.probes);
        self.violations.extend(outcome.violation.map(|violation| (case, violation)));
        self.trace_hashes.extend(outcome.trace_hash.map(|hash| (case, hash)));
    }
}

/// Runs the seeds on this many threads, and shows `progress` the summary so far after each.
pub fn sweep(
    cases: impl Iterator<Item = Case> + Send,
    threads: usize,
    progress: impl Fn(&Summary) + Sync,
) -> Summary {
    sweep_recording(cases, threads, Recording::Nothing, progress)
}

/// As [`sweep`], and hashes each seed's trace. A change that only moves or renames code leaves every hash as it was.
pub fn sweep_with_hashes(cases: impl Iterator<Item = Case> + Send, threads: usize) -> Summary {
    sweep_recording(cases, threads, Recording::Hash, |_| {})
}

fn sweep_recording(
    cases: impl Iterator<Item = Case> + Send,
    threads: usize,
    recording: Recording,
    progress: impl Fn(&Summary) + Sync,
) -> Summary {
    let (cases, summary) = (Mutex::new(cases), Mutex::new(Summary::default()));
    let next = || cases.lock().expect("nothing panics with it").next();
    let work = || {
        while let Some(case) = next() {
            let outcome = run(case, 0, recording);
            let mut summary = summary.lock().expect("`progress` has panicked");
            summary.add(case, outcome);
            progress(&summary);
        }
    };
    std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| drop(scope.spawn(|| alone(work)))));
    summary.into_inner().expect("`progress` has panicked")
}

/// Runs one seed exactly as [`sweep`] does, and keeps its trace.
pub fn replay(case: Case) -> Outcome {
    alone(|| run(case, 0, Recording::Lines))
}

/// Runs one seed's scenario again and again with other delays, since any change of timing can steer a lone seed past a rare bug.
pub fn neighbours(case: Case) -> impl Iterator<Item = Outcome> {
    (0..).map(move |jitter| alone(|| run(case, jitter, Recording::Nothing)))
}

/// In a pool of one, the serial interpreter never hands work to another thread.
fn alone<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("cannot start a thread").install(work)
}
