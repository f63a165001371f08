//! Learns the shapes that a step is fed, where its graph leaves them open.
//!
//! A step is first planned with a guess for each open length. If it is then fed far more than that, its tensors are not
//! the size that it was placed for, so it is planned again for the real shapes.

use stepwise_graph::{Op, Step};
use stepwise_tensor::{Shape, Tensor};

/// Feeds must outgrow those of the last plan by this factor, so a step is planned again only a few times.
const GROWTH: usize = 4;
/// Feeds with fewer elements than this are close enough to the planner's guess.
const LEAST_ELEMENTS: usize = 1024;

#[derive(Debug, Default)]
pub struct FeedShapes {
    shapes: Vec<Shape>,
    /// The elements in those of `shapes` that the graph leaves open.
    elements: usize,
    is_new: bool,
}

impl FeedShapes {
    pub fn observe(&mut self, step: &Step, feeds: &[Tensor]) {
        let is_open = |id| match &step.graph.node(id).op {
            Op::Input { ty, .. } => ty.dims.iter().any(|dim| dim.known().is_none()),
            _ => false,
        };
        let open = step.feeds.iter().zip(feeds).filter(|&(&id, _)| is_open(id));
        let elements = open.map(|(_, feed)| feed.len()).sum();
        if elements >= LEAST_ELEMENTS.max(GROWTH * self.elements) {
            let shapes = feeds.iter().map(|feed| feed.shape().into()).collect();
            *self = Self { shapes, elements, is_new: true };
        }
    }

    /// Forgets these feeds' shapes, since their step has failed. The batches that follow say what to plan for.
    pub fn forget(&mut self, feeds: &[Tensor]) {
        if self.elements > 0 && self.shapes.iter().map(|shape| &shape[..]).eq(feeds.iter().map(Tensor::shape))
        {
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
