# Drains that are undone early fail a long step

**How it showed.** With real processes and no fault, an operator drained each machine in turn beside a step of 12 s, and undid each drain that had not ended after 4 s. The step got `Unavailable`,
and was told of one failure after another. It had not been applied.

**Cause.** [A restart for a drain is free](bug-one_drain_after_another_fails_a_long_step.md) only if a holder of the shard is draining at that moment (`are_streams_for_drain`, in `shards/streams.rs`).
A copy waits five seconds for the running step, and goes on if its drain is undone meanwhile. Its restarts are then charged as a fault's are.

**Still open.** No fix has been tried. A stream could remember that it was opened for a drain, or be closed when that is undone.

**Test.** `a_long_step_outlasts_drains_that_are_undone_before_they_end`, in the coordinator's `tests/stalls.rs`, is expected to fail.
