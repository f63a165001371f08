//! What a [`Session`](super::Session) is told when it is made, and what it asks of its driver.

use std::time::Duration;

use stepwise_protocol::client::{CallId, Error, Reply, Request, SessionId};
use stepwise_protocol::parcel::{DepotRequest, INLINE_BYTES, PIECE_BYTES};
use stepwise_protocol::timing::CLIENT_PATIENCE;

/// One connection to a master or to an agent's depot. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// How a call ended.
pub type Outcome = Result<Reply, Error>;

/// Something for the driver to do, in order.
#[derive(Debug, PartialEq)]
pub enum Output {
    /// Start connecting to the master at this address.
    Connect(LinkId, String),
    /// Send a request, as soon as the link is up.
    Send(LinkId, CallId, Request),
    /// Start connecting to the depot at this address.
    ConnectToDepot(LinkId, String),
    /// Send it a request, as soon as the link is up.
    AskDepot(LinkId, DepotRequest),
    /// Close a link, dropping whatever it has not sent.
    Close(LinkId),
    /// Give the caller this outcome. Every call gets exactly one.
    Finish(CallId, Outcome),
}

/// Whose session it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The workspace.
    pub workspace: String,
    /// Whose it is, if not the caller's own.
    pub owner: Option<String>,
    /// The run that its keys belong to.
    pub run: String,
    /// Whether the user gave that name.
    pub is_named: bool,
    /// Random.
    pub session: SessionId,
}

/// Limits and patience. No decision about safety depends on any of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// How long a call waits, unless most of that is honest work. The promise is an answer within 30 seconds.
    pub patience: Duration,
    /// The most calls that may be unanswered before steps are held back.
    pub calls: usize,
    /// The same, for the bytes of their feeds. One step is let through whatever its size.
    pub feed_bytes: usize,
    /// The most bytes of one step's feeds that go by way of the leader.
    pub inline_bytes: usize,
    /// The largest piece of a parcel. It is a power of two.
    pub piece_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            patience: CLIENT_PATIENCE,
            calls: 512,
            feed_bytes: 128 << 20,
            inline_bytes: INLINE_BYTES,
            piece_bytes: PIECE_BYTES,
        }
    }
}
