# Drains fail a long step after one brief silence

**How it showed.** With real processes, the agents were frozen once for 0.7 s beside a step of 15 s, and an operator then drained one machine after another. At the fifth drain the step got `Unavailable`.
Without the freeze it outlasted six drains, in each of three runs.

**Cause.** [A drain's restart was charged to a step that a silence had held up in the last 40 s](bug-drains_put_off_the_error_of_a_stalled_step.md), however brief that silence was.

**Fix.** Such a restart is only noted. It is charged, then or later, if one of the workspace's machines or links is silent, and their silences of the last 40 s add up to 8 s. So trouble that is over, or that comes
now and then, costs a step nothing at a drain. A machine that has been stopped is not silent.

Counting only the step's own silences was tried first, and brought the late errors back. A drain that gathers a reader's shards leaves it 0.85 s of a link that goes on stalling, which is as much as one brief freeze.

**Test.** `a_long_step_outlasts_one_drain_after_another_after_one_brief_freeze`, in the coordinator's `tests/stalls.rs`, with one freeze or a few.

**Cost.** Drains can still fail a step that a silence has held up, while a machine goes on falling silent, even one that the step has left.
