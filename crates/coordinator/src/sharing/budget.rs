//! The limits that several parts of a workspace draw on together.

use stepwise_graph::{Initializer, Part, Variable};
use stepwise_ledger::catalog::Declaration;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::limits::{Exceeded, Limit};
use stepwise_tensor::Tensor;

use crate::context::Context;

/// A master holds about this many copies of what is in its ledger: the leader's, the log's, and those of snapshots.
pub const RECORD_COPIES: u64 = 5;
/// What a run, a loss, a loop's count or a variable takes in the ledger, beside its name and its value.
const ENTRY_BYTES: u64 = 300;
/// The longest name that a user can have.
pub const USER_NAME_BYTES: usize = 64;
/// The list of a first value's parts is free up to this fraction of the variable, which covers parts of the usual size.
const FREE_PARTS_DIVISOR: usize = 8192;

/// What a workspace has taken of those limits at one moment. A part that wants more asks this first.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub workspace: WorkspaceId,
    pub record_bytes: u64,
    pub queued_steps: u64,
    pub queued_bytes: u64,
}

impl Budget {
    /// Checks that the ledger may grow by this much more for the workspace.
    pub fn check_records(&self, cx: &Context, more: u64) -> Result<(), Exceeded> {
        cx.check_usage(self.workspace, Limit::RecordBytes, |it| it.record_bytes, self.record_bytes + more)
    }

    /// Checks that this much more may wait in the workspace. Anything may if nothing does, so that no user is stuck.
    pub fn check_queued_bytes(&self, cx: &Context, more: u64) -> Result<(), Exceeded> {
        let queued = self.queued_bytes + cx.parcels.uncollected_in(self.workspace) as u64;
        if queued + cx.used_elsewhere(self.workspace, |it| it.queued_bytes) == 0 {
            return Ok(());
        }
        cx.check_usage(self.workspace, Limit::QueuedBytes, |it| it.queued_bytes, queued + more)
    }
}

/// What a workspace's variables, runs, losses, loops and users take in the ledger.
pub fn record_bytes_of_metadata(metadata: &Metadata) -> u64 {
    let variables = metadata.catalog.values().map(|entry| {
        let Declaration { variable, first_value, .. } = &*entry.declaration;
        record_bytes_with(variable, first_value.as_deref().unwrap_or_default())
    });
    let entries = (metadata.runs.len() + metadata.losses.len() + metadata.loops.reported.len()) as u64;
    let undone_drops = metadata.losses.iter().flat_map(|loss| &loss.undone_drops);
    let names = undone_drops.chain(metadata.loops.reported.keys());
    let names: usize = names.map(|name| size_of::<String>() + name.len()).sum();
    variables.sum::<u64>()
        + RECORD_COPIES * (entries * ENTRY_BYTES + (names + metadata.drops.bytes()) as u64)
        + record_bytes_of_users(metadata.shared.len())
}

/// What the names of so many users take in the ledger, at most.
pub fn record_bytes_of_users(count: usize) -> u64 {
    RECORD_COPIES * (count * (size_of::<String>() + USER_NAME_BYTES)) as u64
}

/// What a variable will take in the ledger. A large initial value goes to the store instead.
pub fn record_bytes_of(variable: &Variable) -> u64 {
    record_bytes_with(variable, variable.upload().unwrap_or_default())
}

fn record_bytes_with(variable: &Variable, parts: &[Part]) -> u64 {
    let free = Tensor::bytes_for(variable.dtype, &variable.shape).unwrap_or(0) / FREE_PARTS_DIVISOR;
    let parts =
        parts.iter().map(|part| size_of::<Part>() + part.path.len()).sum::<usize>().saturating_sub(free);
    let value = match &variable.init {
        Initializer::Value(value) if value.bytes().len() <= 64 << 10 => value.bytes().len(),
        _ => 0,
    };
    let tasks: usize = variable.constraint.tasks.iter().map(|name| size_of::<String>() + name.len()).sum();
    RECORD_COPIES
        * (ENTRY_BYTES + (value + parts + tasks + variable.name.len() + variable.origin.0.len()) as u64)
}
