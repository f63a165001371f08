//! The whole step as placed instructions, before it is cut into programs.

use std::ops::Range;

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use stepwise_graph::{NodeId, Part, Pure};
use stepwise_program::{Action, Hub, MachineId, Place};

use crate::MemoryLimit;

/// What an instruction takes, and each of its outputs, in all the forms that planning gives them.
const INSTRUCTION_BYTES: usize = 300;
/// The same for each of its inputs.
const INPUT_BYTES: usize = 32;

stepwise_tensor::id! {
    /// One tensor in one place.
    WireId(u32)
}

pub(crate) type Wires = SmallVec<[WireId; 3]>;

/// What is expected of a tensor.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Size {
    pub bytes: u64,
    /// The length of its first axis if that is certain, or else zero.
    pub rows: usize,
}

impl Size {
    pub fn of(bytes: u64) -> Self {
        Self { bytes, rows: 0 }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Wire {
    pub place: Place,
    pub size: Size,
    /// The node whose work made it.
    pub node: NodeId,
    /// Whether it depends on a late variable, and so cannot run ahead of the step before.
    pub chained: bool,
    /// Whether it may wait for others that go the same way, to share their message.
    pub bundled: bool,
    pub dispatch: Dispatch,
}

/// When a tensor is sent to another machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Dispatch {
    /// In the first round that it can be, and down a tree if it has many readers.
    #[default]
    Early,
    /// In the last round that delays nothing, and straight to each reader. The values of all variables then leave their
    /// owners in the same frames.
    JustInTime,
    /// As [`Dispatch::JustInTime`], but made as early as it can be. All that a machine has for the shards of another then
    /// leaves in one frame, after the gradients that are on the chain.
    Trailing,
    /// As [`Dispatch::Early`], but only with others of its kind. Tasks that route their own rows pass those on before they
    /// make their dense gradients, which takes about as long as the agent needs for so many tensors.
    Apart,
}

/// One instruction in its place.
#[derive(Clone, Debug)]
pub(crate) struct Work {
    /// `None` moves the only input here, over one link.
    pub action: Option<Action>,
    pub place: Place,
    pub inputs: Wires,
    pub after: Wires,
    pub outputs: Range<u32>,
    pub node: NodeId,
    pub seconds: f64,
    /// As for [`Wire::chained`].
    pub chained: bool,
    /// For a move toward a standby, which of its hops this is.
    pub mirror_hop: Option<u32>,
}

impl Work {
    pub fn new(action: Action, place: Place, inputs: impl IntoIterator<Item = WireId>, node: NodeId) -> Self {
        let (inputs, after) = (inputs.into_iter().collect(), Wires::new());
        Self {
            action: Some(action),
            place,
            inputs,
            after,
            outputs: 0..0,
            node,
            seconds: 0.0,
            chained: false,
            mirror_hop: None,
        }
    }

    /// Whether it does the graph's own work, and is not there only to bring tensors together.
    pub fn is_operation(&self) -> bool {
        use Action::{Combine, Compute, Part, Read, ReadRows, ReadRowsEarly, SumOf, TreeSum, Write};
        matches!(
            self.action,
            Some(
                Compute(_)
                    | Part(..)
                    | Read(_)
                    | ReadRows(_)
                    | ReadRowsEarly(_)
                    | Write(..)
                    | TreeSum { .. }
                    | SumOf { .. }
                    | Combine { .. }
                    | Action::InSlices(_)
                    | Action::Pool(_)
                    | Action::CombineBags(_)
            )
        )
    }

    fn planned_bytes(&self) -> usize {
        let parts = if let Some(Action::ReadUpload(read)) = &self.action { &read.parts[..] } else { &[] };
        // The plan has a second copy of the list.
        let listed: usize = parts.iter().map(|part| 2 * (size_of::<Part>() + part.path.len())).sum();
        INSTRUCTION_BYTES * (1 + self.outputs.len())
            + INPUT_BYTES * (self.inputs.len() + self.after.len())
            + listed
    }

    /// Everything that it waits for.
    pub fn needs(&self) -> impl Iterator<Item = WireId> {
        self.inputs.iter().chain(&self.after).copied()
    }

    pub fn outputs(&self) -> impl Iterator<Item = WireId> + use<> {
        self.outputs.clone().map(WireId)
    }
}

/// Work in an order in which it could run. Until transfers are inserted, work may read wires from any place.
pub(crate) struct Net {
    pub work: Vec<Work>,
    pub wires: Vec<Wire>,
    /// The nodes whose tensors share messages only with each other.
    pub large_nodes: FxHashSet<NodeId>,
    /// The nodes whose choices usually give their last input, and do not wait for the other.
    pub bypasses: FxHashSet<NodeId>,
    /// How many steps can be on the chain at once.
    pub overlap: u32,
    pub hubs: BTreeSet<Hub>,
    /// About the memory that it and the plan which is made of it will take.
    planned_bytes: u64,
    limit: MemoryLimit,
}

impl Net {
    pub fn new(limit: MemoryLimit) -> Self {
        Self {
            work: Vec::new(),
            wires: Vec::new(),
            large_nodes: FxHashSet::default(),
            bypasses: FxHashSet::default(),
            overlap: 1,
            hubs: BTreeSet::new(),
            planned_bytes: 0,
            limit,
        }
    }

    pub fn wire(&self, id: WireId) -> &Wire {
        &self.wires[id.index()]
    }

    pub fn machine(&self, id: WireId) -> MachineId {
        self.wire(id).place.machine()
    }

    pub fn bytes(&self, wires: impl IntoIterator<Item = WireId>) -> u64 {
        wires.into_iter().map(|id| self.wire(id).size.bytes).fold(0, u64::saturating_add)
    }

    /// Those of an instruction's needs that it waits for in most steps.
    pub fn usual<T, I: Iterator<Item = T>>(
        &self,
        action: &Action,
        node: NodeId,
        needs: I,
    ) -> impl Iterator<Item = T> + use<T, I> {
        let has_bypass = matches!(action, Action::Compute(Pure::Choose(_))) && self.bypasses.contains(&node);
        needs.enumerate().filter(move |&(position, _)| !has_bypass || position != 1).map(|(_, need)| need)
    }

    /// For each piece of work, the most moves on any path that ends with it.
    pub fn rounds(&self) -> Vec<u32> {
        let mut made = vec![0; self.wires.len()];
        let round = |work: &Work| {
            let before = work.needs().map(|wire| made[wire.index()]).max().unwrap_or(0);
            let round = before + u32::from(work.action.is_none());
            work.outputs().for_each(|wire| made[wire.index()] = round);
            round
        };
        self.work.iter().map(round).collect()
    }

    /// The work at some positions.
    pub fn in_order<'a>(&'a self, positions: &'a [u32]) -> impl Iterator<Item = &'a Work> {
        positions.iter().map(|&position| &self.work[position as usize])
    }

    pub fn set_dispatch(&mut self, wire: WireId, dispatch: Dispatch) {
        self.wires[wire.index()].dispatch = dispatch;
    }

    /// Appends work, and makes its outputs.
    pub fn push(&mut self, mut work: Work, sizes: impl IntoIterator<Item = Size>, bundled: bool) -> Wires {
        if self.work.len().is_multiple_of(256) {
            stepwise_tensor::cancel::check();
        }
        work.chained = work.chained || work.needs().any(|id| self.wire(id).chained);
        let Work { place, node, chained, .. } = work;
        let first = self.wires.len() as u32;
        let dispatch = Dispatch::Early;
        self.wires.extend(sizes.into_iter().map(|size| Wire {
            place,
            size,
            node,
            chained,
            bundled,
            dispatch,
        }));
        work.outputs = first..self.wires.len() as u32;
        self.planned_bytes += work.planned_bytes() as u64;
        self.limit.check(self.planned_bytes);
        let outputs = work.outputs().collect();
        self.work.push(work);
        outputs
    }
}

/// Divides a tensor's rows into equal stripes.
pub(crate) fn stripes_of(size: Size, stripes: usize) -> (Action, Vec<Size>) {
    let action = Action::Divide { of: stripes as u32, bounds: (0..=stripes as u32).collect() };
    (action, vec![Size::of(size.bytes / stripes as u64); stripes])
}
