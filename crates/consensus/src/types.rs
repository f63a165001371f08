//! The ids, entries and memberships that the disk, the network and openraft all speak of.

use std::collections::BTreeSet;
use std::fmt;
use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use openraft::alias;
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Batch,
        R = (),
        NodeId = IncarnationId,
        Node = MemberSlot,
        // At most one leader in a term, so that a term alone can fence an old one.
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, IncarnationId>,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Bytes>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;

/// One incarnation of a node, and its id in Raft: random, and never used again.
pub(crate) type IncarnationId = u64;

pub(crate) fn random_id() -> u64 {
    RandomState::new().hash_one(std::process::id())
}

pub(crate) fn term_of(id: &LogId) -> u64 {
    id.leader_id.term
}

/// Where a member is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberSlot {
    pub address: String,
}

/// Each address in a membership once, though a member slot that is changing hands has two incarnations.
pub(crate) fn addresses(membership: &Membership) -> BTreeSet<String> {
    membership.nodes().map(|(_, member_slot)| member_slot.address.clone()).collect()
}

/// Which Raft group an incarnation is in. Messages never cross between groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Group {
    /// Names an unbroken history. A later history has a larger number.
    pub history_id: u64,
    /// Random for each bootstrap.
    pub bootstrap: u64,
}

/// The records of one log entry, end to end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub count: u32,
    pub records: Bytes,
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} records", self.count)
    }
}
