//! The `stepwise` executable.

use std::process::ExitCode;

use mimalloc::MiMalloc;
use stepwise_node::WorkerHeap;

/// A step makes some 100,000 small allocations across a cluster, most of them with cold caches.
#[global_allocator]
static ALLOCATOR: WorkerHeap<MiMalloc> = WorkerHeap(MiMalloc);

fn main() -> ExitCode {
    // The allocator turns huge pages off for the whole process to keep itself small, but shards ask for them.
    let _ = rustix::thread::disable_transparent_huge_pages(false);
    stepwise_cli::start(std::env::args_os().collect())
}
