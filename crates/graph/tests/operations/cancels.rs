//! Every operation stops soon after it is cancelled, whichever of its axes is the long one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use proptest::test_runner::{RngAlgorithm, TestRng};
use stepwise_tensor::cancel::{CancelToken, STRETCH};
use stepwise_tensor::{DType, Tensor, kernels};

use crate::cases::{Case, Sampler, Values};
use crate::eval;

/// The length of the axes that are to be made long.
const MARK: usize = 7;

/// A few valid calls of each operation for each layout of its first input, in which one axis has been made `length` long.
fn long_calls(length: usize) -> impl Iterator<Item = Case> {
    let rng = TestRng::deterministic_rng(RngAlgorithm::XorShift);
    let mut sampler = Sampler { rng, values: Values::Hostile, lengths: &[1, 2, MARK] };
    let ids =
        Tensor::from_slice(&[length], &Vec::from_iter((0..length).map(|at| (at % MARK) as i32))).unwrap();
    let marks = |input: &Tensor| input.shape().iter().filter(|&&length| length == MARK).count();
    let lengthen = move |input: &Tensor| match input.shape().iter().position(|&length| length == MARK) {
        Some(axis) => kernels::gather(input, &ids, axis).ok(),
        None => Some(input.clone()),
    };
    let mut tried = BTreeSet::new();
    (0..30_000).filter_map(move |_| {
        let Case { op, inputs } = sampler.case();
        let first = inputs.first().filter(|first| marks(first) == 1 && first.len() <= 2 * MARK)?;
        let outputs = eval(&op, &inputs).ok()?;
        let is_modest = inputs.iter().chain(&outputs).all(|it| marks(it) <= 1 && it.len() <= 4 * MARK);
        let is_reduced = outputs.iter().all(|output| marks(output) == 0);
        let layout = (first.shape()[0] == MARK, is_reduced, is_reduced && first.dtype().is_float());
        (is_modest && tried.insert((op.name(), layout))).then_some(())?;
        Some(Case { op, inputs: inputs.iter().map(&lengthen).collect::<Option<_>>()? })
    })
}

#[test]
fn no_long_call_runs_to_its_end_once_it_is_cancelled() {
    let (token, mut stopped, mut finished) = (CancelToken::default(), BTreeSet::new(), BTreeSet::new());
    token.cancel();
    for Case { op, inputs } in long_calls(STRETCH + STRETCH / 8) {
        let mut outputs = None;
        token.run(|| outputs = Some(eval(&op, &inputs)));
        let is_view = |output: &Tensor| {
            inputs.iter().any(|it| it.bytes().as_ptr_range().contains(&output.bytes().as_ptr()))
        };
        // A search of booleans ends at the first that is true, and an operation may only pass its input on, or pick a little of it.
        let is_brief = |outputs: &[Tensor]| {
            outputs.iter().all(|output| is_view(output) || output.is_empty())
                || inputs[0].dtype() == DType::Bool && op.name().starts_with("argm")
                || ["dim", "slice", "gather", "take_along_axis"].contains(&op.name())
                    && outputs[0].len() < STRETCH
        };
        match outputs {
            None => _ = stopped.insert(op.name()),
            Some(Ok(outputs)) if !is_brief(&outputs) => {
                _ = finished.insert(format!("{op:?} of {:?}", inputs[0].shape()))
            }
            Some(_) => {}
        }
    }
    assert!(finished.is_empty(), "{finished:#?}");
    assert!(stopped.len() > 70, "{stopped:?}");
}

/// A call may look for a cancel in one of its passes and not in another, which only a clock can show.
#[test]
#[ignore = "it is a measurement, and takes minutes"]
fn measure_how_long_cancelled_calls_run_on() {
    let mut longest = BTreeMap::<_, (Duration, Duration)>::new();
    for Case { op, inputs } in long_calls(32 * STRETCH) {
        let began = Instant::now();
        drop(eval(&op, &inputs));
        let whole = began.elapsed();
        for share in [0.05, 0.4, 0.8] {
            let token = CancelToken::default();
            let delay = std::thread::scope(|scope| {
                let call = scope.spawn(|| (token.run(|| eval(&op, &inputs)), Instant::now()).1);
                std::thread::sleep(whole.mul_f64(share));
                token.cancel();
                let cancelled = Instant::now();
                call.join().unwrap().saturating_duration_since(cancelled)
            });
            let entry = longest.entry(op.name()).or_default();
            *entry = (delay, whole).max(*entry);
        }
    }
    longest.iter().for_each(|(name, (delay, whole))| println!("{name}: {delay:.1?} of {whole:.1?}"));
}
