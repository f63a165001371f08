//! Deletes the lives that can never count again.
//!
//! Rule: a file is deleted only on evidence that it is this store's and is dead. Its life is one that the present life has replaced, or
//! one whose command has been fenced out, or else a whiteout hides it.

use std::collections::BTreeSet;

use stepwise_ledger::manifest::{FENCES, MANIFESTS, WORKSPACES, fence_token, is_store_path};
use stepwise_protocol::store_identity::path_of;
use stepwise_protocol::{LifeId, StoreId, StoreIdentity};

use super::identity_file::IdentityFile;
use crate::identity::REPLACED;
use crate::store::inherited::hidden_by;
use crate::{Result, Store, StoreError};

/// The prefixes of all the files that belong to a life, in the order of their deletion. So one that is half deleted has no fence, and
/// still shows that a command began it.
pub(super) const OF_A_LIFE: [&str; 4] = [FENCES, MANIFESTS, WORKSPACES, REPLACED];

pub(super) type Lives = BTreeSet<Option<LifeId>>;

impl Store {
    /// Deletes the files of the lives that have been replaced or abandoned, and those inherited ones that the present life has deleted.
    /// Says how many there were. A backup that is on its way back fails.
    pub async fn delete_other_lives(&self) -> Result<usize> {
        let (mut file, store) = (IdentityFile::read(self).await?, self.as_shown().await?);
        let Some(identity) = store.identity() else {
            return Err(StoreError::Invalid(format!("{} is no checkpoint store", self.location())));
        };
        let replaced = store.lives_replaced_by(identity).await?;
        let successors = Successors::find(&file, identity.store).await?;
        let used = &store.lives(identity.store).await? - &successors.unused;
        if let Some(&life) = used.difference(&replaced).find(|&&life| life != identity.life) {
            return Err(StoreError::Invalid(format!(
                "{} has a life that no backup was put back over, as when one has been copied in by hand, so nothing is deleted. \
                 Its file 'identity' says '{identity}'. If the other life is the one to keep, write '{}' there. \
                 Then run `stepwise store put-back STORE --store STORE`",
                self.location(),
                StoreIdentity { life, ..identity }
            )));
        }
        let count =
            store.delete_lives(identity.store, &replaced).await? + store.delete_hidden(identity).await?;
        Ok(count + store.delete_lives(identity.store, &successors.abandon(&mut file).await?).await?)
    }

    /// The lives that the store had when a backup was put back as this one.
    pub(super) async fn lives_replaced_by(&self, identity: StoreIdentity) -> Result<Lives> {
        let lines = self.in_life(Some(identity.life_of_new_files())).get(REPLACED).await?.unwrap_or_default();
        let lines = String::from_utf8_lossy(&lines);
        Ok(lines
            .lines()
            .filter_map(StoreIdentity::parse)
            .map(|it| it.life)
            .filter(|&it| it != identity.life)
            .collect())
    }

    /// Says how many files they had.
    pub(super) async fn delete_lives(&self, store: StoreId, lives: &Lives) -> Result<usize> {
        let in_names =
            BTreeSet::from_iter(lives.iter().map(|&life| StoreIdentity { store, life }.life_of_new_files()));
        let is_theirs = |file: &String| match path_of(file) {
            (_, Some(life)) => in_names.contains(&life),
            (path, None) => lives.contains(&None) && is_store_path(&path),
        };
        let mut count = 0;
        for prefix in OF_A_LIFE.into_iter().filter(|_| !lives.is_empty()) {
            let files: Vec<_> = self.list_stored(prefix).await?.into_iter().filter(is_theirs).collect();
            count += self.free(files).await?.count;
        }
        Ok(count)
    }

    /// Deletes the inherited files that have whiteouts, and then those.
    async fn delete_hidden(&self, identity: StoreIdentity) -> Result<usize> {
        let mut whiteouts = Vec::new();
        for prefix in [MANIFESTS, WORKSPACES].into_iter().filter(|_| identity.life.is_none()) {
            whiteouts.extend(self.list_stored(prefix).await?);
        }
        whiteouts.retain(|file| {
            hidden_by(file).is_some() && path_of(file).1 == Some(identity.life_of_new_files())
        });
        let hidden = BTreeSet::from_iter(whiteouts.iter().filter_map(|file| Some(hidden_by(file)?.0)));
        let freed = self.free(hidden.into_iter().collect()).await?;
        whiteouts.retain(|file| !freed.are_kept_empty || hidden_by(file).is_some_and(|(_, bytes)| bytes > 0));
        self.free(whiteouts).await.map(|_| freed.count)
    }
}

/// The lives that commands have begun since the present one, or beside it.
#[derive(Default)]
pub(super) struct Successors {
    /// No cluster has written in these.
    unused: Lives,
    /// One has in this, so `identity` has gone back since.
    pub used: Option<StoreIdentity>,
}

impl Successors {
    pub async fn find(file: &IdentityFile<'_>, id: StoreId) -> Result<Self> {
        let (store, present, mut found) = (file.store, file.shown().whole(), Self::default());
        for (path, life) in store.list_files(REPLACED).await?.iter().map(|it| path_of(it)) {
            let identity = StoreIdentity { store: id, life };
            if path != REPLACED || life.is_none() || Some(identity) == present {
                continue;
            }
            let fences = store.in_life(life).list(FENCES).await?;
            match (fences.iter().rfind(|it| fence_token(it).is_some()), present) {
                (None, _) => _ = found.unused.insert(life),
                (Some(last), Some(present))
                    if store.lives_replaced_by(identity).await?.contains(&present.life) =>
                {
                    // The first thing that a cluster writes is a fence of its own.
                    if store.in_life(life).get(last).await? == store.assuming(present).get(last).await? {
                        found.unused.insert(life);
                    } else {
                        found.used = Some(identity);
                    }
                }
                _ => {}
            }
        }
        Ok(found)
    }

    /// Gives the unused ones, once their commands can no longer make them count.
    pub async fn abandon(self, file: &mut IdentityFile<'_>) -> Result<Lives> {
        if !self.unused.is_empty() {
            // Another command may have written the very same revision, and begun one of these since.
            file.require_unchanged().await?;
            file.fence_others_out().await?;
        }
        Ok(self.unused)
    }
}
