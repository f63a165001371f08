//! Runs the user's own code for the serial interpreter, in such a process as a task would give it.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use stepwise_graph::ops::{Outputs, Stage};
use stepwise_graph::serial::StageRunner;
use stepwise_stages::{Fault, Interpreter, Runner};
use stepwise_tensor::{Tensor, TensorError};

/// How often the serial interpreter looks at whether a stage is to be stopped.
const STOP_INTERVAL: Duration = Duration::from_millis(50);

/// The process is started at the first call, and again after it has ended.
pub(crate) fn runner(python: PathBuf) -> Arc<StageRunner> {
    let (held, python) = (Mutex::new(None), Interpreter::trusted(python));
    Arc::new(move |stage, inputs, stop| {
        let mut held = held.lock().unwrap_or_else(PoisonError::into_inner);
        call(&mut held, &python, stage, inputs, stop).map_err(|fault| {
            held.take_if(|_| matches!(fault, Fault::Broken(_)));
            TensorError::Invalid(format!("{}: {fault}", stage.name))
        })
    })
}

fn call(
    held: &mut Option<Runner>,
    python: &Interpreter,
    stage: &Stage,
    inputs: Vec<Tensor>,
    stop: &AtomicBool,
) -> Result<Outputs, Fault> {
    let check_stop =
        || if stop.load(Ordering::Relaxed) { Err(Fault::Broken("was stopped".into())) } else { Ok(()) };
    check_stop()?;
    let living = held.take().filter(|runner| !runner.has_news(Duration::ZERO));
    let runner = held.insert(living.map_or_else(|| Runner::start(python, 0), Ok)?);
    runner.send(stage, inputs)?;
    while !runner.has_news(STOP_INTERVAL) && !runner.usage().has_ended {
        check_stop()?;
    }
    runner.receive()
}
