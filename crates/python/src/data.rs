//! Finding a dataset's files, and reading them for the serial interpreter.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use stepwise_data::{Lanes, Roots, TensorRead, Waker};
use stepwise_graph::Variable;
use stepwise_graph::serial::BatchReader;
use stepwise_tensor::Tensor;

use crate::session::SIGNAL_POLL;

/// The user's own process may read any file, and any bucket that it has been told how to reach.
static ROOTS: LazyLock<Mutex<Arc<Roots>>> =
    LazyLock::new(|| Mutex::new(Arc::new(Roots::default().allow(&["/".into()]).expect("it is absolute"))));

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_function(wrap_pyfunction!(survey, module)?)?;
    module.add_function(wrap_pyfunction!(buckets_of, module)?)
}

/// The folder, its files as JSON, a hash of some of their data, and one of the whole of each if those are wanted.
/// See [`stepwise_data::survey`].
#[pyfunction]
fn survey(py: Python<'_>, location: String, reads_all: bool) -> PyResult<(String, String, u64, Vec<u64>)> {
    let stop = Arc::new(AtomicBool::new(false));
    let stopped = stop.clone();
    let survey = move || {
        let location = location.as_str();
        let (folder, files) = stepwise_data::survey(location)?;
        if location.starts_with("s3://") {
            let mut roots = lock(&ROOTS);
            *roots = Arc::new(Roots::clone(&roots).allow(&[location.into()])?);
        }
        let sample = stepwise_data::sample(location, &folder, &files)?;
        let digests =
            if reads_all { stepwise_data::digest(location, &folder, &files, &stopped)? } else { Vec::new() };
        Ok((folder, serde_json::to_string(&files).expect("it is plain data"), sample, digests))
    };
    interruptibly(py, survey)
        .inspect_err(|_| stop.store(true, Ordering::Relaxed))?
        .map_err(|error: stepwise_data::DataError| PyOSError::new_err(error.to_string()))
}

/// Waits for work on a thread of its own, which is left behind at Ctrl-C.
fn interruptibly<T: Send + 'static>(
    py: Python<'_>,
    work: impl FnOnce() -> T + Send + 'static,
) -> PyResult<T> {
    let (sender, outcome) = mpsc::channel();
    std::thread::Builder::new().spawn(move || drop(sender.send(work())))?;
    let outcome = Mutex::new(outcome);
    loop {
        match py.detach(|| lock(&outcome).recv_timeout(SIGNAL_POLL)) {
            Ok(outcome) => return Ok(outcome),
            Err(RecvTimeoutError::Timeout) => py.check_signals()?,
            Err(RecvTimeoutError::Disconnected) => return Err(PyOSError::new_err("its reader panicked")),
        }
    }
}

/// See [`stepwise_data::bucket_of`].
#[pyfunction]
fn buckets_of(values: Vec<Vec<u8>>, buckets: std::num::NonZeroU64) -> Vec<u64> {
    values.iter().map(|bytes| stepwise_data::bucket_of(bytes, buckets.get())).collect()
}

/// The whole of a tensor in a file, which must fit in the variable. `None` if it has no rows to give.
pub(crate) fn read_tensor(
    path: &str,
    tensor: &str,
    variable: &Variable,
) -> stepwise_data::Result<Option<Tensor>> {
    let folder = path.rsplit_once('/').filter(|_| path.starts_with("s3://")).map(|(folder, _)| folder.into());
    let roots = Arc::new(Roots::clone(&lock(&ROOTS)).allow(folder.as_slice())?);
    let stepwise_graph::Import { fit, is_optional, .. } =
        variable.import().expect("it starts from the file").clone();
    let (dtype, shape, rows) = (variable.dtype, variable.shape.clone(), 0..usize::MAX);
    let read = TensorRead { path: path.into(), tensor: tensor.into(), dtype, shape, rows, fit, is_optional };
    let values = read.perform(&roots, Arc::default())?.values;
    Ok(match () {
        () if is_optional && values.rows() == 0 => None,
        () if variable.shape.is_empty() => Some(values.reshaped(&[])?),
        () => Some(values),
    })
}

/// Reads with the same code as a task does, but waits.
pub(crate) fn reader() -> Arc<BatchReader> {
    let (lanes, waker): (_, Waker) = (Mutex::new(Lanes::default()), Arc::new(|| ()));
    let askers = AtomicU64::new(0);
    Arc::new(move |read, inputs| {
        let asker = askers.fetch_add(1, Ordering::Relaxed);
        let (arguments, roots) = (read.arguments(inputs)?, lock(&ROOTS).clone());
        if arguments.1 == 0 {
            lock(&lanes).tidy();
        }
        loop {
            let batch = lock(&lanes).batch(&read.dataset, arguments, asker, &roots, &waker);
            match batch {
                Ok(outcome) => return Ok(outcome?),
                Err(window) => window.wait(),
            }
        }
    })
}
