//! Reverse-mode differentiation, as more graph. Each [`crate::Pure`] operation has its own rule; the rules
//! here are those for variables and for crossing between replicas.
//!
//! A value's gradient has the value's own replicas. So what the replicas owe to a tensor that they all saw
//! whole is added up within each replica first, and crosses between them once.

mod control;
mod emitter;
mod sparse;
mod stages;

use std::collections::{BTreeMap, HashMap, HashSet};

use stepwise_tensor::{Tensor, kernels};

use self::control::ControlCall;
use self::emitter::Emitter;
use self::sparse::Rows;
use crate::ops::Call;
use crate::{Constraint, Context, Dim, Graph, GraphError, Node, NodeId, Op, Pure, Value, VariableRef};

type Result<T> = std::result::Result<T, GraphError>;

/// The gradient with respect to one value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gradient {
    /// Nothing that can be differentiated leads from the value to the result.
    Zero,
    /// A tensor of the value's shape.
    Dense(Value),
    /// For a variable that is only looked up: zero but for these rows.
    Rows {
        /// Distinct and ascending int64.
        ids: Value,
        /// A row for each id.
        values: Value,
    },
}

impl Graph {
    /// Adds the gradients of the scalar `y`. A read of a variable among `xs` stands for all uses of it.
    ///
    /// If `y` is replicated, each replica gets the gradient of its own `y`, and nothing on the way there may
    /// cross between replicas. A new node takes the line and the constraint of the node that it comes from.
    pub fn gradients(&mut self, y: Value, xs: &[Value], context: Context) -> Result<Vec<Gradient>> {
        self.check_differentiable(y, xs, &context)?;
        let one = kernels::cast(&Tensor::scalar(1.0), self.type_of(y).dtype.widened())
            .expect("a scalar casts to any type");
        let (replicas, first) = (self.replicas_of(y), self.nodes().len());
        let mut pass = Backpropagation {
            reached: self.reached_from(xs, y.node),
            wanted: xs.iter().map(|&x| (x, None)).collect(),
            per_replica: replicas.is_some(),
            terms: HashMap::new(),
            reads: HashMap::new(),
            lookups: HashMap::new(),
            caller: context.clone(),
            emitter: Emitter { graph: self, context },
        };
        let seed = pass.emitter.pure(Pure::Constant(one), &[])?;
        pass.owe(y, seed, replicas)?;
        for id in (0..=y.node.0).rev().map(NodeId) {
            pass.visit(id)?;
        }
        let mut gradients = HashMap::new();
        for &x in xs {
            if let std::collections::hash_map::Entry::Vacant(entry) = gradients.entry(x) {
                entry.insert(pass.result(x)?);
            }
        }
        self.derived.push(first..self.nodes().len());
        Ok(xs.iter().map(|x| gradients[x]).collect())
    }

    fn check_differentiable(&self, y: Value, xs: &[Value], context: &Context) -> Result<()> {
        let message = if !xs.iter().chain([&y]).all(|&value| self.contains(value)) {
            "it names something that is not in the graph".into()
        } else if let Some(&x) = xs.iter().chain([&y]).find(|&&x| !self.type_of(x).dtype.widened().is_float())
        {
            format!("only floats have gradients, not {}", self.type_of(x))
        } else if !self.type_of(y).dims.is_empty() {
            format!("it needs a scalar, not {}: take a sum or a mean first", self.type_of(y))
        } else {
            return Ok(());
        };
        Err(GraphError { operation: "grad".into(), origin: context.origin.clone(), message })
    }

    /// Which nodes, up to `last`, have a float output that depends on one of `xs`.
    fn reached_from(&self, xs: &[Value], last: NodeId) -> Vec<bool> {
        let read =
            |x: &Value| if let Op::Read(variable) = self.node(x.node).op { Some(variable) } else { None };
        let variables: HashSet<VariableRef> = xs.iter().filter_map(read).collect();
        let mut reached = vec![false; self.nodes().len()];
        xs.iter().for_each(|x| reached[x.node.index()] = true);
        for (index, node) in self.nodes()[..=last.index()].iter().enumerate() {
            reached[index] |= match node.op {
                Op::Read(variable) | Op::Lookup(variable) => variables.contains(&variable),
                _ => {
                    node.outputs.iter().any(|ty| ty.dtype.widened().is_float())
                        && node.inputs.iter().any(|input| reached[input.node.index()])
                }
            };
        }
        reached
    }
}

struct Backpropagation<'a> {
    emitter: Emitter<'a>,
    caller: Context,
    per_replica: bool,
    reached: Vec<bool>,
    /// What is still to be added up into each value's gradient.
    terms: HashMap<Value, Vec<Value>>,
    /// The gradients asked for, once they are complete.
    wanted: HashMap<Value, Option<Value>>,
    /// The gradient of each whole read of a variable.
    reads: HashMap<VariableRef, Vec<Value>>,
    /// The ids and the gradient of each lookup, latest first.
    lookups: HashMap<VariableRef, Vec<Rows>>,
}

impl Backpropagation<'_> {
    /// Records one term of the gradient of `value`, which each of `replicas` owes.
    fn owe(&mut self, value: Value, term: Value, replicas: Option<u32>) -> Result<()> {
        let term = self.emitter.lift(term, replicas)?;
        self.terms.entry(value).or_default().push(term);
        Ok(())
    }

    /// Passes a node's gradient on to its inputs. All of its consumers have been visited.
    fn visit(&mut self, id: NodeId) -> Result<()> {
        if let Some((fused, outputs)) = self.emitter.graph.expansions.get(&id).cloned() {
            return self.visit_compound(fused, &outputs);
        }
        if !self.reached[id.index()] {
            return Ok(());
        }
        let node = self.emitter.graph.node(id).clone();
        if let Op::Pure(pure) = &node.op
            && (pure.bodies().next().is_some() || pure.is_fused() || matches!(pure, Pure::Stage(_)))
        {
            let outputs = (0..node.outputs.len() as u16).map(|output| Value { node: id, output });
            return self.visit_compound(id, &Vec::from_iter(outputs));
        }
        // No other operation has more than one float output.
        let output = Value { node: id, output: matches!(node.op, Op::SumRows { .. }).into() };
        let Some(grad) = self.complete(output, &node)? else { return Ok(()) };
        match &node.op {
            Op::Read(variable) => self.reads.entry(*variable).or_default().push(grad),
            Op::Lookup(variable) => {
                self.lookups.entry(*variable).or_default().push(Rows { ids: node.inputs[0], values: grad })
            }
            op => {
                for (position, &input) in node.inputs.iter().enumerate() {
                    if self.is_wanted(input) {
                        self.pass_back(op, Call { inputs: &node.inputs, output, grad }, position)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The gradient of one of a node's outputs, unless it is zero. What is added next is on the node's behalf.
    fn complete(&mut self, output: Value, node: &Node) -> Result<Option<Value>> {
        let Some(terms) = self.terms.remove(&output) else { return Ok(None) };
        self.emitter.context = Context { origin: node.origin.clone(), ..self.caller.clone() };
        if node.constraint != Constraint::default() {
            self.emitter.context.constraint = node.constraint.clone();
        }
        let grad = self.total(terms, node.replicas)?;
        self.wanted.entry(output).and_modify(|wanted| *wanted = Some(grad));
        Ok(Some(grad))
    }

    fn is_wanted(&self, input: Value) -> bool {
        self.reached[input.node.index()] && self.emitter.graph.type_of(input).dtype.widened().is_float()
    }

    /// A branch, a loop, a stage or a fused operation passes the gradients of all its outputs back at once.
    fn visit_compound(&mut self, id: NodeId, outputs: &[Value]) -> Result<()> {
        let node = &self.emitter.graph.node(id).clone();
        let Op::Pure(op) = &node.op else { unreachable!("those are all pure") };
        let mut grads = Vec::new();
        for (output, &value) in outputs.iter().enumerate() {
            let grad = self.complete(value, node)?;
            grads.extend(grad.map(|grad| (output, grad)));
        }
        let wanted: Vec<_> = (0..node.inputs.len()).filter(|&at| self.is_wanted(node.inputs[at])).collect();
        let call = ControlCall { inputs: &node.inputs, grads: &grads, wanted: &wanted };
        let owed = |terms: Vec<Option<Value>>| {
            wanted.iter().zip(terms).filter_map(|(&at, term)| Some((node.inputs[at], term?)))
        };
        let terms = match op {
            _ if grads.is_empty() || wanted.is_empty() => return Ok(()),
            _ if op.is_fused() => {
                let terms = op.fused_gradients(&mut self.emitter, &node.inputs, &grads, &wanted);
                let terms = terms.map_err(|error| self.emitter.graph.blame(id, error.message))?;
                let replicas = grads.iter().find_map(|&(_, grad)| self.emitter.graph.replicas_of(grad));
                return owed(terms).try_for_each(|(input, term)| self.owe(input, term, replicas));
            }
            Pure::Stage(stage) => {
                let terms = stages::backward(&mut self.emitter, id, stage, &call)?;
                return owed(terms).try_for_each(|(input, term)| {
                    self.owe(input, term, self.emitter.graph.replicas_of(term))
                });
            }
            Pure::Cond(cond) => control::cond(&mut self.emitter, cond, &call)?,
            Pure::Scan(scan) => control::scan(&mut self.emitter, scan, &call)?,
            _ => return Err(self.emitter.graph.blame(id, "it has no gradient: use scan, or stop_gradient")),
        };
        for (position, term) in wanted.into_iter().zip(terms) {
            self.owe(node.inputs[position], term, self.emitter.graph.replicas_of(term))?;
        }
        Ok(())
    }

    fn pass_back(&mut self, op: &Op, call: Call<'_>, position: usize) -> Result<()> {
        let (emitter, input) = (&mut self.emitter, call.inputs[position]);
        let replicas = emitter.graph.replicas_of(input);
        let term = match op {
            Op::Pure(pure) => {
                let replicas = emitter.graph.replicas_of(call.grad);
                let term = pure.gradient(emitter, call, position);
                let term = term.map_err(|error| emitter.graph.blame(call.output.node, error.message))?;
                return term.map_or(Ok(()), |term| self.owe(input, term, replicas));
            }
            _ if self.per_replica => {
                let message =
                    "a replica's own gradient cannot cross between replicas: call grad outside replicate";
                return Err(emitter.graph.blame(call.output.node, message));
            }
            Op::Split { .. } | Op::SplitBy => emitter.emit(Op::Join, &[call.grad])?,
            Op::Join => Self::undo_join(emitter, call)?,
            Op::ReplicaSum => call.grad,
            Op::SumRows { variable } => sparse::undo_sum_rows(emitter, *variable, call)?,
            Op::Input { .. }
            | Op::Read(_)
            | Op::Lookup(_)
            | Op::FindKeys(_)
            | Op::AbsentKeys(_)
            | Op::ListRows(_)
            | Op::Update(..)
            | Op::ReplicaIndex { .. } => {
                return Ok(());
            }
        };
        self.owe(input, term, replicas)
    }

    /// An even split needs nothing from the replicas, so the backward pass need not wait for the forward one.
    fn undo_join(emitter: &mut Emitter<'_>, call: Call<'_>) -> Result<Value> {
        let (graph, part) = (&*emitter.graph, call.inputs[0]);
        let replicas = graph.replicas_of(part).expect("only replicas are joined");
        let share = graph.share(graph.type_of(call.output).dims[0], replicas);
        if share != Dim::Unknown && share == graph.type_of(part).dims[0] {
            return emitter.emit(Op::Split { replicas }, &[call.grad]);
        }
        let length = emitter.pure(Pure::Dim { axis: 0 }, &[part])?;
        emitter.emit(Op::SplitBy, &[call.grad, length])
    }

    /// Adds up the terms of the gradient of a value that has `replicas`.
    fn total(&mut self, terms: Vec<Value>, replicas: Option<u32>) -> Result<Value> {
        let mut sums = Vec::new();
        for (group, terms) in by_replicas(self.emitter.graph, terms, |&term| term) {
            let sum = self.emitter.add_all(&terms)?;
            let crosses = group != replicas && !self.per_replica;
            sums.push(if crosses { self.emitter.emit(Op::ReplicaSum, &[sum])? } else { sum });
        }
        self.emitter.add_all(&sums)
    }

    fn result(&mut self, x: Value) -> Result<Gradient> {
        let Op::Read(variable) = self.emitter.graph.node(x.node).op else {
            return Ok(self.wanted[&x].map_or(Gradient::Zero, Gradient::Dense));
        };
        self.emitter.context = self.caller.clone();
        let emitter = &mut self.emitter;
        let dense = self.reads.get(&variable).map(|reads| emitter.add_all(reads)).transpose()?;
        let lookups = self.lookups.get(&variable).map(|lookups| lookups.iter().rev().copied().collect());
        let rows = lookups.map(|lookups| match self.per_replica {
            true => sparse::sum_within_replica(emitter, variable, lookups),
            false => sparse::sum(emitter, variable, lookups),
        });
        Ok(match (dense, rows.transpose()?) {
            (None, None) => Gradient::Zero,
            (Some(dense), None) => Gradient::Dense(dense),
            (None, Some(Rows { ids, values })) => Gradient::Rows { ids, values },
            (Some(dense), Some(rows)) => Gradient::Dense(sparse::add_to(emitter, dense, rows)?),
        })
    }
}

/// Groups items by the replicas of a value in each, keeping their order.
fn by_replicas<T>(
    graph: &Graph,
    items: Vec<T>,
    value: impl Fn(&T) -> Value,
) -> BTreeMap<Option<u32>, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<T>>::new();
    for item in items {
        groups.entry(graph.replicas_of(value(&item))).or_default().push(item);
    }
    groups
}
