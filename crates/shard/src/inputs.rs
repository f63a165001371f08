//! Checks an update's inputs.

use stepwise_tensor::{DType, Result, Tensor, TensorError};

pub(super) fn expect(x: &Tensor, dtype: DType, shape: &[usize]) -> Result<()> {
    if x.dtype() == dtype && x.shape() == shape {
        return Ok(());
    }
    Err(TensorError::Mismatch(format!("expected {dtype} {shape:?}, but got {} {:?}", x.dtype(), x.shape())))
}
