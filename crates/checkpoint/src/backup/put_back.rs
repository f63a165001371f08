//! Puts a backup back.
//!
//! The backup's files are copied into a new life of the store, and `identity` is changed last, if it is still as the command found it. No
//! request that is on its way can name a file of that life, and the store is as it was until the copy is whole.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use stepwise_ledger::manifest::{MANIFESTS, ManifestName, WORKSPACES, fence_mark, is_store_path};
use stepwise_protocol::store_identity::path_of;
use stepwise_protocol::{LifeId, StoreIdentity};

use super::clean::{Lives, OF_A_LIFE, Successors};
use super::copy::last_fence;
use super::identity_file::IdentityFile;
use super::{Backup, COPIES_AT_ONCE, Copied, Damaged, Findings};
use crate::identity::{self, REPLACED, Shown, VACANT};
use crate::{Result, Store, StoreError};

/// How often a store that is put back onto itself is listed, while deletions that were on their way still land.
const MOST_LISTINGS: usize = 10;

/// What has been put back.
#[derive(Debug)]
pub struct PutBack {
    /// What was wrong with the backup.
    pub findings: Findings,
    /// How many workspaces it has.
    pub workspaces: usize,
    /// The identity that the store had before.
    pub replaced: Option<StoreIdentity>,
}

impl Store {
    /// Makes a backup what this store holds, unless it has flaws and must be whole. The store may be empty, or be the backup itself.
    /// It keeps the files of its earlier lives, until [`Self::delete_other_lives`].
    pub async fn put_back(&self, backup: &Self, must_be_whole: bool) -> Result<PutBack> {
        let (mut file, mut backup) = (IdentityFile::read(self).await?, Backup::open(backup).await?);
        let (before, life, store) = (file.shown(), identity::new_life(), backup.identity.store);
        // The store itself changes while it is listed, so it is judged only by a later listing, once its saves have stopped.
        if before.whole() != Some(backup.identity) {
            backup.require(&backup.findings, must_be_whole)?;
        }
        if before.whole().is_some_and(|shown| shown.store != store) {
            return Err(StoreError::Invalid(format!(
                "{} is a backup of another store than {}. Put it back into an empty folder or prefix",
                backup.source.location(),
                self.location()
            )));
        }
        self.make_root().await?;
        let successors = Successors::find(&file, store).await?;
        // An earlier release wrote `identity` with no condition, and a server may ignore one.
        if let (Shown::Unfinished(Some(held)), Some(later)) = (before, successors.used) {
            return Err(StoreError::Invalid(format!(
                "{} names a life that has been replaced, and a cluster has written in the later one. Write '{later}' there to have \
                 that again, or '{held}' to go back",
                self.place(identity::NAME)
            )));
        }
        let error = match backup.fill_life(&mut file, successors, life, must_be_whole).await {
            // Rule: a life counts only once all its files are durable.
            Ok(findings) => {
                match file.write(identity::encode(StoreIdentity { store, life: Some(life) })).await {
                    Ok(()) => {
                        return Ok(PutBack {
                            findings,
                            workspaces: backup.workspaces(),
                            replaced: before.whole(),
                        });
                    }
                    Err(error) if !self.is_bucket() && file.require_unchanged().await.is_ok() => error,
                    // The write may have landed all the same, or may yet.
                    Err(error) => return Err(error),
                }
            }
            Err(error) => error,
        };
        // The files go first, since they may have filled the disk. If either fails, the store is as if the command had been killed.
        let _ = self.delete_lives(store, &Lives::from([Some(life)])).await;
        let _ = match file.shown() {
            Shown::Unfinished(Some(held)) => file.revise(&identity::encode(held)).await,
            Shown::Unfinished(None) if before == Shown::Missing => file.revise(VACANT.as_bytes()).await,
            _ => Ok(()),
        };
        Err(error)
    }
}

impl Backup {
    async fn fill_life(
        &mut self,
        file: &mut IdentityFile<'_>,
        successors: Successors,
        life: LifeId,
        must_be_whole: bool,
    ) -> Result<Findings> {
        let (store, mut copied) = (file.store, Copied::new());
        let target = store.in_life(Some(life));
        self.begin_life(file, successors, &target).await?;
        let is_store_itself = self.source.in_life(Some(life)).get(REPLACED).await?.is_some();
        if !is_store_itself {
            let flaws = Vec::from_iter(self.flaw_of_identity().await?);
            self.require(&Findings { flaws: flaws.clone(), ..Findings::default() }, must_be_whole)?;
            let mut findings = self.copy_last(&target, &mut copied, must_be_whole).await?;
            findings.flaws.extend(flaws);
            self.finish_life(file, &target, &findings, &copied, must_be_whole).await?;
            return Ok(findings);
        }
        self.copy_files(Some(&target), &mut copied).await?;
        // Rule: a store that is put back onto itself loses no save. Each needs the identity after its manifest, so all are in this listing.
        match file.shown() {
            shown if shown.whole() != Some(self.identity) => return Err(file.overtaken()),
            Shown::Sound(held) => file.revise(&identity::encode_unfinished(Some(held))).await?,
            _ => {}
        }
        let open = || Self::open_stems(store, None, Damaged::new(), true);
        let mut latest = open().await?;
        for _ in 1..MOST_LISTINGS {
            if latest.vanished.is_some() {
                latest = open().await?;
            }
        }
        let findings = latest.copy_last(&target, &mut copied, must_be_whole).await?;
        target
            .delete(self.files.keys().filter(|&path| !latest.files.contains_key(path)).cloned().collect())
            .await?;
        latest.finish_life(file, &target, &findings, &copied, must_be_whole).await.map(|()| findings)
    }

    /// Copies the files that are to count. Unless it must be whole, its manifests are chosen again for as long as one needs a file
    /// that turns out to be damaged.
    async fn copy_last(
        &mut self,
        target: &Store,
        copied: &mut Copied,
        must_be_whole: bool,
    ) -> Result<Findings> {
        loop {
            let mut damaged = self.damaged.clone();
            let findings = self.copy_sound_files(Some(target), copied, &mut damaged).await?;
            if must_be_whole || findings.flaws == self.findings.flaws || self.vanished.is_some() {
                return Ok(findings);
            }
            let again = Self::open_stems(&self.source.in_life(None), None, damaged, self.is_in_use).await?;
            if again.identity != self.identity {
                return Ok(findings);
            }
            *self = again;
        }
    }

    /// Frees the room of earlier tries, and writes down which lives this one is to replace.
    async fn begin_life(
        &self,
        file: &mut IdentityFile<'_>,
        successors: Successors,
        target: &Store,
    ) -> Result<()> {
        let (store, id) = (file.store, self.identity.store);
        // Rule: a store with no identity says that it is unfinished, or masters with no log would take what has come so far.
        if matches!(file.shown(), Shown::Missing | Shown::Unreadable) {
            file.revise(&identity::encode_unfinished(None)).await?;
        }
        let mut lives = successors.abandon(file).await?;
        store.delete_lives(id, &lives).await?;
        lives.extend(store.lives(id).await?);
        if let Some(present) = file.shown().whole() {
            // A write may yet land in a life that has been deleted.
            lives.extend(store.lives_replaced_by(present).await?.into_iter().chain([present.life]));
        } else {
            // The fences may have gone with the identity.
            for prefix in [MANIFESTS, WORKSPACES] {
                let files = store.list_files(prefix).await?.into_iter().map(|file| path_of(&file));
                lives.extend(files.filter(|(path, _)| is_store_path(path)).map(|(_, life)| life));
            }
        }
        let lines = lives.into_iter().map(|life| format!("{}\n", StoreIdentity { store: id, life }));
        target.replace(REPLACED, String::from_iter(lines).into_bytes(), None).await
    }

    /// Writes the records. The fences come last, since a life that has one is not taken for litter.
    async fn finish_life(
        &self,
        file: &IdentityFile<'_>,
        target: &Store,
        findings: &Findings,
        copied: &Copied,
        must_be_whole: bool,
    ) -> Result<()> {
        file.require_unchanged().await?;
        self.require(findings, must_be_whole)?;
        self.copy_manifests(target).await?;
        for name in &self.marked {
            target.replace(&name.backup_mark(), Vec::new(), None).await?;
            if self.marks.is_copy(name) {
                target.replace(&name.copy_mark(), Vec::new(), None).await?;
            }
        }
        let fences = stream::iter(&self.fences).map(|path| self.copy_file(path, None, Some(target)));
        fences.buffer_unordered(COPIES_AT_ONCE).try_collect::<Vec<_>>().await?;
        if let (token, false) = last_fence(target, &self.fences).await? {
            target.replace(&fence_mark(token), Vec::new(), None).await?;
        }
        self.require_copies(target, copied).await?;
        file.require_unchanged().await
    }

    async fn copy_manifests(&self, target: &Store) -> Result<()> {
        let write = |(name, bytes): &(ManifestName, Vec<u8>)| {
            let (path, bytes) = (name.path(), bytes.clone());
            async move { target.replace(&path, bytes, None).await }
        };
        stream::iter(&self.manifests).map(write).buffer_unordered(COPIES_AT_ONCE).try_collect().await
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
