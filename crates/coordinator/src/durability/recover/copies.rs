//! Lets a workspace that `stepwise store copy` has brought take the place of one of that name which only the log still has.
//!
//! Rule: a copy into the present life is later than all that the log knows of its name, whatever their serial numbers. The command found no
//! manifest there, and no workspace opens before it has one of its own.

use std::collections::BTreeSet;

use stepwise_ledger::change::Change;
use stepwise_ledger::manifest::stem_of_folder;

use crate::context::Context;
use crate::durability::fence::resign;
use crate::durability::findings::distrust_log;

/// Takes the stems whose newest manifests are such copies, and says whether it has left them to the next coordinator.
pub(super) fn make_way(cx: &mut Context, copied: &BTreeSet<&str>) -> bool {
    let is_copied = |folder: &str| copied.contains(stem_of_folder(folder));
    // What is left of a drop must not take the copy.
    let drops = cx.ledger.dropped.keys().filter(|it| is_copied(it));
    Vec::from_iter(drops.cloned()).into_iter().for_each(|folder| cx.record(Change::FilesDeleted(folder)));

    // One with no manifest of its own may be the copy itself, which an earlier leader took in.
    let can_forget = cx.ledger.log_version() >= 12;
    let workspaces = cx.ledger.workspaces.iter().filter(|(_, it)| can_forget || it.last_published.is_some());
    let ids: Vec<_> =
        workspaces.filter(|(_, it)| is_copied(&it.metadata.folder)).map(|(&id, _)| id).collect();
    if ids.is_empty() {
        return false;
    }
    if !can_forget {
        distrust_log(cx, "a copied workspace");
        return true;
    }
    for id in ids {
        log_in!(
            warn,
            cx.state(id),
            "a copy has taken the workspace's place in the store, and will be taken in"
        );
        cx.record(Change::Superseded(id));
    }
    resign(cx);
    true
}
