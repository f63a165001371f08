//! `stepwise export`.

use std::cell::Cell;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use clap::Args;
use stepwise_checkpoint::{Export, Store};

use super::inspect::show;
use crate::local::{DEFAULT_DATA, Folder};

#[derive(Args)]
pub struct ExportCheckpoint {
    /// The workspace
    workspace: String,
    /// The file to write, such as model.safetensors
    file: PathBuf,
    /// A folder or an s3:// URL [default: the store of the cluster that `up` ran]
    #[arg(long, value_name = "LOCATION")]
    store: Option<String>,
    /// The folder that `up` was given
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_DATA", default_value = DEFAULT_DATA)]
    data: PathBuf,
    /// An id from `stepwise checkpoints` [default: the one last saved or restored]
    #[arg(long, value_name = "ID")]
    checkpoint: Option<String>,
    /// Only these variables [default: all, optimizer state too]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    variables: Vec<String>,
}

impl ExportCheckpoint {
    pub fn run(self) -> anyhow::Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(self.export())
    }

    async fn export(self) -> anyhow::Result<()> {
        let store = self.store.map_or_else(|| Folder::new(&self.data)?.store(), Ok)?;
        // Using a folder as a store would make it.
        anyhow::ensure!(
            store.contains("://") || Path::new(&store).is_dir(),
            "there is no store at {store}; name one with --store"
        );
        let mut export =
            Export::find(Store::open(&store)?, &self.workspace, self.checkpoint.as_deref()).await?;
        if !self.variables.is_empty() {
            export.keep_only(&self.variables)?;
        }
        let (done, total, is_watched) =
            (Cell::new(0), ByteSize(export.bytes()), std::io::stderr().is_terminal());
        let progress = |bytes| {
            done.set(done.get() + bytes);
            if is_watched {
                eprint!("{} of {total}\x1b[K\r", ByteSize(done.get()));
            }
        };
        export.write(&self.file, progress).await?;
        show(format!("Wrote {} ({total}) to {}\n", export.checkpoint().id, self.file.display()))
    }
}
