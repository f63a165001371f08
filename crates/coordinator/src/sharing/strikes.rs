//! Keeps whoever has stopped one leader after another from stopping the rest.
//!
//! The coordinator shows whom it is working for, so that its driver can name them in a *strike* if it sticks or panics. One strike may be
//! chance. At the second, the user or the workspace is *barred* until an operator sets its allowance.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{Error, Subject};

use crate::context::Context;

/// So many strikes bar their subject, which leaves one master of three.
const STRIKES_TO_BAR: usize = 2;
/// Fewer strikes are forgotten once a leader has lasted this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

/// Whom a coordinator is working for, in a place that another thread can see: a user, or a workspace that has no owner.
#[derive(Clone, Debug, Default)]
pub struct Payer(Arc<Mutex<Option<Subject>>>);

impl Payer {
    /// There is none while it works for the whole cluster, or has nothing to do.
    pub fn get(&self) -> Option<Subject> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Says who pays for the work from now on.
    pub fn set(&self, subject: Option<Subject>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = subject;
    }
}

impl Context {
    pub fn payer_of(&self, id: WorkspaceId) -> Subject {
        let metadata = self.metadata(id);
        metadata.owner.clone().map_or_else(|| Subject::Workspace(metadata.name.clone()), Subject::User)
    }

    pub fn note_strike(&mut self, subject: Subject, occasion: u64) {
        tracing::error!(?subject, "the last leader stopped while it was working for this user or workspace");
        self.record(Change::Strike(subject, occasion));
    }

    pub fn check_not_barred(&self, subject: &Subject) -> Result<(), Error> {
        let (kind, name) = match subject {
            _ if self.ledger.strikes.get(subject).is_none_or(|it| it.len() < STRIKES_TO_BAR) => return Ok(()),
            Subject::User(name) => ("user", name),
            Subject::Workspace(name) => ("workspace", name),
            Subject::EachUser => return Ok(()),
        };
        Err(Error::Denied(format!(
            "one leader after another has stopped while it was working for the {kind} '{name}', which is a bug in Stepwise. An operator can \
             let that {kind} back in by setting its allowance, with `stepwise allow --{kind} {name}`"
        )))
    }

    pub fn pardon(&mut self, subject: &Subject) {
        if self.ledger.strikes.contains_key(subject) {
            self.record(Change::Pardon(subject.clone()));
        }
    }

    pub fn forget_old_strikes(&mut self) {
        if self.now >= FORGOTTEN_AFTER {
            let few = self.ledger.strikes.iter().filter(|(_, occasions)| occasions.len() < STRIKES_TO_BAR);
            let few: Vec<_> = few.map(|(subject, _)| subject.clone()).collect();
            few.iter().for_each(|subject| self.pardon(subject));
        }
    }
}
