//! Has every agent keep a [`Memo`] of what must never be undone, in case the log is lost while the store is old.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_encoding::Encoding;
use stepwise_ledger::change::Change;
use stepwise_ledger::drops::PastDrops;
use stepwise_ledger::lineage::Lineage;
use stepwise_ledger::manifest::{Serial, Token, stem_of_folder};
use stepwise_protocol::StoreId;
use stepwise_protocol::control::{Command, Memo};

use crate::context::Context;
use crate::durability::fence::head::Head;
use crate::io::ConnectionId;

/// How long a leader that cannot trust its log waits for the first agent. By then one has missed its last leader and
/// found this one, if any is running.
const FIRST_AGENT: Duration = Duration::from_secs(4);

/// The memos that agents have brought, and who has been sent the present one.
#[derive(Debug, Default)]
pub(in crate::durability) struct Memos {
    brought: Vec<Memo>,
    has_met_agent: bool,
    /// The store that each agent had used before it joined this leader, if it had used any.
    stores: BTreeMap<ConnectionId, StoreId>,
    /// What the present memo was made from: the token, the allowances' serial number and the last drop.
    source: (Token, Option<Serial>, Option<(String, Serial)>),
    told: BTreeSet<ConnectionId>,
}

impl Memos {
    pub fn note_agent(&mut self, connection: ConnectionId, memo: Option<Memo>) {
        self.stores.extend(memo.as_ref().map(|memo| (connection, memo.store)));
        self.has_met_agent = true;
        self.brought.extend(memo.filter(|memo| !self.brought.contains(memo)));
    }

    /// Whether an agent may yet bring a memo, and none has had its say.
    pub fn is_too_soon(&self, now: Duration) -> bool {
        !self.has_met_agent && now < FIRST_AGENT
    }

    /// Why the store that was `found` may not be the cluster's, if an agent that is present has used another.
    ///
    /// Rule: masters with no log begin nothing in a store while an agent knows of another. It may be a bare mount point.
    pub fn objection(&self, cx: &Context, found: Option<StoreId>) -> Option<String> {
        let mut others = self.stores.iter().filter(|&(_, &store)| is_unbegun(cx) && Some(store) != found);
        let (machine, store) =
            others.find_map(|(at, store)| Some((cx.members.by_connection.get(at)?, store)))?;
        Some(format!(
            "it is not the store {:016x}, which the machine '{}' has used, and the masters have no log to tell. Mount that store, or run \
             `stepwise store put-back`. To begin anew in this one, restart the agents",
            store.0,
            cx.ledger.machines[machine.index()].name
        ))
    }

    /// Gives the ledger the drops that it lacks, before it is compared with the store. Says which tokens have
    /// been used.
    pub fn recall(&self, cx: &mut Context, head: &Head) -> Token {
        let store = cx.ledger.store;
        let memos = self.brought.iter().filter(|memo| Some(memo.store) == store);
        let mut highest = Token::default();
        for memo in memos {
            let Ok((drops, lineage)) = Encoding::Tagged.read::<(PastDrops, Lineage)>(&memo.drops_and_lineage)
            else {
                continue;
            };
            highest = highest.max(lineage.last);
            if cx.ledger.claimed.is_some() {
                continue;
            }
            let agrees = head.agrees_with(&lineage);
            for (folder, tombstone) in drops.iter() {
                // Rule: in another lineage a drop holds only if that has made no use of the name. It may have saved in the workspace, or
                // given its folder's name to a new one.
                let stem = stem_of_folder(folder);
                let holds = agrees
                    || head.shares_stem_with(&lineage, stem)
                        && cx.ledger.folders().all(|other| stem_of_folder(other) != stem);
                let is_known = cx.ledger.past_drops.tombstone_of(folder) >= Some(*tombstone);
                if holds && !is_known && !cx.ledger.dropped.contains_key(folder) {
                    cx.record(Change::PastDrop(folder.clone(), *tombstone));
                }
            }
        }
        highest
    }

    /// The users that agents have known to be revoked, since the last call. A revocation is for good, so it is never too late.
    pub fn take_revocations(&mut self, cx: &Context) -> BTreeSet<String> {
        let memos = self.brought.drain(..).filter(|memo| Some(memo.store) == cx.ledger.store);
        memos.flat_map(|memo| memo.revoked).collect()
    }

    /// Sends the present memo to the agents that lack it.
    pub fn spread(&mut self, cx: &mut Context) {
        let (Some(token), Some(store)) = (cx.fence.token(), cx.ledger.store) else { return };
        let source = (token, cx.ledger.allowances_stored, cx.ledger.past_drops.iter().next_back().cloned());
        if self.source != source {
            self.source = source;
            self.told.clear();
        }
        self.told.retain(|connection| cx.members.by_connection.contains_key(connection));
        self.stores
            .retain(|connection, _| is_unbegun(cx) && cx.members.by_connection.contains_key(connection));
        // An agent that objects keeps its memo for the next leader.
        let agrees = |connection| self.stores.get(connection).is_none_or(|&other| other == store);
        let machines = cx
            .members
            .by_connection
            .iter()
            .filter(|(connection, _)| agrees(*connection) && self.told.insert(**connection));
        for machine in Vec::from_iter(machines.map(|(_, &machine)| machine)) {
            let revoked = cx.revoked_users().map(Into::into).collect();
            let drops_and_lineage = Encoding::Tagged.to_vec(&(&cx.ledger.past_drops, &cx.ledger.lineage));
            cx.command(machine, Command::Remember(Box::new(Memo { store, revoked, drops_and_lineage })));
        }
    }
}

/// Whether this log has never had a workspace.
fn is_unbegun(cx: &Context) -> bool {
    cx.ledger.next_workspace == Default::default()
}
