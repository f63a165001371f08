//! Paces agents' TLS handshakes, so that a thousand of them cannot keep a master from its election.
//!
//! A handshake is the costliest thing that a master does for a caller, and it does them on the thread that runs
//! Raft. So an agent says what it is in one byte ahead of the handshake. The byte proves nothing, and can only put
//! its sender behind others.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

/// Not the first byte of a TLS record, nor of a hello.
pub(crate) const AGENT: u8 = 0xA7;
/// While agents could only be sent elsewhere, one is let in this often.
const TRICKLE: Duration = Duration::from_millis(10);

pub(crate) struct HandshakeLimiter {
    is_wanted: Box<dyn Fn() -> bool + Send + Sync>,
    /// When the next unwanted one may come in.
    next: Mutex<Instant>,
    /// Held for a turn of the event loop by each caller that is no agent.
    others: Mutex<()>,
}

impl HandshakeLimiter {
    pub fn new(is_wanted: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { is_wanted: Box::new(is_wanted), next: Mutex::new(Instant::now()), others: Mutex::new(()) }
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
}
