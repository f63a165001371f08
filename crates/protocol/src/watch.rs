//! What the leader tells those who watch: dashboards, metrics and the command line. None of it needs a session.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checkpoints::Checkpoint;
use crate::status::WorkspaceStatus;
use crate::{PlanId, StepNumber, Term};

/// A question for the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Watch {
    /// Answered by `Reply::VitalsReport`. It is small however many machines there are.
    VitalsReport,
    /// Where the named workspace's compiled steps run. Answered by `Reply::Plans`.
    Plans(String),
    /// Traces the named workspace's next few steps. Answered by `Reply::Traced`.
    Trace(String, u32),
    /// Why a workspace's slowest steps were slow. Answered by `Reply::SlowSteps`.
    SlowSteps {
        /// The workspace's name.
        workspace: String,
        /// How far back to look. The leader keeps an hour.
        seconds: u32,
        /// How many steps to give at most.
        count: u32,
    },
}

/// A step that held its workspace up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowStep {
    /// Its number.
    pub step: StepNumber,
    /// The time from its arrival, or from the commit before it if that is later, until its own commit was durable.
    pub seconds: f64,
    /// The mean of that time over the steps before it.
    pub usual_seconds: f64,
    /// How long ago it committed.
    pub seconds_ago: f64,
    /// The delays within that time, longest first. They may overlap.
    pub causes: Vec<Cause>,
}

/// Something that was late while a slow step waited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cause {
    /// What sort of thing it is.
    pub kind: CauseKind,
    /// The name of the machine, task or master, or `FROM -> TO` for a link.
    pub name: String,
    /// The same, as a sentence.
    pub description: String,
    /// How much of the step's time it covers.
    pub seconds: f64,
}

impl Cause {
    /// A cause that held a step up for `length`.
    pub fn new(kind: CauseKind, name: String, description: String, length: Duration) -> Self {
        Self { kind, name, description, seconds: length.as_secs_f64() }
    }
}

/// The sorts of thing that can hold a step up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CauseKind {
    /// A machine's agent was paused, had no core, or was busy.
    Machine,
    /// A task was computing, or not running.
    Task,
    /// Frames from one machine to another were late.
    Link,
    /// Several links of one machine were late together.
    Network,
    /// A link's send queue, or the leader's queue of steps.
    Queue,
    /// The masters' replicated log, or the witnesses that vouch for it.
    Log,
    /// The leader was paused or busy.
    Leader,
    /// Something failed, and the step had to wait or run again.
    Fault,
}

/// How every workspace is doing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VitalsReport {
    /// The leader's term. Whatever is counted "in this term" starts again with the next.
    pub term: Term,
    /// The leader's address.
    pub leader: String,
    /// Every master's address.
    pub masters: Vec<String>,
    /// What the checkpoint store last said, if it is failing.
    pub store_error: Option<String>,
    /// Why each workspace that the store has, and that cannot be recovered, cannot. Nobody can tell whose they are, so a user is told only which.
    pub unrecoverable: Vec<String>,
    /// The workspaces that the caller may open once their histories have been read from the store.
    pub recovering: Vec<String>,
    /// The machines that plans are avoiding, because they answer others late.
    pub slow_machines: Vec<String>,
    /// The users whose access has ended. Only a node is told.
    pub revoked: Vec<String>,
    /// Why that list may be incomplete. No user is shown anything meanwhile.
    #[serde(default)]
    pub doubt_of_revocations: Option<String>,
    /// Those that the caller may open.
    pub workspaces: Vec<Vitals>,
    /// How much `stepwise store clean` would free of what an earlier release wrote. Only a node is told.
    #[serde(default)]
    pub reclaimable_bytes: Option<u64>,
}

/// How one workspace is doing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// What `Status` says of it.
    pub status: WorkspaceStatus,
    /// Tells it from any other workspace that has had its name.
    pub identity: String,
    /// The users who may open it.
    pub users: Vec<String>,
    /// Commits over the last ten seconds or so.
    pub steps_per_minute: f64,
    /// From a step's arrival at the leader to its commit, for the steps of this term.
    pub latency: Histogram,
    /// Unknown unless it was saved in this term.
    pub saved_seconds_ago: Option<f64>,
    /// Those that are kept, oldest first.
    pub checkpoints: Vec<Checkpoint>,
    /// The ids of those of them that are known to lack a part, or to have a damaged one.
    #[serde(default)]
    pub damaged_checkpoints: Vec<String>,
    /// How many times it has lost steps.
    pub rollbacks: u32,
    /// Why it last did.
    pub last_rollback: Option<String>,
    /// Its installed plans.
    pub plans: Vec<PlanId>,
    /// What its steps have fetched, and which have failed.
    pub outcomes: Outcomes,
}

/// What has come of a workspace's steps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcomes {
    /// The name of each scalar that steps have fetched in the last few seconds, and its mean over them.
    pub scalars: Vec<(String, f64)>,
    /// The steps that have failed by their own fault in this term.
    pub failed_steps: u64,
    /// Why the last of them did.
    pub last_failure: Option<String>,
    /// The batches that training loops have skipped in this term, for not being finite.
    pub skipped_batches: u64,
}

impl Vitals {
    /// Whether this user may see it. The operator, who is no user, may.
    pub fn admits(&self, user: Option<&str>) -> bool {
        user.is_none_or(|user| self.users.iter().any(|name| name == user))
    }

    /// The steps that a rollback would lose now, or a few more just after one.
    pub fn unsaved_steps(&self) -> u64 {
        self.status.step.0.saturating_sub(self.status.checkpoint.as_ref().map_or(0, |saved| saved.step.0))
    }
}

/// Where one compiled step runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlanView {
    /// Its installation.
    pub id: PlanId,
    /// The predicted time per step.
    pub predicted_seconds: f64,
    /// The planner's own account.
    pub explanation: String,
    /// The names of its machines. The other fields give positions in this list.
    pub machines: Vec<String>,
    /// Its variables, and then its operations.
    pub parts: Vec<GraphPart>,
    /// From which machine, to which, and the predicted bytes a step.
    pub traffic: Vec<(u32, u32, u64)>,
}

/// A variable, or all the operations that run on one set of tasks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphPart {
    /// The variable's name and type, or none for operations.
    pub variable: Option<(String, String)>,
    /// Each operation's name, and the user's line behind it.
    pub operations: Vec<(String, String)>,
    /// The machines that have it, and the names of their tasks that do.
    pub homes: Vec<(u32, Vec<String>)>,
}

/// Durations, counted in buckets that are each 19% wider than the last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    counts: Vec<u64>,
    /// The sum of them all.
    pub seconds: f64,
}

impl Histogram {
    const FIRST_BOUND: f64 = 0.000_25;
    const PER_DOUBLING: usize = 4;
    /// The last has no bound, and starts at 65 seconds.
    const BUCKETS: usize = 18 * Self::PER_DOUBLING + 2;

    fn bound(bucket: f64) -> f64 {
        Self::FIRST_BOUND * (bucket / Self::PER_DOUBLING as f64).exp2()
    }

    /// Counts one more.
    pub fn record(&mut self, took: Duration) {
        let bucket = ((took.as_secs_f64() / Self::FIRST_BOUND).log2() * Self::PER_DOUBLING as f64).ceil();
        self.counts.resize(Self::BUCKETS, 0);
        self.counts[(bucket as usize).min(Self::BUCKETS - 1)] += 1;
        self.seconds += took.as_secs_f64();
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Adds what `now` has counted since it was `before`.
    pub fn add_growth(&mut self, before: &Self, now: &Self) {
        self.counts.resize(Self::BUCKETS, 0);
        for (bucket, (sum, count)) in self.counts.iter_mut().zip(&now.counts).enumerate() {
            *sum += count.saturating_sub(before.counts.get(bucket).copied().unwrap_or(0));
        }
        self.seconds += now.seconds - before.seconds;
    }

    /// The seconds that this share of them took at most, unless there are none.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let mut left = share * self.count() as f64;
        self.counts.iter().enumerate().find_map(|(bucket, &count)| {
            left -= count as f64;
            (count > 0 && left <= 0.0).then(|| Self::bound(bucket as f64 + left / count as f64))
        })
    }

    /// For bounds that double, how many took no longer.
    pub fn doublings(&self) -> impl Iterator<Item = (f64, u64)> {
        let up_to = |bucket| (Self::bound(bucket as f64), self.counts.iter().take(bucket + 1).sum());
        (0..Self::BUCKETS - 1).step_by(Self::PER_DOUBLING).map(up_to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_a_stretch_are_within_a_few_percent() {
        let mut all = Histogram::default();
        [Duration::ZERO, Duration::from_secs(1000)].into_iter().for_each(|took| all.record(took));
        let before = all.clone();
        (1..=1000).for_each(|millis| all.record(Duration::from_millis(millis)));
        let mut stretch = Histogram::default();
        assert_eq!(stretch.quantile(0.5), None);
        stretch.add_growth(&before, &all);
        for share in [0.1, 0.5, 0.99] {
            assert!((stretch.quantile(share).unwrap() / share - 1.0).abs() < 0.05);
        }
        assert_eq!(all.doublings().last(), Some((65.536, 1001)));
    }
}
