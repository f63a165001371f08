//! Sessions are stopped only if two hosts have really disagreed, and no save that began after that takes the step in, unless it waited in vain.

use std::time::Duration;

use stepwise_protocol::client::{Error, Reply};

use super::{Evidence, Verdict, require};
use crate::history::Ask;

/// How long a save waits for a machine that does not answer.
const LONGEST_HEARING: Duration = Duration::from_secs(1);

/// Whether an error's message, or a loss's reason, is that of a disagreement.
pub fn is_disagreement(why: &str) -> bool {
    why.contains("got different results")
}

pub fn check(evidence: &Evidence) -> Verdict {
    for call in &evidence.calls {
        let Some(Error::Invalid(why) | Error::Unconfirmed(why)) = call.error() else { continue };
        if !is_disagreement(why) {
            continue;
        }
        let wrong_at = evidence.causes.miscomputed_at().filter(|&at| Some(at) <= call.ended);
        require!(wrong_at.is_some(), "disagreements", "{call} has no cause");
        let saved = why
            .split_once(": restore a checkpoint")
            .and_then(|it| it.0.rsplit(' ').next()?.parse::<u64>().ok());
        let Some(step) = saved else { continue };
        let saves = evidence.calls.iter().filter(|it| {
            matches!(it.ask, Ask::Save | Ask::SaveFull | Ask::SaveNamed(_) | Ask::Reshard(_))
                && !matches!(it.reply(), Some(Reply::Saved(checkpoint)) if checkpoint.step.0 < step)
                && Some(it.began) <= call.ended
        });
        let had_chance = saves.clone().any(|it| {
            Some(it.began) <= wrong_at || it.reply().is_none() || it.ended >= Some(it.began + LONGEST_HEARING)
        });
        require!(had_chance, "disagreements", "step {step} was saved though its hosts had disagreed: {call}");
    }
    Ok(())
}
