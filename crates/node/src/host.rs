//! What the system says of this host and its processes.

use std::fs::read_to_string;
use std::hash::BuildHasher;

use stepwise_protocol::control::Host;

/// Machines cloned from one image may share a boot id, and unrelated ones a name, so it takes both.
pub(super) fn identify() -> Host {
    let marks =
        ["random/boot_id", "hostname"].map(|file| read_to_string(format!("/proc/sys/kernel/{file}")).ok());
    let cores = std::thread::available_parallelism().map_or(0, |cores| cores.get() as u32);
    Host { id: rustc_hash::FxBuildHasher.hash_one(marks), cores }
}

/// The time that a process's first thread has run for, or zero if the system does not tell.
pub(super) fn processor_nanos(pid: u32) -> u64 {
    let figures = read_to_string(format!("/proc/{pid}/schedstat")).unwrap_or_default();
    figures.split(' ').next().and_then(|nanos| nanos.parse().ok()).unwrap_or(0)
}
