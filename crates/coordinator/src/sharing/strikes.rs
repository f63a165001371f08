//! Keeps whoever has stopped one leader after another from stopping the rest.
//!
//! The coordinator shows whom it is working for, so that its driver can name them in a *strike* if it sticks or panics. One strike may be
//! chance. At the second, the user or the workspace is *barred*: it can open no session. An honest job can earn strikes too, by a long turn or a
//! passing bug, and nobody may be there to let it back in. So a bar lasts only while a master is still stuck on its work, or for a time that doubles with each strike.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{Error, Subject};

use crate::context::Context;

/// So many strikes bar their subject, which leaves one master of three.
const STRIKES_TO_BAR: usize = 2;
/// How long a new leader bars a user or workspace that has just so many strikes. A client outwaits that with no error.
const SHORTEST_BAR: Duration = Duration::from_secs(10);
/// Strikes are forgotten once a leader has lasted this long, unless a master is still stuck.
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
        let Some(occasions) = self.ledger.strikes.get(subject) else { return Ok(()) };
        let Some(relapses) = occasions.len().checked_sub(STRIKES_TO_BAR) else { return Ok(()) };
        let end = SHORTEST_BAR.saturating_mul(2u32.saturating_pow(relapses as u32)).min(FORGOTTEN_AFTER);
        let until = match end.checked_sub(self.now) {
            _ if self.is_still_stuck(occasions) => {
                "until the masters that are stuck go on or are restarted".into()
            }
            Some(left) => format!("for {} s more", left.as_secs() + 1),
            None => return Ok(()),
        };
        let whom = match subject {
            Subject::User(name) => format!("user '{name}'"),
            Subject::Workspace(name) => format!("workspace '{name}'"),
            Subject::EachUser => return Ok(()),
        };
        Err(Error::Unavailable(format!(
            "one leader after another has stopped while it was working for the {whom}, which is a bug in Stepwise. It is kept out {until}"
        )))
    }

    fn is_still_stuck(&self, occasions: &BTreeSet<u64>) -> bool {
        !occasions.is_disjoint(&self.still_stuck)
    }

    pub fn pardon(&mut self, subject: &Subject) {
        if self.ledger.strikes.contains_key(subject) {
            self.record(Change::Pardon(subject.clone()));
        }
    }

    pub fn forget_old_strikes(&mut self) {
        if self.now >= FORGOTTEN_AFTER {
            let old = self.ledger.strikes.iter().filter(|(_, occasions)| !self.is_still_stuck(occasions));
            let old: Vec<_> = old.map(|(subject, _)| subject.clone()).collect();
            old.iter().for_each(|subject| self.pardon(subject));
        }
    }
}
