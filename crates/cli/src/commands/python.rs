//! The commands that are written in Python, against the public API.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Context;
use clap::Args;

/// Arguments for Python to parse.
#[derive(Args)]
pub struct Forwarded {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    pub(super) arguments: Vec<OsString>,
}

impl Forwarded {
    /// Becomes `python -m MODULE`.
    pub fn run(self, module: &str) -> anyhow::Result<()> {
        let python = crate::process::python()?;
        let error = Command::new(&python).args(["-m", module]).args(self.arguments).exec();
        Err(error).with_context(|| format!("cannot run {}", python.display()))
    }
}
