//! The ids of calls, and of what a session holds.

use stepwise_tensor::id;

id! {
    /// Matches a reply to its request. It grows through a session's life and is kept when a request is sent
    /// again, so it is also the session's order.
    CallId(u64)
}

/// The id of every ping that a client sends.
pub const PING: CallId = CallId(0);
/// No request has this id. What the leader says unasked does.
pub const NEWS: CallId = CallId(u64::MAX);

/// Nor has any an id from here on. A client's pings and their answers are late on a full link, so the leader answers pings of these ids meanwhile.
pub const FIRST_UNASKED_PING: CallId = CallId(1 << 63);

impl CallId {
    /// The lane of its answer. Answers stay in order, but those to pings overtake them.
    pub fn lane(self) -> Option<u64> {
        (self != PING && !(FIRST_UNASKED_PING..NEWS).contains(&self)).then_some(0)
    }
}

id! {
    /// A session, across all its connections: random.
    SessionId(u64)
}

id! {
    /// A compiled step. The client chooses it, and compiles it again on each new connection.
    CompiledId(u64)
}

id! {
    /// A pinned state of the workspace, good until it is released or its connection ends.
    SnapshotId(u64)
}
