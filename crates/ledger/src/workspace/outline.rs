//! Tells a client which steps stand, at a cost that follows the stretches of history and not their steps.

use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::FxHashMap;
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{HISTORY_PAGE, KeySeries, Outline, Remade};
use stepwise_protocol::lost_steps::join_key;

use super::WorkspaceState;

impl WorkspaceState {
    /// The first page of the steps that are numbered above `after` and lead to `head`, which is by default the last that stands.
    ///
    /// The history is a tree, so the pages of one head agree with each other whatever happens between them.
    pub fn outline(&self, after: StepNumber, head: Option<StepNumber>) -> Outline {
        let (history, unfilled) = (&self.history, &self.metadata.unfilled_numbers);
        let head = Some(head.unwrap_or(self.metadata.head)).filter(|&it| history.start_of(it).is_some());
        let (head, last_loss) = (head.unwrap_or_default(), self.metadata.last_loss());
        let mut page = Outline { head, last_loss, ..Outline::default() };
        // Where each series is in the page, by its stem and the number that would come next in it.
        let mut ends = FxHashMap::default();
        for (stretch, offsets) in history.stretches(after, head) {
            for series in stretch.series(offsets.clone(), unfilled).iter() {
                let numbers = series.numbers();
                let continued = ends.remove(&(series.stem, numbers.start));
                let at = continued.unwrap_or(page.series.len());
                ends.insert((series.stem, numbers.end), at);
                let (first_step, last_step) = (series.first_step, series.last_step);
                match page.series.get_mut(at) {
                    Some(known) => (known.numbers.end, known.last_step) = (numbers.end, last_step),
                    None => {
                        let stem = stretch.stem_of(series).into();
                        page.series.push(KeySeries { stem, numbers, first_step, last_step });
                    }
                }
            }
            let numbers = stretch.first.0 + offsets.start as u64..stretch.first.0 + offsets.end as u64;
            add_steps(&mut page.steps, numbers.clone(), unfilled);
            if page.series.len() >= HISTORY_PAGE && numbers.end <= head.0 {
                page.more_after = Some(StepNumber(numbers.end - 1));
                break;
            }
        }
        let single = page.series.extract_if(.., |it| it.first_step == it.last_step);
        page.single = single.map(|it| (it.first_step, join_key(&it.stem, it.numbers.start))).collect();
        if page.more_after.is_none() {
            page.remade = self.remade();
        }
        page
    }

    /// A variable that has only grown, or that a rollback has brought back, is not among these.
    fn remade(&self) -> Vec<Remade> {
        let drops = self.metadata.drops.last_of_each().filter(|it| it.was_used && !it.was_replaced);
        let remade = drops.filter_map(|drop| {
            let (id, _) = self.metadata.variable(&drop.name).filter(|(id, _)| *id > drop.variable)?;
            let is_unused = self.unused_variables.contains(&id);
            Some(Remade { name: drop.name.to_string(), dropped_after: drop.after, is_unused })
        });
        remade.chain(self.made_among_forgotten_drops()).collect()
    }

    /// A variable that was made after some step may have taken the name of one whose drop has been forgotten.
    fn made_among_forgotten_drops(&self) -> impl Iterator<Item = Remade> {
        let drops = &self.metadata.drops;
        let named: BTreeSet<_> =
            drops.kept.iter().filter(|it| !it.was_replaced).map(|it| &*it.name).collect();
        self.metadata.catalog.iter().filter_map(move |(id, entry)| {
            let dropped_after = entry.declaration.made_after?.min(drops.forgotten);
            let (name, is_unused) = (entry.name(), self.unused_variables.contains(id));
            (dropped_after > StepNumber(0) && !named.contains(name)).then(|| Remade {
                name: name.into(),
                dropped_after,
                is_unused,
            })
        })
    }
}

fn add_steps(
    steps: &mut Vec<Range<u64>>,
    Range { mut start, end }: Range<u64>,
    unfilled: &BTreeSet<StepNumber>,
) {
    for gap in unfilled.range(StepNumber(start)..StepNumber(end)).map(|it| it.0).chain([end]) {
        match steps.last_mut() {
            Some(last) if last.end == start => last.end = gap,
            _ => steps.extend((start < gap).then_some(start..gap)),
        }
        start = gap + 1;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::history::{History, Request, RunId};
    use crate::metadata::Metadata;

    fn state_of(steps: impl Iterator<Item = (u64, u64, String)>) -> WorkspaceState {
        let (mut history, mut head) = (History::default(), StepNumber(0));
        for (previous, run, key) in steps {
            head = head.next();
            history.push(
                head,
                StepNumber(previous),
                Request { run: RunId(run), key: key.into(), work: [0; 16] },
            );
        }
        WorkspaceState::new(Metadata { head, ..Metadata::default() }, history)
    }

    #[test]
    fn loops_that_take_turns_have_one_series_for_each_length_of_key() {
        let state = state_of((0..60_000).map(|at| (at, at % 3, format!("run/fit0/{}", at / 3))));
        let outline = state.outline(StepNumber(0), None);
        assert_eq!((outline.steps.len(), outline.series.len(), outline.more_after), (1, 3 * 5, None));
        let last = outline.series.last().unwrap();
        assert_eq!((&*last.stem, &last.numbers), ("run/fit0/00000", &(10_000..20_000)));
        assert_eq!((last.first_step, last.last_step), (StepNumber(30_003), StepNumber(60_000)));
    }

    #[test]
    fn keys_that_do_not_count_come_in_pages() {
        let state = state_of((0..40_000).map(|at| (at, 0, format!("{at}-7"))));
        let (mut after, mut pages) = (Some(StepNumber(0)), Vec::new());
        while let Some(outline) = after.map(|it| state.outline(it, Some(StepNumber(39_000)))) {
            after = outline.more_after;
            pages.push((outline.single.len(), outline.steps[0].clone()));
        }
        assert_eq!(pages, [(16_384, 1..16_385), (16_384, 16_385..32_769), (6232, 32_769..39_001)]);
        assert_eq!(state.outline(StepNumber(0), Some(StepNumber(40_001))), Outline::default());
    }

    proptest! {
        #[test]
        fn it_has_the_steps_and_keys_of_a_walk_through_every_step(
            drawn in prop::collection::vec((prop::option::weighted(0.15, 0..80u64), 0..2u64, 7..13u8), 1..80),
            after in 0..40u64,
            unfilled in prop::collection::btree_set((0..80u64).prop_map(StepNumber), 0..4),
        ) {
            let step = |(at, &(back, run, number)): (u64, &(Option<u64>, _, _))| {
                (back.map_or(at, |back| back % (at + 1)), run, format!("k{number}x"))
            };
            let mut state = state_of((0..).zip(&drawn).map(step));
            state.metadata.unfilled_numbers = unfilled;
            let walk = Vec::from_iter(state.steps(StepNumber(after)).map(|(step, it)| (step, it.key.to_string())));
            let outline = state.outline(StepNumber(after), None);
            prop_assert!(outline.steps.into_iter().flatten().eq(walk.iter().map(|it| it.0.0)));
            prop_assert!(outline.single.iter().all(|it| walk.contains(it)));
            let mut keys = Vec::from_iter(outline.single.into_iter().map(|it| it.1));
            for KeySeries { stem, numbers, first_step, last_step } in outline.series {
                prop_assert!(walk.contains(&(first_step, join_key(&stem, numbers.start))));
                prop_assert!(walk.contains(&(last_step, join_key(&stem, numbers.end - 1))));
                keys.extend(numbers.map(|number| join_key(&stem, number)));
            }
            let mut wanted = Vec::from_iter(walk.into_iter().map(|it| it.1));
            keys.sort();
            wanted.sort();
            prop_assert_eq!(keys, wanted);
        }
    }
}
