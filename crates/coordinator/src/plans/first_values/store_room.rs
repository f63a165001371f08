//! The part of its owner's `store_bytes` that a copy takes before it writes anything.

use stepwise_graph::{Fit, Initializer, Variable};
use stepwise_ledger::catalog::SavedVariable;
use stepwise_protocol::limits::Exceeded;
use stepwise_protocol::{Part, WorkspaceId};

use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct StoreRoom {
    expected: u64,
    written: u64,
    claimed: Option<u64>,
}

impl StoreRoom {
    /// Adds a variable, of which rows that take `rows_bytes` are to be copied. Those that `init` gives anyway are left out.
    pub fn expect(
        &mut self,
        variable: &Variable,
        init: &Initializer,
        source: Option<&SavedVariable>,
        rows_bytes: u64,
    ) {
        let most = match source {
            Some(source) if source.declaration.variable.init == *init => {
                let stored: u64 = source.parts_for(source.rows()).iter().map(|part| part.bytes).sum();
                let times = match variable.import().map(|it| &it.fit) {
                    Some(Fit::Repeat { .. }) => variable.sharding().rows.div_ceil(source.rows().end.max(1)),
                    _ => 1,
                };
                stored.saturating_mul(times as u64)
            }
            // Nothing tells how many of its rows are blank, so it is counted as it is written.
            _ if variable.is_sparse() => 0,
            _ => rows_bytes,
        };
        self.expected = self.expected.saturating_add(most.min(rows_bytes));
    }

    pub fn note_written(&mut self, parts: &[Part]) {
        self.written += parts.iter().map(|part| part.bytes).sum::<u64>();
    }

    /// Takes the room that is expected, and later whatever has been written beyond it.
    pub fn claim(&mut self, cx: &mut Context, workspace: WorkspaceId) -> Result<(), Exceeded> {
        let wanted = self.expected.max(self.written);
        if self.claimed != Some(wanted) {
            cx.claim_store_bytes(workspace, wanted - self.claimed())?;
            self.claimed = Some(wanted);
        }
        Ok(())
    }

    pub fn claimed(&self) -> u64 {
        self.claimed.unwrap_or(0)
    }
}
