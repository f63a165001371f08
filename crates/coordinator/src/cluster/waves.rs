//! Tells machines that are arriving, which are worth waiting for, from those that only keep coming back.

use std::time::Duration;

/// Arrivals with no long calm between them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Wave {
    /// When the first came, and the last.
    span: Option<(Duration, Duration)>,
}

/// What ends a wave, and for how long one is waited for.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    calm: Duration,
    longest: Duration,
}

/// For the returns of one machine and its tasks. A machine in a crash loop is waited for only at first.
pub(crate) const OF_A_MACHINE: Limits =
    Limits { calm: Duration::from_secs(30), longest: Duration::from_secs(10) };
/// For those of all machines together, since many that restart now and then can leave no calm either.
pub(crate) const OF_THE_CLUSTER: Limits =
    Limits { calm: Duration::from_secs(6), longest: Duration::from_secs(60) };

impl Wave {
    /// Notes an arrival, and says whether more are still worth waiting for. A large cluster has `slack` times as long.
    pub fn note_arrival(&mut self, limits: Limits, slack: u32, now: Duration) -> bool {
        let going_on = self.span.filter(|&(_, last)| now - last < limits.calm);
        let first = going_on.map_or(now, |(first, _)| first);
        self.span = Some((first, now));
        now - first < limits.longest * slack
    }
}
