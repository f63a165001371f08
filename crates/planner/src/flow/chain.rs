//! Finds the critical chain: the variables that the next step has to wait for.

use stepwise_graph::{Node, NodeId, Op, Pure, Value, VariableRef};
use stepwise_tensor::DType;

use super::{Flow, Layout};

/// The variables whose updates come at least this far along the longest path are taken to end the chain.
const END_OF_CHAIN: f64 = 0.75;

impl Flow<'_> {
    /// Whether a node chooses between a variable and something that does not go to that variable. A delayed optimizer does so
    /// between an old gradient and, during its warm-up, the new one. So the variable is taken to be the usual choice.
    pub fn has_bypass(&self, id: NodeId) -> bool {
        self.chooses_for_own_variable(id) == Some(false)
    }

    /// If a node's last choice is a variable, whether its result goes to that variable.
    fn chooses_for_own_variable(&self, id: NodeId) -> Option<bool> {
        let node = Some(self.node(id)).filter(|node| node.after.is_empty())?;
        let variable = match (&node.op, &node.inputs[..]) {
            (Op::Pure(Pure::Choose(_)), [_, _, b]) if let Op::Read(variable) = self.node(b.node).op => {
                variable
            }
            (&Op::ListRows(variable), [_, _, _]) => variable,
            _ => return None,
        };
        Some(
            self.readers(id)
                .iter()
                .any(|&it| matches!(self.node(it).op, Op::Update(to, _) if to == variable)),
        )
    }

    /// A variable is late if its update is far from some read of state that the step also updates, or needs another late one. A
    /// counter is not: it can run many steps ahead, and so can everything that depends on nothing else.
    pub(super) fn find_late_variables(&self) -> Vec<bool> {
        let far = self.costs.local_hop();
        let mut late = Vec::from_iter(self.times_to_update().into_iter().map(|seconds| seconds >= far));
        while self.spread_to_next_step(&mut late) {}
        late
    }

    /// How many steps it takes for the end of the chain to bear on itself. That many can be on the chain at once.
    pub(super) fn find_overlap(&self) -> u32 {
        // A flag that is on the chain may share a message with the input that it passes over.
        let is_late = self.waits_for(&self.late_variables);
        let is_late_flag = |&it: &Value| self.type_of(it).dtype == DType::Bool && is_late[it.node.index()];
        if self.nodes().any(|(id, node)| self.has_bypass(id) && node.inputs.iter().any(is_late_flag)) {
            return 1;
        }
        let times = self.times_to_update();
        let least = (END_OF_CHAIN * times.iter().copied().fold(0.0, f64::max)).max(self.costs.local_hop());
        let ends = Vec::from_iter(times.into_iter().map(|seconds| seconds >= least));
        let mut reached = ends.clone();
        for steps in 1.. {
            if self.updated_from(&reached).any(|variable| ends[variable]) {
                return steps;
            }
            if !self.spread_to_next_step(&mut reached) {
                break;
            }
        }
        1
    }

    /// Also marks the variables that a step updates from those that are marked. False if there are no more.
    fn spread_to_next_step(&self, marked: &mut [bool]) -> bool {
        let new = Vec::from_iter(self.updated_from(marked).filter(|&variable| !marked[variable]));
        new.iter().for_each(|&variable| marked[variable] = true);
        !new.is_empty()
    }

    /// The positions of the variables whose updates usually wait for any of those that are marked.
    fn updated_from(&self, marked: &[bool]) -> impl Iterator<Item = usize> {
        let waits = self.waits_for(marked);
        self.nodes().filter_map(move |(id, node)| match node.op {
            Op::Update(variable, _) if waits[id.index()] => Some(variable.index()),
            _ => None,
        })
    }

    /// For each node, whether it usually waits for any of the variables that are marked.
    fn waits_for(&self, marked: &[bool]) -> Vec<bool> {
        let mut waits = vec![false; self.id_limit()];
        for (id, node) in self.nodes() {
            let read = read_by(&node.op).filter(|_| self.chooses_for_own_variable(id) != Some(true));
            waits[id.index()] = read.is_some_and(|variable| marked[variable.index()])
                || self.usual_sources(id).any(|source| waits[source.index()]);
        }
        waits
    }

    /// The nodes that a node usually waits for.
    fn usual_sources(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        let node = self.node(id);
        let unusual = match (self.chooses_for_own_variable(id), &node.op) {
            (None, _) | (Some(true), Op::ListRows(_)) => 0..0,
            (Some(true), _) => 2..3,
            (Some(false), Op::ListRows(_)) => 0..2,
            (Some(false), _) => 1..2,
        };
        let inputs = node.inputs[..unusual.start].iter().chain(&node.inputs[unusual.end..]);
        // The distinct slots of some keys are known long before their sums.
        let source = |input: &Value| match self.node(input.node) {
            sum @ Node { op: Op::SumRows { .. }, .. }
                if input.output == 0 && self.takes_slots[input.node.index()] =>
            {
                sum.inputs[0].node
            }
            _ => input.node,
        };
        inputs.map(source).chain(node.after.iter().copied())
    }

    /// Whether some ids are usually those of the rows that a sparse variable holds.
    fn is_listed(&self, key: NodeId) -> bool {
        matches!(self.node(key).op, Op::ListRows(_)) && self.chooses_for_own_variable(key) != Some(true)
    }

    /// For each variable, about how long its update comes after some read of state that the step also updates.
    fn times_to_update(&self) -> Vec<f64> {
        let mut updated = vec![false; self.graph.variables().len()];
        for (_, node) in self.nodes() {
            if let Op::Update(variable, _) = node.op {
                updated[variable.index()] = true;
            }
        }
        let far = self.costs.local_hop();
        let mut times = vec![0.0f64; updated.len()];
        let mut since_read: Vec<Option<f64>> = vec![None; self.id_limit()];
        for (id, node) in self.nodes() {
            let sources = self.usual_sources(id);
            let mut since = sources.filter_map(|source| since_read[source.index()]).reduce(f64::max);
            match node.op {
                // Keys are known early, and what follows from them stays with their buckets.
                Op::AbsentKeys(_) => since = Some(0.0),
                _ if read_by(&node.op).is_some_and(|it| updated[it.index()]) => since = since.or(Some(0.0)),
                Op::Update(to, _) => times[to.index()] = times[to.index()].max(since.unwrap_or(0.0)),
                _ => {}
            }
            // Neither those nor pending rows leave their shards, so their update must not pass for a longer way than a gradient's.
            if let Layout::ByShard(key) = self.layout(id)
                && (self.is_in_buckets(key) || self.is_listed(key))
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
        times
    }
}

fn read_by(op: &Op) -> Option<VariableRef> {
    op.variable().filter(|_| matches!(op, Op::Read(_) | Op::Lookup(_) | Op::FindKeys(_) | Op::ListRows(_)))
}
