//! A quota that was confirmed stays in force, whatever becomes of the masters' log, and one that was refused never
//! comes into force.

use stepwise_protocol::client::{Reply, Subject};

use super::{Evidence, Verdict, require};
use crate::history::Ask;

pub fn check(evidence: &Evidence) -> Verdict {
    for call in &evidence.calls {
        let Some(Reply::Status(status)) = call.reply() else { continue };
        for other in &evidence.calls {
            let Ask::Allow(user) = &other.ask else { continue };
            let is_kept =
                status.allowances.iter().any(|(it, _)| matches!(it, Subject::User(it) if it == user));
            let was_confirmed = other.precedes(call) && other.reply().is_some();
            require!(is_kept || !was_confirmed, "allowances", "{call} lacks {other}");
            require!(!is_kept || !other.is_refused_change(), "allowances", "{call} has the refused {other}");
        }
    }
    Ok(())
}
