//! In how many pieces each node runs.

use stepwise_graph::{NodeId, Op, Pure, Value, VariableRef};

use super::Flow;

/// How a node's outputs are laid out over the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Layout {
    /// Made from nothing and cheaply, so made again wherever it is used.
    Anywhere,
    /// One tensor in one place.
    Single,
    /// One tensor for each replica.
    Replicated,
    /// One row for each distinct id of this `SumRows` or `ListRows`, kept with the shard that the id belongs to. A shard's
    /// rows are in no particular order, but in the same one for all values.
    ///
    /// Or, for an `AbsentKeys`, rows in order of bucket, each kept with its bucket's shard.
    ByShard(NodeId),
    /// Divided along one axis as this variable's rows are, with each piece kept with its shard.
    Sharded { variable: VariableRef, axis: usize },
}

impl Flow<'_> {
    pub(super) fn choose_layouts(&mut self) {
        self.layouts = vec![Layout::Single; self.nodes.len()];
        for id in self.live.clone() {
            self.sum_lookups_apart(id);
            self.layouts[id.index()] = self.choose_layout(id);
            if self.layout(id) == Layout::Single {
                self.follow_shards(id);
            }
        }
        self.make_pieces_on_shards();
    }

    fn choose_layout(&self, id: NodeId) -> Layout {
        let node = self.node(id);
        match node.op {
            _ if node.replicas.is_some() => Layout::Replicated,
            Op::Read(variable) => self.layout_of_read(variable),
            Op::SumRows { .. } | Op::AbsentKeys(_) | Op::ListRows(_) => Layout::ByShard(id),
            // Each shard of the ids looks up its own, as a replica would.
            Op::Lookup(_)
                if let layout @ Layout::Sharded { .. } = self.layout(node.inputs[0].node)
                    && node.constraint == Default::default() =>
            {
                layout
            }
            Op::Lookup(_)
                if let layout @ Layout::ByShard(key) = self.layout(node.inputs[0].node)
                    && self.is_in_buckets(key) =>
            {
                layout
            }
            Op::Pure(Pure::AdmitKeys(_)) => self.admission_key(id).map_or(Layout::Single, Layout::ByShard),
            Op::Lookup(variable) => {
                self.shard_key(node.inputs[0], variable).map_or(Layout::Single, Layout::ByShard)
            }
            Op::Pure(ref pure) if !matches!(pure, Pure::Stage(_)) && self.is_trivial(id) => Layout::Anywhere,
            Op::Pure(_) => self.rowwise_key(id).map_or(Layout::Single, Layout::ByShard),
            _ => Layout::Single,
        }
    }

    fn is_trivial(&self, id: NodeId) -> bool {
        let inputs = &self.node(id).inputs;
        // Making a value again makes its inputs again too, so only one level is allowed.
        let from_nothing = inputs.iter().all(|&input| {
            self.layout(input.node) == Layout::Anywhere && self.node(input.node).inputs.is_empty()
        });
        let is_constant = self.constant(Value { node: id, output: 0 }).is_some();
        // The scheduler does not see this work, so it must take no longer than a message would.
        let is_quick = self.seconds(id) <= self.costs.message_seconds && !self.readers(id).is_empty();
        from_nothing && self.is_free(id) && (is_constant || is_quick)
    }

    /// The `SumRows` whose distinct ids these are, or the `AbsentKeys` whose buckets, if each shard's share of them is that shard's in
    /// `variable` too.
    pub fn shard_key(&self, ids: Value, variable: VariableRef) -> Option<NodeId> {
        let key = match (&self.node(ids.node).op, ids.output) {
            (Op::SumRows { .. } | Op::ListRows(_), 0) | (Op::AbsentKeys(_), 2) => ids.node,
            (Op::Pure(Pure::AdmitKeys(_)), 0) => self.admission_key(ids.node)?,
            _ => return None,
        };
        let sharding = |variable: VariableRef| self.graph.variables()[variable.index()].sharding();
        (sharding(self.keyed_variable(key)) == sharding(variable)).then_some(key)
    }

    /// Whether the key of a [`Layout::ByShard`] is an `AbsentKeys`.
    pub fn is_in_buckets(&self, key: NodeId) -> bool {
        matches!(self.node(key).op, Op::AbsentKeys(_))
    }

    /// The `AbsentKeys` whose keys an `AdmitKeys` takes, if each shard can admit its own.
    fn admission_key(&self, id: NodeId) -> Option<NodeId> {
        let (absent, rest) = self.node(id).inputs.split_at(3);
        let key = absent[0].node;
        let is_divided = |&rows: &Value| {
            self.layout(rows.node) == Layout::ByShard(key) || self.type_of(rows).dims[1].known() == Some(0)
        };
        (self.is_in_buckets(key)
            && self.outputs(key).eq(absent.iter().copied())
            && rest[..3].iter().all(is_divided))
        .then_some(key)
    }

    /// The variable with whose shards a [`Layout::ByShard`] value lives.
    pub fn keyed_variable(&self, key: NodeId) -> VariableRef {
        self.node(key).op.variable().expect("a key names a variable")
    }

    /// The `SumRows` by whose shards an operation can be divided.
    fn rowwise_key(&self, id: NodeId) -> Option<NodeId> {
        let node = self.node(id);
        let Op::Pure(pure) = &node.op else { return None };
        let key = node.inputs.iter().find_map(|input| match self.layout(input.node) {
            Layout::ByShard(key) => Some(key),
            _ => None,
        })?;
        let types: Vec<_> = node.inputs.iter().map(|&input| self.type_of(input)).collect();
        let rank = types.iter().map(|ty| ty.dims.len()).max()?;
        // The kernel takes rows from the inputs of the highest rank, and the whole of the others.
        let divided_right =
            node.inputs.iter().zip(&types).all(|(input, ty)| {
                (self.layout(input.node) == Layout::ByShard(key)) == (ty.dims.len() == rank)
            });
        (divided_right && node.constraint == Default::default() && pure.is_rowwise(&types)).then_some(key)
    }
}
