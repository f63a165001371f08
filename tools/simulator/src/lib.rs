//! A whole cluster on one thread, under a seeded network, clock and disk.
//!
//! The coordinator, ledger, planner, agents, tasks and client sessions are the production code. Only what
//! surrounds them is imitated: sockets, processes, the checkpoint store, and Raft, which is taken as given.
//!
//! A seed draws a `scenario`: a cluster, graphs, clients and a mix of faults. The `world` runs it through a
//! storm of `faults`, heals them all, and demands progress. The `checks` then judge what the clients saw
//! against the serial interpreter. To add a fault, a workload, a graph or a check, write one file in
//! `faults`, `workloads`, `programs` or `checks`, and name it in that folder's list.

mod checks;
mod faults;
mod history;
#[cfg(test)]
mod pace;
mod programs;
mod random;
mod run;
mod scenario;
mod sweep;
mod workloads;
mod world;

use stepwise_encoding::Encoding;

pub use checks::Violation;
pub use run::{Case, Outcome};
pub use scenario::Family;
pub use sweep::{Summary, neighbours, replay, sweep, sweep_with_hashes};

/// A value as another release, or a reader of the disk, would have it.
fn over_the_wire<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
    Encoding::Tagged.read(&Encoding::Tagged.to_vec(value)).expect("it can be decoded")
}
