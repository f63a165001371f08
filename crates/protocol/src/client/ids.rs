//! The ids of calls, and of what a session holds.

use stepwise_tensor::id;

id! {
    /// Matches a reply to its request. It grows through a session's life and is kept when a request is sent
    /// again, so it is also the session's order.
    CallId(u64)
}

/// No request has this id. What the leader says unasked does.
pub const NEWS: CallId = CallId(u64::MAX);

/// Nor has any an id from here on. A client's pings wait behind requests that are slow to arrive, so the leader answers pings of these ids meanwhile.
pub const FIRST_UNASKED_PING: CallId = CallId(1 << 63);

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
