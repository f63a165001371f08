//! Tells early that a restore point will not last.
//!
//! Keeping old rows costs a step about as much as updating them. That is wasted on a restore point that outgrows its limit some
//! seconds after each save, since nearly any rollback comes later than that.

use std::time::Duration;

/// A restore point is given up if, as it is growing, it would outgrow its limit within this time.
const SHORTEST_LIFE: Duration = Duration::from_secs(10);
/// Its growth is timed over each of this many parts of its limit but the first, which has the rows that every step writes.
const PARTS: usize = 16;
/// It is timed over at least this many folds, so that a few large writes do not pass for a rate.
const LEAST_FOLDS: u32 = 2;
/// A restore point whose limit is no more than this costs too little to be timed.
const MOST_UNTIMED_BYTES: usize = 1 << 20;

/// What is known of how fast a snapshot grows.
#[derive(Default)]
pub(super) enum Growth {
    #[default]
    Unknown,
    Timing {
        since: Duration,
        first_bytes: usize,
        last_bytes: usize,
        folds: u32,
    },
    TooFast,
}

impl Growth {
    pub(super) fn is_too_fast(&self) -> bool {
        matches!(self, Self::TooFast)
    }

    /// Notes how many `bytes` the snapshot has kept after a fold, and the `limit` of those in a restore point.
    pub(super) fn watch(&mut self, bytes: usize, limit: usize, now: impl FnOnce() -> Duration) {
        match self {
            Self::Unknown if limit > MOST_UNTIMED_BYTES && bytes >= limit / PARTS => {
                *self = Self::Timing { since: now(), first_bytes: bytes, last_bytes: bytes, folds: 0 }
            }
            Self::Timing { since, first_bytes, last_bytes, folds } if bytes > *last_bytes => {
                (*last_bytes, *folds) = (bytes, *folds + 1);
                let grown = bytes - *first_bytes;
                if *folds >= LEAST_FOLDS && grown >= limit / PARTS {
                    let life = now().saturating_sub(*since).mul_f64(limit as f64 / grown as f64);
                    *self = if life < SHORTEST_LIFE { Self::TooFast } else { Self::Unknown };
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hundredths of its limit that a snapshot has when it is found to grow too fast, if it has these after folds so far apart.
    fn given_up_at(hundredths: impl IntoIterator<Item = usize>, apart_millis: u64) -> Option<usize> {
        let (mut growth, mut now) = (Growth::default(), Duration::ZERO);
        hundredths.into_iter().find(|&kept| {
            now += Duration::from_millis(apart_millis);
            growth.watch(kept << 20, 100 << 20, || now);
            growth.is_too_fast()
        })
    }

    #[test]
    fn only_steady_growth_that_would_soon_pass_the_limit_is_too_fast() {
        assert_eq!(given_up_at(0..100, 90), Some(14));
        assert_eq!(given_up_at(0..100, 110), None);
        assert_eq!(given_up_at((0..30).chain((30..100).step_by(2)), 110), Some(40), "it speeds up");
        assert_eq!(given_up_at([30, 60, 60, 60], 1), None, "two large writes");
        assert_eq!(given_up_at([20, 22, 23, 24, 24], 1), None, "the same rows again and again");
    }
}
