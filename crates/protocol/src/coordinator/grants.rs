//! Keeps the allowances in the store, so that neither an old disk nor a lost log undoes one that was confirmed.
//!
//! Each file has them all, and the one with the highest number counts. A leader starts from that, whatever its log
//! says, since any change that only the log has was never confirmed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::context::Context;
use super::io::{ConnectionId, StoreCall, StoreCallId, StoreOutput};
use super::outbox::Caller;
use super::recovery::STORE_RETRY;
use crate::client::{Allowance, Error, Reply, Subject};
use crate::ledger::change::Change;
use crate::ledger::manifest::{allowances_number, allowances_path, decode_allowances, seal};

/// The most requests that wait at once.
const WAITING: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Grants {
    /// The numbers of the files in the store, in order.
    files: Vec<u64>,
    /// The requests that wait for the survey, or for the write before them.
    asked: Vec<Grant>,
    /// Those that are in the log, and are answered once a file has them.
    recorded: Vec<Grant>,
    /// The last subject that was changed, unless the store has all the changes.
    unwritten: Option<Subject>,
    writing: Option<StoreCallId>,
    retry_at: Duration,
}

#[derive(Debug)]
struct Grant {
    caller: Caller,
    since: Duration,
    subject: Subject,
    allowance: Allowance,
}

impl Grants {
    pub fn ask(&mut self, cx: &mut Context, caller: Caller, subject: Subject, allowance: Allowance) {
        if self.asked.len() + self.recorded.len() >= WAITING {
            return cx.out.refuse(caller, Error::Overloaded("too many allowances are waiting".into()));
        }
        self.asked.push(Grant { caller, since: cx.now, subject, allowance });
        self.advance(cx);
    }

    /// Whether a request on this connection is waiting.
    pub fn keeps(&self, connection: ConnectionId) -> bool {
        self.asked.iter().chain(&self.recorded).any(|grant| grant.caller.connection == connection)
    }

    /// Takes the survey's listing, and gives the file to start from.
    pub fn listed(&mut self, paths: &[String]) -> Option<String> {
        self.files = paths.iter().filter_map(|path| allowances_number(path)).collect();
        self.files.sort_unstable();
        self.files.last().copied().map(allowances_path)
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let (now, patience) = (cx.now, cx.settings.patience);
        let is_overdue = |grant: &mut Grant| now - grant.since >= patience;
        for grant in self.asked.extract_if(.., is_overdue) {
            cx.out.refuse(grant.caller, Error::Unavailable(cx.store_trouble()));
        }
        for grant in self.recorded.extract_if(.., is_overdue) {
            let why =
                format!("the allowance is set, but may not outlast this leader: {}", cx.store_trouble());
            cx.out.refuse(grant.caller, Error::Checkpoint(why));
        }
        if !cx.surveyed || self.writing.is_some() {
            return;
        }
        for grant in std::mem::take(&mut self.asked) {
            match cx.allow(grant.subject.clone(), grant.allowance) {
                Ok(()) => {
                    self.unwritten = Some(grant.subject.clone());
                    self.recorded.push(grant);
                }
                Err(error) => cx.out.refuse(grant.caller, error),
            }
        }
        if let Some(subject) = self.unwritten.clone().filter(|_| now >= self.retry_at) {
            // Rule: every try follows a record, so that a deposed leader cannot write over its successor.
            let allowance = cx.ledger.allowances.get(&subject).copied().unwrap_or_default();
            cx.record(Change::Allow(subject, allowance));
            let create = StoreCall::Create(allowances_path(self.next_file()), seal(&cx.ledger.allowances));
            self.writing = Some(cx.store(None, create));
        }
    }

    pub fn heard(&mut self, cx: &mut Context, call: StoreCallId, outcome: &Result<StoreOutput, String>) {
        if self.writing.take_if(|writing| *writing == call).is_none() {
            return;
        }
        match outcome {
            Ok(StoreOutput::Created(true)) => {
                let newest = vec![self.next_file()];
                let older = std::mem::replace(&mut self.files, newest);
                cx.store(None, StoreCall::Delete(older.into_iter().map(allowances_path).collect()));
                self.unwritten = None;
                self.recorded.drain(..).for_each(|grant| cx.out.reply(grant.caller, Ok(Reply::Done)));
            }
            // An earlier try or an earlier leader has taken the name.
            Ok(_) => self.files.push(self.next_file()),
            Err(_) => self.retry_at = cx.now + STORE_RETRY,
        }
        self.advance(cx);
    }

    fn next_file(&self) -> u64 {
        self.files.last().map_or(1, |last| last.saturating_add(1))
    }
}

impl Context {
    /// Makes the ledger's allowances those of a file. A damaged one must not keep every workspace closed.
    pub fn adopt_allowances(&mut self, path: &str, bytes: &[u8]) {
        let stored = match decode_allowances(bytes) {
            Ok(stored) => stored,
            Err(flaw) => {
                return tracing::error!(path, flaw, "the allowances are damaged, so the log's will do");
            }
        };
        let cleared = self.ledger.allowances.keys().map(|subject| (subject.clone(), Allowance::default()));
        let wanted: BTreeMap<_, _> = cleared.chain(stored).collect();
        for (subject, allowance) in wanted {
            if self.ledger.allowances.get(&subject) != Some(&allowance) {
                self.record(Change::Allow(subject, allowance));
            }
        }
    }
}
