//! Lets the pace of the steps decide on the remedies for lateness that can do harm.
//!
//! A straggler's shards may hand over, and plans may go round a slow link. Either doubles the traffic of another machine. And a
//! link that the steps themselves fill is as late as a slow one. So such a remedy waits until the steps have lost about as much time
//! as a mistake would cost. It is then on *trial*, and is undone if they become slower still.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{PlanId, WorkspaceId};

use super::accounts::Subject;
use crate::planner::Fingerprint;

/// How many of the newest windows of steps their usual paces are taken from.
const WINDOWS_KEPT: usize = 64;
/// Steps have slowed if they take this many times as long as is usual.
const SLOWED: f64 = 1.4;
/// They have collapsed if they take this many times as long.
const COLLAPSED: f64 = 3.5;
/// A lag matters to steps that take no more than this many times as long.
pub const MOST_LAGS_A_STEP: f64 = 5.0;
/// A remedy that can do harm is tried once steps have lost this much time, in windows that were all slow.
const COST_OF_A_MISTAKE: Duration = Duration::from_secs(1);
/// A late machine's shards move away once steps have lost this much time beside it, and no hand-over has ended that.
const COST_OF_A_MOVE: Duration = Duration::from_secs(4);
/// A window that is not slow forgives this share of its own length. A host's stalls come in spells, with quick windows between them.
const FORGIVEN_SHARE: f64 = 0.5;
/// A remedy is judged by the best of this many windows of steps.
const TRIAL_WINDOWS: u32 = 4;
/// A remedy is undone if steps are slower with it by more than this factor.
const TRIAL_MARGIN: f64 = 1.05;
/// A machine may have been late for this long when it is found, so the pace of that time does not count as usual.
const TIME_TO_FIND_A_MACHINE: Duration = Duration::from_secs(3);
/// The same for a link, which is timed less often.
const TIME_TO_FIND_A_LINK: Duration = Duration::from_secs(10);

type StepId = (WorkspaceId, Fingerprint);

/// How well it is known that lateness is not just a queue of the steps' own data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confidence {
    /// Only steps that have become slower would show it.
    Low,
    /// So would those, but if it is not known how fast they were before, a trial has to.
    Fair,
    /// No queue would explain it.
    High,
}

#[derive(Clone, Copy, Debug)]
pub struct Evidence {
    pub subject: Subject,
    pub lag: Duration,
    pub confidence: Confidence,
}

/// The pace of some successive steps of one plan.
#[derive(Clone, Copy, Debug)]
pub struct PaceSample {
    pub step: StepId,
    pub plan: PlanId,
    pub steps: u32,
    /// The time for each.
    pub seconds: f64,
    pub ended_at: Duration,
}

#[derive(Debug, Default)]
pub struct Trials {
    /// The newest comes last.
    samples: VecDeque<PaceSample>,
    cases: BTreeMap<Subject, Case>,
    /// When each machine last took over another's shards. It has more traffic since, so no earlier pace is usual for it.
    taken_over_at: BTreeMap<MachineId, Duration>,
}

#[derive(Debug)]
struct Case {
    evidence: Evidence,
    stage: Stage,
    accounts: BTreeMap<StepId, Account>,
    has_taken_over: bool,
    has_slowed_steps: bool,
    is_worth_a_move: bool,
    has_collapsed_steps: bool,
    has_failed_trial: bool,
}

/// What one step has lost while the subject has been late.
#[derive(Debug)]
struct Account {
    usual_seconds: f64,
    /// In the last few windows, which were all slow.
    lost_seconds: f64,
    /// In all of them, less what has been forgiven.
    owed_seconds: f64,
}

impl Account {
    fn new(usual_seconds: f64) -> Self {
        Self { usual_seconds, lost_seconds: 0.0, owed_seconds: 0.0 }
    }
}

#[derive(Debug)]
enum Stage {
    Watched,
    /// The remedy is due. This much of the lag may not show in the steps' latest pace yet.
    Due(Duration),
    OnTrial(BTreeMap<StepId, Comparison>),
    Kept,
}

/// One step's pace before a remedy, and on the plans that came with it.
#[derive(Debug)]
struct Comparison {
    old_plan: PlanId,
    old_seconds: f64,
    windows: u32,
    best_seconds: f64,
}

impl Trials {
    /// Whether the remedy for a subject should be in force.
    pub fn calls_for_remedy(&self, subject: Subject) -> bool {
        self.cases.get(&subject).is_some_and(|case| !matches!(case.stage, Stage::Watched))
    }

    /// Whether steps have lost enough time beside the subject to justify its remedy.
    pub fn has_slowed_steps(&self, subject: Subject) -> bool {
        self.cases.get(&subject).is_some_and(|case| case.has_slowed_steps)
    }

    /// Whether they have lost enough to justify moving its shards, and have not done worse for that.
    pub fn calls_for_a_move(&self, subject: Subject) -> bool {
        self.cases.get(&subject).is_some_and(|case| case.is_worth_a_move)
    }

    /// Whether the last window of steps beside it took several times as long as is usual.
    pub fn has_collapsed_steps(&self, subject: Subject) -> bool {
        self.cases.get(&subject).is_some_and(|case| case.has_collapsed_steps)
    }

    /// Whether steps have been found to do better without the remedy.
    pub fn has_rejected_remedy(&self, subject: Subject) -> bool {
        self.cases.get(&subject).is_some_and(|case| case.has_failed_trial) && !self.calls_for_remedy(subject)
    }

    /// Takes in all that is late now.
    pub fn review(&mut self, late: &[Evidence], now: Duration) {
        self.cases.retain(|subject, _| late.iter().any(|evidence| evidence.subject == *subject));
        for &evidence in late {
            let mut case = self.cases.remove(&evidence.subject).unwrap_or_else(|| self.open(evidence, now));
            case.evidence = evidence;
            let is_plain = evidence.confidence == Confidence::High && !case.has_failed_trial;
            if is_plain && matches!(case.stage, Stage::Watched) {
                case.stage = Stage::Due(evidence.lag);
            }
            self.cases.insert(evidence.subject, case);
        }
    }

    /// Takes in a window of steps. `uses` says which machines their plan has.
    pub fn note_pace(&mut self, sample: PaceSample, uses: impl Fn(MachineId) -> bool) {
        if self.samples.len() == WINDOWS_KEPT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        for (subject, case) in &mut self.cases {
            match *subject {
                _ if matches!(case.stage, Stage::OnTrial(_)) => case.judge(sample),
                Subject::Machine(machine) if uses(machine) => case.watch(sample),
                Subject::Link(one, other) if uses(one) && uses(other) => case.watch(sample),
                _ => {}
            }
        }
    }

    /// Begins the trial of a remedy that was due, and has now been applied.
    pub fn note_applied(&mut self, subject: Subject) {
        let Some(case) = self.cases.get_mut(&subject) else { return };
        if let Stage::Due(unseen_lag) = case.stage {
            let comparison = |sample: &PaceSample| {
                let old_seconds = sample.seconds + unseen_lag.as_secs_f64();
                (
                    sample.step,
                    Comparison {
                        old_plan: sample.plan,
                        old_seconds,
                        windows: 0,
                        best_seconds: f64::INFINITY,
                    },
                )
            };
            let mut comparisons = BTreeMap::new();
            comparisons.extend(self.samples.iter().map(comparison));
            case.stage = Stage::OnTrial(comparisons);
        }
    }

    /// Notes that a machine has become the home of another's shard.
    pub fn note_taken_over(&mut self, machine: MachineId, now: Duration) {
        self.taken_over_at.insert(machine, now);
        if let Some(case) = self.cases.get_mut(&Subject::Machine(machine)) {
            case.accounts.clear();
            case.has_taken_over = true;
        }
    }

    fn open(&self, evidence: Evidence, now: Duration) -> Case {
        let (taken_over_at, time_to_find) = match evidence.subject {
            Subject::Machine(machine) => (self.taken_over_at.get(&machine).copied(), TIME_TO_FIND_A_MACHINE),
            Subject::Link(..) => (None, TIME_TO_FIND_A_LINK),
        };
        let is_usual =
            |it: &&PaceSample| Some(it.ended_at) > taken_over_at && it.ended_at + time_to_find <= now;
        let mut paces = BTreeMap::<_, Vec<_>>::new();
        self.samples
            .iter()
            .filter(is_usual)
            .for_each(|it| paces.entry(it.step).or_default().push(it.seconds));
        // The best would make every noisy spell a slowdown, and the median might include the lateness itself.
        let account = |(step, paces)| Some((step, Account::new(stepwise_planner::quantile(paces, 0.25)?)));
        Case {
            evidence,
            stage: Stage::Watched,
            accounts: paces.into_iter().filter_map(account).collect(),
            has_taken_over: taken_over_at.is_some(),
            has_slowed_steps: false,
            is_worth_a_move: false,
            has_collapsed_steps: false,
            has_failed_trial: false,
        }
    }
}

impl Case {
    fn watch(&mut self, sample: PaceSample) {
        // Lateness that came with a neighbour's shards is their traffic, and handing them on would not end it.
        let is_excused = self.has_taken_over || self.evidence.confidence == Confidence::Low;
        let usual_seconds = if is_excused { sample.seconds } else { 0.0 };
        let account = self.accounts.entry(sample.step).or_insert(Account::new(usual_seconds));
        let (usual, lag) = (account.usual_seconds, self.evidence.lag.as_secs_f64());
        let excess = sample.seconds - usual;
        let does_lag_matter = MOST_LAGS_A_STEP * lag >= if usual > 0.0 { usual } else { sample.seconds };
        let (is_slow, steps) = (does_lag_matter && sample.seconds > SLOWED * usual, f64::from(sample.steps));
        let has_lost_lag = is_slow && 2.0 * excess >= lag;
        account.lost_seconds = if has_lost_lag { account.lost_seconds + excess * steps } else { 0.0 };
        // Behind a thin link a ping waits for the data of many steps, so its lag may be far longer than any one of them.
        let is_owed = has_lost_lag || is_slow && usual > 0.0;
        let owed = if is_owed { excess } else { -FORGIVEN_SHARE * sample.seconds };
        account.owed_seconds = (account.owed_seconds + owed * steps).max(0.0);
        self.has_collapsed_steps = usual > 0.0 && sample.seconds > COLLAPSED * usual;
        // A hand-over that has just become due goes first.
        let owes_a_move = account.owed_seconds >= COST_OF_A_MOVE.as_secs_f64();
        self.is_worth_a_move |= owes_a_move && !matches!(self.stage, Stage::Watched);
        if owes_a_move || account.lost_seconds >= COST_OF_A_MISTAKE.as_secs_f64() {
            self.has_slowed_steps = true;
            if matches!(self.stage, Stage::Watched | Stage::Due(_)) {
                self.stage = Stage::Due(Duration::ZERO);
            }
        }
    }

    fn judge(&mut self, sample: PaceSample) {
        let Stage::OnTrial(comparisons) = &mut self.stage else { return };
        let Some(comparison) = comparisons.get_mut(&sample.step).filter(|it| it.old_plan != sample.plan)
        else {
            return;
        };
        comparison.windows += 1;
        comparison.best_seconds = comparison.best_seconds.min(sample.seconds);
        if comparison.windows < TRIAL_WINDOWS {
            return;
        }
        if comparison.best_seconds <= TRIAL_MARGIN * comparison.old_seconds {
            self.accounts.values_mut().for_each(|account| *account = Account::new(account.usual_seconds));
            self.stage = Stage::Kept;
            return;
        }
        Probe::RemedyWasUndone.hit();
        tracing::info!(subject = ?self.evidence.subject, ?comparison, "steps did better before this was avoided");
        // It is tried again only if steps become clearly slower than they were when it was tried this time.
        let account = |it: &Comparison| Account::new(it.old_seconds);
        self.accounts = comparisons.iter().map(|(&step, it)| (step, account(it))).collect();
        (self.has_failed_trial, self.is_worth_a_move) = (true, false);
        self.stage = Stage::Watched;
    }
}
