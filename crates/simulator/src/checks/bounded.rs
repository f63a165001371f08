//! Promise 5: every call ends within 30 seconds. The only honest work here that takes long is a session's own backlog.

use std::time::Duration;

use super::{Verdict, require};
use crate::history::Call;

const BOUND: Duration = Duration::from_secs(30);
/// From the end of an honest wait, which is all that a client should need.
const BOUND_AFTER_BACKLOG: Duration = Duration::from_secs(25);

/// No fault had struck before `calm_until`.
pub fn check(history: &[Call], calm_until: Duration, now: Duration) -> Verdict {
    for (position, call) in history.iter().enumerate() {
        let ended = call.ended.unwrap_or(now);
        let waited = ended - call.began;
        let is_excused = || {
            let ahead =
                history[..position].iter().filter(|it| it.session == call.session && it.run == call.run);
            let commits = ahead.filter(|it| it.step().is_some()).filter_map(|it| it.ended);
            commits
                .max()
                .is_some_and(|last| ended.saturating_sub(last.min(calm_until)) <= BOUND_AFTER_BACKLOG)
        };
        require!(waited <= BOUND || is_excused(), "bounded", "{call} waited {waited:.1?}");
    }
    Ok(())
}
