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

#[cfg(test)]
mod tests {
    use stepwise_protocol::StepId;
    use stepwise_protocol::client::Reply;

    use super::*;
    use crate::history::Ask;

    /// Session 0 commits a step, and a call that `session` made at second 1 ends after it. Times are in seconds.
    fn passes(session: u64, committed: u64, first_fault: u64, ended: u64) -> bool {
        let at = Duration::from_secs;
        let call = |session, ended, outcome| Call {
            workspace: "space".into(),
            run: "run".into(),
            session,
            generation: None,
            ask: Ask::Save,
            began: at(1),
            ended: Some(at(ended)),
            outcome,
        };
        let commit = Some(Ok(Reply::Committed(StepId(1), Vec::new())));
        check(&[call(0, committed, commit), call(session, ended, None)], at(first_fault), at(100)).is_ok()
    }

    #[test]
    fn only_its_own_backlog_before_any_fault_lets_a_call_take_longer() {
        assert!(passes(1, 10, 10, 31) && passes(0, 10, 10, 35));
        assert!(!passes(0, 10, 10, 36));
        assert!(!passes(1, 10, 10, 32), "another session's commit is no excuse");
        assert!(!passes(0, 20, 5, 32), "nor is a commit after a fault");
        assert!(!passes(0, 5, 20, 32), "nor is calm in which nothing commits");
    }
}
