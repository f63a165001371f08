//! Tells a mask of zeroes and ones from one that may be meant to be added to scores.
//!
//! With nothing to hide, the second kind is all zeroes, as the first is with nothing to show. So values cannot tell.

use std::collections::BTreeSet;

use stepwise_graph::{Graph, Op, Pure, Value};
use stepwise_tensor::{DType, kernels};

/// Whether a value only rearranges and combines booleans, integers from outside, and fixed zeroes and ones.
pub fn is_indicator(graph: &Graph, mask: Value) -> bool {
    let (mut pending, mut seen, mut may_be_one) = (vec![mask], BTreeSet::new(), false);
    while let Some(value) = pending.pop() {
        let (node, dtype) = (graph.node(value.node), graph.type_of(value).dtype);
        if !seen.insert((value.node.0, value.output)) {
            continue;
        }
        match (&node.op, operands(&node.op, &node.inputs)) {
            _ if dtype == DType::Bool => may_be_one = true,
            (_, Some(operands)) => pending.extend(operands),
            (Op::Pure(Pure::Constant(tensor)), _) => {
                let Ok(tensor) = kernels::cast(tensor, DType::F64) else { return false };
                let numbers = tensor.values::<f64>();
                if numbers.iter().any(|&it| it != 0.0 && it != 1.0) {
                    return false;
                }
                may_be_one |= numbers.is_empty() || numbers.contains(&1.0);
            }
            (Op::Pure(Pure::OneHot(_)), _) => may_be_one = true,
            _ if dtype.is_integer() => may_be_one = true,
            _ => return false,
        }
    }
    may_be_one
}

/// The inputs that give an operation's numbers, if it is one by which masks are moved or combined.
fn operands<'a>(op: &Op, inputs: &'a [Value]) -> Option<&'a [Value]> {
    use Pure::*;
    match op {
        Op::Split { .. } | Op::SplitBy | Op::Join => inputs.get(..1),
        Op::Pure(
            BroadcastTo(_) | Cast(_) | ExpandDims(_) | Gather(_) | Identity(_) | Pad(_) | Repeat(_)
            | Reshape(_) | Slice(_) | Squeeze(_) | StopGradient(_) | TakeAlongAxis(_) | Transpose(_),
        ) => inputs.get(..1),
        Op::Pure(Check(_) | Select(_)) => inputs.get(1..),
        Op::Pure(Concat(_) | Matmul(_)) => Some(inputs),
        Op::Pure(op @ Binary(_)) if matches!(op.name(), "add" | "sub" | "mul" | "min" | "max") => {
            Some(inputs)
        }
        _ => None,
    }
}
