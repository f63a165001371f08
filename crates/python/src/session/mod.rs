//! The native half of Python's sessions: a connection to a cluster, and the serial interpreter.

mod connection;
mod feeds;
mod outcome;
mod rows;
mod serial;
mod upload;

use pyo3::prelude::*;

pub(crate) use self::outcome::exception;

pub(crate) fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("HISTORY_PAGE", stepwise_protocol::client::HISTORY_PAGE)?;
    module.add_class::<connection::Connection>()?;
    module.add_class::<feeds::Feeds>()?;
    module.add_class::<upload::UploadLink>()?;
    module.add_class::<serial::Stop>()?;
    module.add_class::<serial::PyInterpreter>()
}
