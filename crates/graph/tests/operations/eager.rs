//! A graph that computes each value as it is added, and holds every shape rule to what really came out.

use stepwise_graph::ops::Builder;
use stepwise_graph::{Dim, GraphError, NodeId, Origin, Pure, TensorType, Value};
use stepwise_tensor::Tensor;

use crate::cases::Sampler;

#[derive(Default)]
pub struct Eager {
    /// Each output of each node, with its type and what it equals as a length.
    nodes: Vec<Vec<(Tensor, TensorType, Dim)>>,
}

impl Eager {
    pub fn tensor(&self, value: Value) -> &Tensor {
        &self.output(value).0
    }

    fn output(&self, value: Value) -> &(Tensor, TensorType, Dim) {
        &self.nodes[value.node.index()][usize::from(value.output)]
    }

    /// Adds a node, and gives its first output.
    fn push(&mut self, outputs: impl IntoIterator<Item = (Tensor, TensorType)>, as_length: Dim) -> Value {
        let node = NodeId(self.nodes.len() as u32);
        let named = |(output, (tensor, mut ty)): (u16, (Tensor, TensorType))| {
            for (axis, dim) in ty.dims.iter_mut().enumerate().filter(|(_, dim)| **dim == Dim::Unknown) {
                *dim = Dim::Of(Value { node, output }, axis as u8);
            }
            (tensor, ty, as_length)
        };
        self.nodes.push((0..).zip(outputs).map(named).collect());
        node.into()
    }

    /// An input with some of its lengths hidden: behind a new name, or that of an equal earlier length.
    pub fn input(&mut self, tensor: &Tensor, sampler: &mut Sampler) -> Value {
        let mut ty = TensorType::of(tensor);
        for (dim, &length) in ty.dims.iter_mut().zip(tensor.shape()) {
            let mut earlier =
                self.nodes.iter().flatten().flat_map(|(tensor, ty, _)| ty.dims.iter().zip(tensor.shape()));
            let equal = earlier.find(|&(dim, &other)| dim.known().is_none() && other == length);
            *dim = sampler.pick(&[*dim, *dim, Dim::Unknown, equal.map_or(Dim::Unknown, |(&dim, _)| dim)]);
        }
        self.push([(tensor.clone(), ty)], Dim::Unknown)
    }

    fn assert_fits(&self, op: &Pure, ty: &TensorType, tensor: &Tensor) {
        let holds = |(dim, &length): (&Dim, &usize)| match *dim {
            Dim::Of(source, axis) => self.tensor(source).shape()[usize::from(axis)] == length,
            _ => true,
        };
        assert!(
            ty.admits(tensor) && ty.dims.iter().zip(tensor.shape()).all(holds),
            "{op:?}: {ty:?} for {tensor:?}"
        );
    }
}

impl Builder for Eager {
    fn emit(&mut self, op: Pure, inputs: &[Value]) -> Result<Value, GraphError> {
        let types: Vec<_> = inputs.iter().map(|&input| self.type_of(input)).collect();
        let lengths: Vec<_> = inputs.iter().map(|&input| self.output(input).2).collect();
        let mut tensors: Vec<_> = inputs.iter().map(|&input| self.tensor(input).clone()).collect();
        let inferred = op.infer_knowing(&types, &lengths);
        let outputs = op.eval(&mut tensors).map_err(|error| GraphError {
            operation: op.name().into(),
            origin: Origin::default(),
            message: error.to_string(),
        })?;
        let inferred = inferred.unwrap_or_else(|error| panic!("{op:?} ran on {types:?}, despite: {error}"));
        assert_eq!(inferred.len(), outputs.len());
        inferred.iter().zip(&outputs).for_each(|(ty, tensor)| self.assert_fits(&op, ty, tensor));
        let as_length = op.as_length(&types);
        Ok(self.push(outputs.into_iter().zip(inferred), as_length))
    }

    fn type_of(&self, value: Value) -> &TensorType {
        &self.output(value).1
    }
}
