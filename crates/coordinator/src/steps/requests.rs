//! A step or a barrier, from its arrival to its answer.

use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::history;
use stepwise_program::TaskId;
use stepwise_protocol::client::{Request, SessionId, StepKind};
use stepwise_protocol::parcel::Purpose;

use super::barrier_room::BarrierPermit;
use super::keys::KeyHash;
use super::restart_costs::RestartCosts;
use crate::outbox::Caller;
use crate::plans::{Compiled, Feeds, Oversize, TouchedRows};
use crate::wait::Patience;

/// What is kept of a step's last attempt that was refused memory.
#[derive(Debug)]
pub struct Retry {
    /// How many of `PAUSES` came before.
    pub(super) round: usize,
    pub(super) tasks: Vec<TaskId>,
    pub(super) ran_for: Duration,
}

/// A step or a barrier, from its arrival until it is settled. It waits in its session's queue, and then in a slot of the order.
#[derive(Debug)]
pub struct PendingRequest {
    pub session: SessionId,
    pub caller: Caller,
    pub patience: Patience,
    pub kind: RequestKind,
    /// A barrier's room in the workspace, which it holds for as long as it waits.
    pub _permit: Option<BarrierPermit>,
}

#[derive(Debug)]
pub enum RequestKind {
    Step(SubmittedStep),
    /// Anything else. It has no number, and happens between two commits.
    Barrier(Request),
    /// What a failed or cancelled step leaves in its slot, until the epoch ends. It is never queued.
    AbortedSlot,
}

/// A step from its submission to its commit, however many attempts that takes.
#[derive(Debug)]
pub struct SubmittedStep {
    pub compiled: Arc<Compiled>,
    /// The same, or the variant for just the shards that it touches. Its last attempt ran on the plan of this.
    pub planned: Arc<Compiled>,
    pub rows: TouchedRows,
    pub request: history::Request,
    pub key: KeyHash,
    /// The keys that rule it out.
    pub unless: Vec<KeyHash>,
    pub kind: Option<StepKind>,
    /// Kept until it commits, in case it has to be launched again.
    pub feeds: Feeds,
    /// The last parcel that its client has been asked to fill with them.
    pub parcel: Option<Purpose>,
    pub streak: u64,
    pub arrived: Duration,
    pub restart_costs: RestartCosts,
    /// It has one once it has been refused memory.
    pub retry: Option<Retry>,
    pub oversize: Oversize,
    /// Whether it only reads, and has been taken back for being in a writer's way.
    pub has_given_way: bool,
}

/// A request other than a step, whose place in the order has come.
#[derive(Debug)]
pub struct Barrier {
    pub session: SessionId,
    pub caller: Caller,
    pub request: Request,
}

impl SubmittedStep {
    /// The memory that it takes while it waits.
    pub fn weight(&self) -> usize {
        self.feeds.weight() + self.rows.weight() + size_of_val(&*self.unless)
    }
}

impl PendingRequest {
    pub fn step(&self) -> Option<&SubmittedStep> {
        match &self.kind {
            RequestKind::Step(step) => Some(step),
            RequestKind::Barrier(_) | RequestKind::AbortedSlot => None,
        }
    }

    pub fn barrier(&self) -> Option<&Request> {
        if let RequestKind::Barrier(request) = &self.kind { Some(request) } else { None }
    }

    pub fn is_aborted_slot(&self) -> bool {
        matches!(self.kind, RequestKind::AbortedSlot)
    }
}
