//! Keeps long instructions off the thread that runs everybody's steps.
//!
//! Each user has one long instruction running at a time in a process, on a thread of its own. The operating system
//! shares the cores among those threads, and the executor goes on with other steps and messages meanwhile. An
//! instruction whose step has ended is cancelled.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use stepwise_graph::ops::Progress;
use stepwise_protocol::StepKey;
use stepwise_protocol::client::Priority;
use stepwise_protocol::step::Failure;
use stepwise_tensor::cancel::CancelToken;

use super::RunId;
use super::loops::Unfinished;
use super::memory::Holder;
use super::table::Table;
use crate::Thresholds;

/// The nanoseconds of effort above which an instruction is long, if its step may keep one of higher priority waiting.
const LONG_IF_OUTRANKED: f64 = 0.5e6;
/// For this many nanoseconds after a step's launch, steps of lower priority count as outranked.
const RECENT: i64 = 2_000_000_000;

/// Starts a thread that calls [`Job::run`], drops the job, and then wakes the executor's thread.
pub type Spawner = Box<dyn Fn(Job)>;

type Mailbox = Arc<Mutex<Option<Delivery>>>;
/// There is no outcome if the job was cancelled, or no thread could be had for it.
type Delivery = (Unfinished, Option<Result<Progress, Failure>>);

/// A long instruction. Dropping it hands the result back.
pub struct Job {
    /// Whether it should leave the cores to others.
    pub is_outranked: bool,
    table: Arc<Table>,
    holder: Option<Arc<Holder>>,
    token: CancelToken,
    delivery: Option<Delivery>,
    mailbox: Mailbox,
}

impl Job {
    /// Does the work, unless it is cancelled first.
    pub fn run(&mut self) {
        let _charging = self.holder.as_ref().map(Holder::charging_steps);
        let (work, outcome) = self.delivery.as_mut().expect("it is here until the job is dropped");
        *outcome = self.token.run(|| work.resume(&self.table, f64::INFINITY));
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        *self.mailbox.lock().unwrap_or_else(PoisonError::into_inner) = self.delivery.take();
    }
}

/// What the executor keeps of a job.
struct Receipt {
    tenant: u32,
    priority: Priority,
    run_id: RunId,
    key: StepKey,
    token: CancelToken,
    mailbox: Mailbox,
}

/// Without a [`Spawner`], nothing counts as long.
#[derive(Default)]
pub(super) struct Background {
    spawner: Option<Spawner>,
    running: Vec<Receipt>,
    waiting: VecDeque<(Receipt, Job)>,
    /// When a step of each priority was last launched.
    launched_at: [Option<i64>; Priority::ALL.len()],
}

impl Background {
    pub fn use_spawner(&mut self, spawner: Spawner) {
        self.spawner = Some(spawner);
    }

    pub fn note_launch(&mut self, priority: Priority, now: i64) {
        self.launched_at[priority as usize] = Some(now);
        let jobs = self.running.iter().chain(self.waiting.iter().map(|(receipt, _)| receipt));
        jobs.filter(|it| it.priority < priority).for_each(|it| it.token.give_way());
    }

    /// The most effort that a step may spend on one instruction in the executor's thread.
    #[inline]
    pub fn longest_instruction(&self, priority: Priority, now: i64, thresholds: &Thresholds) -> f64 {
        match self.spawner {
            None => f64::INFINITY,
            Some(_) if self.is_outranked(priority, now) => {
                LONG_IF_OUTRANKED.min(thresholds.long_instruction_ns)
            }
            Some(_) => thresholds.long_instruction_ns,
        }
    }

    pub fn is_outranked(&self, priority: Priority, now: i64) -> bool {
        self.launched_at[priority as usize + 1..].iter().flatten().any(|&at| now - at < RECENT)
    }

    pub fn submit(&mut self, work: Unfinished, table: Arc<Table>, run: &super::Run, now: i64) {
        let (token, mailbox) = (CancelToken::default(), Mailbox::default());
        let receipt = Receipt {
            tenant: run.tenant.id,
            priority: run.priority,
            run_id: work.run_id,
            key: run.key,
            token: token.clone(),
            mailbox: mailbox.clone(),
        };
        let (is_outranked, holder) = (self.is_outranked(run.priority, now), run.holder.clone());
        if is_outranked {
            token.give_way();
        }
        let job = Job { is_outranked, table, holder, token, delivery: Some((work, None)), mailbox };
        // The oldest step goes first. Within a workspace that is the first in its order, whichever launch came first.
        let is_later = |other: &Receipt| match other.key.workspace == run.key.workspace {
            true => other.key.ticket > run.key.ticket,
            false => other.run_id > receipt.run_id,
        };
        let place = self.waiting.iter().position(|(other, _)| is_later(other)).unwrap_or(self.waiting.len());
        self.waiting.insert(place, (receipt, job));
        self.start_waiting();
    }

    /// Whether any thread has yet to be heard from.
    pub fn is_awaited(&self) -> bool {
        !self.running.is_empty()
    }

    /// Whether a user's thread has an instruction of any other run, even of one that has ended.
    pub fn runs_another(&self, tenant: u32, run_id: RunId) -> bool {
        self.running.iter().any(|it| it.tenant == tenant && it.run_id != run_id)
    }

    #[inline]
    pub fn has_finished(&self) -> bool {
        self.running.iter().any(Receipt::is_delivered)
    }

    pub fn take_finished(&mut self) -> Option<Delivery> {
        let receipt = self.running.swap_remove(self.running.iter().position(Receipt::is_delivered)?);
        self.start_waiting();
        receipt.mailbox.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    /// Cancels the instructions of steps that have ended. One that is running keeps its user's turn until it has stopped.
    pub fn keep_only(&mut self, is_running: impl Fn(RunId) -> bool) {
        self.waiting.retain(|(receipt, _)| is_running(receipt.run_id));
        self.running.iter().filter(|it| !is_running(it.run_id)).for_each(|it| it.token.cancel());
    }

    fn start_waiting(&mut self) {
        let spawner = self.spawner.as_ref().expect("nothing is long without a spawner");
        let is_free = |running: &[Receipt], tenant| running.iter().all(|other| other.tenant != tenant);
        while let Some(at) = self.waiting.iter().position(|(it, _)| is_free(&self.running, it.tenant)) {
            let (receipt, job) = self.waiting.remove(at).expect("it was just found");
            self.running.push(receipt);
            spawner(job);
        }
    }
}

impl Receipt {
    fn is_delivered(&self) -> bool {
        self.mailbox.lock().unwrap_or_else(PoisonError::into_inner).is_some()
    }
}
