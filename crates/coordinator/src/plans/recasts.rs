//! Keeps a plan on the machines that are the steadiest and quickest just now.
//!
//! When their measures have moved, the plan is *recast* in the background: its machines, owners and shares are chosen again, and all else
//! stays as its search left it. That takes one draft, and the result takes over between two steps if its forecast is better.

use std::sync::Arc;
use std::time::Duration;

use stepwise_planner::{Measure, Plan};
use stepwise_program::MachineId;

use super::installs::owners;
use super::route::Route;
use crate::TICK;
use crate::context::Context;
use crate::health::{Penalty, cost_of_a_change};

/// A plan is recast for its machines' lateness at most this often, unless its steps have lost as much to them as the change costs.
const EVERY: Duration = Duration::from_secs(2);
/// That time doubles with each recast that finds nothing better, up to this many times.
const MOST_DOUBLINGS: u32 = 2;
/// A replica that moves must read its rows again, which from a bucket stops the job for about a second. Lateness then waits this long.
const EVERY_BESIDE_A_BUCKET: Duration = Duration::from_secs(40);
/// It takes a change in some machine's lateness of this share of a step.
const NOTABLE_SHARE: f64 = 0.02;
/// That cost is at least this, however small the cluster is.
const LEAST_COST: Duration = Duration::from_millis(100);
/// A machine that has a backup and owns nothing costs the steps about this share of its lateness.
const SHARE_LEFT_BY_A_BACKUP: f64 = 0.25;
/// Other owners win back this share of the waits for the worst one. It keeps its replicas, and its spell may end.
const SHARE_WON_BACK: f64 = 0.5;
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

fn lateness_in(measures: &[Measure], machine: MachineId) -> f64 {
    measures.get(machine.index()).map_or(0.0, |it| it.lateness)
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
    /// When lateness is next to be followed, and before when it must not be, whatever it costs.
    due_at: Duration,
    barred_until: Duration,
    /// What steps have lost since it began, to the machines that have become later.
    lost: Duration,
    /// Whether they had by then lost as much as a change costs.
    is_for_a_loss: bool,
    step_seconds: f64,
    futile: u32,
    penalty: Penalty,
}

impl Recasts {
    /// Compares the machines with what they were. The step takes about so many `seconds`, and `measured` ones if that is known.
    pub fn review(
        &mut self,
        cx: &Context,
        (plan, route): (&Plan, Option<&Route>),
        seconds: f64,
        measured: Option<f64>,
    ) {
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
        let loss = |route: &Route, machine: MachineId| {
            let growth = lateness_in(cx.health.measures(), machine).max(cx.health.waited_for(machine))
                - lateness_in(&self.planned_for, machine);
            match growth > NOTABLE_SHARE * seconds && !only_holds_shards(plan, machine) {
                false => 0.0,
                true if route.redundancy.excuses(machine) && !route.owners.contains(&machine) => {
                    SHARE_LEFT_BY_A_BACKUP * growth
                }
                true => growth,
            }
        };
        let worst = route
            .into_iter()
            .flat_map(|route| route.machines().map(|it| loss(route, it)))
            .fold(0.0, f64::max);
        self.step_seconds = seconds;
        self.lost += TICK.mul_f64(worst / seconds.max(worst).max(f64::MIN_POSITIVE));
    }

    /// Whether the plan should be recast now. While it is on trial, lateness that costs little waits.
    pub fn is_due(&self, cx: &Context, is_on_trial: bool) -> bool {
        let is_time = self.has_lost_enough(cx) || !is_on_trial && cx.now >= self.due_at;
        cx.now >= self.rested_at
            && (self.news == News::Speed
                || self.news == News::Lateness && is_time && cx.now >= self.barred_until)
    }

    /// Most of a recast's machines and links stay as they were, so it costs half as much as other changes. But any costs about a step.
    fn has_lost_enough(&self, cx: &Context) -> bool {
        let cost = (cost_of_a_change(cx.members.by_connection.len()) / 2).max(LEAST_COST);
        self.lost.as_secs_f64() >= cost.as_secs_f64().max(self.step_seconds) * f64::from(1 << self.futile)
    }

    /// The seconds that a step would gain beyond its forecast by a new plan's owners, if the old ones have already cost as much as the change.
    ///
    /// A forecast knows only of lateness that is short of a straggler's, and expects much of spares.
    pub fn unseen_gain(&self, cx: &Context, old: &Route, new: &Plan) -> f64 {
        if !self.is_for_a_loss {
            return 0.0;
        }
        let waited = old.owners.iter().map(|&it| cx.health.waited_for(it)).fold(0.0, f64::max);
        let expected = |it| cx.health.waited_for(it).max(lateness_in(cx.health.measures(), it));
        SHARE_WON_BACK * (waited - owners(new).into_iter().map(expected).fold(0.0, f64::max)).max(0.0)
    }

    /// Notes that the planner is starting from the present measures, for whatever reason.
    pub fn begin(&mut self, cx: &Context) {
        (self.planned_for, self.stutters) = (cx.health.measures().clone(), cx.health.stutter_spells());
        self.is_for_a_loss = self.has_lost_enough(cx);
        (self.news, self.began, self.lost) = (News::Nothing, cx.now, Duration::ZERO);
        self.due_at = self.due_at.max(cx.now + EVERY);
    }

    pub fn end(&mut self, has_found_better: bool, now: Duration) {
        self.rested_at = now + (now - self.began) * REST;
        self.futile = if has_found_better { 0 } else { MOST_DOUBLINGS.min(self.futile + 1) };
        self.due_at = self.due_at.max(now + EVERY * (1 << self.futile));
    }

    /// Notes that replicas which read from a bucket have changed tasks.
    pub fn note_windows_lost(&mut self, now: Duration) {
        self.barred_until = now + EVERY_BESIDE_A_BUCKET;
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
