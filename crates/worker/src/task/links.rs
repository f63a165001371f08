//! Gives a fork its source's parts under names of its own. Each is read first, so that no variable is made from a damaged one.

use std::collections::VecDeque;

use stepwise_protocol::Part;

use super::TaskOutput;
use super::chores::PartId;

/// How many parts one of a fork's imports has the store read or link at once.
const PARTS_IN_FLIGHT: usize = 12;

pub(super) struct Links {
    sources: Vec<Part>,
    /// The requests to make, each with its part's position.
    due: VecDeque<(Request, usize)>,
    in_flight: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Request {
    Read,
    Link,
}

impl Links {
    pub fn new(sources: Vec<Part>) -> Self {
        Self {
            due: (0..sources.len()).map(|position| (Request::Read, position)).collect(),
            sources,
            in_flight: 0,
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
        self.in_flight == 0 || self.in_flight < PARTS_IN_FLIGHT && !self.due.is_empty()
    }

    /// Makes the requests that there is room for. In the end it gives the new parts, whose names begin with `prefix`.
    pub fn advance(&mut self, job: u64, prefix: &str, outputs: &mut Vec<TaskOutput>) -> Option<Vec<Part>> {
        let name = |position| format!("{prefix}{position}.safetensors");
        while let Some((request, position)) = self.due.pop_front_if(|_| self.in_flight < PARTS_IN_FLIGHT) {
            let (id, source) = (PartId::Job { job, position }, self.sources[position].clone());
            outputs.push(match request {
                Request::Read => TaskOutput::ReadPart(id, source),
                Request::Link => TaskOutput::LinkPart(id, name(position), source),
            });
            self.in_flight += 1;
        }
        let renamed = |(position, source)| Part { path: name(position), ..source };
        (self.in_flight == 0).then(|| self.sources.drain(..).enumerate().map(renamed).collect())
    }
}
