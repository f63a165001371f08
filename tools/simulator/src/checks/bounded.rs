//! Promise 5: every call ends within 30 seconds. The only honest work here that takes long is a session's own backlog.

use std::ops::Range;
use std::time::Duration;

use super::{Verdict, require};
use crate::history::Call;

const BOUND: Duration = Duration::from_secs(30);
/// From the end of an honest wait, which is all that a client should need.
const BOUND_AFTER_BACKLOG: Duration = Duration::from_secs(25);
/// Once there has been a fault, a shorter wait may be only its aftermath, and one as long with no commit is a hang.
const LEAST_BACKLOG: Duration = Duration::from_secs(10);

/// `spells` are the times from each fault to its repair, in the order that they struck.
pub fn check(history: &[Call], spells: &[Range<Duration>], now: Duration) -> Verdict {
    let calms = calms(spells, now);
    for (position, call) in history.iter().enumerate() {
        let ended = call.ended.unwrap_or(now);
        let waited = ended - call.began;
        let is_excused = || {
            let ahead =
                history[..position].iter().filter(|it| it.session == call.session && it.run == call.run);
            let mut commits: Vec<_> =
                ahead.filter(|it| it.step().is_some()).filter_map(|it| it.ended).collect();
            commits.sort();
            let until = end_of_honest_wait(call.began, &commits, &calms);
            until.is_some_and(|until| ended.saturating_sub(until) <= BOUND_AFTER_BACKLOG)
        };
        require!(waited <= BOUND || is_excused(), "bounded", "{call} waited {waited:.1?}");
    }
    Ok(())
}

/// The times with no fault in force.
fn calms(spells: &[Range<Duration>], now: Duration) -> Vec<Range<Duration>> {
    let (mut calms, mut healed) = (Vec::new(), Duration::ZERO);
    for spell in spells {
        calms.extend((healed <= spell.start).then_some(healed..spell.start));
        healed = healed.max(spell.end);
    }
    calms.push(healed..now);
    calms
}

/// The last moment at which a call waited for nothing but the steps ahead of it, which made these commits.
fn end_of_honest_wait(began: Duration, commits: &[Duration], calms: &[Range<Duration>]) -> Option<Duration> {
    let last = *commits.last()?;
    calms.iter().enumerate().rev().find_map(|(index, calm)| {
        let (from, until) = (calm.start.max(began), calm.end.min(last));
        let during = commits.iter().copied().filter(|commit| (from..until).contains(commit));
        let moments: Vec<_> = [from].into_iter().chain(during).chain([until]).collect();
        let is_backlog = || moments.windows(2).all(|pair| pair[1] - pair[0] < LEAST_BACKLOG);
        (index == 0 || until >= from + LEAST_BACKLOG && is_backlog()).then_some(until)
    })
}

#[cfg(test)]
mod tests {
    use stepwise_protocol::StepId;
    use stepwise_protocol::client::Reply;

    use super::*;
    use crate::history::Ask;

    /// Session 0 commits steps, and a call that `session` made at second 1 ends after them. Times are in seconds.
    fn passes_among(session: u64, committed: &[u64], spells: &[(u64, u64)], ended: u64) -> bool {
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
        let commit = |&ended| call(0, ended, Some(Ok(Reply::Committed(StepId(1), Vec::new()))));
        let history: Vec<_> = committed.iter().map(commit).chain([call(session, ended, None)]).collect();
        let spells: Vec<_> = spells.iter().map(|&(struck, healed)| at(struck)..at(healed)).collect();
        check(&history, &spells, at(100)).is_ok()
    }

    fn passes(session: u64, committed: u64, first_fault: u64, ended: u64) -> bool {
        passes_among(session, &[committed], &[(first_fault, 100)], ended)
    }

    #[test]
    fn after_a_fault_it_takes_ten_calm_seconds_of_backlog() {
        assert!(passes_among(0, &[9, 14], &[(2, 4)], 39) && !passes_among(0, &[9, 14], &[(2, 4)], 40));
        assert!(!passes_among(0, &[9, 13], &[(2, 4)], 32), "nine are too few");
        assert!(!passes_among(0, &[15, 16], &[(2, 4)], 32), "a hang that ends in commits is no backlog");
        assert!(!passes_among(0, &[9, 14, 20], &[(2, 4), (12, 12)], 32), "calms do not add up");
        assert!(!passes_among(0, &[9, 14, 20], &[(2, 30), (3, 4)], 32), "one fault outlasts another");
        assert!(!passes_among(0, &[9, 14, 30], &[(2, 4), (14, 50)], 40), "the next fault starts the clock");
        assert!(!passes_among(1, &[9, 14], &[(2, 4)], 32), "another session's commit is no excuse");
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
