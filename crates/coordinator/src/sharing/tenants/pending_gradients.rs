//! Counts what tables' pending gradients and elastic tables really store, and holds them to their owner's quota.
//!
//! They are variables that grow as steps run. Tasks report their sizes, and those go in their declarations, where all
//! that asks for a shard's size finds them.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_graph::{Node, Occupancy, Op, Pure, Step};
use stepwise_ledger::catalog::Declaration;
use stepwise_ledger::change::Edit;
use stepwise_program::TaskId;
use stepwise_protocol::client::Error;
use stepwise_protocol::{ShardId, WorkspaceId};

use crate::context::Context;
use crate::wait::Wait;

/// While steps flow, tasks tell of shards that shrink only now and then. This long after steps have stopped, they have told of all.
const MEASURED_WITHIN: Duration = Duration::from_secs(4);

impl Context {
    /// Takes in what a task has found its sparse and elastic shards to store.
    pub fn note_occupancy(&mut self, id: WorkspaceId, task: TaskId, shards: &[(ShardId, u64)]) {
        let Some(state) = self.ledger.workspaces.get(&id).filter(|_| self.ledger.log_version() >= 12) else {
            return;
        };
        let mut changed = BTreeMap::<_, BTreeMap<_, _>>::new();
        for &(ShardId { variable, index }, bytes) in shards {
            if let Some(entry) = state.metadata.catalog.get(&variable)
                && entry.homes.get(index as usize) == Some(&task)
                && entry.declaration.variable.grows()
                && entry.declaration.shard_bytes(index) != bytes
            {
                changed.entry(variable).or_default().insert(index, bytes);
            }
        }
        changed
            .into_iter()
            .for_each(|(variable, measured)| self.edit(id, Edit::Occupancy(variable, measured)));
        self.tenants.have_grown.entry(id).or_default();
    }

    /// Checks that a step would add no pending gradient, and write no elastic table, in a workspace that those have taken past a quota.
    ///
    /// Rule: a step that only applies them may always run, since that is how their memory is freed.
    pub fn check_pending_gradients(&mut self, id: WorkspaceId, step: &Step) -> Result<(), Wait> {
        if !self.tenants.have_grown.contains_key(&id) {
            return Ok(());
        }
        let passed = self.quotas(id).find(|(_, quota, used)| used > quota);
        let has_any = || self.metadata(id).catalog.values().any(|it| is_beyond_its_least(&it.declaration));
        let Some((whose, quota, used)) = passed.filter(|_| has_any()) else {
            self.tenants.have_grown.remove(&id);
            return Ok(());
        };
        for node in step.graph.nodes() {
            if let Op::Update(variable, _) = node.op
                && let declared = step.graph.variable(variable)
                && let Some((_, entry)) = self.metadata(id).variable(&declared.name)
                && let is_pending = entry.declaration.variable.is_sparse()
                && match is_pending {
                    true => {
                        !node.inputs.last().is_some_and(|value| adds_nothing(step.graph.node(value.node)))
                    }
                    false => is_beyond_its_least(&entry.declaration),
                }
            {
                // A rollback changes what the shards hold, so they must be measured again.
                let generation = self.metadata(id).generation();
                let seen = self.tenants.have_grown.entry(id).or_default();
                seen.take_if(|(then, _)| *then != generation);
                let (_, since) = *seen.get_or_insert((generation, self.now));
                if self.now - since < MEASURED_WITHIN {
                    return Err(Wait::Busy);
                }
                let (what, advice) = match is_pending {
                    true => (
                        "pending gradients",
                        "`session.apply_pending(step)` frees them, and a shorter delay or a smaller batch needs less",
                    ),
                    false => ("its rows", "It can still be read"),
                };
                return Err(Wait::Hopeless(Error::Placement(declared.blame(format!(
                    "{what} do not fit in the memory quota of {whose}: {used} of {quota} bytes are in use. {advice}"
                )))));
            }
        }
        Ok(())
    }
}

/// Whether it grows, and counts for more than it did when it was made.
fn is_beyond_its_least(declaration @ Declaration { variable, .. }: &Declaration) -> bool {
    let sharding = variable.sharding();
    variable.grows()
        && (0..sharding.shards).any(|shard| {
            variable.shard_bytes(shard)
                > Occupancy::least_bytes(sharding.range(shard).len() as u64 * declaration.row_bytes())
        })
}

/// Whether a value is blank, or is what another stage holds already.
fn adds_nothing(value: &Node) -> bool {
    match &value.op {
        Op::ListRows(_) => value.inputs.is_empty(),
        Op::Pure(Pure::Constant(it)) => stepwise_graph::blank::is_blank(it.dtype(), it.bytes()),
        _ => false,
    }
}
