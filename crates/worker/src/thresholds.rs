//! The sizes above which a worker does a piece of work in slices, or on another thread.

/// The nanoseconds of effort above which an instruction is long. Handing one over costs a thread and a cold cache.
const LONG_INSTRUCTION_NS: f64 = 20e6;
/// The nanoseconds of one slice of a read or a write.
const SLICE_NS: f64 = 200e3;
/// How much is copied between two looks for a cancel. Each slice of an old version goes through all the writes since, so those
/// are of this size too.
pub(crate) const COPIED_BYTES: usize = 8 << 20;
/// How many bytes of one workspace's old rows are folded or put back at a time. That takes a few milliseconds.
const OLD_ROWS_BUDGET: usize = 16 << 20;
/// A read that must look through more overwritten rows than this waits for a turn of its own. A user may send thousands at once.
const QUICK_READ_ROWS: usize = 16_384;

/// A shard of this size touches only the memory of the rows that have been written. A smaller one is filled in under a twentieth of a second.
const LEAST_PACKED_BYTES: usize = 64 << 20;
/// Rows that are narrower than this are never packed, since their index would take too much beside them.
const LEAST_PACKED_ROW_BYTES: usize = 64;

/// Real workers use the defaults. The simulator lowers them, so that its tiny shards are handled as large ones are.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// The effort above which an instruction leaves the executor's thread, or is done in slices.
    pub long_instruction_ns: f64,
    /// The effort of one slice of a read or a write of listed rows.
    pub slice_ns: f64,
    /// The size of one slice of a read of a whole shard.
    pub copied_bytes: usize,
    /// How many bytes of old rows are folded or put back at a time.
    pub old_rows_budget: usize,
    /// The most overwritten rows that a client's read may look through as soon as it arrives.
    pub quick_read_rows: usize,
    /// An uploaded write that needs more memory than this is spilled to disk, however much is free.
    pub unspilled_bytes: usize,
    /// The most bytes of a step's fetches that go by way of the leader.
    pub inline_bytes: usize,
    /// The least size of a shard that is packed, and of each of its rows.
    pub least_packed_bytes: (usize, usize),
}

impl Default for Thresholds {
    fn default() -> Self {
        Self {
            long_instruction_ns: LONG_INSTRUCTION_NS,
            slice_ns: SLICE_NS,
            copied_bytes: COPIED_BYTES,
            old_rows_budget: OLD_ROWS_BUDGET,
            quick_read_rows: QUICK_READ_ROWS,
            unspilled_bytes: usize::MAX,
            inline_bytes: stepwise_protocol::parcel::INLINE_BYTES,
            least_packed_bytes: (LEAST_PACKED_BYTES, LEAST_PACKED_ROW_BYTES),
        }
    }
}
