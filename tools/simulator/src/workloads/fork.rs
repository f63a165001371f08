//! Makes its workspace a fork of a named checkpoint, as `sw.connect(fork=...)` does, and then reads it again and again.

use std::rc::Rc;

use stepwise_graph::{Graph, Import, ImportSource, Initializer, Op, Step, Variable};
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::keeps::{Beginning, CheckpointAddress, SavedVariableInfo};
use stepwise_tensor::Tensor;

use super::{Caller, Workload};
use crate::history::{Ask, Declaring};
use crate::programs::source_of;

pub const FORK: Workload = Workload { name: "fork", start: |caller| Box::pin(fork(caller)) };

async fn fork(caller: Caller) {
    let attempt = async || loop {
        let is_last = caller.is_calm();
        match caller.call(Ask::Beginning).await? {
            Reply::Beginning(Beginning::Empty) => match fork_once(&caller).await {
                // The name may have been released.
                Ok(()) | Err(Error::Graph(_) | Error::Checkpoint(_)) => {}
                Err(error) => return Err(error),
            },
            _ => caller.read(caller.start(Ask::Pin), true).await?,
        }
        if is_last {
            return Ok(());
        }
        caller.rest(3 * caller.script.habits.rest).await;
    };
    caller.persist(attempt).await
}

async fn fork_once(caller: &Caller) -> Result<(), Error> {
    let workspace =
        source_of(&caller.script.workspace.name).expect("it is a workspace of copies").to_string();
    let name =
        caller.inbox().history.borrow().iter().rev().find_map(|call| match (&call.ask, call.reply()) {
            (Ask::SaveNamed(name), Some(_)) => Some(name.clone()),
            _ => None,
        });
    let Some(name) = name else { return Ok(()) };
    let address = CheckpointAddress { workspace: workspace.clone(), checkpoint: Some(name), owner: None };
    let Reply::Contents(contents) = caller.call(Ask::Contents(address)).await? else { unreachable!() };
    let (mut graph, mut reads) = (Graph::default(), Vec::new());
    for SavedVariableInfo { name, dtype, shape, shards, .. } in contents.variables {
        let (workspace, checkpoint) = (workspace.clone(), Some(contents.checkpoint.id.clone()));
        let source = ImportSource::Checkpoint { workspace, variable: name.clone(), checkpoint, owner: None };
        let rest = Initializer::Value(Tensor::zeros(dtype, &[]).expect("a scalar fits"));
        let init = Initializer::Import(Box::new(Import { is_fork: true, ..Import::new(source, rest) }));
        let (cuts, constraint, origin) = Default::default();
        let variable = Variable {
            name,
            dtype,
            shape,
            shards,
            cuts,
            copies: 1,
            init,
            constraint,
            origin,
            role: Default::default(),
            occupancy: Default::default(),
            is_elastic: false,
        };
        let variable = graph.declare(variable).expect("the variable is sound");
        reads.push(graph.add(Op::Read(variable), &[], Default::default()).expect("the read is sound").into());
    }
    if reads.is_empty() {
        return Ok(());
    }
    let step = Step::prune(&graph, &[], &reads, &[]).expect("the step is sound");
    let call = caller.start(Ask::CompileStep(Declaring(Rc::new(step))));
    let compiled = caller.compiled_by(call);
    caller.wait(call).await?;
    caller.inbox().session.release(compiled);
    Ok(())
}
