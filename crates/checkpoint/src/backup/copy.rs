//! Copies one workspace into the present life of a store, beside a cluster that may be running.
//!
//! A mark comes first and the manifest last, and no file is replaced. The mark stays until a cluster has taken the workspace in.

use stepwise_ledger::format;
use stepwise_ledger::manifest::{self, FENCES, ManifestName, RANGE_TOMBSTONES, Serial};
use stepwise_ledger::workspace::Metadata;

use super::{Backup, Copied, Findings, admission};
use crate::{Result, Store, StoreError, manifests};

/// The highest count that a name has digits for. No leader gets that far.
const LAST_COUNT: u64 = 9_999_999_999;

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
        if !names_of(&target, &newest.stem).await?.is_empty() {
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
        let name = name_of_copy(&target, newest).await?;
        add_file(&target, &name.copy_mark(), Vec::new()).await?;
        let findings = self.copy_files(Some(&target), &mut Copied::new()).await?;
        self.require(&findings, true)?;
        metadata.note_read_from_backup();
        if publish(&target, name, metadata).await? { Ok(findings) } else { refuse(OVERTAKEN) }
    }
}

/// Writes the manifest whose name has been `marked`, and says whether the store then has the copy.
///
/// Rule: a copy counts once its manifest has landed within the term that it is named for. Every later leader then lists it, so a range
/// tombstone of theirs that does not spare it tells of its drop. Its mark is written before the look for a leader's manifest.
async fn publish(store: &Store, mut marked: ManifestName, mut metadata: Metadata) -> Result<bool> {
    let mut written = Vec::new();
    loop {
        let name = name_of_copy(store, &marked).await?;
        let others = names_of(store, &name.stem).await?.into_iter().filter(|it| !written.contains(it));
        if let Some(other) = others.max() {
            // A command that was held up must not outrank what has been saved meanwhile.
            store.delete(written.iter().filter(|&it| *it > other).map(ManifestName::path).collect()).await?;
            return Ok(!written.is_empty() && has_folder(store, &name.stem, &metadata.folder).await?);
        }
        if written.contains(&name) {
            return Ok(true);
        }
        if name != marked {
            add_file(store, &name.copy_mark(), Vec::new()).await?;
            marked = name;
            continue;
        }
        metadata.serial = name.serial;
        add_file(store, &name.path(), format::encode_manifest(&metadata, metadata.committed)).await?;
        written.push(name);
    }
}

/// Whether the newest manifest with this stem is of this folder.
async fn has_folder(store: &Store, stem: &str, folder: &str) -> Result<bool> {
    let Some(bytes) = admission::newest_of(store, stem).await? else { return Ok(false) };
    Ok(manifests::decode(store, &bytes).await?.is_ok_and(|(it, _)| it.metadata.folder == folder))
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
async fn names_of(store: &Store, stem: &str) -> Result<Vec<ManifestName>> {
    let paths = store.list(&manifest::manifests_of(stem)).await?;
    Ok(paths.iter().filter_map(|path| ManifestName::parse(path)).collect())
}

/// It has the last serial number of the store's present term, unless the source's is higher. So it outranks all that is on its way.
async fn name_of_copy(store: &Store, source: &ManifestName) -> Result<ManifestName> {
    let fences = store.list(FENCES).await?;
    let token = fences.iter().filter_map(|path| manifest::fence_token(path)).max().unwrap_or_default();
    let serial =
        match store.get(&manifest::fence_path(token)).await?.is_some_and(|it| format::is_upgraded_fence(&it))
        {
            true => Serial { token, count: LAST_COUNT },
            // Masters of an earlier release would take their log for old if it had not reached the number.
            false => names_of(store, RANGE_TOMBSTONES)
                .await?
                .iter()
                .map(|it| it.serial)
                .fold(Serial { token, count: 0 }, Ord::max),
        };
    Ok(ManifestName { serial: source.serial.max(serial), ..source.clone() })
}
