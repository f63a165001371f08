//! Quotas and priorities: what an operator has set, and what that means for a workspace.

use stepwise_graph::GraphError;
use stepwise_ledger::catalog::Declaration;
use stepwise_ledger::change::Change;
use stepwise_ledger::manifest::ManifestName;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{Allowance, Error, Priority, Subject};

use crate::context::Context;
use crate::settings::NAME_BYTES;

/// The most users and workspaces that an operator may set an allowance for.
const ALLOWANCES: usize = 16_384;

impl Context {
    /// A revocation keeps the rest of its user's allowance, and any other allowance keeps a revocation.
    pub fn allow(&mut self, subject: Subject, asked: Allowance) -> Result<(), Error> {
        let before = self.ledger.allowances.get(&subject).cloned().unwrap_or_default();
        let is_revoked = asked.is_revoked || before.is_revoked;
        let allowance = Allowance { is_revoked, ..if asked.is_revoked { before } else { asked } };
        let is_misplaced = match subject {
            Subject::Workspace(_) => is_revoked || !allowance.limits.is_empty(),
            Subject::User(_) => allowance.owner.is_some(),
            Subject::EachUser => is_revoked || allowance.owner.is_some(),
        };
        if is_misplaced {
            return Err(Error::Invalid(
                "limits and revocations are for users, and an owner is for a workspace".into(),
            ));
        }
        let is_too_long =
            matches!(&subject, Subject::User(name) | Subject::Workspace(name) if name.len() > NAME_BYTES);
        let is_one_more = allowance != Allowance::default() && !self.ledger.allowances.contains_key(&subject);
        if is_too_long || (is_one_more && self.ledger.allowances.len() >= ALLOWANCES) {
            return Err(Error::Invalid("the name is too long, or there are too many allowances".into()));
        }
        self.pardon(&subject);
        self.record(Change::Allow(subject, allowance));
        Ok(())
    }

    /// A workspace's own, or else its owner's.
    pub fn priority(&self, id: WorkspaceId) -> Priority {
        if self.ledger.allowances.is_empty() {
            return Priority::default();
        }
        let metadata = self.metadata(id);
        let own = self.allowance_of(metadata);
        own.into_iter()
            .chain(self.allowances_of(metadata.owner.as_deref()))
            .find_map(|it| it.priority)
            .unwrap_or_default()
    }

    /// Checks that these new variables would leave a workspace and its owner within their quotas.
    pub fn check_quota(&self, id: WorkspaceId, new: &[Declaration]) -> Result<(), GraphError> {
        self.check_quota_after_freeing(id, new, 0)
    }

    /// The same, for variables that take the place of others of this size.
    pub fn check_quota_after_freeing(
        &self,
        id: WorkspaceId,
        new: &[Declaration],
        freed_bytes: u64,
    ) -> Result<(), GraphError> {
        let Some(largest) = new.iter().max_by_key(|declaration| declaration.bytes()) else { return Ok(()) };
        let wanted = new.iter().map(Declaration::bytes).fold(0, u64::saturating_add);
        for (whose, quota, used) in self.quotas(id) {
            if (used - freed_bytes).saturating_add(wanted) > quota {
                return Err(largest.variable.blame(format!(
                    "it does not fit in the memory quota of {whose}: new variables need {wanted} bytes, and {used} of \
                     {quota} are in use"
                )));
            }
        }
        Ok(())
    }

    /// By how much the variables that a workspace or its owner has now are over their quota.
    pub fn bytes_over_quota(&self, id: WorkspaceId) -> u64 {
        self.quotas(id).map(|(_, quota, used)| used.saturating_sub(quota)).max().unwrap_or(0)
    }

    /// Each quota that a workspace is under: whose it is, its size, and how much of it is in use.
    pub(super) fn quotas(&self, id: WorkspaceId) -> impl Iterator<Item = (String, u64, u64)> {
        let metadata = self.metadata(id);
        let own = self.allowance_of(metadata).and_then(|it| it.memory_bytes);
        let own = own.map(|quota| (format!("the workspace '{}'", metadata.name), quota, metadata.bytes()));
        let owners =
            self.allowances_of(metadata.owner.as_deref()).find_map(|it| it.memory_bytes).map(|quota| {
                let whose = metadata.owner.as_ref().map(|owner| format!("the user '{owner}'"));
                let owned =
                    self.ledger.workspaces.values().filter(|state| state.metadata.owner == metadata.owner);
                (
                    whose.unwrap_or("the cluster's users".into()),
                    quota,
                    owned.map(|it| it.metadata.bytes()).sum(),
                )
            });
        own.into_iter().chain(owners)
    }

    /// The one that names the user comes first.
    pub fn allowances_of(&self, user: Option<&str>) -> impl Iterator<Item = &Allowance> {
        let named =
            user.filter(|_| !self.ledger.allowances.is_empty()).map(|user| Subject::User(user.into()));
        named
            .into_iter()
            .chain([Subject::EachUser])
            .filter_map(|subject| self.ledger.allowances.get(&subject))
    }

    /// The user for whom an operator has reserved a workspace's name.
    pub fn reserved_for(&self, name: &str) -> Option<&str> {
        self.ledger.allowances.get(&Subject::Workspace(name.into()))?.owner.as_deref()
    }

    pub fn revoked_users(&self) -> impl Iterator<Item = &str> {
        self.ledger.allowances.iter().filter_map(|(subject, allowance)| match subject {
            Subject::User(name) if allowance.is_revoked => Some(name.as_str()),
            _ => None,
        })
    }

    /// What an operator has to do, if the only copy of the allowances is damaged.
    pub fn damage_to_allowances(&self) -> Option<String> {
        let path = self.ledger.file_of(&ManifestName::of_allowances(self.ledger.damaged_allowances?).path());
        Some(format!(
            "'{path}' in the checkpoint store is damaged, so users are kept out until an operator has put a sound copy there, \
             or has set every revocation and quota again and then deleted it"
        ))
    }

    /// Checks that a user is known not to have been revoked.
    pub fn check_standing(&self, user: Option<&str>) -> Result<(), Error> {
        if let Some(why) = user.and_then(|_| self.damage_to_allowances()) {
            return Err(Error::Denied(why));
        }
        match user.filter(|_| self.allowances_of(user).any(|allowance| allowance.is_revoked)) {
            Some(user) => Err(Error::Denied(format!("the user '{user}' has been revoked"))),
            None => Ok(()),
        }
    }

    /// Checks that a user may be shown the cluster's state.
    pub fn check_may_watch(&self, user: Option<&str>) -> Result<(), Error> {
        let Some(name) = user else { return Ok(()) };
        self.check_standing(user)?;
        self.check_not_barred(&Subject::User(name.into()))?;
        self.doubt_of_revocations().map_or(Ok(()), |why| Err(Error::Unavailable(why)))
    }

    /// Why it is not known who has been revoked, if it is not.
    ///
    /// Rule: a log from old disks may lack a revocation, so it shows a user nothing until it has been compared with the store.
    pub fn doubt_of_revocations(&self) -> Option<String> {
        let why =
            "the masters have restarted, and have yet to read from the checkpoint store who may be let in";
        let is_unchecked =
            !self.fence.is_checked() && self.ledger.workspaces.values().any(|state| state.is_doubted);
        self.damage_to_allowances().or_else(|| is_unchecked.then(|| why.into()))
    }

    /// A workspace's own, unless that was meant for another user's workspace of the same name.
    fn allowance_of(&self, metadata: &Metadata) -> Option<&Allowance> {
        let named = self.ledger.allowances.get(&Subject::Workspace(metadata.name.clone()));
        named
            .filter(|allowance| allowance.owner.as_ref().is_none_or(|meant| metadata.belongs_to(meant, None)))
    }
}
