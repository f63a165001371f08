//! Replies as Python values, and errors as Python exceptions.

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyConnectionResetError;
use pyo3::prelude::*;
use serde::Serialize;
use stepwise_client::session::Outcome;
use stepwise_graph::GraphError;
use stepwise_protocol::client::{Error, Loss, Reply};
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
        Reply::Committed(step, fetches) => (step.0, arrays(py, &fetches)?).into_bound_py_any(py),
        Reply::Rows(rows) => to_numpy(py, &rows),
        Reply::Traced(mut trace) => {
            trace.align_clocks();
            py.detach(|| (trace.summary(), trace.to_perfetto())).into_bound_py_any(py)
        }
        Reply::Done | Reply::Headway(_) => Ok(py.None().into_bound(py)),
        other => Ok(plain(py, &other)?.call_method0("popitem")?.get_item(1)?),
    }
}

/// The matching exception from `stepwise.errors`.
pub(super) fn exception(py: Python<'_>, error: Error) -> PyErr {
    let build = || {
        let (errors, text) = (py.import("stepwise.errors")?, error.to_string());
        let blame = |class, error: &GraphError| {
            errors.call_method1(class, (&text, &error.operation, error.origin.to_string()))
        };
        match &error {
            Error::Graph(error) => blame("GraphError", error),
            Error::Placement(error) => blame("PlacementError", error),
            Error::StepFailed(error) => blame("StepFailed", error),
            Error::Unavailable(_) => errors.call_method1("Unavailable", (&text,)),
            Error::Overloaded(_) => errors.call_method1("Overloaded", (&text,)),
            Error::KeyConflict(key) => errors.call_method1("KeyConflict", (&text, key)),
            Error::ResultExpired(step) => errors.call_method1("ResultExpired", (&text, step.0)),
            Error::OutcomeUnknown(key) => errors.call_method1("OutcomeUnknown", (&text, key)),
            Error::Unconfirmed(_) => errors.call_method1("OutcomeUnknown", (&text,)),
            Error::Limit(exceeded) => errors.call_method1("LimitExceeded", (&text, exceeded.limit.name())),
            Error::StepsLost(losses) => steps_lost(&errors, losses),
            Error::Checkpoint(_) => errors.call_method1("CheckpointError", (&text,)),
            Error::SaveUnfinished(_) => errors.call_method1("SaveUnfinished", (&text,)),
            Error::Denied(_) => errors.call_method1("Denied", (&text,)),
            Error::Invalid(_) => errors.call_method1("InvalidRequest", (&text,)),
            Error::Cancelled => errors.call_method1("Cancelled", (&text,)),
            // Only a read gets this, and it starts again.
            Error::NotLeader(_) => Err(PyConnectionResetError::new_err("the snapshot went with its leader")),
        }
    };
    build().map_or_else(|failure| failure, PyErr::from_value)
}

fn steps_lost<'py>(errors: &Bound<'py, PyModule>, losses: &[Loss]) -> PyResult<Bound<'py, PyAny>> {
    errors.getattr("StepsLost")?.call_method1("from_wire", (plain(errors.py(), &losses)?,))
}
