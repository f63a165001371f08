//! Reading what an earlier incarnation left. It is only ever evidence for a bootstrap.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use bytes::Bytes;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use stepwise_transport::frame;

use super::writer::SEGMENT_PREFIX;
use super::{Change, Label, damaged, numbered, snapshot};
use crate::Machine;
use crate::format::{COMPACT_VERSION, Format, GIVE_UP_ADVICE, replay_compact};
use crate::types::{Entry, LogId, Membership, addresses, term_of};

/// What members show each other of their logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub label: Label,
    pub last: LogId,
    /// The highest term that its incarnation saw.
    pub term: u64,
    /// The voters' addresses by its last membership: two sets while that was changing.
    pub voters: Vec<BTreeSet<String>>,
    /// Every address in that membership.
    pub member_slots: BTreeSet<String>,
}

impl Summary {
    /// The larger rank is the better log.
    pub fn rank(&self) -> (u64, LogId) {
        (self.label.history_id, self.last)
    }
}

pub(crate) struct OldLog {
    pub summary: Summary,
    /// That of its snapshot.
    version: u16,
    snapshot: Bytes,
    entries: Vec<Entry>,
}

impl OldLog {
    /// `None` if the incarnation ended before it had a snapshot, which is the first thing that any gets.
    pub(super) fn read(folder: &Path, format: Format) -> io::Result<Option<Self>> {
        let Some((version, label, snapshot)) = snapshot::read(folder, format)? else { return Ok(None) };
        let base = snapshot.meta.last_log_id.ok_or_else(|| damaged("the snapshot has no position"))?;
        let (term, mut entries) = replay(folder)?;
        entries.retain(|entry| entry.log_id.index > base.index);
        // These would be from a history that the snapshot replaced.
        if entries.first().is_some_and(|entry| entry.log_id < base) {
            entries.clear();
        }
        if !entries.iter().zip(base.index + 1..).all(|(entry, index)| entry.log_id.index == index) {
            return Err(damaged("entries are missing"));
        }
        let newer = entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        let membership = newer.unwrap_or(snapshot.meta.last_membership.membership());
        let last = entries.last().map_or(base, |entry| entry.log_id);
        let (voters, member_slots) = (voters(membership), addresses(membership));
        let summary = Summary { label, last, term: term.max(term_of(&last)), voters, member_slots };
        Ok(Some(Self { summary, version, snapshot: snapshot.snapshot, entries }))
    }

    /// The state after every entry. Like a new leader, a bootstrapper cannot tell which of the last ones
    /// committed, and so commits them all.
    pub fn state<M: Machine>(&self, format: Format) -> io::Result<M> {
        let mut batches = self.entries.iter().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(batch) => Some(batch),
            _ => None,
        });
        if self.version == COMPACT_VERSION {
            return replay_compact(&self.snapshot, batches).map_err(foreign);
        }
        let mut state = format.decode_state(&self.snapshot).map_err(foreign)?;
        batches.try_for_each(|batch| format.apply(batch, &mut state).map(drop)).map_err(foreign)?;
        Ok(state)
    }
}

/// For bytes that passed their checksum, and still make no sense. One that is of a later version has its own advice.
fn foreign(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::Unsupported {
        return error;
    }
    damaged(format!("another release seems to have written its log ({error}). {GIVE_UP_ADVICE}"))
}

fn voters(membership: &Membership) -> Vec<BTreeSet<String>> {
    let address =
        |incarnation| membership.get_node(incarnation).map(|member_slot| member_slot.address.clone());
    membership
        .get_joint_config()
        .iter()
        .map(|incarnations| incarnations.iter().filter_map(address).collect())
        .collect()
}

fn replay(folder: &Path) -> io::Result<(u64, Vec<Entry>)> {
    let (mut term, mut entries) = (0, Vec::<Entry>::new());
    let segments = numbered(folder, SEGMENT_PREFIX)?;
    for (position, (_, path)) in segments.iter().enumerate() {
        for change in changes(&std::fs::read(path)?, position + 1 == segments.len())? {
            match change {
                Change::Term(seen) => term = term.max(seen),
                Change::Append(new) => entries.extend(new),
                Change::Truncate(end) => entries.truncate(entries.partition_point(|e| e.log_id.index < end)),
            }
        }
    }
    Ok((term, entries))
}

/// A bad frame with a good one anywhere after it was not torn by a crash: it had been synced, and is lost.
fn changes(segment: &[u8], is_last: bool) -> io::Result<Vec<Change>> {
    let decode = |at: usize| frame::decode::<Vec<Change>>(&segment[at..]).ok().flatten();
    let (mut changes, mut at) = (Vec::new(), 0);
    while let Some((more, bytes)) = decode(at) {
        changes.extend(more);
        at += bytes;
    }
    let end = segment.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
    if at < end && (!is_last || (at..end).any(|later| decode(later).is_some())) {
        return Err(damaged(format!("a segment is unreadable at byte {at}")));
    }
    Ok(changes)
}
