//! A finished stretch of history, in a few bytes a step.
//!
//! Nearly all keys count: `batch-17`, `batch-18`. So each key is split into a number and a *stem*, which is the key
//! with that number's digits zeroed. A step then says only which stem it has, and how it differs from that stem's last
//! step. Any key comes back exactly as it was; one that does not count just has a stem to itself.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};
use stepwise_protocol::StepNumber;
use stepwise_protocol::coverage::count_work;
use stepwise_protocol::lost_steps::{LostSeries, LostStretch, join_key, split_key};
use twox_hash::XxHash3_128;

use super::stretch::{Request, RunId, Stretch};

/// The first version of the log in which a stretch's lines are one string of bytes, and not a list of numbers.
const LINES_AS_BYTES: u16 = 13;

/// A [`Stretch`] in a compact form, in which keys that count upwards take little room.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Unindexed")]
pub struct Packed {
    /// The number of its first step.
    pub first: StepNumber,
    /// The step that the first follows, or 0.
    pub previous: StepNumber,
    /// How many steps it has.
    pub steps: usize,
    /// A [`Line`] for each step.
    lines: Bytes,
    /// Every master works these out as the stretch arrives, so that a new leader need not go through the steps.
    series: Box<[Series]>,
}

/// A [`Packed`] as it is serialized. Its lines are in one of two fields.
#[derive(Serialize, Deserialize)]
struct Unindexed {
    first: StepNumber,
    previous: StepNumber,
    steps: usize,
    lines: Box<[u8]>,
    #[serde(default)]
    line_bytes: Bytes,
}

/// Keys of one run and stem with consecutive numbers, whose steps are in one stretch and in the same order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Series {
    /// What [`hash_stem`] gives for them.
    pub stem: [u8; 16],
    /// The number in the first key.
    pub first_number: u64,
    /// The step of the first key.
    pub first_step: StepNumber,
    /// The step of the last.
    pub last_step: StepNumber,
    /// How many keys it has.
    pub keys: u32,
    /// The length of each.
    pub key_bytes: u32,
    /// Where the text of the stem is in its stretch's lines.
    stem_at: u32,
}

/// One step. Stems are numbered in the order that they first appear.
#[derive(Serialize, Deserialize)]
enum Line<'a> {
    /// The stem's next number, for the same work.
    Again(u32),
    /// Its next number, for other work.
    Next(u32, [u8; 16]),
    /// Any other number.
    Jump(u32, u64, [u8; 16]),
    /// A new stem.
    First(#[serde(borrow)] Parts<'a>),
}

/// A request, with its key split.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Parts<'a> {
    run: RunId,
    stem: &'a str,
    number: u64,
    work: [u8; 16],
}

/// Stands for a stem within a run.
pub fn hash_stem(run: RunId, stem: &str) -> [u8; 16] {
    XxHash3_128::oneshot(&[&run.0.to_le_bytes(), stem.as_bytes()].concat()).to_le_bytes()
}

impl Series {
    /// The numbers in its keys.
    pub fn numbers(&self) -> Range<u64> {
        self.first_number..self.first_number + u64::from(self.keys)
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (lines, line_bytes) = match stepwise_encoding::log::version() >= LINES_AS_BYTES {
            true => (Box::default(), self.lines.clone()),
            false => (self.lines[..].into(), Bytes::new()),
        };
        Unindexed { first: self.first, previous: self.previous, steps: self.steps, lines, line_bytes }
            .serialize(serializer)
    }
}

impl TryFrom<Unindexed> for Packed {
    type Error = &'static str;

    fn try_from(
        Unindexed { first, previous, steps, lines, line_bytes }: Unindexed,
    ) -> Result<Self, Self::Error> {
        let lines = if lines.is_empty() { line_bytes } else { lines.into() };
        let packed = Self { first, previous, steps, lines, series: Box::default() };
        let series = packed.find_series(0..steps, &BTreeSet::new());
        if series.iter().map(|series| series.keys as usize).sum::<usize>() != steps {
            return Err("a stretch of history lacks some of its steps");
        }
        Ok(Self { series: series.into(), ..packed })
    }
}

impl Packed {
    /// Packs a stretch.
    pub fn new(Stretch { first, previous, requests }: &Stretch) -> Self {
        let (mut stems, mut lines) = (BTreeMap::new(), Vec::new());
        for &Request { run, ref key, work } in requests {
            let (stem, number) = split_key(key);
            let (name, new) = ((run, stem), stems.len() as u32);
            let (index, line) = match stems.get(&name) {
                None => (new, Line::First(Parts { run, stem: &name.1, number, work })),
                Some(&(index, last, _)) if number != last + 1 => (index, Line::Jump(index, number, work)),
                Some(&(index, _, last)) if work != last => (index, Line::Next(index, work)),
                Some(&(index, ..)) => (index, Line::Again(index)),
            };
            lines = postcard::to_extend(&line, lines).expect("a line always serializes");
            stems.insert(name, (index, number, work));
        }
        count_work(requests.len());
        Unindexed {
            first: *first,
            previous: *previous,
            steps: requests.len(),
            lines: lines.into(),
            line_bytes: Bytes::new(),
        }
        .try_into()
        .expect("it was packed here")
    }

    /// What it takes beyond the number and the hash of work that even a counting key needs.
    pub fn irregular_bytes(&self) -> usize {
        self.lines.len().saturating_sub(18 * self.steps)
    }

    /// The requests at these offsets. All before them are read too, but cheaply.
    pub fn requests(&self, offsets: Range<usize>) -> impl Iterator<Item = Request> {
        let request = |(_, Parts { run, stem, number, work })| Request {
            run,
            key: join_key(stem, number).into(),
            work,
        };
        self.parts(offsets).map(request)
    }

    /// The series that the steps at these offsets make, leaving out the `unfilled` numbers.
    pub fn series(&self, offsets: Range<usize>, unfilled: &BTreeSet<StepNumber>) -> Cow<'_, [Series]> {
        let has_gap = unfilled.range(self.step_at(0)..self.step_at(self.steps)).next().is_some();
        if offsets == (0..self.steps) && !has_gap {
            return Cow::Borrowed(&self.series);
        }
        count_work(offsets.end);
        Cow::Owned(self.find_series(offsets, unfilled))
    }

    /// The stem of one of its series.
    pub fn stem_of(&self, series: &Series) -> &str {
        let text = &self.lines[series.stem_at as usize..][..series.key_bytes as usize];
        str::from_utf8(text).expect("it was read from there as text")
    }

    /// The steps at these offsets as a client is told of them, with what `to_redo` picks from each series of a run.
    pub fn describe(
        &self,
        offsets: Range<usize>,
        unfilled: &BTreeSet<StepNumber>,
        to_redo: impl Fn(RunId, &Series) -> Vec<Range<u64>>,
    ) -> LostStretch {
        let (first, mut order, mut stems) = (self.step_at(offsets.start), vec![0; offsets.len()], Vec::new());
        let all = self.walk_series(offsets, unfilled, |step, position, Parts { run, stem, .. }| {
            order[(step.0 - first.0) as usize] = u16::try_from(position + 1).expect("a stretch is short");
            stems.extend((position == stems.len()).then_some((run, stem)));
        });
        let describe = |(series, (run, stem)): (&Series, (RunId, &str))| LostSeries {
            stem: stem.into(),
            numbers: series.numbers(),
            to_redo: to_redo(run, series),
        };
        LostStretch { first, order, series: all.iter().zip(stems).map(describe).collect() }
    }

    /// No less than the length of one key from each series that has a step at these offsets.
    pub fn key_bytes(&self, offsets: Range<usize>) -> u64 {
        let (start, end) = (self.step_at(offsets.start), self.step_at(offsets.end));
        let around = self.series.iter().filter(|series| series.first_step < end && start <= series.last_step);
        around.map(|series| u64::from(series.key_bytes)).sum()
    }

    fn find_series(&self, offsets: Range<usize>, unfilled: &BTreeSet<StepNumber>) -> Vec<Series> {
        self.walk_series(offsets, unfilled, |_, _, _| {})
    }

    /// Finds the series, and shows `visit` each step with the position of its series.
    fn walk_series<'a>(
        &'a self,
        offsets: Range<usize>,
        unfilled: &BTreeSet<StepNumber>,
        mut visit: impl FnMut(StepNumber, usize, Parts<'a>),
    ) -> Vec<Series> {
        // Each series is found by its stem's position and its next number.
        let (mut all, mut ends, mut hashes) =
            (Vec::<Series>::new(), FxHashMap::default(), FxHashMap::default());
        let steps = offsets.clone().map(|offset| self.step_at(offset)).zip(self.parts(offsets));
        for (step, (index, parts)) in steps.filter(|(step, _)| !unfilled.contains(step)) {
            let Parts { run, stem, number, .. } = parts;
            let position = ends.remove(&(index, number)).unwrap_or_else(|| {
                let (key_bytes, stem) =
                    (stem.len() as u32, *hashes.entry(index).or_insert_with(|| hash_stem(run, stem)));
                all.push(Series {
                    stem,
                    first_number: number,
                    first_step: step,
                    last_step: step,
                    keys: 0,
                    key_bytes,
                    stem_at: (parts.stem.as_ptr().addr() - self.lines.as_ptr().addr()) as u32,
                });
                all.len() - 1
            });
            all[position].last_step = step;
            all[position].keys += 1;
            ends.insert((index, number.wrapping_add(1)), position);
            visit(step, position, parts);
        }
        all
    }

    fn step_at(&self, offset: usize) -> StepNumber {
        StepNumber(self.first.0.wrapping_add(offset as u64))
    }

    /// The steps at these offsets, each with the position of its stem. They end early at a line that is malformed.
    fn parts(&self, offsets: Range<usize>) -> impl Iterator<Item = (u32, Parts<'_>)> {
        let (mut stems, mut lines) = (Vec::<Parts>::new(), &self.lines[..]);
        let steps = (0..offsets.end).map_while(move |_| {
            let line;
            (line, lines) = postcard::take_from_bytes(lines).ok()?;
            let (index, number, work) = match line {
                Line::Again(index) => (index, None, None),
                Line::Next(index, work) => (index, None, Some(work)),
                Line::Jump(index, number, work) => (index, Some(number), Some(work)),
                Line::First(parts) => {
                    stems.push(parts);
                    return Some((stems.len() as u32 - 1, parts));
                }
            };
            let last = stems.get_mut(index as usize)?;
            (last.number, last.work) =
                (number.unwrap_or(last.number.wrapping_add(1)), work.unwrap_or(last.work));
            Some((index, *last))
        });
        steps.skip(offsets.start)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stepwise_encoding::{Encoding, log};

    use super::*;

    #[test]
    fn its_lines_are_one_string_only_once_every_master_reads_that() {
        #[derive(Deserialize)]
        struct Before {
            lines: Vec<u8>,
        }
        let request = |at: u8| Request { run: RunId(0), key: at.to_string().into(), work: [200 + at; 16] };
        let packed = Packed::new(&Stretch {
            first: StepNumber(1),
            previous: StepNumber(0),
            requests: (0..50).map(request).collect(),
        });
        let [old, new] = [LINES_AS_BYTES - 1, LINES_AS_BYTES]
            .map(|it| log::writing(it, || Encoding::Tagged.to_vec(&packed)));
        assert_eq!(Encoding::Tagged.read::<Before>(&old).unwrap().lines, packed.lines);
        assert!(new.len() < packed.lines.len() + 64);
        assert!([old, new].iter().all(|it| Encoding::Tagged.read::<Packed>(it).unwrap() == packed));
    }

    proptest! {
        #[test]
        fn any_requests_come_back_as_they_were(
            drawn in prop::collection::vec((0..2u64, "é?[0-3]{0,2}x?|[09]{18,21}|.{0,4}", 0..2u8), 1..200),
            skipped in 0..200usize,
        ) {
            let request = |(run, key, work): (_, String, _)| Request { run: RunId(run), key: key.into(), work: [work; 16] };
            let requests: Vec<_> = drawn.into_iter().map(request).collect();
            let stretch = Stretch { first: StepNumber(1), previous: StepNumber(0), requests };
            let offsets = skipped % stretch.requests.len()..stretch.requests.len();
            let unpacked: Vec<_> = Packed::new(&stretch).requests(offsets.clone()).collect();
            prop_assert_eq!(&unpacked[..], &stretch.requests[offsets]);
        }
    }
}
