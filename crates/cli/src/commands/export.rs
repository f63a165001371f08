//! `stepwise export` and `stepwise apply`.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use stepwise_checkpoint::{Selection, Store};
use stepwise_protocol::keeps::check_checkpoint_name;
use stepwise_serving::{FILE_BYTES, Order, Precision, Progress, Summary};

use super::target::show;
use crate::local::{DEFAULT_DATA, Folder};

/// How often `stepwise export` and `stepwise apply` show their progress on a terminal.
const REDRAW: Duration = Duration::from_millis(200);
const EXAMPLES: &str = "\
Examples:
  stepwise export prod model.safetensors
  stepwise export prod base/ --checkpoint 2027-01-03 --weights-only --dtype bfloat16
  stepwise export prod delta/ --checkpoint 2027-01-04 --since 2027-01-03 --weights-only --dtype bfloat16
  stepwise apply base/ delta/";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct ExportCheckpoint {
    /// The workspace
    workspace: String,
    /// A new folder such as base/, an s3:// URL, or one file such as model.safetensors
    destination: String,
    /// A folder or an s3:// URL [default: the store of the cluster that `up` ran]
    #[arg(long, value_name = "LOCATION")]
    store: Option<String>,
    /// The folder that `up` was given
    #[arg(long, value_name = "FOLDER", env = "STEPWISE_DATA", default_value = DEFAULT_DATA)]
    data: PathBuf,
    /// An id or a name from `stepwise checkpoints` [default: the one last saved or restored]
    #[arg(long, value_name = "ID")]
    checkpoint: Option<String>,
    /// Write only the rows that differ from this checkpoint's, as a delta for its export
    #[arg(long, value_name = "ID")]
    since: Option<String>,
    /// Only these variables, with * and ? as wildcards [default: all, optimizer state too]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    variables: Vec<String>,
    /// Leave out optimizer state, random counters and datasets' positions
    #[arg(long)]
    weights_only: bool,
    /// What float32 variables become: float32, bfloat16 or float16
    #[arg(long, value_name = "TYPE", default_value = "float32")]
    dtype: Precision,
    /// About the most that one file in a folder takes [default: 64MiB]
    #[arg(long, value_name = "SIZE")]
    file_bytes: Option<ByteSize>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct ApplyDelta {
    /// The folder of the export that the delta was made from, which is changed in place
    base: PathBuf,
    /// A folder or an s3:// URL that `stepwise export --since` has written
    delta: String,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl ExportCheckpoint {
    pub fn run(self) -> anyhow::Result<()> {
        let store = self.store.clone().map_or_else(|| Folder::new(&self.data)?.store(), Ok)?;
        // Using a folder as a store would make it.
        anyhow::ensure!(
            store.contains("://") || Path::new(&store).is_dir(),
            "there is no store at {store}; name one with --store"
        );
        let selection = Selection { patterns: self.variables.clone(), weights_only: self.weights_only };
        if self.is_one_file() {
            return self.write_file(&store, &selection);
        }
        let Self { workspace, destination, checkpoint, since, dtype: precision, json, .. } = self;
        let file_bytes = self.file_bytes.map_or(FILE_BYTES, |size| size.0 as usize);
        let order =
            Order { store, workspace, destination, checkpoint, since, selection, precision, file_bytes };
        let summary = watch(|progress| stepwise_serving::export(&order, None, progress))?;
        if json {
            return show(format!("{}\n", json!(summary)));
        }
        let Summary { checkpoint, since, files, rows, bytes, .. } = summary;
        let what =
            since.map_or(checkpoint.clone(), |since| format!("the changes from {since} to {checkpoint}"));
        let place = Store::open(&order.destination)?;
        show(format!(
            "Wrote {what} ({rows} rows, {} in {files} files) to {}\n",
            ByteSize(bytes),
            place.location()
        ))
    }

    /// A destination that could be either is a file, unless the command has something that only exports for serving take.
    fn is_one_file(&self) -> bool {
        let (text, path) = (&self.destination, Path::new(&self.destination));
        let is_folder = text.ends_with('/') || text.contains("://") || path.is_dir();
        let is_named = self.checkpoint.as_deref().is_some_and(|it| check_checkpoint_name(it).is_ok());
        text.ends_with(".safetensors")
            || path.is_file()
            || !(is_folder || is_named || self.weights_only || self.needs_folder())
    }

    fn needs_folder(&self) -> bool {
        self.since.is_some() || self.dtype != Precision::Float32 || self.file_bytes.is_some()
    }

    fn write_file(self, store: &str, selection: &Selection) -> anyhow::Result<()> {
        anyhow::ensure!(
            !self.needs_folder() && !self.destination.contains("://"),
            "--since, --dtype, --file-bytes and a bucket are for a folder of several files, and the destination is one file"
        );
        let (source, path) = ((store, self.workspace.as_str()), Path::new(&self.destination));
        let (checkpoint, bytes) = watch(|progress| {
            stepwise_serving::export_file(source, self.checkpoint.as_deref(), selection, path, progress)
        })?;
        let total = ByteSize(bytes);
        show(match self.json {
            true => format!(
                "{}\n",
                json!({"workspace": self.workspace, "checkpoint": checkpoint.id, "step": checkpoint.step, "files": 1, "bytes": total.0})
            ),
            false => format!("Wrote {} ({total}) to {}\n", checkpoint.id, self.destination),
        })
    }
}

impl ApplyDelta {
    pub fn run(self) -> anyhow::Result<()> {
        let has_changed = watch(|progress| stepwise_serving::apply(&self.base, &self.delta, progress))?;
        show(match (self.json, has_changed) {
            (true, _) => format!("{}\n", json!({"changed": has_changed})),
            (false, true) => format!("Applied the delta to {}\n", self.base.display()),
            (false, false) => format!("{} has that delta already\n", self.base.display()),
        })
    }
}

/// Does the work, and meanwhile shows on a terminal how far it has come.
fn watch<T>(work: impl FnOnce(&Progress) -> T) -> T {
    let (progress, (running, ended)) = (&Progress::default(), mpsc::channel::<()>());
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while std::io::stderr().is_terminal()
                && ended.recv_timeout(REDRAW) == Err(RecvTimeoutError::Timeout)
            {
                let (done, total) = progress.counts();
                eprint!("{done} of {total} pieces\x1b[K\r");
            }
        });
        let _running = running;
        work(progress)
    })
}
