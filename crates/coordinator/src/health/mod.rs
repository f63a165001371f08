//! Finds the machines that hold steps up, long before missed heartbeats would.
//!
//! The leader `pings` every machine that has work. One that does not answer, while a step waits for it and could go on without
//! it, is *suspected*. It keeps its connection, its chores and its copies, and the suspicion ends with its answer, so a false
//! alarm costs only a change of plan. A task that its agent has found halted is suspected by the same rule.
//!
//! Each machine has two `measures`, from which the planner chooses where replicas run: its lateness and its speed (`speeds`). Its lateness is that of its
//! host's stalls, unless it is among the `stragglers`, which answer late, have tasks that stall, or have too many `outages`. No lag counts until it has
//! cost as much as a search (`probation`), and an idle machine's link is tested before it is taken back (`link_test`).
//!
//! The rest is for shards and `links`, whose remedies end an epoch or double a machine's traffic. So the pace of the steps has the last word on them
//! (`trials`). Steps go on without the copies on a machine that hardly runs (`stutters`), and shards leave one whose host keeps `stalling` it.

mod congestion;
mod link_test;
mod links;
mod measures;
mod outages;
mod penalty;
mod pings;
mod probation;
mod speeds;
mod stalling;
mod stragglers;
mod stutters;
mod trials;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_planner::Measure;
use stepwise_program::MachineId;
use stepwise_protocol::Slack;
use stepwise_protocol::coverage::Probe;
use stepwise_trace::lag::CRAWLING_LAG;

use self::congestion::Congestion;
use self::link_test::LinkTest;
use self::links::{Link, Links};
use self::outages::Outages;
pub(super) use self::penalty::Penalty;
use self::pings::Pings;
use self::probation::Probation;
pub(super) use self::probation::cost_of_a_change;
use self::speeds::Speeds;
use self::stalling::Stalling;
use self::stragglers::Stragglers;
pub(super) use self::stragglers::{Finding, Symptom};
pub(super) use self::stutters::Stutter;
use self::stutters::Stutters;
use self::trials::{Confidence, Evidence, Subject, Trials};
pub(super) use self::trials::{MOST_LAGS_A_STEP, PaceSample};
pub(super) use self::watch::Work;
use crate::cluster::faults::Suspect;

/// How long a ping may go unanswered. Healthy virtual machines have been seen to stall for 0.4 s. A large cluster's slack adds to it.
const PATIENCE: Duration = Duration::from_millis(500);
/// The same, while many machines are answering late.
const PATIENCE_IN_CONGESTION: Duration = Duration::from_secs(2);
/// Each false alarm adds this to the patience, and that much wears off in `CALM`.
const PATIENCE_FOR_AN_ALARM: Duration = Duration::from_millis(200);
/// How long it takes for the patience that one false alarm added to wear off.
const CALM: Duration = Duration::from_secs(120);
/// A machine flaps once it has had this many recent outages. Each then counts as a lag of `LAG_OF_AN_OUTAGE`.
const FLAPS: u32 = 3;
/// A machine that runs at this share of full speed, or less, calls up a spare.
const SPEED_FOR_A_SPARE: f64 = 0.6;

#[derive(Debug, Default)]
pub(super) struct Health {
    pings: Pings,
    /// The machines that are to be pinged at the next tick, unless they have been since this time.
    asked: BTreeMap<MachineId, Duration>,
    congestion: Congestion,
    outages: Outages,
    probation: Probation<MachineId>,
    stragglers: Stragglers,
    stalling: Stalling,
    stutters: Stutters,
    link_test: Option<LinkTest>,
    links: Links,
    trials: Trials,
    speeds: Speeds,
    /// Each machine's by its id, as of the last tick.
    measures: Arc<[Measure]>,
    /// The machines and tasks that were silent at the last tick, whether or not they are suspected, and since when.
    silent: Vec<(Suspect, Duration)>,
    /// The same for the links whose silences had ended since the tick before.
    silent_links: Vec<(Link, Duration)>,
    /// The silences of links that have been reported since the last tick, and when each began.
    reported_silences: Vec<(Link, Duration)>,
    /// The same for the leader's links to these machines.
    unheard: Vec<(Suspect, Duration)>,
    /// When all the false alarms so far will have worn off.
    wary_until: Duration,
    /// The cluster's, as of the last tick.
    slack: Slack,
}

impl Health {
    /// Why plans avoid a machine, if they do.
    pub fn straggler(&self, machine: MachineId) -> Option<&Finding> {
        self.stragglers.get(machine)
    }

    /// Whether a machine is neither late nor so slow that a spare should do its work.
    pub fn keeps_up(&self, machine: MachineId) -> bool {
        self.straggler(machine).is_none() && self.speeds.level(machine) > SPEED_FOR_A_SPARE
    }

    /// Whether a machine, or one of its links, keeps failing.
    pub fn flaps(&self, machine: MachineId) -> bool {
        self.straggler(machine).is_some_and(|it| it.symptom == Symptom::Flapping)
    }

    pub fn stragglers(&self) -> impl Iterator<Item = &Finding> {
        self.stragglers.iter()
    }

    /// Whether a straggler's shards should hand over to their standbys. `does_lag_matter` goes by the steps' present pace.
    pub fn should_hand_over(&self, straggler: &Finding, does_lag_matter: bool) -> bool {
        let subject = Subject::Machine(straggler.machine);
        (straggler.symptom == Symptom::Flapping || self.trials.calls_for_remedy(subject))
            && (does_lag_matter || self.trials.has_slowed_steps(subject))
    }

    /// Whether a machine may be a home. A straggler may if steps were slower after its shards had handed over, unless it keeps failing.
    pub fn may_be_home(&self, machine: MachineId) -> bool {
        self.straggler(machine).is_none()
            || !self.flaps(machine) && self.trials.has_rejected_remedy(Subject::Machine(machine))
    }

    /// Notes that a shard's home has moved for want of the old one, and not to stay.
    pub fn note_hand_over(&mut self, from: MachineId, to: MachineId, now: Duration) {
        self.trials.note_applied(Subject::Machine(from));
        self.trials.note_taken_over(to, now);
    }

    /// Takes in a window of steps. `uses` says which machines their plan has.
    pub fn note_pace(&mut self, sample: PaceSample, uses: impl Fn(MachineId) -> bool) {
        self.trials.note_pace(sample, uses);
    }

    /// The links that plans go round.
    pub fn avoided_links(&self) -> Vec<Link> {
        self.links.avoided().to_vec()
    }

    /// Whether a machine's shards should move to others, because there is no way round its failing links.
    pub fn is_evacuated(&self, machine: MachineId) -> bool {
        self.links.evacuated() == Some(machine)
    }

    /// Whether a machine's shards should move to others, because steps go on losing time to its lateness.
    pub fn holds_steps_up(&self, machine: MachineId) -> bool {
        self.trials.calls_for_a_move(Subject::Machine(machine))
    }

    /// Whether they should move because its host keeps stalling it.
    pub fn keeps_stalling(&self, machine: MachineId) -> bool {
        self.stalling.has(machine)
    }

    /// Whether a late machine has steps at a small fraction of their usual pace, so that they lose little by a pause.
    pub fn has_collapsed_steps(&self, machine: MachineId) -> bool {
        self.holds_steps_up(machine) && self.trials.has_collapsed_steps(Subject::Machine(machine))
    }

    /// Whether a machine is too slow even for standbys, which every commit waits for.
    pub fn is_crawling(&self, machine: MachineId) -> bool {
        self.stragglers.is_crawling(machine)
    }

    /// Whether a machine runs so seldom that it is of no more use than a frozen one, and how well that is known.
    pub fn stutter(&self, machine: MachineId) -> Option<Stutter> {
        self.stutters.get(machine)
    }

    /// Whether a machine has shown a sign of that just now. It may have only begun to stutter, and one that has recovered shows none.
    pub fn is_stuttering(&self, machine: MachineId, now: Duration) -> bool {
        self.stutters.has_fresh_sign(machine, now)
    }

    /// How many times a machine has begun to stutter.
    pub fn stutter_spells(&self) -> u64 {
        self.stutters.spells_begun()
    }

    /// Each machine's lateness and speed, by its id.
    pub fn measures(&self) -> &Arc<[Measure]> {
        &self.measures
    }

    /// Takes in a machine's speed over the time `span`.
    pub fn note_speed(&mut self, machine: MachineId, speed: f64, span: Duration, now: Duration) {
        self.speeds.note(machine, speed, span, now);
    }

    /// Notes that a long message is going to a machine or coming from it.
    pub fn note_bulk(&mut self, machine: MachineId) {
        self.pings.note_bulk(machine);
    }

    pub fn note_pong(&mut self, machine: MachineId, now: Duration) {
        self.pings.note_pong(machine, now);
    }

    /// Whether a machine has left a ping unanswered for longer than a healthy one would.
    pub fn owes_answer(&self, machine: MachineId, now: Duration) -> bool {
        self.pings.unanswered_since(machine).is_some_and(|pinged_at| now - pinged_at >= PATIENCE)
    }

    /// Notes that two machines cannot reach each other.
    pub fn note_cut(&mut self, now: Duration) {
        self.links.note_cut(now);
    }

    /// What is known against each straggler whose lag has been timed. No queue can explain the lag of those in `stalled`. One that also
    /// flaps is among them, since a link that is very thin causes outages too.
    fn late_machines(&self, stalled: &BTreeSet<MachineId>) -> impl Iterator<Item = Evidence> {
        self.stragglers().filter_map(|&Finding { machine, symptom, .. }| {
            let lag = self.stragglers.timed_lag(machine)?;
            let may_be_queue = symptom == Symptom::Flapping
                || symptom == Symptom::LateAnswers
                    && !stalled.contains(&machine)
                    && self.pings.has_been_within(machine, lag / 2);
            let confidence = if may_be_queue { Confidence::Fair } else { Confidence::High };
            Some(Evidence { subject: Subject::Machine(machine), lag, confidence })
        })
    }

    fn sign_of_stutter(&self, &Finding { machine, symptom, lag }: &Finding) -> Option<(MachineId, Stutter)> {
        // If steps were slower for its hand-over, it is late because they fill its link.
        let has_slowed_down = || {
            self.trials.has_slowed_steps(Subject::Machine(machine))
                && !self.trials.has_rejected_remedy(Subject::Machine(machine))
                && self.pings.has_been_within(machine, lag / 2)
        };
        match symptom {
            _ if lag < CRAWLING_LAG => None,
            Symptom::StalledTasks => Some((machine, Stutter::Certain)),
            Symptom::LateAnswers if has_slowed_down() => Some((machine, Stutter::Likely)),
            _ => None,
        }
    }

    fn note_false_alarm(&mut self, now: Duration) {
        Probe::SuspicionWasWrong.hit();
        self.wary_until = self.wary_until.max(now) + CALM;
    }

    fn patience(&self, now: Duration) -> Duration {
        let for_alarms =
            PATIENCE_FOR_AN_ALARM.mul_f64(self.wary_until.saturating_sub(now).div_duration_f64(CALM));
        for_alarms + self.congestion_patience(now)
    }

    fn congestion_patience(&self, now: Duration) -> Duration {
        self.slack.patience(if self.congestion.is_widespread(now) {
            PATIENCE_IN_CONGESTION
        } else {
            PATIENCE
        })
    }
}
