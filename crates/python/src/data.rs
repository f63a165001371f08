//! Finding a dataset's files, and reading them for the serial interpreter.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use pyo3::exceptions::{PyOSError, PyTimeoutError, PyValueError};
use pyo3::prelude::*;
use stepwise_data::{DataError, Lanes, Outbox, Roots, TensorRead, Waker};
use stepwise_graph::ops::Column;
use stepwise_graph::serial::BatchReader;
use stepwise_graph::{Pure, Variable};
use stepwise_tensor::Tensor;

use crate::signals::interruptibly;

/// The user's own process may read any file, and any bucket that it has been told how to reach.
static ROOTS: LazyLock<Mutex<Arc<Roots>>> =
    LazyLock::new(|| Mutex::new(Arc::new(Roots::default().allow(&["/".into()]).expect("it is absolute"))));

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<Files>()?;
    module.add_class::<Samples>()?;
    module.add_class::<Watch>()?;
    module.add_function(wrap_pyfunction!(hashes_of, module)?)?;
    module.add_function(wrap_pyfunction!(keys_of, module)?)
}

/// The local files, and those of some buckets. A call raises `TimeoutError` if their server or file system does not answer.
#[pyclass(frozen, module = "stepwise._core")]
struct Files(Arc<Roots>);

fn os_error(error: DataError) -> PyErr {
    if error.is_transient() {
        PyTimeoutError::new_err(error.to_string())
    } else {
        PyOSError::new_err(error.to_string())
    }
}

#[pymethods]
impl Files {
    #[new]
    fn new(buckets: Vec<String>) -> PyResult<Self> {
        let roots = Roots::default().allow(&["/".into()]).and_then(|roots| roots.allow(&buckets));
        Ok(Self(Arc::new(roots.map_err(os_error)?)))
    }

    /// Lets the serial interpreter read under these URLs.
    #[staticmethod]
    fn remember(urls: Vec<String>) -> PyResult<()> {
        let mut roots = lock(&ROOTS);
        *roots = Arc::new(Roots::clone(&roots).allow(&urls).map_err(os_error)?);
        Ok(())
    }

    /// See [`stepwise_data::list`].
    fn list(&self, py: Python<'_>, place: String, most: usize) -> PyResult<Option<Vec<String>>> {
        let roots = self.0.clone();
        interruptibly(py, move || stepwise_data::list(&roots, &place, most))?.map_err(os_error)
    }

    /// See [`stepwise_data::survey`]. The columns and the answer are JSON.
    fn survey(&self, py: Python<'_>, folder: String, names: Vec<String>, columns: &str) -> PyResult<String> {
        let (roots, columns) = (self.0.clone(), columns_in(columns)?);
        let found = interruptibly(py, move || stepwise_data::survey(&roots, &folder, &names, &columns))?;
        Ok(serde_json::to_string(&found.map_err(os_error)?).expect("it is plain data"))
    }

    /// See [`stepwise_data::survey_each`].
    fn survey_each(
        &self,
        py: Python<'_>,
        folder: String,
        names: Vec<String>,
        columns: &str,
    ) -> PyResult<String> {
        let (roots, columns) = (self.0.clone(), columns_in(columns)?);
        let found = interruptibly(py, move || stepwise_data::survey_each(&roots, &folder, &names, &columns))?;
        Ok(serde_json::to_string(&found.map_err(os_error)?).expect("it is plain data"))
    }

    /// See [`stepwise_data::Folder::get`].
    fn get(&self, py: Python<'_>, folder: String, name: String) -> PyResult<Option<Vec<u8>>> {
        let roots = self.0.clone();
        let found = interruptibly(py, move || roots.folder(&folder)?.get(&name, u64::MAX))?;
        Ok(found.map_err(os_error)?.map(Vec::from))
    }

    /// See [`stepwise_data::Folder::put`].
    fn put(
        &self,
        py: Python<'_>,
        folder: String,
        name: String,
        data: Vec<u8>,
        may_replace: bool,
    ) -> PyResult<bool> {
        let roots = self.0.clone();
        interruptibly(py, move || roots.folder(&folder)?.put(&name, data.into(), may_replace))?
            .map_err(os_error)
    }

    /// See [`stepwise_data::Folder::remove`].
    fn remove(&self, py: Python<'_>, folder: String, name: String) -> PyResult<()> {
        let roots = self.0.clone();
        interruptibly(py, move || roots.folder(&folder)?.remove(&name))?.map_err(os_error)
    }

    /// See [`stepwise_data::witnesses`].
    fn witnesses(
        &self,
        py: Python<'_>,
        folder: String,
        names: Vec<String>,
        columns: &str,
    ) -> PyResult<Vec<Vec<u64>>> {
        let (roots, columns) = (self.0.clone(), columns_in(columns)?);
        interruptibly(py, move || stepwise_data::witnesses(&roots, &folder, &names, columns))?
            .map_err(os_error)
    }

    /// See [`stepwise_data::find_copy`].
    fn find_copy(
        &self,
        py: Python<'_>,
        folder: String,
        names: Vec<String>,
        columns: &str,
        samples: Vec<stepwise_data::Sample>,
        known: &Samples,
    ) -> PyResult<(Vec<u64>, Option<[usize; 2]>)> {
        let (roots, columns, known) = (self.0.clone(), columns_in(columns)?, known.0.clone());
        interruptibly(py, move || stepwise_data::find_copy(&roots, &folder, &names, columns, samples, known))?
            .map_err(os_error)
    }
}

/// See [`stepwise_data::Samples`].
#[pyclass(frozen, module = "stepwise._core")]
struct Samples(Arc<stepwise_data::Samples>);

#[pymethods]
impl Samples {
    #[new]
    fn new() -> Self {
        Self(Arc::default())
    }

    /// Each is its sum and then its other words, little-endian.
    fn add(&self, py: Python<'_>, samples: Vec<Vec<u8>>) {
        let decode = |sample: Vec<u8>| {
            let mut words = sample.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
            (words.next().unwrap_or(0), words.collect())
        };
        py.detach(|| self.0.add(samples.into_iter().map(decode).collect()));
    }
}

/// See [`stepwise_data::Watch`].
#[pyclass(module = "stepwise._core")]
struct Watch {
    roots: Arc<Roots>,
    folder: String,
    /// There is none before the first look, or after one that failed.
    seen: Option<stepwise_data::Watch>,
}

#[pymethods]
impl Watch {
    #[new]
    fn new(files: &Files, folder: String) -> Self {
        Self { roots: files.0.clone(), folder, seen: None }
    }

    /// What has changed, and whether that is all there is, as at the first look and after a failure.
    fn look(&mut self, py: Python<'_>) -> PyResult<(Vec<stepwise_data::Change>, bool)> {
        let (roots, is_first) = (self.roots.clone(), self.seen.is_none());
        let watch = self.seen.take().unwrap_or_else(|| stepwise_data::Watch::new(&self.folder));
        let (watch, changes) = interruptibly(py, move || watch.look(&roots))?.map_err(os_error)?;
        self.seen = Some(watch);
        Ok((changes, is_first))
    }
}

fn columns_in(json: &str) -> PyResult<Arc<[Column]>> {
    serde_json::from_str::<Vec<_>>(json)
        .map(Arc::from)
        .map_err(|error| PyValueError::new_err(error.to_string()))
}

/// See [`stepwise_data::hash_of`].
#[pyfunction]
fn hashes_of(values: Vec<Vec<u8>>) -> Vec<u64> {
    values.iter().map(|bytes| stepwise_data::hash_of(bytes)).collect()
}

/// See [`stepwise_data::key_of`].
#[pyfunction]
fn keys_of(texts: Vec<Vec<u8>>) -> Vec<i64> {
    texts.iter().map(|text| stepwise_data::key_of(text)).collect()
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

/// Reads and writes with the same code as a task does, but waits.
pub(crate) fn reader() -> Arc<BatchReader> {
    let (lanes, waker): (_, Waker) = (Mutex::new(Lanes::default()), Arc::new(|| ()));
    let (askers, outbox) = (AtomicU64::new(0), Mutex::new(Outbox::default()));
    Arc::new(move |op, inputs| {
        lock(&outbox).tidy();
        let read = match op {
            Pure::ReadBatch(read) => read,
            Pure::WriteRows(write) => return Ok(lock(&outbox).take(write, inputs, &lock(&ROOTS).clone())?),
            _ => unreachable!("no other operation uses files"),
        };
        let asker = askers.fetch_add(1, Ordering::Relaxed);
        let (address, roots) = (read.address(inputs)?, lock(&ROOTS).clone());
        if address.lane == 0 {
            lock(&lanes).tidy();
        }
        loop {
            let batch = lock(&lanes).batch(&read.dataset, address, asker, &roots, &waker);
            match batch {
                Ok(outcome) => return Ok(outcome?),
                Err(window) => window.wait(),
            }
        }
    })
}
