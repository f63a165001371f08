//! Each user's share of the leader's one thread, and of the memory in its connections.
//!
//! The time that a user's requests take is measured. While others want the thread too, that user's sockets are then left
//! unread for a multiple of it. Agents, other masters and operators are never held back.

use std::collections::{BTreeMap, HashMap};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::ready;
use std::time::Duration;

use stepwise_coordinator::Coordinator;
use stepwise_protocol::client::Priority;
use stepwise_protocol::limits::Limit;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

/// Beside others of the same priority, a user gets one part in so many of the leader's thread.
const PARTS_BESIDE_PEERS: u32 = 2;
/// Beside a higher priority, a user gets one part in so many of the leader's thread. All who are outranked and want more than
/// that have one such part between them.
const PARTS_IF_OUTRANKED: u32 = 12;
/// Beyond this many, nobody's part gets any smaller.
const MOST_SHARERS: u32 = 6;
/// A user wants the thread for this long after a request.
const ACTIVE_FOR: Duration = Duration::from_secs(2);
/// How far a user may get ahead of their share of the leader's thread before being held back.
const BURST: Duration = Duration::from_millis(100);
/// The longest that a user is held back at a time, for having used more than their share of the leader's thread.
const LONGEST_HOLD: Duration = Duration::from_secs(3);
/// How many of a user's large messages are read at once.
const LARGE_MESSAGES: usize = 2;
/// How many of a user's requests, other than steps, may await the coordinator at once.
const WAITING_REQUESTS: usize = 4;

/// What all of one user's connections have in common.
pub(crate) struct Share {
    pace: Mutex<Pace>,
    message_bytes: AtomicUsize,
    /// The bytes that wait to be written to them.
    backlog: AtomicUsize,
    large_messages: Arc<Semaphore>,
    waiting_requests: Arc<Semaphore>,
}

struct Pace {
    /// Zero while the user may have the whole thread.
    parts: u32,
    /// When the time taken so far will have been paid for.
    paid_at: Instant,
    asked_at: Option<Instant>,
}

impl Share {
    pub fn new(message_bytes: u64) -> Self {
        Self {
            pace: Mutex::new(Pace { parts: 0, paid_at: Instant::now(), asked_at: None }),
            message_bytes: AtomicUsize::new(message_bytes as usize),
            backlog: AtomicUsize::new(0),
            large_messages: Arc::new(Semaphore::new(LARGE_MESSAGES)),
            waiting_requests: Arc::new(Semaphore::new(WAITING_REQUESTS)),
        }
    }

    /// Notes time that the thread has spent on this user.
    pub fn charge(&self, spent: Duration) {
        let (mut pace, now) = (self.pace(), Instant::now());
        pace.paid_at = (pace.paid_at.max(now - spent) + spent * pace.parts).min(now + LONGEST_HOLD);
        pace.asked_at = Some(now);
    }

    /// Waits until the user is within the share.
    pub async fn turn(&self) {
        while let Some(paid_at) = { Some(self.pace().paid_at).filter(|&at| at > Instant::now() + BURST) } {
            sleep_until(paid_at - BURST).await;
        }
    }

    /// Runs a long piece of the user's work, pausing it whenever the user is beyond the share.
    pub async fn paced<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, mut turn) = (pin!(work), pin!(self.turn()));
        poll_fn(|context| {
            ready!(turn.as_mut().poll(context));
            turn.set(self.turn());
            work.as_mut().poll(context)
        })
        .await
    }

    pub fn message_bytes(&self) -> usize {
        self.message_bytes.load(Relaxed)
    }

    pub async fn room_for_large_message(&self) -> OwnedSemaphorePermit {
        self.large_messages.clone().acquire_owned().await.expect("it is never closed")
    }

    pub async fn room_for_request(&self) -> OwnedSemaphorePermit {
        self.waiting_requests.clone().acquire_owned().await.expect("it is never closed")
    }

    fn pace(&self) -> MutexGuard<'_, Pace> {
        self.pace.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One connection's part of its user's backlog.
pub(crate) struct Backlog {
    share: Arc<Share>,
    bytes: usize,
}

impl Backlog {
    pub fn new(share: Arc<Share>) -> Self {
        Self { share, bytes: 0 }
    }

    /// Notes what waits on this connection now, and gives what waits on all of the user's.
    pub fn update(&mut self, bytes: usize) -> usize {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.share.backlog.fetch_add(change, Relaxed).wrapping_add(change)
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.update(0);
    }
}

/// The shares of the users who are connected.
#[derive(Default)]
pub(crate) struct Shares {
    users: HashMap<String, Arc<Share>>,
    /// Each operator's connection has its own, so that one stuck client holds up no other.
    operators: Vec<Arc<Share>>,
}

impl Shares {
    pub fn for_connection(&mut self, user: Option<&str>, coordinator: &Coordinator) -> Arc<Share> {
        let new = || Arc::new(Share::new(coordinator.limit(user, Limit::MessageBytes)));
        match user {
            Some(user) => self.users.entry(user.into()).or_insert_with(new).clone(),
            None => {
                self.operators.push(new());
                self.operators[self.operators.len() - 1].clone()
            }
        }
    }

    /// Follows changes in who is active, and in priorities and limits.
    pub fn review(&mut self, coordinator: &Coordinator) {
        let now = Instant::now();
        // Reconnecting must not clear a debt.
        self.users.retain(|_, share| Arc::strong_count(share) > 1 || share.pace().paid_at > now);
        self.operators.retain(|share| Arc::strong_count(share) > 1);
        let users = self.users.iter().map(|(user, share)| (Some(user.as_str()), share));
        for (user, share) in users.chain(self.operators.iter().map(|share| (None, share))) {
            share.message_bytes.store(coordinator.limit(user, Limit::MessageBytes) as usize, Relaxed);
        }
        self.divide(&coordinator.priorities(), now);
    }

    fn divide(&self, priorities: &BTreeMap<&str, Priority>, now: Instant) {
        let peer_status = |user: &str, share: &Share| {
            let is_active = share.pace().asked_at.is_some_and(|at| now - at < ACTIVE_FOR);
            (priorities.get(user).copied().unwrap_or_default() as usize, usize::from(is_active))
        };
        let mut active = [0; Priority::ALL.len()];
        for (level, count) in self.users.iter().map(|(user, share)| peer_status(user, share)) {
            active[level] += count;
        }
        let is_greedy = |share: &Share| {
            let pace = share.pace();
            pace.parts >= PARTS_IF_OUTRANKED && pace.paid_at > now + BURST / 2
        };
        let greedy = self.users.values().filter(|share| is_greedy(share)).count() as u32;
        for (user, share) in &self.users {
            let (level, own) = peer_status(user, share);
            let sharers = if is_greedy(share) { greedy.min(MOST_SHARERS) } else { 1 };
            share.pace().parts = if active[level + 1..].iter().any(|&count| count > 0) {
                PARTS_IF_OUTRANKED * sharers
            } else if active[level] > own {
                PARTS_BESIDE_PEERS
            } else {
                0
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The part of ten seconds that a user gets, who asks for a millisecond again and again.
    async fn part_taken(others: &[(&'static str, Priority)]) -> f64 {
        let mut shares = Shares::default();
        for user in others.iter().map(|(user, _)| *user).chain(["greedy"]) {
            shares.users.insert(user.into(), Arc::new(Share::new(0)));
            shares.users[user].charge(Duration::ZERO);
        }
        shares.divide(&others.iter().copied().collect(), Instant::now());
        let (share, end, mut taken) =
            (&shares.users["greedy"], Instant::now() + Duration::from_secs(10), 0.0);
        while Instant::now() < end {
            share.turn().await;
            tokio::time::advance(Duration::from_millis(1)).await;
            share.charge(Duration::from_millis(1));
            taken += 1e-4;
        }
        taken
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_has_the_whole_thread_unless_an_equal_or_a_better_wants_it() {
        assert!(part_taken(&[]).await > 0.99);
        assert!(part_taken(&[("low", Priority::Low)]).await > 0.99);
        assert!((0.45..0.55).contains(&part_taken(&[("peer", Priority::Normal)]).await));
        assert!((0.07..0.1).contains(&part_taken(&[("high", Priority::High)]).await));
    }
}
