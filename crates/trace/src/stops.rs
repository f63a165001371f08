//! A step's critical path as people read it: one stop for each process that it passes through.

use serde::Serialize;

use crate::{Cause, Leg, Trace};

/// Consecutive instructions of a critical path, on one process. Times are in nanoseconds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Stop {
    /// The process, by its position among the trace's timelines.
    #[serde(skip)]
    pub timeline: usize,
    /// Its name.
    pub process: String,
    /// When the first instruction began, on the trace's scale.
    pub start: i64,
    /// When the last ended.
    pub end: i64,
    /// The time on the way here.
    pub transit: i64,
    /// The time behind other work.
    pub queued: i64,
    /// The time in the instructions themselves.
    pub worked: i64,
    /// The longest instruction.
    pub longest: String,
    /// The user's line behind it.
    pub line: String,
}

impl Stop {
    /// When the path left the stop before.
    pub fn departure(&self) -> i64 {
        self.end - self.worked - self.queued - self.transit
    }
}

impl Trace {
    /// The last step, and its own part of its critical path. None if no step ran.
    pub fn stops(&self) -> Option<(u64, Vec<Stop>)> {
        let (path, step) = (self.last_path(), *self.steps.keys().next_back()?);
        let own = path.iter().position(|leg| self.span(leg.span).step == step)?;
        Some((step, path[own..].chunk_by(|a, b| a.span.0 == b.span.0).map(|legs| self.stop(legs)).collect()))
    }

    fn stop(&self, legs: &[Leg]) -> Stop {
        let took = |leg: &Leg| self.span(leg.span).end - self.span(leg.span).start;
        let is_arrival = |leg: &&Leg| matches!(self.span(leg.span).cause, Cause::Transfer(_));
        let transit = legs.iter().filter(is_arrival).map(|leg| leg.waited).sum();
        let longest = legs.iter().max_by_key(|leg| took(leg)).expect("a stop has a leg").span;
        Stop {
            timeline: longest.0,
            process: self.timelines[longest.0].0.clone(),
            start: self.span(legs[0].span).start,
            end: self.span(legs[legs.len() - 1].span).end,
            transit,
            queued: legs.iter().map(|leg| leg.waited).sum::<i64>() - transit,
            worked: legs.iter().map(took).sum(),
            longest: self.label(longest).into(),
            line: self.origin(longest).into(),
        }
    }
}
