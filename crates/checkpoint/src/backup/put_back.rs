//! Puts a backup back, and deletes the lives that it has replaced.
//!
//! The backup's files are copied into a new life of the store, and `identity` is changed last. No request that is on its way can name a
//! file of that life, and the store is as it was until the copy is whole.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use stepwise_ledger::manifest::{FENCES, MANIFESTS, ManifestName, WORKSPACES};
use stepwise_protocol::store_identity::path_of;
use stepwise_protocol::{LifeId, StoreIdentity};

use super::{Backup, COPIES_AT_ONCE, Copied, Findings};
use crate::identity::{self, REPLACED, Shown};
use crate::store::inherited::hidden_by;
use crate::{Result, Store, StoreError};

/// How often a store that is put back onto itself is listed, while deletions that were on their way still land.
const MOST_LISTINGS: usize = 10;
/// The prefixes of all the files that belong to a life.
const OF_A_LIFE: [&str; 4] = [MANIFESTS, WORKSPACES, FENCES, REPLACED];

impl Backup {
    /// Makes this backup what a store holds, unless it has flaws and must be whole. The store may be empty, or be the backup itself.
    /// It keeps the files of its earlier lives, until [`Store::delete_other_lives`].
    pub async fn put_back(&self, store: &Store, must_be_whole: bool) -> Result<Findings> {
        // The store itself changes while it is listed, so it is judged only by a later listing, once its saves have stopped.
        if !store.shown_identity().await.is_ok_and(|shown| shown == Some(self.identity)) {
            self.require(&self.findings, must_be_whole)?;
        }
        store.make_root().await?;
        let (before, life) = (self.require_same_store(store).await?, identity::new_life());
        match self.fill_life(store, before, life, must_be_whole).await {
            Ok(findings) => {
                // Rule: a life counts only once all its files are durable.
                let identity = identity::encode(StoreIdentity { life: Some(life), ..self.identity });
                store.replace(identity::NAME, identity, None).await.map(|()| findings)
            }
            Err(error) => {
                // If this fails too, the store is as if the command had been killed.
                let _ = give_up(store, before, life).await;
                Err(error)
            }
        }
    }

    async fn fill_life(
        &self,
        store: &Store,
        before: Shown,
        life: LifeId,
        must_be_whole: bool,
    ) -> Result<Findings> {
        let (target, mut copied) = (store.in_life(Some(life)), Copied::new());
        // Rule: a store with no identity says that it is unfinished, or masters with no log would take what has come so far.
        if before.whole().is_none() {
            store.replace(identity::NAME, identity::encode_unfinished(None), None).await?;
        }
        let lives =
            store.lives(self.identity.store).await?.into_iter().chain(before.whole().map(|it| it.life));
        let lines: BTreeSet<_> =
            lives.map(|life| format!("{}\n", StoreIdentity { life, ..self.identity })).collect();
        target.replace(REPLACED, String::from_iter(lines).into_bytes(), None).await?;
        let findings = self.copy_files(Some(&target), &mut copied).await?;
        let is_store_itself = self.source.in_life(Some(life)).get(REPLACED).await?.is_some();
        if !is_store_itself {
            self.finish_life(store, &target, &findings, &copied, must_be_whole).await?;
            return Ok(findings);
        }
        // Rule: a store that is put back onto itself loses no save. Each needs the identity after its manifest, so all are in this listing.
        if store.shown().await?.whole() != Some(self.identity) {
            return Err(StoreError::Invalid(format!(
                "{} has just been put back by another command",
                store.location()
            )));
        }
        store.replace(identity::NAME, identity::encode_unfinished(Some(self.identity)), None).await?;
        let mut latest = Self::open(store).await?;
        for _ in 1..MOST_LISTINGS {
            if latest.vanished.is_some() {
                latest = Self::open(store).await?;
            }
        }
        let findings = latest.copy_files(Some(&target), &mut copied).await?;
        target
            .delete(self.files.keys().filter(|&path| !latest.files.contains_key(path)).cloned().collect())
            .await?;
        latest.finish_life(store, &target, &findings, &copied, must_be_whole).await.map(|()| findings)
    }

    /// Writes the records. The fences come last, since a life that has one is not taken for litter.
    async fn finish_life(
        &self,
        store: &Store,
        target: &Store,
        findings: &Findings,
        copied: &Copied,
        must_be_whole: bool,
    ) -> Result<()> {
        self.require(findings, must_be_whole)?;
        self.copy_manifests(target).await?;
        for name in &self.marked {
            target.replace(&name.backup_mark(), Vec::new(), None).await?;
        }
        let fences = stream::iter(&self.fences).map(|path| self.copy_file(path, None, Some(target)));
        fences.buffer_unordered(COPIES_AT_ONCE).try_collect::<Vec<_>>().await?;
        self.require_same_store(store).await?;
        self.require_copies(target, copied).await
    }

    async fn copy_manifests(&self, target: &Store) -> Result<()> {
        let write = |(name, bytes): &(ManifestName, Vec<u8>)| {
            let (path, bytes) = (name.path(), bytes.clone());
            async move { target.replace(&path, bytes, None).await }
        };
        stream::iter(&self.manifests).map(write).buffer_unordered(COPIES_AT_ONCE).try_collect().await
    }

    /// Gives what the store shows.
    async fn require_same_store(&self, store: &Store) -> Result<Shown> {
        let shown = store.shown().await?;
        if shown.whole().is_some_and(|shown| shown.store != self.identity.store) {
            return Err(StoreError::Invalid(format!(
                "{} is a backup of another store than {}. Put it back into an empty folder or prefix",
                self.source.location(),
                store.location()
            )));
        }
        Ok(shown)
    }

    /// Something may have deleted them meanwhile, as cleaning the store would.
    async fn require_copies(&self, target: &Store, copied: &Copied) -> Result<()> {
        let present = BTreeSet::from_iter(list_life(target).await?);
        let files = copied.keys().filter(|&path| self.files.contains_key(path)).chain(&self.fences).cloned();
        let manifests = self.manifests.iter().map(|(name, _)| name.path());
        match files.chain(manifests).chain([REPLACED.into()]).find(|path| !present.contains(path)) {
            Some(path) => Err(StoreError::unavailable(
                target.place(&path),
                "it has gone since it was copied, so the store stays as it was".into(),
            )),
            None => Ok(()),
        }
    }
}

async fn list_life(store: &Store) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for prefix in OF_A_LIFE {
        paths.extend(store.list(prefix).await?);
    }
    Ok(paths)
}

/// Leaves the store as it was `before` this life was begun.
async fn give_up(store: &Store, before: Shown, life: LifeId) -> Result<()> {
    if let (Some(identity), Shown::Unfinished(Some(held))) = (before.whole(), store.shown().await?)
        && held == identity
    {
        store.replace(identity::NAME, identity::encode(identity), None).await?;
    }
    let litter = store.in_life(Some(life));
    litter.delete(list_life(&litter).await?).await?;
    if before == Shown::Missing && store.shown().await? == Shown::Unfinished(None) {
        store.delete(vec![identity::NAME.into()]).await?;
    }
    Ok(())
}

impl Store {
    /// Deletes the files of every life but the present one, and those inherited ones that it has deleted. Says how many there were.
    /// No backup may be on its way back.
    pub async fn delete_other_lives(&self) -> Result<usize> {
        let store = self.as_shown().await?;
        let Some(identity) = store.identity() else {
            return Err(StoreError::Invalid(format!("{} is no checkpoint store", self.location())));
        };
        // Rule: a life that a cluster may have used is deleted only if the command has put a backup in its place.
        let replaced = String::from_utf8_lossy(&store.get(REPLACED).await?.unwrap_or_default()).into_owned();
        let known: BTreeSet<_> =
            replaced.lines().filter_map(StoreIdentity::parse).chain([identity]).map(|it| it.life).collect();
        if let Some(&life) = store.lives(identity.store).await?.difference(&known).next() {
            return Err(StoreError::Invalid(format!(
                "{} has a life that no backup was put back over, as when one has been copied in by hand, so nothing is deleted. \
                 Its file 'identity' says '{identity}'. If the other life is the one to keep, write '{}' there. \
                 Then run `stepwise store put-back STORE --store STORE`",
                self.location(),
                StoreIdentity { life, ..identity }
            )));
        }
        let (mut others, mut whiteouts) = (Vec::new(), Vec::new());
        for prefix in OF_A_LIFE {
            for file in store.list_stored(prefix).await? {
                if ![identity.life, Some(identity.life_of_new_files())].contains(&path_of(&file).1) {
                    others.push(file);
                } else if let Some((hidden, _)) = hidden_by(&file) {
                    others.push(hidden);
                    whiteouts.push(file);
                }
            }
        }
        let count = others.len();
        store.by_real_names().delete(others).await?;
        store.by_real_names().delete(whiteouts).await.map(|()| count)
    }
}
