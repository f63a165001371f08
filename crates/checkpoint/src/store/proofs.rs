//! Makes sure that the store which answers is the one that is expected.

use std::sync::PoisonError;
use std::time::{Duration, Instant};

use stepwise_ledger::manifest::{initializers_of, origin_of};

use super::{Backend, Store};
use crate::{Result, identity};

/// For this long after a bucket has proved its identity, writes to it begin without asking again.
const PROOF_LASTS: Duration = Duration::from_secs(5);
pub(super) const UNSTEADY: &str = "it has changed between two requests";

impl Store {
    /// Whether an answer that shows nothing of this life may have come from another store. A folder is held open, and a bucket cannot be.
    ///
    /// Rule: a bucket is believed to lack something only if it says so both before and after a proof of its identity.
    pub(super) fn is_doubted(&self) -> bool {
        self.identity.is_some() && self.is_bucket()
    }

    /// Rule: a store proves that it is this cluster's to every process that writes to it or believes it.
    pub(super) async fn prove_identity(&self) -> Result<()> {
        let Some(expected) = self.identity else { return Ok(()) };
        let mismatch = identity::mismatch(expected, self.read_record(identity::NAME).await?.as_deref());
        *self.proved_at.lock().unwrap_or_else(PoisonError::into_inner) =
            mismatch.is_none().then(Instant::now);
        mismatch.map_or(Ok(()), |reason| Err(self.away(&reason)))
    }

    /// Rule: a first value counts as written only if its life was still the store's afterwards. A save's part that has gone astray is
    /// found missing and is written again from its shard, but this may soon have no source.
    pub(super) async fn prove_identity_after_writing(&self, name: &str) -> Result<()> {
        let is_first_value =
            origin_of(name).is_some_and(|(folder, _)| name.starts_with(&initializers_of(folder)));
        if is_first_value { self.prove_identity().await } else { Ok(()) }
    }

    /// This only keeps litter out of other stores. A write counts once a later call has found the identity too.
    ///
    /// A name with no life in it could be that of a file in another such store, so its write waits for a proof of its own.
    pub(super) async fn prove_identity_before_writing(&self) -> Result<()> {
        let proved_at = *self.proved_at.lock().unwrap_or_else(PoisonError::into_inner);
        match (&self.backend, proved_at) {
            (Backend::Bucket(_), Some(at)) if self.life.is_some() && at.elapsed() < PROOF_LASTS => Ok(()),
            _ => self.prove_identity().await,
        }
    }
}
