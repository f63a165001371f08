//! What a workspace shows of itself: its pace, its outcomes and its checkpoints.

use std::collections::VecDeque;
use std::time::Duration;

use stepwise_protocol::PlanId;
use stepwise_protocol::client::WorkspaceStatus;
use stepwise_protocol::watch::{Histogram, Vitals};
use stepwise_trace::{Requests, Spread};

use super::Monitor;
use super::outcomes::OutcomeMeter;
use crate::context::Context;

/// How often the count of committed steps is sampled, to give a workspace's rate.
const MARK_EVERY: Duration = Duration::from_secs(1);
/// How many samples of the count of committed steps a workspace's rate is taken over.
const MARKS: usize = 10;
/// Of how many of a workspace's latest steps a trace gives the typical one and the slowest.
const TIMED_STEPS: usize = 1000;

/// What has been counted in this term.
#[derive(Debug, Default)]
pub(super) struct Meter {
    pub latency: Histogram,
    pub outcomes: OutcomeMeter,
    /// How many steps had committed at each of a few recent times.
    marks: VecDeque<(Duration, u64)>,
    /// When each of the latest steps arrived and committed, in nanoseconds.
    steps: VecDeque<(i64, i64)>,
}

impl Meter {
    pub fn note_commit(&mut self, arrived: Duration, now: Duration) {
        self.latency.record(now - arrived);
        if self.steps.len() == TIMED_STEPS {
            self.steps.pop_front();
        }
        self.steps.push_back((arrived.as_nanos() as i64, now.as_nanos() as i64));
    }

    pub fn requests(&self) -> Requests {
        let pairs = self.steps.iter().zip(self.steps.iter().skip(1));
        Requests {
            latency: Spread::of(self.steps.iter().map(|(arrived, committed)| committed - arrived)),
            commit_gaps: Spread::of(pairs.map(|(before, step)| step.1 - before.1)),
        }
    }

    pub fn tick(&mut self, now: Duration) {
        if self.marks.back().is_none_or(|&(at, _)| now - at >= MARK_EVERY) {
            self.marks.push_back((now, self.latency.count()));
        }
        if self.marks.len() > MARKS {
            self.marks.pop_front();
        }
    }

    fn steps_per_minute(&self, now: Duration) -> f64 {
        let (since, before) = self.marks.front().copied().unwrap_or_default();
        (self.latency.count() - before) as f64 * 60.0 / (now - since).max(MARK_EVERY).as_secs_f64()
    }
}

impl Monitor {
    pub fn vitals(
        &self,
        cx: &Context,
        status: WorkspaceStatus,
        saved_at: Option<Duration>,
        plans: Vec<PlanId>,
    ) -> Vitals {
        let metadata = cx.metadata(self.id);
        let users = metadata.owner.iter().chain(&metadata.shared);
        let damaged =
            metadata.checkpoints.iter().filter(|it| cx.state(self.id).saving.damage_in(it).is_some());
        Vitals {
            status,
            identity: metadata.folder.clone(),
            users: users.filter(|_| cx.ledger.damaged_allowances.is_none()).cloned().collect(),
            steps_per_minute: self.meter.steps_per_minute(cx.now),
            latency: self.meter.latency.clone(),
            outcomes: self.meter.outcomes.outcomes(cx.now),
            saved_seconds_ago: saved_at.map(|at| (cx.now - at).as_secs_f64()),
            checkpoints: metadata.summaries(),
            damaged_checkpoints: damaged.map(|it| it.id()).collect(),
            rollbacks: metadata.losses.len() as u32,
            last_rollback: metadata.losses.last().map(|loss| loss.reason.clone()),
            plans,
        }
    }
}
