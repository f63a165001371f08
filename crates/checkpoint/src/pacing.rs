//! Spreads the body of a write over time.
//!
//! TCP would send a whole part as fast as the link goes, and fill its queue. A step waits for the slowest of its machines, and during
//! a save one of them is always in the middle of a part.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// A paced write sends this much at a time, which takes a link of 10 Gbit/s a fifth of a millisecond.
const BURST_BYTES: usize = 256 << 10;
/// No write is spread over longer than this, so that its pace is never taken for a slow store.
const LONGEST_SPREAD: Duration = Duration::from_millis(400);

/// Bytes a second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WriteRate(pub f64);

pub(crate) struct Pacer {
    bytes_a_second: f64,
    began: Instant,
    sent_bytes: usize,
    next_burst: Pin<Box<Sleep>>,
}

impl Pacer {
    pub fn new(WriteRate(rate): WriteRate, bytes: usize) -> Self {
        let (bytes_a_second, began) = (rate.max(bytes as f64 / LONGEST_SPREAD.as_secs_f64()), Instant::now());
        Self { bytes_a_second, began, sent_bytes: 0, next_burst: Box::pin(sleep_until(began)) }
    }

    /// Ready when so many more bytes may go.
    pub fn poll_send(&mut self, bytes: usize, context: &mut Context<'_>) -> Poll<()> {
        let in_earlier_bursts = self.sent_bytes - self.sent_bytes % BURST_BYTES;
        let due = self.began + Duration::from_secs_f64(in_earlier_bursts as f64 / self.bytes_a_second);
        if due > Instant::now() {
            self.next_burst.as_mut().reset(due);
            ready!(self.next_burst.as_mut().poll(context));
        }
        self.sent_bytes += bytes;
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The millisecond at which each half of a burst goes.
    async fn times(bursts: usize, bursts_a_second: f64) -> Vec<u128> {
        let mut pacer = Pacer::new(WriteRate(bursts_a_second * BURST_BYTES as f64), bursts * BURST_BYTES);
        let mut times = Vec::new();
        for _ in 0..2 * bursts {
            std::future::poll_fn(|context| pacer.poll_send(BURST_BYTES / 2, context)).await;
            times.push(pacer.began.elapsed().as_millis());
        }
        times
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_goes_in_even_bursts_and_is_never_spread_for_long() {
        assert_eq!(times(3, 100.0).await, [0, 0, 10, 10, 20, 20]);
        assert_eq!(times(4, 0.1).await, [0, 0, 100, 100, 200, 200, 300, 300]);
    }
}
