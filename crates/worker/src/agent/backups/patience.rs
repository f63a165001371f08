//! How long a receiver waits for a part before it wakes a backup. Only speed depends on this.
//!
//! All times are in nanoseconds.

/// A receiver at first waits this share of the usual time between steps for the last parts of a fan-in.
const PATIENCE_SHARE: f64 = 0.25;
/// It waits longer while backups are woken for more than this share of its senders' steps.
const MOST_REPEATED: f64 = 0.2;
/// A receiver waits at least this long for the last parts of a fan-in.
const LEAST_PATIENCE: f64 = 1e6;
/// The least that patience is multiplied by, while backups win.
const LEAST_CAUTION: f64 = 0.5;
/// The most, while they lose or too much work is repeated.
const MOST_CAUTION: f64 = 8.0;
/// What each overdue receive that a part's own machine fills adds to caution, as a share of it.
const FALSE_ALARM: f64 = 0.04;
/// So many of those are undone by one that a backup fills.
const FALSE_ALARMS_FOR_A_WIN: i32 = 3;
/// A part that has sent nothing to compare it with is late once its step has taken this long, and three times the usual.
const LONGEST_WAIT: f64 = 5e8;
/// The usual times follow about this many steps.
const STEPS_REMEMBERED: f64 = 16.0;

pub(super) struct Patience {
    /// The usual time from one step to the next, while there is work.
    period: f64,
    /// The usual time from a step's launch to its last transfer.
    latency: f64,
    last_ended: i64,
    caution: f64,
    /// The share of its senders that have lately had backups woken.
    repeated: f64,
}

impl Default for Patience {
    fn default() -> Self {
        Self { period: 0.0, latency: 0.0, last_ended: i64::MIN, caution: 1.0, repeated: 0.0 }
    }
}

impl Patience {
    /// Notes that the last transfer of a step has come.
    pub fn note_end(&mut self, launched: i64, now: i64) {
        let follow = |usual: &mut f64, time: i64| {
            let time = time.max(1) as f64;
            *usual += if *usual == 0.0 { time } else { (time.min(2.0 * *usual) - *usual) / STEPS_REMEMBERED };
        };
        follow(&mut self.period, now - launched.max(self.last_ended));
        follow(&mut self.latency, now - launched);
        self.last_ended = now;
    }

    /// Notes for what share of its senders a step had woken backups. Every receiver hears of those, so all grow cautious together.
    pub fn note_repeated(&mut self, share: f64) {
        self.repeated += (share - self.repeated) / STEPS_REMEMBERED;
        self.grow_cautious(1.0 + (self.repeated - MOST_REPEATED).max(0.0) / 4.0);
    }

    /// Notes whether it was a backup that filled an overdue receive. Where machines are only busy and never stall, few do.
    pub fn note_alarm(&mut self, has_backup_won: bool) {
        self.grow_cautious((1.0 + FALSE_ALARM).powi(if has_backup_won {
            -FALSE_ALARMS_FOR_A_WIN
        } else {
            1
        }));
    }

    fn grow_cautious(&mut self, factor: f64) {
        self.caution = (self.caution * factor).clamp(LEAST_CAUTION, MOST_CAUTION);
    }

    /// From waking one of a part's backups to waking the next.
    pub fn before_next_backup(&self) -> i64 {
        self.period as i64 + self.after_quorum(0)
    }

    /// From a fan-in's quorum, in a step that so many others must end before. Its transfers have that many more steps to spare.
    pub fn after_quorum(&self, lead: usize) -> i64 {
        ((self.period * PATIENCE_SHARE * self.caution).max(LEAST_PATIENCE) * (1 + lead) as f64) as i64
    }

    /// From a step's launch, whatever has come.
    pub fn after_launch(&self) -> i64 {
        (LONGEST_WAIT + 3.0 * self.latency) as i64
    }
}
