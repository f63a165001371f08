//! The stored form of quotas and priorities.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Flaw, decode, encode};
use crate::client::{Allowance, Priority, Subject};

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

pub(crate) fn encode_allowances(allowances: &BTreeMap<Subject, Allowance>) -> Vec<u8> {
    let store = |(subject, &Allowance { memory_bytes, priority }): (&Subject, &Allowance)| StoredAllowance {
        subject: match subject.clone() {
            Subject::EachUser => StoredSubject::EachUser,
            Subject::User(name) => StoredSubject::User(name),
            Subject::Workspace(name) => StoredSubject::Workspace(name),
        },
        memory_bytes,
        priority: priority.map(|priority| match priority {
            Priority::Low => StoredPriority::Low,
            Priority::Normal => StoredPriority::Normal,
            Priority::High => StoredPriority::High,
        }),
    };
    encode("allowances", &StoredAllowances { allowances: allowances.iter().map(store).collect() })
}

pub(crate) fn decode_allowances(bytes: &[u8]) -> Result<BTreeMap<Subject, Allowance>, Flaw> {
    let load = |StoredAllowance { subject, memory_bytes, priority }| {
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
        (subject, Allowance { memory_bytes, priority })
    };
    let stored: StoredAllowances = decode("allowances", bytes)?;
    Ok(stored.allowances.into_iter().map(load).collect())
}
