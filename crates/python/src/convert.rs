//! NumPy arrays to tensors and back. Both ways copy, so neither side ever sees the other's later writes.

use numpy::{
    PyArray, PyArrayDescrMethods, PyArrayDyn, PyArrayMethods, PyUntypedArray, PyUntypedArrayMethods,
};
use pyo3::exceptions::{PyMemoryError, PyTypeError};
use pyo3::prelude::*;
use stepwise_tensor::{DType, Element, Tensor, bf16, f16};

/// A copy of a NumPy array of one of the supported types.
pub(crate) fn to_tensor(array: &Bound<'_, PyAny>) -> PyResult<Tensor> {
    let array = array.cast::<PyUntypedArray>()?;
    let dtype = array.dtype();
    match (dtype.kind(), dtype.itemsize()) {
        // As bytes, because a NumPy boolean may hold any byte and a Rust one may not.
        (b'b', 1) => copy::<u8>(&array.call_method1("view", ("uint8",))?),
        (b'i', 4) => copy::<i32>(array),
        (b'i', 8) => copy::<i64>(array),
        (b'f', 2) => copy::<f16>(array),
        (b'V', 2) => copy::<bf16>(array),
        (b'f', 4) => copy::<f32>(array),
        (b'f', 8) => copy::<f64>(array),
        _ => Err(PyTypeError::new_err(format!("a tensor cannot hold {dtype}"))),
    }
}

fn copy<T: Element + numpy::Element>(array: &Bound<'_, PyAny>) -> PyResult<Tensor> {
    let typed = array.cast::<PyArrayDyn<T>>()?.try_readonly()?;
    match typed.as_slice() {
        Ok(values) if typed.is_c_contiguous() => Tensor::from_slice(typed.shape(), values)
            .map_err(|error| PyMemoryError::new_err(error.to_string())),
        _ => copy::<T>(&array.call_method1("copy", ("C",))?),
    }
}

/// A copy of a tensor as a NumPy array.
pub(crate) fn to_numpy<'py>(py: Python<'py>, tensor: &Tensor) -> PyResult<Bound<'py, PyAny>> {
    fn shaped<'py, T: numpy::Element>(
        py: Python<'py>,
        values: &[T],
        shape: &[usize],
    ) -> PyResult<Bound<'py, PyAny>> {
        Ok(PyArray::from_slice(py, values).reshape(shape)?.into_any())
    }
    let shape = tensor.shape();
    match tensor.dtype() {
        DType::Bool => shaped(py, &tensor.bytes().iter().map(|&byte| byte != 0).collect::<Vec<_>>(), shape),
        DType::I32 => shaped(py, tensor.values::<i32>(), shape),
        DType::I64 => shaped(py, tensor.values::<i64>(), shape),
        DType::F16 => shaped(py, tensor.values::<f16>(), shape),
        DType::BF16 => shaped(py, tensor.values::<bf16>(), shape),
        DType::F32 => shaped(py, tensor.values::<f32>(), shape),
        DType::F64 => shaped(py, tensor.values::<f64>(), shape),
    }
}
