//! Puts the bags of a table's several lookups end to end.

use stepwise_program::BagPart;
use stepwise_tensor::cancel::Cancellable;
use stepwise_tensor::{DType, Result, Tensor, TensorError, kernels};

use super::{ids_in, runs};
use crate::exchange::{concat, mismatch};

/// Gives a value for each bag, and the bags' runs.
pub(crate) fn join_bags(parts: &[BagPart], row: &[usize], inputs: &[Tensor]) -> Result<[Tensor; 2]> {
    let (mut inputs, mut all_values, mut all_runs) = (inputs.iter(), Vec::new(), Vec::new());
    let mut next = || inputs.next().ok_or_else(|| mismatch("the plan gave it too few inputs"));
    let (mut bags_before, mut ids_before) = (0, 0);
    for part in parts {
        let (mut runs, values) = match part {
            BagPart::Singles => {
                next().and_then(|values| Ok((even_runs(values.rows(), 1)?, values.clone())))?
            }
            BagPart::Ragged => (runs(next()?)?, next()?.clone()),
            BagPart::Even => {
                let ids = next()?;
                let (&length, outer) = ids.shape().split_last().expect("the bags lie along an axis");
                let values = kernels::broadcast_to(next()?, &[outer, &[length.min(1)], row].concat())?;
                let bags = ids.len() / length.max(1);
                (even_runs(bags, length)?, values.reshaped(&[&[bags], row].concat())?)
            }
        };
        let (size, ids) = (values.rows(), ids_in(&runs));
        for [segment, end] in runs.values_mut::<i64>().as_chunks_mut().0.iter_mut().cancellable() {
            if !(-(size as i64)..size as i64).contains(segment) {
                return Err(TensorError::OutOfRange { index: *segment, size });
            }
            *segment += bags_before + if *segment < 0 { size as i64 } else { 0 };
            *end += ids_before;
        }
        (bags_before, ids_before) = (bags_before + size as i64, ids_before + ids as i64);
        all_values.push(values);
        all_runs.push(runs);
    }
    Ok([concat(&all_values)?, concat(&all_runs)?])
}

fn even_runs(bags: usize, length: usize) -> Result<Tensor> {
    let mut runs = Tensor::scratch(DType::I64, &[bags, 2])?;
    for (run, bag) in runs.values_mut::<i64>().as_chunks_mut().0.iter_mut().zip(0..).cancellable() {
        *run = [bag, (bag + 1) * length as i64];
    }
    Ok(runs)
}
