//! Gives a fork its source's parts under names of its own. Each is read first, so that no variable is made from a damaged one.
//!
//! If the task has room, it also lays the parts down, as a *preload* of the new shard. That is only a cache, and may be dropped at any time.

use std::collections::VecDeque;
use std::task::Poll;

use stepwise_protocol::control::{ImportOrder, Recipe, Source};
use stepwise_protocol::{Part, Piece};

use super::TaskOutput;
use super::chores::PartId;
use super::load::Load;

/// How many parts one of a fork's imports has the store read or link at once, or has read and not yet laid down.
const PARTS_IN_FLIGHT: usize = 12;

pub(super) struct Links {
    sources: Vec<Part>,
    /// What the new names begin with.
    prefix: String,
    /// The requests to make, each with its part's position.
    due: VecDeque<(Request, usize)>,
    in_flight: usize,
    pub preload: Option<Box<Load>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Request {
    Read,
    Link,
}

impl Links {
    pub fn new(sources: Vec<Part>, prefix: String) -> Self {
        let due = (0..sources.len()).map(|position| (Request::Read, position)).collect();
        Self { sources, prefix, due, in_flight: 0, preload: None }
    }

    /// Has it make the shard that the order names, by the recipe that the leader will later give. Nothing may have been read yet.
    pub fn begin_preload(&mut self, order: &ImportOrder) {
        self.preload = order.preloaded_rows().and_then(|rows| {
            let recipe = Recipe {
                dtype: order.dtype,
                shape: order.shape.clone(),
                source: Source { init: order.init.clone(), parts: self.new_parts() },
                implicit: vec![rows.clone()],
                saved: Vec::new(),
                rows,
                is_sparse: false,
                is_elastic: false,
            };
            Load::new(recipe).ok().map(Box::new)
        });
    }

    pub fn note_piece(&mut self, position: usize, piece: Piece) {
        if let Some(load) = &mut self.preload {
            load.arrived(position, Ok(piece));
        }
    }

    pub fn note_end(&mut self, request: Request, position: usize, has_succeeded: bool) {
        self.in_flight -= 1;
        if !has_succeeded {
            self.due.push_front((request, position));
        } else if request == Request::Read {
            self.due.push_front((Request::Link, position));
        }
    }

    pub fn is_ready(&self) -> bool {
        self.is_done() || self.can_ask() || self.unlaid().is_some_and(Load::is_ready)
    }

    fn unlaid(&self) -> Option<&Load> {
        self.preload.as_deref().filter(|load| !load.is_laid())
    }

    fn is_done(&self) -> bool {
        self.in_flight == 0 && self.due.is_empty() && self.unlaid().is_none()
    }

    fn can_ask(&self) -> bool {
        let is_near = |position| self.unlaid().is_none_or(|load| position < load.laid() + PARTS_IN_FLIGHT);
        self.in_flight < PARTS_IN_FLIGHT && self.due.front().is_some_and(|&(_, position)| is_near(position))
    }

    /// Does a slice of the preload, and makes the requests that there is room for. In the end it gives the new parts.
    pub fn advance(&mut self, job: u64, outputs: &mut Vec<TaskOutput>) -> Option<Vec<Part>> {
        // The preload asks for parts that are not there yet, and is given their sources instead. If it fails, so will the load itself.
        self.preload.take_if(|load| matches!(load.lay_slice(job, &mut Vec::new()), Poll::Ready(Err(_))));
        while self.can_ask()
            && let Some((request, position)) = self.due.pop_front()
        {
            let (id, source) = (PartId::Job { job, position }, self.sources[position].clone());
            outputs.push(match request {
                Request::Read => TaskOutput::ReadPart(id, source),
                Request::Link => TaskOutput::LinkPart(id, self.name(position), source),
            });
            self.in_flight += 1;
        }
        self.is_done().then(|| self.new_parts())
    }

    fn name(&self, position: usize) -> String {
        format!("{}{position}.safetensors", self.prefix)
    }

    fn new_parts(&self) -> Vec<Part> {
        let renamed = |(position, source): (_, &Part)| Part { path: self.name(position), ..source.clone() };
        self.sources.iter().enumerate().map(renamed).collect()
    }
}
