//! Runs [stages](stepwise_graph::ops::Stage) in a Python process, whose half is `python/stepwise/_stages/serve.py`.
//!
//! Nothing that the process does is trusted. Tensors are copied to it and from it through a file in memory that only the two have, so
//! it cannot reach a tensor of the caller's, and its results cannot change once they have been checked. On a cluster of several
//! users it is also in a `sandbox`.

mod interpreter;
mod mailbox;
mod process;
mod runner;
mod sandbox;
mod usage;

pub use interpreter::{Interpreter, Packages};
pub use runner::Runner;
pub use sandbox::{SANDBOX_COMMAND, run_sandbox};
use stepwise_tensor::TensorError;
pub use usage::Usage;

/// Why a call gave no results.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// The code raised an exception or gave a wrong result, or there is no room for that. The process can go on.
    #[error(transparent)]
    Failed(#[from] TensorError),
    /// The process has ended, or must be ended.
    #[error("its Python process {0}")]
    Broken(String),
    /// The forward pass ran in a process that has ended since, through no fault of this call.
    #[error("its Python process ended between the forward pass and the gradient")]
    LostTape,
}

impl From<std::io::Error> for Fault {
    fn from(error: std::io::Error) -> Self {
        Self::Broken(format!("cannot be reached: {error}"))
    }
}
