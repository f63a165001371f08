//! What a workspace takes of its owner's limits.

use stepwise_graph::{Initializer, Part, Variable};
use stepwise_ledger::catalog::Declaration;
use stepwise_ledger::change::Edit;
use stepwise_protocol::limits::{Exceeded, Limit};
use stepwise_tensor::Tensor;

use super::Workspace;
use crate::context::Context;
use crate::tenants::Usage;

/// A master holds about this many copies of what is in its ledger: the leader's, the log's, and those of snapshots.
pub const RECORD_COPIES: u64 = 5;
/// What a run, a loss or a variable takes in the ledger, beside its name and its value.
const ENTRY_BYTES: u64 = 300;
/// What all of a user's workspaces together keep of fetches, for retries. Each then keeps only [`LEAST_KEPT_BYTES`].
const KEPT_FETCH_BYTES: u64 = 64 << 20;
const LEAST_KEPT_BYTES: u64 = 512 << 10;
/// The list of a first value's parts is free up to this fraction of the variable, which covers parts of the usual size.
const FREE_PARTS_DIVISOR: usize = 8192;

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
    RECORD_COPIES * (ENTRY_BYTES + (value + parts + variable.name.len() + variable.origin.0.len()) as u64)
}

impl Workspace {
    pub fn usage(&self, cx: &Context) -> Usage {
        Usage {
            compiled_bytes: self.plans.compiled_bytes(),
            record_bytes: self.record_bytes(),
            queued_steps: self.order.pending_steps as u64,
            queued_bytes: self.queued_bytes(),
            snapshots: self.reads.snapshots() as u64,
            kept_fetch_bytes: cx.state(self.id).fetches.weight() as u64,
        }
    }

    /// Checks that the ledger may grow by this much more for the workspace.
    pub fn check_records(&self, cx: &Context, more: u64) -> Result<(), Exceeded> {
        cx.check_usage(self.id, Limit::RecordBytes, |it| it.record_bytes, self.record_bytes() + more)
    }

    /// Checks that this much more may wait in the workspace. Anything may if nothing does, so that no user is stuck.
    pub fn check_queued_bytes(&self, cx: &Context, more: u64) -> Result<(), Exceeded> {
        if self.queued_bytes() + cx.used_elsewhere(self.id, |it| it.queued_bytes) == 0 {
            return Ok(());
        }
        cx.check_usage(self.id, Limit::QueuedBytes, |it| it.queued_bytes, self.queued_bytes() + more)
    }

    /// Counts what is too slow to count for each request, and takes back kept fetches if the owner has too many.
    pub fn review_usage(&mut self, cx: &mut Context) {
        let state = cx.state(self.id);
        let variables = state.metadata.catalog.values().map(|entry| {
            let Declaration { variable, first_value } = &*entry.declaration;
            record_bytes_with(variable, first_value.as_deref().unwrap_or_default())
        });
        let entries = (state.metadata.runs.len() + state.metadata.losses.len()) as u64;
        self.metadata_bytes = variables.sum::<u64>() + entries * RECORD_COPIES * ENTRY_BYTES;
        let (own, elsewhere) =
            (state.fetches.weight() as u64, cx.used_elsewhere(self.id, |it| it.kept_fetch_bytes));
        let most = KEPT_FETCH_BYTES.saturating_sub(elsewhere).max(LEAST_KEPT_BYTES);
        if own > 2 * most {
            cx.edit(self.id, Edit::TrimFetches(most as usize));
        }
    }

    fn record_bytes(&self) -> u64 {
        self.metadata_bytes + self.keys.record_bytes()
    }

    fn queued_bytes(&self) -> u64 {
        self.order.pending_bytes as u64 + self.reads.awaited_bytes()
    }
}
