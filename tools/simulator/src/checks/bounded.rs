//! Promise 5: a call that needs something unreachable ends within 30 seconds, and no call hangs.
//!
//! The promise does not bound honest work, and the only honest work that takes long here is a session's own backlog. So a
//! call's clock starts when it is made, and starts again when an earlier call of its session succeeds at a moment when all
//! that the call needs is within reach. A fault that put none of that out of reach neither stops nor starts the clock.
//! A save also queues behind other sessions' saves of its workspace, so their success starts its clock again too.
//!
//! Where slow processes work on tiny shards in slices, a single step takes seconds. In those runs alone, no clock counts the time
//! that is spent on such [`SlicedWork`].

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::{Verdict, require};
use crate::history::{Ask, Call};
use crate::programs::Workspace;
use crate::world::{Trouble, World};

const BOUND: Duration = Duration::from_secs(30);
/// The bound after the clock has started again. It is less than is promised, and all that a client should need.
const BOUND_AFTER_BACKLOG: Duration = Duration::from_secs(25);

/// Something that a call may need, besides the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need<'a> {
    Store,
    Variable(&'a str),
}

/// The times at which some task was in the middle of a step, in a run that [has long steps](crate::scenario::Pace::has_long_steps).
/// They are in order, and apart.
#[derive(Default)]
pub struct SlicedWork(Vec<Range<Duration>>);

impl SlicedWork {
    /// Adds a stretch that begins no sooner than the others.
    pub fn add(&mut self, times: Range<Duration>) {
        match self.0.last_mut().filter(|last| last.end >= times.start) {
            Some(last) => last.end = last.end.max(times.end),
            None => self.0.push(times),
        }
    }

    fn within(&self, times: Range<Duration>) -> Duration {
        self.0.iter().map(|work| work.end.min(times.end).saturating_sub(work.start.max(times.start))).sum()
    }
}

pub fn check(history: &[Call], work: &SlicedWork, now: Duration) -> Verdict {
    for call in history {
        let ended = call.ended.unwrap_or(now);
        require!(is_in_time(call, work, ended), "bounded", "{call} waited {:.1?}", ended - call.began);
    }
    Ok(())
}

fn is_in_time(call: &Call, work: &SlicedWork, now: Duration) -> bool {
    let is_within = |bound, since| now - since <= bound || now - since <= bound + work.within(since..now);
    is_within(BOUND, call.began)
        || call.backlog_moved.is_some_and(|moved| is_within(BOUND_AFTER_BACKLOG, moved))
}

/// Takes note that the call at this position in the history has just ended.
pub fn note_end(world: &World, workspace: &Workspace, position: usize) {
    let history = &mut world.history.borrow_mut()[position..];
    restart_clocks(
        history,
        &world.env.sliced_work,
        |ask| needs(workspace, ask),
        out_of_reach(world, workspace),
    );
}

/// Restarts the clocks of the calls that were queued behind the first of `history`, if that has succeeded.
fn restart_clocks<'a>(
    history: &mut [Call],
    work: &SlicedWork,
    needs: impl Fn(&Ask) -> BTreeSet<Need<'a>>,
    mut out_of_reach: BTreeSet<Need<'a>>,
) {
    let (ended, later) = history.split_first_mut().expect("a call has ended");
    let is_save = matches!(ended.ask, Ask::Save) && ended.reply().is_some();
    if ended.step().is_none() && !is_save {
        return;
    }
    // A success proves that what it needed was within reach, if only by a detour.
    let reached = if is_save { [Need::Store].into() } else { needs(&ended.ask) };
    out_of_reach.retain(|need| !reached.contains(need));
    // A workspace writes one save at a time, whichever sessions asked for them.
    let shares_a_queue = |call: &Call| {
        call.session == ended.session
            || is_save && call.workspace == ended.workspace && matches!(call.ask, Ask::Save)
    };
    for call in later.iter_mut().filter(|call| shares_a_queue(call) && call.ended.is_none()) {
        let needs = needs(&call.ask);
        // Steps do not queue behind saves.
        let was_behind = !is_save || needs.contains(&Need::Store);
        // A clock that has already run out stays so.
        if was_behind
            && needs.is_disjoint(&out_of_reach)
            && ended.ended.is_some_and(|now| is_in_time(call, work, now))
        {
            call.backlog_moved = ended.ended;
        }
    }
}

/// A step needs the variables that it uses. Any other call is taken to need everything.
fn needs<'a>(workspace: &'a Workspace, ask: &Ask) -> BTreeSet<Need<'a>> {
    let (variables, store) = match ask {
        Ask::Submit(work) | Ask::Misuse(work) => {
            (workspace.programs[work.program].0.step.graph.variables(), None)
        }
        _ => (&workspace.variables[..], Some(Need::Store)),
    };
    variables.iter().map(|variable| Need::Variable(&variable.name)).chain(store).collect()
}

/// The store if it is absent or hung, and each variable of which any copy is on a task that is not responsive.
fn out_of_reach<'a>(world: &'a World, workspace: &Workspace) -> BTreeSet<Need<'a>> {
    let shards = world.env.log.ledger().copies().filter(|copies| copies.workspace == workspace.name);
    let unreachable = shards
        .filter(|copies| !copies.holders.iter().all(|&(machine, task)| world.is_responsive(machine, task)))
        .map(|copies| Need::Variable(copies.variable));
    unreachable
        .chain(
            [Trouble::Absent, Trouble::Hung]
                .iter()
                .any(|it| world.env.store.troubles.contains(it))
                .then_some(Need::Store),
        )
        .collect()
}

#[cfg(test)]
mod tests {
    use stepwise_protocol::StepNumber;
    use stepwise_protocol::client::{Error, Reply};

    use super::*;

    const X: Need = Need::Variable("x");
    const Y: Need = Need::Variable("y");

    fn call(
        workspace: &str,
        session: u64,
        ask: Ask,
        ended: Option<Duration>,
        outcome: Option<Result<Reply, Error>>,
    ) -> Call {
        Call {
            workspace: workspace.into(),
            run: "run".into(),
            session,
            generation: None,
            ask,
            began: Duration::ZERO,
            backlog_moved: None,
            ended,
            outcome,
        }
    }

    /// At second `at`, a call that needs `x` ends. Another needs `x` and `y`, and has waited since second 0.
    struct Case {
        at: u64,
        outcome: Result<Reply, Error>,
        session: u64,
        out_of_reach: Vec<Need<'static>>,
    }

    impl Case {
        fn new() -> Self {
            Self {
                at: 20,
                outcome: Ok(Reply::Committed(StepNumber(1), Vec::new())),
                session: 0,
                out_of_reach: Vec::new(),
            }
        }

        fn may_wait_until(&self, second: u64) -> bool {
            let ended = Some(Duration::from_secs(self.at));
            let first = call("space", self.session, Ask::Open, ended, Some(self.outcome.clone()));
            let mut history = [first, call("space", 0, Ask::Pin, None, None)];
            let needs = |ask: &Ask| if matches!(ask, Ask::Open) { [X].into() } else { [X, Y].into() };
            restart_clocks(
                &mut history,
                &SlicedWork::default(),
                needs,
                self.out_of_reach.iter().copied().collect(),
            );
            check(&history, &SlicedWork::default(), Duration::from_secs(second)).is_ok()
        }

        fn ends_by(&self, second: u64) -> bool {
            self.may_wait_until(second) && !self.may_wait_until(second + 1)
        }
    }

    #[test]
    fn a_commit_ahead_of_a_call_restarts_its_clock() {
        assert!(Case::new().ends_by(45));
        assert!(Case { out_of_reach: vec![Need::Store], ..Case::new() }.ends_by(45), "it needs no store");
        assert!(Case { out_of_reach: vec![X], ..Case::new() }.ends_by(45), "the commit reached x");
    }

    #[test]
    fn sliced_work_excuses_a_call_only_for_as_long_as_it_took() {
        let (seconds, mut work) = (Duration::from_secs, SlicedWork::default());
        for (start, end) in [(1, 5), (3, 6), (20, 22), (50, 90)] {
            work.add(seconds(start)..seconds(end));
        }
        let passes = |now| check(&[call("space", 0, Ask::Open, None, None)], &work, seconds(now)).is_ok();
        assert!(passes(37) && !passes(38) && !passes(90));
    }

    #[test]
    fn another_sessions_save_restarts_only_the_clock_of_a_save_in_its_workspace() {
        let is_restarted = |workspace: &str, ask| {
            let saved = call("space", 0, Ask::Save, Some(Duration::from_secs(20)), Some(Ok(Reply::Done)));
            let mut history = [saved, call(workspace, 1, ask, None, None)];
            restart_clocks(&mut history, &SlicedWork::default(), |_| [Need::Store].into(), BTreeSet::new());
            history[1].backlog_moved.is_some()
        };
        assert!(is_restarted("space", Ask::Save));
        assert!(!is_restarted("space", Ask::Pin) && !is_restarted("other", Ask::Save));
    }

    #[test]
    fn nothing_else_does() {
        assert!(!Case { at: 31, ..Case::new() }.may_wait_until(31), "its time was already up");
        assert!(Case { out_of_reach: vec![Y], ..Case::new() }.ends_by(30), "it needs an unreachable shard");
        assert!(Case { session: 1, ..Case::new() }.ends_by(30), "another session's commit is no excuse");
        assert!(Case { outcome: Err(Error::Unavailable(String::new())), ..Case::new() }.ends_by(30));
        assert!(Case { outcome: Ok(Reply::Done), ..Case::new() }.ends_by(30));
    }
}
