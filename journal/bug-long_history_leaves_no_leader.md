# A long history left the cluster without a leader

**How it showed.** After about seven million steps, each master that won an election fell silent for longer than the others would wait. There was no
leader after 137 elections, and every user was locked out. One `restore` started the same elections.

**Cause.** There were two. A new coordinator, and every rollback, spelled out and hashed the key of each step that stood. And the coordinator shared
its thread with Raft, so any turn of 2 s cost an election, whose winner had the same turn to take.

**Fix.** The coordinator and its links now have a thread of their own. Raft's thread watches it, and after 10 s without a sign of life passes the lead
to the next voter, and goes on voting. If such a turn ends after all, that master waits twice as long the next time, so that a slow turn cannot pass
the lead round for ever. Each packed stretch of 4,096 steps now has the series that its keys make, which every master works out as the stretch
arrives, and the index is made from those. A new leader indexes a few workspaces in each tick (`sharing/upkeep`), and at once any that a session
opens. Keys that do not count still take an entry each, but `record_bytes` bounds those.

**Test.** `crates/master/src/tests.rs` blocks the coordinator's thread of real masters. With one thread, `a_busy_coordinator_costs_no_election` cannot
end, and without the watch nor can `stuck_coordinators_pass_the_lead_on_and_their_masters_go_on_voting`. In
`crates/coordinator/src/tests/long_turns.rs`, `an_election_and_a_rollback_do_not_go_through_the_history` and
`a_new_leader_indexes_a_few_workspaces_at_a_time_and_any_that_is_opened` count the work. Both failed before. Three real masters with 86,000 parts and
45 or 90 million steps then went through three elections, a restore, a scrub and a lost log, with no second election and no turn of a second. An
election took under 0.2 s beyond the leader's pause, and a restore 0.2 s. A master grew to 3.3 and 7.9 GB. Recovery from a lost log [was mended later](bug-lost_log_waits_for_every_history.md).

**Cost.** A stuck coordinator is replaced after 10 s and not 2 s. Each commit crosses between two more threads, which three pairs of runs on a busy
machine could not tell from noise (495, 926 and 723 µs a step before, and 638, 966 and 680 after). A key that does not count takes 48 more bytes in
each master.
