//! Finds the machines that hold steps up, long before missed heartbeats would.
//!
//! The leader `pings` every machine that has work. One that does not answer, while a step waits for it and could go on without
//! it, is *suspected*. It keeps its connection, its chores and its copies, and the suspicion ends with its answer, so a false
//! alarm costs only a change of plan. A task that its agent has found halted is suspected by the same rule.
//!
//! For a machine that is only late there is one account of the time that steps have lost to it (`accounts`). It is charged while the machine shows a
//! symptom: late answers, tasks that stall, too many `outages` (`symptoms`), or a host that stalls it. Agents say how long the `waits` for it really were.
//! From that follow its `remedies`, and the two `measures` from which the planner chooses where replicas and owners run: lateness and speed (`speeds`).
//! An idle machine's link is tested before it is taken back (`link_test`).
//!
//! A hand-over of shards, or a way round one of the `links`, doubles another machine's traffic. So the pace of the steps has the last word on those (`trials`).

mod accounts;
mod congestion;
mod link_test;
mod links;
mod measures;
mod outages;
mod penalty;
mod pings;
mod remedies;
mod speeds;
mod symptoms;
mod trials;
mod waits;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_planner::Measure;
use stepwise_program::MachineId;
use stepwise_protocol::Slack;
use stepwise_protocol::control::Wait;
use stepwise_protocol::coverage::Probe;
use stepwise_trace::lag::CRAWLING_LAG;

pub(super) use self::accounts::cost_of_a_change;
use self::accounts::{Accounts, Subject};
use self::congestion::Congestion;
use self::link_test::LinkTest;
use self::links::{Link, Links};
use self::outages::Outages;
pub(super) use self::penalty::Penalty;
use self::pings::Pings;
use self::remedies::Remedies;
use self::speeds::Speeds;
use self::symptoms::Symptom;
pub(super) use self::symptoms::{Finding, Stutter};
use self::trials::{Confidence, Evidence, Trials};
pub(super) use self::trials::{MOST_LAGS_A_STEP, PaceSample};
use self::waits::Waits;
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
    waits: Waits,
    accounts: Accounts,
    remedies: Remedies,
    link_test: Option<LinkTest>,
    links: Links,
    trials: Trials,
    speeds: Speeds,
    /// Each machine's by its id, as of the last tick.
    measures: Arc<[Measure]>,
    waited: Vec<f64>,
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
        self.remedies.straggler(machine).map(|it| &it.finding)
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
        self.remedies.stragglers()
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
        self.remedies.vacated.contains(&machine) || self.holds_steps_up_badly(machine)
    }

    /// Whether they lose so much that a pause to finish the move is the lesser evil.
    pub fn holds_steps_up_badly(&self, machine: MachineId) -> bool {
        self.trials.calls_for_a_move(Subject::Machine(machine))
    }

    /// Whether a late machine has steps at a small fraction of their usual pace, so that they lose little by a pause.
    pub fn has_collapsed_steps(&self, machine: MachineId) -> bool {
        self.holds_steps_up_badly(machine) && self.trials.has_collapsed_steps(Subject::Machine(machine))
    }

    /// Whether a machine is too slow even for standbys, which every commit waits for.
    pub fn is_crawling(&self, machine: MachineId) -> bool {
        self.remedies.straggler(machine).is_some_and(|it| it.timed_lag >= Some(CRAWLING_LAG))
    }

    /// Whether a machine runs so seldom that it is of no more use than a frozen one, and how well that is known.
    pub fn stutter(&self, machine: MachineId) -> Option<Stutter> {
        self.remedies.straggler(machine)?.stutter()
    }

    /// Whether a machine has shown a sign of that just now. It may have only begun to stutter, and one that has recovered shows none.
    pub fn is_stuttering(&self, machine: MachineId, now: Duration) -> bool {
        self.remedies.straggler(machine).is_some_and(|it| it.is_stuttering(now))
    }

    /// How many times a machine has begun to stutter.
    pub fn stutter_spells(&self) -> u64 {
        self.remedies.stutters_begun
    }

    /// Each machine's lateness and speed, by its id.
    pub fn measures(&self) -> &Arc<[Measure]> {
        &self.measures
    }

    /// The seconds that each step waits for a machine because its host stalls it. Unlike its lateness, that has no bound.
    pub fn waited_for(&self, machine: MachineId) -> f64 {
        self.waited.get(machine.index()).copied().unwrap_or(0.0)
    }

    /// Takes in a machine's speed over the time `span`.
    pub fn note_speed(&mut self, machine: MachineId, speed: f64, span: Duration, now: Duration) {
        self.speeds.note(machine, speed, span, now);
    }

    /// Takes in how long one agent's steps have waited for others.
    pub fn note_waits(&mut self, waits: &[Wait]) {
        self.waits.hear(waits);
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
            let lag = self.remedies.straggler(machine)?.timed_lag?;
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
