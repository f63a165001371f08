//! Promise 3: a checkpoint holds all that came before its save, and once it is acknowledged only a deliberate
//! restore undoes any of that. The one exception is a save that a backup erased, if a shard was lost before it could be made again.

use stepwise_ledger::Ledger;
use stepwise_protocol::client::{Error, Reply};

use super::{Evidence, Verdict, require};
use crate::faults::{DEPOSE, Harm, RESTART_ALL};
use crate::history::{Ask, Call};

pub fn check(evidence: &Evidence) -> Verdict {
    let Evidence { tree, losses, faults, .. } = evidence;
    let accidents: Vec<_> = (0..losses.len()).filter(|&era| !is_deliberate(evidence, era)).collect();
    for loss in accidents.iter().map(|&era| &losses[era]) {
        // Masters that resume cannot know that their disks are whole, if the machines have gone too.
        let harm = if loss.exact || evidence.has_resumed { Harm::Steps } else { Harm::Log };
        let has_cause = faults.iter().any(|fault| fault.harm >= harm) && evidence.causes.explain_loss(loss);
        require!(has_cause, "saved", "no fault accounts for {loss:?}");
    }
    for call in &evidence.calls {
        let Some(Reply::Saved(checkpoint)) = call.reply() else { continue };
        // To name a checkpoint saves nothing.
        if matches!(call.ask, Ask::Name(..)) {
            continue;
        }
        let (step, saved_in) = (checkpoint.step, evidence.era(call));
        require!(
            evidence.moments(call).any(|at| at == step),
            "saved",
            "{call} saved the state at step {step}"
        );
        let saved = tree.path_to(step);
        for &era in accidents.iter().filter(|&&era| era >= saved_in) {
            if is_fallback(&losses[era].reason) && was_erased(evidence, call) {
                continue;
            }
            let restored = tree.path_to(losses[era].restored_step);
            let undone =
                saved.iter().find(|&&step| tree.stands(step, era) && restored.binary_search(&step).is_err());
            require!(undone.is_none(), "saved", "{call} saved step {step}, and then came {:?}", losses[era]);
        }
    }
    Ok(())
}

/// How often workspaces have gone back to what a backup held.
pub fn count_fallbacks(ledger: &Ledger) -> usize {
    let losses = ledger.workspaces.values().flat_map(|state| &state.metadata.losses);
    losses.filter(|loss| is_fallback(&loss.reason)).count()
}

fn is_fallback(reason: &str) -> bool {
    reason.contains("put back from a backup")
}

/// Whether a backup that may lack this save came back, in a storm that may have taken a shard too. Changes of leader take none,
/// however long they go on. Any other save is one that the store or the shards still had.
fn was_erased(evidence: &Evidence, save: &Call) -> bool {
    let harmless = [DEPOSE.name, RESTART_ALL.name];
    evidence.faults.iter().any(|fault| fault.harm == Harm::Steps && !harmless.contains(&fault.name))
        && evidence.erased.iter().any(|erased| save.ended > Some(erased.start) && save.began < erased.end)
}

/// Whether somebody asked for the loss that ended this era.
fn is_deliberate(evidence: &Evidence, era: usize) -> bool {
    let loss = &evidence.losses[era];
    evidence.calls.iter().any(|call| {
        matches!(&call.ask, Ask::Restore(checkpoint, _) if checkpoint.step == loss.restored_step)
            && matches!(call.error(), None | Some(Error::Unconfirmed(_)))
            && evidence.era(call) == era
            && loss.exact
    })
}
