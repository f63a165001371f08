//! The stored form of quotas, priorities, limits and revocations.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stepwise_protocol::client::{Allowance, Priority, Subject};
use stepwise_protocol::limits::Limit;

use super::{Flaw, decode, encode};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredAllowances {
    allowances: Vec<StoredAllowance>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredAllowance {
    subject: StoredSubject,
    memory_bytes: Option<u64>,
    priority: Option<StoredPriority>,
    /// By name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    limits: BTreeMap<String, u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    owner: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    revoked: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum StoredSubject {
    EachUser,
    User(String),
    Workspace(String),
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum StoredPriority {
    Low,
    Normal,
    High,
}

/// The object that holds every allowance in the store.
pub fn encode_allowances(allowances: &BTreeMap<Subject, Allowance>) -> Vec<u8> {
    let store = |(subject, allowance): (&Subject, &Allowance)| StoredAllowance {
        subject: match subject.clone() {
            Subject::EachUser => StoredSubject::EachUser,
            Subject::User(name) => StoredSubject::User(name),
            Subject::Workspace(name) => StoredSubject::Workspace(name),
        },
        memory_bytes: allowance.memory_bytes,
        limits: allowance.limits.iter().map(|(limit, &most)| (limit.name().into(), most)).collect(),
        owner: allowance.owner.clone(),
        revoked: allowance.is_revoked,
        priority: allowance.priority.map(|priority| match priority {
            Priority::Low => StoredPriority::Low,
            Priority::Normal => StoredPriority::Normal,
            Priority::High => StoredPriority::High,
        }),
    };
    encode("allowances", &StoredAllowances { allowances: allowances.iter().map(store).collect() })
}

/// Reads what [`encode_allowances`] wrote.
pub fn decode_allowances(bytes: &[u8]) -> Result<BTreeMap<Subject, Allowance>, Flaw> {
    let load = |StoredAllowance { subject, memory_bytes, priority, limits, owner, revoked }| {
        let subject = match subject {
            StoredSubject::EachUser => Subject::EachUser,
            StoredSubject::User(name) => Subject::User(name),
            StoredSubject::Workspace(name) => Subject::Workspace(name),
        };
        let priority = priority.map(|priority| match priority {
            StoredPriority::Low => Priority::Low,
            StoredPriority::Normal => Priority::Normal,
            StoredPriority::High => Priority::High,
        });
        // A limit that this release does not have must not cost the file its revocations.
        let limits =
            limits.into_iter().filter_map(|(name, most)| Some((Limit::named(&name)?, most))).collect();
        (subject, Allowance { memory_bytes, priority, limits, owner, is_revoked: revoked })
    };
    let stored: StoredAllowances = decode("allowances", bytes)?;
    Ok(stored.allowances.into_iter().map(load).collect())
}
