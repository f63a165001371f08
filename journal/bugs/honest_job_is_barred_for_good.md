# An honest job is barred until an operator comes

**How it showed.** By reading [the fix that bars users](one_request_can_stop_each_leader_in_turn.md), and then in scripted tests. Two strikes gave `Denied` for good, which ends `sw.fit`. An honest job
earns them by two passing panics within an hour, by two leaders that are killed in a long turn, or by one turn that needs over 10 s on each master and would have ended. All those used to cost only elections.
A user whose work had taken the first second of a turn was also blamed for the rest of it, even if the thread then stuck in a neighbour's.

**Cause.** Nothing told the leader whether the masters that had named a user had gone on. And a turn's first name was never changed.

**Fix.** A follower whose turn has not ended says so to each leader, on the connection for keepalives. A bar holds while one of its strikes is of such a master, so a request that never ends still cannot take the last.
Otherwise it ends 10 s into the leader's term, or twice that for each further strike. It gives `Unavailable`, which clients and `sw.fit` outwait. It only keeps new sessions out, and withdraws no save.
The note names only the user whom the thread is working for just then.

**Test.** `a_bar_for_which_no_master_is_stuck_ends_by_itself_and_doubles_with_each_strike`, in the coordinator's `tests/access`; the ends of the two tests of bars in `crates/master/src/tests.rs`; and
`a_user_whose_long_work_has_ended_is_not_blamed_for_the_rest_of_the_turn`, in `crates/master/src/strikes.rs`.

**Cost.** A client that keeps sending a request on which the leader panics now costs a change of leader at doubling intervals, and about ten in two hours, until it is revoked. Until strikes are forgotten, each election bars their user again for as long.
