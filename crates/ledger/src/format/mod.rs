//! The stored form of manifests, indexes, tombstones, fences, history and allowances.
//!
//! An object is one line of header and then one JSON value:
//!
//! ```text
//! stepwise KIND VERSION CHECKSUM
//! {...}
//! ```
//!
//! The checksum is the XXH3-64 of all that follows the first line, in hexadecimal. From version 7 on, the version is its seed.
//! The structs in this folder are the
//! format, and they contain no type from elsewhere, so a change to the engine cannot alter it by accident. Users' saved
//! work depends on it: to change it, raise [`VERSION`], go on reading the earlier ones, and add to `golden`.

mod allowances;
mod checkpoint;
mod digest;
mod fence;
mod history;
mod index;
mod parts;
#[cfg(test)]
mod tests;
mod variable;
mod workspace;

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

pub use self::allowances::{decode_allowances, encode_allowances};
pub use self::fence::{decode_fence, encode_fence, encode_upgraded_fence, is_upgraded_fence};
pub use self::history::{decode_history, encode_history};
pub use self::index::{Indexes, encode_index};
pub use self::workspace::{Decoded, Manifest, decode_manifest, encode_manifest, encode_manifest_with};

/// The newest version of the stored format, which this build writes only where an object has what it adds.
const VERSION: u32 = 9;
/// The version of every other object, so that masters of the release before can read it during an upgrade.
const USUAL_VERSION: u32 = 7;
/// The oldest version that it reads, which release 0.2 wrote.
const OLDEST_VERSION: u32 = 3;
/// How objects began in versions 1 and 2, which were never released and cannot be read.
const EARLY_MAGIC: [&[u8]; 2] = [b"stepwise\x01", b"stepwise\x02"];

/// Why an object cannot be used, worded to follow its name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// It is from before the first release.
    #[error("it is in a format older than version {OLDEST_VERSION}, which cannot be read")]
    EarlyVersion,
    /// Its header names this version.
    #[error("it is in version {0} of the format, and this release reads {OLDEST_VERSION} to {VERSION}")]
    UnknownVersion(String),
    /// It is not what was written.
    #[error("{0}")]
    Damage(String),
}

impl From<String> for Flaw {
    fn from(why: String) -> Self {
        Self::Damage(why)
    }
}

impl From<&str> for Flaw {
    fn from(why: &str) -> Self {
        Self::Damage(why.into())
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredTombstone {
    /// The folder under `workspaces/` that is to be deleted.
    folder: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredRangeTombstone {
    /// The folders of the workspaces that exist, and the stems of those that are too damaged to tell.
    spared: BTreeSet<String>,
}

/// The object that takes the place of a manifest once the workspace with this folder is dropped.
pub fn encode_tombstone(folder: &str) -> Vec<u8> {
    encode("tombstone", &StoredTombstone { folder: folder.into() })
}

/// Gives the dropped workspace's folder.
pub fn decode_tombstone(bytes: &[u8]) -> Result<String, Flaw> {
    decode("tombstone", bytes).map(|tombstone: StoredTombstone| tombstone.folder)
}

/// The object that drops every workspace whose manifests are all older than it, except for these folders and stems.
pub fn encode_range_tombstone(spared: BTreeSet<String>) -> Vec<u8> {
    encode("range-tombstone", &StoredRangeTombstone { spared })
}

/// Gives the folders and stems that are spared.
pub fn decode_range_tombstone(bytes: &[u8]) -> Result<BTreeSet<String>, Flaw> {
    decode("range-tombstone", bytes).map(|tombstone: StoredRangeTombstone| tombstone.spared)
}

fn encode(kind: &str, value: &impl Serialize) -> Vec<u8> {
    encode_in(USUAL_VERSION, kind, value)
}

fn encode_in(version: u32, kind: &str, value: &impl Serialize) -> Vec<u8> {
    let mut body = serde_json::to_vec(value).expect("the stored structs always serialize");
    body.push(b'\n');
    let header = format!("stepwise {kind} {version} {:016x}\n", checksum_of(&body, version));
    [header.as_bytes(), &body].concat()
}

fn decode<T: DeserializeOwned>(kind: &str, bytes: &[u8]) -> Result<T, Flaw> {
    serde_json::from_slice(checked_body(kind, bytes)?)
        .map_err(|error| format!("it cannot be decoded: {error}").into())
}

/// Checks that a file of history or an index is what was written, which is far quicker than decoding it.
pub fn verify_history(bytes: &[u8]) -> Result<(), Flaw> {
    checked_body(if bytes.starts_with(b"stepwise index ") { "index" } else { "history" }, bytes).map(drop)
}

/// Whether these bytes claim to be a workspace's manifest.
pub fn is_manifest(bytes: &[u8]) -> bool {
    bytes.starts_with(b"stepwise manifest ")
}

fn checksum_of(body: &[u8], version: u32) -> u64 {
    XxHash3_64::oneshot_with_seed(if version >= 7 { version.into() } else { 0 }, body)
}

fn checked_body<'a>(kind: &str, bytes: &'a [u8]) -> Result<&'a [u8], Flaw> {
    if EARLY_MAGIC.iter().any(|magic| bytes.starts_with(magic)) {
        return Err(Flaw::EarlyVersion);
    }
    let end = bytes.iter().position(|&byte| byte == b'\n').ok_or("it has no header")?;
    let (header, body) = (String::from_utf8_lossy(&bytes[..end]), &bytes[end + 1..]);
    let ["stepwise", found, version, checksum] = header.split(' ').collect::<Vec<_>>()[..] else {
        return Err("it has no header".into());
    };
    let known = (OLDEST_VERSION..=VERSION).find(|known| version == known.to_string());
    let version = known.ok_or_else(|| Flaw::UnknownVersion(version.into()))?;
    if found != kind {
        return Err(format!("its kind is '{found}', and not '{kind}'").into());
    }
    if checksum != format!("{:016x}", checksum_of(body, version)) {
        return Err("its checksum is wrong".into());
    }
    Ok(body)
}

/// Decodes each item of a list.
fn decode_all<S, T, C: FromIterator<T>>(
    stored: impl IntoIterator<Item = S>,
    decode: impl FnMut(S) -> Result<T, Flaw>,
) -> Result<C, Flaw> {
    stored.into_iter().map(decode).collect()
}
