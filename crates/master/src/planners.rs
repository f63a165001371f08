//! The threads that run the planner, and who gets one next.
//!
//! A user's first needed plan starts at once, whatever else is running, and so does the first that submitted steps are
//! waiting for. Further plans share the cores, and those that could only make a working step faster come last.

use std::cmp::Reverse;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stepwise_coordinator::{Payer, PlanClaim, PlanJob, Planned};
use stepwise_protocol::client::Priority;
use stepwise_tensor::cancel::CancelToken;
use tokio::sync::oneshot;

use crate::aborts;

/// What one user's running jobs may take together, unless there is only one.
const BYTES_A_USER: u64 = 1 << 30;
/// The most threads, for all that start at once. Without TLS every workspace counts as a user.
const MOST_THREADS: usize = 128;
/// How much nicer a job is than the leader's own thread, if it is outranked or is not its user's first.
const NICENESS: i32 = 10;
/// An outranked job that is larger than this, or that could only make a working step faster, runs only on cores that nobody else wants.
const LARGE_JOB_BYTES: u64 = 4 << 20;
/// The size of each planning thread's stack.
const STACK_BYTES: usize = 16 << 20;

/// They outlast a term, since a thread may take a moment to notice that its job has been cancelled.
#[derive(Clone)]
pub(crate) struct Planners(Arc<Mutex<Queue>>);

struct Queue {
    cores: usize,
    /// In order of arrival.
    waiting: Vec<(Box<PlanJob>, oneshot::Sender<Planned>)>,
    running: Vec<(u64, PlanClaim, CancelToken)>,
    last_number: u64,
}

impl Planners {
    pub fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from).max(2);
        Self(Arc::new(Mutex::new(Queue { cores, waiting: Vec::new(), running: Vec::new(), last_number: 0 })))
    }

    /// Gives a job's result, or none if it was cancelled.
    pub async fn run(self, job: Box<PlanJob>) -> Option<Planned> {
        let ((sender, result), token) = (oneshot::channel(), job.token());
        self.queue().waiting.push((job, sender));
        self.start_due();
        let planned = result.await.ok();
        assert!(planned.is_some() || token.is_cancelled(), "the system refused a thread for the planner");
        planned
    }

    /// Starts whatever may start, and forgets waiting jobs that have been cancelled.
    pub fn start_due(&self) {
        let mut queue = self.queue();
        queue.waiting.retain(|(job, sender)| !job.token().is_cancelled() && !sender.is_closed());
        while let Some(next) = queue.next() {
            let (job, sender) = queue.waiting.remove(next);
            let (claim, token, number, this) =
                (job.claim(), job.token(), queue.last_number + 1, self.clone());
            let is_first = queue.running.iter().all(|(_, other, _)| other.tenant != claim.tenant);
            queue.running.push((number, claim, token.clone()));
            queue.last_number = number;
            let work = move || {
                if !claim.is_awaited && (claim.is_outranked || !is_first && claim.priority < Priority::High) {
                    // On Linux this is the thread's alone. If the system refuses, others are merely a little slower.
                    let _ = rustix::process::nice(NICENESS);
                    if claim.is_outranked && (claim.bytes > LARGE_JOB_BYTES || !claim.is_needed) {
                        token.give_way();
                        use_only_idle_cores();
                    }
                }
                let began = std::time::Instant::now();
                let payer = Payer::default();
                payer.set(Some(job.payer()));
                let planned = aborts::charging(payer, || {
                    #[cfg(test)]
                    let _poison = crate::tests::Poison::of_planner();
                    token.run(|| job.run())
                });
                tracing::debug!(took = ?began.elapsed(), ?claim, cancelled = planned.is_none(), "planned");
                this.queue().running.retain(|(other, ..)| *other != number);
                planned.into_iter().zip([sender]).for_each(|(planned, sender)| drop(sender.send(planned)));
                this.start_due();
            };
            if std::thread::Builder::new().name("planner".into()).stack_size(STACK_BYTES).spawn(work).is_err()
            {
                queue.running.pop();
            }
        }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Queue {
    fn next(&self) -> Option<usize> {
        let waiting: Vec<_> = self.waiting.iter().map(|(job, _)| job.claim()).collect();
        // A job that has been cancelled keeps nobody from starting at once, but takes memory until it has stopped.
        let winding_down = |&(_, claim, ref token): &(_, PlanClaim, CancelToken)| match token.is_cancelled() {
            true => PlanClaim { is_awaited: false, ..claim },
            false => claim,
        };
        choose(&waiting, &Vec::from_iter(self.running.iter().map(winding_down)), self.cores)
    }
}

/// The position of the waiting job that should start now, if any should.
fn choose(waiting: &[PlanClaim], running: &[PlanClaim], cores: usize) -> Option<usize> {
    let own = |claim: &PlanClaim| {
        let tenant = claim.tenant;
        running.iter().filter(move |other| other.tenant == tenant)
    };
    let may_start = |claim: &PlanClaim| {
        let bytes: u64 = own(claim).map(|other| other.bytes).sum();
        let has_memory = bytes == 0 || bytes + claim.bytes <= BYTES_A_USER;
        if claim.is_needed {
            let is_first = own(claim).all(|other| !other.is_needed);
            let is_first_awaited = claim.is_awaited && own(claim).all(|other| !other.is_awaited);
            let has_core = running.iter().filter(|other| other.is_needed).count() < cores;
            let is_due = (is_first || is_first_awaited) && own(claim).count() < cores + 2;
            is_due || (has_memory && has_core)
        } else {
            let is_due = claim.priority == Priority::High && own(claim).next().is_none();
            is_due || (has_memory && running.len() < cores.div_ceil(2))
        }
    };
    let startable =
        waiting.iter().enumerate().filter(|(_, claim)| running.len() < MOST_THREADS && may_start(claim));
    let rank = |claim: &PlanClaim| {
        (!claim.is_needed, own(claim).count(), !claim.is_awaited, Reverse(claim.priority))
    };
    startable.min_by_key(|(_, claim)| rank(claim)).map(|(position, _)| position)
}

/// A nice thread would still keep a task on the same host waiting for its slice.
#[allow(unsafe_code)]
fn use_only_idle_cores() {
    let parameter = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads its parameter, and changes this thread alone. If it fails, others are merely slower.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &raw const parameter) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn needed(tenant: u32) -> PlanClaim {
        PlanClaim {
            tenant,
            priority: Priority::Normal,
            is_outranked: false,
            is_needed: true,
            is_awaited: false,
            bytes: 1,
        }
    }

    #[test]
    fn a_user_who_fills_every_core_keeps_neither_a_newcomer_nor_a_running_job_waiting() {
        let (running, awaited) = ([needed(1); 4], PlanClaim { is_awaited: true, ..needed(1) });
        assert_eq!(choose(&[needed(1)], &running, 4), None);
        assert_eq!(choose(&[needed(1), needed(2)], &running, 4), Some(1));
        assert_eq!(choose(&[needed(1), awaited], &running, 4), Some(1));
        assert_eq!(choose(&[awaited], &[&running[..], &[awaited]].concat(), 4), None);
    }

    #[test]
    fn searches_for_speed_come_last_and_hold_up_no_needed_plan() {
        let search = PlanClaim { is_needed: false, ..needed(1) };
        assert_eq!(choose(&[search, needed(1)], &[], 4), Some(1));
        assert_eq!(choose(&[search], &[search; 2], 4), None);
        assert_eq!(choose(&[needed(1)], &[search; 2], 4), Some(0));
    }

    #[test]
    fn one_users_large_plans_are_made_one_at_a_time() {
        let large = PlanClaim { bytes: BYTES_A_USER, ..needed(1) };
        assert_eq!(choose(&[large], &[], 32), Some(0));
        assert_eq!(choose(&[large], &[large], 32), None);
    }
}
