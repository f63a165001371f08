//! Keeps operations on a whole sharded variable with its shards.
//!
//! A read of such a variable is divided along its first axis. The division is carried forward through every operation
//! that allows it, until one merges the shards' parts or needs the whole tensor. It is then carried backward to tensors
//! that are made from little, such as broadcasts and random numbers, so that each shard makes its own piece of them.

use stepwise_graph::ops::{Concat, InputAxes, ShardedAxis};
use stepwise_graph::{NodeId, Op, Pure, TensorType, UpdateKind, Value, VariableRef};

use super::{Flow, Layout};

/// How far back to look for the small tensors from which a large one is made.
const LONGEST_DERIVATION: usize = 8;
/// A scatter that is dealt out on shards has a share from each of them for each shard that it writes. It may have this many.
const MOST_DEALT_SHARES: u64 = 1 << 14;

/// How an operation runs on a variable's shards. If its layout is [`Layout::Single`], the shards' parts are merged.
#[derive(Clone, Debug)]
pub(crate) struct Distribution {
    pub variable: VariableRef,
    pub input_axes: InputAxes,
    /// Whether it works along the divided axis, so that each shard needs something from the others.
    pub is_along_axis: bool,
}

impl Flow<'_> {
    /// `None` unless the node is a pure operation that runs on the shards of a whole variable.
    pub fn distribution(&self, id: NodeId) -> Option<&Distribution> {
        self.distributions.get(&id)
    }

    /// How an axis of a value is divided if it follows a variable's rows.
    pub fn sharded_axis(&self, value: Value, axis: usize, variable: VariableRef) -> ShardedAxis {
        ShardedAxis {
            axis,
            length: self.shape(value)[axis],
            sharding: self.graph.variable(variable).sharding(),
        }
    }

    /// Whether the value of a whole update can go to a variable's shards without being put together.
    pub fn is_written_in_pieces(&self, value: Value, variable: VariableRef) -> bool {
        matches!(self.layout(value.node), Layout::Sharded { axis: 0, .. }) && self.least_rows(variable) > 0
    }

    pub(super) fn layout_of_read(&self, variable: VariableRef) -> Layout {
        let shards = self.graph.variable(variable).sharding().shards;
        if shards > 1 && self.least_rows(variable) > 0 {
            Layout::Sharded { variable, axis: 0 }
        } else {
            Layout::Single
        }
    }

    /// Makes a pure operation follow its largest divided input, if it can and that pays.
    pub(super) fn follow_shards(&mut self, id: NodeId) {
        let node = self.node(id);
        let (Op::Pure(pure), [output]) = (&node.op, &node.outputs[..]) else { return };
        let divided = node.inputs.iter().enumerate().filter_map(|(position, &input)| {
            let Layout::Sharded { variable, axis } = self.layout(input.node) else { return None };
            Some((self.bytes(input), position, variable, axis))
        });
        let Some((bytes, lead, variable, axis)) = divided.rev().max_by_key(|&(bytes, ..)| bytes) else {
            return;
        };
        if node.constraint != Default::default() {
            return;
        }
        let local = (0..output.dims.len()).find_map(|output_axis| {
            let axes =
                self.axes_for_output(id, variable, output_axis).filter(|axes| axes[lead] == Some(axis))?;
            Some((Layout::Sharded { variable, axis: output_axis }, axes))
        });
        let merged = || {
            let axes = pure.axes_for_merge(&self.input_types(id), lead, axis)?;
            let pays = self.bytes(id.into()) <= bytes / 2;
            (pays && self.can_divide_inputs(id, variable, &axes)).then_some((Layout::Single, axes))
        };
        let in_one_round = local.or_else(merged);
        let is_along_axis = in_one_round.is_none();
        let Some((layout, input_axes)) = in_one_round.or_else(|| self.along_axis(id, lead, variable, axis))
        else {
            return;
        };
        // Otherwise it is cheaper to bring the shards to the other inputs.
        let is_affordable = |(&input, &axis): (&Value, &Option<usize>)| {
            self.bytes(input) <= bytes
                || axis.is_some_and(|axis| self.is_made_from_little(input, variable, axis, 0))
        };
        if node.inputs.iter().zip(&input_axes).all(is_affordable) {
            self.layouts[id.index()] = layout;
            self.distributions.insert(id, Distribution { variable, input_axes, is_along_axis });
        }
    }

    /// The layout and the divided axes of an operation that can work along the divided axis of its inputs.
    fn along_axis(
        &self,
        id: NodeId,
        lead: usize,
        variable: VariableRef,
        axis: usize,
    ) -> Option<(Layout, InputAxes)> {
        let (node, shards) = (self.node(id), u64::from(self.graph.variable(variable).sharding().shards));
        let divided_if =
            |own: usize| (own == axis).then(|| (Layout::Sharded { variable, axis }, vec![Some(axis)]));
        let shifted = || {
            let rows = self.graph.variable(variable).shape[0];
            let is_near = |value| {
                self.follows_rows(self.type_of(value), axis, variable) && self.shape(value)[axis] < 2 * rows
            };
            let axes = (0..node.inputs.len()).map(|input| (input == lead).then_some(axis)).collect();
            (self.is_static(id)
                && node.inputs.iter().all(|input| self.is_static(input.node))
                && is_near(id.into())
                && is_near(node.inputs[lead]))
            .then_some((Layout::Sharded { variable, axis }, axes))
        };
        // A result passes through or comes from every shard, which must cost less than bringing its terms together.
        let by_ids = |axes: InputAxes| {
            let terms = node.inputs.iter().zip(&axes).filter(|(_, axis)| axis.is_some());
            let pays = (1..terms.map(|(&input, _)| self.bytes(input)).sum())
                .contains(&(self.bytes(id.into()) * shards));
            (axis == 0 && self.is_static(id) && pays && self.can_divide_inputs(id, variable, &axes))
                .then_some((Layout::Single, axes))
        };
        match &node.op {
            Op::Pure(Pure::Slice(op)) if op.axis == axis && op.step == 1 => shifted(),
            Op::Pure(Pure::Concat(op)) if op.axis == axis => shifted(),
            Op::Pure(Pure::Unslice(op)) if op.slice.axis == axis && op.slice.step == 1 => shifted(),
            Op::Pure(Pure::Pad(_)) => shifted(),
            Op::Pure(Pure::Softmax(op)) => divided_if(op.axis),
            Op::Pure(Pure::LogSoftmax(op)) => divided_if(op.axis),
            Op::Pure(Pure::Cumsum(op)) => divided_if(op.axis),
            Op::Pure(Pure::SegmentSum(_) | Pure::SegmentMax(_)) if node.inputs.len() == 2 => {
                by_ids(vec![Some(0); 2])
            }
            Op::Pure(Pure::Scatter(op)) if op.axis == 0 && lead > 0 => by_ids(vec![None, Some(0), Some(0)]),
            _ => None,
        }
    }

    /// The variable on whose shards one pair of a node's ids and values can be dealt out, if either is divided among them.
    /// The node is a scatter, or a sum of rows outside replicas.
    pub fn dealing_variable(&self, id: NodeId, pair: &[Value]) -> Option<VariableRef> {
        let target = match self.node(id).op {
            Op::Update(target, UpdateKind::ScatterAssign | UpdateKind::ScatterAdd) => target,
            Op::SumRows { variable } if self.width(id).is_none() => variable,
            _ => return None,
        };
        let variable = pair.iter().find_map(|input| match self.layout(input.node) {
            Layout::Sharded { variable, axis: 0 } => Some(variable),
            _ => None,
        })?;
        let shards = |variable| u64::from(self.graph.variable(variable).sharding().shards);
        let is_affordable = shards(variable) * shards(target) <= MOST_DEALT_SHARES;
        let can_divide = pair.iter().all(|&input| self.follows_rows(self.type_of(input), 0, variable));
        (is_affordable && can_divide).then_some(variable)
    }

    /// Whether any of a node's ids and values are dealt out on shards.
    pub fn is_dealt_on_shards(&self, id: NodeId) -> bool {
        self.node(id).inputs.chunks(2).any(|pair| self.dealing_variable(id, pair).is_some())
    }

    /// The gradient of several lookups joins their ids and their values before it sums them. If some are divided, this gives the
    /// sum each lookup's pair of inputs instead, so that nothing has to be joined in one place.
    pub(super) fn sum_lookups_apart(&mut self, id: NodeId) {
        let (Op::SumRows { .. }, &[ids, values]) = (&self.node(id).op, &self.node(id).inputs[..]) else {
            return;
        };
        let is_joined = |joined: Value| {
            self.node(joined.node).op == Op::Pure(Concat { axis: 0 }.into()) && self.is_free(joined.node)
        };
        let [id_parts, value_parts] = [ids, values].map(|joined| &self.node(joined.node).inputs);
        let pairs: Vec<[Value; 2]> = id_parts.iter().zip(value_parts).map(|(&a, &b)| [a, b]).collect();
        let length = |part: Value| self.type_of(part).dims[0].known();
        let are_pairs = || {
            id_parts.len() == value_parts.len()
                && pairs.iter().all(|&[ids, values]| length(ids).is_some() && length(ids) == length(values))
        };
        let is_divided = || pairs.iter().any(|pair| self.dealing_variable(id, pair).is_some());
        if is_joined(ids) && is_joined(values) && are_pairs() && is_divided() {
            self.replace_inputs(id, pairs.concat());
        }
    }

    /// A former input that nothing else wants no longer runs, so it must be free and unable to fail.
    fn replace_inputs(&mut self, id: NodeId, inputs: Vec<Value>) {
        for input in &inputs {
            self.readers[input.node.index()].push(id);
            self.readers[input.node.index()].sort_unstable();
        }
        for Value { node: former, .. } in std::mem::replace(&mut self.nodes[id.index()].inputs, inputs) {
            self.readers[former.index()].retain(|&reader| reader != id);
            if self.readers(former).is_empty() && self.fetches.iter().all(|fetch| fetch.node != former) {
                self.live.retain(|&live| live != former);
                self.distributions.remove(&former);
                for input in &self.nodes[former.index()].inputs {
                    self.readers[input.node.index()].retain(|&reader| reader != former);
                }
            }
        }
    }

    /// Each divided value that has to be put together in one place, with the first node that needs it whole.
    pub fn gathered_values(&self) -> impl Iterator<Item = (Value, NodeId)> {
        self.nodes().filter_map(|(id, _)| {
            let Layout::Sharded { axis, .. } = self.layout(id) else { return None };
            let takes_pieces = |reader: NodeId| match self.node(reader).op {
                Op::Lookup(_) => self.layout(reader) == self.layout(id),
                _ => self.wanted_by(reader, id).is_some_and(|(_, wanted)| wanted == axis),
            };
            Some((id.into(), *self.readers(id).iter().find(|&&reader| !takes_pieces(reader))?))
        })
    }

    /// Has each shard make its own piece of the tensors that are made from little and only wanted in pieces.
    pub(super) fn make_pieces_on_shards(&mut self) {
        for id in self.live.clone().into_iter().rev() {
            let Some((variable, axis)) =
                self.readers(id).first().and_then(|&first| self.wanted_by(first, id))
            else {
                continue;
            };
            let sharding = |variable| self.graph.variable(variable).sharding();
            let wants_the_same = |&reader: &NodeId| {
                self.wanted_by(reader, id)
                    .is_some_and(|it| it.1 == axis && sharding(it.0) == sharding(variable))
            };
            if self.needs_task(id)
                && self.readers(id).iter().all(wants_the_same)
                && self.fetches.iter().all(|fetch| fetch.node != id)
                && self.is_made_from_little(id.into(), variable, axis, 0)
            {
                let input_axes = self.axes_for_output(id, variable, axis).expect("it can be made in pieces");
                self.layouts[id.index()] = Layout::Sharded { variable, axis };
                self.distributions.insert(id, Distribution { variable, input_axes, is_along_axis: false });
            }
        }
    }

    /// The variable and the axis by which a reader wants a node's output divided.
    fn wanted_by(&self, reader: NodeId, id: NodeId) -> Option<(VariableRef, usize)> {
        let node = self.node(reader);
        if let Op::Update(variable, UpdateKind::Assign | UpdateKind::Add) = node.op {
            return (self.layout_of_read(variable) != Layout::Single).then_some((variable, 0));
        }
        let own_pair = node.inputs.chunks(2).find(|pair| pair.iter().any(|input| input.node == id));
        if let Some(variable) = own_pair.and_then(|pair| self.dealing_variable(reader, pair)) {
            return Some((variable, 0));
        }
        let Distribution { variable, input_axes, .. } = self.distribution(reader)?;
        Some((*variable, input_axes[node.inputs.iter().position(|input| input.node == id)?]?))
    }

    /// Whether sending the shards what a value is made from takes fewer bytes than sending them the value.
    fn is_made_from_little(&self, value: Value, variable: VariableRef, axis: usize, depth: usize) -> bool {
        let (id, bytes) = (value.node, self.bytes(value));
        let Some(axes) = self.axes_for_output(id, variable, axis) else { return false };
        let shards = u64::from(self.graph.variable(variable).sharding().shards);
        let is_little = |(&input, axis): (&Value, Option<usize>)| match axis {
            None => self.bytes(input) * shards <= bytes,
            Some(axis) => {
                self.bytes(input) <= bytes / 2
                    || matches!(self.layout(input.node), Layout::Sharded { .. })
                    || depth < LONGEST_DERIVATION
                        && self.is_made_from_little(input, variable, axis, depth + 1)
            }
        };
        self.node(id).constraint == Default::default() && self.node(id).inputs.iter().zip(axes).all(is_little)
    }

    fn axes_for_output(&self, id: NodeId, variable: VariableRef, axis: usize) -> Option<InputAxes> {
        let (Op::Pure(pure), [output]) = (&self.node(id).op, &self.node(id).outputs[..]) else { return None };
        // A sum over an earlier axis takes another order when nothing follows that axis, as in a piece of one column.
        let keeps_order = axis == 0 || self.least_rows(variable) > 1;
        if !keeps_order || !self.follows_rows(output, axis, variable) {
            return None;
        }
        let axes = pure.axes_for_output(&self.input_types(id), output, axis)?;
        let keeps_order = axes.iter().flatten().all(|&axis| axis == 0) || self.least_rows(variable) > 1;
        // A reshape's pieces match only if both lengths are divided in the same proportions.
        let (length, rows) = (output.dims[axis].known()?, self.graph.variable(variable).shape[0]);
        let matches = |(ty, axis): (&TensorType, &Option<usize>)| {
            let own = axis.and_then(|axis| ty.dims[axis].known());
            own.is_none_or(|own| own == length || own.is_multiple_of(rows) && length.is_multiple_of(rows))
        };
        (keeps_order
            && self.can_divide_inputs(id, variable, &axes)
            && self.input_types(id).into_iter().zip(&axes).all(matches))
        .then_some(axes)
    }

    fn can_divide_inputs(&self, id: NodeId, variable: VariableRef, axes: &InputAxes) -> bool {
        let mut inputs = self.input_types(id).into_iter().zip(axes);
        inputs.all(|(ty, axis)| axis.is_none_or(|axis| self.follows_rows(ty, axis, variable)))
    }

    fn follows_rows(&self, ty: &TensorType, axis: usize, variable: VariableRef) -> bool {
        let (length, rows) =
            (ty.dims.get(axis).and_then(|dim| dim.known()), self.graph.variable(variable).shape[0]);
        // Any two such lengths are so close that every shard keeps some rows of its own, whichever way they are shifted.
        let leeway = self.least_rows(variable).saturating_sub(2) / 4;
        length.is_some_and(|length| {
            length > 0 && length.is_multiple_of(rows) || length.abs_diff(rows) <= leeway
        })
    }

    fn least_rows(&self, variable: VariableRef) -> usize {
        let sharding = self.graph.variable(variable).sharding();
        (0..sharding.shards).map(|shard| sharding.range(shard).len()).min().unwrap_or(0)
    }

    fn input_types(&self, id: NodeId) -> Vec<&TensorType> {
        self.node(id).inputs.iter().map(|&input| self.type_of(input)).collect()
    }
}
