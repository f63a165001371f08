# Very short freezes go unseen

**How it showed.** In a scripted test, a step's machine is frozen for 0.3 s at a time, and runs only for long enough to answer the leader. The step has no outcome after 30 s.

**Cause.** [The account of stalls](one-account-of-stalls.md) counts a silence only once a ping is about half a second late. A machine that answers sooner is taken to be working.

**Still open.** Nothing has been tried. A lower threshold would fail long steps on machines that are only busy. An agent could report for how long it was not running, which would tell the two apart.

**Test.** `a_step_fails_in_time_on_a_machine_that_runs_only_between_very_short_freezes`, in the coordinator's `tests/stalls.rs`, is expected to fail.
