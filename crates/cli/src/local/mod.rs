//! A whole cluster on this machine, each node a process of its own.
//!
//! `stepwise up` is their parent for as long as they run, and Python's `sw.local` is a client of `stepwise up`.

mod cluster;
mod folder;
mod known_store;
mod layout;
mod ports;
mod supervisor;

pub use cluster::{Cluster, Description, Options};
pub use folder::{DEFAULT_DATA, Folder};
pub use known_store::absolute_location;
pub use layout::Size;
pub use supervisor::{Supervision, supervise};
