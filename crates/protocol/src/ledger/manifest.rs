//! What the masters keep in the store, which is enough to recover when all their disks are gone.
//!
//! ```text
//! manifests/FOLDER/SERIAL                  the newest describes the workspace
//! manifests/FOLDER/dropped                 a tombstone, kept for good
//! manifests/allowances.NUMBER              the newest has every quota and priority
//! workspaces/FOLDER/history/FIRST-LAST     steps and their keys, each written once
//! workspaces/FOLDER/initializers/SERIAL/   first values too large for the log
//! workspaces/FOLDER/parts/SERIAL/...       what one save wrote
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stepwise_planner::Homes;
use twox_hash::XxHash3_64;

use super::catalog::Declaration;
use super::history::Stretch;
use super::workspace::Book;
use crate::client::{Allowance, Subject};
use crate::{ClusterId, Generation, StepId, WorkspaceId};

pub(crate) const MANIFESTS: &str = "manifests/";
/// Among the manifests, so that one listing finds both.
const ALLOWANCES: &str = "manifests/allowances.";
pub(crate) const TOMBSTONE: &str = "dropped";
/// The step numbers that a manifest reserves. More are asked for when half are left, so even at 10,000 steps
/// a second the store can be away for minutes before a step waits for it.
pub(crate) const RESERVED_STEPS: u64 = 10_000_000;
/// An old disk may lack serial numbers that name writes still on their way to the store. A workspace that goes on from
/// such a disk leaps over them, so that no late manifest outranks a later save, and no late part overwrites one.
pub(crate) const SERIAL_LEAP: u64 = 1_000_000;
/// Starts every record in the store. The last byte is the format's version.
const MAGIC: &[u8; 9] = b"stepwise\x02";

/// Orders a workspace's saves and manifests as the log does, and goes on doing so when the log is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Serial {
    pub generation: Generation,
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub book: Book,
    /// No client has seen a step number above this, until there is a newer manifest.
    pub reserved: StepId,
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:010}-{:010}", self.generation.0, self.count)
    }
}

impl Serial {
    /// That of a workspace's first manifest, however often it is tried. No session opens before it, and none is told of
    /// any change until there is another, so a folder with no other holds nothing that anyone relies on.
    pub const FIRST: Self = Self { generation: Generation(0), count: 1 };

    /// The serial number that names the file or folder directly under `folder` on the way to `path`.
    pub fn under(folder: &str, path: &str) -> Option<Self> {
        let (generation, count) = path.strip_prefix(folder)?.split('/').next()?.split_once('-')?;
        Some(Self { generation: Generation(generation.parse().ok()?), count: count.parse().ok()? })
    }
}

/// How the folder of any workspace with this name starts.
pub(crate) fn folder_stem(name: &str) -> String {
    let readable: String =
        name.chars().take(32).map(|c| if c.is_ascii_alphanumeric() { c } else { '_' }).collect();
    format!("{readable}-{:016x}-", XxHash3_64::oneshot(name.as_bytes()))
}

pub(crate) fn new_folder(name: &str, cluster: ClusterId, id: WorkspaceId) -> String {
    format!("{}{:016x}-{id}", folder_stem(name), cluster.0)
}

pub(crate) fn are_namesakes(folder: &str, other: &str) -> bool {
    folder != other && folder.rsplitn(3, '-').last() == other.rsplitn(3, '-').last()
}

pub(crate) fn manifests_of(folder: &str) -> String {
    format!("{MANIFESTS}{folder}/")
}

pub(crate) fn manifest_path(folder: &str, serial: Serial) -> String {
    format!("{}{serial}", manifests_of(folder))
}

pub(crate) fn allowances_path(number: u64) -> String {
    format!("{ALLOWANCES}{number:010}")
}

pub(crate) fn allowances_number(path: &str) -> Option<u64> {
    path.strip_prefix(ALLOWANCES)?.parse().ok().filter(|&number| allowances_path(number) == path)
}

pub(crate) fn data_of(folder: &str) -> String {
    format!("workspaces/{folder}/")
}

pub(crate) fn parts_of(folder: &str) -> String {
    format!("{}parts/", data_of(folder))
}

pub(crate) fn initializers_of(folder: &str) -> String {
    format!("{}initializers/", data_of(folder))
}

pub(crate) fn history_path(folder: &str, after: StepId, last: StepId) -> String {
    format!("{}history/{:012}-{:012}", data_of(folder), after.0.saturating_add(1), last.0)
}

/// A record for the store: the magic, a checksum and the value.
pub(crate) fn seal(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("the ledger's types always serialize");
    [&MAGIC[..], &XxHash3_64::oneshot(&body).to_le_bytes(), &body].concat()
}

fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, &'static str> {
    let sealed = bytes.strip_prefix(MAGIC).ok_or("it is not in a known format")?;
    let (checksum, body) = sealed.split_first_chunk().ok_or("it is cut short")?;
    if u64::from_le_bytes(*checksum) != XxHash3_64::oneshot(body) {
        return Err("its checksum is wrong");
    }
    postcard::from_bytes(body).map_err(|_| "it cannot be decoded")
}

pub(crate) fn decode_allowances(bytes: &[u8]) -> Result<BTreeMap<Subject, Allowance>, &'static str> {
    unseal(bytes)
}

pub(crate) fn decode_history(bytes: &[u8]) -> Result<Vec<Stretch>, &'static str> {
    let stretches: Vec<Stretch> = unseal(bytes)?;
    stretches.iter().all(Stretch::is_sound).then_some(stretches).ok_or("its steps are out of order")
}

impl Manifest {
    pub fn decode(bytes: &[u8]) -> Result<Self, &'static str> {
        let manifest: Self = unseal(bytes)?;
        manifest.is_sound().then_some(manifest).ok_or("it contradicts itself")
    }

    /// The path of each file of its history.
    pub fn history_paths(&self) -> Vec<String> {
        let Book { folder, archives, .. } = &self.book;
        let starts = std::iter::once(&StepId(0)).chain(archives);
        starts.zip(archives).map(|(&after, &last)| history_path(folder, after, last)).collect()
    }

    /// Everything that the coordinator takes for granted in a ledger of its own making.
    fn is_sound(&self) -> bool {
        let book = &self.book;
        let fits = |declaration: &Declaration, homes: &Homes| {
            declaration.variable.check().is_ok()
                && homes.len() == declaration.variable.sharding().shards as usize
        };
        let mut saved = book.checkpoints.iter().flat_map(|state| &state.variables);
        let names: BTreeSet<_> = book.catalog.values().map(|entry| entry.name()).collect();
        let counters = [self.reserved.0, book.serial.count, book.serial.generation.0];
        counters.iter().all(|&counter| counter < u64::MAX / 4)
            && book.next_variable.0 < u32::MAX / 2
            && book.head.max(book.committed).max(book.archived()) <= self.reserved
            && book.archives.is_sorted()
            && book.base.is_some() == book.base().is_some()
            && book.checkpoints.iter().all(|state| state.step <= book.archived())
            && book
                .catalog
                .values()
                .all(|entry| entry.standbys.len() == entry.homes.len() && entry.copies > 0)
            && names.len() == book.catalog.len()
            && book
                .catalog
                .iter()
                .all(|(id, entry)| *id < book.next_variable && fits(&entry.declaration, &entry.homes))
            && saved.all(|(id, saved)| *id < book.next_variable && fits(&saved.declaration, &saved.homes))
    }
}
