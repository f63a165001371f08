//! Quotas and priorities: what an operator has set, and what that means for a workspace.

use stepwise_graph::GraphError;

use super::clients::NAME_BYTES;
use super::context::Context;
use crate::WorkspaceId;
use crate::client::{Allowance, Error, Priority, Subject};
use crate::ledger::catalog::Declaration;
use crate::ledger::change::Change;
use crate::ledger::workspace::Book;

const ALLOWANCES: usize = 16_384;

impl Context {
    pub fn allow(&mut self, subject: Subject, allowance: Allowance) -> Result<(), Error> {
        let is_too_long =
            matches!(&subject, Subject::User(name) | Subject::Workspace(name) if name.len() > NAME_BYTES);
        let is_one_more = allowance != Allowance::default() && !self.ledger.allowances.contains_key(&subject);
        if is_too_long || (is_one_more && self.ledger.allowances.len() >= ALLOWANCES) {
            return Err(Error::Invalid("the name is too long, or there are too many allowances".into()));
        }
        self.record(Change::Allow(subject, allowance));
        Ok(())
    }

    /// A workspace's own, or else its owner's.
    pub fn priority(&self, id: WorkspaceId) -> Priority {
        if self.ledger.allowances.is_empty() {
            return Priority::default();
        }
        let book = self.book(id);
        let own = self.ledger.allowances.get(&Subject::Workspace(book.name.clone()));
        own.into_iter().chain(self.owners_allowances(book)).find_map(|it| it.priority).unwrap_or_default()
    }

    /// Checks that these new variables would leave a workspace and its owner within their quotas.
    pub fn check_quota(&self, id: WorkspaceId, new: &[Declaration]) -> Result<(), GraphError> {
        let Some(largest) = new.iter().max_by_key(|declaration| declaration.bytes()) else { return Ok(()) };
        let (book, wanted) = (self.book(id), new.iter().map(Declaration::bytes).fold(0, u64::saturating_add));
        let check = |whose: String, quota: Option<u64>, used: u64| {
            match quota {
            Some(quota) if used.saturating_add(wanted) > quota => Err(largest.variable.blame(format!(
                "it does not fit in the memory quota of {whose}: new variables need {wanted} bytes, and {used} of \
                 {quota} are in use"
            ))),
            _ => Ok(()),
        }
        };
        let own = self.ledger.allowances.get(&Subject::Workspace(book.name.clone()));
        check(format!("the workspace '{}'", book.name), own.and_then(|it| it.memory_bytes), book.bytes())?;
        let owned = self.ledger.workspaces.values().filter(|state| state.book.owner == book.owner);
        check(
            book.owner.as_ref().map_or("the cluster's users".into(), |owner| format!("the user '{owner}'")),
            self.owners_allowances(book).find_map(|it| it.memory_bytes),
            owned.map(|state| state.book.bytes()).sum(),
        )
    }

    /// The one that names the owner comes first.
    fn owners_allowances(&self, book: &Book) -> impl Iterator<Item = &Allowance> {
        let subjects = book.owner.clone().map(Subject::User).into_iter().chain([Subject::EachUser]);
        subjects.filter_map(|subject| self.ledger.allowances.get(&subject))
    }
}
