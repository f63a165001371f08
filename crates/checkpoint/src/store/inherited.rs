//! The files that an earlier release left in a store, whose *bare* names have no life in them.
//!
//! Another such store may have the same names. So these files are a read-only layer under the present life, as in a union file system.
//! A file of that life hides its bare namesake, and in a bucket a deletion only leaves a *whiteout* beside it. `stepwise store clean`
//! [frees both](super::freeing).

use std::collections::BTreeSet;

use stepwise_ledger::manifest::{MANIFESTS, WORKSPACES};
use stepwise_protocol::store_identity::path_of;

use super::proofs::UNSTEADY;
use super::{Backend, Store};
use crate::{Result, identity};

/// Ends a whiteout's name, after the name and the size of the file that it hides.
const WHITEOUT: &str = ".deleted";

pub(super) fn whiteout_of(name: &str, bytes: u64) -> String {
    format!("{name}.{bytes}{WHITEOUT}")
}

/// The bare name and the size of the file that this one hides, if it is a whiteout.
pub(crate) fn hidden_by(file: &str) -> Option<(String, u64)> {
    let (name, bytes) = file.strip_suffix(WHITEOUT)?.rsplit_once('.')?;
    Some((path_of(name).0, bytes.parse().ok()?))
}

/// Takes the whiteouts out of a listing, and the files that they hide.
pub(super) fn apply_whiteouts(files: &mut Vec<String>) {
    let hidden: BTreeSet<_> = files.iter().filter_map(|file| Some(hidden_by(file)?.0)).collect();
    files.retain(|file| !file.ends_with(WHITEOUT) && !hidden.contains(file));
}

impl Store {
    /// The size of an earlier release's files that nothing needs any more, which [`Self::delete_other_lives`] frees.
    pub async fn reclaimable_bytes(&self) -> Result<u64> {
        let mut bytes = 0;
        for prefix in [MANIFESTS, WORKSPACES].into_iter().filter(|_| self.inherits) {
            let files = self.list_stored(prefix).await?;
            bytes += files.iter().filter_map(|file| Some(hidden_by(file)?.1)).sum::<u64>();
        }
        Ok(bytes)
    }

    /// The layer under this life, if it has one and this name can be in it.
    pub(super) fn inherited(&self, name: &str) -> Option<Self> {
        (self.inherits && name != identity::NAME).then(|| self.by_real_names())
    }

    /// Makes a request that fails if its file is missing, in this life or else in the layer under it.
    pub(super) async fn in_either_layer<T, F: Future<Output = Result<T>>>(
        &self,
        name: &str,
        request: impl Fn(Self) -> F,
    ) -> Result<T> {
        match (request(self.clone()).await, self.inherited(name)) {
            (Err(_), Some(bare)) if self.size_of(name).await?.is_none() => request(bare).await,
            (outcome, _) => outcome,
        }
    }

    /// Whether an inherited file of this size has been deleted.
    pub(super) async fn has_whiteout(&self, name: &str, bytes: u64) -> Result<bool> {
        Ok(self.size_of(&whiteout_of(name, bytes)).await?.is_some())
    }

    /// Rule: a cluster never deletes or overwrites a bare name in a bucket, since the request could reach another.
    pub(super) async fn delete_inherited(&self, name: &str) -> Result<()> {
        let Some(bare) = self.inherited(name) else { return Ok(()) };
        match (bare.size_of(name).await?, &self.backend) {
            (None, _) => Ok(()),
            (Some(_), Backend::Folder(_)) => bare.delete_file(name).await,
            (Some(bytes), Backend::Bucket(_)) => {
                self.replace(&whiteout_of(name, bytes), Vec::new(), None).await
            }
        }
    }

    /// Whether an earlier release has created this record. None can from now on.
    pub(super) async fn is_inherited(&self, name: &str) -> Result<bool> {
        let Some(bare) = self.inherited(name) else { return Ok(false) };
        self.shut_out_earlier_releases().await?;
        Ok(bare.size_of(name).await?.is_some() && self.get(name).await?.is_some())
    }

    /// Rule: earlier releases see no fence that has a life, so `identity` is made unreadable to them before the first is written.
    async fn shut_out_earlier_releases(&self) -> Result<()> {
        let Some(expected) = self.identity else { return Ok(()) };
        let (upgraded, seen) = (identity::encode(expected), self.read_record(identity::NAME).await?);
        if let Some(reason) = identity::mismatch(expected, seen.as_deref()) {
            return Err(self.away(&reason));
        }
        let is_done = seen.as_ref().is_some_and(|seen| seen.trim_ascii() == upgraded.trim_ascii());
        if is_done || self.swap_identity(seen.as_deref(), &upgraded).await? {
            return Ok(());
        }
        Err(self.unavailable(identity::NAME, std::io::Error::other(UNSTEADY)))
    }

    async fn size_of(&self, name: &str) -> Result<Option<u64>> {
        let path = self.file(name)?;
        let size = match &self.backend {
            Backend::Folder(folder) => {
                self.holding(folder, name, move |held| held.size_of(path.as_ref())).await
            }
            Backend::Bucket(bucket) => bucket.describe(&path).await.map(|found| found.map(|it| it.size)),
        };
        size.map_err(|error| self.unavailable(name, error))
    }
}
