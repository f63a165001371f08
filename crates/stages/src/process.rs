//! One life of a stage's process: starting it and ending it, with all that it has started.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, ExitStatus};

use rustix::process::{Pid, Signal, kill_process_group};

use crate::mailbox::Mailbox;
use crate::sandbox::SIGNALLED;
use crate::{Interpreter, Usage};

/// Rises with each change to calls or answers, since the package may be upgraded under an agent that is running.
const CALLS_VERSION: &str = "2";

pub(crate) struct Process {
    pub mailbox: Mailbox,
    id: Pid,
    is_sandbox: bool,
    /// `None` once it has been reaped, when its id may become another's.
    child: Option<Child>,
}

impl Process {
    /// `position` is its task's among those of the machine.
    pub fn start(python: &Interpreter, position: usize) -> io::Result<Self> {
        let ((mailbox, socket, memory), is_sandbox) = (Mailbox::new()?, python.sandbox.is_some());
        let parent = if is_sandbox { 1 } else { std::process::id() };
        // A hook between fork and exec would have the child run on a task's heap, which is in shared memory.
        let child = python
            .command(&["-m", "stepwise._stages.serve", &parent.to_string(), CALLS_VERSION])
            .env("STEPWISE_TASK_POSITION", position.to_string())
            .stdin(OwnedFd::from(socket))
            .stdout(memory)
            .process_group(0)
            .spawn()?;
        Ok(Self { mailbox, id: Pid::from_child(&child), is_sandbox, child: Some(child) })
    }

    pub fn usage(&self) -> Usage {
        Usage::of(self.id, self.is_sandbox)
    }

    /// Says how it ended, once it has closed its socket.
    pub fn reap(&mut self) -> String {
        let Some(status) = self.kill().and_then(|mut child| child.wait().ok()) else { return "ended".into() };
        let signal = status.code().map(|it| it - SIGNALLED).filter(|&it| self.is_sandbox && it > 0);
        format!("ended with {}", signal.map_or(status, ExitStatus::from_raw))
    }

    fn kill(&mut self) -> Option<Child> {
        // This fails only if they have all gone already.
        self.child.take().inspect(|_| _ = kill_process_group(self.id, Signal::KILL))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // A large process takes long to go.
        if let Some(mut child) = self.kill() {
            let _ = std::thread::Builder::new().name("reaper".into()).spawn(move || child.wait());
        }
    }
}
