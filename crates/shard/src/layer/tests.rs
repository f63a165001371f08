//! A shard on disk, or beside a reader, answers as one in memory does. A faulty disk never gives a wrong row.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use stepwise_graph::{Initializer, UpdateKind};
use stepwise_protocol::coverage::{Probe, take_hits};
use stepwise_protocol::step::Watermark;
use stepwise_protocol::{Ticket, VariableId, Version};
use stepwise_tensor::{DType, Tensor};

use crate::{Bitmap, DiskFault, FakeDisk, FirstRows, Origin, Shard, Value, Volume};

const FIRST: usize = 50;
const ROWS: usize = 300;
/// A segment holds four such rows.
const WIDTH: usize = 128;
const SHAPE: [usize; 2] = [FIRST + ROWS + 9, WIDTH];

fn init() -> Initializer {
    serde_json::from_str(r#"{"Uniform": {"low": -1, "high": 1, "seed": 3}}"#).unwrap()
}

fn version(ticket: u64) -> Version {
    Version { ticket: Ticket(ticket), ..Version::default() }
}

fn in_memory() -> Shard {
    Shard::new(FIRST, init().rows(DType::F32, &SHAPE, FIRST..FIRST + ROWS).unwrap(), version(0))
}

fn first() -> FirstRows {
    FirstRows { init: init(), shape: SHAPE.into(), start: FIRST }
}

fn loaded(value: stepwise_tensor::Result<Value>) -> Shard {
    Shard::loaded(FIRST, value.unwrap(), version(0), Bitmap::new(ROWS, 4 * WIDTH))
}

fn on(volume: &Volume, variable: u32) -> Shard {
    let origin = Origin { variable: VariableId(variable), first_row: FIRST, ..Origin::default() };
    loaded(Value::on_disk((volume, origin), DType::F32, &[ROWS, WIDTH], Some(first())))
}

fn on_disk(cached_rows: usize) -> (Shard, FakeDisk, Volume) {
    let disk = FakeDisk::default();
    let volume = Volume::new(Arc::new(disk.clone()));
    let shard = on(&volume, 0);
    volume.keep_within(allowance(cached_rows));
    (shard, disk, volume)
}

fn allowance(cached_rows: usize) -> usize {
    (16 << 10) + cached_rows * (4 * WIDTH + 12)
}

fn ids(rows: &[usize]) -> Tensor {
    Tensor::from_slice(&[rows.len()], &Vec::from_iter(rows.iter().map(|&row| (FIRST + row) as i64))).unwrap()
}

fn write(shard: &mut Shard, ticket: u64, kind: UpdateKind, rows: &[usize]) -> stepwise_tensor::Result<()> {
    let values = |count| Vec::from_iter((0..count * WIDTH).map(|at| (at as u64 * 31 + ticket) as f32 / 7.0));
    let tensor = |count| Tensor::from_slice(&[count, WIDTH], &values(count)).unwrap();
    let mut inputs = match kind {
        UpdateKind::Assign => vec![Tensor::scalar(ticket as f32)],
        UpdateKind::Add => vec![tensor(ROWS)],
        _ => vec![ids(rows), tensor(rows.len())],
    };
    if kind == UpdateKind::ScatterAssign && ticket.is_multiple_of(4) && shard.value().stays_layered() {
        let mut file = Tensor::spilled(DType::F32, inputs[1].shape())?;
        file.bytes_mut().copy_from_slice(inputs[1].bytes());
        inputs[1] = file;
    }
    crate::tests::stage(shard, &crate::tests::volume(), version(ticket), &[kind], &mut inputs)
}

fn commit(shard: &mut Shard, ticket: u64) {
    shard.fold(&Watermark { committed: Ticket(ticket), ..Watermark::default() });
}

/// The rows of a step, of which a few are far busier than the rest.
fn busy_rows(step: u64) -> Vec<usize> {
    Vec::from_iter((0..12).map(|at| {
        if at < 6 {
            at * 40
        } else {
            ((step as usize * 6 + at).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) % ROWS
        }
    }))
}

#[derive(Clone, Debug)]
enum Move {
    Write(UpdateKind, Vec<usize>),
    ReadAhead(Vec<usize>),
    Read(Vec<usize>),
    Commit,
    Abort,
    Pin,
    Restore,
    Allow(usize),
    Borrow,
    Lend,
    LetGo,
    Unpack(usize),
}

fn moves() -> impl Strategy<Value = Vec<Move>> {
    use UpdateKind::*;
    let kind =
        prop_oneof![1 => Just(Assign), 1 => Just(Add), 20 => Just(ScatterAssign), 20 => Just(ScatterAdd)];
    let rows = || prop_oneof![vec(prop_oneof![0..ROWS, 0..9usize], 0..70), vec(0..ROWS, 0..4)];
    let one = prop_oneof![
        12 => (kind, rows()).prop_map(|(kind, rows)| Move::Write(kind, rows)),
        6 => rows().prop_map(Move::ReadAhead),
        6 => rows().prop_map(Move::Read),
        6 => Just(Move::Commit),
        2 => (0..200usize).prop_map(Move::Allow),
        1 => (0..99usize).prop_map(Move::Unpack),
        6 => prop::sample::select(vec![Move::Abort, Move::Pin, Move::Restore, Move::Borrow, Move::Lend, Move::Lend, Move::LetGo]),
    ];
    vec(one, 1..120)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]

    #[test]
    fn every_form_of_shard_answers_alike(moves in moves(), cached_rows in 0..100usize, cut in 1..ROWS) {
        let (paged, _, volume) = on_disk(cached_rows);
        let packed = loaded(Value::packed(DType::F32, &[ROWS, WIDTH], first()));
        let elastic = loaded(Value::elastic(None, DType::F32, &[ROWS, WIDTH], first()));
        let mut shards = [in_memory(), in_memory(), packed, elastic, on(&volume, 1), paged];
        let (mut mark, mut ticket, mut reader) = (Watermark::default(), 0, None);
        let mut committed = version(0);
        for step in moves {
            ticket += 1;
            let head = shards[0].head();
            match &step {
                Move::Commit => (mark.committed, committed) = (head.ticket, head),
                Move::Pin => mark.pins = vec![committed.ticket],
                Move::Borrow => reader = shards[1].value().tensor().map(|it| (it.clone(), it.bytes().to_vec())),
                Move::Lend => {
                    drop(reader.take());
                    let old = mark.pins.first().map_or(committed, |pin| version(pin.0));
                    let expected = shards[0].read(old).unwrap().bytes().to_vec();
                    reader = shards[1].lend(old).map(|it| (it, expected));
                }
                Move::LetGo => reader = None,
                _ => {}
            }
            for shard in &mut shards {
                match &step {
                    Move::Write(kind, rows) => write(shard, ticket, *kind, rows)?,
                    Move::ReadAhead(rows) => shard.read_ahead(&ids(rows)),
                    Move::Abort => prop_assert!(shard.rewind(committed)),
                    Move::Allow(rows) => volume.keep_within(allowance(*rows)),
                    Move::Unpack(rows) => _ = shard.unpack(rows * 4 * WIDTH),
                    _ => {}
                }
                shard.fold(&mark);
                shard.assert_invariants();
            }
            shards[1].write_beside_readers(1);
            prop_assert!(reader.iter().all(|(tensor, bytes)| tensor.bytes() == bytes));
            for old in mark.pins.iter().map(|pin| version(pin.0)).chain([committed, shards[0].head()]) {
                let answers = shards.each_ref().map(|shard| match &step {
                    Move::Read(rows) => shard.read_rows(old, &ids(rows)).map(Result::unwrap),
                    _ => shard.read(old),
                });
                prop_assert!(answers[0].is_some() && answers.iter().all(|it| *it == answers[0]));
            }
            // One on disk is loaded again instead, if it has been written whole since.
            if let (Move::Restore, Some(pin)) = (&step, mark.pins.first())
                && shards[5].restore(version(pin.0), version(ticket))
            {
                prop_assert!(shards[..5].iter_mut().all(|it| it.restore(version(pin.0), version(ticket))));
                committed = version(ticket);
                mark = Watermark { committed: committed.ticket, ..Watermark::default() };
            }
        }
        let expected = shards[0].value().to_tensor()?;
        let all = shards.map(|it| it.into_value().into_portions(&[cut, ROWS - cut]).unwrap());
        prop_assert!(all.iter().all(|it| it[1].to_tensor() == Ok(expected.slice_rows(cut..ROWS))));
        let (mut firsts, mut seconds) = (Vec::new(), Vec::new());
        for mut portions in all {
            seconds.extend(portions.pop());
            firsts.extend(portions.pop());
        }
        seconds.rotate_left(cut % 6);
        for (first, second) in firsts.into_iter().zip(seconds) {
            let joined = Value::join(vec![first, second])?;
            joined.assert_invariants();
            prop_assert_eq!(&joined.to_tensor()?, &expected);
        }
    }

    #[test]
    fn a_faulty_disk_never_gives_a_wrong_row(
        fault in prop::sample::select(vec![DiskFault::Unreadable, DiskFault::FlipsBits, DiskFault::DropsWrites]),
        from in 1..300u64,
    ) {
        let (mut expected, (mut shard, disk, volume)) = (in_memory(), on_disk(20));
        for step in 1..1000 {
            disk.set_fault((from..from + 50).contains(&step).then_some(fault));
            let rows = busy_rows(step);
            match shard.read_rows(version(step - 1), &ids(&rows)).unwrap() {
                Ok(found) => prop_assert_eq!(Some(Ok(found)), expected.read_rows(version(step - 1), &ids(&rows))),
                Err(_) => break,
            }
            if write(&mut shard, step, UpdateKind::ScatterAdd, &rows).is_err() {
                break;
            }
            write(&mut expected, step, UpdateKind::ScatterAdd, &rows)?;
            commit(&mut shard, step);
        }
        prop_assert!(volume.loss().is_some());
    }
}

#[test]
fn a_full_disk_refuses_writes_and_loses_nothing() {
    let (mut expected, (mut shard, disk, volume)) = (in_memory(), on_disk(20));
    let mut refusals = 0;
    for step in 1..400 {
        disk.set_fault((100..200).contains(&step).then_some(DiskFault::Full));
        match write(&mut shard, step, UpdateKind::ScatterAdd, &busy_rows(step)) {
            Ok(()) => write(&mut expected, step, UpdateKind::ScatterAdd, &busy_rows(step)).unwrap(),
            Err(error) => refusals += usize::from(error.to_string().contains("--disk) cannot be written")),
        }
        commit(&mut shard, step);
        shard.read_rows(shard.head(), &ids(&busy_rows(step + 7))).unwrap().unwrap();
        assert!(shard.value().memory_bytes() < 2 * allowance(20));
    }
    assert!((90..=100).contains(&refusals) && volume.loss().is_none(), "{refusals}");
    assert_eq!(shard.read(version(399)).unwrap(), expected.read(version(399)).unwrap());
}

#[test]
fn memory_and_disk_stay_bounded_and_busy_rows_stay_in_memory() {
    let (mut shard, disk, _) = on_disk(60);
    for step in 1..3000 {
        shard.read_rows(version(step - 1), &ids(&busy_rows(step))).unwrap().unwrap();
        write(&mut shard, step, UpdateKind::ScatterAdd, &busy_rows(step)).unwrap();
        commit(&mut shard, step);
        assert!(shard.value().memory_bytes() <= allowance(60) && disk.bytes() <= 3 * ROWS * 4 * WIDTH);
    }
    assert!(take_hits().count(Probe::RowLogCleaned) > 0);
    // A scan, as of a save, displaces none.
    shard.read(version(2999)).unwrap();
    shard.read_rows(version(2999), &ids(&busy_rows(0)[..6])).unwrap().unwrap();
    assert_eq!(take_hits().count(Probe::RowsReadFromDisk), 0);
}

#[test]
fn rows_that_are_read_ahead_need_no_further_request() {
    let (mut shard, disk, volume) = on_disk(60);
    let all = Vec::from_iter(0..ROWS);
    write(&mut shard, 1, UpdateKind::ScatterAssign, &all).unwrap();
    volume.keep_within(0);
    volume.keep_within(allowance(60));
    let before = disk.requests();
    all[..24].chunks(6).for_each(|rows| shard.read_ahead(&ids(rows)));
    assert_eq!(disk.requests(), before + 4);
    shard.read_rows(version(1), &ids(&all[..24])).unwrap().unwrap();
    assert_eq!(disk.requests(), before + 4);
}

#[test]
fn a_table_and_its_state_come_from_the_disk_together() {
    let [together, apart] = [0, 1].map(|other| {
        let disk = FakeDisk::default();
        let volumes = [(); 2].map(|()| Volume::new(Arc::new(disk.clone())));
        let mut shards = [on(&volumes[0], 0), on(&volumes[other], 1)];
        volumes.iter().for_each(|it| it.keep_within(allowance(60) * (2 - other)));
        for step in 1..500 {
            for shard in &shards {
                shard.read_rows(version(step - 1), &ids(&busy_rows(step))).unwrap().unwrap();
            }
            for shard in &mut shards {
                write(shard, step, UpdateKind::ScatterAdd, &busy_rows(step)).unwrap();
                commit(shard, step);
            }
        }
        disk.transfers()
    });
    // Half would be best, but a segment here holds so few rows that many pairs are split between two.
    assert!(together < apart * 4 / 5, "{together} and {apart}");
}

#[test]
fn a_shard_on_disk_is_cut_and_joined_with_no_request_and_a_portion_that_goes_frees_its_rows() {
    let (mut shard, disk, _) = on_disk(20);
    write(&mut shard, 1, UpdateKind::ScatterAssign, &Vec::from_iter(0..ROWS)).unwrap();
    let (expected, before) = (shard.value().to_tensor().unwrap(), disk.requests());
    let mut portions = shard.into_value().into_portions(&[100, 100, 100]).unwrap();
    portions.pop();
    let joined = Value::join(portions).unwrap();
    assert_eq!((disk.requests(), joined.stored()), (before, 200));
    joined.assert_invariants();
    assert_eq!(joined.to_tensor().unwrap(), expected.slice_rows(0..200));
}

#[test]
fn an_elastic_shard_of_billions_of_rows_keeps_its_old_versions_and_marks_in_little_memory() {
    let (shape, rows) =
        ([1 << 31, WIDTH], |step: u64| Vec::from_iter((0..50).map(|at| (at + step as usize) % 70 * 30_001)));
    let first = FirstRows { init: init(), shape: shape.into(), start: 0 };
    let value = Value::elastic(None, DType::F32, &shape, first).unwrap();
    let mut shard = Shard::loaded(0, value, version(0), Bitmap::new(shape[0], 4 * WIDTH));
    let (mut pinned, all) = (None, ids(&Vec::from_iter((0..70).map(|at| at * 30_001))));
    for step in 1..40 {
        write(&mut shard, step, UpdateKind::ScatterAdd, &[rows(step), rows(step + 3)].concat()).unwrap();
        shard.fold(&Watermark { committed: Ticket(step), pins: vec![Ticket(3)], ..Watermark::default() });
        let old = shard.read_rows(version(3), &all);
        assert!(step < 3 || *pinned.get_or_insert(old.clone()) == old && old.is_some());
    }
    let (_, marks) = shard.marks().into_tensor(true).unwrap();
    assert!(shard.value().memory_bytes() + shard.past_bytes().0 + marks.bytes().len() < 200_000);

    shard.limit_growth(shard.value().memory_bytes() + 40 * 4 * WIDTH);
    let before = shard.read_rows(version(39), &ids(&Vec::from_iter(0..99)));
    let error = write(&mut shard, 40, UpdateKind::ScatterAdd, &Vec::from_iter(0..99)).unwrap_err();
    assert!(error.to_string().contains("--disk"), "{error}");
    assert_eq!(shard.read_rows(version(39), &ids(&Vec::from_iter(0..99))), before);
    assert_eq!(shard.value().stored(), 70);
    write(&mut shard, 40, UpdateKind::ScatterAdd, &rows(0)).unwrap();
    write(&mut shard, 41, UpdateKind::ScatterAdd, &[1, 0, 2, 1]).unwrap();
    assert!(shard.value().stored() == 72 && shard.rewind(version(40)) && shard.value().stored() == 70);
}

#[test]
fn rows_that_were_never_written_take_no_room() {
    let (disk, shape) = (FakeDisk::default(), [1 << 31, WIDTH]);
    let first = FirstRows { init: init(), shape: shape.into(), start: 0 };
    let mut value = Value::on_disk(
        (&Volume::new(Arc::new(disk.clone())), Origin::default()),
        DType::F32,
        &shape,
        Some(first),
    )
    .unwrap();
    value.put((0..1000).map(|at| (at * 2_000_003, &[1; 4 * WIDTH][..])));
    assert!(value.memory_bytes() + disk.bytes() < 2 << 20);
    let mut out = [0; 8 * WIDTH];
    value.gather(&[2_000_003, (1 << 31) - 1], &mut out).unwrap();
    let last = init().rows(DType::F32, &shape, (1 << 31) - 1..1 << 31).unwrap();
    assert_eq!(out.split_at(4 * WIDTH), (&[1; 4 * WIDTH][..], last.bytes()));
}

#[test]
fn a_write_beside_a_reader_goes_into_the_readers_tensor_afterwards() {
    let mut shard = in_memory();
    let reader = shard.read(version(0)).unwrap();
    let address = reader.bytes().as_ptr();
    shard.write_beside_readers(1);
    write(&mut shard, 1, UpdateKind::ScatterAdd, &[3]).unwrap();
    let written = shard.read(version(1));
    assert!(!shard.settle() && Some(reader) != written);
    assert!(shard.settle() && shard.read(version(1)) == written);
    assert_eq!(shard.value().tensor().unwrap().bytes().as_ptr(), address);
}

#[test]
fn a_reader_of_an_older_version_gets_the_shards_own_tensor() {
    let (mut shard, mut expected) = (in_memory(), in_memory());
    let address = shard.value().tensor().unwrap().bytes().as_ptr();
    for shard in [&mut shard, &mut expected] {
        (1..4)
            .for_each(|ticket| write(shard, ticket, UpdateKind::ScatterAdd, &[3, ticket as usize]).unwrap());
        shard.fold(&Watermark { committed: Ticket(2), pins: vec![Ticket(1)], ..Watermark::default() });
    }
    let lent = shard.lend(version(1)).unwrap();
    assert!(lent.bytes().as_ptr() == address && shard.lend(version(2)).is_none());
    assert!((1..4).map(version).all(|it| shard.read(it) == expected.read(it)));
    assert_eq!(Some(lent), expected.read(version(1)));
    assert!(shard.settle() && shard.value().tensor() == expected.value().tensor());
}

#[test]
fn a_scan_of_an_aged_log_reads_whole_segments() {
    const MANY: usize = 20_000;
    let disk = FakeDisk::default();
    let mut value =
        Value::on_disk((&Volume::new(Arc::new(disk.clone())), Origin::default()), DType::I64, &[MANY], None)
            .unwrap();
    let scattered = (0..5 * MANY).map(|at| (at.pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) % MANY);
    let rows = Vec::from_iter(
        scattered.chain((0..MANY).map(|at| at * 7919 % MANY)).map(|it| (it, it.to_le_bytes())),
    );
    value.put(rows.iter().map(|(row, bytes)| (*row, &bytes[..])));
    value.assert_invariants();
    let (before, mut out) = (disk.transfers(), vec![0; MANY / 8 * 8]);
    value.copy(&crate::wanted::Wanted::Range(0..MANY / 8), &mut out).unwrap();
    assert!(out.as_chunks().0.iter().map(|it| usize::from_le_bytes(*it)).eq(0..MANY / 8));
    assert!(disk.transfers() - before < MANY / 8 / 3, "{}", disk.transfers() - before);
}

/// Saves, reads and large updates of a shard on disk keep their old rows there too, and never more than they have changed.
#[test]
fn old_versions_of_a_shard_on_disk_go_to_that_disk() {
    const MANY: usize = 40_000;
    let (disk, row) = (FakeDisk::default(), |id: usize, ticket: u64| [id as i64, ticket as i64, 0, 0]);
    let volume = Volume::new(Arc::new(disk.clone()));
    let value = Value::on_disk((&volume, Origin::default()), DType::I64, &[1 << 24, 4], None).unwrap();
    let mut shard = Shard::loaded(0, value, version(0), Bitmap::new(1 << 24, 32));
    volume.keep_within(1 << 20);
    let all = Vec::from_iter((0..MANY as i64).map(|at| at * 401));
    let (ids, mut known) = (Tensor::from_slice(&[MANY], &all).unwrap(), vec![vec![[0; 4]; MANY]]);
    let mark = |committed| Watermark {
        committed: Ticket(committed),
        pins: vec![Ticket(1), Ticket(2)],
        ..Watermark::default()
    };
    for (ticket, stride) in (1..).zip([1, 3, 5, 2, 1, 7]) {
        let (some, mut next) = (Vec::from_iter((0..MANY).step_by(stride)), known.last().unwrap().clone());
        some.iter().for_each(|&at| next[at] = row(at, ticket));
        let allocate = if matches!(ticket, 3 | 6) { Tensor::spilled } else { Tensor::zeros };
        let mut x = allocate(DType::I64, &[some.len(), 4]).unwrap();
        x.values_mut().copy_from_slice(Vec::from_iter(some.iter().map(|&at| next[at])).as_flattened());
        let listed =
            Tensor::from_slice(&[some.len()], &Vec::from_iter(some.iter().map(|&at| all[at]))).unwrap();
        crate::tests::stage(
            &mut shard,
            &volume,
            version(ticket),
            &[UpdateKind::ScatterAssign],
            &mut [listed, x],
        )
        .unwrap();
        known.push(next);
        shard.fold(&mark(ticket.min(5)));
        while let Some(&rows) = shard.candidates().iter().find(|it| it.kind == crate::Old::PinnedRows) {
            shard.shelve(&volume, rows, 100_000).unwrap();
        }
        for old in [1, 2, ticket.min(5), ticket].into_iter().filter(|&it| it <= ticket) {
            let (expected, mut copied) =
                (known[old as usize].as_flattened(), Tensor::zeros(DType::I64, &[MANY, 4]).unwrap());
            assert!(shard.read_rows(version(old), &ids).unwrap().unwrap().values::<i64>() == expected);
            shard.copy_listed(version(old), &all, copied.bytes_mut()).unwrap();
            assert!(copied.values::<i64>() == expected);
        }
    }
    assert!(
        shard.pinned_row_bytes() < MANY * 32
            && (MANY * 32..3 * MANY * 32).contains(&shard.old_bytes().shelved)
    );
    while !shard.rewind_within(version(5), &mut 1000) {}
    assert!(shard.read_rows(version(5), &ids).unwrap().unwrap().values::<i64>() == known[5].as_flattened());

    let before = disk.bytes();
    disk.set_fault(Some(DiskFault::FlipsBits));
    let _ = shard.read_rows(version(1), &ids);
    assert!(volume.loss().is_some());
    shard.fold(&Watermark { committed: Ticket(5), ..Watermark::default() });
    assert!(disk.bytes() < before - MANY * 32);
}

#[test]
fn a_copy_that_was_expected_needs_no_more_reads_and_is_right_whatever_came_between() {
    for writes in [0, 1, 40] {
        let ((mut shard, disk, _), mut model) = (on_disk(20), in_memory());
        let mut both = |shard: &mut Shard, ticket, rows: &[usize]| {
            for it in [shard, &mut model] {
                write(it, ticket, UpdateKind::ScatterAssign, rows).unwrap();
                commit(it, ticket);
            }
        };
        both(&mut shard, 1, &Vec::from_iter(0..ROWS));
        shard.expect_copy(FIRST + 10..FIRST + 200);
        (2..2 + writes)
            .for_each(|at| both(&mut shard, at, &Vec::from_iter((at as usize % 3..ROWS).step_by(3))));
        let before = disk.requests();
        let [got, expected] = [&shard, &model].map(|it| {
            let mut out = vec![0; 190 * 4 * WIDTH];
            it.copy_range(version(1 + writes), FIRST + 10..FIRST + 200, &mut out).unwrap();
            out
        });
        assert!(got == expected && (disk.requests() == before) == (writes == 0), "{writes}");
    }
}

#[test]
fn rows_that_are_loaded_in_order_go_in_few_writes_and_outlast_a_full_disk() {
    let values = in_memory().value().to_tensor().unwrap();
    for fault in [None, Some(DiskFault::Full)] {
        let (shard, disk, _) = on_disk(100_000);
        let mut value = shard.into_value();
        disk.set_fault(fault);
        value.put_range(0, values.bytes());
        assert!(disk.requests() < ROWS / 4 / 8, "{}", disk.requests());
        assert_eq!(value.to_tensor().unwrap(), values);
        disk.set_fault(None);
        value.prepare_to_write().unwrap();
        value.assert_invariants();
        assert_eq!(value.to_tensor().unwrap(), values);
    }
}

#[test]
fn a_shard_that_has_just_been_loaded_onto_disk_keeps_its_restore_point() {
    let (rows, volume) = (1 << 16, Volume::new(Arc::new(FakeDisk::default())));
    let value = Value::on_disk((&volume, Origin::default()), DType::F32, &[rows, WIDTH], None).unwrap();
    let mut shard = Shard::loaded(FIRST, value, version(0), Bitmap::new(rows, 4 * WIDTH));
    volume.keep_within(rows * 4 * WIDTH / 2);
    // That is more than an eighth of what its cache has so far, and less than an eighth of what it may have.
    write(&mut shard, 1, UpdateKind::ScatterAssign, &Vec::from_iter(0..rows / 20)).unwrap();
    shard.fold(&Watermark { committed: Ticket(1), restore_point: Some(Ticket(0)), ..Watermark::default() });
    assert!(shard.restore(version(0), version(2)));
}
