//! One account for each machine or link, of the time that steps have lost to it.
//!
//! Time is charged while the subject shows a symptom, and the account starts again when it shows none. Each remedy has a price, which is what
//! it costs the steps, and is applied once the account has reached that. So a spell that ends just then has cost twice the least that it could.
//! A remedy then lasts for a penalty that doubles with each relapse, since whatever is left idle may well seem prompt.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_trace::lag::CRAWLING_LAG;

use super::penalty::Penalty;
use crate::TICK;

/// What a change of plan costs the steps, for each machine of the cluster.
const COST_OF_A_CHANGE: Duration = Duration::from_millis(5);
/// A lag that may be only a host's stalls must have cost this many changes of plan, since its remedy will soon be undone.
const CHANGES_FOR_A_MILD_LAG: u32 = 3;
/// A remedy stays in force for at least this many times the cost of a change of plan.
const CHANGES_IN_A_PENALTY: u32 = 20;

/// What steps lose time to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Machine(MachineId),
    /// The lower end comes first.
    Link(MachineId, MachineId),
}

/// The time that steps lose when their plan changes, in a cluster of so many machines.
pub fn cost_of_a_change(machines: usize) -> Duration {
    COST_OF_A_CHANGE * machines as u32
}

/// The share of their time that steps lose to a lag. `step` is the time of the shortest that is waiting for it, if any is.
pub fn share_lost_to(lag: Duration, step: Option<Duration>) -> f64 {
    match step {
        // Such a lag says only how long the subject stops for, and not how often.
        _ if lag >= CRAWLING_LAG => 1.0,
        Some(step) if lag < step => lag.div_duration_f64(step),
        Some(_) => 1.0,
        None => 0.0,
    }
}

#[derive(Debug, Default)]
pub struct Accounts {
    by_subject: BTreeMap<Subject, Account>,
    /// The size of the cluster, which sets the prices.
    machines: usize,
}

#[derive(Debug, Default)]
struct Account {
    lost: Duration,
    /// What has been charged for this tick, if anything has.
    charge: Option<Duration>,
    penalty: Penalty,
    served_at: Duration,
}

impl Accounts {
    /// Closes the tick before. Whatever was not charged in it starts again.
    pub fn begin_tick(&mut self, machines: usize, now: Duration) {
        self.machines = machines;
        self.by_subject.retain(|_, account| {
            let charge = account.charge.take();
            account.lost = charge.map_or(Duration::ZERO, |charge| account.lost + charge);
            let is_remembered = !account.served_at.is_zero() && !account.penalty.is_forgiven(now);
            charge.is_some() || now < account.served_at || is_remembered
        });
    }

    /// Charges a share of this tick. Two symptoms of one subject are the same loss, so only the larger counts.
    pub fn charge(&mut self, subject: Subject, share: f64) {
        let account = self.by_subject.entry(subject).or_default();
        account.charge = account.charge.max(Some(TICK.mul_f64(share.clamp(0.0, 1.0))));
    }

    /// What steps have lost to a subject in its present spell.
    pub fn lost_to(&self, subject: Subject) -> Duration {
        let lost = |account: &Account| Some(account.lost + account.charge?);
        self.by_subject.get(&subject).and_then(lost).unwrap_or_default()
    }

    /// Whether a subject with this lag has cost as much as it would to plan without it.
    pub fn is_worth_avoiding(&self, subject: Subject, lag: Duration) -> bool {
        let changes = if lag >= CRAWLING_LAG { 1 } else { CHANGES_FOR_A_MILD_LAG };
        self.lost_to(subject) >= changes * cost_of_a_change(self.machines)
    }

    /// Begins the penalty that goes with a remedy.
    pub fn impose_penalty(&mut self, subject: Subject, now: Duration) {
        let least = CHANGES_IN_A_PENALTY * cost_of_a_change(self.machines);
        let account = self.by_subject.entry(subject).or_default();
        account.served_at = account.penalty.impose(now).max(now + least);
    }

    pub fn extend_penalty(&mut self, subject: Subject, until: Duration) {
        let account = self.by_subject.entry(subject).or_default();
        account.served_at = account.served_at.max(until);
    }

    pub fn has_served(&self, subject: Subject, now: Duration) -> bool {
        self.by_subject.get(&subject).is_none_or(|account| account.served_at <= now)
    }
}
