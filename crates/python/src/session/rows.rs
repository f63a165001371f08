//! The answer to a read, for NumPy to see without a copy.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use stepwise_tensor::{DType, Tensor};

use crate::convert::to_numpy;

/// The base of such an array, which keeps its memory.
#[pyclass(frozen, module = "stepwise._core")]
struct Rows(Tensor);

#[pymethods]
impl Rows {
    #[getter]
    fn __array_interface__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let (interface, dtype) = (PyDict::new(py), self.0.dtype());
        interface.set_item("version", 3)?;
        interface.set_item("typestr", format!("<u{}", dtype.size()))?;
        interface.set_item("shape", PyTuple::new(py, self.0.shape())?)?;
        interface.set_item("data", (self.0.bytes().as_ptr() as usize, true))?;
        Ok(interface)
    }
}

/// An array that may be read-only. Only plain numbers are shared, since NumPy's booleans must be 0 or 1.
pub(super) fn view(py: Python<'_>, rows: Tensor) -> PyResult<Bound<'_, PyAny>> {
    if !matches!(rows.dtype(), DType::I32 | DType::I64 | DType::F32 | DType::F64)
        || rows.bytes().len() <= stepwise_protocol::parcel::INLINE_BYTES
    {
        return to_numpy(py, &rows);
    }
    let dtype = rows.dtype().name();
    py.import("numpy")?.call_method1("asarray", (Rows(rows),))?.call_method1("view", (dtype,))
}
