//! The coordinator's thread, and the watch that Raft's thread keeps on it.
//!
//! An election would not help a coordinator that is only busy, since the next would have the same work to do. So Raft goes on
//! however long a turn takes, and the master gives up the lead only once the thread seems to be stuck.

use std::convert::Infallible;
use std::os::unix::thread::JoinHandleExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stepwise_consensus::Node;
use stepwise_coordinator::Payer;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::strikes::{self, Accusation, TurnCosts};
use crate::{Replicated, STACK_BYTES, aborts, runtime};

/// How often Raft's thread looks for a sign of life from the coordinator's.
const CHECK: Duration = Duration::from_millis(100);
/// The coordinator is stuck after this many checks with no sign of life, which leaves time to replace it within a client's patience.
/// Counting checks and not time means that a pause of the whole process is not held against it.
const CHECKS_UNTIL_STUCK: u32 = 100;
/// A turn that outlasts that and then ends was no sign of being stuck. So later ones get twice as long, up to this many checks.
const MOST_CHECKS_UNTIL_STUCK: u32 = 3000;

/// Runs every term's coordinator, with its clients' sockets.
pub(crate) struct CoordinatorThread {
    runtime: Handle,
    has_moved: Arc<AtomicBool>,
    /// Whom the coordinator is working for.
    pub payer: Payer,
    /// The watch's last verdict.
    pub is_stuck: Arc<AtomicBool>,
    thread: std::thread::JoinHandle<Infallible>,
}

/// Judges a thread by whether it has moved between one check and the next.
struct Watch {
    silent_checks: u32,
    checks_until_stuck: u32,
}

impl CoordinatorThread {
    pub fn start() -> std::io::Result<Self> {
        let runtime = runtime()?;
        let (handle, has_moved) = (runtime.handle().clone(), Arc::<AtomicBool>::default());
        let sign_of_life = has_moved.clone();
        let idle = async move {
            loop {
                sign_of_life.store(true, Relaxed);
                sleep(CHECK).await;
            }
        };
        let thread = std::thread::Builder::new().name("coordinator".into()).stack_size(STACK_BYTES);
        let payer = Payer::default();
        let charged = payer.clone();
        let thread = thread.spawn(move || aborts::charging(charged, || runtime.block_on(idle)))?;
        Ok(Self { runtime: handle, has_moved, payer, is_stuck: Arc::default(), thread })
    }

    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.runtime.spawn(work)
    }

    /// Notes that the coordinator has ended a turn.
    pub fn note_turn(&self) {
        self.has_moved.store(true, Relaxed);
    }

    /// Has the next leader told whom the coordinator was working for when it panicked.
    pub fn blame_payer(&self, node: &Node<Replicated>) {
        self.payer.get().inspect(|payer| strikes::name(node, payer));
    }

    /// The processor time that the thread has taken.
    #[allow(unsafe_code)]
    fn cpu_time(&self) -> Duration {
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: the handle keeps the thread's id valid, and each call writes only to its last parameter.
        unsafe {
            if libc::pthread_getcpuclockid(self.thread.as_pthread_t() as libc::pthread_t, &raw mut clock) == 0
            {
                libc::clock_gettime(clock, &raw mut time);
            }
        }
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    /// Passes the lead on whenever this master has it while the thread is stuck. The master goes on voting.
    pub async fn watch(&self, node: &Node<Replicated>, data: &Path) -> Infallible {
        let (mut watch, mut costs, mut accusation) =
            (Watch::new(), TurnCosts::default(), Accusation::default());
        loop {
            sleep(CHECK).await;
            let has_moved = self.has_moved.swap(false, Relaxed);
            if !aborts::name_payer(node, data) {
                accusation.update(node, has_moved, costs.check(has_moved, self.payer.get(), self.cpu_time()));
            }
            let is_stuck = watch.is_stuck(has_moved);
            self.is_stuck.store(is_stuck, Relaxed);
            if is_stuck {
                node.give_up_the_lead().await;
            }
        }
    }
}

impl Watch {
    fn new() -> Self {
        Self { silent_checks: 0, checks_until_stuck: CHECKS_UNTIL_STUCK }
    }

    /// Makes one check.
    fn is_stuck(&mut self, has_moved: bool) -> bool {
        if has_moved {
            self.end_silence();
            return false;
        }
        self.silent_checks = self.silent_checks.saturating_add(1);
        if self.silent_checks == self.checks_until_stuck {
            let silence = CHECK * self.silent_checks;
            tracing::error!(
                ?silence,
                "the coordinator is stuck, so this master will lead only if no other can"
            );
        }
        self.silent_checks >= self.checks_until_stuck
    }

    /// If every master needs too long for some turn, they must not pass the lead round for ever.
    fn end_silence(&mut self) {
        let checks = std::mem::take(&mut self.silent_checks);
        if CHECK * checks >= Duration::from_secs(1) {
            tracing::warn!(took = ?CHECK * checks, "the coordinator has ended a long turn");
        }
        if checks >= self.checks_until_stuck {
            self.checks_until_stuck = checks.saturating_mul(2).min(MOST_CHECKS_UNTIL_STUCK);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a turn of so many checks is taken for stuck.
    fn is_given_up(watch: &mut Watch, checks: u32) -> bool {
        let is_stuck = (0..checks).fold(false, |_, _| watch.is_stuck(false));
        assert!(!watch.is_stuck(true));
        is_stuck
    }

    #[test]
    fn a_turn_that_was_taken_for_stuck_and_ended_is_waited_for_the_next_time() {
        let mut watch = Watch::new();
        assert!(!is_given_up(&mut watch, CHECKS_UNTIL_STUCK - 1));
        assert!(is_given_up(&mut watch, CHECKS_UNTIL_STUCK + 1));
        assert!(!is_given_up(&mut watch, CHECKS_UNTIL_STUCK + 1));
        assert!(is_given_up(&mut watch, 3 * CHECKS_UNTIL_STUCK));
    }
}
