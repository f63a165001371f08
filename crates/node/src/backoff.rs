//! Slows a task's saves, copies and scrubs while steps suffer from them, and lets them speed up again when steps do not.
//!
//! A task cannot see who else uses its link, its cores or the store's. It can see how often steps end, and every task of
//! a workspace sees the same, so they all give way together.
//!
//! Steps may be slow for a reason that giving way does not cure, such as the fixed cost of keeping old rows for a save, or the
//! failure that a new copy follows. So they are also compared with how they go at the least rate.

use std::time::{Duration, Instant};

/// The time between steps is judged over at least this long.
const WINDOW: Duration = Duration::from_secs(1);
/// The time between steps is judged over at least this many steps.
const WINDOW_STEPS: u32 = 8;
/// Saves give way while steps take this much longer than they do with no save.
const TOLERATED_SLOWDOWN: f64 = 1.25;
/// Saves give way only if steps also take this much longer than they do beside a save at the least rate.
const TOLERATED_OVER_LEAST: f64 = 1.15;
/// However much steps suffer, a machine's tasks together save this fast, so that a large save ends.
const LEAST_BYTES_A_SECOND: f64 = 24e6;
/// Nor does it take more than this many times as long as planned, so that it ends before a training loop's next is due.
const MOST_STRETCH: f64 = 3.0;
/// A longer gap between two steps is a pause in training, and says nothing of their speed.
const PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Backoff {
    /// The usual seconds between two steps while nothing is being saved.
    calm_seconds: Option<f64>,
    /// The same while a save goes at about the least rate. It fades toward the calm figure between saves.
    least_rate_seconds: f64,
    window: Option<Window>,
    /// The most bytes a second that saves may take, if steps have suffered from more.
    limit: Option<f64>,
    /// The task's share of its machine's budget, if it has been told of one.
    share: Option<f64>,
}

struct Window {
    began: Instant,
    last_step: Instant,
    steps: u32,
    /// The fastest that a save was going at any of its steps.
    save_rate: Option<f64>,
}

impl Backoff {
    pub fn set_share(&mut self, share: f64) {
        self.share = Some(share);
    }

    /// The rate for a save that would otherwise go at `wanted`.
    pub fn limit(&self, wanted: f64) -> f64 {
        self.limit.map_or(wanted, |limit| limit.clamp(wanted / MOST_STRETCH, wanted))
    }

    /// `save_rate` is the bytes a second that saves were allowed, if there are any.
    pub fn note_step_ended(&mut self, now: Instant, save_rate: Option<f64>) {
        let fresh = Window { began: now, last_step: now, steps: 0, save_rate: None };
        let Some(window) = self.window.as_mut().filter(|window| now - window.last_step < PAUSE) else {
            self.window = Some(fresh);
            return;
        };
        window.last_step = now;
        window.steps += 1;
        window.save_rate = window.save_rate.into_iter().chain(save_rate).reduce(f64::max);
        if now - window.began < WINDOW || window.steps < WINDOW_STEPS {
            return;
        }
        let seconds = (now - window.began).as_secs_f64() / f64::from(window.steps);
        match std::mem::replace(window, fresh).save_rate {
            Some(rate) => self.adjust_limit(rate, seconds),
            None => {
                self.calm_seconds =
                    Some(self.calm_seconds.map_or(seconds, |calm| (3.0 * calm + seconds) / 4.0));
                self.least_rate_seconds += (seconds - self.least_rate_seconds) / 16.0;
            }
        }
    }

    /// Follows a window in which a step took these seconds, beside a save at this rate.
    fn adjust_limit(&mut self, rate: f64, seconds: f64) {
        let least = LEAST_BYTES_A_SECOND * self.share.unwrap_or(1.0);
        if rate < 1.5 * least {
            self.least_rate_seconds = self.least_rate_seconds.midpoint(seconds);
        }
        let is_slow = self.calm_seconds.is_some_and(|calm| seconds > TOLERATED_SLOWDOWN * calm);
        self.limit = if is_slow && seconds > TOLERATED_OVER_LEAST * self.least_rate_seconds {
            Some(least.max(0.75 * rate))
        } else {
            self.limit.map(|limit| limit.max(1.15 * rate))
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate of a save after a minute, if the seconds of a step depend so on its rate.
    fn settled_rate(wanted: f64, step_seconds: impl Fn(f64) -> f64) -> f64 {
        let (mut backoff, began, mut age) = (Backoff::default(), Instant::now(), 0.0);
        while age < 70.0 {
            let rate = (age > 10.0).then(|| backoff.limit(wanted));
            age += step_seconds(rate.unwrap_or(0.0));
            backoff.note_step_ended(began + Duration::from_secs_f64(age), rate);
        }
        backoff.limit(wanted)
    }

    #[test]
    fn a_save_takes_what_steps_can_spare_and_never_stops() {
        assert_eq!(settled_rate(1e9, |_| 0.05), 1e9);
        assert!((70e6..125e6).contains(&settled_rate(300e6, |rate| 0.05 * (1.0 + rate / 400e6))));
        let narrow_link = |rate| 0.05 * (1.0 + rate / 20e6);
        assert!((LEAST_BYTES_A_SECOND..50e6).contains(&settled_rate(100e6, narrow_link)));
        assert_eq!(settled_rate(600e6, narrow_link), 600e6 / MOST_STRETCH);
    }

    #[test]
    fn a_save_does_not_crawl_when_steps_gain_nothing_by_it() {
        assert_eq!(settled_rate(100e6, |rate| if rate > 0.0 { 0.1 } else { 0.05 }), 100e6);
    }
}
