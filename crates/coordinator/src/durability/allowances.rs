//! Keeps the allowances in the store, so that neither an old disk nor a lost log undoes one that was confirmed.
//!
//! Each file has them all. A leader starts from the newest, whatever its log says, since any change that only the log
//! has was never confirmed. The exception is a store that has been put back from a backup, and lacks a file that the log
//! knows it had. The `audit` looks for that, and the log's are then written again.
//!
//! The newest file is also read back, and written again if it is damaged. If the log never had it, it is the last copy of
//! its revocations. Users are then kept out, and no file takes its place, until an operator has mended or deleted it.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_ledger::format::{decode_allowances, encode_allowances};
use stepwise_ledger::lives::LifeEdit;
use stepwise_ledger::manifest::{ALLOWANCES, ManifestName, Serial, manifests_of};
use stepwise_protocol::client::{Allowance, Error, Reply, Subject};

use super::fence::FencedWrite;
use super::garbage::sweep::{Garbage, Sweep, advance_sweeps};
use super::replies::gate::{self, Awaited};
use super::{Progress, STORE_RETRY, StoreResult};
use crate::context::Context;
use crate::io::{ConnectionId, StoreCallId};
use crate::outbox::Caller;
use crate::store_jobs::{StoreCall, StoreOutput};

/// The most requests that wait at once.
const WAITING: usize = 1024;
/// How often the newest file of allowances is read back from the store.
const READ_BACK_EVERY: Duration = Duration::from_secs(5);
/// A file counts as damaged once so many reads of it in a row have failed, on a store that can be listed.
const MOST_FAILED_READS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct AllowanceWriter {
    /// The requests that wait for the fence. Recovery would undo them if they were recorded before it.
    requests: Vec<Request>,
    /// Whether the ledger has changes that no write under way has.
    is_stale: bool,
    writing: Option<FencedWrite>,
    sweeps: Vec<Sweep>,
    retry_at: Duration,
    /// The call that reads a file back, or lists what is left without it, and that file's serial number.
    reading: Option<(StoreCallId, Serial)>,
    read_back_at: Duration,
    failed_reads: u32,
}

#[derive(Debug)]
struct Request {
    caller: Caller,
    since: Duration,
    subject: Subject,
    allowance: Allowance,
}

impl AllowanceWriter {
    pub fn request(&mut self, cx: &mut Context, caller: Caller, subject: Subject, allowance: Allowance) {
        if self.requests.len() + cx.gate.callers(&Awaited::Allowances).count() >= WAITING {
            return cx.out.refuse(caller, Error::Overloaded("too many allowances are waiting".into()));
        }
        self.requests.push(Request { caller, since: cx.now, subject, allowance });
        self.advance(cx);
    }

    /// Has the allowances written again.
    pub fn note_missing(&mut self) {
        self.is_stale = true;
    }

    /// Revokes those of these users that the ledger does not know to be revoked.
    pub fn restore_revocations(&mut self, cx: &mut Context, users: impl IntoIterator<Item = String>) {
        for subject in users.into_iter().map(Subject::User) {
            if !cx.ledger.allowances.get(&subject).is_some_and(|allowance| allowance.is_revoked) {
                self.is_stale |=
                    cx.allow(subject, Allowance { is_revoked: true, ..Allowance::default() }).is_ok();
            }
        }
    }

    /// Whether a request on this connection waits for the fence.
    pub fn holds(&self, connection: ConnectionId) -> bool {
        self.requests.iter().any(|request| request.caller.connection == connection)
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let (now, patience) = (cx.now, cx.settings.patience);
        for request in self.requests.extract_if(.., |request| now - request.since >= patience) {
            cx.out.refuse(request.caller, Error::Unavailable(cx.store_trouble()));
        }
        gate::store::give_up_on_store(cx, &Awaited::Allowances, patience);
        if cx.fence.token().is_none() {
            return;
        }
        for Request { caller, since, subject, allowance } in std::mem::take(&mut self.requests) {
            if let Err(error) = cx.allow(subject, allowance) {
                cx.out.refuse(caller, error);
                continue;
            }
            self.is_stale = true;
            match cx.damage_to_allowances() {
                Some(why) => {
                    cx.out.refuse(caller, Error::Unconfirmed(format!("the allowance is set, but {why}")))
                }
                None => gate::store::hold_for_store(cx, Awaited::Allowances, caller, Reply::Done, since),
            }
        }
        if let Some(serial) = newest_file(cx).filter(|_| self.reading.is_none() && now >= self.read_back_at) {
            let call = cx.store(None, StoreCall::Get(ManifestName::of_allowances(serial).path()));
            self.reading = Some((call, serial));
        }
        let may_write =
            self.writing.is_none() && now >= self.retry_at && cx.ledger.damaged_allowances.is_none();
        if self.is_stale && may_write {
            self.is_stale = false;
            cx.record(Change::Serial);
            let name = ManifestName::of_allowances(cx.ledger.serial);
            let bytes = encode_allowances(&cx.ledger.allowances);
            self.writing = Some(FencedWrite::start(cx, None, name, bytes));
        }
    }

    pub fn is_reading_back(&self, call: StoreCallId) -> bool {
        self.reading.is_some_and(|(reading, _)| reading == call)
    }

    pub fn on_answer(&mut self, cx: &mut Context, call: StoreCallId, answer: &StoreResult) {
        if let Some((_, serial)) = self.reading.take_if(|(reading, _)| *reading == call) {
            self.read_back_at = cx.now + READ_BACK_EVERY;
            if Some(serial) == newest_file(cx) {
                self.take_read_back(cx, serial, answer);
            }
            return self.advance(cx);
        }
        advance_sweeps(cx, &mut self.sweeps, call, answer);
        let Some(write) = self.writing.as_mut().filter(|write| write.awaits(call)) else { return };
        match write.on_answer(cx, answer) {
            Progress::Pending => return,
            Progress::Done => {
                cx.record(Change::AllowancesStored(write.name().serial));
                cx.gate.release_stored(&Awaited::Allowances, write.name().serial, &mut cx.out);
                self.sweeps.push(Sweep::start(cx, None, Garbage::manifests_before(write.name())));
            }
            Progress::Failed => {
                self.is_stale = true;
                self.retry_at = cx.now + STORE_RETRY;
            }
        }
        self.writing = None;
        self.advance(cx);
    }

    fn take_read_back(&mut self, cx: &mut Context, serial: Serial, answer: &StoreResult) {
        let has_failed = answer.is_err() && cx.audit.failure().is_none();
        self.failed_reads = if has_failed { self.failed_reads + 1 } else { 0 };
        match answer {
            Ok(StoreOutput::Got(bytes)) => self.check_file(cx, serial, bytes.as_deref()),
            Ok(StoreOutput::Listed(paths)) => self.go_on_without_file(cx, serial, paths),
            Err(_) if self.failed_reads < MOST_FAILED_READS => {}
            _ => {
                self.failed_reads = 0;
                self.check_file(cx, serial, Some(&[]));
            }
        }
    }

    /// Follows the end of a damaged file. If a backup has taken its place, that may have the only copy of older revocations.
    fn go_on_without_file(&mut self, cx: &mut Context, damaged: Serial, paths: &[String]) {
        let left = paths.iter().filter_map(|path| Some(ManifestName::parse(path)?.serial)).max();
        let unread = left.filter(|&serial| Some(serial) > cx.ledger.allowances_stored);
        cx.record(Change::AllowancesDamaged(unread));
        if unread.is_none() {
            // A later leader then knows that the store lacks the log's allowances.
            cx.record(Change::AllowancesStored(damaged));
            cx.record(Change::Life(LifeEdit::AllowancesDeleted(damaged)));
            self.is_stale = true;
        }
    }

    /// Acts on what the newest file holds, or on its being gone.
    fn check_file(&mut self, cx: &mut Context, serial: Serial, bytes: Option<&[u8]>) {
        match (cx.ledger.damaged_allowances, bytes.map(decode_allowances)) {
            (None, Some(Err(_))) => self.is_stale = true,
            // The audit sees to a file that is missing.
            (None, _) | (Some(_), Some(Err(_))) => {}
            (Some(_), Some(Ok(stored))) => {
                // If the log has never had a file, all of its allowances were set after this one.
                let mut newer = cx.ledger.allowances.clone();
                newer.retain(|_, allowance| allowance.is_revoked || cx.ledger.allowances_stored.is_none());
                replace_allowances(cx, serial, stored);
                for (subject, allowance) in newer {
                    self.is_stale |= cx.allow(subject, allowance).is_ok();
                }
            }
            (Some(_), None) => {
                self.reading = Some((cx.store(None, StoreCall::List(manifests_of(ALLOWANCES))), serial));
            }
        }
    }
}

fn newest_file(cx: &Context) -> Option<Serial> {
    cx.ledger.damaged_allowances.or(cx.ledger.allowances_stored)
}

/// Makes the ledger's allowances those of the store's newest file.
pub(super) fn adopt_allowances(cx: &mut Context, name: &ManifestName, bytes: &[u8]) {
    let path = name.path();
    if cx.ledger.allowances_stored > Some(name.serial) {
        return tracing::warn!(
            path,
            "the store's allowances are older than some that it had, so the log's will do"
        );
    }
    // Reading it back tells whether an operator has acted, and keeps the revocations that were made meanwhile.
    if cx.ledger.damaged_allowances >= Some(name.serial) {
        return;
    }
    match decode_allowances(bytes) {
        Ok(stored) => replace_allowances(cx, name.serial, stored),
        Err(flaw) if cx.ledger.allowances_stored == Some(name.serial) => {
            tracing::warn!(path, %flaw, "the allowances are damaged, and will be written again from the log")
        }
        Err(flaw) => {
            tracing::error!(path, %flaw, "the only copy of the allowances is damaged, so users are kept out");
            cx.record(Change::AllowancesDamaged(Some(name.serial)));
        }
    }
}

fn replace_allowances(cx: &mut Context, serial: Serial, stored: BTreeMap<Subject, Allowance>) {
    cx.record(Change::AllowancesStored(serial));
    if cx.ledger.damaged_allowances.is_some() {
        cx.record(Change::AllowancesDamaged(None));
    }
    let cleared = cx.ledger.allowances.keys().map(|subject| (subject.clone(), Allowance::default()));
    let wanted: BTreeMap<_, _> = cleared.chain(stored).collect();
    for (subject, allowance) in wanted {
        if cx.ledger.allowances.get(&subject) != Some(&allowance) {
            cx.record(Change::Allow(subject, allowance));
        }
    }
}
