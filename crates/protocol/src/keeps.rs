//! Checkpoints that stay, and workspaces that began as copies of them.

use serde::{Deserialize, Serialize};
use stepwise_tensor::DType;

use crate::checkpoints::Checkpoint;

/// The longest name that a checkpoint may have.
pub const CHECKPOINT_NAME_BYTES: usize = 128;

/// Why a save's checkpoint is to outlast the later ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keep {
    /// It has this name until it is released. The save is of exactly the step at which it was asked for, or it fails.
    Name(String),
    /// It is the last of a training loop. The newest few of those stay.
    LoopEnd,
}

/// A checkpoint of any workspace in the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointAddress {
    /// The workspace that has it.
    pub workspace: String,
    /// Its id or one of its names. With none, it is the one that was last saved or restored.
    pub checkpoint: Option<String>,
    /// The user whose workspace is meant. It must be named if that is somebody else.
    pub owner: Option<String>,
}

/// Where the parts of a variable's first value came from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Provenance {
    /// It has no parts, or they were written before this was recorded.
    #[default]
    Unknown,
    /// The number, formula or array that a graph gave.
    Graph,
    /// A checkpoint.
    Checkpoint {
        /// The name of the workspace that had it.
        workspace: String,
        /// Its id.
        id: String,
    },
    /// A file that had this time of modification or ETag.
    File(u64),
}

/// What a graph called the source of a warm start. It tells a program that has changed from a name or a path that has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedSource {
    /// A file's path, or a checkpoint's name or id. There is none for a workspace's last save.
    pub location: Option<String>,
    /// The name of the tensor or the variable there.
    pub name: String,
}

/// A variable in a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedVariableInfo {
    /// Its name.
    pub name: String,
    /// The type of its elements.
    pub dtype: DType,
    /// Its whole shape.
    pub shape: Vec<usize>,
    /// How many shards a graph declared it with.
    pub shards: u32,
    /// How many copies of each it was declared with.
    pub copies: u32,
    /// What it is for, unless the leader is too old to say.
    #[serde(default)]
    pub role: Option<stepwise_graph::Role>,
}

/// What a checkpoint holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointContents {
    /// Which checkpoint it is.
    pub checkpoint: Checkpoint,
    /// In the order that they were created.
    pub variables: Vec<SavedVariableInfo>,
}

/// The checkpoint that a workspace began as a whole copy of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The name of the workspace that had it.
    pub workspace: String,
    /// Its id.
    pub checkpoint: String,
    /// The names that it had then.
    pub names: Vec<String>,
}

/// How a workspace began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Beginning {
    /// It has no variable, step or checkpoint, so it can still become a fork.
    Empty,
    /// As a copy of a checkpoint.
    Fork(Fork),
    /// In any other way.
    Other,
}

/// Refuses a name that could not be printed on a line, or could be taken for an id.
pub fn check_checkpoint_name(name: &str) -> Result<(), String> {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let has_numbers = |rest: &str, count| rest.split('.').count() == count && rest.split('.').all(is_number);
    if name.is_empty() || name.len() > CHECKPOINT_NAME_BYTES {
        Err(format!("a checkpoint's name must have 1 to {CHECKPOINT_NAME_BYTES} bytes, not {}", name.len()))
    } else if name.chars().any(char::is_control) || name.trim() != name {
        Err(format!("the name {name:?} has a control character, or a space at one end"))
    } else if name.strip_prefix("step-").is_some_and(|rest| has_numbers(rest, 3))
        || name.strip_prefix("serial-").is_some_and(|rest| has_numbers(rest, 1))
    {
        Err(format!("the name '{name}' could be taken for a checkpoint's id"))
    } else {
        Ok(())
    }
}
