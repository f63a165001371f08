//! The master process: the sockets, disks and threads around the coordinator.

mod config;

pub use config::MasterConfig;

/// Why a master stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It could not listen.
    #[error(transparent)]
    Transport(#[from] stepwise_transport::Error),
}

/// Runs a master on this thread, until it fails or the process ends.
pub fn run(config: MasterConfig) -> Result<(), Error> {
    unimplemented!("serving at {}", config.listen)
}
