use std::path::PathBuf;

use stepwise_transport::Security;

/// How to run one master.
#[derive(Clone, Debug, Default)]
pub struct MasterConfig {
    /// The `host:port` to listen at, for clients, agents and other masters alike.
    pub listen: String,
    /// Where others reach it, if not at the address it listens at.
    pub advertise: Option<String>,
    /// The advertised address of every master, this one included; empty for a master on its own.
    /// A master that is not among them waits to be added to their cluster.
    pub peers: Vec<String>,
    /// The folder for its log.
    pub data: PathBuf,
    /// Where checkpoints go: a folder that every machine sees, or an `s3://` URL.
    pub store: String,
    /// How its connections are protected.
    pub security: Security,
    /// Whether it may listen beyond loopback without TLS.
    pub insecure: bool,
}
