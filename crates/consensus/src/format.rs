//! The log's version, and the bytes of its states and records.
//!
//! Both are tagged, so a later release reads them as they are. The other way round is not safe: a member would skip a field that it
//! does not know, and its state would differ from the others'. So the state has a [version](Machine::version), which the leader raises
//! only once every member reads it, and a member stops at a state whose version it does not read.

use std::io;

use bytes::Bytes;
use stepwise_encoding::layout::Layouts;
use stepwise_encoding::{Encoding, FIRST_TAGGED_LOG_VERSION, log};

use crate::Machine;
use crate::types::Batch;

/// The only version before the log was tagged that can still be read.
pub(crate) const COMPACT_VERSION: u16 = FIRST_TAGGED_LOG_VERSION - 1;
/// What to do about a log that no release reads.
pub(crate) const GIVE_UP_ADVICE: &str = "Move every master's data folder aside, and all that was saved comes back from the store. \
                                         See Upgrading in the runbook";

/// The versions of the log that a member reads: all up to this one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Format {
    pub newest: u16,
}

impl Format {
    pub fn check(self, version: u16) -> io::Result<()> {
        let advice = match version {
            ..COMPACT_VERSION => GIVE_UP_ADVICE,
            _ if version > self.newest => "Run the later release, which wrote it",
            _ => return Ok(()),
        };
        let reason = format!(
            "the log is of version {version}, and this master reads {COMPACT_VERSION} to {}. {advice}",
            self.newest
        );
        Err(io::Error::new(io::ErrorKind::Unsupported, reason))
    }

    /// The inverse of [`encode_state`].
    pub fn decode_state<M: Machine>(self, bytes: &[u8]) -> io::Result<M> {
        self.check(version_of(bytes)?)?;
        Encoding::Tagged.read(&bytes[size_of::<u16>()..]).map_err(io::Error::other)
    }

    /// Rule: a member applies nothing after a record that raises the version beyond what it reads.
    pub fn apply<M: Machine>(self, batch: &Batch, state: &mut M) -> io::Result<Vec<M::Output>> {
        let mut rest = &batch.records[..];
        let apply = |_| {
            let record;
            (record, rest) = Encoding::Tagged.take(rest).map_err(io::Error::other)?;
            let output = state.apply(&record);
            self.check(state.version()).map(|()| output)
        };
        (0..batch.count).map(apply).collect()
    }
}

/// The state's version, and then the state.
///
/// A buffer that grew to fit would be held twice as it moved, so it begins with room for twice what is expected.
pub(crate) fn encode_state<M: Machine>(state: &M, expected_bytes: usize) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(2 * expected_bytes);
    bytes.extend(state.version().to_le_bytes());
    log::writing(state.version(), || Encoding::Tagged.write(state, &mut bytes)).map_err(io::Error::other)?;
    Ok(bytes.into())
}

/// The version of what [`encode_state`] gave.
pub(crate) fn version_of(state: &[u8]) -> io::Result<u16> {
    Ok(u16::from_le_bytes(*state.first_chunk().ok_or_else(|| io::Error::other("the state is empty"))?))
}

/// Adds a record to those of a batch.
pub(crate) fn append_record<M: Machine>(
    record: &M::Record,
    version: u16,
    records: &mut Vec<u8>,
) -> io::Result<()> {
    log::writing(version, || Encoding::Tagged.write(record, records)).map_err(io::Error::other)
}

/// The state after a snapshot and some batches, all of [`COMPACT_VERSION`].
pub(crate) fn replay_compact<'a, M: Machine>(
    snapshot: &[u8],
    batches: impl Iterator<Item = &'a Batch>,
) -> io::Result<M> {
    let layouts: Layouts =
        M::compact_layouts().ok_or_else(|| io::Error::other("its types are not described"))?;
    let (mut state, _): (M, _) = layouts.take("state", snapshot).map_err(io::Error::other)?;
    for batch in batches {
        let mut rest = &batch.records[..];
        for _ in 0..batch.count {
            let record;
            (record, rest) = layouts.take("record", rest).map_err(io::Error::other)?;
            state.apply(&record);
        }
    }
    Ok(state)
}
