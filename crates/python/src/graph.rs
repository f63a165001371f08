//! Building graphs and steps. Operations arrive as the JSON of [`Op`], so a new one needs no code here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use serde::de::DeserializeOwned;
use stepwise_graph::ops::{Cond, Rehearsal, Scan, While};
use stepwise_graph::{
    Constraint, Context, Gradient, Graph, GraphError, Import, ImportSource, Initializer, NodeId, Op, Origin,
    Pure, Region, Step, UpdateKind, Value, Variable, VariableRef,
};

use crate::convert::to_tensor;
use crate::ids;

mod exceptions {
    pyo3::import_exception!(stepwise.errors, GraphError);
}

/// The error as `stepwise.GraphError`.
pub(crate) fn graph_error(error: GraphError) -> PyErr {
    let text = error.to_string();
    exceptions::GraphError::new_err((text, error.operation, error.origin.to_string(), error.message))
}

/// A node and one of its outputs.
type PyValue = (u32, u16);
/// Control edges, task names, the name of a task kind, and a node to be near.
type PyScope = (Vec<u32>, Vec<String>, Option<String>, Option<u32>);
/// The JSON of a loop's parameters, the ends of a branch with the older nodes between them, and each fetched lookup
/// with its rows and positions.
type PyRegion = (String, Option<(u32, u32, Vec<u32>)>, Vec<(u32, PyValue, PyValue)>);
/// A lookup, the JSON of its operation, its ids, the user's line, and whether its ids keep their shape.
type PyLookup = (u32, String, PyValue, String, bool);
/// A crossing, the JSON of its operation, its inputs, its control edges, and the user's line.
type PyCrossing = (u32, String, Vec<PyValue>, Vec<u32>, String);
/// A node, its operation as [`PyGraph::add`] takes it, its inputs, its scope, and the user's line.
type PyDefinition<'py> = (u32, Bound<'py, PyAny>, Vec<PyValue>, PyScope, String);
/// A node, its replicas, and each output's dtype and shape.
type PyNode<'py> = (u32, Option<u32>, Vec<(&'static str, Bound<'py, PyTuple>)>);

fn values(pairs: Vec<PyValue>) -> Vec<Value> {
    pairs.into_iter().map(|(node, output)| Value { node: NodeId(node), output }).collect()
}

fn parse<T: DeserializeOwned>(json: &str, origin: &str) -> PyResult<T> {
    serde_json::from_str(json).map_err(|error| {
        let message = format!("bad arguments: {error}");
        graph_error(GraphError { operation: format!("{json:.200}"), origin: Origin(origin.into()), message })
    })
}

fn context(scope: Option<PyScope>, origin: &str) -> PyResult<Context> {
    let (after, tasks, kind, near) = scope.unwrap_or_default();
    let kind = kind.map(|kind| parse(&format!("{kind:?}"), origin)).transpose()?;
    Ok(Context {
        after: after.into_iter().map(NodeId).collect(),
        constraint: Constraint { tasks, kind, near: near.map(NodeId) },
        origin: Origin(origin.into()),
    })
}

fn to_region((parameters, branch, fetched): PyRegion, origin: &str) -> PyResult<Region> {
    let value = |(node, output)| Value { node: NodeId(node), output };
    Ok(Region {
        parameters: parse(&parameters, origin)?,
        branch: branch.as_ref().map(|&(first, end, _)| NodeId(first)..NodeId(end)),
        older: branch.into_iter().flat_map(|(_, _, older)| older).map(NodeId).collect(),
        fetched: fetched.into_iter().map(|(id, rows, at)| (NodeId(id), [value(rows), value(at)])).collect(),
    })
}

/// A branch or a loop, ready to be added to a graph.
#[pyclass(name = "Control", module = "stepwise._core", frozen)]
pub(crate) struct PyControl(Pure);

/// Which operation some bodies are for.
#[derive(serde::Deserialize)]
enum ControlKind {
    Cond,
    While,
    Scan { carries: usize, sequences: usize, reverse: bool },
    Rehearsal,
}

/// A graph under construction.
#[pyclass(name = "Graph", module = "stepwise._core")]
#[derive(Default)]
pub(crate) struct PyGraph {
    graph: Graph,
}

#[pymethods]
impl PyGraph {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn __len__(&self) -> usize {
        self.graph.nodes().len()
    }

    /// Adds an operation given as JSON or as a branch or loop, or a constant given as an array.
    fn add<'py>(
        &mut self,
        op: &Bound<'py, PyAny>,
        inputs: Vec<PyValue>,
        scope: Option<PyScope>,
        origin: &str,
    ) -> PyResult<PyNode<'py>> {
        let parsed = match op.extract::<&str>() {
            Ok(json) => parse(json, origin)?,
            Err(_) => Op::Pure(match op.cast::<PyControl>() {
                Ok(control) => control.get().0.clone(),
                Err(_) => Pure::Constant(to_tensor(op)?),
            }),
        };
        let (inputs, context) = (values(inputs), context(scope, origin)?);
        let id = match parsed {
            Op::Pure(op) if op.is_fused() => self.graph.add_fused(op, &inputs, context).map(|it| it.node),
            other => self.graph.add(other, &inputs, context),
        };
        self.describe(op.py(), id.map_err(graph_error)?.0)
    }

    /// Declares a variable and gives its index. Its initializer is JSON or an array, with the JSON of a source to lay
    /// over that if there is one.
    fn declare(
        &mut self,
        name: String,
        ty: (String, Vec<usize>),
        kept_as: (u32, u32),
        first_value: (Bound<'_, PyAny>, Option<String>),
        scope: Option<PyScope>,
        origin: &str,
    ) -> PyResult<u32> {
        let (init, source) = first_value;
        let rest = initializer(&init, origin)?;
        let init = match source {
            Some(json) => Initializer::Import(Box::new(Import::new(parse(&json, origin)?, rest))),
            None => rest,
        };
        let (dtype, shape) = (parse(&format!("{:?}", ty.0), origin)?, ty.1);
        let Context { constraint, origin, .. } = context(scope, origin)?;
        let ((shards, copies), cuts) = (kept_as, Default::default());
        let variable = Variable {
            name,
            dtype,
            shape,
            shards,
            cuts,
            copies,
            init,
            constraint,
            origin,
            role: stepwise_graph::Role::Weight,
            occupancy: Default::default(),
            is_elastic: false,
        };
        Ok(self.graph.declare(variable).map_err(graph_error)?.0)
    }

    /// See [`ids::sources`].
    #[pyo3(signature = (variable, names, through_hashes = false, indirectly = true))]
    fn id_sources(
        &self,
        variable: u32,
        names: BTreeMap<PyValue, String>,
        through_hashes: bool,
        indirectly: bool,
    ) -> ids::Sources {
        ids::sources(&self.graph, VariableRef(variable), &names, ids::Reach { through_hashes, indirectly })
    }

    /// See [`crate::masks::is_indicator`].
    fn is_indicator(&self, mask: PyValue) -> bool {
        crate::masks::is_indicator(&self.graph, values(vec![mask])[0])
    }

    /// See [`Graph::set_role`].
    fn set_role(&mut self, variable: u32, role: &str, origin: &str) -> PyResult<()> {
        self.graph.set_role(VariableRef(variable), parse(&format!("{role:?}"), origin)?);
        Ok(())
    }

    /// See [`Graph::make_elastic`].
    fn make_elastic(&mut self, variable: u32) -> PyResult<()> {
        self.graph.make_elastic(VariableRef(variable)).map_err(graph_error)
    }

    /// See [`Graph::raise_copies`].
    fn raise_copies(&mut self, variable: u32, copies: u32) {
        self.graph.raise_copies(stepwise_graph::VariableRef(variable), copies);
    }

    /// What is known of a node.
    fn describe<'py>(&self, py: Python<'py>, id: u32) -> PyResult<PyNode<'py>> {
        let node =
            self.graph.nodes().get(id as usize).ok_or_else(|| pyo3::exceptions::PyIndexError::new_err(id))?;
        let outputs = node
            .outputs
            .iter()
            .map(|ty| Ok((ty.dtype.name(), PyTuple::new(py, ty.dims.iter().map(|dim| dim.known()))?)));
        Ok((id, node.replicas, outputs.collect::<PyResult<_>>()?))
    }

    /// See [`Graph::gradients`]. Each is no value if it is zero, one if it is dense, or ids and rows.
    fn gradients(
        &mut self,
        y: PyValue,
        xs: Vec<PyValue>,
        scope: Option<PyScope>,
        origin: &str,
    ) -> PyResult<Vec<Vec<PyValue>>> {
        let gradients = self.graph.gradients(values(vec![y])[0], &values(xs), context(scope, origin)?);
        let pair = |value: Value| (value.node.0, value.output);
        let parts = |gradient| match gradient {
            Gradient::Zero => vec![],
            Gradient::Dense(value) => vec![pair(value)],
            Gradient::Rows { ids, values } => vec![pair(ids), pair(values)],
        };
        Ok(gradients.map_err(graph_error)?.into_iter().map(parts).collect())
    }

    /// See [`Graph::outline`]. Gives the operation, what it captures, and the nodes that it must come after.
    fn outline(
        &self,
        kind: &str,
        region: PyRegion,
        results: Vec<Vec<PyValue>>,
        origin: &str,
    ) -> PyResult<(PyControl, Vec<PyValue>, Vec<u32>)> {
        let region = to_region(region, origin)?;
        let results: Vec<_> = results.into_iter().map(values).collect();
        let outline = self.graph.outline(&region, &results).map_err(graph_error)?;
        let op = match (parse(kind, origin)?, &outline.bodies[..]) {
            (ControlKind::Cond, [a, b]) => Cond { then: a.clone(), otherwise: b.clone() }.into(),
            (ControlKind::While, [a, b]) => While { condition: a.clone(), body: b.clone() }.into(),
            (ControlKind::Scan { carries, sequences, reverse }, [body]) => {
                Scan { body: body.clone(), carries, sequences, reverse }.into()
            }
            (ControlKind::Rehearsal, [body]) => Rehearsal { body: body.clone() }.into(),
            _ => return Err(pyo3::exceptions::PyValueError::new_err("the wrong number of bodies")),
        };
        let captures = outline.captures.iter().map(|value| (value.node.0, value.output)).collect();
        Ok((PyControl(op), captures, outline.after.iter().map(|node| node.0).collect()))
    }

    /// See [`Graph::needs`].
    fn needs(
        &self,
        region: PyRegion,
        results: Vec<PyValue>,
        origin: &str,
    ) -> PyResult<(Vec<usize>, Vec<PyLookup>)> {
        let needs = self.graph.needs(&to_region(region, origin)?, &values(results)).map_err(graph_error)?;
        let describe = |(id, steady): (NodeId, bool)| {
            let node = self.graph.node(id);
            let (op, ids) = (serde_json::to_string(&node.op).expect("it is one number"), node.inputs[0]);
            (id.0, op, (ids.node.0, ids.output), node.origin.0.to_string(), steady)
        };
        Ok((needs.parameters.into_iter().collect(), needs.lookups.into_iter().map(describe).collect()))
    }

    /// The crossings among [`Graph::needs`].
    fn crossings(&self, region: PyRegion, results: Vec<PyValue>, origin: &str) -> PyResult<Vec<PyCrossing>> {
        let needs = self.graph.needs(&to_region(region, origin)?, &values(results)).map_err(graph_error)?;
        let describe = |id: NodeId| {
            let node = self.graph.node(id);
            let op = serde_json::to_string(&node.op).expect("it is at most one number");
            let inputs = node.inputs.iter().map(|input| (input.node.0, input.output)).collect();
            (id.0, op, inputs, node.after.iter().map(|source| source.0).collect(), node.origin.0.to_string())
        };
        Ok(needs.crossings.into_iter().map(describe).collect())
    }

    /// The nodes on the way from any of `sources` to `last`, in order, and without the sources themselves.
    fn between<'py>(
        &self,
        py: Python<'py>,
        sources: Vec<u32>,
        last: u32,
    ) -> PyResult<Vec<PyDefinition<'py>>> {
        let nodes = self.graph.nodes();
        let edges = |id: u32| {
            let node = &nodes[id as usize];
            node.inputs.iter().map(|input| input.node.0).chain(node.after.iter().map(|source| source.0))
        };
        let (mut reached, mut needed) =
            (BTreeSet::from_iter(sources.iter().copied()), BTreeSet::from([last]));
        for id in reached.first().map_or(last, |first| first + 1)..=last {
            if edges(id).any(|source| reached.contains(&source)) {
                reached.insert(id);
            }
        }
        for &id in reached.iter().rev() {
            if needed.contains(&id) {
                needed.extend(edges(id));
            }
        }
        let define = |&id: &u32| {
            let node = &nodes[id as usize];
            let op = match &node.op {
                Op::Pure(pure) => PyControl(pure.clone()).into_bound_py_any(py)?,
                other => serde_json::to_string(other).expect("it is plain data").into_bound_py_any(py)?,
            };
            let Constraint { tasks, kind, near } = node.constraint.clone();
            let kind = kind.map(|kind| format!("{kind:?}").to_lowercase());
            let scope =
                (node.after.iter().map(|source| source.0).collect(), tasks, kind, near.map(|it| it.0));
            let inputs = node.inputs.iter().map(|input| (input.node.0, input.output)).collect();
            Ok((id, op, inputs, scope, node.origin.0.to_string()))
        };
        reached.intersection(&needed).filter(|id| !sources.contains(id)).map(define).collect()
    }

    /// For each span of nodes, whether any of them has to run for `roots`, given that `fed` are not computed.
    fn uses(&self, fed: Vec<PyValue>, roots: Vec<u32>, spans: Vec<(usize, usize)>) -> Vec<bool> {
        let (nodes, fed) = (self.graph.nodes(), values(fed));
        let mut is_needed = vec![false; nodes.len()];
        let mut pending: Vec<NodeId> = roots.into_iter().map(NodeId).collect();
        while let Some(id) = pending.pop() {
            if is_needed.get_mut(id.index()).is_some_and(|needed| !std::mem::replace(needed, true)) {
                let node = &nodes[id.index()];
                pending
                    .extend(node.inputs.iter().filter(|input| !fed.contains(input)).map(|input| input.node));
                pending.extend(&node.after);
            }
        }
        let is_used =
            |(start, end)| is_needed.get(start..end).is_some_and(|span: &[bool]| span.contains(&true));
        spans.into_iter().map(is_used).collect()
    }

    /// See [`Step::prune`].
    #[pyo3(signature = (fed, fetches, updates, plotted=Vec::new()))]
    fn prune(
        &self,
        fed: Vec<PyValue>,
        fetches: Vec<PyValue>,
        updates: Vec<u32>,
        plotted: Vec<(u32, String)>,
    ) -> PyResult<PyStep> {
        let updates: Vec<NodeId> = updates.into_iter().map(NodeId).collect();
        let step = Step::prune(&self.graph, &values(fed), &values(fetches), &updates).map_err(graph_error)?;
        Ok(PyStep { step: Arc::new(Step { plotted, ..step }) })
    }
}

/// From JSON or an array.
fn initializer(init: &Bound<'_, PyAny>, origin: &str) -> PyResult<Initializer> {
    match init.extract::<&str>() {
        Ok(json) => parse(json, origin),
        Err(_) => Ok(Initializer::Value(to_tensor(init)?)),
    }
}

/// A pruned step, ready for a session to compile.
#[pyclass(name = "Step", module = "stepwise._core", frozen)]
pub(crate) struct PyStep {
    pub(crate) step: Arc<Step>,
}

impl PyStep {
    /// The same step, with whatever initializers `choose` gives in place of imports.
    fn with_initializers(
        &self,
        mut choose: impl FnMut(&Variable, &Import) -> PyResult<Option<Initializer>>,
    ) -> PyResult<Self> {
        let mut step = Step::clone(&self.step);
        for (id, variable) in (0..).map(VariableRef).zip(self.step.graph.variables()) {
            if let Some(init) =
                variable.import().map(|import| choose(variable, import)).transpose()?.flatten()
            {
                step.graph.set_initializer(id, init).map_err(graph_error)?;
            }
        }
        Ok(Self { step: Arc::new(step) })
    }
}

impl PyStep {
    /// The variable that each of some operations names.
    fn variables_of(&self, is_wanted: impl Fn(&Op) -> bool) -> Vec<&str> {
        let graph = &self.step.graph;
        let named =
            graph.nodes().iter().filter(|node| is_wanted(&node.op)).filter_map(|node| node.op.variable());
        named.map(|variable| &*graph.variables()[variable.index()].name).collect()
    }
}

#[pymethods]
impl PyStep {
    /// How many nodes it has, counting a replicated one once.
    fn __len__(&self) -> usize {
        self.step.graph.nodes().len()
    }

    /// As a client sends it, for tools that plan steps without a cluster.
    fn encoded(&self) -> Vec<u8> {
        stepwise_encoding::Encoding::Tagged.to_vec(&*self.step)
    }

    /// Whether it has a loop, and so may never end.
    fn loops(&self) -> bool {
        self.step.loops()
    }

    /// The name and the user's line of each input, in the order of feeds.
    fn inputs(&self) -> Vec<(&str, &str)> {
        let nodes = self.step.feeds.iter().map(|&id| self.step.graph.node(id));
        nodes
            .filter_map(|node| {
                if let Op::Input { name, .. } = &node.op { Some((&**name, &*node.origin.0)) } else { None }
            })
            .collect()
    }

    /// The name of the variable that each of its updates changes.
    fn updated_variables(&self) -> Vec<&str> {
        self.variables_of(|op| matches!(op, Op::Update(..)))
    }

    /// The variables that it assigns, whole or by rows.
    fn assigned_variables(&self) -> Vec<&str> {
        self.variables_of(|op| matches!(op, Op::Update(_, UpdateKind::Assign | UpdateKind::ScatterAssign)))
    }

    /// The variables that it reads, whole or by rows.
    fn read_variables(&self) -> Vec<&str> {
        self.variables_of(|op| {
            matches!(op, Op::Read(_) | Op::Lookup(_) | Op::FindKeys(_) | Op::AbsentKeys(_) | Op::ListRows(_))
        })
    }

    /// Each variable's name and shards, and each node's name and line.
    #[allow(clippy::type_complexity, reason = "Python takes plain tuples")]
    fn outline(&self) -> (Vec<(String, u32)>, Vec<(String, String)>) {
        let graph = &self.step.graph;
        let variables = graph.variables().iter().map(|variable| (variable.name.clone(), variable.shards));
        let nodes = graph.nodes().iter().map(|node| (node.op.name(graph), node.origin.to_string()));
        (variables.collect(), nodes.collect())
    }

    /// The name, the user's line and the source's JSON of each variable whose first value is an import.
    fn imports(&self) -> Vec<(&str, &str, String)> {
        let variables = self.step.graph.variables().iter();
        let json = |import: &Import| serde_json::to_string(&import.source).expect("it is plain data");
        variables.filter_map(|it| Some((&*it.name, &*it.origin.0, json(it.import()?)))).collect()
    }

    /// The names of the variables whose sources may lack them.
    fn optional_imports(&self) -> Vec<&str> {
        let variables = self.step.graph.variables().iter();
        variables.filter(|it| it.import().is_some_and(|it| it.is_optional)).map(|it| &*it.name).collect()
    }

    /// The same step, in which these variables are imports. Each has the JSON of its source, its fit, whether it is
    /// optional and whether it is of a fork, and then the initializer for the rest, as JSON or as an array.
    fn with_imports(&self, imports: BTreeMap<String, (String, Bound<'_, PyAny>)>) -> PyResult<Self> {
        let mut step = Step::clone(&self.step);
        for (id, variable) in (0..).map(VariableRef).zip(self.step.graph.variables()) {
            let Some((json, rest)) = imports.get(&variable.name) else { continue };
            let (source, fit, is_optional, is_fork) = parse(json, &variable.origin.0)?;
            let rest = initializer(rest, &variable.origin.0)?;
            let import = Import { fit, is_optional, is_fork, ..Import::new(source, rest) };
            step.graph.set_initializer(id, Initializer::Import(Box::new(import))).map_err(graph_error)?;
        }
        Ok(Self { step: Arc::new(step) })
    }

    /// The same step, in which these variables have these sources, given as JSON.
    fn with_sources(&self, sources: BTreeMap<String, String>) -> PyResult<Self> {
        self.with_initializers(|variable, import| {
            let Some(json) = sources.get(&variable.name) else { return Ok(None) };
            let source = parse(json, &variable.origin.0)?;
            let mut changed = Import { source, ..import.clone() };
            if let ImportSource::Checkpoint { checkpoint, .. } = &import.source {
                changed.pinned_from.get_or_insert_with(|| checkpoint.clone().unwrap_or_default());
            }
            Ok(Some(Initializer::Import(Box::new(changed))))
        })
    }

    /// The same step, which is refused where it would have made one of the variables that it reads.
    fn without_first_values(&self) -> PyResult<Self> {
        let (mut step, read) =
            (Step::clone(&self.step), std::collections::BTreeSet::from_iter(self.read_variables()));
        for (id, variable) in (0..).map(VariableRef).zip(self.step.graph.variables()) {
            if read.contains(&*variable.name) {
                let zero = stepwise_tensor::Tensor::zeros(variable.dtype, &[]).expect("a scalar is small");
                let rest = Initializer::Value(zero);
                let nothing = Import::new(ImportSource::Upload(Default::default()), rest);
                step.graph
                    .set_initializer(id, Initializer::Import(Box::new(nothing)))
                    .map_err(graph_error)?;
            }
        }
        Ok(Self { step: Arc::new(step) })
    }

    /// The same step, in which these variables have whole first values, for the serial interpreter. Each is made from
    /// the source's array or its file, or from its `rest` if it has neither. A string says why it cannot be had.
    fn with_values(&self, sources: BTreeMap<String, Option<Bound<'_, PyAny>>>) -> PyResult<Self> {
        let mut misfits = Vec::new();
        let step = self.with_initializers(|variable, import| {
            let source = match (sources.get(&variable.name), &import.source) {
                (None, _) => return Ok(None),
                (Some(Some(why)), _) if let Ok(why) = why.extract::<String>() => Err(why),
                (Some(Some(array)), _) => Ok(Some(to_tensor(array)?)),
                (Some(None), ImportSource::File { path, tensor }) => {
                    crate::data::read_tensor(path, tensor, variable).map_err(|error| error.to_string())
                }
                (Some(None), _) if import.is_optional => Ok(None),
                (Some(None), _) => return Ok(None),
            };
            let init = source.and_then(|source| match source {
                Some(source) => import
                    .whole_value(variable.dtype, &variable.shape, &source)
                    .map(Initializer::Value)
                    .map_err(|error| error.to_string()),
                None => Ok(import.rest.clone()),
            });
            Ok(init.map_err(|why| misfits.push(variable.blame(why))).ok())
        })?;
        GraphError::joined(&misfits).map_or(Ok(step), |error| Err(graph_error(error)))
    }

    /// The name and the replicas of each node, in order.
    fn operations(&self) -> Vec<(String, Option<u32>)> {
        self.step.graph.nodes().iter().map(|node| (node.op.name(&self.step.graph), node.replicas)).collect()
    }
}
