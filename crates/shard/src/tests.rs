//! A shard against a model that simply keeps a copy of every version.

use std::sync::Arc;

use proptest::prelude::*;
use stepwise_protocol::{Epoch, Rewrite, StreamId, Ticket};
use stepwise_tensor::account::{Account, charging};

use super::*;

const FIRST: usize = 10;
const ROWS: usize = 6;

#[derive(Clone, Debug)]
enum Move {
    Write(Vec<(UpdateKind, Vec<usize>, i64)>),
    BadWrite,
    Commit,
    Abort,
    Pin,
    Unpin,
    /// Some more of a pinned version goes to disk.
    Evict {
        rows: usize,
    },
    /// So does some more of a value that an unfolded write has replaced.
    Spill {
        rows: usize,
    },
    Save {
        published: bool,
    },
    /// The next piece of a stream goes to a new copy.
    Stream {
        rows: usize,
    },
}

fn moves() -> impl Strategy<Value = Vec<Move>> {
    use UpdateKind::*;
    let kind =
        prop_oneof![1 => Just(Assign), 1 => Just(Add), 6 => Just(ScatterAssign), 6 => Just(ScatterAdd)];
    let update = (kind, prop::collection::vec(0..ROWS, 0..3), 1..1000i64);
    let one = prop_oneof![
        5 => prop::collection::vec(update, 1..3).prop_map(Move::Write),
        4 => Just(Move::Commit),
        6 => (1..ROWS).prop_map(|rows| Move::Stream { rows }),
        1 => Just(Move::BadWrite),
        1 => Just(Move::Abort),
        1 => Just(Move::Pin),
        1 => Just(Move::Unpin),
        3 => (1..ROWS).prop_map(|rows| Move::Evict { rows }),
        3 => (1..2 * ROWS).prop_map(|rows| Move::Spill { rows }),
        2 => any::<bool>().prop_map(|published| Move::Save { published }),
    ];
    prop::collection::vec(one, 0..90)
}

fn vector(values: &[i64]) -> Tensor {
    Tensor::from_slice(&[values.len()], values).unwrap()
}

fn spilled(values: &[i64]) -> Tensor {
    let mut tensor = Tensor::spilled(DType::I64, &[values.len()]).unwrap();
    tensor.values_mut().copy_from_slice(values);
    tensor
}

pub(crate) fn volume() -> Volume {
    Volume::new(Arc::new(FakeDisk::default()))
}

/// Moves more of the best candidate of this kind to disk. False if there is none.
pub(crate) fn shelve(shard: &mut Shard, kind: Old, bytes: usize) -> bool {
    let best = shard.candidates().into_iter().filter(|it| it.kind == kind).min();
    best.inspect(|&it| shard.shelve(&volume(), it, bytes).unwrap()).is_some()
}

/// As a task stages a write: its large updates go by way of a disk, and the others together.
pub(crate) fn stage(
    shard: &mut Shard,
    volume: &Volume,
    version: Version,
    kinds: &[UpdateKind],
    mut inputs: &mut [Tensor],
) -> Result<()> {
    if !inputs.iter().any(Tensor::is_spilled) && !shard.value().stays_layered() {
        return shard.stage(version, kinds, inputs);
    }
    for (position, &kind) in (1..).zip(kinds) {
        let count = if matches!(kind, UpdateKind::Assign | UpdateKind::Add) { 1 } else { 2 };
        let (own, is_last) = (inputs.split_off_mut(..count).unwrap(), position == kinds.len());
        match LargeUpdate::of(kind, own, shard.value()) {
            Some(mut large) => while !shard.stage_large_slice((volume, version), &mut large, 4, is_last)? {},
            None => shard.stage_slice(version, &[kind], own, is_last)?,
        }
    }
    Ok(())
}

fn ids(rows: impl IntoIterator<Item = usize>) -> Tensor {
    vector(&rows.into_iter().map(|row| (FIRST + row) as i64).collect::<Vec<_>>())
}

/// Applies the updates to `value`, and gives them as a shard takes them.
fn apply(value: &mut [i64], updates: &[(UpdateKind, Vec<usize>, i64)]) -> Vec<Tensor> {
    let mut inputs = Vec::new();
    for (kind, rows, x) in updates {
        let keep = i64::from(matches!(kind, UpdateKind::Add | UpdateKind::ScatterAdd));
        if matches!(kind, UpdateKind::Assign | UpdateKind::Add) {
            value.iter_mut().for_each(|held| *held = *held * keep + x);
            let is_spilled = *kind == UpdateKind::Assign && x % 2 == 0;
            inputs.push(if is_spilled { spilled(value) } else { Tensor::scalar(*x) });
        } else {
            let given: Vec<i64> = (*x..).take(rows.len()).collect();
            rows.iter().zip(&given).for_each(|(&row, x)| value[row] = value[row] * keep + x);
            let is_spilled = *kind == UpdateKind::ScatterAssign && x % 16 == 0 && value.len() == ROWS;
            inputs.extend([ids(rows.clone()), if is_spilled { spilled(&given) } else { vector(&given) }]);
        }
    }
    inputs
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn every_needed_version_reads_back(moves in moves()) {
        let mut versions = vec![(Version::default(), vec![0i64; ROWS])];
        let mut shard = Shard::new(FIRST, vector(&versions[0].1), versions[0].0);
        let (mut epoch, mut mark, mut parent) = (Epoch(1), Watermark::default(), 0);
        let (mut copy, mut cursor) = (vec![-1; ROWS], 0);
        shard.open_stream(StreamId(1), None);
        for step in moves {
            let next = Version { epoch, ticket: Ticket(versions.len() as u64) };
            let committed = mark.committed.index();
            match step {
                Move::Write(updates) => {
                    let mut value = versions.last().unwrap().1.clone();
                    let kinds: Vec<_> = updates.iter().map(|update| update.0).collect();
                    stage(&mut shard, &volume(), next, &kinds, &mut apply(&mut value, &updates)).unwrap();
                    versions.push((next, value));
                }
                Move::BadWrite => {
                    let mut inputs = [ids([0]), vector(&[7]), ids([ROWS]), vector(&[7])];
                    prop_assert!(shard.stage(next, &[UpdateKind::ScatterAdd; 2], &mut inputs).is_err());
                }
                Move::Commit => mark.committed = mark.committed.next().min(versions.last().unwrap().0.ticket),
                Move::Abort => {
                    let aborted = versions.split_off(committed + 1);
                    prop_assert!(shard.rewind(versions[committed].0));
                    prop_assert!(aborted.iter().all(|(version, _)| !shard.holds(*version)));
                    epoch = epoch.next();
                }
                Move::Pin => mark.pins.push(mark.committed),
                Move::Unpin => drop(mark.pins.pop()),
                Move::Evict { rows } => _ = shelve(&mut shard, Old::PinnedVersion, 8 * rows),
                Move::Spill { rows } => _ = shelve(&mut shard, Old::Replaced, 8 * rows),
                Move::Stream { rows } => {
                    prop_assert!(shard.take_unsent(StreamId(2), cursor, 16).is_none());
                    let piece = shard.take_unsent(StreamId(1), cursor, 16 * rows).unwrap().unwrap();
                    for (&row, &value) in positions(&piece).iter().zip(piece.values.values::<i64>()) {
                        copy[row as usize] = value;
                    }
                    if let Some(exact) = piece.exact {
                        prop_assert_eq!(&(exact, copy.clone()), versions.last().unwrap());
                    }
                    prop_assert!(cursor > 0 || piece.next.is_some() || piece.exact.is_some());
                    cursor = piece.next.unwrap_or(0);
                }
                Move::Save { published } => {
                    let saved = mark.pins.last().map_or(committed, |pin| pin.index()).max(parent);
                    let oldest_first = vec![Rewrite { rows: shard.rows(), is_dense: false }];
                    let order = SaveOrder { since: versions[parent].0, oldest_first, ..SaveOrder::default() };
                    let Some(selection) = shard.begin_save(versions[saved].0, &order) else { continue };
                    let holds = |run: &Run, id| match run.is_dense {
                        true => run.rows.contains(&id),
                        false => selection.list(run.rows.start).take(run.count).any(|listed| listed == id),
                    };
                    for row in (0..ROWS).filter(|&row| versions[saved].1[row] != versions[parent].1[row]) {
                        prop_assert!(selection.runs().iter().any(|run| holds(run, FIRST + row)));
                    }
                    parent = if published { saved } else { parent };
                }
            }
            shard.fold(&mark);
            prop_assert!(!shard.value().to_tensor()?.is_spilled());
            for (version, value) in &versions {
                let needed = version.ticket >= mark.committed || mark.pins.contains(&version.ticket);
                prop_assert_eq!(shard.read(*version), needed.then(|| vector(value)));
                let rows = shard.read_rows(*version, &ids([4, 0, 4, 1])).map(Result::unwrap);
                prop_assert_eq!(rows, needed.then(|| vector(&[4, 0, 4, 1].map(|row| value[row]))));
                let (mut copied, first) = (vector(&[0; 3]), shard.rows().start);
                let held = shard.copy_range(*version, first + 1..first + 4, copied.bytes_mut());
                prop_assert_eq!(held.map(|()| copied), needed.then(|| vector(&value[1..4])));
            }
        }
    }
}

proptest! {
    /// The shard has several of a snapshot's blocks, and the save goes through it while steps commit.
    #[test]
    fn a_save_spends_only_a_version_that_is_pinned_for_it_alone(
        turns in prop::collection::vec((prop::collection::vec(0..3000usize, 0..200), 1..400usize), 3..30),
        is_shared: bool,
        is_listed: bool,
    ) {
        let (saved, pinned) = (Vec::from_iter(0..3000i64), Version::default());
        let mut shard = Shard::new(FIRST, vector(&saved), pinned);
        let pins = Vec::from_iter(is_shared.then_some(pinned.ticket));
        let mut mark = Watermark { pins, saving: vec![pinned.ticket], ..Watermark::default() };
        shard.begin_save(pinned, &SaveOrder::default());
        let mut start = 0;
        for (ticket, (rows, count)) in (1..).zip(turns) {
            let mut inputs = [ids(rows.clone()), vector(&vec![7; rows.len()])];
            let version = Version { epoch: Epoch(1), ticket: Ticket(ticket) };
            shard.stage(version, &[UpdateKind::ScatterAdd], &mut inputs).unwrap();
            mark.committed = Ticket(ticket - 1);
            shard.fold(&mark);

            let end = saved.len().min(start + count);
            let wanted = Vec::from_iter((start..end).step_by(if is_listed { 3 } else { 1 }));
            let mut out = vector(&vec![0; wanted.len()]);
            let held = if is_listed {
                shard.copy_listed(pinned, ids(wanted.clone()).values(), out.bytes_mut())
            } else {
                shard.copy_range(pinned, FIRST + start..FIRST + end, out.bytes_mut())
            };
            prop_assert!(held.is_some() || wanted.is_empty());
            prop_assert_eq!(out, vector(&Vec::from_iter(wanted.iter().map(|&row| saved[row]))));
            shard.advance_save(pinned, FIRST + end);
            start = end;
        }
        prop_assert_eq!(shard.has_spent(pinned), !is_shared);
        prop_assert_eq!(shard.read(pinned), is_shared.then(|| vector(&saved)));
    }
}

#[test]
fn pinned_rows_that_are_spilled_take_no_memory_and_read_the_same() {
    const ROWS: usize = 300_000;
    let (saved, pinned) = (Vec::from_iter(0..ROWS as i64), Version::default());
    let mut shard = Shard::new(FIRST, vector(&saved), pinned);
    let mut mark = Watermark { saving: vec![pinned.ticket], ..Watermark::default() };
    shard.begin_save(pinned, &SaveOrder::default());
    for (ticket, stride) in (1..).zip([5, 3, 2, 1]) {
        let rows = Vec::from_iter((0..ROWS).step_by(stride));
        let mut inputs = [ids(rows.clone()), vector(&vec![7; rows.len()])];
        let version = Version { epoch: Epoch(1), ticket: Ticket(ticket) };
        shard.stage(version, &[UpdateKind::ScatterAdd], &mut inputs).unwrap();
        mark.committed = version.ticket;
        shard.fold(&mark);
        assert!(
            shelve(&mut shard, Old::PinnedRows, 4 << 20) && !shelve(&mut shard, Old::PinnedRows, 4 << 20)
        );
        assert!(shard.past_bytes().0 < ROWS * 3);
        assert_eq!(shard.read(pinned), Some(vector(&saved)));
    }
    shard.advance_save(pinned, FIRST + ROWS / 2);
    shard.fold(&mark);
    let mut rest = vector(&vec![0; ROWS / 2]);
    shard.copy_range(pinned, FIRST + ROWS / 2..FIRST + ROWS, rest.bytes_mut()).unwrap();
    assert_eq!(rest, vector(&saved[ROWS / 2..]));
    assert!(shard.past_bytes().0 < ROWS * 3 / 2);
    while shelve(&mut shard, Old::PinnedVersion, 100_000) {}
    assert_eq!((shard.past_bytes().0, shard.old_bytes().pinned), (0, 0));
    shard.copy_range(pinned, FIRST + ROWS / 2..FIRST + ROWS, rest.bytes_mut()).unwrap();
    assert_eq!(rest, vector(&saved[ROWS / 2..]));
}

proptest! {
    #[test]
    fn a_rollback_puts_back_the_changed_rows_unless_they_are_too_many(
        steps in prop::collection::vec(prop::collection::vec(0..3000usize, 0..200), 1..20),
    ) {
        let (first, old) = (vector(&Vec::from_iter(0..3000i64)), Version::default());
        let mut shard = Shard::new(FIRST, first.clone(), old);
        let mut mark = Watermark { restore_point: Some(old.ticket), ..Watermark::default() };
        for (ticket, rows) in (1..).zip(&steps) {
            let mut inputs = [ids(rows.clone()), vector(&vec![7; rows.len()])];
            let version = Version { epoch: Epoch(1), ticket: Ticket(ticket) };
            shard.stage(version, &[UpdateKind::ScatterAdd], &mut inputs).unwrap();
            mark.committed = Ticket(ticket - 1);
            shard.fold(&mark);
        }
        let folded: std::collections::BTreeSet<_> = steps[..steps.len() - 1].iter().flatten().collect();
        let new = Version { epoch: Epoch(2), ticket: mark.committed };
        prop_assert_eq!(shard.restore(old, new), folded.len() <= 1500);
        prop_assert!(folded.len() > 1500 || shard.read(new) == Some(first) && !shard.has_past());
    }
}

/// Updates to be staged one at a time.
type Slices = Vec<(UpdateKind, Vec<usize>, i64)>;

fn slices() -> impl Strategy<Value = Slices> {
    use UpdateKind::*;
    let kind = prop_oneof![1 => Just(Add), 5 => Just(ScatterAssign), 5 => Just(ScatterAdd)];
    prop::collection::vec((kind, prop::collection::vec(0..ROWS, 1..3), 1..1000i64), 1..5)
}

proptest! {
    /// The first write is folded with its past pinned, the second is aborted once staged, and the third before it is.
    #[test]
    fn versions_read_back_between_slices_of_writes_folds_and_rewinds(writes in [slices(), slices(), slices()]) {
        let version = |ticket| Version { epoch: Epoch(1), ticket: Ticket(ticket) };
        let mut value = vec![0i64; ROWS];
        let (mut shard, mut known) = (Shard::new(FIRST, vector(&value), version(0)), vec![value.clone()]);
        let check = |shard: &mut Shard, known: &[Vec<i64>]| {
            shard.assert_invariants();
            for (ticket, value) in (0..).zip(known) {
                assert_eq!(shard.read(version(ticket)), Some(vector(value)));
                assert_eq!(shard.read_rows(version(ticket), &ids([4, 1])).unwrap(), Ok(vector(&[value[4], value[1]])));
            }
            shard.open_stream(StreamId(1), None);
            let piece = shard.take_unsent(StreamId(1), 0, 1000).unwrap().unwrap();
            assert!(piece.exact.is_none_or(|exact| shard.read(exact) == Some(piece.values)));
        };
        for (ticket, slices) in (1..).zip(&writes) {
            for (position, slice) in slices.iter().enumerate() {
                let (mut inputs, is_last) =
                    (apply(&mut value, std::slice::from_ref(slice)), position + 1 == slices.len() && ticket < 3);
                shard.stage_slice(version(ticket), &[slice.0], &mut inputs, is_last).unwrap();
                known.extend(is_last.then(|| value.clone()));
                prop_assert_eq!(shard.holds(version(ticket)), is_last);
                check(&mut shard, &known);
            }
        }
        prop_assert!(shard.accepts(version(2), version(3)) && !shard.accepts(version(2), version(4)));
        let mark = Watermark { committed: Ticket(1), pins: vec![Ticket(0)], ..Watermark::default() };
        while !shard.fold_within(&mark, &mut 1) {
            check(&mut shard, &known);
        }
        while !shard.rewind_within(version(1), &mut 1) {
            check(&mut shard, &known[..2]);
            prop_assert!(shard.read(version(2)).is_none_or(|read| read == vector(&known[2])));
        }
        check(&mut shard, &known[..2]);
        prop_assert!(shard.accepts(version(1), version(4)) && shard.value().tensor() == Some(&vector(&known[1])));
    }
}

/// A shard with a spilled write under way, and what each way of reading it must give.
struct Spilling {
    shard: Shard,
    /// The value of each version that must be readable, by its ticket.
    known: Vec<Vec<i64>>,
    /// A new copy, which is streamed all the while.
    copy: Vec<i64>,
}

impl Spilling {
    fn version(ticket: u64) -> Version {
        Version { epoch: Epoch(1), ticket: Ticket(ticket) }
    }

    /// The first version is in a snapshot, and the second is committed.
    fn new() -> Self {
        let mut value = Vec::from_iter(100..100 + ROWS as i64);
        let (mut shard, mut known) =
            (Shard::new(FIRST, vector(&value), Self::version(0)), vec![value.clone()]);
        let mut inputs = apply(&mut value, &[(UpdateKind::ScatterAdd, vec![1, 4], 7)]);
        shard.stage(Self::version(1), &[UpdateKind::ScatterAdd], &mut inputs).unwrap();
        known.push(value);
        shard.open_stream(StreamId(1), None);
        Self { shard, known, copy: vec![-1; ROWS] }
    }

    fn check(&mut self) {
        let shard = &mut self.shard;
        shard.fold(&Watermark { committed: Ticket(1), pins: vec![Ticket(0)], ..Watermark::default() });
        shard.assert_invariants();
        assert!(!shard.value().to_tensor().unwrap().is_spilled());
        for (version, value) in (0..).map(Self::version).zip(&self.known) {
            let some = |rows: &[usize]| vector(&Vec::from_iter(rows.iter().map(|&row| value[row])));
            assert_eq!(shard.read(version), Some(vector(value)));
            assert_eq!(shard.read_rows(version, &ids([5, 0, 2, 5, 3])), Some(Ok(some(&[5, 0, 2, 5, 3]))));
            for (start, end) in (0..ROWS).flat_map(|start| (start..=ROWS).map(move |end| (start, end))) {
                let mut out = vector(&vec![0; end - start]);
                shard.copy_range(version, FIRST + start..FIRST + end, out.bytes_mut()).unwrap();
                assert_eq!(out, vector(&value[start..end]));
                let listed = Vec::from_iter((start..end).step_by(2));
                let mut out = vector(&vec![0; listed.len()]);
                shard.copy_listed(version, ids(listed.clone()).values(), out.bytes_mut()).unwrap();
                assert_eq!(out, some(&listed));
            }
        }
        let piece = shard.take_unsent(StreamId(1), 0, 1000).unwrap().unwrap();
        let positions = positions(&piece);
        let rows = positions.iter().zip(piece.values.values::<i64>());
        rows.for_each(|(&row, &value)| self.copy[row as usize] = value);
        assert!(piece.exact.is_none_or(|exact| self.copy == self.known[exact.ticket.index()]));
    }

    /// Stages up to `slices` slices of a write to these rows, or to all. True if that finished it.
    fn stage(&mut self, rows: Option<&[usize]>, most: usize, slices: usize) -> Result<bool> {
        let given = Vec::from_iter((500..).take(rows.map_or(ROWS, <[_]>::len)));
        let kind = rows.map_or(UpdateKind::Assign, |_| UpdateKind::ScatterAssign);
        let inputs = Vec::from_iter(rows.map(|rows| ids(rows.to_vec())).into_iter().chain([spilled(&given)]));
        let (mut write, volume) = (LargeUpdate::of(kind, &inputs, self.shard.value()).unwrap(), volume());
        for _ in 0..slices {
            let is_done =
                self.shard.stage_large_slice((&volume, Self::version(2)), &mut write, most, true)?;
            assert_eq!(self.shard.holds(Self::version(2)), is_done);
            if is_done {
                let mut value = self.known[1].clone();
                (0..).zip(&given).for_each(|(at, &x)| value[rows.map_or(at, |rows| rows[at])] = x);
                self.known.push(value);
            }
            self.check();
            if is_done {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Aborts it, and gives the number of slices that took.
    fn undo(&mut self, budget: usize) -> usize {
        self.known.truncate(2);
        let mut slices = 1;
        while !self.shard.rewind_within(Self::version(1), &mut { budget }) {
            assert!(!self.shard.holds(Self::version(2)));
            self.check();
            slices += 1;
        }
        self.check();
        assert!(self.shard.accepts(Self::version(1), Self::version(3)));
        assert_eq!(
            (self.shard.value().tensor(), &self.copy),
            (Some(&vector(&self.known[1])), &self.known[1])
        );
        slices
    }
}

const SPILLED_ROWS: [Option<&[usize]>; 3] = [None, Some(&[0, 2, 2, 3, 5]), Some(&[])];

#[test]
fn a_spilled_write_can_be_read_behind_and_undone_at_every_slice() {
    for (rows, most) in SPILLED_ROWS.into_iter().flat_map(|rows| [1, 4, ROWS].map(|most| (rows, most))) {
        for (slices, budget) in (1..=2 * ROWS).flat_map(|slices| [1, 20, 1000].map(|budget| (slices, budget)))
        {
            let mut spilling = Spilling::new();
            let needed = ROWS.div_ceil(most) + rows.map_or(0, <[_]>::len).div_ceil(most);
            assert_eq!(spilling.stage(rows, most, slices), Ok(slices >= needed));
            let undone_in = spilling.undo(budget);
            assert!(budget > 1 || undone_in == ROWS.min(slices * most));
        }
    }
}

#[test]
fn a_save_that_begins_at_any_slice_of_a_spilled_write_leaves_its_rows_to_the_next() {
    for (rows, slices) in SPILLED_ROWS.into_iter().flat_map(|rows| (1..=2 * ROWS).map(move |n| (rows, n))) {
        let mut spilling = Spilling::new();
        let is_done = spilling.stage(rows, 1, slices).unwrap();
        spilling.shard.begin_save(Spilling::version(1), &SaveOrder::default()).unwrap();
        assert!(spilling.shard.changes.since(Spilling::version(1)).is_none());
        let (committed, saving) = (Ticket(1 + u64::from(is_done)), vec![Ticket(1)]);
        spilling.shard.fold(&Watermark { committed, pins: vec![Ticket(0)], saving, ..Watermark::default() });
        spilling.check();
    }
}

#[test]
fn a_spilled_write_with_a_bad_id_is_undone() {
    let mut spilling = Spilling::new();
    assert!(spilling.stage(Some(&[1, 2, ROWS]), 1, 100).is_err());
    spilling.check();
    spilling.undo(1);
    let mut inputs = [ids([1, ROWS]), spilled(&[7, 8])];
    assert!(spilling.shard.stage(Spilling::version(2), &[UpdateKind::ScatterAssign], &mut inputs).is_err());
    assert_eq!(spilling.undo(1), 1);
}

#[test]
fn a_rollback_past_any_slice_of_a_spilled_write_loads_the_shard() {
    for (rows, slices) in SPILLED_ROWS.into_iter().flat_map(|rows| (1..=2 * ROWS).map(move |n| (rows, n))) {
        let mut spilling = Spilling::new();
        let committed = Ticket(1 + u64::from(spilling.stage(rows, 1, slices).unwrap()));
        assert!(!spilling.shard.restore(Spilling::version(0), Spilling::version(9)));
        spilling.check();
        spilling.shard.fold(&Watermark { committed, pins: vec![Ticket(0)], ..Watermark::default() });
        assert!(!spilling.shard.restore(Spilling::version(0), Spilling::version(9)));
    }
}

/// An account that admits nothing above a size.
struct Tight(usize);

impl Account for Tight {
    fn admit(&self, bytes: usize) -> Result<()> {
        if bytes <= self.0 { Ok(()) } else { Err(TensorError::TooLarge(bytes)) }
    }

    fn charge(&self, _: usize) {}

    fn refund(&self, _: usize) {}
}

#[test]
fn a_write_has_room_for_the_versions_that_are_pinned_after_it_is_staged() {
    const LENGTH: usize = 1 << 14;
    const PINS: u64 = 16;
    let version = |ticket| Version { ticket: Ticket(ticket), ..Version::default() };
    let watermark = |pins| Watermark {
        committed: Ticket(PINS),
        pins: (0..pins).map(Ticket).collect(),
        ..Watermark::default()
    };
    for (later_pins, later_room) in [(PINS, usize::MAX), (2, 0), (0, 0)] {
        let mut shard = Shard::new(FIRST, vector(&vec![0; LENGTH]), Version::default());
        for ticket in 1..=PINS {
            let count = if ticket < PINS { 1 } else { LENGTH };
            shard.reserve_for_snapshots(version(ticket), || count).unwrap();
            let mut inputs = [ids(0..count), vector(&vec![1; count])];
            shard.stage(version(ticket), &[UpdateKind::ScatterAdd], &mut inputs).unwrap();
        }
        let room = 4 * shard.value().size();
        let fold = |shard: &mut Shard, pins, room| {
            let charging = charging(Arc::new(Tight(room)));
            assert!(shard.fold_within(&watermark(pins), &mut { usize::MAX }));
            drop(charging);
            for ticket in 0..pins {
                let expected = [&[ticket as i64][..], &[0; LENGTH - 1]].concat();
                assert_eq!(shard.read(version(ticket)), Some(vector(&expected)));
            }
        };
        fold(&mut shard, PINS, room);
        assert!(shard.past_bytes().0 < room);
        fold(&mut shard, later_pins, later_room);
        assert!(shard.writes.is_empty() && shard.snapshot_room.is_empty());
        assert_eq!(shard.snapshots.len() as u64, later_pins);
    }
}

proptest! {
    /// Each turn stages a write, and may pin it, commit, abort, or fold without room or with little time.
    #[test]
    fn versions_read_back_and_are_restored_while_folds_wait_for_room(
        turns in prop::collection::vec((slices(), any::<[bool; 4]>(), 0..8u8, 0..400usize), 1..40),
    ) {
        let version = |ticket: usize, epoch| Version { epoch: Epoch(epoch), ticket: Ticket(ticket as u64) };
        let mut versions = vec![(version(0, 1), vec![0i64; ROWS])];
        let mut shard = Shard::new(FIRST, vector(&versions[0].1), versions[0].0);
        let (mut epoch, mut mark) = (1, Watermark::default());
        for (updates, [pins, commits, has_room, has_time], other, budget) in turns {
            let (next, mut value) = (version(versions.len(), epoch), versions.last().unwrap().1.clone());
            let kinds = Vec::from_iter(updates.iter().map(|update| update.0));
            stage(&mut shard, &volume(), next, &kinds, &mut apply(&mut value, &updates)).unwrap();
            versions.push((next, value));
            mark.pins.extend(pins.then_some(mark.committed));
            mark.committed = if commits { next.ticket } else { mark.committed };
            if other == 0 {
                versions.truncate(mark.committed.index() + 1);
                prop_assert!(shard.rewind(versions.last().unwrap().0));
                epoch += 1;
            } else if other == 1 && !mark.pins.is_empty() {
                mark.pins.remove(budget % mark.pins.len());
            }
            let charging = (!has_room).then(|| charging(Arc::new(Tight(0))));
            let _ = shard.fold_within(&mark, &mut if has_time { usize::MAX } else { budget });
            drop(charging);
            shard.assert_invariants();
            let is_needed = |ticket| ticket >= mark.committed || mark.pins.contains(&ticket);
            for (version, value) in versions.iter().filter(|(version, _)| is_needed(version.ticket)) {
                prop_assert_eq!(shard.read(*version), Some(vector(value)));
                prop_assert_eq!(shard.read_rows(*version, &ids(0..ROWS)).map(Result::unwrap), Some(vector(value)));
            }
        }
        let ((old, value), new) = (&versions[mark.pins.last().unwrap_or(&mark.committed).index()], version(99, 99));
        prop_assert!(!shard.restore(*old, new) || shard.read(new) == Some(vector(value)));
    }
}

fn positions(piece: &RowBatch) -> Vec<i64> {
    let rows = piece.rows.values::<i64>();
    if piece.rows.shape().is_empty() { (rows[0]..).take(piece.values.rows()).collect() } else { rows.into() }
}

#[test]
fn a_restore_point_is_given_up_early_only_if_it_is_a_first_value_or_the_last_did_not_last() {
    const SHARD_ROWS: usize = 2 << 20;
    const STEP_ROWS: usize = 2 << 10;
    // How many steps of new rows, which take no time, a restore point at the newest version lasts for.
    let lasts = |shard: &mut Shard| {
        let first = shard.head();
        (1..).find(|&step: &usize| {
            let version = Version { ticket: Ticket(first.ticket.0 + step as u64), ..first };
            let mut inputs = [ids((step * STEP_ROWS..).take(STEP_ROWS)), vector(&[1; STEP_ROWS])];
            shard.stage(version, &[UpdateKind::ScatterAdd], &mut inputs).unwrap();
            let restore_point = Some(first.ticket);
            shard.fold(&Watermark { committed: version.ticket, restore_point, ..Watermark::default() });
            shard.watch_restore_points(|| Duration::ZERO);
            !shard.holds(first)
        })
    };
    let zeroes = || Tensor::zeros(DType::I64, &[SHARD_ROWS]).unwrap();
    let mut restored = Shard::new(0, zeroes(), Version::default());
    assert_eq!([lasts(&mut restored), lasts(&mut restored)], [Some(129), Some(17)]);
    let mut fresh = Shard::loaded(0, zeroes().into(), Version::default(), Bitmap::new(SHARD_ROWS, 8));
    assert_eq!(lasts(&mut fresh), Some(17));
}

#[test]
fn a_checkpoint_of_a_shard_that_was_never_written_outlasts_a_burst_of_steps() {
    const SHARD_ROWS: usize = 2 << 20;
    const STEP_ROWS: usize = 2 << 10;
    let (zeroes, first) = (Tensor::zeros(DType::I64, &[SHARD_ROWS]).unwrap(), Version::default());
    let mut shard = Shard::loaded(0, zeroes.into(), first, Bitmap::new(SHARD_ROWS, 8));
    // The first step wrote only other shards, and was saved.
    let restore_point = Some(Ticket(1));
    for step in 2..100 {
        let version = Version { ticket: Ticket(step as u64), ..first };
        let mut inputs = [ids((step * STEP_ROWS..).take(STEP_ROWS)), vector(&[1; STEP_ROWS])];
        shard.stage(version, &[UpdateKind::ScatterAdd], &mut inputs).unwrap();
        shard.fold(&Watermark { committed: version.ticket, restore_point, ..Watermark::default() });
        shard.watch_restore_points(|| Duration::ZERO);
    }
    assert!(shard.holds(first));
}
