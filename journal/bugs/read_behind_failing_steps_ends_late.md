# A read behind failing steps ended late

**How it showed.** At `bf0fc842`, `./run simulate --family relapses --trace 773002982`. A pin waited 38.5 s while a task kept freezing, and then succeeded.
That commit's message says that the seed passes, and is wrong. The trace is the same, byte for byte, in a debug and a release build, from run to run, and on 1, 2 and 20 cores.

**Cause.** The task was frozen for 15.5 s of those 38.5. For another 14.2 s everything was within reach, and the tasks computed another session's step, which committed. That step was submitted 0.6 s
after the pin, but its plan was ready sooner, so it went ahead of the two steps that the pin had to follow. The judge of time stopped those steps' clocks, but not the pin's. So no promise was broken.

The trace also showed a gap in the system. The two steps failed because their shard was known to be out of reach. [The calls behind a step](save_behind_failing_steps_ends_late.md) were charged with its
undone attempts only if it failed in the other way, by its account. So a save could wait out a step's attempts, and then have nearly all of its own patience left.

**Fix.** Both ways of giving a step up now charge the calls behind it, and refuse those that have expired before they begin. [The judge](../judging-the-time-bound.md#a-call-behind-a-step-that-was-overtaken) knows what a call must follow.

**Test.** `no_kind_of_call_outlasts_the_bound_behind_a_step_that_faults_have_failed`, in the coordinator's `tests/stalls/restarts.rs`, has six kinds of call behind a step that fails in either way. It fails without the fix.
