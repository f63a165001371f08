//! What must hold for every pure operation, tried on random calls. Values are compared with NumPy from Python.

mod cancels;
mod cases;
mod eager;
mod lengths;

use std::collections::BTreeSet;

use cases::{Case, Sampler, Values};
use eager::Eager;
use proptest::test_runner::{RngAlgorithm, TestRng};
use stepwise_graph::ops::{BinaryOp, Builder, Call, Known, Prepared, UnaryOp};
use stepwise_graph::{Pure, TensorType};
use stepwise_tensor::kernels::{self, Isa};
use stepwise_tensor::{DType, Form, Tensor, TensorError};

const SMALL: &[usize] = &[0, 1, 1, 2, 2, 3, 3, 4];
/// Around the widths of vectors and tiles.
const AWKWARD: &[usize] = &[1, 2, 3, 5, 7, 16, 17, 35];
/// The distinct names among the operations, so that a generator that stops reaching some is noticed.
const NAMES: usize = 113;
/// Those that take floats to floats, but for `stop_gradient` and `no_gradient`.
const DIFFERENTIABLE_NAMES: usize = 76;

/// Tries `count` calls, and gives the names of the operations for which `check` found something to test.
fn try_calls(
    count: usize,
    values: Values,
    lengths: &'static [usize],
    check: fn(&Case, &mut Sampler) -> bool,
) -> BTreeSet<&'static str> {
    stepwise_tensor::limit_tensor_bytes(cases::MOST_TENSOR_BYTES);
    let mut sampler = Sampler { rng: TestRng::deterministic_rng(RngAlgorithm::XorShift), values, lengths };
    let mut tested = BTreeSet::new();
    for _ in 0..count {
        let case = sampler.case();
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| check(&case, &mut sampler))) {
            Ok(applied) => tested.extend(applied.then_some(case.op.name())),
            Err(_) => panic!("failed on {case:#?}"),
        }
    }
    tested
}

fn eval(op: &Pure, inputs: &[Tensor]) -> Result<Vec<Tensor>, TensorError> {
    op.eval(&mut inputs.to_vec()).map(|outputs| outputs.into_vec())
}

fn types(case: &Case) -> Vec<TensorType> {
    case.inputs.iter().map(TensorType::of).collect()
}

/// A copy that nothing else holds, so many elements into its buffer.
fn exclusive_copy(tensor: &Tensor, offset: usize) -> Tensor {
    let flat =
        [Tensor::zeros(tensor.dtype(), &[offset + 1]).unwrap(), tensor.reshaped(&[tensor.len()]).unwrap()];
    let padded = kernels::concat(&flat, 0).unwrap();
    padded.slice_rows(offset + 1..padded.len()).reshaped(tensor.shape()).unwrap()
}

#[test]
fn nothing_panics_and_shape_rules_agree_with_kernels() {
    let tested = try_calls(200_000, Values::Hostile, SMALL, |case, sampler| {
        let mut graph = Eager::default();
        let inputs: Vec<_> = case.inputs.iter().map(|input| graph.input(input, sampler)).collect();
        graph.emit(case.op.clone(), &inputs).is_ok()
    });
    assert_eq!(tested.len(), NAMES, "{tested:?}");
}

#[test]
fn a_call_with_known_shapes_fails_late_only_because_of_its_values() {
    try_calls(100_000, Values::Hostile, SMALL, |case, _| {
        let types = types(case);
        let accepted = case.op.infer(&types.iter().collect::<Vec<_>>()).is_ok();
        if accepted && let Err(error) = eval(&case.op, &case.inputs) {
            assert!(case.op.can_fail() || matches!(error, TensorError::TooLarge(_)), "{error}");
        }
        let shapes: Vec<_> = case.inputs.iter().map(Tensor::shape).collect();
        assert!(case.op.cost(&shapes, &shapes) > 0.0);
        accepted
    });
}

/// An executor trusts the estimate to keep an operation with a huge output off its main thread.
#[test]
fn the_effort_of_an_operation_covers_what_it_writes_beyond_its_inputs() {
    let tested = try_calls(30_000, Values::Hostile, AWKWARD, |case, _| {
        let effort = case.op.effort(&case.inputs);
        let Ok(outputs) = eval(&case.op, &case.inputs) else { return false };
        let held = if let Pure::Constant(value) = &case.op { value.len() } else { 0 };
        let read = held + case.inputs.iter().map(Tensor::len).sum::<usize>();
        let written = outputs.iter().map(Tensor::len).max().unwrap_or(0);
        assert!(
            written <= read.max(1) || 4.0 * effort >= written as f64,
            "{effort} ns for {written} elements"
        );
        true
    });
    assert_eq!(tested.len(), NAMES, "{tested:?}");
}

#[test]
fn bits_do_not_depend_on_instruction_set_alignment_or_reuse() {
    let tested = try_calls(30_000, Values::Hostile, AWKWARD, |case, sampler| {
        let before: Vec<_> = case.inputs.iter().map(|input| exclusive_copy(input, 0)).collect();
        Isa::Portable.limit_this_thread();
        let expected = eval(&case.op, &case.inputs);
        assert_eq!(case.inputs, before, "a shared input was overwritten");
        for isa in Isa::ALL {
            isa.limit_this_thread();
            let vary = |input: &Tensor| {
                if sampler.one_in(3) { input.clone() } else { exclusive_copy(input, sampler.below(16)) }
            };
            let mut inputs: Vec<_> = case.inputs.iter().map(vary).collect();
            assert_eq!(case.op.eval(&mut inputs).map(|outputs| outputs.into_vec()), expected, "{isa:?}");
        }
        expected.is_ok()
    });
    assert_eq!(tested.len(), NAMES, "{tested:?}");
}

#[test]
fn a_prepared_operation_gives_the_same_bits_or_refuses() {
    let check = |case: &Case, sampler: &mut Sampler| {
        let Ok(Ok([output])) = eval(&case.op, &case.inputs).map(<[Tensor; 1]>::try_from) else {
            return false;
        };
        let (forms, form) = (Vec::from_iter(case.inputs.iter().map(Form::of)), Form::of(&output));
        let known = forms
            .iter()
            .zip(&case.inputs)
            .map(|(form, x)| Known { form, value: sampler.one_in(2).then_some(x) });
        let known: Vec<Known> = known.collect();
        let Some(prepared) = case.op.prepare(&known, &form) else { return false };
        // Whatever it was not told the value of may change.
        let turned = |(x, known): (&Tensor, &Known)| {
            let mut x = x.clone();
            if known.value.is_none() {
                let size = x.dtype().size();
                x.bytes_mut().rotate_left(size);
            }
            x
        };
        for inputs in [case.inputs.clone(), case.inputs.iter().zip(&known).map(turned).collect()] {
            let (mut made, bytes) = (output.clone(), Vec::from_iter(inputs.iter().map(Tensor::bytes)));
            made.bytes_mut().fill(0xa5);
            let made = match &prepared {
                Prepared::View => inputs[0].reshaped(&form.shape).ok(),
                Prepared::Call(kernel) => kernel(made.bytes_mut(), &bytes).ok().map(|()| made),
            };
            assert_eq!(
                made,
                eval(&case.op, &inputs).ok().and_then(|mut all| all.pop()).filter(|x| form.fits(x))
            );
        }
        true
    };
    let tested = [SMALL, AWKWARD].map(|lengths| try_calls(30_000, Values::Hostile, lengths, check));
    assert!(
        ["add", "cast", "concat", "gather", "matmul", "pad", "sum"]
            .iter()
            .all(|name| tested[1].contains(name))
    );
}

#[test]
fn a_rowwise_operation_gives_the_same_rows_from_a_slice() {
    let tested = try_calls(30_000, Values::Hostile, AWKWARD, |case, sampler| {
        let types = types(case);
        let (true, Ok(whole)) =
            (case.op.is_rowwise(&types.iter().collect::<Vec<_>>()), eval(&case.op, &case.inputs))
        else {
            return false;
        };
        let rank = case.inputs.iter().map(|input| input.shape().len()).max();
        let end = sampler.below(whole[0].rows() + 1);
        let rows = sampler.below(end + 1)..end;
        let part =
            |x: &Tensor| if Some(x.shape().len()) == rank { x.slice_rows(rows.clone()) } else { x.clone() };
        let parts: Vec<_> = case.inputs.iter().map(part).collect();
        assert_eq!(eval(&case.op, &parts).unwrap(), [whole[0].slice_rows(rows)]);
        true
    });
    assert!(["add", "rsqrt", "select", "mean", "matmul", "reshape"].iter().all(|name| tested.contains(name)));
}

#[test]
fn a_fused_operation_gives_the_bits_of_its_definition() {
    let check = |case: &Case, sampler: &mut Sampler| {
        let (true, Ok(outputs)) = (case.op.is_fused(), eval(&case.op, &case.inputs)) else { return false };
        let mut graph = Eager::default();
        let inputs: Vec<_> = case.inputs.iter().map(|input| graph.input(input, sampler)).collect();
        let defined = case.op.define(&mut graph, &inputs).unwrap();
        assert_eq!(defined.len(), outputs.len());
        let grad = case.inputs.last().unwrap();
        let unsigned = |x: &Tensor| {
            kernels::binary(BinaryOp::Add, &mut x.clone(), &mut Tensor::zeros(x.dtype(), &[]).unwrap())
        };
        for (output, &defined) in outputs.iter().zip(&defined) {
            assert_eq!(output.shape(), graph.tensor(defined).shape());
            if !grad.is_empty() {
                assert_eq!(unsigned(output), unsigned(graph.tensor(defined)));
            }
        }
        true
    };
    for lengths in [SMALL, AWKWARD, &[1, 2, 3, 70]] {
        assert_eq!(try_calls(20_000, Values::Hostile, lengths, check).len(), 8);
    }
}

/// The slope of `sum(weights × output)` along one element of one input, unless it has a kink or a gap there.
fn slope(case: &Case, weights: &[f64], input: usize, element: usize) -> Option<f64> {
    const NUDGE: f64 = 1e-6;
    let at = |nudge: f64| {
        let mut inputs = case.inputs.clone();
        inputs[input].values_mut::<f64>()[element] += nudge;
        let output = eval(&case.op, &inputs).unwrap().remove(0);
        output.values::<f64>().iter().zip(weights).map(|(y, weight)| y * weight).sum::<f64>()
    };
    let (left, right) = ((at(0.0) - at(-NUDGE)) / NUDGE, (at(NUDGE) - at(0.0)) / NUDGE);
    ((left - right).abs() < 1e-3 * (1.0 + left.abs())).then_some((left + right) / 2.0)
}

#[test]
fn gradients_match_finite_differences_when_lengths_vary() {
    let tested = try_calls(30_000, Values::Smooth, SMALL, |case, sampler| {
        let mut graph = Eager::default();
        let inputs: Vec<_> = case.inputs.iter().map(|input| graph.input(input, sampler)).collect();
        let Ok(output) = graph.emit(case.op.clone(), &inputs) else { return false };
        let y = graph.tensor(output).clone();
        if !y.dtype().is_float() || y.len() > 1000 {
            return false;
        }
        let weights: Vec<f64> = (0..y.len()).map(|_| 0.5 + sampler.below(100) as f64 / 100.0).collect();
        let grad = graph.input(&Tensor::from_slice(y.shape(), &weights).unwrap(), sampler);
        let mut compared = false;
        for (input, x) in case.inputs.iter().enumerate().filter(|(_, x)| x.dtype().is_float()) {
            let gradient =
                case.op.gradient(&mut graph, Call { inputs: &inputs, output, grad }, input).unwrap();
            let zeroes = Tensor::zeros(x.dtype(), x.shape()).unwrap();
            let gradient = gradient.map_or(&zeroes, |gradient| graph.tensor(gradient));
            assert_eq!(gradient.shape(), x.shape());
            let element = sampler.below(x.len());
            if let Some(expected) = (!x.is_empty()).then(|| slope(case, &weights, input, element)).flatten() {
                let got = gradient.values::<f64>()[element];
                assert!(
                    (got - expected).abs() < 1e-4 * (1.0 + expected.abs()),
                    "input {input}: {got} for {expected}"
                );
                compared = true;
            }
        }
        compared
    });
    assert_eq!(tested.len(), DIFFERENTIABLE_NAMES, "{tested:?}");
}

#[test]
fn a_function_that_is_slow_on_extreme_arguments_has_more_effort() {
    let x = Tensor::zeros(DType::F64, &[1000]).unwrap();
    let effort = |op: Pure, inputs| op.effort(&vec![x.clone(); inputs]);
    assert!(effort(UnaryOp::Tan.into(), 1) >= 10.0 * effort(UnaryOp::Neg.into(), 1));
    assert!(effort(BinaryOp::Mod.into(), 2) >= 10.0 * effort(BinaryOp::Add.into(), 2));
}
