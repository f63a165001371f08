//! Learns the shapes that a step is fed, where its graph leaves them open.
//!
//! A step is first planned with a guess for each open length. If it is then fed far more than that, its tensors are not
//! the size that it was placed for, so it is planned again for the real shapes.

use stepwise_graph::{Op, Step};
use stepwise_ledger::fetches::TENSOR_OVERHEAD_BYTES;
use stepwise_protocol::parcel::Item;
use stepwise_tensor::{DType, Shape, Tensor};

/// Feeds must outgrow those of the last plan by this factor, so a step is planned again only a few times.
const GROWTH: usize = 4;
/// Feeds with fewer elements than this are close enough to the planner's guess.
const LEAST_ELEMENTS: usize = 1024;

/// What the leader has of a step's feeds.
#[derive(Debug)]
pub enum Feeds {
    Values(Vec<Tensor>),
    /// The large ones go in a parcel.
    Outline(Vec<Item>),
}

impl Feeds {
    pub fn value(&self, position: usize) -> Option<&Tensor> {
        match self {
            Self::Values(values) => values.get(position),
            Self::Outline(items) => items.get(position)?.value(),
        }
    }

    /// The type and shape of each.
    pub fn layouts(&self) -> impl ExactSizeIterator<Item = (DType, &[usize])> {
        let count = match self {
            Self::Values(values) => values.len(),
            Self::Outline(items) => items.len(),
        };
        (0..count).map(move |position| match self {
            Self::Values(values) => (values[position].dtype(), values[position].shape()),
            Self::Outline(items) => items[position].layout(),
        })
    }

    /// The size of their values, wherever those are.
    pub fn bytes(&self) -> usize {
        let sizes =
            self.layouts().map(|(dtype, shape)| Tensor::bytes_for(dtype, shape).unwrap_or(usize::MAX));
        sizes.fold(0, usize::saturating_add)
    }

    /// The memory that they take, in the leader or in an agent.
    pub fn weight(&self) -> usize {
        self.bytes().saturating_add(self.layouts().len() * TENSOR_OVERHEAD_BYTES)
    }

    fn shapes(&self) -> impl Iterator<Item = &[usize]> {
        self.layouts().map(|(_, shape)| shape)
    }
}

#[derive(Debug, Default)]
pub struct FeedShapes {
    shapes: Vec<Shape>,
    /// The elements in those of `shapes` that the graph leaves open.
    elements: usize,
    is_new: bool,
}

impl FeedShapes {
    pub fn observe(&mut self, step: &Step, feeds: &Feeds) {
        let is_open = |id| match &step.graph.node(id).op {
            Op::Input { ty, .. } => ty.dims.iter().any(|dim| dim.known().is_none()),
            _ => false,
        };
        let open = step.feeds.iter().zip(feeds.shapes()).filter(|&(&id, _)| is_open(id));
        let elements = open.map(|(_, shape)| shape.iter().product::<usize>()).sum();
        if elements >= LEAST_ELEMENTS.max(GROWTH * self.elements) {
            let shapes = feeds.shapes().map(Shape::from).collect();
            *self = Self { shapes, elements, is_new: true };
        }
    }

    /// Forgets these feeds' shapes, since their step has failed. The batches that follow say what to plan for.
    pub fn forget(&mut self, feeds: &Feeds) {
        if self.elements > 0 && self.shapes.iter().map(|shape| &shape[..]).eq(feeds.shapes()) {
            *self = Self { is_new: true, ..Self::default() };
        }
    }

    /// Whether they have changed since the planner was last told of them.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Notes that the planner has been told of them.
    pub fn mark_planned(&mut self) {
        self.is_new = false;
    }

    /// The shape of each feed, or none if the planner should guess.
    pub fn shapes(&self) -> &[Shape] {
        &self.shapes
    }
}
