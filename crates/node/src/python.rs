//! Whose own code an agent runs, and with what rights.

use std::path::PathBuf;

use stepwise_protocol::control::Python;
use stepwise_stages::Interpreter;

use super::{AgentConfig, WorkerError};

/// These name files from which the store's credentials may come.
const SECRET_FILES: [&str; 3] =
    ["HOME", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"];

/// The interpreter that runs users' own code.
#[derive(Clone)]
pub struct PythonConfig {
    /// Its executable.
    pub path: PathBuf,
    /// The one user whose code it runs, and who is trusted as the agent's own account is.
    pub only_for: Option<String>,
    /// The files and folders that no other user's code may read.
    pub secrets: Vec<PathBuf>,
}

/// What the agent's tasks and the leader are told of its interpreter.
///
/// Rule: code runs outside a sandbox only if it can come from nobody but the agent's own account, or the one user whom that has named.
pub(super) fn survey(config: &AgentConfig) -> Result<Option<(Interpreter, Python)>, WorkerError> {
    let Some(PythonConfig { path, only_for, secrets }) = config.python.clone() else { return Ok(None) };
    let has_users = config.security.tls().is_some();
    if only_for.is_some() && !has_users {
        return Err(WorkerError::Config("--python-for needs --credentials, by which users are known".into()));
    }
    let is_local = |master: &String| super::names::look_up(master).is_ok_and(|it| it.ip().is_loopback());
    let is_trusted = only_for.is_some() || !has_users && !config.insecure && config.join.iter().all(is_local);
    // A key may be a link to a file elsewhere.
    let entries = secrets.iter().flat_map(std::fs::read_dir).flatten().flatten().map(|it| it.path());
    let named = SECRET_FILES.iter().filter_map(std::env::var_os).map(PathBuf::from);
    let secrets =
        Vec::from_iter(secrets.iter().cloned().chain(entries).chain(named).chain(config.disk.clone()));
    let scratch_bytes = config.tasks.iter().map(|task| task.memory_bytes).max().unwrap_or(0);
    let (interpreter, packages) =
        Interpreter::survey(&path, (!is_trusted).then_some(&secrets), scratch_bytes)
            .map_err(|error| WorkerError::Config(format!("--python {}: {error}", path.display())))?;
    Ok(Some((interpreter, Python { packages, only_for })))
}
