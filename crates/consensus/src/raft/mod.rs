//! What openraft needs from us: timing, a log store, a state machine and a network.

pub mod log;
pub mod machine;
pub mod network;

use crate::types::Entry;

/// Roughly what an entry costs, in memory or on disk.
fn entry_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        openraft::EntryPayload::Normal(batch) => size_of::<Entry>() + batch.records.len(),
        _ => size_of::<Entry>(),
    }
}

/// A follower waits out the leader's lease, which is the longest timeout, and then a random timeout: 1.6 to
/// 2.2 s of silence in all, or more than twenty heartbeats. `failover` cuts that short when the leader is gone or frozen.
pub(crate) fn config() -> openraft::Config {
    let longest_ms = 1100;
    openraft::Config {
        heartbeat_interval: 70,
        election_timeout_min: 500,
        election_timeout_max: longest_ms,
        enable_pre_vote: Some(true),
        // A leader that can send but not hear falls silent, or its heartbeats would prevent an election.
        quorum_loss_probe_interval: Some(2 * longest_ms + 800),
        backoff: Some("20ms 40ms 80ms ...400ms".into()),
        install_snapshot_timeout: 600_000,
        // Snapshots go by bytes, which openraft does not count: see `Replica::wants_snapshot`.
        snapshot_policy: openraft::SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 1000,
        ..openraft::Config::default()
    }
}
