//! An [`UploadLink`](stepwise_client::UploadLink) for Python.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use pyo3::prelude::*;
use stepwise_protocol::Piece;
use stepwise_protocol::client::Error;

use super::connection::to_rows;
use super::outcome::{exception, plain};
use crate::convert::to_tensor;

/// Carries an upload's pieces to one agent. Make one with `Connection.upload_link`.
#[pyclass(frozen, module = "stepwise._core")]
pub(super) struct UploadLink(pub(super) Mutex<stepwise_client::UploadLink>, pub(super) Arc<AtomicBool>);

#[pymethods]
impl UploadLink {
    /// Whether the agent can be reached.
    fn connect(&self, py: Python<'_>) -> bool {
        py.detach(|| self.0.lock().unwrap_or_else(PoisonError::into_inner).connect().is_ok())
    }

    /// Whether the agent has taken more of a piece that is slow to send, since this was last asked.
    fn has_moved(&self) -> bool {
        self.1.swap(false, Relaxed)
    }

    /// Gives the part, once it is durable. `rows` is a `range`, or an int64 vector that ascends.
    fn send<'py>(&self, rows: &Bound<'py, PyAny>, values: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let (py, piece) = (rows.py(), Piece { rows: to_rows(rows)?, values: to_tensor(values)? });
        let part = py.detach(|| self.0.lock().unwrap_or_else(PoisonError::into_inner).send(piece));
        plain(py, &part.map_err(|why| exception(py, Error::Unavailable(why)))?)
    }
}
