//! Which variables are searched on their shards, and never read whole.

use stepwise_graph::{NodeId, Op, Pure, Value, VariableRef};

use super::Flow;

impl Flow<'_> {
    /// The variables of a node's table and of any keys, if it is a search and takes those as they are.
    pub fn searched(&self, id: NodeId) -> Option<Vec<VariableRef>> {
        let node = self.node(id);
        let variable = |value: &Value| match self.node(value.node) {
            read if read.after.is_empty()
                && let Op::Read(variable) = read.op =>
            {
                Some(variable)
            }
            _ => None,
        };
        matches!(node.op, Op::Pure(Pure::BestRows(_))).then_some(())?;
        node.inputs.iter().step_by(2).map(variable).collect()
    }

    /// Whether all that a read is for is to name a variable to searches. It then has no bytes.
    pub fn is_only_searched(&self, read: NodeId) -> bool {
        let only_names_it = |&reader: &NodeId| {
            let node = self.node(reader);
            self.searched(reader).is_some() && node.inputs[1].node != read && !node.after.contains(&read)
        };
        let are_searches = |readers: &Vec<NodeId>| !readers.is_empty() && readers.iter().all(only_names_it);
        matches!(self.node(read).op, Op::Read(_))
            && self.readers.get(read.index()).is_some_and(are_searches)
            && !self.fetches.contains(&read.into())
    }
}
