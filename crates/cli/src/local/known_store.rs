//! The store that a data folder remembers, for `stepwise up` and `stepwise launch` alike.

use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use stepwise_checkpoint::Store;
use stepwise_protocol::StoreId;
use tokio::time::timeout;

use super::folder::Folder;

/// How long a store may take to show that it is the one that a data folder remembers.
const STORE_PATIENCE: Duration = Duration::from_secs(10);
/// How often a new store is asked for its identity, until it has one.
const IDENTITY_POLL: Duration = Duration::from_millis(20);
/// The most masters that a data folder has.
const MOST_MASTERS: usize = 9;
/// The file in which a launch keeps its [`KnownStore`].
pub(super) const LAUNCH_RECORD: &str = "launch.json";

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct KnownStore {
    /// Where checkpoints go, unless that is the folder's own `store/`.
    store: Option<String>,
    /// Another location that the last start was given. It may have been a slip, or a store that was away.
    tried_store: Option<String>,
    /// The identity that the store has shown, by which it is told from others while it is away.
    store_identity: Option<StoreId>,
}

impl KnownStore {
    /// What to remember of a start that may have been `given` a location.
    pub fn settle(self, folder: &Folder, given: Option<&str>, has_log: bool) -> std::io::Result<Self> {
        let known = self.last_found(folder);
        let mut settled = Self { store: given.map(absolute_location).transpose()?, ..Self::default() };
        // Masters that have a log will use no store but its own, so another location has yet to prove itself.
        if has_log {
            settled.store_identity = self.store_identity;
            settled.tried_store = settled.store.take_if(|store| {
                *store != known
                    && !folder.is_own_store(store)
                    && !has_moved(&known, self.store_identity, store)
            });
        }
        // A copy of the data folder must not go on using the original's store.
        settled.store =
            settled.store.or(Some(known)).filter(|it| *it != folder.own_store() && !folder.is_own_store(it));
        Ok(settled)
    }

    /// Checks that a start with no log, which would take any store, does not begin a new one where its own is only away.
    pub fn check_without_log(&self, folder: &Folder, given: Option<&str>) -> anyhow::Result<()> {
        match &self.store {
            Some(store)
                if self.store_identity.is_some() && given.is_none_or(|it| is_same_place(it, store)) =>
            {
                self.check_at(folder, store)
            }
            _ => Ok(()),
        }
    }

    fn check_at(&self, folder: &Folder, location: &str) -> anyhow::Result<()> {
        ensure!(
            identity_of(location).is_some_and(|found| self.store_identity.is_none_or(|own| own == found)),
            "the checkpoint store of the cluster in {folder} is not at {}, or cannot be read. Mount it, or name it with --store. \
             To begin with another store, choose other --data",
            without_secrets(location)
        );
        Ok(())
    }

    /// The location to give the masters.
    pub fn location(&self, folder: &Folder) -> String {
        self.tried_store.clone().or(self.store.clone()).unwrap_or_else(|| folder.own_store())
    }

    pub fn last_found(&self, folder: &Folder) -> String {
        let store = self.store.clone().unwrap_or_else(|| folder.own_store());
        self.tried_store
            .clone()
            .filter(|tried| has_moved(&store, self.store_identity, tried))
            .unwrap_or(store)
    }

    /// Asks for the store's identity, unless that is known or the location has yet to prove itself. Says whether there is news.
    ///
    /// A cluster may be up a moment before it has given a new store its identity, so that can be `awaited`.
    pub fn learn_identity(&mut self, folder: &Folder, is_awaited: bool) -> bool {
        if self.store_identity.is_some() || self.tried_store.is_some() {
            return false;
        }
        let began = Instant::now();
        loop {
            self.store_identity = identity_of(&self.location(folder));
            if self.store_identity.is_some() || !is_awaited || began.elapsed() >= STORE_PATIENCE {
                return self.store_identity.is_some();
            }
            std::thread::sleep(IDENTITY_POLL);
        }
    }
}

impl Folder {
    /// Records the store of a launch, which holds the folder's lock, and gives its location.
    ///
    /// Masters that begin a new log take any store. So this refuses all but the folder's own, whatever has become of their folders.
    pub fn settle_launch_store(&self, given: Option<&str>, masters: usize) -> anyhow::Result<String> {
        let logs = Vec::from_iter((0..MOST_MASTERS).filter(|&index| self.master(index).exists()));
        let (known, has_logs) = (self.read::<KnownStore>(LAUNCH_RECORD)?, !logs.is_empty());
        // Earlier releases recorded nothing, so all that is known of their store is that it exists.
        let is_unrecorded = has_logs && known.is_none();
        let known = known.unwrap_or_default();
        let (before, is_bound) = (known.last_found(self), known.store_identity.is_some());
        let mut known = known.settle(self, given, is_bound)?;
        let location = known.location(self);
        if is_bound || is_unrecorded {
            known.check_at(self, &location)?;
        }
        ensure!(
            !is_bound
                || logs.into_iter().eq(0..masters)
                || is_same_place(&before, &location)
                || identity_of(&before) != known.store_identity,
            "the checkpoint store of the cluster in {self} is at {}, and a copy is at {}. Only the masters of the last \
             launch can tell whether that is current, so launch with just those, or move the other away first",
            without_secrets(&before),
            without_secrets(&location)
        );
        if has_logs {
            known.learn_identity(self, true);
        }
        self.write(LAUNCH_RECORD, &known)?;
        Ok(location)
    }
}

/// A store's location, in a form that means the same from any working directory.
pub fn absolute_location(store: &str) -> std::io::Result<String> {
    if store.contains("://") {
        return Ok(store.into());
    }
    Ok(std::path::absolute(store)?.display().to_string())
}

/// A URL's query may hold a secret key.
fn without_secrets(location: &str) -> &str {
    location.split_once('?').filter(|_| location.contains("://")).map_or(location, |(url, _)| url)
}

fn is_same_place(one: &str, other: &str) -> bool {
    let place = |store: &str| {
        std::fs::canonicalize(store).unwrap_or_else(|_| without_secrets(store).trim_end_matches('/').into())
    };
    place(one) == place(other)
}

/// Whether there is a store at the location `to`, and the one at `from` is not known to be another. If that is away,
/// it counts as having the identity that it has `shown`.
fn has_moved(from: &str, shown: Option<StoreId>, to: &str) -> bool {
    identity_of(to).is_some_and(|found| identity_of(from).or(shown).is_none_or(|known| known == found))
}

/// None unless there is a store at the location, and it answers.
fn identity_of(location: &str) -> Option<StoreId> {
    let ask = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let asked =
            async { timeout(STORE_PATIENCE, Store::open(location).ok()?.shown_identity()).await.ok()?.ok()? };
        let identity = runtime.block_on(asked);
        runtime.shutdown_background();
        identity.map(|identity| identity.store)
    };
    // The caller may be in a runtime of its own.
    std::thread::scope(|scope| scope.spawn(ask).join().ok()?)
}
