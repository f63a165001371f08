//! How long a receiver waits for a part before it wakes a backup, and how long that stays awake. Only speed depends on this.
//!
//! All times are in nanoseconds.

use std::collections::VecDeque;

use smallvec::SmallVec;

/// A receiver at first waits this share of the usual time between steps for the last parts of a fan-in.
const PATIENCE_SHARE: f64 = 0.25;
/// It grows thrifty while backups are woken for more than this share of all its senders' steps.
const MOST_REPEATED: f64 = 0.22;
/// Thrift divides the steps that a backup stays awake for, and its root multiplies patience. This is the most.
const MOST_THRIFT: f64 = 256.0;
/// It starts at one for every so many backups in the plan, since each has more receivers to find it late.
const BACKUPS_FOR_THRIFT: f64 = 16.0;
/// A backup that has been quicker than a late machine stays awake for up to this many steps, since such a machine tends to be late again.
const MOST_STEPS_AWAKE: f64 = 16.0;
/// It stays awake for at least this many, so that its guest's ids leave in time.
const LEAST_STEPS_AWAKE: f64 = 4.0;
/// A receiver waits at least this long for the last parts of a fan-in.
const LEAST_PATIENCE: f64 = 1e6;
/// The least that patience is multiplied by, while backups win.
const LEAST_CAUTION: f64 = 0.5;
/// The most, while they lose.
const MOST_CAUTION: f64 = 8.0;
/// What each overdue receive that a part's own machine fills adds to caution, as a share of it.
const FALSE_ALARM: f64 = 0.04;
/// So many of those are undone by one that a backup fills.
const FALSE_ALARMS_FOR_A_WIN: i32 = 6;
/// A part that has sent nothing to compare it with is late once its step has been the oldest for this long, and for three times the usual.
const LONGEST_WAIT: f64 = 5e8;
/// The share that is repeated follows about this many steps.
const STEPS_REMEMBERED: f64 = 8.0;
/// A usual time is the median of this many.
const TIMES_REMEMBERED: usize = 9;
/// But it grows by no more than this factor in a step, since one stall lengthens all the steps in flight.
const MOST_GROWTH: f64 = 1.0625;

/// The latest few of some times. Their median soon forgets a plan's first steps, which wait for links and for cold memory.
#[derive(Default)]
struct Usual {
    latest: VecDeque<i64>,
    median: f64,
}

impl Usual {
    fn note(&mut self, time: i64) {
        self.latest.truncate(TIMES_REMEMBERED - 1);
        self.latest.push_front(time.max(1));
        let mut times = SmallVec::<[i64; TIMES_REMEMBERED]>::from_iter(self.latest.iter().copied());
        let median = *times.select_nth_unstable(self.latest.len() / 2).1 as f64;
        self.median = if self.latest.len() == 1 { median } else { median.min(self.median * MOST_GROWTH) };
    }
}

pub(super) struct Patience {
    /// The usual time from one step to the next, while there is work.
    period: Usual,
    /// For each fan-in, the latest few times from its quorum to its end.
    spreads: Vec<VecDeque<i64>>,
    last_ended: i64,
    caution: f64,
    thrift: f64,
    /// The share of its senders that have lately had backups woken.
    repeated: f64,
}

impl Default for Patience {
    fn default() -> Self {
        let (period, spreads) = Default::default();
        Self { period, spreads, last_ended: i64::MIN, caution: 1.0, thrift: 1.0, repeated: 0.0 }
    }
}

impl Patience {
    /// For a workspace's first plan, which has so many backups.
    pub fn among(backups: usize) -> Self {
        Self { thrift: (backups as f64 / BACKUPS_FOR_THRIFT).clamp(1.0, MOST_THRIFT), ..Self::default() }
    }

    /// For the next plan, whose machines are likely to be as late as this one's.
    pub fn successor(&self) -> Self {
        Self { caution: self.caution, thrift: self.thrift, repeated: self.repeated, ..Self::default() }
    }

    /// Until a step has ended, it cannot tell a late part from one that is only starting.
    pub fn knows_the_pace(&self) -> bool {
        !self.period.latest.is_empty()
    }

    /// Notes that the last transfer of a step has come.
    pub fn note_end(&mut self, launched: i64, now: i64) {
        self.period.note(now - launched.max(self.last_ended));
        self.last_ended = now;
    }

    /// Notes how long after its quorum a fan-in has been filled.
    pub fn note_spread(&mut self, fan_in: u32, time: i64) {
        self.spreads.resize_with(self.spreads.len().max(fan_in as usize + 1), VecDeque::new);
        self.spreads[fan_in as usize].truncate(TIMES_REMEMBERED - 1);
        self.spreads[fan_in as usize].push_front(time.max(0));
    }

    /// How long that takes even when nobody is late, as where senders take turns on a full link. A median would count the waits for
    /// backups, and so lengthen them.
    pub fn usual_spread(&self, fan_in: u32) -> i64 {
        self.spreads.get(fan_in as usize).into_iter().flatten().copied().min().unwrap_or(0)
    }

    /// Notes for what share of its senders a step had woken backups. Every receiver hears of those, so all grow thrifty together.
    pub fn note_repeated(&mut self, share: f64) {
        self.repeated += (share - self.repeated) / STEPS_REMEMBERED;
        self.thrift = (self.thrift * (1.0 + (self.repeated - MOST_REPEATED) / 2.0)).clamp(1.0, MOST_THRIFT);
    }

    /// Notes whether it was a backup that filled an overdue receive. Where machines are only busy and never stall, few do.
    pub fn note_alarm(&mut self, has_backup_won: bool) {
        let factor = (1.0 + FALSE_ALARM).powi(if has_backup_won { -FALSE_ALARMS_FOR_A_WIN } else { 1 });
        self.caution = (self.caution * factor).clamp(LEAST_CAUTION, MOST_CAUTION);
    }

    /// For how many steps a backup stays awake once it has won.
    pub fn steps_awake(&self) -> usize {
        (MOST_STEPS_AWAKE / self.thrift).max(LEAST_STEPS_AWAKE) as usize
    }

    /// From waking one of a part's backups to waking the next.
    pub fn before_next_backup(&self) -> i64 {
        self.period.median as i64 + self.after_quorum(0)
    }

    /// From a fan-in's quorum, in a step that so many others must end before. Its transfers have that many more steps to spare.
    pub fn after_quorum(&self, lead: usize) -> i64 {
        let patience =
            (self.period.median * PATIENCE_SHARE * self.caution).max(LEAST_PATIENCE) * self.thrift.sqrt();
        (patience * (1 + lead) as f64) as i64
    }

    /// From the end of the step before, whatever has come.
    pub fn without_progress(&self) -> i64 {
        (LONGEST_WAIT + 3.0 * self.period.median) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steady() -> Patience {
        let mut patience = Patience::default();
        (1..100).for_each(|step| patience.note_end(0, step * 20_000_000));
        patience
    }

    #[test]
    fn backups_are_woken_less_while_too_much_is_repeated_and_as_before_once_it_is_not() {
        let (mut patience, usual) = (steady(), steady());
        (0..200).for_each(|_| patience.note_repeated(0.4));
        assert!(
            patience.steps_awake() < usual.steps_awake() && patience.after_quorum(0) > usual.after_quorum(0)
        );
        (0..400).for_each(|_| patience.note_repeated(0.1));
        assert_eq!(
            (patience.steps_awake(), patience.after_quorum(0)),
            (usual.steps_awake(), usual.after_quorum(0))
        );
    }

    #[test]
    fn a_slow_first_step_is_soon_forgotten_and_the_next_plan_is_as_thrifty() {
        let mut patience = Patience::default();
        (0..3).for_each(|step| patience.note_end(0, 4_000_000_000 + step * 20_000_000));
        assert_eq!(patience.after_quorum(0), steady().after_quorum(0));
        (0..16).for_each(|_| patience.note_repeated(0.8));
        let next = patience.successor();
        assert!(!next.knows_the_pace() && next.steps_awake() == LEAST_STEPS_AWAKE as usize);
    }

    #[test]
    fn patience_grows_unless_one_backup_in_seven_wins() {
        let after = |one_in: u32| {
            let mut patience = steady();
            (0..80).for_each(|alarm| patience.note_alarm(alarm % one_in == 0));
            patience.after_quorum(0)
        };
        assert!(after(5) < steady().after_quorum(0) && steady().after_quorum(0) < after(10));
    }
}
