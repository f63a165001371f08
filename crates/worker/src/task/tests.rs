//! A load that is interrupted, and reads that take turns.

use stepwise_protocol::control::{ChoreOutput, Recipe, Source};
use stepwise_protocol::{ChoreId, Rows, Ticket, Version};
use stepwise_tensor::{DType, Tensor};

use super::*;

const WORKSPACE: WorkspaceId = WorkspaceId(0);
const SHARD: ShardId = ShardId { variable: VariableId(0), index: 0 };
const VERSION: Version = Version { epoch: Epoch(1), ticket: Ticket(0) };
const ROWS: usize = 20;

/// Each row is a part, and holds its id plus the number of the save.
fn ask_to_load(task: &mut Task, save: u64) {
    let part = |row| Part { path: format!("{save}-{row}"), span: row..row + 1, bytes: 8, checksum: save };
    let (source, implicit, saved) = (
        Source { init: stepwise_graph::Initializer::Value(Tensor::scalar(0i64)), parts: Vec::new() },
        Vec::new(),
        (0..ROWS).map(part).collect(),
    );
    let chore =
        Chore::Load(Recipe { dtype: DType::I64, shape: vec![ROWS], rows: 0..ROWS, source, implicit, saved });
    let order = ChoreOrder {
        id: ChoreId(1),
        task: 0,
        workspace: WORKSPACE,
        shard: SHARD,
        version: VERSION,
        store: None,
        chore,
    };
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
fn it_reads_no_part_twice_unless_its_parts_are_others() {
    for (by_the_store, save, parts) in [(true, 0, 10), (false, 0, 10), (true, 7, 20), (false, 7, 20)] {
        let mut task = interrupted(by_the_store);
        ask_to_load(&mut task, save);
        assert_eq!(serve(&mut task, ROWS, 100), (parts, Some(Ok(ChoreOutput::Loaded))));
        let expected: Vec<_> = (save as i64..).take(ROWS).collect();
        assert_eq!(task.shards()[&(WORKSPACE, SHARD)].value().values::<i64>(), expected);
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
        let (workspace, shard, chore) = (WORKSPACE, SHARD, Chore::Read(Rows::Range(7..8)));
        let order = ChoreOrder { id, task: 0, workspace, shard, version: VERSION, store: None, chore };
        task.handle(ToTask::Chore(Box::new(order)));
    }
    for id in [1, 2].map(ChoreId) {
        assert!(task.outputs().is_empty() && task.has_slow_reads());
        task.answer_slow_read();
        let old = ChoreOutput::Rows(Tensor::zeros(DType::I64, &[1]).unwrap());
        assert_eq!(task.outputs(), [TaskOutput::Agent(FromTask::Chore(id, Ok(old)))]);
    }
    assert!(task.is_idle());
}
