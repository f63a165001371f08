//! How every command finds a cluster, asks it, and shows the answer.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use clap::Args;
use stepwise_client::session::{Identity, Limits};
use stepwise_client::{Client, Config};
use stepwise_protocol::client::{Reply, Request, SessionId, Status, UNNAMED_RUN};
use stepwise_transport::Security;

use crate::local::{DEFAULT_DATA, Folder};

/// Long enough for an election, and short enough for a person.
const PATIENCE: Duration = Duration::from_secs(10);

/// Which cluster to ask, and how to answer.
#[derive(Args)]
pub(super) struct Target {
    /// One or more of the masters [default: the cluster that `up` started]
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', env = "STEPWISE_ADDRESS", global = true)]
    connect: Vec<String>,
    /// A user's folder from `stepwise credentials`
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_CREDENTIALS", global = true)]
    credentials: Option<PathBuf>,
    /// The folder that `up` was given
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_DATA", default_value = DEFAULT_DATA, global = true)]
    data: PathBuf,
    /// Print one JSON object
    #[arg(long, global = true)]
    pub json: bool,
}

impl Target {
    /// The masters, and how to call them. `local` picks the credentials for a cluster that `up` started.
    pub fn find(&self, local: fn(&Folder) -> PathBuf) -> anyhow::Result<(Vec<String>, Security)> {
        let (mut masters, mut credentials) = (self.connect.clone(), self.credentials.clone());
        if masters.is_empty() {
            let folder = Folder::new(&self.data)?;
            let record = folder.record()?.filter(|_| folder.owner().is_some());
            let record =
                record.with_context(|| format!("no cluster is up in {folder}; name one with --connect"))?;
            masters = record.masters;
            credentials = credentials.or(record.tls.then(|| local(&folder)));
        }
        Ok((masters, Security::from_folder(credentials.as_deref())?))
    }

    pub fn config(&self) -> anyhow::Result<Config> {
        self.config_as(Folder::user_credentials)
    }

    pub fn config_as(&self, local: fn(&Folder) -> PathBuf) -> anyhow::Result<Config> {
        let (masters, security) = self.find(local)?;
        Ok(Config {
            masters,
            security,
            identity: None,
            limits: Limits { patience: PATIENCE, ..Limits::default() },
        })
    }
}

pub(super) fn status(config: Config) -> anyhow::Result<Status> {
    match Client::start(config)?.call(Request::Status).wait()? {
        Reply::Status(status) => Ok(status),
        other => bail!("the leader answered with {other:?}"),
    }
}

/// A session in a run of its own.
pub(super) fn open(config: Config, workspace: &str, owner: Option<String>) -> anyhow::Result<Client> {
    let session = stepwise_client::random();
    let identity = Identity {
        owner,
        workspace: workspace.into(),
        run: format!("{UNNAMED_RUN}{session:x}"),
        is_named: false,
        session: SessionId(session),
    };
    Ok(Client::start(Config { identity: Some(identity), ..config })?)
}

pub(super) fn show(text: impl std::fmt::Display) -> anyhow::Result<()> {
    match write!(std::io::stdout(), "{}", crate::table::printable(&text.to_string())) {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
