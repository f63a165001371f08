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
election took under 0.2 s beyond the leader's pause, and a restore 0.2 s. A master grew to 3.3 and 7.9 GB. Recovery from a lost log [was mended later](lost_log_waits_for_every_history.md).

**How far it goes.** These runs had 87,400 files, one machine of four parameter tasks, and a history that was written straight into the store. They shared 32 cores with
a load of 90 to 200. Each began with a lost log, and none had an election that was not asked for.

| Steps | Masters | Opens after a lost log | Election | Rollback and next step | Scrub | Restore | Largest master |
|---|---|---|---|---|---|---|---|
| 45 million, each with its own hash | 3 | 18.5 s | 0.8 s | 11 s | 63 s | 0.3 s | 4.8 GB |
| 180 million, all with one hash | 3 | 34 s | 0.9 s | 12 s | 73 s | 0.2 s | 2.2 GB |
| 180 million, each with its own hash | 1 | 43 and 45 s | 53 s, to restart | 8 s | 77 s | 0.3 s | 17 GB |

No step of another workspace took 2 s, except while the lone master restarted. A scrub is work that goes on all the while, at four files at once for each machine,
and it failed no call. So three months hold. In a year's, two things outlast a call, which raises `Unavailable` or `OutcomeUnknown` after 25 s and succeeds when it is
made again: opening that workspace after a lost log, from between 60 and 130 million steps on, and a restart of all the masters, by these figures from about 85 million on.
Three masters with a year of distinct hashes would need about 50 GB, and were not tried.

A loss lists its steps, and the client spells out every key. After a restore that undid all 45 million, its client had taken 16 GB and was still at work
when it was stopped. That is over 350 bytes a step, or 175 MB for a whole night's.

**Cost.** A stuck coordinator is replaced after 10 s and not 2 s. Each commit crosses between two more threads, which three pairs of runs on a busy
machine could not tell from noise (495, 926 and 723 µs a step before, and 638, 966 and 680 after). A key that does not count takes 48 more bytes in
each master.
