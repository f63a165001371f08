//! Keeps a plan on the machines that are the steadiest and quickest just now.
//!
//! When their measures have moved, the plan is *recast* in the background: its machines, owners and shares are chosen again, and all else
//! stays as its search left it. That takes one draft, and the result takes over between two steps if its forecast is better.

use std::sync::Arc;
use std::time::Duration;

use stepwise_planner::{Measure, Plan};
use stepwise_program::MachineId;

use crate::context::Context;
use crate::health::Penalty;

/// A plan is recast for its machines' lateness at most this often.
const EVERY: Duration = Duration::from_secs(2);
/// That time doubles with each recast that finds nothing better, up to this many times.
const MOST_DOUBLINGS: u32 = 2;
/// A replica that moves must read its rows again, which from a bucket stops the job for about a second. Lateness then waits this long.
const EVERY_BESIDE_A_BUCKET: Duration = Duration::from_secs(40);
/// It takes a change in some machine's lateness of this share of a step.
const NOTABLE_SHARE: f64 = 0.02;
/// After a recast, none is begun for this many times as long as it took.
const REST: u32 = 5;
/// The most machines whose speeds a plan's explanation gives.
const SLOW_MACHINES_LISTED: usize = 24;

/// What has become of the machines since a step was last planned, the least first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum News {
    #[default]
    Nothing,
    /// Some stall more than they did, or less.
    Lateness,
    /// One's speed has changed.
    Speed,
    /// One of the plan's has become late, and may be worth leaving.
    Late,
    /// One of the plan's so clearly holds it up that no forecast is needed.
    HeldUp,
}

/// No new plan can leave such a machine, and each would only put off the remedies that wait for a measured pace.
fn only_holds_shards(Plan { precedent, .. }: &Plan, machine: MachineId) -> bool {
    precedent.homes.iter().flatten().any(|task| task.machine == machine)
        && precedent.spreads.iter().flat_map(|(_, spread)| spread).all(|task| task.machine != machine)
}

/// A line for each of the first few machines that were slow when the planner was asked for this plan.
pub(super) fn explain_shares(cx: &Context, recasts: &Recasts, plan: &Plan) -> String {
    let slow = recasts.planned_for.iter().zip((0..).map(MachineId)).filter(|(measure, _)| measure.is_slow());
    let line = |(measure, machine): (&Measure, MachineId)| {
        let replicas = plan.precedent.spreads.iter().flat_map(|(_, spread)| spread);
        let (name, count) =
            (&cx.ledger.machines[machine.index()].name, replicas.filter(|it| it.machine == machine).count());
        format!(
            "\n{name} ran at {:.0}% of full speed, and has {count} of the replicas.",
            100.0 * measure.speed
        )
    };
    slow.take(SLOW_MACHINES_LISTED).map(line).collect()
}

/// For one compiled step.
#[derive(Debug, Default)]
pub(super) struct Recasts {
    pub news: News,
    /// The measures that the planner was last given, how many machines had begun to stutter by then, and when that was.
    planned_for: Arc<[Measure]>,
    stutters: u64,
    began: Duration,
    rested_at: Duration,
    /// When lateness may next be followed.
    due_at: Duration,
    futile: u32,
    penalty: Penalty,
}

impl Recasts {
    /// Compares the machines with what they were. The step takes about so many `seconds`, and `measured` ones if that is known.
    pub fn review(&mut self, cx: &Context, plan: &Plan, seconds: f64, measured: Option<f64>) {
        let has_new_stutter = self.stutters != cx.health.stutter_spells();
        let news = |(now, machine): (&Measure, MachineId)| {
            let then = self.planned_for.get(machine.index()).copied().unwrap_or_default();
            let is_used = plan.machines.contains_key(&machine);
            let is_late = is_used && now.is_late();
            let is_new = !then.is_late() || now.lateness > 2.0 * then.lateness;
            let hardly_runs = || (is_new || has_new_stutter) && cx.health.is_stuttering(machine, cx.now);
            let holds_up = |usual| is_new && 2.0 * now.lateness >= usual || hardly_runs();
            if is_late && measured.is_some_and(holds_up) && !only_holds_shards(plan, machine) {
                News::HeldUp
            } else if is_late && is_new && now.outweighs(seconds / plan.machines.len() as f64) {
                News::Late
            } else if now.speed > then.speed || is_used && now.speed < then.speed {
                News::Speed
            } else if !now.is_late() && (now.lateness - then.lateness).abs() > NOTABLE_SHARE * seconds {
                News::Lateness
            } else {
                News::Nothing
            }
        };
        let all = cx.health.measures().iter().zip((0..).map(MachineId));
        self.news = all.map(news).max().unwrap_or_default();
    }

    /// Whether the plan should be recast now. While it is on trial, lateness waits.
    pub fn is_due(&self, is_on_trial: bool, now: Duration) -> bool {
        now >= self.rested_at
            && (self.news == News::Speed || self.news == News::Lateness && !is_on_trial && now >= self.due_at)
    }

    /// Notes that the planner is starting from the present measures, for whatever reason.
    pub fn begin(&mut self, cx: &Context) {
        (self.planned_for, self.stutters) = (cx.health.measures().clone(), cx.health.stutter_spells());
        (self.news, self.began) = (News::Nothing, cx.now);
        self.due_at = self.due_at.max(cx.now + EVERY);
    }

    pub fn end(&mut self, has_found_better: bool, now: Duration) {
        self.rested_at = now + (now - self.began) * REST;
        self.futile = if has_found_better { 0 } else { MOST_DOUBLINGS.min(self.futile + 1) };
        self.due_at = self.due_at.max(now + EVERY * (1 << self.futile));
    }

    /// Notes that replicas which read from a bucket have changed tasks.
    pub fn note_windows_lost(&mut self, now: Duration) {
        self.due_at = self.due_at.max(now + EVERY_BESIDE_A_BUCKET);
    }

    /// Notes whether a recast plan has proved slower than the one before. Hosts drift, so only failures in a row add up.
    pub fn end_trial(&mut self, was_slower: bool, now: Duration) {
        if was_slower {
            self.due_at = self.due_at.max(self.penalty.impose(now));
        } else {
            self.penalty = Penalty::default();
        }
    }
}
