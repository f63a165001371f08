//! Paces agents' TLS handshakes, so that a thousand of them cannot keep a master from its election.
//!
//! A handshake is the costliest thing that a master does for a caller, and it does them on the thread that runs
//! Raft. So an agent says what it is in one byte ahead of the handshake. The byte proves nothing, and can only put
//! its sender behind others.
//!
//! Strangers are paced too. An address whose handshakes keep failing joins a slow queue, which all such addresses share. It is
//! not banned, since a member may be calling from there as well.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

/// Not the first byte of a TLS record, nor of a hello.
pub(crate) const AGENT: u8 = 0xA7;
/// While agents could only be sent elsewhere, one is let in this often.
const TRICKLE: Duration = Duration::from_millis(10);
/// An address is paced while it has failed more handshakes than this, each within `FAILURE_MEMORY` of the last.
const FREE_FAILURES: u32 = 256;
/// An address's failed handshakes are forgotten once it has had none for this long.
const FAILURE_MEMORY: Duration = Duration::from_secs(5);
/// The most addresses whose failed handshakes are remembered.
const MOST_ADDRESSES: usize = 4096;
/// The time between two paced handshakes.
const PACE: Duration = Duration::from_millis(2);
/// A paced caller that would wait longer than this is hung up on, and may call again. A longer queue would outlast its callers.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

pub(crate) struct HandshakeLimiter {
    is_wanted: Box<dyn Fn() -> bool + Send + Sync>,
    /// When the next unwanted one may come in.
    next: Mutex<Instant>,
    /// Held for a turn of the event loop by each caller that is no agent.
    others: Mutex<()>,
    /// How many handshakes each address has failed, and when it last did.
    failures: std::sync::Mutex<HashMap<IpAddr, (u32, Instant)>>,
    /// When the next paced caller may come in, and the next paced agent. A master never waits behind agents.
    next_paced: [Mutex<Instant>; 2],
}

/// A handshake under way. However it ends, it counts as failed unless [`Self::succeed`] is called.
pub(crate) struct Attempt<'a> {
    limiter: &'a HandshakeLimiter,
    from: Option<IpAddr>,
}

impl Attempt<'_> {
    pub fn succeed(mut self) {
        self.from = None;
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let Some(from) = self.from else { return };
        let (count, mut failures) = (self.limiter.recent_failures(from), self.limiter.failures());
        if count == 0 && failures.len() >= MOST_ADDRESSES {
            failures.retain(|_, (_, last)| last.elapsed() < FAILURE_MEMORY);
        }
        if count > 0 || failures.len() < MOST_ADDRESSES {
            failures.insert(from, (count.saturating_add(1), Instant::now()));
        }
    }
}

impl HandshakeLimiter {
    pub fn new(is_wanted: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self {
            is_wanted: Box::new(is_wanted),
            next: Mutex::new(Instant::now()),
            others: Mutex::new(()),
            failures: Default::default(),
            next_paced: [(); 2].map(|()| Mutex::new(Instant::now())),
        }
    }

    /// Begins a handshake, after a wait if those from this address keep failing. `None` if that wait would be too long.
    pub async fn begin(&self, from: IpAddr, is_agent: bool) -> Option<Attempt<'_>> {
        if self.recent_failures(from) > FREE_FAILURES {
            let mut next = self.next_paced[usize::from(is_agent)].lock().await;
            let due = Instant::now().max(*next);
            if due > Instant::now() + LONGEST_WAIT {
                return None;
            }
            *next = due + PACE;
            drop(next);
            tokio::time::sleep_until(due).await;
        }
        Some(Attempt { limiter: self, from: Some(from) })
    }

    fn recent_failures(&self, from: IpAddr) -> u32 {
        self.failures().get(&from).filter(|(_, last)| last.elapsed() < FAILURE_MEMORY).map_or(0, |it| it.0)
    }

    fn failures(&self) -> MutexGuard<'_, HashMap<IpAddr, (u32, Instant)>> {
        self.failures.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits until any other caller may shake hands. However many call at once, the thread's other work goes between.
    pub async fn take_turn(&self) {
        let _turn = self.others.lock().await;
        tokio::task::yield_now().await;
    }

    /// Whether to shake hands with an agent. If not, it is hung up on and will call again.
    pub async fn pass(&self) -> bool {
        let mut next = self.next.lock().await;
        if !(self.is_wanted)() {
            let is_due = Instant::now() >= *next;
            if !is_due {
                return false;
            }
            *next = Instant::now() + TRICKLE;
        }
        // One for each turn of the event loop, so that nothing else ever waits behind a queue of them.
        tokio::task::yield_now().await;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_trickle_of_unwanted_agents_is_let_in() {
        let (wanted, unwanted) = (HandshakeLimiter::new(|| true), HandshakeLimiter::new(|| false));
        assert!(wanted.pass().await && wanted.pass().await);
        assert!(unwanted.pass().await && !unwanted.pass().await);
        tokio::time::advance(TRICKLE).await;
        assert!(unwanted.pass().await);
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_address_whose_handshakes_keep_failing_is_paced_and_only_for_a_while() {
        let limiter = HandshakeLimiter::new(|| true);
        let (stranger, member) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        let time_for_a_thousand = async |from| {
            let began = Instant::now();
            for _ in 0..1000 {
                limiter.begin(from, false).await.unwrap().succeed();
            }
            began.elapsed()
        };
        for _ in 0..=FREE_FAILURES {
            drop(limiter.begin(stranger, false).await);
        }
        assert_eq!(time_for_a_thousand(member).await, Duration::ZERO);
        assert!(time_for_a_thousand(stranger).await >= PACE * 999);
        *limiter.next_paced[1].lock().await = Instant::now() + LONGEST_WAIT + PACE;
        assert!(limiter.begin(stranger, true).await.is_none() && limiter.begin(member, true).await.is_some());
        tokio::time::advance(FAILURE_MEMORY).await;
        assert_eq!(time_for_a_thousand(stranger).await, Duration::ZERO);
    }
}
