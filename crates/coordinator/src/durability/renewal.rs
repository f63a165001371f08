//! Writes a workspace's history again for a full save, which must need no file that is older than it.
//!
//! Rule: an old file stays in use until its successor has been written. So a store that has no room for that fails only the save.

use stepwise_ledger::change::Edit;
use stepwise_ledger::format::encode_history;
use stepwise_ledger::manifest::{self, Archive, Serial};
use stepwise_protocol::{StepNumber, WorkspaceId};

use crate::context::Context;
use crate::io::StoreCallId;

/// What one full save has yet to replace.
#[derive(Debug)]
pub(super) struct Renewal {
    /// The files with this serial number or a lower one.
    pub since: Serial,
    /// Whether a write has failed while the save's parts were being written. The next then waits for those.
    pub has_failed: bool,
    /// Whether a full save that has its parts waits for it, even if another is unfinished.
    pub is_awaited: bool,
}

/// A file of history on its way to the store, with the same steps as an `old` one.
#[derive(Debug)]
pub(super) struct Successor {
    pub call: StoreCallId,
    old: Archive,
    new: Archive,
}

impl Renewal {
    /// Whether it only goes on beside a save's parts, and holds no answer back.
    pub fn is_ahead(&self, cx: &Context, id: WorkspaceId) -> bool {
        !self.is_awaited && cx.state(id).saving.full_since().is_some()
    }

    /// Begins to write the next file, if any is left.
    pub fn write_next(&self, cx: &mut Context, id: WorkspaceId) -> Option<Successor> {
        let archives = &cx.metadata(id).archives;
        let at = archives.iter().position(|it| it.serial <= self.since)?;
        let (old, after) = (archives[at], archives[..at].last().map_or(StepNumber(0), |it| it.last));
        cx.edit(id, Edit::Serial);
        let state = cx.state(id);
        let new = Archive { serial: state.metadata.serial, ..old };
        let path = manifest::history_path(&state.metadata.folder, after, new);
        let bytes = encode_history(state.history.extract(after, old.last).collect::<Vec<_>>());
        Some(Successor { call: cx.create_in_store(Some(id), path, bytes), old, new })
    }
}

impl Successor {
    /// Follows its write. The old file may have been given up meanwhile, as damaged.
    pub fn put_in_place(self, cx: &mut Context, id: WorkspaceId) {
        let archives = cx.metadata(id).archives.clone();
        let Some(at) = archives.iter().position(|&it| it == self.old) else { return };
        cx.edit(id, Edit::Unarchived(at));
        for (kept, &archive) in (at..).zip([&self.new].into_iter().chain(&archives[at + 1..])) {
            cx.edit(id, Edit::Archived(kept, archive));
        }
    }
}
