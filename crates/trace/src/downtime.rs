//! Tells a process or a link that is down for most of the time, however briefly each time, from one that stalls now and then.
//!
//! Among hundreds of processes and thousands of links some are always in a short stall, and steps get on all the same. So short
//! stalls count only where they are the rule.

use std::time::Duration;

/// Something is mostly down once it has lately been down for this much longer than it has been up.
const MOSTLY_DOWN: Duration = Duration::from_millis(500);
/// One stall adds no more than this, so it takes several.
const MOST_FOR_ONE_STALL: Duration = Duration::from_millis(400);
/// The balance grows no further, so that the verdict soon follows a recovery.
const MOST_BALANCE: Duration = Duration::from_millis(800);
/// A thread that wakes this late, though it was not waiting for a core, was halted.
const SHORTEST_HALT: Duration = Duration::from_millis(5);
/// An agent looks at its links this often.
const TICK: Duration = Duration::from_millis(100);
/// A link that holds a frame up for less than this is only slow. TCP waits for 0.2 s before it sends anything again.
const SHORTEST_SILENCE: Duration = Duration::from_millis(150);
/// A silence of this length counts by itself, as a machine's does.
const LONG_SILENCE: Duration = Duration::from_millis(500);
/// What a link brings counts as the time that it would take at this rate, so one that carries bulk in bursts is not mostly down.
const SLOW_BYTES_A_SECOND: f64 = 128e3;
/// Two pings are equally late if they differ by less than this.
const PING_JITTER: Duration = Duration::from_millis(50);
/// Once this many pings in a row have been as late as the one before, that lateness is no silence.
const STEADY_PINGS: u32 = 3;

/// By how much something's recent time down has exceeded its time up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Downtime {
    balance: Duration,
}

impl Downtime {
    /// Takes in one wake of a thread of the process. It had meant to sleep for `slept`, and was `late` beyond any wait for a core.
    pub fn note_wake(&mut self, slept: Duration, late: Duration) {
        if late >= SHORTEST_HALT {
            // The wake is a sample, and stands for its whole sleep.
            self.note_down(late.max(slept));
        } else {
            self.note_up(slept);
        }
    }

    /// Whether it has lately been down for most of the time.
    pub fn is_mostly_down(&self) -> bool {
        self.balance >= MOSTLY_DOWN
    }

    /// Whether it has just been down, so that it should be looked at again soon.
    pub fn is_in_doubt(&self) -> bool {
        !self.balance.is_zero()
    }

    fn note_up(&mut self, time: Duration) {
        self.balance = self.balance.saturating_sub(time);
    }

    fn note_down(&mut self, time: Duration) {
        self.balance = MOST_BALANCE.min(self.balance + time.min(MOST_FOR_ONE_STALL));
    }
}

/// Finds the times for which a link brought nothing, though something had been sent. It counts in its agent's ticks, so a pause of
/// that agent blames no link.
#[derive(Debug, Default)]
pub struct LinkSilences {
    downtime: Downtime,
    /// The ticks since the link last brought anything.
    quiet_ticks: u32,
    /// How late the last ping was, and how many in a row have been as late as the one before.
    last_ping: (Duration, u32),
    /// How late every frame seems to be, because one end's clock has slipped or the way has become longer.
    usual_lateness: Duration,
}

impl LinkSilences {
    /// Counts one of the agent's ticks.
    pub fn tick(&mut self) {
        self.quiet_ticks = self.quiet_ticks.saturating_add(1);
    }

    /// Notes that the link has carried more of a long frame, though it has brought nothing to read.
    pub fn note_busy(&mut self) {
        self.downtime.note_up(TICK * std::mem::take(&mut self.quiet_ticks));
    }

    /// Takes in how late a frame is, and gives the time for which the link held it up. A link that brings its pings at their own pace
    /// holds nothing up, however late they all seem.
    pub fn note_frame(&mut self, late: Duration, is_ping: bool) -> Duration {
        self.usual_lateness = self.usual_lateness.min(late);
        if is_ping {
            let (last, steady) = self.last_ping;
            let steady = if late.abs_diff(last) < PING_JITTER { steady.saturating_add(1) } else { 0 };
            self.last_ping = (late, steady);
            if steady >= STEADY_PINGS {
                self.usual_lateness = late;
            }
        }
        late - self.usual_lateness
    }

    /// Notes that the link has brought these bytes, which were `late`. Gives the length of the silence that this ends, if it counts.
    pub fn note_read(&mut self, bytes: u64, late: Duration) -> Option<Duration> {
        self.downtime.note_up(Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_A_SECOND));
        let quiet = TICK * std::mem::take(&mut self.quiet_ticks);
        let silence = quiet.min(late);
        if silence < SHORTEST_SILENCE {
            self.downtime.note_up(quiet);
            return None;
        }
        self.downtime.note_up(quiet - silence);
        self.downtime.note_down(silence);
        (silence >= LONG_SILENCE || self.downtime.is_mostly_down()).then_some(silence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn millis(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// The percentage of a minute for which a process is taken to be mostly down, if it is halted and runs by turns.
    fn percent_down(halt: u64, lull: u64) -> u64 {
        let (mut downtime, mut now, mut down) = (Downtime::default(), 0, 0);
        for wake in 0u64.. {
            let sleep = 50 + wake * 37 % 101;
            let late = halt.saturating_sub((now + sleep) % (halt + lull));
            down += u64::from(downtime.is_mostly_down()) * (sleep + late);
            downtime.note_wake(millis(sleep), millis(late));
            now += sleep + late;
            if now >= 60_000 {
                break;
            }
        }
        100 * down / now
    }

    #[test]
    fn a_process_is_mostly_down_only_if_its_halts_outweigh_its_lulls() {
        for (halt, lull) in [(30, 2), (100, 10), (300, 4), (300, 50), (1000, 20)] {
            assert!(percent_down(halt, lull) >= 95, "{halt}, {lull}");
        }
        for (halt, lull) in [(0, 100), (30, 100), (300, 700), (1000, 1500)] {
            assert!(percent_down(halt, lull) <= 10, "{halt}, {lull}");
        }
    }

    /// The silence that is counted in a hundred rounds. In each, frames flow for `busy` ticks, and then one comes after `quiet` more.
    fn counted(busy: u32, quiet: u32, bytes: u64, late: u64) -> Duration {
        let mut link = LinkSilences::default();
        let mut read_after = |ticks, late| {
            (0..ticks).for_each(|_| link.tick());
            link.note_read(bytes, millis(late)).unwrap_or_default()
        };
        (0..100)
            .map(|_| (0..busy).map(|_| read_after(1, 0)).sum::<Duration>() + read_after(quiet, late))
            .sum()
    }

    #[test]
    fn a_links_silence_counts_if_it_holds_a_frame_up_and_is_long_or_the_rule() {
        assert_eq!(counted(50, 7, 100, 700), 100 * millis(700));
        assert_eq!(counted(0, 3, 100, 300), 99 * millis(300));
        assert_eq!(counted(0, 3, 64 << 10, 300), Duration::ZERO, "it shares a busy network");
        assert_eq!(counted(5, 3, 100, 300), Duration::ZERO, "it mostly works");
        assert_eq!(counted(0, 20, 100, 0), Duration::ZERO, "nothing had been sent");
        assert_eq!(counted(0, 1, 100, 9000), Duration::ZERO, "it is slow, and never silent");
    }

    #[test]
    fn pings_that_all_seem_late_are_no_silence_and_hide_none() {
        for slip in [300, 1000, 60_000] {
            let mut link = LinkSilences::default();
            let mut ping_after = |ticks: u32, late: u64| {
                (0..ticks).for_each(|_| link.tick());
                let held_up = link.note_frame(millis(slip + late), true);
                link.note_read(20, held_up).unwrap_or_default()
            };
            let counted: Duration = (0..100).map(|ping| ping_after(5, ping % 3 * 10)).sum();
            assert!(counted <= millis(2000), "{slip}: {counted:?}");
            for _ in 0..10 {
                let burst =
                    [(20, 1500), (0, 1000), (0, 500), (0, 0)].map(|(ticks, late)| ping_after(ticks, late));
                assert_eq!(burst.iter().sum::<Duration>(), millis(1500));
            }
        }
    }
}
