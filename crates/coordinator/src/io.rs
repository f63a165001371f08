//! What goes into a [`Coordinator`](crate::Coordinator), and what comes out.

use std::collections::BTreeSet;

use stepwise_ledger::format::{Decoded, Flaw, Manifest};
use stepwise_ledger::packed::Packed;
use stepwise_ledger::{Applied, Record};
use stepwise_protocol::client::{CallId, Error, Reply, Request, Subject};
use stepwise_protocol::control::{Command, Report};
use stepwise_tensor::id;

use crate::planner::job::{PlanJob, Planned};
use crate::store_jobs::{StoreCall, StoreOutput};

id! {
    /// A client's or an agent's connection. The driver never uses one twice, and numbers them in the order in which they were
    /// opened, before the caller can have sent anything.
    ConnectionId(u64)
}
id! {
    /// Matches an [`Input::Stored`] to its [`Effect::Store`].
    StoreCallId(u64)
}

/// Something that happened.
#[derive(Debug)]
pub enum Input {
    /// A client connected, as this authenticated user. There is none when security is off.
    ClientConnected(ConnectionId, Option<String>),
    /// A client's next request.
    Request(ConnectionId, CallId, Request),
    /// A request that the driver did not read, such as for its size, and what to answer.
    Refused(ConnectionId, CallId, Error),
    /// Whether a client has fallen behind in taking its replies. Its steps wait while it has.
    Backlogged(ConnectionId, bool),
    /// An agent's next report. Its first is a [`Report::Join`].
    Report(ConnectionId, Report),
    /// More of a long message has arrived. An agent's heartbeats wait behind it, so this stands in for them.
    Arriving(ConnectionId),
    /// An agent's report has arrived and waits behind other inputs, so the agent is not silent.
    Queued(ConnectionId),
    /// An agent's machine has taken more of a backlog of commands, which can hold its heartbeats up. A frozen one's kernel does that too.
    Taking(ConnectionId),
    /// A client's or an agent's connection ended.
    Disconnected(ConnectionId),
    /// What [`Ledger::apply`](stepwise_ledger::Ledger::apply) returned, for every record applied since the coordinator
    /// was given its copy of the ledger, in order.
    Applied(Applied),
    /// Answers the [`Effect::Confirm`] that is outstanding: a quorum still followed this leader, in this
    /// term, at some time after it was asked.
    Confirmed,
    /// What [`PlanJob::run`] returned.
    Planned(Planned),
    /// The outcome of a store call. Each must get one, if only a timeout.
    Stored(StoreCallId, Result<StoreOutput, String>),
    /// The masters' addresses changed.
    Masters(Vec<String>),
    /// Every master reads this version of the log.
    LogVersion(u16),
    /// The last leader stopped while it was working for this user or workspace. The number names that occasion. This comes before any client.
    Strike(Subject, u64),
    /// The occasions of the strikes whose masters are still stuck.
    StillStuck(BTreeSet<u64>),
    /// Time passed. Due every [`TICK`](crate::TICK).
    Tick,
}

/// Something for the driver to do. Messages to one connection must be sent in the order given.
#[derive(Debug)]
pub enum Effect {
    /// Answer a client.
    Reply(ConnectionId, CallId, Result<Reply, Error>),
    /// Command an agent.
    Command(ConnectionId, Command),
    /// Close a connection, after sending what is queued on it.
    Close(ConnectionId),
    /// Append this to the log, after those proposed before it and without waiting for them. If that fails,
    /// do as for [`Effect::Resign`].
    Propose(Record),
    /// Check that this master still leads, and answer with [`Input::Confirmed`]. One is outstanding at most.
    /// If the check fails, repeat it or do as for [`Effect::Resign`].
    Confirm,
    /// Run the planner on another thread.
    Plan(Box<PlanJob>),
    /// Call the checkpoint store. Calls may run at the same time.
    Store(StoreCallId, StoreCall),
    /// The log has gone on without this coordinator. Drop it and close all its connections; then, if this
    /// master still leads, make another from the ledger.
    Resign,
}

impl StoreOutput {
    /// What the read of a manifest has found.
    pub(crate) fn manifest(&self) -> Result<Decoded, Flaw> {
        match self {
            Self::Manifest(decoded) => Ok(Decoded::clone(decoded)),
            Self::Got(Some(file)) => Manifest::parse(file)?.decode(Default::default()),
            _ => Err("it is missing".into()),
        }
    }

    /// Turns the answer to a [`StoreCall::Get`] into that to a [`StoreCall::GetHistory`].
    #[must_use]
    pub fn into_history(self) -> Self {
        let Self::Got(Some(file)) = self else { return self };
        Packed::decode_all(&file).map_or_else(Self::Unreadable, Self::History)
    }
}
