//! The snapshot file: the log's version, a header frame, then the state in frames of bounded size.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stepwise_transport::frame;

use super::{damaged, sync_folder};
use crate::format::{Format, version_of};
use crate::types::{Snapshot, SnapshotMeta};

pub(super) const FILE: &str = "snapshot";
/// A snapshot is written to disk in pieces of this size, so that the log's syncs do not queue behind all of it.
const CHUNK_BYTES: usize = 4 << 20;

/// Whose log a folder holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub history_id: u64,
    /// The address that its master had.
    pub member_slot: String,
}

/// Replaces the folder's snapshot, atomically and durably.
pub(super) fn write(folder: &Path, label: &Label, snapshot: &Snapshot) -> io::Result<()> {
    let draft = folder.join("snapshot.draft");
    let mut file = File::create(&draft)?;
    put(&mut file, &version_of(&snapshot.snapshot)?)?;
    put(&mut file, &(label, &snapshot.meta, snapshot.snapshot.len()))?;
    for chunk in snapshot.snapshot.chunks(CHUNK_BYTES) {
        put(&mut file, &snapshot.snapshot.slice_ref(chunk))?;
        // A little at a time, or the log's own syncs would queue behind one huge one.
        file.sync_data()?;
    }
    file.sync_all()?;
    fs::rename(draft, folder.join(FILE))?;
    sync_folder(folder)
}

/// The version that it was written in comes first.
pub(super) fn read(folder: &Path, format: Format) -> io::Result<Option<(u16, Label, Snapshot)>> {
    let contents = match fs::read(folder.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other?,
    };
    let rest = &mut &contents[..];
    let version: u16 = take(rest)?;
    format.check(version)?;
    let (label, meta, length): (Label, SnapshotMeta, usize) = take(rest)?;
    let mut state = Vec::with_capacity(rest.len());
    while state.len() < length {
        state.extend_from_slice(&take::<Bytes>(rest)?);
    }
    Ok(Some((version, label, Snapshot { meta, snapshot: state.into() })))
}

fn put(file: &mut File, value: &impl Serialize) -> io::Result<()> {
    let mut bytes = Vec::new();
    frame::encode(value, &mut bytes).map_err(io::Error::other)?;
    file.write_all(&bytes)
}

fn take<T: DeserializeOwned>(rest: &mut &[u8]) -> io::Result<T> {
    let frame = frame::decode(rest).map_err(damaged)?;
    let (value, bytes) = frame.ok_or_else(|| damaged("the snapshot is cut short"))?;
    *rest = &rest[bytes..];
    Ok(value)
}
