//! A machine's Python: what it has installed, and the command that starts it, in a sandbox or not.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde::{Deserialize, Serialize};

use crate::sandbox::Sandbox;

const SURVEY: &str = include_str!("../../../python/stepwise/_stages/survey.py");

/// A task stands for one core, and a sum's bits may depend on the number of threads or on the order of a set. And glibc would give
/// each step's tensors back to the system, only to fault them in again, a small page at a time.
const ENVIRONMENT: [(&str, &str); 5] = [
    ("OMP_NUM_THREADS", "1"),
    ("MKL_NUM_THREADS", "1"),
    ("OPENBLAS_NUM_THREADS", "1"),
    ("PYTHONHASHSEED", "0"),
    (
        "GLIBC_TUNABLES",
        "glibc.malloc.mmap_threshold=33554432:glibc.malloc.trim_threshold=1073741824:glibc.malloc.hugetlb=1",
    ),
];

/// The version of Python and of each package, by the name under which it is imported. An empty one is not known.
pub type Packages = BTreeMap<String, String>;

/// How to start the processes of stages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Interpreter {
    path: PathBuf,
    pub(crate) sandbox: Option<Sandbox>,
}

#[derive(Deserialize)]
struct Survey {
    packages: Packages,
    folders: Vec<PathBuf>,
}

impl Interpreter {
    /// One whose code can do all that this process can.
    pub fn trusted(path: PathBuf) -> Self {
        Self { path, sandbox: None }
    }

    /// Asks it what it has. With `secrets`, it is to run in a sandbox, which is tried once and must show none of those paths.
    pub fn survey(
        path: &Path,
        secrets: Option<&[PathBuf]>,
        scratch_bytes: u64,
    ) -> io::Result<(Self, Packages)> {
        let mut this = Self::trusted(std::path::absolute(path)?);
        let said = output_of(this.command(&["-c", SURVEY]))?;
        let Survey { packages, folders } = serde_json::from_str(said.lines().last().unwrap_or_default())?;
        if let Some(secrets) = secrets {
            this.sandbox = Some(Sandbox::showing(folders, scratch_bytes));
            secrets.iter().try_for_each(|secret| this.check_hidden(secret))?;
            output_of(this.command(&["-c", "import stepwise._stages.serve"]))?;
        }
        Ok((this, packages))
    }

    /// Fails if it has a sandbox, and this path or any part of it would be in that.
    pub fn check_hidden(&self, secret: &Path) -> io::Result<()> {
        self.sandbox.as_ref().map_or(Ok(()), |sandbox| sandbox.check_hidden(secret))
    }

    pub(crate) fn command(&self, arguments: &[&str]) -> Command {
        let mut command =
            self.sandbox.as_ref().map_or_else(|| Command::new(&self.path), |it| it.command(&self.path));
        command.args(arguments).envs(ENVIRONMENT);
        command
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }
}

fn output_of(mut command: Command) -> io::Result<String> {
    let output = command.stdin(Stdio::null()).output()?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        let last = complaint.lines().last().map(|it| it.trim_start_matches("stepwise: ").to_owned());
        return Err(io::Error::other(last.unwrap_or_else(|| format!("it ended with {}", output.status))));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
