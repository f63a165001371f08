//! The quotas and priorities that an operator grants.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::Limit;

/// A user who has a quota, and no limit on the store, may keep this many times the quota there. Each of five checkpoints may
/// take twice the variables' size, and uploads more than that.
const STORE_BYTES_A_QUOTA: u64 = 20;
/// However small a user's quota is, the limit on the store that follows from it is at least this.
const LEAST_STORE_BYTES: u64 = 1 << 30;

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

impl Limit {
    /// What a user or an operator has under these allowances, of which the first that says anything counts.
    pub fn under<'a>(self, allowances: impl Iterator<Item = &'a Allowance>, is_user: bool) -> u64 {
        let mut quota = None;
        for allowance in allowances {
            if let Some(&most) = allowance.limits.get(&self) {
                return most;
            }
            quota = quota.or(allowance.memory_bytes);
        }
        match quota.filter(|_| self == Self::StoreBytes) {
            Some(quota) => quota.saturating_mul(STORE_BYTES_A_QUOTA).max(LEAST_STORE_BYTES),
            None if is_user => self.for_users(),
            None => self.for_operators(),
        }
    }
}
