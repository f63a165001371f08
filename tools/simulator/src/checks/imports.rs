//! A variable that starts from a checkpoint or an upload has exactly those values, whatever happens to either workspace.

use stepwise_protocol::client::{Error, Reply};

use super::atomic::holds;
use super::forks::{FORKER, forked_step};
use super::{Evidence, Verdict, require};
use crate::history::Ask;
use crate::programs::{original_of, source_of};

pub fn check(evidence: &Evidence) -> Verdict {
    let copying =
        evidence.history.iter().filter(|call| source_of(&call.workspace) == Some(&evidence.workspace.name));
    for call in copying {
        let has_cause = || evidence.causes.explain_error(evidence.workspace, evidence.history, call);
        match (&call.ask, &call.outcome) {
            (Ask::Read { variable, rows, .. }, Some(Ok(Reply::Rows(values)))) => {
                let (original, step) = match call.run == FORKER {
                    true => (variable.as_str(), forked_step(evidence, call)),
                    false => original_of(variable),
                };
                let (state, _) = &evidence.replayed[&step];
                require!(holds(state, original, rows, values), "imports", "{call} gave {values:?}");
            }
            (Ask::CompileStep(_), Some(Err(Error::Graph(why)))) => {
                let is_retired =
                    ["has no checkpoint", "has no variable"].iter().any(|it| why.message.contains(it));
                let is_lost =
                    ["compile the step again", "no workspace"].iter().any(|it| why.message.contains(it));
                require!(is_retired || is_lost && has_cause(), "imports", "{call} has no cause");
            }
            // `names` checks that a name is gone only if it has been released.
            (Ask::Contents(_), Some(Err(Error::Checkpoint(why)))) if why.contains("has no checkpoint") => {}
            (_, Some(Err(Error::StepsLost(losses)))) => {
                require!(
                    losses.iter().all(|it| evidence.causes.explain_loss(it)),
                    "imports",
                    "{call} has no cause"
                );
            }
            (_, Some(Err(error))) => {
                let is_refusal = matches!(error, Error::Invalid(_) | Error::Graph(_) | Error::Denied(_));
                require!(!is_refusal && has_cause(), "imports", "{call} has no cause");
            }
            _ => {}
        }
    }
    Ok(())
}
