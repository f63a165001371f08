//! `stepwise._core`: the private extension module behind the Python package.

mod columns;
mod convert;
mod data;
mod graph;
mod ids;
mod masks;
mod recycler;
mod serving;
mod session;
mod signals;
mod stages;

use pyo3::prelude::*;

/// The machine's memory, or this process's control group's if that is less.
#[pyfunction]
fn memory_bytes() -> u64 {
    stepwise_client::memory_bytes()
}

#[pymodule]
fn _core(module: &Bound<'_, PyModule>) -> PyResult<()> {
    stepwise_tensor::use_pool(Box::new(recycler::Recycler));
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add_class::<graph::PyGraph>()?;
    module.add_class::<graph::PyStep>()?;
    module.add_function(wrap_pyfunction!(memory_bytes, module)?)?;
    data::register(module)?;
    serving::register(module)?;
    session::register(module)
}
