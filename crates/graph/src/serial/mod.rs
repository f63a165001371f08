//! The one-process interpreter. What it computes is what a graph means, and a cluster must match it bit for
//! bit. It shares the kernels of [`crate::Pure`] with the cluster and nothing else: it knows no shards,
//! tasks or routes. It uses threads only where the result cannot depend on them.

mod elementwise;
mod evaluate;
mod keys;
mod rows;
mod sums;
mod update;
mod value;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use stepwise_tensor::{Tensor, TensorError};

use self::value::VariableValue;
use crate::ops::{Outputs, Pure, Stage};
use crate::{GraphError, Op, Step, UpdateKind, Variable, VariableRef};

/// Runs an operation that reads or writes files on its inputs, waiting for as long as that takes.
pub type BatchReader = dyn Fn(&Pure, &[Tensor]) -> Result<Outputs, TensorError> + Send + Sync;

/// Runs a [`Stage`] on its inputs, and fails soon after the flag is set.
pub type StageRunner = dyn Fn(&Stage, Vec<Tensor>, &AtomicBool) -> Result<Outputs, TensorError> + Send + Sync;

/// What runs the operations that need files or another process.
#[derive(Clone, Default)]
struct Outside {
    reader: Option<Arc<BatchReader>>,
    stages: Option<Arc<StageRunner>>,
}

/// Past this many, threads wait on memory rather than help.
const MAX_THREADS: usize = 16;

/// A workspace's variables, and the means to run steps on them one at a time.
///
/// A clone is a snapshot, and costs nothing until one side writes to a variable.
#[derive(Clone)]
pub struct Interpreter {
    variables: BTreeMap<String, (Variable, VariableValue)>,
    /// Its own and not rayon's global pool, which a forked child would inherit without the threads.
    threads: Threads,
    outside: Outside,
}

/// With no pool, work goes to whichever the caller is in.
#[derive(Clone)]
struct Threads(Option<Arc<rayon::ThreadPool>>);

impl Threads {
    fn install<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        match &self.0 {
            Some(pool) => pool.install(work),
            None => work(),
        }
    }
}

impl Default for Interpreter {
    fn default() -> Self {
        Self::new()
    }
}

impl Interpreter {
    /// An empty workspace.
    pub fn new() -> Self {
        let count = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(MAX_THREADS));
        let threads =
            rayon::ThreadPoolBuilder::new().num_threads(count).build().expect("cannot start threads");
        Self {
            variables: BTreeMap::new(),
            threads: Threads(Some(Arc::new(threads))),
            outside: Outside::default(),
        }
    }

    /// An empty workspace that starts no threads, for a caller that makes many and has a rayon pool.
    pub fn in_callers_pool() -> Self {
        Self { variables: BTreeMap::new(), threads: Threads(None), outside: Outside::default() }
    }

    /// Lets its steps read data.
    #[must_use]
    pub fn with_reader(self, reader: Arc<BatchReader>) -> Self {
        Self { outside: Outside { reader: Some(reader), ..self.outside }, ..self }
    }

    /// Lets its steps run their users' own code.
    #[must_use]
    pub fn with_stages(self, stages: Arc<StageRunner>) -> Self {
        Self { outside: Outside { stages: Some(stages), ..self.outside }, ..self }
    }

    /// Creates those of the variables that do not exist yet: all of them, or on an error none.
    pub fn declare(&mut self, variables: &[Variable]) -> Result<(), GraphError> {
        let mut created = Vec::new();
        for variable in variables {
            match self.variables.get(&variable.name) {
                Some((existing, _)) if existing.same_declaration(variable) => {}
                Some((existing, _)) => return Err(variable.redeclared(existing)),
                None => created.push((variable.clone(), self.threads.install(|| initialize(variable))?)),
            }
        }
        self.variables.extend(created.into_iter().map(|entry| (entry.0.name.clone(), entry)));
        Ok(())
    }

    /// The names of those of the variables that exist, and were created with another initializer.
    pub fn unused_initializers(&self, variables: &[Variable]) -> Vec<String> {
        let is_unused = |variable: &&Variable| {
            self.variables
                .get(&variable.name)
                .is_some_and(|(first, _)| variable.init.conflicts_with(&first.init))
        };
        variables.iter().filter(is_unused).map(|variable| variable.name.clone()).collect()
    }

    /// Runs a step, first creating any variable that it lacks, and gives its fetches. On an error no variable
    /// has changed.
    pub fn run(&mut self, step: &Step, feeds: &[Tensor]) -> Result<Vec<Tensor>, GraphError> {
        self.run_until(step, feeds, &AtomicBool::new(false))
    }

    /// As [`Self::run`], but any loop fails soon after `stop` is set.
    pub fn run_until(
        &mut self,
        step: &Step,
        feeds: &[Tensor],
        stop: &AtomicBool,
    ) -> Result<Vec<Tensor>, GraphError> {
        step.check_feeds(feeds)?;
        let declared = step.graph.variables();
        self.declare(declared)?;
        let variables = &mut self.variables;
        self.threads.install(|| {
            for used in used_whole(step) {
                let (variable, value) =
                    variables.get_mut(&declared[used.index()].name).expect("declared above");
                value.make_dense().map_err(|error| variable.blame(error))?;
            }
            let before: Vec<&VariableValue> =
                declared.iter().map(|variable| &variables[&variable.name].1).collect();
            let (fetches, updates) = evaluate::evaluate(step, feeds, &before, stop, &self.outside)?;
            for (variable, update) in updates {
                let (_, value) = variables.get_mut(&declared[variable.index()].name).expect("declared above");
                update.apply(value);
            }
            Ok(fetches)
        })
    }

    /// A variable's whole value. While the result is held, the next write to the variable copies it.
    pub fn read(&self, name: &str) -> Option<Result<Tensor, TensorError>> {
        self.variables.get(name).map(|(_, value)| self.threads.install(|| value.whole()))
    }

    /// Some of a variable's rows, shaped as the ids and then a row.
    pub fn read_rows(&self, name: &str, ids: &Tensor) -> Option<Result<Tensor, TensorError>> {
        self.variables.get(name).map(|(_, value)| value.gather(ids, false))
    }

    /// The variables that exist, in order of name.
    pub fn variables(&self) -> impl Iterator<Item = &Variable> {
        self.variables.values().map(|(variable, _)| variable)
    }

    /// Changes how many shards a variable is declared with, if it exists. Here that is all it changes.
    pub fn reshard(&mut self, name: &str, shards: u32) -> Result<(), GraphError> {
        if let Some((variable, _)) = self.variables.get_mut(name) {
            Variable { shards, ..variable.clone() }.check()?;
            variable.shards = shards;
        }
        Ok(())
    }

    /// Forgets a variable, and says whether it existed.
    pub fn drop_variable(&mut self, name: &str) -> bool {
        self.variables.remove(name).is_some()
    }
}

/// The variables that a step reads or adds to whole. A read that nothing uses is there only to guide placement.
fn used_whole(step: &Step) -> impl Iterator<Item = VariableRef> {
    let nodes = step.graph.nodes();
    let used_values = nodes.iter().flat_map(|node| &node.inputs).chain(&step.fetches);
    let read = used_values.filter_map(|value| match nodes[value.node.index()].op {
        Op::Read(variable) => Some(variable),
        _ => None,
    });
    read.chain(nodes.iter().filter_map(|node| match node.op {
        Op::Update(variable, UpdateKind::Add) => Some(variable),
        _ => None,
    }))
}

fn initialize(variable: &Variable) -> Result<VariableValue, GraphError> {
    variable.check()?;
    if let Some(import) = variable.import() {
        return Err(variable.blame(format!("{} has not been read", import.source)));
    }
    VariableValue::initial(variable).map_err(|error| variable.blame(error))
}
