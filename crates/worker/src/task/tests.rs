//! A load that is interrupted, and reads, saves and rewinds that take turns.

use stepwise_protocol::client::Priority;
use stepwise_protocol::control::{ChoreOutput, ImportFrom, ImportOrder, Recipe, SaveOrder, Source};
use stepwise_protocol::{ChoreId, Rows, Ticket, Version};
use stepwise_tensor::{DType, Tensor};

use super::*;

const WORKSPACE: WorkspaceId = WorkspaceId(0);
const SHARD: ShardId = ShardId { variable: VariableId(0), index: 0 };
const VERSION: Version = Version { epoch: Epoch(1), ticket: Ticket(0) };
const ROWS: usize = 20;

/// Each row is a part, and holds its id plus the number of the save.
fn ask_to_load(task: &mut Task, save: u64) {
    ask_for(task, Chore::Load, save);
}

fn ask_for(task: &mut Task, kind: fn(Recipe) -> Chore, save: u64) {
    let part = |row| Part { path: format!("{save}-{row}"), span: row..row + 1, bytes: 8, checksum: save };
    let (source, implicit, saved) = (
        Source { init: stepwise_graph::Initializer::Value(Tensor::scalar(0i64)), parts: Vec::new() },
        Vec::new(),
        (0..ROWS).map(part).collect(),
    );
    let chore = kind(Recipe {
        dtype: DType::I64,
        shape: vec![ROWS],
        rows: 0..ROWS,
        source,
        implicit,
        saved,
        is_sparse: false,
        is_elastic: false,
    });
    give(task, (WORKSPACE, 0, Priority::Normal), ChoreId(1), chore);
}

/// Gives a chore for a workspace, which has this owner and priority.
fn give(
    task: &mut Task,
    (workspace, tenant, priority): (WorkspaceId, u32, Priority),
    id: ChoreId,
    chore: Chore,
) {
    let (shard, version) = (SHARD, VERSION);
    let order = ChoreOrder { id, task: 0, workspace, tenant, priority, shard, version, store: None, chore };
    task.handle(ToTask::Chore(Box::new(order)));
}

fn enter(task: &mut Task, epoch: u64, version: Version) {
    task.handle(ToTask::Enter(
        WORKSPACE,
        Epoch(epoch),
        vec![ShardAssignment {
            shard: SHARD,
            rows: 0..ROWS,
            version,
            restored_from: None,
            saving: None,
            is_lagging: false,
        }],
    ));
}

/// Serves the parts of the rows before `end`, and fails the rest. Gives how many it served, and the chore's outcome.
fn serve(
    task: &mut Task,
    end: usize,
    most_slices: usize,
) -> (usize, Option<Result<ChoreOutput, ChoreError>>) {
    let (mut served, mut ended) = (0, None);
    for _ in 0..most_slices {
        task.advance_chores();
        for output in task.outputs() {
            match output {
                TaskOutput::ReadPart(id, part) if part.span.start < end => {
                    let values =
                        Tensor::from_slice(&[1], &[part.span.start as i64 + part.checksum as i64]).unwrap();
                    task.part_read(id, Ok(Piece { rows: Rows::Range(part.span), values }));
                    served += 1;
                }
                TaskOutput::ReadPart(id, _) => {
                    task.part_read(id, Err(ChoreError::Store("it is down".into())))
                }
                TaskOutput::Agent(FromTask::Chore(_, outcome)) => ended = Some(outcome),
                _ => {}
            }
        }
    }
    (served, ended)
}

/// A task that has read half its parts when the store fails, or a new leader comes.
fn interrupted(by_the_store: bool) -> Task {
    let mut task = Task::default();
    enter(&mut task, 1, VERSION);
    ask_to_load(&mut task, 0);
    if by_the_store {
        assert!(matches!(serve(&mut task, ROWS / 2, 100), (10, Some(Err(ChoreError::Store(_))))));
    } else {
        assert_eq!(serve(&mut task, ROWS, 6), (10, None));
        task.handle(ToTask::Reset);
    }
    enter(&mut task, 2, VERSION);
    assert_eq!(serve(&mut task, ROWS, 100), (0, None), "it goes on before it has its turn");
    task
}

#[test]
fn a_load_goes_on_from_a_preload_of_the_very_same_parts() {
    // How far the store lets the preload get, what happens then, the save that is loaded, and how many parts that has to read.
    let cases: [(_, fn(&mut Task), _, _); 6] = [
        (ROWS, |_| {}, 0, 0),
        (ROWS / 2, |_| {}, 0, ROWS / 2),
        (ROWS, |task| enter(task, 1, Version::default()), 0, 0),
        (ROWS, |_| {}, 7, ROWS),
        (ROWS, |task| task.handle(ToTask::Reset), 0, ROWS),
        (ROWS, |task| ask_for(task, |_| Chore::CancelPreload, 0), 0, ROWS),
    ];
    for (end, meanwhile, save, parts) in cases {
        let mut task = Task::default();
        ask_for(&mut task, Chore::Preload, 0);
        assert_eq!(serve(&mut task, end, 100).0, end);
        assert!(task.shards.is_empty() && !task.has_chores());
        meanwhile(&mut task);
        enter(&mut task, 2, VERSION);
        ask_to_load(&mut task, save);
        assert_eq!(serve(&mut task, ROWS, 100), (parts, Some(Ok(ChoreOutput::Loaded))));
        let rows = task.shards[&(WORKSPACE, SHARD)].read(VERSION).unwrap();
        assert_eq!(rows.values::<i64>(), Vec::from_iter((0..ROWS as i64).map(|row| row + save as i64)));
        assert!(task.chores.is_empty());
    }
}

#[test]
fn it_reads_no_part_twice_unless_its_parts_are_others() {
    for (by_the_store, save, parts) in [(true, 0, 10), (false, 0, 10), (true, 7, 20), (false, 7, 20)] {
        let mut task = interrupted(by_the_store);
        ask_to_load(&mut task, save);
        assert_eq!(serve(&mut task, ROWS, 100), (parts, Some(Ok(ChoreOutput::Loaded))));
        let expected: Vec<_> = (save as i64..).take(ROWS).collect();
        assert_eq!(task.shards()[&(WORKSPACE, SHARD)].value().to_tensor().unwrap().values::<i64>(), expected);
        assert!(task.is_idle());
    }
}

#[test]
fn it_is_let_go_once_another_version_is_wanted() {
    let mut task = interrupted(true);
    enter(&mut task, 3, Version { epoch: Epoch(3), ..VERSION });
    assert!(task.is_idle());
}

#[test]
fn reads_behind_a_large_write_take_a_turn_each() {
    let ids = Tensor::from_slice(&[20_000], &Vec::from_iter(0..20_000i64)).unwrap();
    let mut shard = stepwise_shard::Shard::new(0, Tensor::zeros(DType::I64, &[20_000]).unwrap(), VERSION);
    let (next, scatter) =
        (Version { ticket: Ticket(1), ..VERSION }, stepwise_graph::UpdateKind::ScatterAssign);
    shard.stage(next, &[scatter], &mut [ids.clone(), ids]).unwrap();
    let mut task = Task::default();
    task.shards.insert((WORKSPACE, SHARD), shard);
    for id in [1, 2].map(ChoreId) {
        give(&mut task, (WORKSPACE, 0, Priority::Normal), id, Chore::Read(Rows::Range(7..8)));
    }
    for id in [1, 2].map(ChoreId) {
        assert!(task.outputs().is_empty() && task.has_slow_reads());
        task.answer_slow_read();
        let old = vec![Tensor::zeros(DType::I64, &[1]).unwrap()];
        assert_eq!(task.outputs(), [TaskOutput::Agent(FromTask::Rows(id, old))]);
    }
    assert!(task.is_idle());
}

#[test]
fn reads_wait_while_earlier_answers_are_on_their_way() {
    let mut task = Task::default().isolating_users(64 << 20, Box::new(drop));
    let value = Tensor::zeros(DType::Bool, &[8, 1 << 20]).unwrap();
    task.shards.insert((WORKSPACE, SHARD), stepwise_shard::Shard::new(0, value, VERSION));
    for id in (0..6).map(ChoreId) {
        give(&mut task, (WORKSPACE, 0, Priority::Normal), id, Chore::Read(Rows::Range(0..8)));
    }
    for _ in 0..3 {
        while task.has_slow_reads() {
            task.answer_slow_read();
        }
        assert_eq!(task.outputs().len(), 2);
    }
    assert!(task.is_idle());
}

#[test]
fn only_so_many_reads_wait_on_a_task_and_another_user_is_not_crowded_out() {
    let many_ids = Rows::Listed(Tensor::zeros(DType::I64, &[1 << 20]).unwrap());
    let cases = [([8, 1], many_ids, 2), ([8, 1 << 20], Rows::Range(0..8), 2 + 64)];
    for (shape, rows, most_taken) in cases {
        let mut task = Task::default().isolating_users(64 << 20, Box::new(drop));
        let value = Tensor::zeros(DType::Bool, &shape).unwrap();
        task.shards.insert((WORKSPACE, SHARD), stepwise_shard::Shard::new(0, value, VERSION));
        for id in (0..100).map(ChoreId) {
            give(&mut task, (WORKSPACE, 0, Priority::Normal), id, Chore::Read(rows.clone()));
        }
        give(&mut task, (WORKSPACE, 1, Priority::Normal), ChoreId(100), Chore::Read(rows));
        let given_back = task.outputs().into_iter().filter_map(|output| match output {
            TaskOutput::Agent(FromTask::Chore(id, Err(ChoreError::Crowded))) => Some(id.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(given_back), Vec::from_iter(most_taken..100));
    }
}

#[test]
fn a_read_of_very_many_rows_goes_in_slices() {
    let ids = Tensor::from_slice(&[600_000], &Vec::from_iter((0..600_000).map(|id: i64| id % 7))).unwrap();
    let value = Tensor::from_slice(&[7], &Vec::from_iter(0..7i64)).unwrap();
    let mut task = Task::default().isolating_users(64 << 20, Box::new(drop));
    task.shards.insert((WORKSPACE, SHARD), stepwise_shard::Shard::new(0, value, VERSION));
    give(&mut task, (WORKSPACE, 0, Priority::Normal), ChoreId(1), Chore::Read(Rows::Listed(ids.clone())));
    for _ in 0..3 {
        assert!(task.outputs().is_empty());
        task.answer_slow_read();
    }
    assert!(task.outputs() == [TaskOutput::Agent(FromTask::Rows(ChoreId(1), vec![ids]))]);
}

/// Begins to save 16 MiB in a new workspace, and gives the folders that pieces are then written to. The store never answers.
fn begin_save(task: &mut Task, tenant: u32, priority: Priority) -> BTreeSet<String> {
    let (workspace, rows) = (WorkspaceId(task.shards.len() as _), 16 << 10);
    let shard = stepwise_shard::Shard::new(0, Tensor::zeros(DType::F32, &[rows, 256]).unwrap(), VERSION);
    task.shards.insert((workspace, SHARD), shard);
    let required = vec![stepwise_protocol::Rewrite { rows: 0..rows, is_dense: true }];
    let order = SaveOrder { folder: format!("{}/", workspace.0), required, ..SaveOrder::default() };
    give(task, (workspace, tenant, priority), ChoreId(workspace.0 as _), Chore::Save(order));
    while task.has_chores() {
        task.advance_chores();
    }
    let folder = |output| match output {
        TaskOutput::WritePart(_, name, _) => Some(name.split_once('/')?.0.into()),
        _ => None,
    };
    task.outputs().into_iter().filter_map(folder).collect()
}

#[test]
fn saves_hold_bounded_buffers_and_none_waits_for_a_lower_priority() {
    let mut task = Task::default().isolating_users(64 << 20, Box::new(drop));
    let mut begins = |tenant, priority| !begin_save(&mut task, tenant, priority).is_empty();
    assert!(begins(1, Priority::Normal));
    assert!(!begins(1, Priority::Normal), "a user's large saves go one at a time");
    assert!((2..=4).all(|tenant| begins(tenant, Priority::Normal)), "but no other user waits for them");
    assert!(!begins(5, Priority::Normal), "the buffers have reached 32 MiB");
    assert!(begins(6, Priority::High));
    let buffers = task.chores.take_changed_buffers().unwrap();
    assert_eq!(Vec::from_iter(buffers), [1, 2, 3, 4, 6].map(|tenant| (tenant, 8 << 20)));
}

/// Its shard has staged the writes of tickets 1 to 3, each of which takes a turn to undo.
fn with_large_writes() -> Task {
    let (mut task, row) = (Task::default(), [1, Thresholds::default().old_rows_budget / 8]);
    enter(&mut task, 1, VERSION);
    let mut shard =
        stepwise_shard::Shard::new(0, Tensor::zeros(DType::I64, &[ROWS, row[1]]).unwrap(), VERSION);
    for ticket in 1..=3 {
        let mut inputs =
            [Tensor::from_slice(&[1], &[0i64]).unwrap(), Tensor::zeros(DType::I64, &row).unwrap()];
        let version = Version { ticket: Ticket(ticket), ..VERSION };
        shard.stage(version, &[stepwise_graph::UpdateKind::ScatterAssign], &mut inputs).unwrap();
    }
    task.shards.insert((WORKSPACE, SHARD), shard);
    task
}

#[test]
fn aborted_writes_are_undone_in_slices_before_a_watermark_passes_them() {
    let mut task = with_large_writes();
    let last = stepwise_protocol::StepKey { workspace: WORKSPACE, epoch: Epoch(1), ticket: Ticket(3) };
    let abort = Abort { last, undone: vec![Ticket(2), Ticket(3)], spared: vec![Ticket(1)] };
    task.handle(ToTask::Abort(Box::new(abort)));
    task.handle(ToTask::Advance(
        WORKSPACE,
        Epoch(1),
        Watermark { committed: Ticket(4), ..Watermark::default() },
    ));
    assert_eq!(task.shards[&(WORKSPACE, SHARD)].head().ticket, Ticket(2));
    (0..3).for_each(|_| task.advance_chores());
    let shard = &task.shards[&(WORKSPACE, SHARD)];
    assert!(shard.head().ticket == Ticket(1) && !shard.has_past() && task.is_idle());
}

#[test]
fn a_copy_that_begins_to_lag_is_rewound_in_slices() {
    let mut task = with_large_writes();
    let lagging = ShardAssignment {
        shard: SHARD,
        rows: 0..ROWS,
        version: VERSION,
        restored_from: None,
        saving: None,
        is_lagging: true,
    };
    task.handle(ToTask::Enter(WORKSPACE, Epoch(1), vec![lagging]));
    assert_eq!(task.shards[&(WORKSPACE, SHARD)].head().ticket, Ticket(2));
    (0..3).for_each(|_| task.advance_chores());
    assert_eq!(task.lagging.take((WORKSPACE, SHARD)).unwrap().head(), VERSION);
}

/// Asks for a range of a file. Two of them do not fit in a small task's buffers together.
fn ask_to_import(task: &mut Task, id: u64, path: &str) {
    ask_to_import_as(task, (0, Priority::Normal), id, (path, 1 << 22));
}

fn ask_to_import_as(
    task: &mut Task,
    (tenant, priority): (u32, Priority),
    id: u64,
    (path, rows): (&str, usize),
) {
    let order = ImportOrder {
        prefix: format!("{id}/"),
        dtype: DType::I64,
        shape: vec![rows],
        rows: 0..rows,
        first_source_row: 0,
        fit: stepwise_graph::Fit::Corner,
        is_optional: false,
        init: stepwise_graph::Initializer::Value(Tensor::scalar(0i64)),
        from: ImportFrom::File { path: path.into(), tensor: "t".into() },
    };
    give(task, (WORKSPACE, tenant, priority), ChoreId(id), Chore::Import(Box::new(order)));
}

fn no_rows() -> Result<TensorRows, ChoreError> {
    Ok(TensorRows { values: Tensor::zeros(DType::I64, &[0]).unwrap(), stamp: 0 })
}

/// Fails each read of rows of the file "bad", and answers no other. Gives the files that were read, and the chores that ended.
fn fail_bad_file(task: &mut Task) -> (Vec<String>, Vec<u64>) {
    let (mut read, mut ended) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        task.advance_chores();
        for output in task.outputs() {
            match output {
                TaskOutput::ReadFile(job, read, _) if read.rows.is_empty() => task.file_read(job, no_rows()),
                TaskOutput::ReadFile(job, TensorRead { path, .. }, _) => {
                    if path == "bad" {
                        task.file_read(job, Err(ChoreError::Store("it does not answer".into())));
                    }
                    read.push(path);
                }
                TaskOutput::Agent(FromTask::Chore(id, _)) => ended.push(id.0),
                _ => {}
            }
        }
    }
    (read, ended)
}

#[test]
fn a_file_that_fails_neither_fails_nor_holds_up_the_copies_of_other_files() {
    let mut task = Task::default();
    task.chores.limit_memory(128 << 20);
    [(1, "bad"), (2, "bad"), (3, "good")]
        .into_iter()
        .for_each(|(id, path)| ask_to_import(&mut task, id, path));
    assert_eq!(fail_bad_file(&mut task), (vec!["bad".into(), "good".into()], vec![1, 2]));
    ask_to_import(&mut task, 1, "bad");
    assert_eq!(fail_bad_file(&mut task), (vec![], vec![]), "it must wait for a turn again");
}

#[test]
fn a_copy_that_finds_no_room_for_its_header_gives_up_its_turn_and_fails_no_other() {
    let mut task = Task::default();
    task.chores.limit_memory(128 << 20);
    (1..=2).for_each(|id| ask_to_import(&mut task, id, "file"));
    assert_eq!(fail_bad_file(&mut task), (vec!["file".into()], vec![]));
    task.file_read(1, Err(ChoreError::Crowded));
    assert_eq!(fail_bad_file(&mut task), (vec!["file".into()], vec![1]));
    ask_to_import(&mut task, 1, "file");
    task.file_read(2, Err(ChoreError::Crowded));
    assert_eq!(fail_bad_file(&mut task), (vec!["file".into()], vec![2]));
    assert_eq!([1, 2, 3].map(|job| task.tenant_of_job(job).is_some()), [true, true, false], "both are kept");
}

#[test]
fn a_copy_that_holds_a_draft_keeps_its_turn_while_it_waits_for_room_for_its_header() {
    let mut task = Task::default();
    task.chores.limit_memory(128 << 20);
    (1..=2).for_each(|id| ask_to_import(&mut task, id, "file"));
    fail_bad_file(&mut task);
    let sparse = Vec::from_iter((0..1 << 21).map(|row| i64::from(row % 100 == 0)));
    task.file_read(1, Ok(TensorRows { values: Tensor::from_slice(&[1 << 21], &sparse).unwrap(), stamp: 0 }));
    while task.has_chores() {
        fail_bad_file(&mut task);
    }
    task.file_read(1, Err(ChoreError::Crowded));
    assert_eq!(fail_bad_file(&mut task), (vec![], vec![1]));
    ask_to_import(&mut task, 1, "file");
    task.advance_chores();
    assert!(task.outputs().contains(&TaskOutput::Agent(FromTask::Loading(ChoreId(2), 0))));
}

#[test]
fn a_copy_whose_part_is_being_written_keeps_its_turn_while_it_waits_for_room_for_its_header() {
    let mut task = Task::default();
    task.chores.limit_memory(128 << 20);
    (1..=2).for_each(|id| ask_to_import(&mut task, id, "file"));
    fail_bad_file(&mut task);
    let values = Tensor::from_slice(&[1 << 21], &vec![1i64; 1 << 21]).unwrap();
    task.file_read(1, Ok(TensorRows { values, stamp: 0 }));
    while task.has_chores() {
        fail_bad_file(&mut task);
    }
    task.file_read(1, Err(ChoreError::Crowded));
    assert_eq!(fail_bad_file(&mut task), (vec![], vec![1]));
    give(&mut task, (WORKSPACE, 0, Priority::Normal), ChoreId(0), Chore::CancelImport("1/".into()));
    assert_eq!(
        fail_bad_file(&mut task).0,
        ["file"],
        "with no read under way, a cancel frees its turn at once"
    );
}

#[test]
fn the_silence_that_a_cancelled_copy_meets_has_those_behind_it_check_their_files_together() {
    let mut task = Task::default();
    task.chores.limit_memory(128 << 20);
    (1..=3).for_each(|id| ask_to_import(&mut task, id, &id.to_string()));
    assert_eq!(fail_bad_file(&mut task), (vec!["1".into()], vec![]));
    give(&mut task, (WORKSPACE, 0, Priority::Normal), ChoreId(0), Chore::CancelImport("1/".into()));
    task.file_read(1, Err(ChoreError::Store("it does not answer".into())));
    let mut reads = Vec::new();
    outlast_a_silence(&mut task, &mut reads);
    assert_eq!(outlast_a_silence(&mut task, &mut reads).0, [2, 3]);
}

/// Lets one silence pass, after which each read of a file other than "good" fails. Gives the chores that have failed by then, and
/// whether the rows of "good" were asked for.
fn outlast_a_silence(task: &mut Task, reads: &mut Vec<(u64, TensorRead)>) -> (Vec<u64>, bool) {
    for (job, _) in reads.drain(..) {
        task.file_read(job, Err(ChoreError::Store("it does not answer".into())));
    }
    let (mut failed, mut is_good_read) = (Vec::new(), false);
    while task.has_chores() {
        task.advance_chores();
        for output in task.outputs() {
            match output {
                TaskOutput::ReadFile(job, read, _) if read.path != "good" => reads.push((job, read)),
                TaskOutput::ReadFile(job, read, _) if read.rows.is_empty() => task.file_read(job, no_rows()),
                TaskOutput::ReadFile(..) => is_good_read = true,
                TaskOutput::Agent(FromTask::Chore(id, Err(_))) => failed.push(id.0),
                _ => {}
            }
        }
    }
    (failed, is_good_read)
}

#[test]
fn the_silences_of_files_that_wait_for_turns_are_found_together() {
    for (users, do_they_answer_at_first) in [(1, false), (3, false), (12, false), (1, true), (3, true)] {
        let (mut task, mut reads) = (Task::default(), Vec::new());
        task.chores.limit_memory(128 << 20);
        for id in 0..12 {
            ask_to_import_as(
                &mut task,
                (id as u32 % users, Priority::Normal),
                id,
                (&id.to_string(), 1 << 22),
            );
        }
        outlast_a_silence(&mut task, &mut reads);
        let mut failed = Vec::new();
        if do_they_answer_at_first {
            let checks = reads.extract_if(.., |(_, read)| read.rows.is_empty());
            checks.for_each(|(job, _)| task.file_read(job, no_rows()));
            outlast_a_silence(&mut task, &mut reads);
            failed = outlast_a_silence(&mut task, &mut reads).0;
            assert_eq!(failed.len(), users.min(2) as usize);
        }
        ask_to_import_as(&mut task, (0, Priority::Normal), 12, ("good", 1 << 22));
        assert_eq!(outlast_a_silence(&mut task, &mut Vec::new()), (vec![], true), "it is not held up");
        failed.extend(outlast_a_silence(&mut task, &mut reads).0);
        failed.sort();
        assert_eq!(failed, Vec::from_iter(0..12));
    }
}

#[test]
fn a_copy_whose_file_is_silent_does_not_share_the_progress_of_the_one_that_it_waits_for() {
    let (mut task, mut progressing) = (Task::default(), std::collections::BTreeSet::new());
    task.chores.limit_memory(128 << 20);
    (1..).zip(["good", "good", "silent"]).for_each(|(id, path)| ask_to_import(&mut task, id, path));
    while task.has_chores() {
        (0..3).for_each(|_| task.advance_chores());
        for output in task.outputs() {
            match output {
                TaskOutput::ReadFile(job, TensorRead { path, rows, .. }, _) if path == "good" => {
                    let values = Tensor::from_slice(&[rows.len()], &vec![1i64; rows.len()]).unwrap();
                    task.file_read(job, Ok(TensorRows { values, stamp: 0 }));
                }
                TaskOutput::Agent(FromTask::Loading(id, _)) => _ = progressing.insert(id.0),
                _ => {}
            }
        }
    }
    assert_eq!(progressing, [1, 2].into());
}

#[test]
fn only_two_users_copy_large_first_values_at_once_on_a_small_task() {
    let mut task = Task::default();
    task.chores.limit_memory(128 << 20);
    let mut begins = |tenant: u32, priority, rows| {
        ask_to_import_as(&mut task, (tenant, priority), tenant.into(), ("silent", rows));
        !fail_bad_file(&mut task).0.is_empty()
    };
    assert!((20..=25).all(|tenant| begins(tenant, Priority::Normal, 1)));
    assert!((1..=2).all(|tenant| begins(tenant, Priority::Normal, 1 << 22)), "one does not hold up another");
    assert!(!(3..=9).any(|tenant| begins(tenant, Priority::Normal, 1 << 22)));
    assert!(begins(10, Priority::Normal, 1000) && begins(11, Priority::High, 1 << 22));
    let is_awaited = |task: &Task| task.awaits_part(PartId::Job { job: 7, position: 0 });
    assert!(is_awaited(&task));
    for tenant in [1, 10, 11] {
        let cancel = Chore::CancelImport(format!("{tenant}/"));
        give(&mut task, (WORKSPACE, tenant, Priority::Normal), ChoreId(0), cancel);
    }
    assert_eq!(fail_bad_file(&mut task), (vec![], vec![]), "their reads still take memory");
    // Jobs are numbered in the order in which they came.
    [7, 16, 17].into_iter().for_each(|job| task.file_read(job, no_rows()));
    assert_eq!(fail_bad_file(&mut task), (vec!["silent".into()], vec![]), "the next has its turn");
    assert!(!is_awaited(&task), "its pieces need no writing");
}

#[test]
fn a_first_value_that_is_copied_beyond_the_allowance_writes_fewer_parts_at_once() {
    let mut task = Task::default();
    task.chores.limit_memory(128 << 20);
    let writes = [0, 1].map(|tenant| {
        ask_to_import_as(&mut task, (tenant, Priority::Normal), tenant.into(), ("file", 1 << 24));
        let mut writes = 0;
        while task.has_chores() {
            task.advance_chores();
            for output in task.outputs() {
                writes += usize::from(matches!(output, TaskOutput::WritePart(..)));
                if let TaskOutput::ReadFile(job, TensorRead { rows, .. }, _) = output {
                    let values = Tensor::from_slice(&[rows.len()], &vec![1i64; rows.len()]).unwrap();
                    task.file_read(job, Ok(TensorRows { values, stamp: 0 }));
                }
            }
        }
        writes
    });
    assert_eq!(writes, [4, 1]);
}

#[test]
fn saves_whose_writes_are_silent_neither_fail_another_workspaces_nor_hold_it_up_for_long() {
    for (tenants, fails) in
        [&[1, 1][..], &[1, 2, 3, 4, 5]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let task = Task::default().with_clock(|| SECONDS.get() * 1_000_000_000);
        let mut task = task.isolating_users(64 << 20, Box::new(drop));
        SECONDS.set(0);
        for (count, &tenant) in (1..).zip(tenants) {
            assert_eq!(begin_save(&mut task, tenant, Priority::Normal).is_empty(), count == tenants.len());
        }
        let failure = fails.then(|| ChoreError::Store("workspaces/w/parts/1-77/0-123456 is locked".into()));
        failure.iter().for_each(|it| task.part_written(PartId::Job { job: 1, position: 0 }, Err(it.clone())));
        assert_eq!(task.late_write_delay(), Some(Duration::from_secs(4)));
        let (mut errors, mut are_spilled) = (Vec::new(), Vec::new());
        for output in [1, 4].into_iter().flat_map(|second| work_at(&mut task, second)) {
            match output {
                TaskOutput::Agent(FromTask::Chore(_, Err(error))) => errors.push(error),
                TaskOutput::WritePart(_, _, piece) => are_spilled.push(piece.values.is_spilled()),
                _ => {}
            }
        }
        assert_eq!((errors, are_spilled), (Vec::from_iter(failure), vec![!fails; 2]));
    }
}

#[test]
fn a_shard_that_lacks_a_committed_step_is_missing_even_within_its_epoch() {
    let at = |ticket| Version { ticket: Ticket(ticket), ..VERSION };
    // A launch may have overtaken the message, so a shard that is ahead is held.
    for (head, is_held) in [(4, false), (5, true), (6, true)] {
        let mut task = Task::default();
        enter(&mut task, 1, VERSION);
        let value = Tensor::zeros(DType::I64, &[ROWS]).unwrap();
        task.shards.insert((WORKSPACE, SHARD), stepwise_shard::Shard::new(0, value, at(head)));
        task.handle(ToTask::Reset);
        task.outputs();
        enter(&mut task, 1, at(5));
        let missing = Vec::from_iter((!is_held).then_some(SHARD));
        assert_eq!(task.outputs(), [TaskOutput::Agent(FromTask::Holding(WORKSPACE, Epoch(1), missing))]);
    }
}

thread_local! {
    static SECONDS: std::cell::Cell<i64> = const { std::cell::Cell::new(0) };
}

/// Works until it must wait, at this second. Gives what it then wants done.
fn work_at(task: &mut Task, second: i64) -> Vec<TaskOutput> {
    SECONDS.set(second);
    task.pass_late_writes();
    while task.has_chores() {
        task.advance_chores();
    }
    task.outputs()
}

/// Begins to save so many rows of 8 bytes at second 0.
fn saving(rows: usize) -> Task {
    let mut task = Task::default().with_clock(|| SECONDS.get() * 1_000_000_000);
    let shard = stepwise_shard::Shard::new(0, Tensor::zeros(DType::I64, &[rows]).unwrap(), VERSION);
    task.shards.insert((WORKSPACE, SHARD), shard);
    let required = vec![stepwise_protocol::Rewrite { rows: 0..rows, is_dense: true }];
    give(
        &mut task,
        (WORKSPACE, 0, Priority::Normal),
        ChoreId(1),
        Chore::Save(SaveOrder { required, ..SaveOrder::default() }),
    );
    task
}

fn only_write(outputs: Vec<TaskOutput>) -> (PartId, String, Piece) {
    let Ok([TaskOutput::WritePart(id, name, piece)]) = <[_; 1]>::try_from(outputs) else {
        panic!("no write")
    };
    (id, name, piece)
}

#[test]
fn a_small_save_does_not_wait_for_a_part_that_straggles() {
    let mut task = saving(ROWS);
    let (first, name, piece) = only_write(work_at(&mut task, 0));
    assert_eq!((work_at(&mut task, 1), task.late_write_delay()), (Vec::new(), Some(Duration::from_secs(1))));
    let [second, third] = [2, 4].map(|second| only_write(work_at(&mut task, second)));
    assert_eq!((&third.1, &third.2), (&name, &piece));
    task.part_written(second.0, Err(ChoreError::Store("only the first try's failure counts".into())));
    let part = Part { path: name, span: 0..ROWS, bytes: 1, checksum: 1 };
    task.part_written(third.0, Ok(part.clone()));
    let outputs = work_at(&mut task, 5);
    assert!(
        matches!(&outputs[..], [TaskOutput::Agent(FromTask::Chore(_, Ok(ChoreOutput::Saved { parts, .. })))] if *parts == [part.clone()]),
        "{outputs:?}"
    );
    task.part_written(first, Ok(part));
    assert_eq!((work_at(&mut task, 60), task.late_write_delay()), (Vec::new(), None));
}

#[test]
fn neither_a_large_part_nor_one_of_a_cancelled_save_is_written_again() {
    for (rows, is_cancelled) in [(1 << 16, false), (ROWS, true)] {
        let mut task = saving(rows);
        only_write(work_at(&mut task, 0));
        if is_cancelled {
            give(&mut task, (WORKSPACE, 0, Priority::Normal), ChoreId(2), Chore::CancelSave);
        }
        assert_eq!((work_at(&mut task, 10), task.late_write_delay()), (Vec::new(), None));
    }
}

/// The recipe of a shard whose rows are each a part with this prefix.
fn forked(prefix: &str) -> Recipe {
    let part =
        |row| Part { path: format!("{prefix}{row}.safetensors"), span: row..row + 1, bytes: 8, checksum: 5 };
    let init = stepwise_graph::Initializer::Value(Tensor::scalar(1i64));
    let source = Source { init, parts: (1..ROWS).map(part).collect() };
    let implicit = Vec::from_iter(Some(0..ROWS));
    Recipe {
        dtype: DType::I64,
        shape: vec![ROWS],
        rows: 0..ROWS,
        source,
        implicit,
        saved: Vec::new(),
        is_sparse: false,
        is_elastic: false,
    }
}

/// Serves reads and links, the latest first, until a chore ends. Gives how many parts were read, and its output.
fn serve_fork(task: &mut Task, meanwhile: impl Fn(&mut Task, usize)) -> (usize, ChoreOutput) {
    let (mut reads, mut asked) = (0, Vec::new());
    loop {
        asked.extend(work_at(task, 0));
        match asked.pop().expect("it is stuck") {
            TaskOutput::ReadPart(id, Part { span, .. }) => {
                let values = Tensor::from_slice(&[1], &[10 * span.start as i64]).unwrap();
                task.part_read(id, Ok(Piece { rows: Rows::Range(span), values }));
                reads += 1;
                meanwhile(task, reads);
            }
            TaskOutput::LinkPart(id, path, part) => task.part_written(id, Ok(Part { path, ..part })),
            TaskOutput::Agent(FromTask::Chore(ChoreId(1), outcome)) => return (reads, outcome.unwrap()),
            _ => {}
        }
    }
}

/// Links a fork's parts and then loads its shard, on a task of which three quarters are so many bytes. Gives how many parts the load read.
fn reads_after_a_fork(room: usize, meanwhile: impl Fn(&mut Task, usize)) -> usize {
    let memory_bytes = room + room / 3;
    let mut task = Task { memory_bytes: Some(memory_bytes), ..Task::default() };
    let Recipe { dtype, shape, rows, source: Source { init, parts }, .. } = forked("source/");
    let (prefix, fit, from) = ("fork/".into(), stepwise_graph::Fit::Exact, ImportFrom::Parts(parts));
    let order = ImportOrder {
        prefix,
        dtype,
        shape,
        rows,
        first_source_row: 0,
        fit,
        is_optional: false,
        init: init.clone(),
        from,
    };
    give(&mut task, (WORKSPACE, 0, Priority::Normal), ChoreId(1), Chore::Import(Box::new(order)));
    let (reads, ChoreOutput::Imported { parts, .. }) = serve_fork(&mut task, meanwhile) else { panic!() };
    assert_eq!(reads, ROWS - 1, "every part is checked");
    let recipe = Recipe { source: Source { init, parts }, ..forked("") };
    give(&mut task, (WORKSPACE, 0, Priority::Normal), ChoreId(1), Chore::Load(recipe));
    let (reads, _) = serve_fork(&mut task, |_, _| {});
    let expected = Vec::from_iter((0..ROWS as i64).map(|row| (10 * row).max(1)));
    assert_eq!(task.shards[&(WORKSPACE, SHARD)].value().to_tensor().unwrap().values::<i64>(), expected);
    assert_eq!(task.chores.preloaded_bytes(), 0);
    reads
}

#[test]
fn a_fork_reads_its_parts_once_if_the_task_has_room() {
    assert_eq!([8 * ROWS, 8 * ROWS - 1].map(|bytes| reads_after_a_fork(bytes, |_, _| {})), [0, ROWS - 1]);
}

#[test]
fn a_preload_gives_its_room_to_another_shard_at_any_time() {
    for (moment, (bytes, reads)) in
        (1..ROWS).flat_map(|at| [(at, (16 * ROWS, 0)), (at, (16 * ROWS - 1, ROWS - 1))])
    {
        let load_another = |task: &mut Task, reads| {
            let mut recipe = forked("");
            recipe.source.parts.clear();
            if reads == moment {
                give(task, (WorkspaceId(1), 1, Priority::Normal), ChoreId(2), Chore::Load(recipe));
            }
        };
        assert_eq!(reads_after_a_fork(bytes, load_another), reads, "{moment}");
    }
}
