//! Which identity a store has, and which of its lives its names mean.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use stepwise_ledger::manifest::{FENCES, fence_token};
use stepwise_protocol::store_identity::path_of;
use stepwise_protocol::{LifeId, StoreId, StoreIdentity};

use super::{Backend, Mode, Store};
use crate::identity::{self, Shown};
use crate::{Result, StoreError};

impl Store {
    /// The same store, but unavailable whenever it does not show this identity.
    ///
    /// No file of another store is changed, and nothing that another store says is believed: not that a record has been
    /// created, nor that something is missing or damaged.
    #[must_use]
    pub fn expecting(&self, identity: Option<StoreIdentity>) -> Self {
        let proved_at = if identity == self.identity { self.proved_at.clone() } else { Arc::default() };
        let inherits = identity.is_some_and(|it| it.life.is_none());
        Self {
            life: identity.map(StoreIdentity::life_of_new_files),
            inherits,
            identity,
            proved_at,
            ..self.clone()
        }
    }

    /// The same store, expecting the identity that it shows now. This is how a tool that has no cluster opens one.
    pub async fn as_shown(&self) -> Result<Self> {
        match self.shown().await? {
            Shown::Unfinished(_) => Err(self.away(identity::NOT_PUT_BACK)),
            shown => Ok(self.expecting(shown.whole()).insisting()),
        }
    }

    /// The files of a life, whichever identity the store shows.
    pub(crate) fn in_life(&self, life: Option<LifeId>) -> Self {
        Self { life, ..self.expecting(None) }
    }

    /// The files that it has with this identity, whichever it shows.
    pub(crate) fn assuming(&self, identity: StoreIdentity) -> Self {
        Self { identity: None, ..self.expecting(Some(identity)) }
    }

    /// The same store, in which names are those that [`Self::list_files`] gives.
    pub(crate) fn by_real_names(&self) -> Self {
        Self { life: None, inherits: false, ..self.clone() }
    }

    /// The store's identity. A store that has none is given the one proposed, in its first life.
    pub async fn identify(&self, proposed: StoreId) -> Result<StoreIdentity> {
        self.make_root().await?;
        let seen = self.read_record(identity::NAME).await?;
        if Shown::of(seen.as_deref()) == Shown::Missing {
            self.swap_identity(seen.as_deref(), &identity::encode(self.only_life(proposed).await?)).await?;
        }
        let found = self.as_shown().await?.identity;
        found
            .ok_or_else(|| self.unavailable(identity::NAME, io::Error::other("it is not a store's identity")))
    }

    /// Gives `identity` the `new` contents if it has the `old`, and says whether it then has the new.
    ///
    /// Rule: this is the only write of `identity`. So none that is slow, or whose writer was paused, undoes a later one.
    pub(crate) async fn swap_identity(&self, old: Option<&[u8]>, new: &[u8]) -> Result<bool> {
        let swapped = match (old, &self.backend) {
            (None, _) => {
                let _ = self.put(identity::NAME, new.to_vec().into(), None, Mode::IfAbsent).await?;
                return Ok(self.read_record(identity::NAME).await?.is_some_and(|found| found == new));
            }
            (Some(old), Backend::Folder(folder)) => {
                let (old, new) = (old.to_vec(), new.to_vec());
                self.holding(folder, identity::NAME, move |held| held.swap(identity::NAME, &old, &new)).await
            }
            (Some(old), Backend::Bucket(bucket)) => bucket.swap(&self.file(identity::NAME)?, old, new).await,
        };
        swapped.map_err(|error| self.unavailable(identity::NAME, error))
    }

    /// The life of a store that has lost only its identity, or else a first one.
    async fn only_life(&self, mut store: StoreId) -> Result<StoreIdentity> {
        let mut lives = self.in_life(None).lives(store).await?;
        // A life whose fences follow bare ones, and that no backup began, inherits the bare files. It has the store's number.
        let last_bare = self.in_life(None).list(FENCES).await?.pop();
        for life in lives.clone().into_iter().flatten() {
            let heir = self.in_life(Some(life));
            if last_bare.is_some()
                && heir.list(FENCES).await?.first() > last_bare.as_ref()
                && heir.get(identity::REPLACED).await?.is_none()
            {
                store = StoreId(life.0);
                lives.remove(&Some(life));
                break;
            }
        }
        if lives.len() > 1 {
            let lines: Vec<_> =
                lives.into_iter().map(|life| StoreIdentity { store, life }.to_string()).collect();
            return Err(self.away(&format!(
                "its file '{}' is missing, and it has had several lives. Write the line of the present one there: {lines:?}",
                identity::NAME
            )));
        }
        Ok(StoreIdentity { store, life: lives.pop_first().unwrap_or(Some(identity::new_life())) })
    }

    /// The lives that have a fence, as each does that a cluster has used.
    pub(crate) async fn lives(&self, store: StoreId) -> Result<BTreeSet<Option<LifeId>>> {
        let heir = StoreIdentity { store, life: None }.life_of_new_files();
        let files = self.list_files(FENCES).await?;
        let fences = files.iter().map(|file| path_of(file)).filter(|(path, _)| fence_token(path).is_some());
        Ok(fences.map(|(_, life)| life.filter(|&life| life != heir)).collect())
    }

    /// Whether it shows no sign of a cluster or a backup, as a bare mount point does. Nothing is written.
    pub async fn is_unused(&self) -> Result<bool> {
        match self.shown().await {
            Err(StoreError::Unavailable { is_away: true, .. }) => Ok(true),
            shown => Ok(shown? == Shown::Missing && self.list_files(FENCES).await?.is_empty()),
        }
    }

    /// The identity that the store has, if it has one. Nothing is written.
    pub async fn shown_identity(&self) -> Result<Option<StoreIdentity>> {
        Ok(if let Shown::Sound(identity) = self.shown().await? { Some(identity) } else { None })
    }

    pub(crate) async fn shown(&self) -> Result<Shown> {
        Ok(Shown::of(self.read_record(identity::NAME).await?.as_deref()))
    }

    pub(crate) fn identity(&self) -> Option<StoreIdentity> {
        self.identity
    }
}
