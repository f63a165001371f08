//! Where an earlier plan put each operation, so that another step of the same model need not be placed from nothing.
//!
//! Steps that fetch and update different parts of one graph number their nodes differently. An operation is therefore known
//! by a hash of what it does and of all that it depends on.

use std::hash::{Hash, Hasher};

use rustc_hash::{FxHashMap, FxHasher};
use stepwise_program::TaskId;

use crate::flow::Flow;

/// The task of each operation that ran once in a plan. It is only a suggestion, so a collision of hashes does no harm.
#[derive(Clone, Default, PartialEq)]
pub struct EarlierTasks(FxHashMap<u64, TaskId>);

impl EarlierTasks {
    /// `tasks` has the task of each node that needs one.
    pub(crate) fn new(flow: &Flow, tasks: &[Option<TaskId>]) -> Self {
        Self(hashes(flow).into_iter().zip(tasks).filter_map(|(hash, &task)| Some((hash, task?))).collect())
    }

    /// For each node, the task that the same operation had.
    pub(crate) fn of_nodes(&self, flow: &Flow) -> Vec<Option<TaskId>> {
        hashes(flow).iter().map(|hash| self.0.get(hash).copied()).collect()
    }
}

impl std::fmt::Debug for EarlierTasks {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the tasks of {} operations", self.0.len())
    }
}

fn hashes(flow: &Flow) -> Vec<u64> {
    let mut hashes = vec![0; flow.id_limit()];
    for (id, node) in flow.nodes() {
        let mut hasher = FxHasher::default();
        match node.op.variable() {
            Some(variable) => {
                (std::mem::discriminant(&node.op), &flow.graph.variable(variable).name).hash(&mut hasher)
            }
            None => node.op.hash(&mut hasher),
        }
        node.inputs.iter().for_each(|input| (hashes[input.node.index()], input.output).hash(&mut hasher));
        hashes[id.index()] = hasher.finish();
    }
    hashes
}
