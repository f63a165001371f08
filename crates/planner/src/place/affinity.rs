//! What ought to share a task, though nothing says that it must.

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_graph::{NodeId, Op, Value, VariableRef};

use crate::flow::{Flow, Layout};

/// An optimizer's arithmetic for one variable is a few operations. Anything longer is left to the scheduler.
const LONGEST_UPDATE: usize = 48;

pub(super) struct Affinity {
    /// Variables that should be together, shard for shard: a table or a weight, and its optimizer's state.
    pub families: Vec<Vec<VariableRef>>,
    /// Operations that should run on a variable's task.
    pub updaters: FxHashMap<NodeId, VariableRef>,
}

/// Disjoint sets of small integers, each named by its least member.
pub(super) struct Sets(Vec<usize>);

impl Sets {
    pub fn new(members: usize) -> Self {
        Self((0..members).collect())
    }

    pub fn find(&mut self, mut member: usize) -> usize {
        while self.0[member] != member {
            self.0[member] = self.0[self.0[member]];
            member = self.0[member];
        }
        member
    }

    pub fn join(&mut self, a: usize, b: usize) {
        let (a, b) = (self.find(a), self.find(b));
        self.0[a.max(b)] = a.min(b);
    }

    /// The members of each set, taken as the positions of variables.
    pub fn into_variables(mut self) -> Vec<Vec<VariableRef>> {
        let mut sets = vec![Vec::new(); self.0.len()];
        (0..sets.len()).for_each(|member| sets[self.find(member)].push(VariableRef(member as u32)));
        sets.retain(|set| !set.is_empty());
        sets
    }
}

impl Affinity {
    pub fn find(flow: &Flow) -> Self {
        let variables = flow.graph.variables();
        let (mut sets, mut updaters) = (Sets::new(variables.len()), FxHashMap::default());
        for (id, node) in flow.nodes() {
            // Variables whose pieces meet should have them on the same tasks.
            if let Some(own) = flow.distribution(id).map(|it| it.variable).or(node.op.variable()) {
                for input in &node.inputs {
                    if let Layout::Sharded { variable, .. } = flow.layout(input.node)
                        && variables[variable.index()].sharding() == variables[own.index()].sharding()
                    {
                        sets.join(variable.index(), own.index());
                    }
                }
            }
            let (Op::Lookup(variable) | Op::Update(variable, _)) = node.op else { continue };
            if let Some(key) = node.inputs.first().and_then(|&ids| flow.shard_key(ids, variable)) {
                sets.join(variable.index(), flow.keyed_variable(key).index());
            } else if let (Op::Update(..), [value], 1) =
                (&node.op, &node.inputs[..], variables[variable.index()].shards)
            {
                let (operations, state) = update_arithmetic(flow, *value).unwrap_or_default();
                updaters.extend(operations.into_iter().map(|id| (id, variable)));
                state.into_iter().for_each(|other| sets.join(variable.index(), other.index()));
            }
        }
        add_checks(flow, &mut updaters);
        Self { families: sets.into_variables(), updaters }
    }
}

/// Keeps the cheap operations that only check a sum over replicas with the update that uses it, so that it travels once.
fn add_checks(flow: &Flow, updaters: &mut FxHashMap<NodeId, VariableRef>) {
    for (sum, _) in flow.nodes().filter(|(_, node)| node.op == Op::ReplicaSum) {
        let Some(&variable) = flow.readers(sum).iter().find_map(|reader| updaters.get(reader)) else {
            continue;
        };
        for &reader in flow.readers(sum) {
            let path = std::iter::successors(Some(reader), |&id| flow.readers(id).first().copied());
            let is_simple = |id: NodeId| {
                flow.needs_task(id)
                    && flow.is_cheap(id)
                    && flow.readers(id).len() <= 1
                    && flow.shape(id.into()) == flow.shape(sum.into())
            };
            if path.clone().all(is_simple) {
                updaters.extend(path.map(|id| (id, variable)));
            }
        }
    }
}

/// The cheap operations of one shape that end in `value`, and the whole variables of that shape that they read.
fn update_arithmetic(flow: &Flow, value: Value) -> Option<(Vec<NodeId>, Vec<VariableRef>)> {
    let (mut operations, mut state) = (Vec::new(), Vec::new());
    let (mut pending, mut seen) = (vec![value], FxHashSet::default());
    let shape = flow.shape(value);
    while let Some(value) = pending.pop() {
        let (id, node) = (value.node, flow.node(value.node));
        if flow.shape(value) != shape || flow.layout(id) != Layout::Single || !seen.insert(id) {
            continue;
        }
        let is_elementwise = node.inputs.iter().all(|&x| flow.shape(x) == shape || flow.shape(x).is_empty());
        match node.op {
            Op::Read(variable) if flow.graph.variable(variable).shards == 1 => state.push(variable),
            Op::Pure(_) if is_elementwise && flow.is_cheap(id) => {
                operations.push(id);
                pending.extend(&node.inputs);
            }
            _ => {}
        }
        if operations.len() > LONGEST_UPDATE {
            return None;
        }
    }
    Some((operations, state))
}
