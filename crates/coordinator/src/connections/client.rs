//! What the leader keeps for one client's connection.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_ledger::manifest::Serial;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{CallId, Open, Request, SessionId, Subject};
use stepwise_protocol::limits::Exceeded;

use crate::outbox::Caller;

/// What the leader has settled about one connection.
#[derive(Debug, Default)]
pub(crate) struct Access {
    /// If it came when its user had too many: what to tell it, and when to close it.
    pub(super) excess: Option<(Exceeded, Duration)>,
}

#[derive(Debug)]
pub(crate) struct Client {
    pub user: Option<String>,
    pub access: Access,
    pub binding: Binding,
    /// Its unanswered calls that are about the cluster, and so need no witness.
    pub cluster_calls: BTreeSet<CallId>,
    /// How many of its other calls have no answer yet.
    pub unanswered: usize,
    /// Whether its `Open` has made a workspace or a run.
    pub(super) has_begun_opening: bool,
    /// Steps come in order, so any that has yet to arrive has this id or a later one.
    pub(super) next_step: CallId,
    /// What other connections have changed since this one was made, if it is an operator's.
    pub(super) overtaken: BTreeSet<Setting>,
    /// When its last request came.
    pub heard_at: Duration,
    /// The ledger's serial number when it was made.
    pub(super) made_after: Serial,
}

impl Client {
    pub fn new(user: Option<String>, access: Access, made_after: Serial) -> Self {
        Self {
            user,
            access,
            binding: Binding::None,
            cluster_calls: BTreeSet::new(),
            unanswered: 0,
            has_begun_opening: false,
            next_step: CallId(0),
            overtaken: BTreeSet::new(),
            heard_at: Duration::ZERO,
            made_after,
        }
    }
}

#[derive(Debug)]
pub(crate) enum Binding {
    None,
    /// Its `Open`, which arrived at this time, has to wait.
    Opening(Caller, Box<Open>, Duration),
    Session(WorkspaceId, SessionId),
    /// Its session has ended, because the workspace is no longer shared with its user.
    Unshared(WorkspaceId),
}

/// Something that an operator sets, with no session.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Setting {
    Drain(String),
    Allowance(Subject),
}

impl Setting {
    pub fn changed_by(request: &Request) -> Option<Self> {
        match request {
            Request::Drain(machine, _) => Some(Self::Drain(machine.clone())),
            Request::Allow(subject, _) => Some(Self::Allowance(subject.clone())),
            _ => None,
        }
    }
}
