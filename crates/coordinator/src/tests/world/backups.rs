//! The lives of a [`World`]'s store, which holds only the files of the present one. It begins in the life that release 0.2 made.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use stepwise_ledger::format::decode_manifest;
use stepwise_ledger::manifest::ManifestName;
use stepwise_protocol::{StoreId, StoreIdentity};

use super::{Client, Outcome, Request, TICK, World};

pub type Store = BTreeMap<String, Vec<u8>>;

const IDENTITY: &str = "identity";

pub fn identity_of(store: &Store) -> StoreIdentity {
    let shown = store.get(IDENTITY).and_then(|text| StoreIdentity::parse(str::from_utf8(text).ok()?));
    shown.unwrap_or(StoreIdentity { store: StoreId(7), life: None })
}

/// What a store holds after `stepwise store put-back --incomplete`.
pub fn in_new_life(mut backup: Store) -> Store {
    static LIVES: AtomicU64 = AtomicU64::new(0);
    backup.retain(|path, _| !path.ends_with(".backup"));
    let mut best = BTreeMap::new();
    for (path, bytes) in &backup {
        if let (Some(name), Ok(metadata)) = (ManifestName::parse(path), decode_manifest(bytes)) {
            let rank = (metadata.vital_paths().all(|path| backup.contains_key(&path)), name.clone());
            let other = best.entry(name.stem).or_insert_with(|| rank.clone());
            *other = rank.max(other.clone());
        }
    }
    backup.extend(best.values().map(|(_, name)| (name.backup_mark(), Vec::new())));
    backup.insert(IDENTITY.into(), format!("7 {:x}", LIVES.fetch_add(1, Relaxed)).into());
    backup
}

impl World {
    /// Puts a backup back by the command. The leader has yet to notice.
    pub fn put_back(&mut self, backup: Store) {
        self.store = in_new_life(backup);
    }

    /// Makes a call, and makes it again to the next leader if this one hands over for a new life, as a client would.
    pub fn call_in_any_life(&mut self, client: &mut Client, request: Request) -> Outcome {
        let call = self.send(client, request.clone());
        for _ in 0..140 {
            if let Some(outcome) = self.reply(client, call) {
                return outcome;
            }
            self.pass(TICK);
        }
        self.reconnect(client);
        self.call(client, request)
    }

    /// Whether the leader's calls mean the files that the store now has.
    pub(super) fn is_in_leaders_life(&self) -> bool {
        self.coordinator.store_identity() == Some(identity_of(&self.store))
    }
}
