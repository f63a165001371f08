//! Has the fence name the masters, so that one that comes back with no log and no peers can find the others.

use stepwise_ledger::format::{encode_fence, encode_upgraded_fence};
use stepwise_ledger::lineage::Lineage;

use super::resign;
use crate::context::Context;

/// Settles which masters this leader's fence names, before it is created.
pub(in crate::durability) fn name_masters(cx: &mut Context) {
    cx.fence.masters = [&cx.leadership.address].into_iter().chain(others(cx)).cloned().collect();
    cx.fence.is_upgraded = cx.ledger.log_version() >= 12;
}

/// What this leader's fence holds.
pub(in crate::durability) fn own_fence(cx: &Context, lineage: &Lineage) -> Vec<u8> {
    let encode = if cx.fence.is_upgraded { encode_upgraded_fence } else { encode_fence };
    encode(&cx.fence.masters.join(","), cx.leadership.term, lineage)
}

/// Leaves it to a new coordinator to make another fence, if the masters have changed too much for this one.
///
/// Rule: the newest fence names one of its leader's fellow masters, unless the leader is alone, and says whether they are all upgraded.
pub(in crate::durability) fn renew_if_outdated(cx: &mut Context) {
    if cx.fence.token().is_none() || cx.is_resigning || cx.store_error.is_some() {
        return;
    }
    let named = &cx.fence.masters[1..];
    let is_alone_still = named.is_empty() && others(cx).next().is_none();
    let has_upgraded = !cx.fence.is_upgraded && cx.ledger.log_version() >= 12;
    if has_upgraded || !is_alone_still && !others(cx).any(|address| named.contains(address)) {
        resign(cx);
    }
}

/// Earlier releases expect a fence to name only the leader.
fn others(cx: &Context) -> impl Iterator<Item = &String> {
    cx.leadership.masters.iter().filter(|it| **it != cx.leadership.address && cx.ledger.log_version() >= 12)
}
