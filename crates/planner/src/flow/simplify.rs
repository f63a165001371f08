//! Merges common subexpressions, folds constants, and frees lengths from the tensors that have them.

use rustc_hash::FxHashMap;
use stepwise_graph::{Constraint, Dim, Node, NodeId, Op, Pure, Value};
use stepwise_tensor::Tensor;

use super::Flow;

/// A folded result up to this size replaces its node. Every program that uses it then holds a copy.
const INLINED_BYTES: usize = 4 << 10;
/// A result up to this size is computed, in case something small follows from it.
const EVALUATED_BYTES: u64 = 4 << 20;
/// The estimated time that folding may take in all. Planning holds up a master.
const FOLDING_SECONDS: f64 = 0.02;

/// Two nodes that agree on all of this are one.
type Signature = (Op, Vec<Value>, Vec<NodeId>, Option<u32>, Option<u32>, Constraint);

impl Flow<'_> {
    pub(super) fn simplify(&mut self) {
        let count = self.nodes.len();
        let mut anchored = vec![false; count];
        self.nodes
            .iter()
            .filter_map(|node| node.constraint.near)
            .for_each(|near| anchored[near.index()] = true);
        let mut merged: Vec<NodeId> = Vec::with_capacity(count);
        let mut known: Vec<Option<Tensor>> = Vec::with_capacity(count);
        let mut seen: FxHashMap<Signature, NodeId> = FxHashMap::default();
        let mut budget_seconds = FOLDING_SECONDS;
        for id in (0..count as u32).map(NodeId) {
            self.redirect(id, &merged);
            let movable = self.node(id).after.is_empty() && !anchored[id.index()];
            if !anchored[id.index()] {
                self.trace_length(id, &merged);
            }
            known.push(movable.then(|| self.fold(id, &known, &mut budget_seconds)).flatten());
            if let Some(tensor) = known[id.index()].as_ref().filter(|tensor| self.inlines(id, tensor)) {
                self.become_constant(id, tensor.clone());
            }
            merged.push(match self.signature(id).filter(|_| !anchored[id.index()]) {
                Some(signature) => *seen.entry(signature).or_insert(id),
                None => id,
            });
        }
        self.fetches.iter_mut().for_each(|fetch| fetch.node = merged[fetch.node.index()]);
        self.keep_what_is_needed(&merged);
    }

    fn redirect(&mut self, id: NodeId, merged: &[NodeId]) {
        let (earlier, rest) = self.nodes.split_at_mut(id.index());
        let node = &mut rest[0];
        node.inputs.iter_mut().for_each(|input| input.node = merged[input.node.index()]);
        node.after.iter_mut().for_each(|after| *after = merged[after.index()]);
        // These are there from the start of the step, so there is nothing to wait for.
        node.after.retain(|after| {
            let earlier = &earlier[after.index()];
            !matches!(earlier.op, Op::Pure(Pure::Constant(_)) | Op::Read(_)) || !earlier.after.is_empty()
        });
    }

    /// Takes a length from the earliest value that has it, so that it waits for as little as it can.
    fn trace_length(&mut self, id: NodeId, merged: &[NodeId]) {
        let Some(Dim::Of(source, axis)) = self.length_asked(id) else { return };
        let source = Value { node: merged[source.node.index()], ..source };
        let replicas = self.node(source.node).replicas;
        let node = &mut self.nodes[id.index()];
        if replicas.is_none() || replicas == node.replicas {
            (node.op, node.inputs, node.replicas) =
                (Op::Pure(Pure::Dim { axis: usize::from(axis) }), vec![source], replicas);
        }
    }

    fn length_asked(&self, id: NodeId) -> Option<Dim> {
        let Op::Pure(Pure::Dim { axis }) = self.node(id).op else { return None };
        Some(self.type_of(self.node(id).inputs[0]).dims[axis])
    }

    /// The node's only output, if it is the same in every step and replica. An error is left to happen in the step.
    fn fold(&self, id: NodeId, known: &[Option<Tensor>], budget_seconds: &mut f64) -> Option<Tensor> {
        if let Some(Dim::Known(length)) = self.length_asked(id) {
            return Some(Tensor::scalar(length as i64));
        }
        let node = self.node(id);
        let inputs = node.inputs.iter().map(|input| known[input.node.index()].clone());
        let mut inputs = inputs.collect::<Option<Vec<_>>>()?;
        match &node.op {
            Op::Pure(Pure::Constant(tensor)) => Some(tensor.clone()),
            Op::Pure(pure) if pure.bodies().next().is_none() && is_small_and_static(self, id) => {
                let seconds = self.estimate_seconds(id);
                *budget_seconds = Some(*budget_seconds - seconds).filter(|&left| left >= 0.0)?;
                pure.eval(&mut inputs).ok()?.pop()
            }
            Op::Split { replicas } => common_part(&inputs[0], *replicas as usize),
            Op::SplitBy => {
                let part = common_part(&inputs[0], node.replicas? as usize)?;
                (inputs[1].values::<i64>() == [part.rows() as i64]).then_some(part)
            }
            _ => None,
        }
    }

    /// A replica's part of a split is inlined whatever its size: it would otherwise be sent in every step.
    fn inlines(&self, id: NodeId, tensor: &Tensor) -> bool {
        tensor.bytes().len() <= INLINED_BYTES
            || matches!(self.node(id).op, Op::Pure(Pure::Constant(_)) | Op::Split { .. } | Op::SplitBy)
    }

    fn become_constant(&mut self, id: NodeId, tensor: Tensor) {
        let node = &mut self.nodes[id.index()];
        (node.op, node.replicas, node.constraint) =
            (Op::Pure(Pure::Constant(tensor)), None, Constraint::default());
        node.inputs.clear();
    }

    fn signature(&self, id: NodeId) -> Option<Signature> {
        let Node { op, inputs, after, replicas, constraint, .. } = self.node(id);
        let mergeable = !matches!(op, Op::Input { .. } | Op::Update(..));
        mergeable.then(|| {
            (op.clone(), inputs.clone(), after.clone(), *replicas, self.width(id), constraint.clone())
        })
    }

    fn keep_what_is_needed(&mut self, merged: &[NodeId]) {
        let count = self.nodes.len();
        let mut needed = vec![false; count];
        self.fetches.iter().for_each(|fetch| needed[fetch.node.index()] = true);
        (self.readers, self.landmarks) = (vec![Vec::new(); count], vec![false; count]);
        for id in (0..count as u32).rev().map(NodeId) {
            if !(needed[id.index()] || merged[id.index()] == id && self.must_run(id)) {
                continue;
            }
            self.live.push(id);
            let node = &self.nodes[id.index()];
            for input in &node.inputs {
                needed[input.node.index()] = true;
                self.readers[input.node.index()].push(id);
            }
            // To be near a read is to be near its variable, and needs none of its data.
            let near =
                node.constraint.near.filter(|near| !matches!(self.nodes[near.index()].op, Op::Read(_)));
            for landmark in node.after.iter().chain(&near) {
                (needed[landmark.index()], self.landmarks[landmark.index()]) = (true, true);
            }
        }
        self.live.reverse();
        self.readers.iter_mut().for_each(|readers| readers.reverse());
    }

    /// Whether the step's outcome depends on a node even if nothing reads it.
    fn must_run(&self, id: NodeId) -> bool {
        let node = self.node(id);
        let varies = |&input: &Value| self.type_of(input).dims.iter().any(|dim| dim.known().is_none());
        match &node.op {
            // Lengths that vary can turn out not to match.
            Op::Pure(pure) => pure.can_fail() || node.inputs.iter().any(varies),
            Op::Join | Op::ReplicaSum => node.inputs.iter().any(varies),
            Op::Read(_)
            | Op::FindKeys(_)
            | Op::AbsentKeys(_)
            | Op::ListRows(_)
            | Op::ReplicaIndex { .. }
            | Op::Split { .. } => false,
            Op::Input { .. } | Op::Lookup(_) | Op::Update(..) | Op::SplitBy | Op::SumRows { .. } => true,
        }
    }
}

fn is_small_and_static(flow: &Flow, id: NodeId) -> bool {
    let [ty] = &flow.node(id).outputs[..] else { return false };
    ty.dims.iter().all(|dim| dim.known().is_some())
        && flow.bytes(Value { node: id, output: 0 }) <= EVALUATED_BYTES
}

/// What every replica gets from splitting a tensor, if they all get the same.
fn common_part(whole: &Tensor, replicas: usize) -> Option<Tensor> {
    let part = whole.slice_rows(0..whole.rows() / replicas);
    let same = part.is_empty() || whole.bytes().chunks(part.bytes().len()).all(|other| other == part.bytes());
    (whole.rows().is_multiple_of(replicas) && same).then_some(part)
}
