//! What a process asks of the operating system about itself and its children.

use std::ffi::OsString;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::fs::Mode;
use rustix::process::{self, Pid, Resource, Rlimit, Signal, WaitOptions, WaitStatus};
use stepwise_node::{Forks, Invocation};

/// The interpreter of the environment that this executable was installed into, or else a bare name.
pub fn python() -> anyhow::Result<std::path::PathBuf> {
    let executable = std::env::current_exe()?;
    let beside = ["python", "python3"].map(|name| executable.with_file_name(name));
    Ok(beside.into_iter().find(|path| path.exists()).unwrap_or("python3".into()))
}

/// The hidden command that runs [`fork_for_parent`].
pub const FORK_COMMAND: &str = "fork-workers";

/// Allows as many open files as may be had. The usual 1,024 is too few for a master of a large cluster.
pub fn raise_open_files_limit() {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    // A small cluster runs well enough under the old limit.
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// How many open files this process may have.
pub fn open_files_limit() -> u64 {
    process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Makes whatever this process and its children write, such as checkpoints and logs, readable by its own user alone.
pub fn keep_files_private() {
    process::umask(Mode::RWXG | Mode::RWXO);
}

/// Makes the children that are to be workers. This must come before any thread, handler of signals or secret.
pub fn fork(count: usize) -> std::io::Result<Forks> {
    raise_open_files_limit();
    keep_files_private();
    Forks::new(count, crate::start)
}

/// Has their executable make so many more, if they are running out. This process must [adopt orphans](adopt_orphans).
pub fn replenish(forks: &mut Forks, executable: &Path, count: usize) {
    let arguments = vec![executable.into(), FORK_COMMAND.into(), count.to_string().into()];
    // An earlier release cannot, and its workers are then executed one by one.
    let _ = forks.replenish(&Invocation { path: executable.into(), arguments, ..Invocation::default() });
}

/// The other end of [`replenish`].
pub fn fork_for_parent(arguments: &[OsString]) -> anyhow::Result<()> {
    let count = arguments.first().and_then(|count| count.to_str()?.parse().ok());
    Ok(fork(count.context("this command is only for local clusters")?)?.hand_over()?)
}

/// Has the kernel kill this process, even while it is frozen, when `parent` ends.
///
/// The kernel really watches the *thread* that started this process, so that must be the parent's main one.
pub fn die_with(parent: i32) -> anyhow::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::getppid() == Pid::from_raw(parent), "process {parent} has already ended");
    Ok(())
}

/// Inherits descendants whose parents die, since a container's first process may never reap them.
pub fn adopt_orphans() -> anyhow::Result<()> {
    Ok(process::set_child_subreaper(Some(process::getpid()))?)
}

/// A child that has ended, if there is one.
pub fn reap() -> Option<(Pid, WaitStatus)> {
    process::wait(WaitOptions::NOHANG).ok().flatten()
}

/// Waits until there are no children left, or `patience` runs out.
pub fn reap_all(patience: Duration) {
    let deadline = Instant::now() + patience;
    while let Ok(ended) = process::wait(WaitOptions::NOHANG)
        && Instant::now() < deadline
    {
        if ended.is_none() {
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

/// The machine's name.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}
