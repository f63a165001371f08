//! Copies one workspace into the present life of a store, beside a cluster that may be running.
//!
//! A mark comes first and the manifest last, and no file is replaced. The mark stays until a cluster has taken the workspace in.

use stepwise_ledger::format;
use stepwise_ledger::manifest::{
    self, COPY_COUNT, FENCES, ManifestName, Marks, RANGE_TOMBSTONES, Serial, Token,
};
use stepwise_ledger::workspace::Metadata;

use super::{Backup, Copied, Findings, admission};
use crate::{Result, Store, StoreError, manifests};

impl Backup {
    /// Adds its workspace to the present life of a store that has no record of that name. A cluster takes it in when it is first opened.
    pub async fn add_to(&self, store: &Store) -> Result<Findings> {
        const OVERTAKEN: &str = "a workspace of that name has just been made there";
        self.require(&self.findings, true)?;
        let target = store.as_shown().await?;
        let refuse = |why: &str| Err(refusal(store, why));
        if target.identity().is_none() {
            return refuse("it is no checkpoint store yet. Start a cluster on it first");
        }
        let (newest, bytes) = self.manifests.last().expect("it has a workspace");
        let metadata = manifests::decode(&self.source, bytes).await?.and_then(|(decoded, _)| decoded.whole());
        let mut metadata = metadata
            .map_err(|reason| StoreError::damaged(self.source.place(&newest.path()), reason.to_string()))?;
        let admission = admission::admit(&target, &mut metadata).await?;
        metadata.note_read_from_backup();
        let Some(landed) = earlier_tries(&target, &newest.stem, &metadata).await? else {
            return refuse("it has or has had a workspace of that name");
        };
        if let Some(last) = landed.last().cloned() {
            // Its files came before its manifest.
            let findings = self.findings.clone();
            return if publish(&target, last, metadata, landed).await? {
                Ok(findings)
            } else {
                refuse(OVERTAKEN)
            };
        }
        if let Err(why) = admission {
            return refuse(&why);
        }
        // Rule: a copy that is refused leaves nothing. What it had written could not be deleted safely, since another may be running.
        self.require(&self.check().await?, true)?;
        let name = name_of_copy(&target, newest).await?;
        add_file(&target, &name.copy_mark(), Vec::new()).await?;
        add_file(&target, &name.folder_mark(&metadata.folder), Vec::new()).await?;
        let findings = self.copy_files(Some(&target), &mut Copied::new()).await?;
        self.require(&findings, true)?;
        if publish(&target, name, metadata, landed).await? { Ok(findings) } else { refuse(OVERTAKEN) }
    }
}

fn refusal(store: &Store, why: &str) -> StoreError {
    StoreError::Invalid(format!("cannot copy to {}: {why}", store.location()))
}

/// The manifests that earlier tries at this very copy have left, oldest first, unless the store has any other record of the name.
async fn earlier_tries(store: &Store, stem: &str, copy: &Metadata) -> Result<Option<Vec<ManifestName>>> {
    let paths = store.list(&manifest::manifests_of(stem)).await?;
    let mut names: Vec<_> = paths.iter().filter_map(|path| ManifestName::parse(path)).collect();
    names.sort();
    let marks = Marks::among(&paths);
    for name in &names {
        if !marks.is_new_copy(name) || store.get(&name.path()).await? != Some(encode(name, copy)) {
            return Ok(None);
        }
    }
    Ok(Some(names))
}

fn encode(name: &ManifestName, copy: &Metadata) -> Vec<u8> {
    format::encode_manifest(&Metadata { serial: name.serial, ..copy.clone() }, copy.committed)
}

/// Writes the manifest whose name has been `marked`, unless it is among those `written`, and says whether the store then has the copy.
///
/// Rule: a copy counts once its manifest has landed within the term that it is named for. Every later leader then lists it, so a range
/// tombstone of theirs that does not spare it tells of its drop. Its mark is written before the look for a leader's manifest.
async fn publish(
    store: &Store,
    mut marked: ManifestName,
    metadata: Metadata,
    mut written: Vec<ManifestName>,
) -> Result<bool> {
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
        add_file(store, &name.path(), encode(&name, &metadata)).await?;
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

/// It has the last serial number of the store's present term, or of the source's if that is higher. So it outranks all that is on its way.
///
/// Rule: nothing is copied beside a leader of an earlier release. It knows no marks, so a first manifest of its own could hide the copy.
async fn name_of_copy(store: &Store, source: &ManifestName) -> Result<ManifestName> {
    let fences = store.list(FENCES).await?;
    let serial = match last_fence(store, &fences).await? {
        (token, true) => Serial { token: token.max(source.serial.token), count: COPY_COUNT },
        // Nothing is on its way. But masters of that release may yet start, and would take a number that they had not reached for a sign
        // of an old log.
        (token, false) if fences.contains(&manifest::fence_mark(token)) => {
            let compactions = names_of(store, RANGE_TOMBSTONES).await?.into_iter().map(|it| it.serial);
            compactions.fold(source.serial.max(Serial { token, count: 0 }), Ord::max)
        }
        (_, false) => {
            return Err(refusal(
                store,
                "its last fence does not show that every master is of this release, and an earlier one could hide the copy. \
                 Have all the masters running, and upgraded, first",
            ));
        }
    };
    Ok(ManifestName { serial, ..source.clone() })
}

/// The highest token among the paths of these `fences`, and whether its holder, if it has one, knows the marks of copies.
pub(super) async fn last_fence(store: &Store, fences: &[String]) -> Result<(Token, bool)> {
    let token = fences.iter().filter_map(|path| manifest::fence_token(path)).max().unwrap_or_default();
    Ok((
        token,
        store.get(&manifest::fence_path(token)).await?.is_none_or(|it| format::is_upgraded_fence(&it)),
    ))
}
