//! Every step that has ever committed, with its request's key.
//!
//! Step numbers are never reused, so a rollback erases nothing: the next step just names an earlier one as
//! its predecessor. The steps form a tree, and a checkpoint or a loss needs only a step number to name a
//! whole table of keys.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;

use super::packed::Packed;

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

/// Bounds what is kept unpacked, and what is read to find one step.
const STRETCH_STEPS: usize = 4096;

/// What a committed step was asked for as.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The run that asked for it. Keys of different runs never clash.
    pub run: RunId,
    /// The name that its client gave it.
    pub key: Box<str>,
    /// A hash of its graph and feeds.
    pub work: [u8; 16],
}

/// Steps with consecutive numbers, each following the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The number of its first step.
    pub first: StepNumber,
    /// The step that the first follows, or 0.
    pub previous: StepNumber,
    /// One for each step, in order.
    pub requests: Vec<Request>,
}

/// The request behind every step number that a workspace has used, including those that rollbacks have undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// By first step.
    packed: BTreeMap<StepNumber, Arc<Packed>>,
    /// The one that steps are being added to. It comes after all the others.
    open: Option<Arc<Stretch>>,
}

/// Some steps of one stretch.
#[derive(Clone)]
struct Span<'a> {
    /// The stretch's.
    first: StepNumber,
    previous: StepNumber,
    form: Form<'a>,
    offsets: Range<usize>,
}

#[derive(Clone, Copy)]
enum Form<'a> {
    Packed(&'a Packed),
    Open(&'a [Request]),
}

impl Stretch {
    /// The number after its last step's.
    fn end(&self) -> u64 {
        self.first.0 + self.requests.len() as u64
    }

    /// The number of its last step.
    pub fn last(&self) -> StepNumber {
        StepNumber(self.end() - 1)
    }

    /// Whether one from the store can be walked.
    pub fn is_sound(&self) -> bool {
        self.previous < self.first && self.first.0 < u64::MAX / 2 && !self.requests.is_empty()
    }
}

impl<'a> Span<'a> {
    fn of_packed(packed: &'a Arc<Packed>) -> Self {
        Self {
            first: packed.first,
            previous: packed.previous,
            form: Form::Packed(packed),
            offsets: 0..packed.steps,
        }
    }

    fn of_open(open: &'a Arc<Stretch>) -> Self {
        let Stretch { first, previous, ref requests } = **open;
        Self { first, previous, form: Form::Open(requests), offsets: 0..requests.len() }
    }

    /// Those of its steps that are numbered in `after + 1..=last`, if there are any.
    fn within(self, after: StepNumber, last: StepNumber) -> Option<Self> {
        let count_to = |step: StepNumber| step.0.saturating_add(1).saturating_sub(self.first.0) as usize;
        let offsets = self.offsets.start.max(count_to(after))..self.offsets.end.min(count_to(last));
        (!offsets.is_empty()).then_some(Self { offsets, ..self })
    }

    fn numbers(&self) -> Range<u64> {
        self.first.0 + self.offsets.start as u64..self.first.0 + self.offsets.end as u64
    }

    fn steps(self) -> impl Iterator<Item = (StepNumber, Request)> + use<'a> {
        let numbers = self.numbers().map(StepNumber);
        let requests: Box<dyn Iterator<Item = Request>> = match self.form {
            Form::Packed(packed) => Box::new(packed.requests(self.offsets)),
            Form::Open(requests) => Box::new(requests[self.offsets].iter().cloned()),
        };
        numbers.zip(requests)
    }
}

impl History {
    /// Adds a step that ran on the state that the step `previous` left.
    pub fn push(&mut self, step: StepNumber, previous: StepNumber, request: Request) {
        match &mut self.open {
            Some(open)
                if open.end() == step.0 && previous.next() == step && open.requests.len() < STRETCH_STEPS =>
            {
                Arc::make_mut(open).requests.push(request);
            }
            open => {
                let next = Stretch { first: step, previous, requests: vec![request] };
                if let Some(finished) = open.replace(Arc::new(next)) {
                    self.insert(Arc::new(Packed::new(&finished)));
                }
            }
        }
    }

    /// Adds a whole stretch, as when it is read back from the store.
    pub fn insert(&mut self, stretch: Arc<Packed>) {
        self.packed.insert(stretch.first, stretch);
    }

    /// About what keys that do not count take, whether or not their steps stand.
    pub fn irregular_bytes(&self) -> usize {
        self.packed.values().map(|stretch| stretch.irregular_bytes()).sum()
    }

    /// The request that took this number, whether or not its step stands.
    pub fn get(&self, step: StepNumber) -> Option<Request> {
        self.between(step, step).next().map(|(_, request)| request)
    }

    /// The first step of the stretch that holds this one. Within a stretch, each step leads to the next.
    pub fn start_of(&self, step: StepNumber) -> Option<StepNumber> {
        self.stretch_of(step).map(|stretch| stretch.first)
    }

    /// The steps numbered in `first..=last`, which are in one stretch.
    pub fn between(
        &self,
        first: StepNumber,
        last: StepNumber,
    ) -> impl Iterator<Item = (StepNumber, Request)> {
        let span = self.stretch_of(first).and_then(|stretch| stretch.within(StepNumber(first.0 - 1), last));
        span.into_iter().flat_map(Span::steps)
    }

    /// The steps that lead to `head` and are numbered above `after`, in order.
    pub fn steps(&self, after: StepNumber, head: StepNumber) -> impl Iterator<Item = (StepNumber, Request)> {
        self.spans_leading_to(head)
            .into_iter()
            .filter_map(move |span| span.within(after, head))
            .flat_map(Span::steps)
    }

    /// A test of whether a step leads to `head`.
    pub fn leads_to(&self, head: StepNumber) -> impl Fn(StepNumber) -> bool + use<> {
        let spans: Vec<_> = self.spans_leading_to(head).iter().map(Span::numbers).collect();
        move |StepNumber(step)| {
            spans.get(spans.partition_point(|span| span.end <= step)).is_some_and(|span| span.contains(&step))
        }
    }

    /// The steps that lead to `from` but not to `to`, in order.
    pub fn undone(&self, from: StepNumber, to: StepNumber) -> impl Iterator<Item = (StepNumber, Request)> {
        self.undone_spans(from, to).flat_map(Span::steps)
    }

    /// Their numbers, without the work of unpacking them.
    pub fn undone_numbers(&self, from: StepNumber, to: StepNumber) -> impl Iterator<Item = StepNumber> {
        self.undone_spans(from, to).flat_map(|span| span.numbers().map(StepNumber))
    }

    /// Copies of all the steps numbered in `after + 1..=last`, whether or not they still stand.
    pub fn extract(&self, after: StepNumber, last: StepNumber) -> impl Iterator<Item = Stretch> {
        let stretches = self.packed.values().map(Span::of_packed).chain(self.open.iter().map(Span::of_open));
        stretches.filter_map(move |stretch| stretch.within(after, last)).map(move |span| {
            let first = StepNumber(span.numbers().start);
            let previous = if first == span.first { span.previous } else { after };
            Stretch { first, previous, requests: span.steps().map(|(_, request)| request).collect() }
        })
    }

    fn undone_spans(&self, from: StepNumber, to: StepNumber) -> impl Iterator<Item = Span<'_>> {
        let last_of = |span: &Span| (span.first, StepNumber(span.numbers().end - 1));
        let kept: BTreeMap<_, _> = self.spans_leading_to(to).iter().map(last_of).collect();
        self.spans_leading_to(from).into_iter().filter_map(move |span| {
            let after = kept.get(&span.first).copied().unwrap_or_default();
            span.within(after, from)
        })
    }

    fn stretch_of(&self, step: StepNumber) -> Option<Span<'_>> {
        let open = self.open.as_ref().filter(|open| open.first <= step).map(Span::of_open);
        let stretch =
            open.or_else(|| self.packed.range(..=step).next_back().map(|(_, it)| Span::of_packed(it)));
        stretch.filter(|stretch| stretch.numbers().contains(&step.0))
    }

    fn spans_leading_to(&self, mut head: StepNumber) -> Vec<Span<'_>> {
        let mut spans = Vec::new();
        while let Some(span) = self.stretch_of(head).and_then(|stretch| stretch.within(StepNumber(0), head)) {
            head = span.previous;
            spans.push(span);
        }
        spans.reverse();
        spans
    }
}
