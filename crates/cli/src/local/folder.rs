//! A local cluster's data folder.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use rustix::process::Pid;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stepwise_transport::credentials;

use super::known_store::{KnownStore, LAUNCH_RECORD};
use super::layout::{Machine, Size};

/// Where `up` keeps its cluster unless told otherwise.
pub const DEFAULT_DATA: &str = "stepwise-data";
/// The user that a local cluster under TLS comes with.
pub(super) const USER: &str = "local";

/// What has to be the same when the cluster starts again.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub masters: Vec<String>,
    pub tls: bool,
    #[serde(flatten)]
    pub(super) store: KnownStore,
    pub(super) size: Size,
    /// Those that `size` gives, and any added since.
    pub(super) machines: Vec<Machine>,
}

/// Holds `cluster.json`, `lock`, `logs/`, `credentials/`, `store/`, and a folder for each master.
pub struct Folder(PathBuf);

impl Folder {
    pub fn new(path: &Path) -> std::io::Result<Self> {
        std::path::absolute(path).map(Self)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Makes the folder this process's own, until the returned file is closed.
    pub(super) fn lock(&self) -> anyhow::Result<File> {
        fs::create_dir_all(&self.0).with_context(|| format!("cannot make {self}"))?;
        let mut file = File::options().create(true).append(true).open(self.0.join("lock"))?;
        if file.try_lock().is_err() {
            bail!("a cluster is already up in {self}; stop it with `stepwise down`, or choose other --data");
        }
        file.set_len(0)?;
        file.write_all(std::process::id().to_string().as_bytes())?;
        Ok(file)
    }

    /// The process that runs the cluster, if one does. The lock shows that its id is not a stale one.
    pub fn owner(&self) -> Option<Pid> {
        let file = File::open(self.0.join("lock")).ok()?;
        file.try_lock_shared().err()?;
        Pid::from_raw(std::io::read_to_string(file).ok()?.parse().ok()?)
    }

    pub fn record(&self) -> anyhow::Result<Option<Record>> {
        self.read("cluster.json")
    }

    pub(super) fn write_record(&self, record: &Record) -> anyhow::Result<()> {
        self.write("cluster.json", record)
    }

    pub(super) fn read<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<Option<T>> {
        match fs::read(self.0.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => serde_json::from_slice(&bytes?).with_context(|| format!("{self}/{name} is damaged")),
        }
    }

    pub(super) fn write(&self, name: &str, value: &impl Serialize) -> anyhow::Result<()> {
        let draft = self.0.join(format!("{name}.new"));
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(value)?)?;
        file.sync_all()?;
        fs::rename(draft, self.0.join(name))?;
        Ok(File::open(&self.0)?.sync_all()?)
    }

    /// Where the cluster's store was last found.
    pub fn store(&self) -> anyhow::Result<String> {
        let known = self.record()?.map(|record| record.store).or(self.read(LAUNCH_RECORD)?);
        Ok(known.unwrap_or_default().last_found(self))
    }

    pub(super) fn own_store(&self) -> String {
        self.0.join("store").display().to_string()
    }

    pub(super) fn master(&self, index: usize) -> PathBuf {
        self.0.join(format!("master-{index}"))
    }

    /// Whether a location is the folder's own `store/`, by any path.
    pub(super) fn is_own_store(&self, store: &str) -> bool {
        let own = fs::canonicalize(self.0.join("store"));
        own.is_ok_and(|own| fs::canonicalize(store).is_ok_and(|store| store == own))
    }

    /// Makes the credentials if there are none, and gives the nodes' folder.
    pub(super) fn ensure_credentials(&self) -> anyhow::Result<PathBuf> {
        let (root, draft) = (self.0.join("credentials"), self.0.join("credentials.new"));
        if !root.exists() {
            // A start that was killed leaves only a draft, which nobody has used.
            if draft.exists() {
                fs::remove_dir_all(&draft)?;
            }
            credentials::create(&draft)?;
            credentials::add_user(&draft, USER)?;
            fs::rename(draft, &root)?;
        }
        Ok(credentials::node_folder(&root))
    }

    pub fn node_credentials(&self) -> PathBuf {
        credentials::node_folder(&self.0.join("credentials"))
    }

    pub fn user_credentials(&self) -> PathBuf {
        credentials::user_folder(&self.0.join("credentials"), USER)
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.0.join("logs").join(format!("{name}.log"))
    }

    pub fn open_log(&self, name: &str) -> std::io::Result<File> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(self.0.join("logs"))?;
        File::options().create(true).append(true).open(self.log(name))
    }

    /// A process's last words.
    pub fn log_tail(&self, name: &str) -> String {
        let text = fs::read_to_string(self.log(name)).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(12)..].join("\n")
    }
}

impl std::fmt::Display for Folder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.display().fmt(f)
    }
}
