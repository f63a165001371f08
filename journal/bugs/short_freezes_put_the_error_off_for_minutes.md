# Short freezes put a step's error off for minutes

**How it showed.** A shard's machine was frozen 97% of the time, for a second at a time and now and then for four. A step of 2 s got its error after 195 s, and with other timings after 348 s. The simulator's `slow-steps` 102014813 was the same bug.

**Cause.** A freeze was no trouble until the machine was given up. Ten calm seconds then renewed the client's whole patience, and an attempt of 12 s cleared the leader's.

**Fix.** Each silence of a machine that a call needs goes into [the account of stalls](../one-account-of-stalls.md), which no lull clears.

**Test.** In the coordinator's `tests/stalls/silences.rs`, `a_step_fails_in_time_on_a_machine_that_keeps_freezing`, and in the client's tests `stalls_add_up_across_lulls_and_links`. `a_step_of_an_hour_outlasts_a_freeze_now_and_then` guards the other side.

**Cost.** A long step fails if its machines are silent for [20 s of 40](brief_silences_fail_a_long_step.md), where it might have finished. The answer to a ping has changed.
