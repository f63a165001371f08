//! Measures how late a link's frames are, without synchronized clocks.
//!
//! Each frame carries the time at which it was queued, by its sender's clock. The time of its arrival less that
//! stamp is the clocks' offset plus its time in transit. The least such difference is therefore the offset plus the
//! link's best latency, and whatever a frame takes beyond the least is delay.

use std::time::{Duration, Instant};

/// The least difference is allowed to rise by one part in this many, since two clocks run at different rates.
const DRIFT_DIVISOR: u32 = 4000;

/// Microseconds on one machine's monotonic clock, modulo 2³².
pub type Stamp = u32;

/// The stamp of `now`, on a clock that started at `origin`.
pub fn stamp(origin: Instant, now: Instant) -> Stamp {
    (now - origin).as_micros() as Stamp
}

/// What a receiver knows of one link.
#[derive(Debug, Default)]
pub struct Lateness {
    /// The least difference so far, and the receiver's time when it was seen.
    least: Option<(Stamp, Stamp)>,
}

impl Lateness {
    /// How much longer than the link's best this frame took.
    pub fn measure(&mut self, sent: Stamp, received: Stamp) -> Duration {
        let difference = received.wrapping_sub(sent);
        let (least, seen) = *self.least.get_or_insert((difference, received));
        let allowed = least.wrapping_add(received.wrapping_sub(seen) / DRIFT_DIVISOR);
        let excess = difference.wrapping_sub(allowed).cast_signed();
        if excess <= 0 {
            self.least = Some((difference, received));
        }
        Duration::from_micros(excess.max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_time_beyond_the_best_latency_counts_however_the_clocks_differ() {
        for (offset, parts_a_million) in [(0, 0), (u32::MAX - 5, 100), (1 << 31, -100)] {
            let mut lateness = Lateness::default();
            // Three hours of two frames a second, so that both clocks wrap. Every hundredth frame is 80 ms late.
            for frame in 0..21_600i64 {
                let (time, late) = (frame * 500_000, if frame % 100 == 99 { 80_000 } else { 0 });
                let sent = ((time + time * parts_a_million / 1_000_000) as u32).wrapping_add(offset);
                let measured = lateness.measure(sent, (time + 30_000 + late) as u32);
                assert!((measured.as_micros() as i64 - late).abs() < 500, "{frame}: {measured:?}");
            }
        }
    }
}
