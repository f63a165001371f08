# A step waited for ever on a machine that kept freezing

**How it showed.** The only copy of a shard was frozen for 0.8 s at a time, with lulls of 4 ms. A step had no outcome for as long as that went on.

**Cause.** Only a silence of 3 s counted as a fault for a shard with one copy, so the leader vouched for the wait at every ping.

**Fix.** A ping that goes unanswered for half a second is a stall in [the account of stalls](../one-account-of-stalls.md), from when the machine was last heard. So is a task's missed beat, since a task can freeze alone. The leader takes the running step back and answers `Unavailable`.

**Test.** In the coordinator's `tests/stalls/silences.rs`, `a_step_fails_in_time_on_a_machine_that_keeps_freezing` and `a_step_fails_in_time_on_a_task_that_keeps_freezing`.

**Cost.** A task's health has one more field, and an agent sends a heartbeat at once when it changes.
