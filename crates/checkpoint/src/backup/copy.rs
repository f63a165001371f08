//! Copies one workspace into the present life of a store, beside a cluster that may be running.
//!
//! A mark comes first and the manifest last, and no file is replaced. The mark stays until a cluster has taken the workspace in.

use stepwise_ledger::format;
use stepwise_ledger::manifest::{self, FENCES, ManifestName, RANGE_TOMBSTONES, Serial};

use super::{Backup, Copied, Findings, admission};
use crate::{Result, Store, StoreError, manifests};

impl Backup {
    /// Adds its workspace to the present life of a store that has no record of that name. A cluster takes it in when it is first opened.
    pub async fn add_to(&self, store: &Store) -> Result<Findings> {
        const OVERTAKEN: &str = "a workspace of that name has just been made there";
        self.require(&self.findings, true)?;
        let target = store.as_shown().await?;
        let refuse =
            |why: &str| Err(StoreError::Invalid(format!("cannot copy to {}: {why}", store.location())));
        if target.identity().is_none() {
            return refuse("it is no checkpoint store yet. Start a cluster on it first");
        }
        let (newest, bytes) = self.manifests.last().expect("it has a workspace");
        if !serials_of(&target, &newest.stem).await?.is_empty() {
            return refuse("it has or has had a workspace of that name");
        }
        let metadata = manifests::decode(&self.source, bytes).await?.and_then(|(decoded, _)| decoded.whole());
        let mut metadata = metadata
            .map_err(|reason| StoreError::damaged(self.source.place(&newest.path()), reason.to_string()))?;
        if let Err(why) = admission::admit(&target, &mut metadata).await? {
            return refuse(&why);
        }
        // Rule: a copy that is refused leaves nothing. What it had written could not be deleted safely, since another may be running.
        self.require(&self.check().await?, true)?;
        let name =
            ManifestName { serial: newest.serial.max(recent_serial(&target).await?), ..newest.clone() };
        add_file(&target, &name.copy_mark(), Vec::new()).await?;
        let findings = self.copy_files(Some(&target), &mut Copied::new()).await?;
        self.require(&findings, true)?;
        if !serials_of(&target, &name.stem).await?.is_empty() {
            return refuse(OVERTAKEN);
        }
        metadata.serial = name.serial;
        metadata.note_read_from_backup();
        add_file(&target, &name.path(), format::encode_manifest(&metadata, metadata.committed)).await?;
        // A command that was held up just then must not outrank what has been saved meanwhile.
        if serials_of(&target, &name.stem).await?.iter().any(|&other| other < name.serial) {
            return target.delete(vec![name.path()]).await.and(refuse(OVERTAKEN));
        }
        Ok(findings)
    }
}

pub(super) async fn add_file(target: &Store, path: &str, bytes: Vec<u8>) -> Result<()> {
    if target.write_once(path, bytes.into()).await? {
        return Ok(());
    }
    Err(StoreError::Invalid(format!(
        "{} is a file of another workspace of that name. If a copy of that was cut short, delete its folder",
        target.place(path)
    )))
}

/// Those of the manifests and tombstones with this stem.
async fn serials_of(store: &Store, stem: &str) -> Result<Vec<Serial>> {
    let paths = store.list(&manifest::manifests_of(stem)).await?;
    Ok(paths.iter().filter_map(|path| Some(ManifestName::parse(path)?.serial)).collect())
}

/// A serial number that the store's log has reached. It shows a copy to be later than the drops whose tombstones have gone, even in a backup.
async fn recent_serial(store: &Store) -> Result<Serial> {
    let fences = store.list(FENCES).await?;
    let terms =
        fences.iter().filter_map(|path| Some(Serial { token: manifest::fence_token(path)?, count: 0 }));
    Ok(terms.chain(serials_of(store, RANGE_TOMBSTONES).await?).max().unwrap_or_default())
}
