//! `stepwise store`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use clap::{Args, Subcommand};
use stepwise_checkpoint::{Backup, Findings, PutBack, Store, StoreError};

use super::target::show;
use crate::local::{DEFAULT_DATA, Folder};

#[derive(Args)]
pub struct StoreCommand {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Read all that a backup's checkpoints need, and say whether it is whole
    Check {
        /// A folder or an s3:// URL
        backup: String,
    },
    /// Make a backup what the store holds. A running cluster follows, and saves again from its shards
    PutBack {
        /// A folder or an s3:// URL. It may be the store itself, which then loses no save
        backup: String,
        #[command(flatten)]
        target: Target,
        /// Go on if the backup is not whole, with each workspace's newest whole manifest if it has one
        #[arg(long)]
        incomplete: bool,
    },
    /// Copy one workspace from a backup or another store, under a name that this store has never had
    Copy {
        /// The workspace
        workspace: String,
        /// A folder or an s3:// URL
        #[arg(long, value_name = "LOCATION")]
        from: String,
        #[command(flatten)]
        target: Target,
    },
    /// Delete what the store held before a backup was put back, and an earlier release's unneeded files. A `put-back` that is running fails
    Clean {
        #[command(flatten)]
        target: Target,
    },
}

#[derive(Args)]
struct Target {
    /// A folder or an s3:// URL [default: the store of the cluster that `up` ran]
    #[arg(long, value_name = "LOCATION")]
    store: Option<String>,
    /// The folder that `up` was given
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_DATA", default_value = DEFAULT_DATA)]
    data: PathBuf,
}

impl Target {
    fn open(self) -> anyhow::Result<Store> {
        let location = self.store.map_or_else(|| Folder::new(&self.data)?.store(), Ok)?;
        if let Ok(identity) = Path::new(location.trim_start_matches("file://")).join("identity").metadata() {
            anyhow::ensure!(
                identity.uid() == rustix::process::geteuid().as_raw(),
                "{location} belongs to the account with id {}, whose nodes could not read what this one wrote. Run the command as that",
                identity.uid()
            );
        }
        Ok(Store::open(&location)?)
    }
}

impl StoreCommand {
    pub fn run(self) -> anyhow::Result<()> {
        crate::process::keep_files_private();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        show(runtime.block_on(self.action.perform())?)
    }
}

impl Action {
    async fn perform(self) -> anyhow::Result<String> {
        Ok(match self {
            Self::Check { backup } => {
                let backup = Backup::open(&Store::open(&backup)?).await?;
                let findings = backup.check().await?;
                anyhow::ensure!(
                    findings.flaws.is_empty(),
                    "the backup is not whole:\n{}",
                    lines(&findings).trim_end()
                );
                let verdict = match findings.notes.is_empty() {
                    true => "The backup is whole",
                    false => {
                        "The backup lacks those older checkpoints, but has every last save, name and end of a loop"
                    }
                };
                format!("{}{verdict}. Workspaces: {}\n", lines(&findings), backup.workspaces())
            }
            Self::PutBack { backup, target, incomplete } => {
                let (store, backup) = (target.open()?, Store::open(&backup)?);
                let PutBack { findings, workspaces, replaced } =
                    match store.put_back(&backup, !incomplete).await {
                        Err(error @ StoreError::NotWhole { .. }) => {
                            anyhow::bail!(
                                "{error}\nUse another backup, or add --incomplete to put back what is whole"
                            )
                        }
                        outcome => outcome?,
                    };
                let place = store.location();
                let way_back = replaced.map(|identity| {
                    format!(
                        "What it held before takes room until you run `stepwise store clean`. To have that again instead, \
                         write '{identity}' in its file 'identity', and put the store back onto itself\n"
                    )
                });
                let (lines, way_back) = (lines(&findings), way_back.unwrap_or_default());
                format!("{lines}The backup is now what {place} holds. Workspaces: {workspaces}\n{way_back}")
            }
            Self::Copy { workspace, from, target } => {
                let store = target.open()?;
                let findings =
                    Backup::open_workspace(&Store::open(&from)?, &workspace).await?.add_to(&store).await?;
                format!("{}Copied '{workspace}' to {}\n", lines(&findings), store.location())
            }
            Self::Clean { target } => {
                format!("Deleted {} files\n", target.open()?.delete_other_lives().await?)
            }
        })
    }
}

fn lines(Findings { flaws, notes, remarks }: &Findings) -> String {
    flaws.iter().chain(notes).chain(remarks).map(|line| format!("  {line}\n")).collect()
}
