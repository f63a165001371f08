//! The durability of all that belongs to no single workspace.

use std::collections::BTreeMap;

use stepwise_ledger::Ledger;
use stepwise_ledger::change::Change;
use stepwise_ledger::lives::Regression;
use stepwise_ledger::workspace::Metadata;
use stepwise_program::MachineId;
use stepwise_protocol::client::{Allowance, Error, Reply, Subject};
use stepwise_protocol::control::Memo;
use stepwise_protocol::{ChangeCount, Epoch, StepKey, StoreIdentity, WorkspaceId};

use super::StoreResult;
use super::allowances::AllowanceWriter;
use super::fence::regression::note_regression;
use super::fence::resign;
use super::findings::distrust_log;
use super::garbage::tombstones::Tombstones;
use super::reconcile::audit;
use super::reconcile::gaps::Gaps;
use super::reconcile::strays::Strays;
use super::recover::Recovery;
use super::recover::identity::Identification;
use super::replies::gate::{self, Awaited};
use super::replies::memos::Memos;
use crate::context::Context;
use crate::io::{ConnectionId, StoreCallId};
use crate::outbox::Caller;

/// Recovery, dropped workspaces and allowances, for one term.
#[derive(Debug)]
pub struct ClusterDurability {
    identification: Identification,
    recovery: Recovery,
    tombstones: Tombstones,
    allowances: AllowanceWriter,
    memos: Memos,
    strays: Strays,
    /// Whether the store has been found to lack a workspace's manifest, and nobody has asked yet.
    has_lost_saves: bool,
    /// Each workspace's epoch at the end of the last term.
    inherited_epochs: BTreeMap<WorkspaceId, Epoch>,
}

impl ClusterDurability {
    /// Takes the ledger as the last term left it.
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            identification: Identification::new(ledger),
            recovery: Recovery::default(),
            tombstones: Tombstones::default(),
            allowances: AllowanceWriter::default(),
            memos: Memos::default(),
            strays: Strays::default(),
            has_lost_saves: false,
            inherited_epochs: ledger.workspaces.iter().map(|(&id, state)| (id, state.epoch)).collect(),
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if !self.identification.advance(cx, &self.memos) {
            return;
        }
        self.recovery.advance(cx, &self.memos);
        self.follow_recovery(cx);
        self.tombstones.advance(cx, self.strays.has_surveyed());
        self.allowances.advance(cx);
        self.strays.forget_stale(cx.now);
        self.strays.advance(cx);
        self.memos.spread(cx);
        super::fence::masters::renew_if_outdated(cx);
    }

    pub fn store_identity(&self) -> Option<StoreIdentity> {
        self.identification.known()
    }

    /// Lists the manifests, if that is due or a save has asked for it.
    pub fn advance_audit(&self, cx: &mut Context) {
        audit::advance(cx);
    }

    /// Whether this call only checks what the store holds.
    pub fn is_check(&self, cx: &Context, call: StoreCallId) -> bool {
        cx.audit.awaits(call)
            || self.identification.is_watching(call)
            || self.allowances.is_reading_back(call)
            || self.strays.is_surveying(call)
            || self.recovery.is_background(call)
    }

    /// Whether the store has lost saves since the last call.
    pub fn take_lost_saves(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_saves)
    }

    /// The workspaces that only the store has, and whose histories are still being read. None of their shards has a home.
    pub fn recovering(&self) -> impl Iterator<Item = &Metadata> {
        self.recovery.workspaces()
    }

    /// The stems of those whose manifests are still to be read.
    pub fn unread_stems(&self) -> impl Iterator<Item = &String> {
        self.recovery.unread_stems()
    }

    /// Says whether a workspace can be created under this name, or else that the store has yet to say.
    pub fn is_name_free(&mut self, cx: &mut Context, name: &str) -> Result<bool, Error> {
        if let Some(why) = self.memos.objection(cx, cx.ledger.store) {
            return Err(Error::Unavailable(format!(
                "the checkpoint store is in doubt: {why}. The masters have recorded this one, so to use the other, start them on empty folders"
            )));
        }
        self.strays.is_free(cx, name)
    }

    /// Takes in what an agent has brought.
    pub fn note_agent(&mut self, cx: &mut Context, connection: ConnectionId, memo: Option<Memo>) {
        self.memos.note_agent(connection, memo);
        if cx.ledger.store.is_some() || self.identification.advance(cx, &self.memos) {
            self.recovery.advance(cx, &self.memos);
            self.follow_recovery(cx);
        }
    }

    /// Takes the answer to a store call that was made for no workspace. It may add workspaces to the ledger.
    pub fn on_store_answer(&mut self, cx: &mut Context, call: StoreCallId, answer: &StoreResult) {
        if self.identification.heard(cx, &self.memos, call, answer) {
            return self.tick(cx);
        }
        if cx.audit.awaits(call) {
            return match audit::on_answer(cx, call, answer) {
                Some(gaps) => self.mend(cx, gaps),
                None => _ = self.identification.advance(cx, &self.memos),
            };
        }
        let range_tombstone = self.tombstones.range_tombstone().or(self.recovery.range_tombstone());
        self.strays.on_answer(cx, (self.recovery.listed(), range_tombstone), call, answer);
        self.recovery.on_answer(cx, &self.memos, call, answer);
        self.follow_recovery(cx);
        self.tombstones.on_answer(cx, call, answer);
        self.allowances.on_answer(cx, call, answer);
        self.strays.advance(cx);
        self.memos.spread(cx);
    }

    /// Once the leader has its token, and so before any session opens on a recovered log, puts back what the store lacks.
    fn follow_recovery(&mut self, cx: &mut Context) {
        if let Some(gaps) = self.recovery.take_gaps(cx) {
            self.mend(cx, gaps);
            let revoked = self.memos.take_revocations(cx);
            self.allowances.restore_revocations(cx, revoked);
        }
    }

    fn mend(&mut self, cx: &mut Context, gaps: Gaps) {
        let Gaps {
            regression,
            lacks_allowances,
            lacks_manifest,
            revived,
            littered,
            tombstones,
            copied_stems,
            copies,
        } = gaps;
        if let Some(lacks) = regression {
            return note_regression(cx, Regression { lacks, is_hidden: false });
        }
        if copies
            .iter()
            .any(|name| self.recovery.listed().get(&name.stem).is_none_or(|it| !it.contains(name)))
        {
            tracing::warn!("a workspace has been copied to the store, and will be taken in");
            return resign(cx);
        }
        self.tombstones.note_listed(tombstones, copied_stems);
        if lacks_allowances || lacks_manifest || !revived.is_empty() {
            tracing::warn!(
                "the checkpoint store has been put back from a backup, so what it lacks is written again"
            );
        }
        if lacks_allowances {
            self.allowances.note_missing();
        }
        self.has_lost_saves |= lacks_manifest;
        revived.into_iter().chain(littered).for_each(|folder| cx.record(Change::RepeatDrop(folder)));
    }

    /// Sets an allowance, and answers once the store has it.
    pub fn allow(&mut self, cx: &mut Context, caller: Caller, subject: Subject, allowance: Allowance) {
        self.allowances.request(cx, caller, subject, allowance);
    }

    /// The microseconds that a drop costs the leader. Each agent is sent the names of the last drops, at about eight a microsecond.
    pub fn work_of_drop(cx: &Context) -> usize {
        cx.members.by_connection.len() * cx.ledger.past_drops.iter().count() / 8
    }

    /// Follows a workspace's removal from the ledger, and answers once it has a tombstone.
    pub fn finish_drop(&mut self, cx: &mut Context, id: WorkspaceId, folder: String, caller: Caller) {
        gate::store::hold_for_store(cx, Awaited::Tombstone(folder), caller, Reply::Done, cx.now);
        for &machine in cx.members.by_connection.values() {
            self.tombstones.release_witness(machine, id);
        }
        self.tombstones.advance(cx, self.strays.has_surveyed());
    }

    /// Whether a drop or an allowance that was asked for on this connection waits for the store.
    pub fn holds_request(&self, cx: &Context, connection: ConnectionId) -> bool {
        self.allowances.holds(connection) || cx.gate.holds_cluster_request(connection)
    }

    /// A machine has followed a later term than this one, which it can only if the log has been rewound.
    pub fn note_later_term(&mut self, cx: &mut Context) {
        distrust_log(cx, "a machine's term");
    }

    /// An agent hears only of what is durable. So it knows more than the ledger only if that was rewound.
    pub fn compare_progress(
        &mut self,
        cx: &mut Context,
        machine: MachineId,
        progress: &[StepKey],
        change_counts: &[(WorkspaceId, ChangeCount)],
    ) {
        let ledger = &cx.ledger;
        // The epochs that this leader has begun may be the very ones that the log had lost.
        let is_new = cx.members.machines[machine.index()].is_new;
        let is_reused =
            |key: &StepKey| is_new && Some(&key.epoch) > self.inherited_epochs.get(&key.workspace);
        let is_news = |key: &StepKey| match ledger.workspaces.get(&key.workspace) {
            Some(state) => key.epoch > state.epoch || is_reused(key) || key.ticket > state.ticket,
            None => key.workspace >= ledger.next_workspace,
        };
        let is_higher = |(id, change_count): &(WorkspaceId, ChangeCount)| {
            ledger.workspaces.get(id).is_some_and(|state| state.change_count < *change_count)
        };
        if progress.iter().any(is_news) || change_counts.iter().any(is_higher) {
            return distrust_log(cx, "a machine");
        }
        let is_dropped =
            |id: &WorkspaceId| *id < ledger.next_workspace && !ledger.workspaces.contains_key(id);
        for id in change_counts.iter().map(|&(id, _)| id).filter(is_dropped) {
            self.tombstones.release_witness(machine, id);
        }
    }
}
