//! The answer to a read, or a step's fetch, for NumPy to see without a copy.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use stepwise_tensor::{DType, Tensor};

use crate::convert::to_numpy;

/// The base of such an array, which keeps its memory.
#[pyclass(frozen, module = "stepwise._core")]
struct Rows {
    tensor: Tensor,
    /// That of its bytes, which only NumPy uses from now on.
    address: usize,
}

#[pymethods]
impl Rows {
    #[getter]
    fn __array_interface__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let (interface, dtype) = (PyDict::new(py), self.tensor.dtype());
        interface.set_item("version", 3)?;
        interface.set_item("typestr", format!("<u{}", dtype.size()))?;
        interface.set_item("shape", PyTuple::new(py, self.tensor.shape())?)?;
        interface.set_item("data", (self.address, false))?;
        Ok(interface)
    }
}

/// An array that nothing else holds. Only plain numbers are handed over without a copy, since NumPy's booleans must be 0 or 1.
pub(super) fn view(py: Python<'_>, mut rows: Tensor) -> PyResult<Bound<'_, PyAny>> {
    if !matches!(rows.dtype(), DType::I32 | DType::I64 | DType::F32 | DType::F64)
        || rows.bytes().len() <= stepwise_protocol::parcel::INLINE_BYTES
        || !rows.is_exclusive()
    {
        return to_numpy(py, &rows);
    }
    let dtype = rows.dtype().name();
    let base = Rows { address: rows.bytes_mut().as_mut_ptr() as usize, tensor: rows };
    py.import("numpy")?.call_method1("asarray", (base,))?.call_method1("view", (dtype,))
}
