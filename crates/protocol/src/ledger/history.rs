//! Every step that has ever committed, with its request's key.
//!
//! Step numbers are never reused, so a rollback erases nothing: the next step just names an earlier one as
//! its predecessor. The steps form a tree, and a checkpoint or a loss needs only a step number to name a
//! whole table of keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::StepId;

stepwise_tensor::id! {
    /// A run within its workspace.
    RunId(u64)
}

impl RunId {
    /// That of a run which the ledger does not list. Listed ones are numbered from 0.
    pub fn unlisted(name: &str) -> Self {
        Self(twox_hash::XxHash3_128::oneshot(name.as_bytes()) as u64 | 1 << 63)
    }
}

/// Bounds what is copied when a step is added to a ledger that has been cloned.
const STRETCH_STEPS: usize = 4096;

/// What a committed step was asked for as.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Request {
    pub run: RunId,
    pub key: Box<str>,
    /// A hash of its graph and feeds.
    pub work: [u8; 16],
}

/// Steps with consecutive numbers, each following the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub first: StepId,
    /// The step that the first follows, or 0.
    pub previous: StepId,
    pub requests: Vec<Request>,
}

/// The part of a stretch that leads to some step.
#[derive(Clone, Copy)]
struct Span<'a> {
    first: StepId,
    requests: &'a [Request],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    /// By first step.
    stretches: BTreeMap<StepId, Arc<Stretch>>,
}

impl Stretch {
    /// The number after its last step's.
    fn end(&self) -> u64 {
        self.first.0 + self.requests.len() as u64
    }

    pub fn last(&self) -> StepId {
        StepId(self.end() - 1)
    }

    /// Whether one from the store can be walked.
    pub fn is_sound(&self) -> bool {
        self.previous < self.first && self.first.0 < u64::MAX / 2 && !self.requests.is_empty()
    }
}

impl<'a> Span<'a> {
    fn steps_from(self, skipped: usize) -> impl Iterator<Item = (StepId, &'a Request)> {
        let requests = self.requests.iter().enumerate().skip(skipped);
        requests.map(move |(offset, request)| (StepId(self.first.0 + offset as u64), request))
    }
}

impl History {
    pub fn push(&mut self, step: StepId, previous: StepId, request: Request) {
        match self.stretches.values_mut().next_back() {
            Some(open)
                if open.end() == step.0 && previous.next() == step && open.requests.len() < STRETCH_STEPS =>
            {
                Arc::make_mut(open).requests.push(request);
            }
            _ => self.insert(Arc::new(Stretch { first: step, previous, requests: vec![request] })),
        }
    }

    pub fn insert(&mut self, stretch: Arc<Stretch>) {
        self.stretches.insert(stretch.first, stretch);
    }

    pub fn get(&self, step: StepId) -> Option<&Request> {
        let stretch = self.stretch_of(step)?;
        stretch.requests.get((step.0 - stretch.first.0) as usize)
    }

    /// The steps that lead to `head` and are numbered above `after`, in order.
    pub fn steps(&self, after: StepId, head: StepId) -> impl Iterator<Item = (StepId, &Request)> {
        let skipped = move |span: Span| after.0.saturating_add(1).saturating_sub(span.first.0) as usize;
        self.lineage(head).into_iter().flat_map(move |span| span.steps_from(skipped(span)))
    }

    /// The steps that lead to `from` but not to `to`, in order.
    pub fn undone(&self, from: StepId, to: StepId) -> impl Iterator<Item = (StepId, &Request)> {
        let kept: BTreeMap<_, _> = self.lineage(to).iter().map(|s| (s.first, s.requests.len())).collect();
        let spans = self.lineage(from).into_iter();
        spans.flat_map(move |span| span.steps_from(kept.get(&span.first).copied().unwrap_or(0)))
    }

    /// Copies of all the steps numbered in `after + 1..=last`, whether or not they still stand.
    pub fn extract(&self, after: StepId, last: StepId) -> impl Iterator<Item = Stretch> {
        let stretches = self.stretches.range(..=last).map(|(_, stretch)| stretch);
        stretches.filter(move |stretch| stretch.last() > after).map(move |stretch| {
            let first = stretch.first.max(after.next());
            let previous = if first == stretch.first { stretch.previous } else { after };
            let offset = |step: StepId| (step.0 - stretch.first.0) as usize;
            let requests = stretch.requests[offset(first)..=offset(stretch.last().min(last))].to_vec();
            Stretch { first, previous, requests }
        })
    }

    fn stretch_of(&self, step: StepId) -> Option<&Stretch> {
        let (_, stretch) = self.stretches.range(..=step).next_back()?;
        (step.0 < stretch.end()).then_some(stretch)
    }

    fn lineage(&self, mut head: StepId) -> Vec<Span<'_>> {
        let mut spans = Vec::new();
        while let Some(stretch) = self.stretch_of(head) {
            let requests = &stretch.requests[..=(head.0 - stretch.first.0) as usize];
            spans.push(Span { first: stretch.first, requests });
            head = stretch.previous;
        }
        spans.reverse();
        spans
    }
}
