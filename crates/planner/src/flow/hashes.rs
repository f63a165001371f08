//! Names for operations that do not depend on how a step numbers its nodes.

use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;

use super::Flow;

impl Flow<'_> {
    /// For each node, a hash of what it does and of all that it depends on.
    pub fn hashes(&self) -> Vec<u64> {
        let mut hashes = vec![0; self.id_limit()];
        for (id, node) in self.nodes() {
            let mut hasher = FxHasher::default();
            match node.op.variable() {
                Some(variable) => {
                    (std::mem::discriminant(&node.op), &self.graph.variable(variable).name).hash(&mut hasher)
                }
                None => node.op.hash(&mut hasher),
            }
            node.inputs.iter().for_each(|input| (hashes[input.node.index()], input.output).hash(&mut hasher));
            hashes[id.index()] = hasher.finish();
        }
        hashes
    }
}
