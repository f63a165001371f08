//! One step's feeds, copied out of NumPy once.

use pyo3::prelude::*;
use stepwise_protocol::client::Error;
use stepwise_tensor::Tensor;

use super::outcome::exception;
use crate::convert::to_tensor;
use crate::graph::PyStep;

/// Feeds that fit their step. Retries and replays share them, whatever becomes of the user's arrays.
#[pyclass(frozen, module = "stepwise._core")]
pub(super) struct Feeds(pub(super) Vec<Tensor>);

#[pymethods]
impl Feeds {
    #[new]
    fn new(py: Python<'_>, step: &PyStep, arrays: Vec<Bound<'_, PyAny>>) -> PyResult<Self> {
        let feeds = arrays.iter().map(to_tensor).collect::<PyResult<Vec<_>>>()?;
        step.step.check_feeds(&feeds).map_err(|error| exception(py, Error::StepFailed(error)))?;
        Ok(Self(feeds))
    }

    #[getter]
    fn nbytes(&self) -> usize {
        self.0.iter().map(|feed| feed.bytes().len()).sum()
    }
}
