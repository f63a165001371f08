//! Finds the critical chain: the variables that the next step has to wait for.

use stepwise_graph::Op;

use super::{Flow, Layout};

impl Flow<'_> {
    /// A variable is late if its update is far from some read of state that the step also updates. A counter is
    /// not: it can run many steps ahead, and so can everything that depends on nothing else.
    pub(super) fn find_late_variables(&self) -> Vec<bool> {
        let mut updated = vec![false; self.graph.variables().len()];
        for (_, node) in self.nodes() {
            if let Op::Update(variable, _) = node.op {
                updated[variable.index()] = true;
            }
        }
        let far = self.costs.local_hop();
        let mut late = vec![false; updated.len()];
        let mut since_read: Vec<Option<f64>> = vec![None; self.id_limit()];
        for (id, node) in self.nodes() {
            let sources = node.inputs.iter().map(|input| input.node).chain(node.after.iter().copied());
            let mut since = sources.filter_map(|source| since_read[source.index()]).reduce(f64::max);
            match node.op {
                // Keys are known early, and what follows from them stays with their buckets.
                Op::AbsentKeys(_) => since = Some(0.0),
                Op::Read(variable) | Op::Lookup(variable) | Op::FindKeys(variable)
                    if updated[variable.index()] =>
                {
                    since = since.or(Some(0.0))
                }
                Op::Update(variable, _) => late[variable.index()] |= since.is_some_and(|since| since >= far),
                _ => {}
            }
            if let Layout::ByShard(key) = self.layout(id)
                && self.is_in_buckets(key)
                && !matches!(node.op, Op::Lookup(variable) if self.shard_key(node.inputs[0], variable).is_none())
            {
                since_read[id.index()] = since;
                continue;
            }
            let stays = match node.op {
                Op::Read(variable) => self.graph.variables()[variable.index()].shards == 1,
                Op::Pure(_) => self.layout(id) == Layout::Single,
                _ => false,
            };
            since_read[id.index()] = since.map(|since| since + if stays { self.seconds(id) } else { far });
        }
        late
    }
}
