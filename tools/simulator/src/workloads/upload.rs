//! Sends values to the store as `session.write` and large first values do, and starts variables from checkpoints.
//!
//! Pieces go by way of the leader, since simulated agents have no port for them.

use std::rc::Rc;

use stepwise_graph::serial::Interpreter;
use stepwise_graph::{Graph, Import, ImportSource, Initializer, Op, Step, UpdateKind, Variable};
use stepwise_protocol::client::{CompiledId, Error, Reply};
use stepwise_protocol::upload::UploadId;
use stepwise_protocol::{Part, Piece, Rows, StepNumber};
use stepwise_tensor::Tensor;

use super::{Caller, Workload};
use crate::history::{Ask, Declaring};
use crate::programs::{ASSIGNED, SCRATCH, Work, copy_name, source_of, vector};

/// Its workspace must have been made [with writes](crate::programs::Workspace::with_writes).
pub const WRITE: Workload = Workload { name: "write", start: |caller| Box::pin(write(caller)) };

/// Its workspace must have been made [for copies](crate::programs::Workspace::for_copies) of another's variables.
pub const IMPORT: Workload = Workload { name: "import", start: |caller| Box::pin(import(caller)) };

/// Each variable that is imported stays, and is read again in every round.
const MOST_IMPORTS: usize = 8;

async fn write(caller: Caller) {
    let attempt = async || loop {
        let is_last = caller.is_calm();
        write_once(&caller).await?;
        if is_last {
            return Ok(());
        }
        caller.rest(caller.script.habits.rest).await;
    };
    caller.persist(attempt).await
}

/// The history has it as the step that assigns the same values from its feeds. No key is used twice, since every upload
/// makes other work.
async fn write_once(caller: &Caller) -> Result<(), Error> {
    let (workspace, mut random) = (&caller.script.workspace, caller.random());
    let is_whole = random.chance(0.4);
    let program = workspace.assigning_program(is_whole);
    caller.compile(program).await?;
    let assigned = workspace.step(program, &caller.inbox().variables);
    let variable = assigned.graph.variables().iter().find(|it| it.name == ASSIGNED).expect("it writes that");
    let share = if is_whole { 1.0 } else { random.one_of([0.1, 0.5]) };
    let mut ids = Vec::from_iter((0..variable.shape[0] as i64).filter(|_| random.chance(share)));
    ids.extend(ids.is_empty().then_some(0));
    let feeds = vec![vector(&ids), Tensor::scalar((random.bits() >> 8) as i64)];
    let mut model = Interpreter::in_callers_pool();
    model.run(&assigned, &feeds).expect("the step is sound");

    let id = UploadId(random.bits());
    let key = format!("{}/{}", caller.script.run, id.0);
    let outcome = async {
        let source = ImportSource::Upload(send(caller, id, &model, ASSIGNED, &ids).await?);
        let kind = if is_whole { UpdateKind::AssignUpload } else { UpdateKind::ScatterUpload };
        let compiled = compile(caller, starting_from(variable.clone(), source), Some(kind)).await?;
        let work = Work {
            key,
            index: 0,
            program,
            feeds,
            is_sound: false,
            is_lethal: false,
            stand_in: Some(compiled),
        };
        let outcome = caller.call(Ask::Submit(Rc::new(work))).await;
        caller.inbox().session.release(compiled);
        outcome.map(drop)
    };
    let outcome = outcome.await;
    let _ = caller.call(Ask::EndUpload(id)).await;
    // As `session.write` does when it is repeated, this makes the variable again from its own declaration.
    if matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("since the write began")) {
        caller.call(Ask::Compile(program)).await?;
    }
    outcome
}

async fn import(caller: Caller) {
    let attempt = async || loop {
        let is_last = caller.is_calm();
        let Reply::Variables(existing) = caller.call(Ask::Variables).await? else {
            unreachable!("it asked for them")
        };
        if existing.len() < MOST_IMPORTS {
            match import_once(&caller).await {
                // The checkpoint may no longer be kept, or may lack the variable.
                Ok(()) | Err(Error::Graph(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if caller.random().chance(0.3) {
            caller.call(Ask::Save).await?;
        }
        caller.read(caller.start(Ask::Pin), true).await?;
        if is_last {
            return Ok(());
        }
        caller.rest(3 * caller.script.habits.rest).await;
    };
    caller.persist(attempt).await
}

/// Creates a copy of one of the source's variables: as it was at the last save, or else as it began, by an upload.
async fn import_once(caller: &Caller) -> Result<(), Error> {
    let (workspace, mut random) = (&caller.script.workspace, caller.random());
    let source = source_of(&workspace.name).expect("it is a workspace of copies");
    let originals = workspace.variables.iter().filter(|it| it.name != SCRATCH && !it.shape.is_empty());
    let original = random.pick(&Vec::from_iter(originals)).expect("there are tables");
    let shards = random.within(1..=original.shape[0].min(4)) as u32;
    let copy =
        |step, tag| Variable { name: copy_name(&original.name, step, tag), shards, ..original.clone() };
    let saved = caller.inbox().history.borrow().iter().rev().find_map(|call| match call.reply() {
        Some(Reply::Saved(checkpoint)) if call.workspace == source => Some(checkpoint.clone()),
        _ => None,
    });
    let id = UploadId(random.bits());
    if let Some(saved) = saved.filter(|_| random.chance(0.7)) {
        let (variable, checkpoint) = (original.name.clone(), Some(saved.id));
        let source = ImportSource::Checkpoint { workspace: source.into(), variable, checkpoint, owner: None };
        return create(caller, starting_from(copy(saved.step, id.0), source)).await;
    }
    let mut model = Interpreter::in_callers_pool();
    model.declare(std::slice::from_ref(original)).expect("the variable is sound");
    let outcome = async {
        let parts =
            send(caller, id, &model, &original.name, &Vec::from_iter(0..original.shape[0] as i64)).await?;
        create(caller, starting_from(copy(StepNumber(0), id.0), ImportSource::Upload(parts))).await
    };
    let outcome = outcome.await;
    let _ = caller.call(Ask::EndUpload(id)).await;
    outcome
}

/// Uploads these rows of a variable, in a few pieces.
async fn send(
    caller: &Caller,
    id: UploadId,
    model: &Interpreter,
    name: &str,
    ids: &[i64],
) -> Result<Vec<Part>, Error> {
    caller.call(Ask::Upload(id)).await?;
    let mut parts = Vec::new();
    for ids in ids.chunks(ids.len().div_ceil(caller.random().within(1..=4))) {
        let values = model.read_rows(name, &vector(ids)).expect("it is declared").expect("it has those rows");
        let span = ids[0] as usize..ids[ids.len() - 1] as usize + 1;
        let rows = if span.len() == ids.len() { Rows::Range(span) } else { Rows::Listed(vector(ids)) };
        let Reply::Part(part) = caller.call(Ask::UploadPiece(id, Piece { rows, values })).await? else {
            unreachable!("a piece becomes a part")
        };
        parts.push(part);
    }
    Ok(parts)
}

fn starting_from(variable: Variable, source: ImportSource) -> Variable {
    // No row should be left to this, so any that is will show.
    let rest = Initializer::Value(Tensor::zeros(variable.dtype, &[]).expect("a scalar fits"));
    Variable {
        init: Initializer::Import(Box::new(Import {
            fit: stepwise_graph::Fit::Corner,
            ..Import::new(source, rest)
        })),
        ..variable
    }
}

async fn create(caller: &Caller, variable: Variable) -> Result<(), Error> {
    let compiled = compile(caller, variable, None).await?;
    caller.inbox().session.release(compiled);
    Ok(())
}

/// Compiles a step that makes this update of the variable, or else only reads it.
async fn compile(
    caller: &Caller,
    variable: Variable,
    update: Option<UpdateKind>,
) -> Result<CompiledId, Error> {
    let mut graph = Graph::default();
    let variable = graph.declare(variable).expect("the variable is sound");
    let op = update.map_or(Op::Read(variable), |kind| Op::Update(variable, kind));
    let node = graph.add(op, &[], Default::default()).expect("the operation is sound");
    let step = match update {
        Some(_) => Step::prune(&graph, &[], &[], &[node]),
        None => Step::prune(&graph, &[], &[node.into()], &[]),
    };
    let call = caller.start(Ask::CompileStep(Declaring(Rc::new(step.expect("the step is sound")))));
    let compiled = caller.compiled_by(call);
    caller.wait(call).await.map(|_| compiled)
}
