//! Large elementwise operations, a range of rows to each thread.

use rayon::prelude::*;
use stepwise_tensor::{Result, Tensor};

use crate::Pure;

/// A thread takes about this many elements at a time.
const CHUNK_ELEMENTS: usize = 1 << 14;
/// An operation with fewer chunks than this is not divided.
const FEWEST_CHUNKS: usize = 16;

/// It is divided if each input is a scalar or has the result's shape.
pub(super) fn evaluate(op: &Pure, mut inputs: Vec<Tensor>) -> Result<Tensor> {
    let shape = inputs.iter().map(Tensor::shape).max_by_key(|shape| shape.len()).unwrap_or_default().to_vec();
    let (rows, row_elements) =
        (shape.first().copied().unwrap_or(1), shape.iter().skip(1).copied().fold(1, usize::saturating_mul));
    let chunk_rows = CHUNK_ELEMENTS.div_ceil(row_elements.max(1));
    let is_plain = |input: &Tensor| !input.is_empty() && (input.shape().is_empty() || input.shape() == shape);
    if rows / chunk_rows < FEWEST_CHUNKS || !inputs.iter().all(is_plain) {
        return Ok(op.eval(&mut inputs)?.remove(0));
    }
    let chunk = |index: usize| -> Result<Tensor> {
        let range = index * chunk_rows..rows.min((index + 1) * chunk_rows);
        let part = |x: &Tensor| if x.shape().is_empty() { x.clone() } else { x.slice_rows(range.clone()) };
        Ok(op.eval(&mut Vec::from_iter(inputs.iter().map(part)))?.remove(0))
    };
    let first = chunk(0)?;
    let mut whole = Tensor::scratch(first.dtype(), &shape)?;
    let chunks = whole.bytes_mut().par_chunks_mut(first.bytes().len()).enumerate();
    let fill =
        |(index, bytes): (usize, &mut [u8])| chunk(index).map(|it| bytes.copy_from_slice(it.bytes())).err();
    chunks.find_map_first(fill).map_or(Ok(whole), Err)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ops::BinaryOp;

    #[test]
    fn a_divided_operation_equals_the_whole_one() {
        let rows = 100_003;
        let x = Tensor::from_slice(&[rows, 3], &Vec::from_iter((0..3 * rows).map(|n| n as f32))).unwrap();
        let column = Tensor::from_slice(&[rows, 1], &x.values::<f32>()[..rows]).unwrap();
        for other in [x.clone(), Tensor::scalar(7e4f32), column] {
            for op in [BinaryOp::Mul, BinaryOp::Lt].map(Pure::from) {
                let inputs = vec![other.clone(), x.clone()];
                assert_eq!(op.eval(&mut inputs.clone()).unwrap()[0], evaluate(&op, inputs).unwrap());
            }
        }
    }
}
