//! Hedged requests: one that takes far longer than its like usually do is sent again, and the first answer counts.
//!
//! A save waits for its slowest part. With thousands of requests in each, one that hangs would hold up every save.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// A request is sent again when it has taken this many times the usual, but never sooner than [`LEAST_DELAY`].
const TIMES_THE_USUAL: u32 = 3;
/// The shortest wait before a slow request is sent a second time.
const LEAST_DELAY: Duration = Duration::from_secs(2);

/// How long one kind of request usually takes.
pub(crate) struct Hedge {
    usual_micros: AtomicU64,
}

impl Hedge {
    pub fn new(guess: Duration) -> Self {
        Self { usual_micros: AtomicU64::new(guess.as_micros() as u64) }
    }

    /// Runs a request that may safely be repeated, twice at once at most. It fails when the first try does.
    pub async fn run<T, F: Future<Output = io::Result<T>>>(&self, request: impl Fn() -> F) -> io::Result<T> {
        let delay = LEAST_DELAY.max(TIMES_THE_USUAL * Duration::from_micros(self.usual_micros.load(Relaxed)));
        let timed = async || {
            let began = Instant::now();
            request().await.inspect(|_| self.learn(began.elapsed()))
        };
        // The first try is never given up, since the store may only be slow. Each later one has longer than the last.
        let later_tries = async {
            let mut allowed = 2 * delay;
            sleep(delay).await;
            loop {
                let deadline = Instant::now() + allowed;
                if let Ok(Ok(answer)) = timeout_at(deadline, timed()).await {
                    return answer;
                }
                sleep_until(deadline).await;
                allowed += delay;
            }
        };
        tokio::select! {
            outcome = timed() => outcome,
            answer = later_tries => Ok(answer),
        }
    }

    /// It follows a store that slows down sooner than one that speeds up, so as to add little to an overload.
    fn learn(&self, took: Duration) {
        let (usual, took) = (self.usual_micros.load(Relaxed), took.as_micros() as u64);
        let learnt = if took > usual { usual.midpoint(took) } else { (7 * usual + took) / 8 };
        self.usual_micros.store(learnt, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The seconds that a request takes, and how many tries it makes, if its tries take these seconds each.
    async fn run(hedge: &Hedge, seconds: &[u64]) -> (u64, usize) {
        let (tries, began) = (Cell::new(0), Instant::now());
        let request = || async {
            sleep(Duration::from_secs(seconds[tries.replace(tries.get() + 1)])).await;
            Ok(())
        };
        hedge.run(request).await.unwrap();
        (began.elapsed().as_secs(), tries.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_hangs_is_sent_again_but_one_to_a_slow_store_is_not() {
        let hedge = Hedge::new(Duration::ZERO);
        assert_eq!(run(&hedge, &[40, 0]).await, (2, 2));
        assert_eq!(run(&hedge, &[40, 40, 0]).await, (6, 3));
        assert_eq!(run(&hedge, &[40, 40, 40, 0]).await, (12, 4));
        assert_eq!(run(&hedge, &[5, 5]).await, (5, 2));
        assert_eq!(run(&hedge, &[5]).await, (5, 1));
    }
}
