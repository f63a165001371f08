//! Bounds on a step, so that no client can make a master plan without end. Each is far above real use.

/// The most replicas of one operation.
pub const MAX_REPLICAS: u32 = 1 << 16;
/// The most shards of one variable.
pub const MAX_SHARDS: u32 = 1 << 16;
/// The most rows of a variable whose rows have no elements. Memory does not bound those, and yet each is loaded, saved
/// and marked like any other.
pub const MAX_EMPTY_ROWS: usize = 1 << 14;
/// The most nodes in a step.
pub const MAX_NODES: usize = 1 << 21;
/// The most operations and edges in a step, counting each once for every replica or shard that it touches.
pub const MAX_EXPANDED_SIZE: u64 = 1 << 26;
/// The deepest that branches and loops may be nested.
pub const MAX_NESTING: usize = 16;
/// The longest message of a check, which every one of its replicas carries.
pub const MAX_MESSAGE_BYTES: usize = 4096;
/// The most that a stage's code may take as text, with all that it refers to. Every one of its replicas carries it.
pub const MAX_CODE_BYTES: usize = 16 << 20;
/// The longest name of a variable or an input.
pub const MAX_NAME_BYTES: usize = 512;
/// The most rows in a table by key. Its indexes take about a byte for each thousand, whether or not they have been written.
pub const MAX_ELASTIC_ROWS: usize = 1 << 36;
