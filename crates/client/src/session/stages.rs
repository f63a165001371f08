//! Gives one budget to a call of the user's that is several calls here, such as an upload, a compile and a step.
//!
//! Rule: each stage is charged with the stalls of those before it. Those stages' work stands, so their stalls count only for as
//! long as silences do, and an export of hours outlasts them.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_protocol::client::CallId;
use stepwise_protocol::timing::SILENCES_ADD_UP_FOR;

/// One call of the user's that has several stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BudgetId(u64);

/// What such a call has spent.
#[derive(Clone, Debug)]
pub(super) struct Spent {
    pub began: Duration,
    /// When each of its stalls ended, and how long that was.
    stalls: Vec<(Duration, Duration)>,
}

impl Spent {
    pub fn stalled_for(&self, now: Duration) -> Duration {
        let start = now.saturating_sub(SILENCES_ADD_UP_FOR);
        self.stalls.iter().map(|&(end, length)| length.min(end.saturating_sub(start))).sum()
    }

    pub fn note_stall(&mut self, length: Duration, now: Duration) {
        self.stalls.retain(|&(end, _)| end + SILENCES_ADD_UP_FOR > now);
        self.stalls.push((now, length));
    }
}

/// A call that is one stage.
#[derive(Debug)]
pub(super) struct Stage {
    budget: BudgetId,
    pub began: Duration,
    /// What had been spent by then.
    pub earlier: Spent,
}

#[derive(Debug, Default)]
pub(super) struct Stages {
    opened: u64,
    budgets: BTreeMap<BudgetId, Spent>,
    calls: BTreeMap<CallId, Stage>,
    /// When each budget's first snapshot was asked for.
    pinned_at: BTreeMap<BudgetId, Duration>,
}

impl Stages {
    pub fn open(&mut self, now: Duration) -> BudgetId {
        self.opened += 1;
        self.budgets.insert(BudgetId(self.opened), Spent { began: now, stalls: Vec::new() });
        BudgetId(self.opened)
    }

    /// Its calls that are still unanswered go on with accounts of their own.
    pub fn close(&mut self, budget: BudgetId) {
        self.budgets.remove(&budget);
        self.pinned_at.remove(&budget);
        self.calls.retain(|_, stage| stage.budget != budget);
    }

    pub fn spent(&mut self, budget: BudgetId) -> Option<&mut Spent> {
        self.budgets.get_mut(&budget)
    }

    pub fn join(&mut self, budget: BudgetId, call: CallId, now: Duration) {
        if let Some(spent) = self.budgets.get(&budget) {
            self.calls.insert(call, Stage { budget, began: now, earlier: spent.clone() });
        }
    }

    /// Notes that a stage asks for a snapshot. If an earlier one did, the read is starting again, and this gives when it first began.
    pub fn note_pin(&mut self, budget: BudgetId, now: Duration) -> Option<Duration> {
        let first = self.pinned_at.get(&budget).copied();
        if self.budgets.contains_key(&budget) {
            self.pinned_at.insert(budget, first.unwrap_or(now));
        }
        first
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (CallId, &Stage)> {
        self.calls.iter().map(|(&call, stage)| (call, stage))
    }

    /// Takes in how long each stage has been stalled, and forgets those for which that is none, since they have ended. Of stages that
    /// run side by side, the worst counts.
    pub fn update(&mut self, now: Duration, stalled_for: impl Fn(CallId, &Stage) -> Option<Duration>) {
        self.calls.retain(|&call, stage| {
            let Some(stalled) = stalled_for(call, stage) else { return false };
            let spent = self.budgets.get_mut(&stage.budget).expect("a budget is closed with its stages");
            if !stalled.is_zero() && stage.earlier.stalled_for(now) + stalled > spent.stalled_for(now) {
                *spent = stage.earlier.clone();
                spent.note_stall(stalled, now);
            }
            true
        });
    }
}
