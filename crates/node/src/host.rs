//! What the system says of this host and its processes.

use std::fs::{File, read_dir, read_to_string};
use std::hash::BuildHasher;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use stepwise_protocol::control::Host;
use stepwise_worker::Activity;

/// Machines cloned from one image may share a boot id, and unrelated ones a name, so it takes both.
pub(super) fn identify() -> Host {
    let marks =
        ["random/boot_id", "hostname"].map(|file| read_to_string(format!("/proc/sys/kernel/{file}")).ok());
    let cores = std::thread::available_parallelism().map_or(0, |cores| cores.get() as u32);
    Host { id: rustc_hash::FxBuildHasher.hash_one(marks), cores }
}

/// One thread's `schedstat`. It is kept open, since to find it costs several times as much as to read it.
pub(super) struct ThreadTimes(Option<File>);

impl ThreadTimes {
    /// Those of a process's first thread.
    pub fn of_process(pid: u32) -> Self {
        Self(File::open(format!("/proc/{pid}/schedstat")).ok())
    }

    pub fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    fn read<T>(&self, parse: impl FnOnce(&str) -> Option<T>) -> Option<T> {
        let mut figures = [0; 64];
        let length = self.0.as_ref()?.read_at(&mut figures, 0).ok()?;
        parse(str::from_utf8(&figures[..length]).ok()?)
    }

    /// The time that the thread has run for, or zero if the system does not tell.
    pub fn processor_nanos(&self) -> u64 {
        self.read(|figures| figures.split(' ').next()?.parse().ok()).unwrap_or(0)
    }

    /// The time that it has waited for a core, unless the system does not tell.
    pub fn waited_time(&self) -> Option<Duration> {
        self.read(waited_nanos).map(Duration::from_nanos)
    }

    /// The same, with the time that it has run. It must be the calling thread.
    pub fn runnable_time(&self) -> Option<Duration> {
        Some(self.waited_time()? + processor_time())
    }
}

/// The time that the calling thread has run for.
pub(super) fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The wait for a core in a thread's `schedstat`. A kernel that keeps no such figures gives only zeroes.
fn waited_nanos(figures: &str) -> Option<u64> {
    Some(figures.trim_end()).filter(|&it| it != "0 0 0")?.split(' ').nth(1)?.parse().ok()
}

/// How often this process's main thread has left a core, unless it is runnable or the system does not tell.
pub(super) fn switches_of_sleeping_main_thread() -> Option<u64> {
    let status = read_to_string(format!("/proc/self/task/{}/status", std::process::id())).ok()?;
    let field = |name: &str| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    field("State:").filter(|state| !state.starts_with('R'))?;
    field("voluntary_ctxt_switches:")?.parse().ok()
}

/// What the busiest of a process's threads is doing.
pub(super) fn activity(pid: u32) -> Activity {
    let threads = read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let figures = threads.filter_map(|thread| read_to_string(thread.path().join("stat")).ok());
    // The state follows the thread's name, which is in brackets and may hold anything.
    let activity = |figures: String| match figures.rsplit_once(") ").and_then(|(_, rest)| rest.chars().next())
    {
        Some('R') => Activity::Runnable,
        Some('D') => Activity::Blocked,
        _ => Activity::Halted,
    };
    figures.map(activity).max().unwrap_or(Activity::Halted)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

    use super::*;

    #[test]
    fn a_busy_process_is_runnable_until_it_is_stopped() {
        let mut busy = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        // It may still be waiting for its program to be read.
        let was_runnable = (0..100_000).any(|_| activity(busy.id()) == Activity::Runnable);
        kill_process(Pid::from_child(&busy), Signal::STOP).unwrap();
        waitpid(Some(Pid::from_child(&busy)), WaitOptions::UNTRACED).unwrap();
        let found = (was_runnable, activity(busy.id()));
        busy.kill().and_then(|()| busy.wait()).unwrap();
        assert_eq!(found, (true, Activity::Halted));
    }

    #[test]
    fn a_kernel_that_keeps_no_figures_does_not_say_that_a_thread_never_waits() {
        assert_eq!(
            ["856406 2247958 3\n", "5 0 1\n", "0 0 0\n"].map(waited_nanos),
            [Some(2247958), Some(0), None]
        );
    }
}
