//! Promise 5: a call that needs something unreachable ends within 30 seconds, and no call hangs.
//!
//! The promise does not bound honest work, and in most scenarios only a session's own backlog takes long. So a
//! call's clock starts when it is made, and starts again when an earlier call of its session succeeds at a moment when all
//! that the call needs is within reach. A fault that put none of that out of reach neither stops nor starts the clock.
//! A save also queues behind other sessions' saves of its workspace, so their success starts its clock again too.
//!
//! Where slow processes work in slices, a single step can take long. There the clock also stands still while tasks are seen to compute
//! the call's own step, or an earlier one of its workspace, with all that the call needs within reach. A step is earlier if it was
//! submitted earlier. Of one that was submitted later, only an attempt counts that was ahead, in the order, of the first attempt at the call
//! or at an unanswered step of its session that the call must follow.
//! Only one attempt at a step counts, and one more for each fault, so a system that starts steps again and again is not excused.
//!
//! A cut between two machines puts their shards out of reach, but not for a save or a pin, which cross no such link, nor for a step that
//! is running while no plan crosses it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_protocol::StepKey;

use super::{Verdict, require};
use crate::history::{Ask, Call};
use crate::programs::Workspace;
use crate::world::{Launched, Reach, Trouble, Turns, World};

const BOUND: Duration = Duration::from_secs(30);
/// The bound after the clock has started again. It is less than is promised, and all that a client should need.
const BOUND_AFTER_BACKLOG: Duration = Duration::from_secs(25);

/// Something that a call may need, besides the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need<'a> {
    Store,
    Variable(&'a str),
}

pub fn check(history: &[Call], now: Duration) -> Verdict {
    for call in history {
        let ended = call.ended.unwrap_or(now);
        require!(is_in_time(call, ended), "bounded", "{call} waited {:.1?}", ended - call.began);
    }
    Ok(())
}

fn is_in_time(call: &Call, now: Duration) -> bool {
    let is_within = |bound, since| now <= since + bound || now <= deadline(call, since, bound);
    is_within(BOUND, call.began)
        || call.backlog_moved.is_some_and(|moved| is_within(BOUND_AFTER_BACKLOG, moved))
}

/// Whether more than `bound` has passed since a moment, beyond the computing that some call made by then had to wait for.
/// Later calls earn no time, so a client that goes round in circles is not excused.
pub fn has_run_out(history: &[Call], since: Duration, bound: Duration, now: Duration) -> bool {
    let mut earlier = history.iter().filter(|call| call.began <= since);
    now >= since + bound && earlier.all(|call| now >= deadline(call, since, bound))
}

/// When a clock runs out, if it stands still while tasks compute the steps that the call waits for. Turns that overlap count
/// once, and none counts once the clock has run out.
fn deadline(call: &Call, since: Duration, bound: Duration) -> Duration {
    let mut turns: Turns = call.computed.values().flat_map(|attempts| new_work(attempts.values())).collect();
    turns.sort_by_key(|turn| turn.start);
    let (mut deadline, mut counted_until) = (since + bound, since);
    for turn in turns {
        if turn.start <= deadline {
            deadline += turn.end.saturating_sub(turn.start.max(counted_until));
            counted_until = counted_until.max(turn.end);
        }
    }
    deadline
}

/// The times at which one of a step's attempts had been computed for longer than any before it.
fn new_work<'a>(attempts: impl Iterator<Item = &'a Turns>) -> Turns {
    let (mut work, mut longest) = (Turns::new(), Duration::ZERO);
    for mut turns in attempts.cloned() {
        turns.sort_by_key(|turn| turn.start);
        let (mut length, mut counted_until) = (Duration::ZERO, Duration::ZERO);
        for turn in turns {
            length += turn.end.saturating_sub(turn.start.max(counted_until));
            counted_until = counted_until.max(turn.end);
            if length > longest {
                work.push(turn.end - (length - longest)..turn.end);
                longest = length;
            }
        }
    }
    work
}

/// Takes note that a task has spent these turns on an attempt at a step.
pub fn note_work(world: &World, step: Launched, attempt: StepKey, turns: &Turns) {
    let history = &mut world.history.borrow_mut();
    let workspace = world.workspace_of(&history[step.call].run);
    let out_of_reach = out_of_reach(world, workspace);
    stop_clocks(history, (step, attempt), turns, |call| {
        needs(workspace, &call.ask).is_disjoint(&out_of_reach(call))
    });
}

/// Stops the clocks of a step and of the calls that are ordered behind it, for the length of some turns.
fn stop_clocks(
    history: &mut [Call],
    (step, attempt): (Launched, StepKey),
    turns: &Turns,
    is_within_reach: impl Fn(&Call) -> bool,
) {
    let workspace = history[step.call].workspace.clone();
    let mut overtaken_sessions = BTreeSet::new();
    for (at, call) in
        history.iter_mut().enumerate().filter(|(_, it)| it.ended.is_none() && it.workspace == workspace)
    {
        let is_ordered = matches!(
            call.ask,
            Ask::Submit(_) | Ask::Pin | Ask::Peek { .. } | Ask::Save | Ask::SaveFull | Ask::SaveNamed(_)
        );
        let was_ahead = |first: &StepKey| attempt.epoch == first.epoch && attempt.ticket < first.ticket;
        if call.attempts.first().is_some_and(was_ahead) {
            overtaken_sessions.insert(call.session);
        }
        let is_behind = at >= step.call || overtaken_sessions.contains(&call.session);
        if is_ordered && is_behind && is_within_reach(call) {
            call.computed.entry(step).or_default().entry(attempt).or_default().extend(turns.iter().cloned());
        }
    }
}

/// Takes note that the call at this position in the history has just ended.
pub fn note_end(world: &World, workspace: &Workspace, position: usize) {
    let history = &mut world.history.borrow_mut();
    restart_clocks(history, position, |ask| needs(workspace, ask), out_of_reach(world, workspace));
}

/// Restarts the clocks of the calls that were queued behind the one at this position, if that has succeeded.
fn restart_clocks<'a>(
    history: &mut [Call],
    position: usize,
    needs: impl Fn(&Ask) -> BTreeSet<Need<'a>>,
    out_of_reach: impl Fn(&Call) -> BTreeSet<Need<'a>>,
) {
    let (earlier, rest) = history.split_at_mut(position);
    let (ended, later) = rest.split_first_mut().expect("a call has ended");
    let is_save = matches!(ended.ask, Ask::Save) && ended.reply().is_some();
    if ended.step().is_none() && !is_save {
        return;
    }
    // A success proves that what it needed was within reach, if only by a detour.
    let reached = if is_save { [Need::Store].into() } else { needs(&ended.ask) };
    // A workspace writes one save at a time, whichever sessions asked for them.
    let shares_a_queue = |call: &Call| {
        call.session == ended.session
            || is_save && call.workspace == ended.workspace && matches!(call.ask, Ask::Save)
    };
    // Another session's earlier save may be behind it, if that was made at the same instant or was still waiting for its steps.
    let mut steps_ended = BTreeMap::new();
    let overtaken = earlier.iter_mut().filter(|call| {
        let last = steps_ended.entry(call.session).or_insert(None);
        if matches!(call.ask, Ask::Submit(_)) {
            *last = call.ended.max(*last);
        }
        call.session != ended.session && Some(ended.began) <= Some(call.began).max(*last)
    });
    for call in later.iter_mut().chain(overtaken).filter(|call| shares_a_queue(call) && call.ended.is_none())
    {
        let needs = needs(&call.ask);
        // Steps do not queue behind saves.
        let was_behind = !is_save || needs.contains(&Need::Store);
        // A clock that has already run out stays so.
        if was_behind
            && needs.intersection(&out_of_reach(call)).all(|need| reached.contains(need))
            && ended.ended.is_some_and(|now| is_in_time(call, now))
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

/// For each call, the store if it is absent or hung, and each variable of which any copy is on a task that the call cannot reach.
fn out_of_reach<'a>(
    world: &'a World,
    workspace: &Workspace,
) -> impl Fn(&Call) -> BTreeSet<Need<'a>> + use<'a> {
    let ledger = world.env.log.ledger();
    let shards = ledger.copies().filter(|copies| copies.workspace == workspace.name);
    let holders =
        shards.flat_map(|copies| copies.holders.into_iter().map(move |holder| (copies.variable, holder)));
    let mut reaches: Vec<_> =
        holders.map(|(name, (machine, task))| (Need::Variable(name), world.reach(machine, task))).collect();
    let is_store_away =
        [Trouble::Absent, Trouble::Hung].iter().any(|it| world.env.store.troubles.contains(it));
    reaches.extend(is_store_away.then_some((Need::Store, Reach::None)));
    move |call| {
        let is_current =
            |key: &StepKey| ledger.workspaces.get(&key.workspace).is_some_and(|it| it.epoch == key.epoch);
        let least = match call.ask {
            Ask::Pin | Ask::Peek { .. } | Ask::Save | Ask::SaveFull | Ask::SaveNamed(_) => Reach::Leader,
            _ if call.attempts.last().is_some_and(is_current) => Reach::Plans,
            _ => Reach::All,
        };
        reaches.iter().filter(|(_, reach)| *reach < least).map(|&(need, _)| need).collect()
    }
}

#[cfg(test)]
mod tests {
    use stepwise_protocol::client::{Error, Reply};
    use stepwise_protocol::{Epoch, StepNumber, Ticket, WorkspaceId};

    use super::*;
    use crate::programs::Work;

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
            noticed: None,
            computed: Default::default(),
            attempts: Default::default(),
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
            restart_clocks(&mut history, 0, needs, |_| self.out_of_reach.iter().copied().collect());
            check(&history, Duration::from_secs(second)).is_ok()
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
    fn another_sessions_save_restarts_only_the_clock_of_a_save_in_its_workspace() {
        let is_restarted = |workspace: &str, ask| {
            let saved = call("space", 0, Ask::Save, Some(Duration::from_secs(20)), Some(Ok(Reply::Done)));
            let mut history = [saved, call(workspace, 1, ask, None, None)];
            restart_clocks(&mut history, 0, |_| [Need::Store].into(), |_| BTreeSet::new());
            history[1].backlog_moved.is_some()
        };
        assert!(is_restarted("space", Ask::Save));
        assert!(!is_restarted("space", Ask::Pin) && !is_restarted("other", Ask::Save));
    }

    #[test]
    fn a_save_restarts_an_earlier_ones_clock_only_if_that_is_another_sessions_and_had_no_place_yet() {
        let cases = [(1, 0, 0, true), (1, 1, 0, false), (0, 0, 0, false), (1, 2, 2, true), (1, 3, 2, false)];
        for (session, later_by, step_took, is_restarted) in cases {
            let mut saved = call("space", 0, Ask::Save, Some(Duration::from_secs(20)), Some(Ok(Reply::Done)));
            saved.began += Duration::from_nanos(later_by);
            let (key, feeds) = Default::default();
            let work =
                Work { key, index: 0, program: 0, feeds, is_sound: true, is_lethal: false, stand_in: None };
            let step =
                call("space", session, Ask::Submit(work.into()), Some(Duration::from_nanos(step_took)), None);
            let mut history = [step, call("space", session, Ask::Save, None, None), saved];
            restart_clocks(&mut history, 2, |_| [Need::Store].into(), |_| BTreeSet::new());
            assert_eq!(history[1].backlog_moved.is_some(), is_restarted);
        }
    }

    /// The last second at which the third of four calls is in time. The first of them is in another workspace. Each piece of work
    /// is a call's position, the faults before it, and the seconds at which a task began and ended a new attempt.
    fn last_second(ask: Ask, work: &[(usize, usize, u64, u64)], is_within_reach: bool) -> u64 {
        let calls = [("other", Ask::Pin), ("space", Ask::Pin), ("space", ask), ("space", Ask::Pin)];
        let mut history = calls.map(|(workspace, ask)| call(workspace, 0, ask, None, None));
        for &(call, faults, from, to) in work {
            let attempt = StepKey { workspace: WorkspaceId(0), epoch: Epoch(from), ticket: Ticket(1) };
            let turns = (from..to)
                .map(|second| Duration::from_secs(second)..Duration::from_secs(second + 1))
                .collect();
            stop_clocks(&mut history, (Launched { call, faults }, attempt), &turns, |_| is_within_reach);
        }
        (0..).take_while(|&second| is_in_time(&history[2], Duration::from_secs(second))).last().unwrap()
    }

    #[test]
    fn the_clock_stands_still_while_tasks_compute_a_call_or_the_steps_ahead_of_it() {
        assert_eq!(last_second(Ask::Pin, &[], true), 30);
        assert_eq!(last_second(Ask::Pin, &[(1, 0, 0, 10), (2, 0, 20, 25)], true), 45);
        assert_eq!(
            last_second(Ask::Pin, &[(1, 0, 0, 10), (2, 0, 5, 12)], true),
            42,
            "no second counts twice"
        );
        assert_eq!(
            last_second(Ask::Pin, &[(2, 0, 0, 10), (2, 1, 20, 30)], true),
            50,
            "a fault undid the first"
        );
    }

    #[test]
    fn recovery_is_given_time_only_for_the_steps_that_were_already_submitted() {
        let seconds = Duration::from_secs;
        let mut history =
            [0, 15].map(|at| Call { began: seconds(at), ..call("space", 0, Ask::Pin, None, None) });
        for (call, turn) in [seconds(5)..seconds(20), seconds(20)..seconds(90)].into_iter().enumerate() {
            let attempt = StepKey { workspace: WorkspaceId(0), epoch: Epoch(0), ticket: Ticket(call as u64) };
            stop_clocks(&mut history, (Launched { call, faults: 0 }, attempt), &vec![turn], |_| true);
        }
        let has_run_out = |now| has_run_out(&history, seconds(10), seconds(120), seconds(now));
        assert!(!has_run_out(139) && has_run_out(140));
    }

    #[test]
    fn a_later_step_stops_the_clock_only_in_an_attempt_that_was_ahead_of_the_first() {
        let key = |epoch, ticket| StepKey {
            workspace: WorkspaceId(0),
            epoch: Epoch(epoch),
            ticket: Ticket(ticket),
        };
        for (other, is_excused) in [(key(1, 4), true), (key(1, 6), false), (key(2, 4), false)] {
            let mut history = [0, 1].map(|session| call("space", session, Ask::Pin, None, None));
            history[0].attempts = [key(1, 5), key(2, 5)].into();
            history[1].attempts = [key(1, 4), other].into();
            let turns = vec![Duration::ZERO..Duration::from_secs(10)];
            stop_clocks(&mut history, (Launched { call: 1, faults: 0 }, other), &turns, |_| true);
            assert_eq!(is_in_time(&history[0], Duration::from_secs(40)), is_excused);
        }
    }

    #[test]
    fn a_step_that_has_overtaken_another_stops_only_the_clocks_of_the_calls_that_must_follow_that_one() {
        let key = |ticket| StepKey { workspace: WorkspaceId(0), epoch: Epoch(1), ticket: Ticket(ticket) };
        // The second call is the step that is overtaken, and the last is the one that overtakes it.
        let excused = |ended, is_within_reach| {
            let mut history = [0, 0, 0, 2, 1].map(|session| call("space", session, Ask::Pin, None, None));
            (history[1].attempts, history[1].ended) = ([key(5)].into(), ended);
            let turns = vec![Duration::ZERO..Duration::from_secs(10)];
            stop_clocks(&mut history, (Launched { call: 4, faults: 0 }, key(4)), &turns, |_| is_within_reach);
            assert!(history.iter().all(|call| !is_in_time(call, Duration::from_secs(41))));
            [0, 2, 3].map(|at| is_in_time(&history[at], Duration::from_secs(31)))
        };
        assert_eq!(excused(None, true), [false, true, false]);
        assert_eq!(excused(None, false), [false; 3], "it needs an unreachable shard");
        assert_eq!(excused(Some(Duration::ZERO), true), [false; 3], "the step ahead of it has ended");
    }

    #[test]
    fn no_other_work_stops_it() {
        let restarts: Vec<_> = (0..20).map(|count| (2, 0, count * 5, count * 5 + 5)).collect();
        assert_eq!(last_second(Ask::Pin, &restarts, true), 35, "one attempt counts");
        assert_eq!(last_second(Ask::Pin, &[(2, 0, 0, 5), (2, 0, 10, 18)], true), 38, "it is the longest");
        assert_eq!(last_second(Ask::Pin, &[(0, 0, 0, 10)], true), 30, "it was another workspace's");
        assert_eq!(last_second(Ask::Pin, &[(3, 0, 0, 10)], true), 30, "it was for a later step");
        assert_eq!(last_second(Ask::Pin, &[(1, 0, 0, 10)], false), 30, "it needs an unreachable shard");
        assert_eq!(last_second(Ask::Pin, &[(2, 0, 31, 40)], true), 30, "its time was already up");
        assert_eq!(last_second(Ask::Status, &[(1, 0, 0, 10)], true), 30, "it waits for no step");
    }

    #[test]
    fn nothing_else_restarts_a_clock() {
        assert!(!Case { at: 31, ..Case::new() }.may_wait_until(31), "its time was already up");
        assert!(Case { out_of_reach: vec![Y], ..Case::new() }.ends_by(30), "it needs an unreachable shard");
        assert!(Case { session: 1, ..Case::new() }.ends_by(30), "another session's commit is no excuse");
        assert!(Case { outcome: Err(Error::Unavailable(String::new())), ..Case::new() }.ends_by(30));
        assert!(Case { outcome: Ok(Reply::Done), ..Case::new() }.ends_by(30));
    }
}
