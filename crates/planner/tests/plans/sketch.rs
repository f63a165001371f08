//! Shorthand for building graphs.

use stepwise_graph::ops::{BinaryOp, Reduce, ReduceOp};
use stepwise_graph::{
    Context, Dim, Graph, Initializer, NodeId, Op, Origin, Pure, Role, Step, TensorType, UpdateKind, Value,
    Variable, VariableRef,
};
use stepwise_tensor::{DType, Tensor};

#[derive(Default)]
pub struct Sketch {
    pub graph: Graph,
    /// The control edges and the constraint of whatever is added next.
    pub context: Context,
    /// Whether the variables declared next have a second copy.
    pub is_copied: bool,
    /// The role of the variables declared next.
    pub role: Role,
    updates: Vec<NodeId>,
}

impl Sketch {
    /// A node's line is its id.
    pub fn add(&mut self, op: Op, inputs: &[Value]) -> Value {
        let origin = Origin(format!("sketch:{}", self.graph.nodes().len()).into());
        self.graph.add(op, inputs, Context { origin, ..self.context.clone() }).unwrap().into()
    }

    pub fn op(&mut self, pure: impl Into<Pure>, inputs: &[Value]) -> Value {
        self.add(Op::Pure(pure.into()), inputs)
    }

    pub fn constant(&mut self, tensor: Tensor) -> Value {
        self.op(Pure::Constant(tensor), &[])
    }

    pub fn scale(&mut self, x: Value, factor: f32) -> Value {
        let factor = self.constant(Tensor::scalar(factor));
        self.op(BinaryOp::Mul, &[x, factor])
    }

    pub fn reduce(&mut self, op: ReduceOp, x: Value, axes: &[usize], keep_dims: bool) -> Value {
        self.op(Reduce { op, axes: axes.to_vec(), keep_dims }, &[x])
    }

    pub fn input(&mut self, name: &str, dtype: DType, dims: &[Option<usize>]) -> Value {
        let dims = dims.iter().map(|dim| dim.map_or(Dim::Unknown, Dim::Known)).collect();
        self.add(Op::Input { name: name.into(), ty: TensorType { dtype, dims } }, &[])
    }

    pub fn declare(
        &mut self,
        name: &str,
        dtype: DType,
        shape: &[usize],
        shards: u32,
        init: Initializer,
    ) -> VariableRef {
        let (constraint, origin) = (self.context.constraint.clone(), Origin("sketch:variables".into()));
        let variable = Variable {
            name: name.into(),
            dtype,
            shape: shape.to_vec(),
            shards,
            cuts: Default::default(),
            copies: 1 + u32::from(self.is_copied),
            role: self.role,
            occupancy: Default::default(),
            is_elastic: false,
            init,
            constraint,
            origin,
        };
        self.graph.declare(variable).unwrap()
    }

    /// A float32 variable with small positive values.
    pub fn variable(&mut self, name: &str, shape: &[usize], shards: u32) -> VariableRef {
        let seed = self.graph.variables().len() as u64;
        self.declare(
            name,
            DType::F32,
            shape,
            shards,
            Initializer::Uniform { low: 0.01, high: 0.1, seed, zero_row: None },
        )
    }

    pub fn read(&mut self, variable: VariableRef) -> Value {
        self.add(Op::Read(variable), &[])
    }

    pub fn update(&mut self, variable: VariableRef, kind: UpdateKind, inputs: &[Value]) {
        let update = self.add(Op::Update(variable, kind), inputs);
        self.updates.push(update.node);
    }

    pub fn step(&self, fetches: &[Value]) -> Step {
        Step::prune(&self.graph, &[], fetches, &self.updates).unwrap()
    }
}
