//! A name that has been acknowledged stands for a checkpoint of the same step until it is released, and its parts stay in the store.
//! One that has been refused or released stands for nothing. Each name is given at most once.

use stepwise_protocol::client::{Error, Reply};

use super::{Evidence, Verdict, require};
use crate::history::{Ask, Call};

pub fn check(evidence: &Evidence) -> Verdict {
    for naming in &evidence.calls {
        let (Ask::SaveNamed(name) | Ask::Name(_, name)) = &naming.ask else { continue };
        if let Some(Reply::Saved(named)) = naming.reply() {
            let is_as_asked = !matches!(&naming.ask, Ask::Name(asked, _) if asked.step != named.step);
            require!(is_as_asked && named.names.contains(name), "names", "{naming} gave {named:?}");
        }
        let is_release =
            |call: &&&Call| matches!(&call.ask, Ask::Release(it) if it == name) && !call.is_refused_change();
        let releases = || evidence.calls.iter().filter(is_release);
        let forking = evidence.history.iter().filter(|call| matches!(call.ask, Ask::Contents(_)));
        for call in evidence.calls.iter().copied().chain(forking).filter(|call| naming.precedes(call)) {
            let is_gone =
                naming.is_refused_change() || releases().any(|it| it.reply().is_some() && it.precedes(call));
            let due = match naming.reply() {
                Some(Reply::Saved(checkpoint)) if releases().all(|it| call.precedes(it)) => {
                    Some(checkpoint.step)
                }
                _ => None,
            };
            match (&call.ask, &call.outcome) {
                (_, Some(Ok(Reply::Checkpoints(listed)))) => {
                    let steps: Vec<_> =
                        listed.iter().filter(|it| it.names.contains(name)).map(|it| it.step).collect();
                    require!(
                        due.is_none_or(|due| steps == [due]),
                        "names",
                        "after {naming}, {call} has it at {steps:?}"
                    );
                    require!(!is_gone || steps.is_empty(), "names", "{call} still has the name of {naming}");
                }
                (Ask::Restore(checkpoint, _), Some(Err(Error::Checkpoint(why))))
                    if checkpoint.id == *name =>
                {
                    require!(
                        due.is_none() || !why.contains("there is no checkpoint"),
                        "names",
                        "{call} after {naming}"
                    );
                }
                (Ask::Contents(address), Some(Err(Error::Checkpoint(_))))
                    if address.checkpoint.as_ref() == Some(name) =>
                {
                    require!(due.is_none(), "names", "{call} after {naming}");
                }
                _ => {}
            }
        }
    }
    // Only a backup takes parts away here, so any other that is missing has been collected.
    let last_scrub = evidence
        .calls
        .iter()
        .find(|call| call.run == "last-listing" && matches!(call.reply(), Some(Reply::Scrubbed(_))));
    if let Some(Reply::Scrubbed(damaged)) = last_scrub.and_then(|call| call.reply()) {
        require!(
            damaged.is_empty() || !evidence.erased.is_empty(),
            "names",
            "the kept checkpoints lack {damaged:?}"
        );
    }
    Ok(())
}
