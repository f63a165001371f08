//! Operations that do the work of several ordinary ones in one kernel.
//!
//! Each states its definition in ordinary operations, and its kernel gives the same bits, but for the sign of a zero. Most name a
//! fused operation for their usual gradients. Any other gradient, such as a second one, is that of the definition.

mod attention;
mod gelu;
mod layer_norm;
mod sums;
mod tape;

use stepwise_tensor::{Result, ensure};

pub use self::attention::{Attention, AttentionGradient};
pub use self::gelu::{Gelu, GeluGradient};
pub use self::layer_norm::{LayerNorm, LayerNormGradient};
pub use self::sums::{SoftmaxGradient, SumOverStack};
use super::backward::{Backward, Builder, Call, Emitted};
use super::operation::{Inputs, Operation};
use super::rules::unify_all;
use crate::{GraphError, Pure, TensorType, Value};

/// One value for each output.
type Defined = std::result::Result<Vec<Value>, GraphError>;
/// One for each input that was asked for. `None` is zero.
type Gradients = std::result::Result<Vec<Option<Value>>, GraphError>;

trait Fused {
    /// Emits the ordinary operations that it stands for. The first input is a float, and `back.number` has its type.
    fn define(&self, back: &Backward<'_>) -> Defined;

    /// The operation that takes these inputs and the output's gradient, and gives the gradients of the first so many inputs.
    fn backward(&self) -> Option<(Pure, usize)> {
        None
    }

    /// An input, broadcast as far as that operation's kernel works its gradient out before it sums it. `grad` is the output's gradient.
    fn stretched(&self, back: &Backward<'_>, input: usize, _grad: Value) -> Emitted {
        Ok(back.inputs[input])
    }
}

impl Pure {
    fn fused(&self) -> Option<&dyn Fused> {
        Some(match self {
            Self::Attention(op) => op,
            Self::AttentionGradient(op) => op,
            Self::Gelu(op) => op,
            Self::GeluGradient(op) => op,
            Self::LayerNorm(op) => op,
            Self::LayerNormGradient(op) => op,
            Self::SoftmaxGradient(op) => op,
            Self::SumOverStack(op) => op,
            _ => return None,
        })
    }

    /// Whether it stands for several ordinary operations.
    pub fn is_fused(&self) -> bool {
        self.fused().is_some()
    }

    /// Emits what a fused operation stands for, on inputs that passed [`Self::infer`].
    pub fn define(&self, builder: &mut dyn Builder, inputs: &[Value]) -> Defined {
        define(self.fused().expect("it is fused"), builder, inputs)
    }

    /// Emits the gradients of the `wanted` inputs of a fused operation, from those of some of its outputs.
    pub fn fused_gradients(
        &self,
        builder: &mut dyn Builder,
        inputs: &[Value],
        grads: &[(usize, Value)],
        wanted: &[usize],
    ) -> Gradients {
        let op = self.fused().expect("it is fused");
        match (op.backward(), grads) {
            (Some((backward, count)), &[(0, grad)]) if wanted.iter().all(|&input| input < count) => {
                let found = builder.emit_fused(backward, &[inputs, &[grad]].concat(), count)?;
                Ok(wanted.iter().map(|&input| Some(found[input])).collect())
            }
            _ => tape::differentiate(op, builder, inputs, grads, wanted),
        }
    }
}

fn define(op: &dyn Fused, builder: &mut dyn Builder, inputs: &[Value]) -> Defined {
    op.define(&Backward::new(builder, Call { inputs, output: inputs[0], grad: inputs[0] }))
}

/// The definition of the operation that `forward` names for its gradients.
fn define_backward(forward: &dyn Fused, back: &Backward<'_>) -> Defined {
    let (&grad, inputs) = back.inputs.split_last().expect("it has been checked");
    let wanted = Vec::from_iter(0..forward.backward().expect("it names one").1);
    let stretched: Defined = (0..inputs.len()).map(|at| forward.stretched(back, at, grad)).collect();
    let stretched = stretched?;
    let found = back
        .with_builder(|builder| tape::differentiate(forward, builder, &stretched, &[(0, grad)], &wanted))?;
    let summed = |(at, found): (usize, Option<Value>)| match found {
        Some(found) if stretched[at] == inputs[at] => Ok(found),
        Some(found) => back.sum_like(found, &back.dims(stretched[at]), inputs[at]),
        None => back.zeros_like(inputs[at]),
    };
    found.into_iter().enumerate().map(summed).collect()
}

/// The shape rule of the operation that `forward` names for its gradients.
fn infer_backward(forward: &(impl Fused + Operation), inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
    let types = &inputs.types[..inputs.types.len().saturating_sub(1)];
    let (output, grad) = (forward.infer(Inputs { types, ..inputs })?.remove(0), inputs.types[types.len()]);
    ensure!(output.dtype == grad.dtype, "types {} and {} differ", output.dtype, grad.dtype);
    unify_all(&output.dims, &grad.dims)?;
    Ok(types[..forward.backward().expect("it names one").1].iter().map(|&ty| ty.clone()).collect())
}

/// Refuses inputs that are not all floats of one type.
fn check_floats(types: &[&TensorType]) -> Result<()> {
    for ty in types {
        stepwise_tensor::kernels::check_float(ty.dtype)?;
        ensure!(ty.dtype == types[0].dtype, "types {} and {} differ", types[0].dtype, ty.dtype);
    }
    Ok(())
}
