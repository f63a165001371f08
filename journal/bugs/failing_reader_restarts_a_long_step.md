# A failed step that wrote nothing restarted another session's long step

**How it showed.** With one such step every 2.5 s, a step of 3.9 to 5.0 s took 8.9 and 9.2 s, though a step that writes nothing is to hold nobody back. In seeds 410125199 and 410436399 of the simulator's `relapses`,
steps waited 100 and 111 s.

**Cause.** Its aborted slot ended the epoch like any other, though it has nothing to undo. Until then it also held up its own session. And a twice restarted step was protected only from the aborted slots
behind it, even if it shared nothing with one ahead of it.

**Fix.** Such a slot is set aside. It stays in the order, so shards keep its versions, but belongs to no session. The epoch goes on while any step has run for a second. The old rules apply again if the attempt is still
running after a second, if its plan has no room for another step, if a step on its tasks is short of memory, or beyond four windows of such slots. Protection now covers every step that can still commit in the epoch.
Workers did not change. [Steps that write, and long ones,](cancels_restart_another_sessions_slow_step.md) still restart others.

A second reader found five faults in that, which are mended.

| Fault | Now |
|---|---|
| A reader that failed on one task counted as ended, so its endless loop on another ran on, and nobody could cancel it | One with a loop counts as running until it is staged |
| Steps of over a second that overlap, as a pipeline's do, kept such slots for ever. Shards kept a copy of the changed rows for each, and hot shards were never cut | A slot waits only for a step that has run for an eighth of its own wait |
| The slots counted as steps that were running, so one that waited for a silent machine went unnoticed, and its shards did not fail over early | They are left out |
| A removed user's cancelled step ran on | Removing a user ends the epoch if any such attempt may be running |
| A client that chose the slots' session id ended the epoch with every launch | That id is refused |

**Test.** In the coordinator's `tests/starvation.rs`, `readers_that_come_to_nothing_neither_restart_a_long_step_nor_wait_for_it` and those after it, and `a_step_that_a_user_has_cancelled_does_not_go_on_running_once_her_access_has_ended` in `tests/access`. The step above now takes 3.9 and 4.0 s, as it does alone.

**Cost.** Beside a long step, a cancelled reader runs for up to a second more, and workers keep what up to 64 such attempts hold, with their versions. A failed writer's session waits for a twice restarted step more often.
