//! The serial interpreter, for `sw.serial()`.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::prelude::*;
use pyo3::types::PyList;
use stepwise_graph::serial::Interpreter;
use stepwise_protocol::client::{Error, VariableInfo};

use super::feeds::Feeds;
use super::outcome::{arrays, exception, plain};
use crate::convert::{to_numpy, to_tensor};
use crate::graph::{PyStep, graph_error};

/// Stops a step's loops, from another thread.
#[pyclass(module = "stepwise._core", frozen)]
#[derive(Default)]
pub(super) struct Stop(AtomicBool);

#[pymethods]
impl Stop {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A workspace's variables, in this process. The caller keeps threads from using it at once.
#[pyclass(name = "Interpreter", module = "stepwise._core")]
pub(super) struct PyInterpreter(Interpreter);

#[pymethods]
impl PyInterpreter {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        let python: Option<_> = py.import("sys")?.getattr("executable")?.extract()?;
        let stages = crate::stages::runner(python.unwrap_or_default());
        Ok(Self(Interpreter::new().with_reader(crate::data::reader()).with_stages(stages)))
    }

    /// A snapshot, which shares each variable until one side writes to it.
    fn copy(&self) -> Self {
        Self(self.0.clone())
    }

    /// Gives the names of the variables whose initializers are not used.
    fn declare(&mut self, py: Python<'_>, step: &PyStep) -> PyResult<Vec<String>> {
        let variables = step.step.graph.variables();
        let unused = self.0.unused_initializers(variables);
        py.detach(|| self.0.declare(variables)).map_err(graph_error)?;
        Ok(unused)
    }

    /// Creates these variables of another workspace here, with their first values.
    fn declare_as_in(&mut self, py: Python<'_>, other: &Self, names: HashSet<String>) -> PyResult<()> {
        let variables: Vec<_> = other.0.variables().filter(|it| names.contains(&it.name)).cloned().collect();
        py.detach(|| self.0.declare(&variables)).map_err(graph_error)
    }

    /// Once the updates are applied, it calls `record` and adds the fetches to `fetched`. If `record` is built in, no signal's
    /// handler can run in between.
    fn run<'py>(
        &mut self,
        py: Python<'py>,
        step: &PyStep,
        feeds: &Feeds,
        stop: Option<&Stop>,
        record: &Bound<'py, PyAny>,
        fetched: &Bound<'py, PyList>,
    ) -> PyResult<()> {
        let never = Stop::default();
        let Stop(stop) = stop.unwrap_or(&never);
        let fetches = py.detach(|| self.0.run_until(&step.step, &feeds.0, stop));
        let cause =
            |error| if stop.load(Ordering::Relaxed) { Error::Cancelled } else { Error::StepFailed(error) };
        let fetches = fetches.map_err(|error| exception(py, cause(error)))?;
        record.call0()?;
        arrays(py, &fetches)?.into_iter().try_for_each(|array| fetched.append(array))
    }

    /// The whole of a variable, or the rows with these ids.
    fn read<'py>(
        &self,
        py: Python<'py>,
        name: &str,
        ids: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let invalid = |message| exception(py, Error::Invalid(message));
        let rows = match ids {
            Some(ids) => self.0.read_rows(name, &to_tensor(ids)?),
            None => self.0.read(name),
        };
        let rows = rows.ok_or_else(|| invalid(format!("there is no variable '{name}'")))?;
        to_numpy(py, &rows.map_err(|error| invalid(error.to_string()))?)
    }

    fn variables<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let describe = |variable: &stepwise_graph::Variable| VariableInfo {
            id: None,
            standbys: Vec::new(),
            provenance: Default::default(),
            named_source: None,
            before_fork: Vec::new(),
            made_after: Some(Default::default()),
            replaces_saved: false,
            role: Some(variable.role),
            name: variable.name.clone(),
            dtype: variable.dtype,
            shape: variable.shape.clone(),
            shards: variable.shards,
            first_rows: (0..variable.shards).map(|shard| variable.sharding().range(shard).start).collect(),
            homes: vec!["serial".into(); variable.shards as usize],
        };
        plain(py, &self.0.variables().map(describe).collect::<Vec<_>>())
    }

    /// What a variable began with, if it exists and that was a random initializer.
    fn random_initializer<'py>(&self, py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
        let found = self.0.variables().find(|variable| variable.name == name && variable.init.is_random());
        plain(py, &found.map(|variable| &variable.init))
    }

    fn reshard(&mut self, name: &str, shards: u32) -> PyResult<()> {
        self.0.reshard(name, shards).map_err(graph_error)
    }

    fn drop_variable(&mut self, name: &str) -> bool {
        self.0.drop_variable(name)
    }

    /// Refuses a name that a cluster would not give to a checkpoint.
    #[staticmethod]
    fn check_checkpoint_name(py: Python<'_>, name: &str) -> PyResult<()> {
        stepwise_protocol::keeps::check_checkpoint_name(name)
            .map_err(|why| exception(py, Error::Invalid(why)))
    }

    /// Tells one piece of work from another, whichever of the user's lines built it.
    #[staticmethod]
    fn fingerprint(step: &PyStep, feeds: &Feeds) -> u64 {
        let (graph, mut hasher) = (&step.step.graph, DefaultHasher::new());
        graph.nodes().iter().for_each(|node| (&node.op, &node.inputs).hash(&mut hasher));
        graph.variables().iter().for_each(|variable| variable.name.hash(&mut hasher));
        (&step.step.fetches, &feeds.0).hash(&mut hasher);
        hasher.finish()
    }
}
