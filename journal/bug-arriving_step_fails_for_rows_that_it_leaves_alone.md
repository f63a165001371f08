# A step that is still arriving can fail for rows that it leaves alone

**How it showed.** In a test, a step that sets one row of a table was stalled while it was arriving, by a shard of that table which has none of its rows. It committed once it had arrived.
So one that takes over 20 s to arrive ends with `OutcomeUnknown`. Nothing is lost.

**Cause.** The ids are in the feeds, and only the leader can work out the rows from them. Until it has them, [the step is taken to need all shards of its variables](bug-arriving_step_fails_for_another_steps_shard.md).

**Still open.** Without that, a step that does need the shard [has its error late](bug-arriving_step_outlasts_its_shard.md), which is worse. No fix has been tried. It cannot help a step whose ids are themselves the long feed,
unless the client learns to work out the rows.

**Test.** `an_arriving_step_is_not_stalled_by_a_shard_that_has_none_of_its_rows`, in the coordinator's `tests/stalls.rs`, is expected to fail.
