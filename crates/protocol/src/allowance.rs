//! The quotas and priorities that an operator grants.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::Limit;

/// Whose steps go first, where steps compete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// Gives way to both the others.
    Low,
    /// What a workspace has unless an operator says otherwise.
    #[default]
    Normal,
    /// Gives way to none.
    High,
}

impl Priority {
    /// Lowest first.
    pub const ALL: [Self; 3] = [Self::Low, Self::Normal, Self::High];
}

/// What an [`Allowance`] is for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// Each user, wherever their own allowance says nothing.
    EachUser,
    /// All the workspaces that a user owns.
    User(String),
    /// One workspace. Its priority overrides its owner's, and its quota is as well as its owner's.
    Workspace(String),
}

/// What an operator has granted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Allowance {
    /// The most that variables may take. Lowering it removes none, but no more can be made.
    pub memory_bytes: Option<u64>,
    /// The priority of steps.
    pub priority: Option<Priority>,
    /// For users: the limits that differ from the defaults.
    pub limits: BTreeMap<Limit, u64>,
    /// For a workspace: the only user who may make it, and the only one for whom the rest counts.
    pub owner: Option<String>,
    /// For a user: whether their access has ended. No later allowance clears it.
    pub is_revoked: bool,
}
