//! Work on a shard outside any step: loads, saves, imports, reads and copies.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stepwise_graph::Initializer;
use stepwise_program::TaskId;
use stepwise_tensor::{DType, Tensor};

use crate::allowance::Priority;
use crate::parcel::ParcelId;
use crate::{ChoreId, Part, Rewrite, Rows, ShardId, StreamId, Version, WorkspaceId};

/// A chore, and the shard that it concerns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChoreOrder {
    /// Its id.
    pub id: ChoreId,
    /// The task.
    pub task: u16,
    /// The workspace.
    pub workspace: WorkspaceId,
    /// The workspace's owner, as in a step's launch. Owners take turns, and are charged for their chores' memory.
    pub tenant: u32,
    /// The workspace's priority.
    pub priority: Priority,
    /// The shard.
    pub shard: ShardId,
    /// The version to make, or the committed and pinned version to read.
    pub version: Version,
    /// The identity that the checkpoint store must show, once the leader knows it.
    pub store: Option<crate::StoreIdentity>,
    /// What to do.
    pub chore: Chore,
}

/// Work on one shard outside any step. It goes on across epochs while the version stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Chore {
    /// Makes the shard, unless the task already holds this version or a later one.
    Load(Recipe),
    /// Makes the shard, and sets it aside. Its version is of the present epoch. If the next epoch that the task
    /// enters names that version, it replaces any shard with the same id. Otherwise it is thrown away.
    LoadSuccessor(Recipe),
    /// Writes the shard to the store.
    Save(SaveOrder),
    /// Drops what is left of the workspace's save, whichever shard the order names. It is not answered.
    CancelSave,
    /// Copies rows of a new variable's first value into the store. The order names no real shard.
    Import(Box<ImportOrder>),
    /// Drops the imports that write under this folder. It is not answered.
    CancelImport(String),
    /// Reads a part back from the store. The task need not hold the shard.
    Verify(Part),
    /// Reads some of the shard's rows. A scalar comes back with shape `[1]`.
    Read(Rows),
    /// Fetches from another task the rows that it has not sent yet, or has changed since it did.
    Copy(Pass),
    /// Forgets a stream, at either end. It is not answered.
    CloseStream(StreamId),
    /// Slows the workspace's transfers to and from the store, those under way too. It is not answered.
    ShareStore(StoreShare),
    /// Like `Read`, but the rows stay in the agent's depot.
    Deposit(Rows),
    /// Makes the shard's rows, and keeps them for a `Load` of the very same recipe, which goes on from where this has got to. The task
    /// drops them if it loses its leader, or needs their memory.
    Preload(Recipe),
    /// Drops those rows. It is not answered.
    CancelPreload,
}

/// How much of the store one task or agent may use for a workspace, while other users want it too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreShare {
    /// The workspace's folder in the store.
    pub folder: String,
    /// How many parts may be on their way at once. Below one, the task rests between parts, so that this is the average.
    pub parts: f32,
}

impl StoreShare {
    /// A task forgets a workspace's share of the store after this long, unless the leader has repeated it.
    pub const LEASE: Duration = Duration::from_secs(1);
}

/// How to make a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// The variable's type.
    pub dtype: DType,
    /// The variable's whole shape.
    pub shape: Vec<usize>,
    /// The shard's rows.
    pub rows: Range<usize>,
    /// Where the variable's first value comes from.
    pub source: Source,
    /// The ranges of rows that start from the first value, in ascending order. `saved` holds every other row.
    pub implicit: Vec<Range<usize>>,
    /// The parts of a checkpoint, each laid over the first value and over those before it.
    pub saved: Vec<Part>,
    /// Whether the shard is to store only the rows that are not blank.
    #[serde(default)]
    pub is_sparse: bool,
    /// Whether it is to have room only for the rows that are written.
    #[serde(default)]
    pub is_elastic: bool,
}

/// What a shard is to write for a checkpoint.
///
/// A task that is given the same `folder` and version again goes on from where it was, or gives the same answer again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SaveOrder {
    /// Where the save's parts go, with a `/` at the end.
    pub folder: String,
    /// The start of each part's name in that folder. No other order has it.
    pub prefix: String,
    /// The version in the parent checkpoint. Every row that has changed since then is written.
    pub since: Version,
    /// Ranges that must be rewritten.
    pub required: Vec<Rewrite>,
    /// The rest of the shard's rows, in the order in which compaction should rewrite them.
    pub oldest_first: Vec<Rewrite>,
    /// When to compact.
    pub compaction: Compaction,
    /// The version under the parent's newest small layers, or `since` if it has none. A later save may ask for all changes after it.
    pub anchor: Version,
    /// Whether this one does, so that its layer can take the place of those. A shard that does not know them goes by `since`.
    pub merges: bool,
    /// The shard's share of all that its machine holds of the variables being saved, and so of the machine's budget for saves.
    pub share_of_machine: f32,
    /// Compaction rewrites at least this much, so that a small shard is not spread over many tiny parts.
    pub least_compaction_bytes: u64,
    /// How many other shards of its size the same slot at the store must serve, within the time that the whole save is to take.
    #[serde(default)]
    pub other_turns: u32,
    /// How long it was since the workspace's save before began, unless this one is full or the first.
    #[serde(default)]
    pub period_seconds: Option<f32>,
}

/// When a save rewrites some of a shard's rows that have not changed, so that older parts can go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compaction {
    /// Not this time, since too little of the variable is changing.
    Deferred,
    /// If any row of the shard has changed.
    #[default]
    IfChanged,
    /// Even if none has.
    Always,
}

/// One sweep over a shard, toward a new copy of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pass {
    /// The same for every pass toward one copy.
    pub stream: StreamId,
    /// The task that holds the shard.
    pub from: TaskId,
    /// The variable's type.
    pub dtype: DType,
    /// The shard's own shape.
    pub shape: Vec<usize>,
    /// The id of its first row.
    pub first_row: usize,
    /// Whether the copy is to become a shard now. The pass then fails unless it ends at the chore's version.
    pub is_last: bool,
    /// Whether the shard stores only the rows that are not blank.
    #[serde(default)]
    pub is_sparse: bool,
    /// Whether steps are held up until the copy is made, so that it gives way to none of them.
    #[serde(default)]
    pub is_urgent: bool,
    /// If the shard has room only for the rows that are written: its variable's initializer and whole shape, which give the others.
    #[serde(default)]
    pub elastic: Option<Box<(Initializer, Vec<usize>)>>,
}

/// Where a variable's first value comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// Gives the rows that no part holds.
    pub init: Initializer,
    /// They are laid over that.
    pub parts: Vec<Part>,
}

/// Some rows of a new variable's first value, which a task is to copy into parts.
///
/// A task that is given the same order again, after the store has failed it, goes on from where it was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ImportOrder {
    /// The start of each part's name. No other order has it.
    pub prefix: String,
    /// The variable's type.
    pub dtype: DType,
    /// The variable's whole shape.
    pub shape: Vec<usize>,
    /// The rows. Those beyond the source's last are left out.
    pub rows: Range<usize>,
    /// The source's row that the first of them comes from.
    pub first_source_row: usize,
    /// Where the elements of each row go.
    pub fit: stepwise_graph::Fit,
    /// Whether a file may lack the tensor.
    pub is_optional: bool,
    /// Gives the elements that the source lacks. A row that is just as this gives it need not be written.
    pub init: Initializer,
    /// The source.
    pub from: ImportFrom,
}

/// What an [`ImportOrder`] reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ImportFrom {
    /// As many rows of a saved variable.
    Checkpoint(Recipe),
    /// A tensor in a safetensors file.
    File {
        /// An absolute path, or an `s3://` URL.
        path: String,
        /// The tensor's name in the file.
        tensor: String,
    },
    /// Some of a saved variable's parts, each of which is checked and then linked as it is. See [`ImportOrder::preloaded_rows`].
    Parts(Vec<Part>),
}

impl ImportOrder {
    /// The rows of the new shard that needs just the parts which this links, if there is one. The task may make that as it checks them.
    pub fn preloaded_rows(&self) -> Option<Range<usize>> {
        (matches!(self.from, ImportFrom::Parts(_)) && !self.rows.is_empty()).then(|| self.rows.clone())
    }
}

/// What a chore gave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChoreOutput {
    /// The shard is in place.
    Loaded,
    /// The pass is over.
    Copied,
    /// The parts are durable.
    Saved {
        /// The parts.
        parts: Vec<Part>,
        /// The ranges for which they hold everything that is needed.
        rewritten: Vec<Rewrite>,
        /// The parts hold every row that has changed since this version.
        since: Version,
    },
    /// An import's parts are durable.
    Imported {
        /// In ascending order.
        parts: Vec<Part>,
        /// If it read a file, this differs once the file has been written or replaced.
        stamp: Option<u64>,
    },
    /// The part is what was written.
    Verified,
    /// The rows.
    Rows(Tensor),
    /// The rows are in this parcel.
    Parcel(ParcelId),
}

/// Why a chore failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ChoreError {
    /// The task does not hold that version.
    #[error("the shard is no longer held at that version")]
    Gone,
    /// An earlier try at a save has used up that version.
    #[error("the shard has let go of rows that it had saved already")]
    Spent,
    /// The store failed, and might work later.
    #[error("the checkpoint store failed: {0}")]
    Store(String),
    /// A part is missing or is not what was written. The text names it.
    #[error("{0}")]
    Damaged(String),
    /// The chore cannot be done, such as for want of memory.
    #[error("{0}")]
    Invalid(String),
    /// Too many reads are waiting on the task, so this one must be given again later. For an import, those are reads of its user's
    /// other files, and they are getting on.
    #[error("too many reads are waiting")]
    Crowded,
    /// The store lacks the part that was to be verified. Other chores say [`Self::Damaged`] of that too.
    #[error("{0}")]
    Missing(String),
}
