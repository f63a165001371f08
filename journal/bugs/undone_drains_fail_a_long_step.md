# Drains that are undone early fail a long step

**How it showed.** With real processes and no fault, an operator drained each machine in turn beside a step of 12 s, and undid each drain that had not ended after 4 s. The step got `Unavailable`,
and was told of one failure after another. It had not been applied.

**Cause.** [A restart for a drain was free](one_drain_after_another_fails_a_long_step.md) only if a holder of the shard was draining at that moment.
A copy waits five seconds for the running step, and goes on if its drain is undone meanwhile. Its restarts were then charged as a fault's are.

**Fix.** The leader remembers which shards a drain has set moving, until each has no stream, no destination and no spare copy. Until then its restarts are a drain's, with the same limits.

**Test.** `a_long_step_outlasts_drains_that_are_undone_before_they_end`, in the coordinator's `tests/stalls/drains.rs`. It undoes the drains after 1 to 9 s, with one copy and with two.

**Cost.** None measured. A drain that is undone still moves the shards that it had begun to copy.
