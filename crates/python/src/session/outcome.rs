//! Replies as Python values, and errors as Python exceptions.

use std::collections::HashMap;

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyConnectionResetError;
use pyo3::prelude::*;
use pyo3::types::PyString;
use serde::Serialize;
use stepwise_client::session::Outcome;
use stepwise_graph::GraphError;
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{Error, Loss, Reply};
use stepwise_protocol::lost_steps::Doubt;
use stepwise_tensor::Tensor;

use crate::convert::to_numpy;

pub(super) fn arrays<'py>(py: Python<'py>, tensors: &[Tensor]) -> PyResult<Vec<Bound<'py, PyAny>>> {
    tensors.iter().map(|tensor| to_numpy(py, tensor)).collect()
}

/// Dicts, lists, numbers and strings, in the shape that the protocol's types have as JSON.
pub(super) fn plain<'py>(py: Python<'py>, value: &impl Serialize) -> PyResult<Bound<'py, PyAny>> {
    let text = serde_json::to_string(value).expect("replies have only string keys");
    py.import("json")?.call_method1("loads", (text,))
}

/// What a reply holds, without its name.
pub(super) fn value(py: Python<'_>, outcome: Outcome) -> PyResult<Bound<'_, PyAny>> {
    match outcome.map_err(|error| exception(py, error))? {
        Reply::Committed(step, fetches) => {
            let arrays: PyResult<Vec<_>> = fetches.into_iter().map(|it| super::rows::view(py, it)).collect();
            (step.0, arrays?).into_bound_py_any(py)
        }
        Reply::Losses(losses) => records_of(py, losses),
        Reply::Rows(rows) => super::rows::view(py, rows),
        Reply::Traced(mut trace) => {
            trace.align_clocks();
            py.detach(|| (trace.summary(), trace.to_perfetto())).into_bound_py_any(py)
        }
        Reply::Done | Reply::Progress(_) => Ok(py.None().into_bound(py)),
        other => Ok(plain(py, &other)?.call_method0("popitem")?.get_item(1)?),
    }
}

/// The matching exception from `stepwise.errors`.
pub(crate) fn exception(py: Python<'_>, mut error: Error) -> PyErr {
    let mut build = || {
        let (errors, text) = (py.import("stepwise.errors")?, error.to_string());
        let blame = |class, error: &GraphError| {
            errors.call_method1(class, (&text, &error.operation, error.origin.to_string(), &error.message))
        };
        match &mut error {
            Error::Graph(error) => blame("GraphError", error),
            Error::Placement(error) => blame("PlacementError", error),
            Error::StepFailed(error) => blame("StepFailed", error),
            Error::Unavailable(_) => errors.call_method1("Unavailable", (&text,)),
            Error::Overloaded(_) => errors.call_method1("Overloaded", (&text,)),
            Error::KeyConflict(key) => errors.call_method1("KeyConflict", (&text, &*key)),
            Error::ResultExpired(step) => errors.call_method1("ResultExpired", (&text, step.0)),
            Error::OutcomeUnknown(key) => errors.call_method1("OutcomeUnknown", (&text, &*key)),
            Error::Unconfirmed(_) => errors.call_method1("OutcomeUnknown", (&text,)),
            Error::Limit(exceeded) => errors.call_method1("LimitExceeded", (&text, exceeded.limit.name())),
            Error::StepsLost(losses) => steps_lost(&errors, std::mem::take(losses)),
            Error::Checkpoint(_) => errors.call_method1("CheckpointError", (&text,)),
            Error::SaveUnfinished(_) => errors.call_method1("SaveUnfinished", (&text,)),
            Error::Denied(_) => errors.call_method1("Denied", (&text,)),
            Error::Invalid(_) | Error::WorkspaceIsGone(_) => errors.call_method1("InvalidRequest", (&text,)),
            Error::Cancelled => errors.call_method1("Cancelled", (&text,)),
            // Only a read gets this, and it starts again.
            Error::NotLeader(_) => Err(PyConnectionResetError::new_err("the snapshot has gone")),
        }
    };
    build().map_or_else(|failure| failure, PyErr::from_value)
}

fn steps_lost<'py>(errors: &Bound<'py, PyModule>, losses: Vec<Loss>) -> PyResult<Bound<'py, PyAny>> {
    errors.getattr("StepsLost")?.call_method1("from_wire", (records_of(errors.py(), losses)?,))
}

/// Losses as [`plain`] would give them. Restores can undo the same steps many times, so each step's key is made only once. Gigabytes of
/// JSON would stop every other thread of the program.
fn records_of(py: Python<'_>, losses: Vec<Loss>) -> PyResult<Bound<'_, PyAny>> {
    let (mut keys, mut records) = (HashMap::<StepNumber, Bound<PyString>>::new(), Vec::new());
    for mut loss in losses {
        let (steps, to_redo) = (std::mem::take(&mut loss.steps), std::mem::take(&mut loss.keys_to_redo));
        let (mut listed, mut redone) = (Vec::new(), Vec::new());
        for (step, key) in &steps {
            let shared = keys.entry(*step).or_insert_with(|| PyString::new(py, key));
            // The keys to redo are in the order of their steps.
            redone.extend((to_redo.get(redone.len()) == Some(key)).then(|| shared.clone()));
            listed.push((step.0, shared.clone()));
        }
        let record = plain(py, &loss)?;
        record.set_item("steps", listed)?;
        record.set_item("keys_to_redo", redone)?;
        record.set_item("after_stop", loss.doubt() == Some(Doubt::Stopped))?;
        records.push(record);
        py.detach(move || drop((steps, to_redo)));
    }
    records.into_bound_py_any(py)
}
