//! Every step that has ever committed, with its request's key.
//!
//! Step numbers are never reused, so a rollback erases nothing: the next step just names an earlier one as
//! its predecessor. The steps form a tree, and a checkpoint or a loss needs only a step number to name a
//! whole table of keys.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;
use stepwise_protocol::coverage::count_work;

use super::packed::{Packed, Series};
pub use super::stretch::{Request, RunId, Stretch};

/// Bounds what is kept unpacked, and what is read to find one step.
const STRETCH_STEPS: usize = 4096;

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
    Open(&'a Stretch),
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
        Self { first, previous, form: Form::Open(open), offsets: 0..requests.len() }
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
            Form::Open(open) => Box::new(open.requests[self.offsets].iter().cloned()),
        };
        numbers.zip(requests).inspect(|_| count_work(1))
    }

    /// Its steps in a packed stretch, and their offsets there.
    fn packed(&self) -> (Cow<'a, Packed>, Range<usize>) {
        match self.form {
            Form::Packed(packed) => (Cow::Borrowed(packed), self.offsets.clone()),
            Form::Open(open) => {
                let (first, requests) =
                    (StepNumber(self.numbers().start), open.requests[self.offsets.clone()].to_vec());
                let previous = if first == self.first { self.previous } else { StepNumber(first.0 - 1) };
                (Cow::Owned(Packed::new(&Stretch { first, previous, requests })), 0..self.offsets.len())
            }
        }
    }

    fn series(&self, unfilled: &BTreeSet<StepNumber>) -> Vec<Series> {
        let (packed, offsets) = self.packed();
        let series = packed.series(offsets, unfilled).into_owned();
        count_work(series.len());
        series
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

    /// How many of the newest steps are not packed yet.
    pub fn unpacked_steps(&self) -> usize {
        self.open.as_ref().map_or(0, |open| open.requests.len())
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
        self.spans_leading_to(after, head).into_iter().flat_map(Span::steps)
    }

    /// The series that the keys of the steps which lead to `head` make, leaving out the `unfilled` numbers.
    pub fn series(&self, head: StepNumber, unfilled: &BTreeSet<StepNumber>) -> impl Iterator<Item = Series> {
        self.spans_leading_to(StepNumber(0), head).into_iter().flat_map(|span| span.series(unfilled))
    }

    /// The same steps as [`Self::steps`] gives, as the stretches that hold them and their offsets there.
    pub fn stretches(
        &self,
        after: StepNumber,
        head: StepNumber,
    ) -> impl Iterator<Item = (Cow<'_, Packed>, Range<usize>)> {
        self.spans_leading_to(after, head).into_iter().map(|span| span.packed())
    }

    /// A test of whether a step leads to `head`.
    pub fn leads_to(&self, head: StepNumber) -> impl Fn(StepNumber) -> bool + use<> {
        let spans: Vec<_> = self.spans_leading_to(StepNumber(0), head).iter().map(Span::numbers).collect();
        move |StepNumber(step)| {
            spans.get(spans.partition_point(|span| span.end <= step)).is_some_and(|span| span.contains(&step))
        }
    }

    /// The steps that lead to `from` but not to `to`, in order, as the stretches that hold them and their offsets there.
    pub fn undone(
        &self,
        from: StepNumber,
        to: StepNumber,
    ) -> impl Iterator<Item = (Cow<'_, Packed>, Range<usize>)> {
        self.undone_spans(from, to).into_iter().map(|span| span.packed())
    }

    /// Their numbers, without the work of unpacking them.
    pub fn undone_numbers(&self, from: StepNumber, to: StepNumber) -> impl Iterator<Item = Range<u64>> {
        self.undone_spans(from, to).into_iter().map(|span| span.numbers())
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

    /// Goes back from whichever is later, until the two meet. So it reads nothing that they have in common.
    fn undone_spans(&self, mut from: StepNumber, mut to: StepNumber) -> Vec<Span<'_>> {
        let mut spans = Vec::new();
        while from != to {
            let (later, earlier) = (from.max(to), from.min(to));
            let span = self.stretch_of(later);
            let next = span
                .as_ref()
                .map_or(StepNumber(0), |it| if it.first <= earlier { earlier } else { it.previous });
            if later == from {
                spans.extend(span.and_then(|span| span.within(next, from)));
                from = next;
            } else {
                to = next;
            }
        }
        spans.reverse();
        spans
    }

    fn stretch_of(&self, step: StepNumber) -> Option<Span<'_>> {
        count_work(1);
        let open = self.open.as_ref().filter(|open| open.first <= step).map(Span::of_open);
        let stretch =
            open.or_else(|| self.packed.range(..=step).next_back().map(|(_, it)| Span::of_packed(it)));
        stretch.filter(|stretch| stretch.numbers().contains(&step.0))
    }

    fn spans_leading_to(&self, after: StepNumber, mut head: StepNumber) -> Vec<Span<'_>> {
        let mut spans = Vec::new();
        while let Some(span) = self.stretch_of(head).and_then(|stretch| stretch.within(after, head)) {
            head = span.previous;
            spans.push(span);
        }
        spans.reverse();
        spans
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Most steps follow the last, and the others any earlier one, as after a rollback.
        #[test]
        fn series_and_undone_steps_agree_with_a_walk_through_every_step(
            drawn in prop::collection::vec((prop::option::weighted(0.15, 0..80u64), 0..2u64, 0..12u8), 1..80),
            heads in (0..80u64, 0..80u64),
            unfilled in prop::collection::btree_set((0..80u64).prop_map(StepNumber), 0..4),
        ) {
            let mut history = History::default();
            for (step, &(back, run, number)) in (1..).zip(&drawn) {
                let request = Request { run: RunId(run), key: format!("k{number}").into(), work: [0; 16] };
                history.push(StepNumber(step), StepNumber(back.map_or(step - 1, |back| back % step)), request);
            }
            let history: History = postcard::from_bytes(&postcard::to_stdvec(&history).unwrap()).unwrap();
            let [from, to] = [heads.0, heads.1].map(|head| StepNumber(head % (drawn.len() as u64 + 1)));
            let walk = |head| history.steps(StepNumber(0), head);

            let undone = walk(from).filter(|step| walk(to).all(|kept| kept != *step));
            let undone: Vec<_> = undone.collect();
            prop_assert!(history.undone_numbers(from, to).flatten().eq(undone.iter().map(|it| it.0.0)));
            let requests = history.undone(from, to).flat_map(|(packed, offsets)| Vec::from_iter(packed.requests(offsets)));
            prop_assert!(requests.eq(undone.into_iter().map(|it| it.1)));

            let split = |Request { run, key, .. }| {
                let (stem, number) = stepwise_protocol::lost_steps::split_key(&key);
                (crate::packed::hash_stem(run, &stem), number)
            };
            let mut wanted = Vec::from_iter(walk(from).filter(|it| !unfilled.contains(&it.0)).map(|it| split(it.1)));
            let mut found = Vec::new();
            for Series { stem, first_number, first_step, last_step, keys, .. } in history.series(from, &unfilled) {
                let last_number = first_number + u64::from(keys) - 1;
                prop_assert_eq!(history.get(first_step).map(split), Some((stem, first_number)));
                prop_assert_eq!(history.get(last_step).map(split), Some((stem, last_number)));
                found.extend((first_number..=last_number).map(|number| (stem, number)));
            }
            wanted.sort_unstable();
            found.sort_unstable();
            prop_assert_eq!(found, wanted);
        }
    }
}
