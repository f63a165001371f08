//! Records in the log what a comparison with the store has found.

use stepwise_ledger::change::Change;
use stepwise_ledger::format::Flaw;
use stepwise_ledger::fragments::Fragment;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::Generation;

use super::fence::resign;
use crate::context::Context;

/// A recovered workspace's variables and checkpoints go into the log in records of about this size.
const BYTES_A_RECORD: usize = 1 << 20;

/// The generation that a rollback begins when it cannot know what it undoes.
///
/// The next one would do, since no session hears of a loss before a manifest has it. But if the store too has been
/// put back from a backup, sessions may have acknowledged later ones, and they must still be told.
pub fn blind_generation(cx: &Context, metadata: &Metadata) -> Generation {
    metadata.generation().next().max(Generation(u64::from(cx.ledger.serial.token.0) * 1000))
}

/// Leaves it to the next coordinator to recover from the store. This one decides nothing more.
pub(super) fn distrust_log(cx: &mut Context, witness: &str) {
    tracing::error!("{witness} is ahead of the masters' log, so the cluster will recover from the store");
    cx.record(Change::Recovered(false));
    resign(cx);
}

pub(super) fn record_damage(cx: &mut Context, stem: String, path: &str, flaw: &Flaw) {
    let reason = format!("'{}' is damaged: {flaw}", cx.ledger.file_of(path));
    tracing::error!(reason, "a workspace cannot be recovered");
    let public_reason = (!matches!(flaw, Flaw::Damage(_))).then(|| flaw.to_string());
    cx.record(Change::Damaged { stem, reason, public_reason });
}

/// Rule: no record grows with a recovered workspace, or the log could not take it and no workspace would be served.
pub(super) fn record_fragments(cx: &mut Context, fragments: Vec<Fragment>) {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for fragment in fragments {
        bytes += fragment.bytes();
        batch.push(fragment);
        if bytes >= BYTES_A_RECORD {
            cx.record(Change::IncomingFragments(std::mem::take(&mut batch).into()));
            cx.out.cut_record();
            bytes = 0;
        }
    }
    cx.record(Change::IncomingFragments(batch.into()));
}
