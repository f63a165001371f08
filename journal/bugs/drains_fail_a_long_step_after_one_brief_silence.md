# Drains fail a long step after one brief silence

**How it showed.** With real processes, the agents were frozen once for 0.7 s beside a step of 15 s, and an operator then drained one machine after another. At the fifth drain the step got `Unavailable`.
Without the freeze it outlasted six drains, in each of three runs.

**Cause.** [A drain's restart was charged to a step that a silence had held up in the last 40 s](drains_put_off_the_error_of_a_stalled_step.md), however brief that silence was.

**Fix.** Such a restart is only noted. It is charged, then or later, if one of the workspace's machines or links is silent, and their silences of the last 40 s add up to 8 s. So trouble that is over, or that comes
now and then, costs a step nothing at a drain. A machine that has been stopped is not silent.

Counting only the step's own silences was tried first, and brought the late errors back. A drain that gathers a reader's shards leaves it 0.85 s of a link that goes on stalling, which is as much as one brief freeze.

**Test.** `a_long_step_outlasts_one_drain_after_another_after_one_brief_freeze`, in the coordinator's `tests/stalls/drains.rs`, with one freeze or a few.

**Cost.** At first [drains could still fail a step that would have outlasted its silences](drains_fail_a_long_step_beside_silences_that_it_would_outlast.md). That entry has the present rule.
