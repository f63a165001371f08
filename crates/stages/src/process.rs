//! One life of a stage's process: starting it, watching it and ending it, with all that it has started.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process_group};

use crate::mailbox::Mailbox;

/// A task stands for one core, and a sum's bits may depend on the number of threads or on the order of a set.
const ENVIRONMENT: [(&str, &str); 4] = [
    ("OMP_NUM_THREADS", "1"),
    ("MKL_NUM_THREADS", "1"),
    ("OPENBLAS_NUM_THREADS", "1"),
    ("PYTHONHASHSEED", "0"),
];

/// What the system says of a process.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The memory that it has, apart from the pages of files.
    pub bytes: usize,
    /// Whether a signal has stopped it.
    pub is_stopped: bool,
    /// Whether it has ended. A child of its own may still hold its socket open.
    pub has_ended: bool,
}

pub(crate) struct Process {
    pub mailbox: Mailbox,
    pub id: Pid,
    /// `None` once it has been reaped, when its id may become another's.
    child: Option<Child>,
}

impl Process {
    pub fn start(python: &Path) -> io::Result<Self> {
        let (mailbox, theirs) = Mailbox::pair()?;
        // A hook between fork and exec would have the child run on a task's heap, which is in shared memory.
        let child = Command::new(python)
            .args(["-m", "stepwise._stages.serve", &std::process::id().to_string()])
            .envs(ENVIRONMENT)
            .stdin(OwnedFd::from(theirs.socket))
            .stdout(theirs.memory)
            .process_group(0)
            .spawn()?;
        Ok(Self { mailbox, id: Pid::from_child(&child), child: Some(child) })
    }

    pub fn usage(&self) -> Usage {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.id)).unwrap_or_default();
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
        let kibibytes = |name| field(name).and_then(|it| it.parse::<usize>().ok()).unwrap_or(0);
        Usage {
            bytes: (kibibytes("RssAnon:") + kibibytes("RssShmem:")) << 10,
            is_stopped: field("State:") == Some("T"),
            has_ended: field("State:") == Some("Z"),
        }
    }

    /// Says how it ended, once it has closed its socket.
    pub fn reap(&mut self) -> String {
        let status = self.kill().and_then(|mut child| child.wait().ok());
        status.map_or("ended".into(), |status| format!("ended with {status}"))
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
