//! Exports for serving. Every wait releases the GIL and can be interrupted.

use std::path::PathBuf;
use std::sync::{Mutex, mpsc};

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use stepwise_checkpoint::{Selection, StoreError};
use stepwise_protocol::client;
use stepwise_serving::{Error, Order, Progress};

use crate::session::exception;
use crate::signals::SIGNAL_POLL;

fn to_exception(py: Python<'_>, error: Error) -> PyErr {
    let text = error.to_string();
    match error {
        Error::Refused(_) | Error::Store(StoreError::Invalid(_)) => {
            exception(py, client::Error::Invalid(text))
        }
        Error::File(path, error) => PyOSError::new_err((error.raw_os_error(), error.to_string(), path)),
        Error::Damaged(_) | Error::Store(_) | Error::Cancelled => {
            exception(py, client::Error::Checkpoint(text))
        }
    }
}

/// Does the work on another thread, and meanwhile tells `show` how many files are done, and of how many.
fn watch<T: Send>(
    show: &Bound<'_, PyAny>,
    work: impl FnOnce(&Progress) -> Result<T, Error> + Send,
) -> PyResult<T> {
    let (py, progress, (sender, mut receiver)) = (show.py(), &Progress::default(), mpsc::channel());
    std::thread::scope(|scope| {
        scope.spawn(move || sender.send(work(progress)));
        let mut interruption = None;
        loop {
            let waiting = &mut receiver;
            match py.detach(move || waiting.recv_timeout(SIGNAL_POLL)) {
                Ok(outcome) => {
                    return interruption.map_or_else(|| outcome.map_err(|it| to_exception(py, it)), Err);
                }
                Err(mpsc::RecvTimeoutError::Disconnected) => unreachable!("the work has panicked"),
                Err(mpsc::RecvTimeoutError::Timeout) if interruption.is_some() => {}
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    interruption = py.check_signals().and_then(|()| show.call1(progress.counts())).err();
                    interruption.iter().for_each(|_| progress.cancel());
                }
            }
        }
    })
}

#[pyfunction]
fn export_checkpoint(
    places: (String, String, String),
    checkpoints: (Option<String>, Option<String>),
    selection: (Vec<String>, bool),
    dtype: &str,
    file_bytes: Option<usize>,
    shipped: Option<&Shipped>,
    show: &Bound<'_, PyAny>,
) -> PyResult<()> {
    let ((store, workspace, destination), (checkpoint, since), (patterns, weights_only)) =
        (places, checkpoints, selection);
    let precision = dtype.parse().map_err(|why| to_exception(show.py(), Error::Refused(why)))?;
    let file_bytes = file_bytes.unwrap_or(stepwise_serving::FILE_BYTES);
    let selection = Selection { patterns, weights_only };
    let order = Order { store, workspace, destination, checkpoint, since, selection, precision, file_bytes };
    let export = |progress: &Progress| {
        let mut shipped = shipped.map(|it| it.0.lock().expect("an export does not panic"));
        stepwise_serving::export(&order, shipped.as_deref_mut(), progress)
    };
    watch(show, export).map(drop)
}

/// See [`stepwise_serving::Shipped`].
#[pyclass(frozen, module = "stepwise._core")]
struct Shipped(Mutex<stepwise_serving::Shipped>);

#[pymethods]
impl Shipped {
    #[new]
    fn new() -> Self {
        Self(Mutex::default())
    }
}

#[pyfunction]
fn apply_delta(base: PathBuf, delta: &str, show: &Bound<'_, PyAny>) -> PyResult<bool> {
    watch(show, |progress| stepwise_serving::apply(&base, delta, progress))
}

/// An export or a delta that has been written.
#[pyclass(frozen, module = "stepwise._core")]
struct Shipment(stepwise_serving::Shipment);

#[pymethods]
impl Shipment {
    #[new]
    fn new(py: Python<'_>, location: &str) -> PyResult<Self> {
        py.detach(|| stepwise_serving::Shipment::open(location)).map(Self).map_err(|it| to_exception(py, it))
    }

    /// As JSON.
    fn summary(&self) -> String {
        serde_json::to_string(&self.0.index().summary()).expect("it is plain data")
    }

    /// As JSON.
    fn index<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(py, &self.0.index().encode())
    }

    /// The file at this position in its list, as an array of bytes.
    fn read<'py>(&self, py: Python<'py>, position: usize) -> PyResult<Bound<'py, numpy::PyArray1<u8>>> {
        let bytes = py.detach(|| self.0.read(position)).map_err(|it| to_exception(py, it))?;
        Ok(numpy::PyArray1::from_vec(py, bytes))
    }
}

/// A file that several threads write past the page cache.
#[pyclass(frozen, module = "stepwise._core")]
struct DirectFile(stepwise_serving::DirectFile);

#[pymethods]
impl DirectFile {
    /// The file must exist, and be empty.
    #[new]
    fn new(path: PathBuf, length: usize) -> PyResult<Self> {
        Ok(Self(stepwise_serving::DirectFile::new(std::fs::File::options().write(true).open(path)?, length)))
    }

    fn write_at(
        &self,
        py: Python<'_>,
        bytes: numpy::PyReadonlyArray1<'_, u8>,
        offset: usize,
    ) -> PyResult<()> {
        let bytes = bytes.as_slice()?;
        Ok(py.detach(|| self.0.write_at(bytes, offset))?)
    }

    fn finish(&self, py: Python<'_>) -> PyResult<()> {
        Ok(py.detach(|| self.0.finish())?)
    }
}

pub(crate) fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_function(wrap_pyfunction!(export_checkpoint, module)?)?;
    module.add_function(wrap_pyfunction!(apply_delta, module)?)?;
    module.add_class::<DirectFile>()?;
    module.add_class::<Shipped>()?;
    module.add_class::<Shipment>()
}
