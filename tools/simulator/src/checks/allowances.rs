//! A quota that was confirmed stays in force, whatever becomes of the masters' log.

use stepwise_protocol::client::{Reply, Subject};

use super::{Evidence, Verdict, require};
use crate::history::Ask;

pub fn check(evidence: &Evidence) -> Verdict {
    for call in &evidence.calls {
        let Some(Reply::Status(status)) = call.reply() else { continue };
        for earlier in evidence.calls.iter().filter(|it| it.precedes(call) && it.reply().is_some()) {
            let Ask::Allow(user) = &earlier.ask else { continue };
            let is_kept =
                status.allowances.iter().any(|(it, _)| matches!(it, Subject::User(it) if it == user));
            require!(is_kept, "allowances", "{call} lacks {earlier}");
        }
    }
    Ok(())
}
