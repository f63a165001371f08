//! What a coordinator is told when it is made.

use std::time::Duration;

use stepwise_protocol::Term;

use crate::io::ConnectionId;

/// The longest name of a workspace, a run or a user.
pub(crate) const NAME_BYTES: usize = 255;
/// The most of a client's tensors that the leader puts in one message, which is less than a message holds. One that could
/// not be sent would cost its machine the connection, again at every attempt.
pub(super) const PAYLOAD_BYTES: usize = 1000 << 20;

/// Who leads, and where.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leadership {
    /// The term.
    pub term: Term,
    /// Changes whenever the masters start again from their disks, with no running quorum to learn from.
    pub bootstrap: u64,
    /// Random, and different for every coordinator. A new cluster's identity comes from it.
    pub seed: u64,
    /// Every connection below this was opened before the term began.
    pub first_connection: ConnectionId,
    /// This master's address.
    pub address: String,
    /// Every master's address.
    pub masters: Vec<String>,
    /// Where checkpoints go, as agents should open it.
    pub store: String,
}

/// Limits and patience. No decision about safety depends on any of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The most steps that a session runs at once. Several sessions share twice as many, and each has at least one.
    pub in_flight: usize,
    /// The most steps that may wait in a workspace.
    pub queued_steps: usize,
    /// The most bytes of feeds that a workspace may hold.
    pub queued_bytes: usize,
    /// The largest answer to a read that goes by way of the leader.
    pub inline_bytes: usize,
    /// How long an agent may be silent before its machine is given up.
    pub silence: Duration,
    /// The most machines that send their heartbeats straight to the leader. The others' come through these.
    pub most_relays: usize,
    /// How long a request waits for a shard or a machine before it fails as `Unavailable`.
    pub patience: Duration,
    /// How long a shard may be unreachable before its workspace rolls back.
    pub shard_grace: Duration,
    /// A shard of this size or more is read from the store during that time, by the task that would take it over.
    pub least_preloaded_bytes: u64,
    /// False if the operator has said that the cluster has no parameter tasks, so that compute tasks hold its variables.
    pub has_parameter_tasks: bool,
    /// How many files the master may have open.
    pub open_files: u64,
    /// How many checkpoints a workspace keeps.
    pub checkpoints_kept: usize,
    /// For how many of a workspace's training loops the last checkpoint stays, however many have followed it.
    pub loops_kept: usize,
    /// A save is refused if the workspace's manifest would then take more than about this much. It is half of what can be read back.
    pub manifest_bytes: u64,
    /// A manifest lists at most this many parts itself, and refers to indexes for any others.
    pub most_inline_parts: usize,
    /// How many tombstones of dropped workspaces the store may have, before one range tombstone takes their place.
    pub most_tombstones: usize,
    /// The most shards that work on one save or read at once, and the most tasks that load a workspace's shards from the
    /// store. One that must share itself among too many finishes no part in time.
    pub chores_at_once: usize,
    /// A save of a shard that has changed rewrites at least this much of it, so a small shard is always saved whole.
    pub least_compaction_bytes: u64,
    /// Saves that write less than one part in this many of a variable put compaction off, until their changes add up to that much.
    pub small_layer_divisor: u64,
    /// What a task writes in the first stage of a full save. Later stages grow with the store's speed.
    pub first_stage_bytes: u64,
    /// A plan's pace is measured over at least this long.
    pub window: Duration,
    /// A plan's pace is measured over at least this many steps.
    pub window_steps: u32,
    /// How much faster a new plan must promise to be, to replace one that works.
    pub least_gain_percent: i32,
    /// A plan with this many instructions is repaired after a fault. A search for a smaller one takes no time to speak of.
    pub least_repaired_instructions: usize,
    /// A task that reads and writes fewer bytes of a table's rows in a step is never hot, however idle the others are.
    pub least_hot_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            in_flight: 16,
            queued_steps: 4096,
            queued_bytes: 1 << 30,
            inline_bytes: stepwise_protocol::parcel::INLINE_BYTES,
            silence: Duration::from_secs(3),
            most_relays: 128,
            patience: stepwise_protocol::timing::LEADER_PATIENCE,
            shard_grace: Duration::from_secs(45),
            least_preloaded_bytes: 64 << 20,
            has_parameter_tasks: true,
            open_files: u64::MAX,
            checkpoints_kept: 5,
            loops_kept: 7,
            manifest_bytes: 512 << 20,
            most_inline_parts: 4096,
            most_tombstones: 128,
            chores_at_once: 192,
            least_compaction_bytes: 16 << 10,
            small_layer_divisor: 256,
            first_stage_bytes: 256 << 20,
            window: Duration::from_millis(500),
            window_steps: 16,
            least_gain_percent: 12,
            least_repaired_instructions: 2000,
            least_hot_bytes: 1 << 20,
        }
    }
}
