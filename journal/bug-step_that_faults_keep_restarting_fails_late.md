# A step that faults keep restarting gets its error late

**How it showed.** In seeds 881000244, 990001483 and 993000801 of the simulator's `relapses`, a fault restarted a slow step every 5 to 15 s. The error came 29 to 38 s after the step was submitted, or after the last
commit ahead of it, which is more than the judge of time allows. In none was a shard out of reach for 20 s of 30.

In 972003574 connections broke every 4 s, and the error came after 40 s. In 972003005 and 310007845, [other sessions](bug-cancels_restart_another_sessions_slow_step.md) restarted the step as well.

**Cause.** The leader cannot see how far a step has come. It takes the time in which the step's machines answer for work, and [does not count](one-account-of-stalls.md) an attempt of 12 s or more as a stall. The judge
allows only for the time in which it has seen tasks compute.

**Still open.** The step does end, at its tenth long attempt at the latest. To count those attempts would let one election fail every step of over 25 s.

**Test.** `a_step_that_never_gets_further_than_before_fails_within_thirty_seconds_of_its_best_attempt`, in the coordinator's `tests/stalls.rs`, is expected to fail.
