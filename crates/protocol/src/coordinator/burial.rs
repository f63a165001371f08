//! Removes dropped workspaces from the store.
//!
//! A tombstone goes first and stays, so that neither a removal cut short nor a deposed leader's late manifest
//! can bring a workspace back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_planner::MachineId;

use super::context::Context;
use super::io::{ConnectionId, StoreCall, StoreCallId, StoreOutput};
use super::outbox::Caller;
use super::recovery::STORE_RETRY;
use crate::WorkspaceId;
use crate::client::{Error, Reply};
use crate::control::Command;
use crate::ledger::change::Change;
use crate::ledger::manifest::{TOMBSTONE, data_of, manifests_of, seal};

#[derive(Debug, Default)]
pub(super) struct Burials {
    /// By folder.
    under_way: BTreeMap<String, Burial>,
    /// The dropped workspaces whose tallies machines may still keep.
    witnessed: BTreeSet<(MachineId, WorkspaceId)>,
}

#[derive(Debug, Default)]
struct Burial {
    /// Who dropped the workspace, and when.
    caller: Option<(Caller, Duration)>,
    call: Option<StoreCallId>,
    retry_at: Duration,
    /// The folders still to empty.
    folders: Vec<String>,
}

impl Burials {
    /// Answers `caller` once the folder has its tombstone.
    pub fn await_tombstone(&mut self, folder: String, caller: Caller, now: Duration) {
        self.under_way.entry(folder).or_default().caller = Some((caller, now));
    }

    /// Whether a request on this connection is waiting.
    pub fn keeps(&self, connection: ConnectionId) -> bool {
        self.under_way.values().filter_map(|burial| burial.caller).any(|(it, _)| it.connection == connection)
    }

    /// Has a machine forget a dropped workspace's tally, but not before the tombstone. Until then an old disk could
    /// bring the workspace back, and the machine would vouch for it however many steps it lacked.
    pub fn release_witness(&mut self, machine: MachineId, workspace: WorkspaceId) {
        self.witnessed.insert((machine, workspace));
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if cx.ledger.dropped.values().all(|&is_buried| is_buried) {
            for (machine, workspace) in std::mem::take(&mut self.witnessed) {
                cx.command(machine, Command::Buried(workspace));
            }
        }
        for folder in cx.ledger.dropped.keys().cloned().collect::<Vec<_>>() {
            let burial = self.under_way.entry(folder.clone()).or_default();
            if let Some((caller, _)) = burial.caller.take_if(|(_, at)| cx.now - *at >= cx.settings.patience) {
                let why =
                    format!("the workspace is dropped, but not yet from the store: {}", cx.store_trouble());
                cx.out.refuse(caller, Error::Checkpoint(why));
            }
            if cx.surveyed && burial.call.is_none() && cx.now >= burial.retry_at {
                burial.folders = vec![manifests_of(&folder), data_of(&folder)];
                let tombstone = StoreCall::Create(manifests_of(&folder) + TOMBSTONE, seal(&()));
                burial.call = Some(cx.store(None, tombstone));
            }
        }
    }

    pub fn heard(&mut self, cx: &mut Context, call: StoreCallId, outcome: Result<StoreOutput, String>) {
        let Some((folder, burial)) = self.under_way.iter_mut().find(|(_, burial)| burial.call == Some(call))
        else {
            return;
        };
        let next = match outcome {
            Ok(StoreOutput::Created(_)) => {
                cx.record(Change::Buried(folder.clone()));
                if let Some((caller, _)) = burial.caller.take() {
                    cx.out.reply_after_log(caller, Ok(Reply::Done));
                }
                burial.folders.pop().map(StoreCall::List)
            }
            Ok(StoreOutput::Listed(mut paths)) => {
                paths.retain(|path| *path != manifests_of(folder) + TOMBSTONE);
                Some(StoreCall::Delete(paths))
            }
            Ok(_) => burial.folders.pop().map(StoreCall::List),
            Err(_) => return (burial.call, burial.retry_at) = (None, cx.now + STORE_RETRY),
        };
        burial.call = next.map(|call| cx.store(None, call));
        if burial.call.is_none() {
            let folder = folder.clone();
            self.under_way.remove(&folder);
            cx.record(Change::Erased(folder));
        }
    }
}
