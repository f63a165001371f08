use std::net::SocketAddr;
use std::path::PathBuf;

use stepwise_coordinator::Settings;
use stepwise_transport::Security;

use crate::Error;

/// How to run one master.
#[derive(Clone, Debug, Default)]
pub struct MasterConfig {
    /// The `host:port` to listen at, for clients, agents and other masters alike.
    pub listen: String,
    /// Where others reach it, if not at the address it listens at or, for a wildcard, at its host's name.
    pub advertise: Option<String>,
    /// The advertised address of every master, this one included; empty for a master on its own.
    /// A master that is not among them waits to be added to their cluster.
    pub peers: Vec<String>,
    /// Whether it is known that no master of this cluster runs anywhere but at the peers' addresses.
    pub are_others_stopped: bool,
    /// The folder for its log.
    pub data: PathBuf,
    /// Where checkpoints go: a folder that every machine sees, or an `s3://` URL.
    pub store: String,
    /// How its connections are protected.
    pub security: Security,
    /// Whether it may listen beyond loopback without TLS.
    pub insecure: bool,
    /// Its limits and patience when it leads.
    pub settings: Settings,
}

impl MasterConfig {
    /// Where others reach it, once it listens at `bound`.
    pub(crate) fn address(&self, bound: SocketAddr) -> Result<String, Error> {
        if let Some(address) = &self.advertise {
            return Ok(address.clone());
        }
        let host = match self.listen.rsplit_once(':') {
            Some((host, _)) if !bound.ip().is_unspecified() => host.to_owned(),
            _ => std::fs::read_to_string("/proc/sys/kernel/hostname").map_err(|_| Error::Nameless(bound))?,
        };
        Ok(format!("{}:{}", host.trim(), bound.port()))
    }

    /// The store as agents should open it, whatever their working folders.
    pub(crate) fn store_location(&self) -> String {
        match std::path::absolute(&self.store) {
            Ok(folder) if !self.store.contains("://") => folder.to_string_lossy().into_owned(),
            _ => self.store.clone(),
        }
    }
}
