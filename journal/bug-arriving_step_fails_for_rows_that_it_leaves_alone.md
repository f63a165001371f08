# A step that was still arriving failed for rows that it leaves alone

**How it showed.** With real processes, a client sent a feed of 6 MB at 1,200 kbit/s, for a step that looks up one row of a table. The machine with the table's other shard froze, and the step raised `OutcomeUnknown` after 25 s. Nothing was lost.

**Cause.** The ids are in the feeds, and only the leader worked out the rows from them. Until it had them, [the step was taken to need all shards of its variables](bug-arriving_step_fails_for_another_steps_shard.md).

**Fix.** For a variable that is only partly out of reach, the leader lists the absent rows. The client works out its steps' rows with the leader's own `FedIds`, and charges the steps that may touch one. One whose ids are unknown or too many still needs every shard.
At first that [put some errors off](bug-spared_arriving_step_has_its_error_late.md).

**Test.** `an_arriving_step_is_not_stalled_by_a_shard_that_has_none_of_its_rows`, in the coordinator's `tests/stalls.rs`, and `an_arriving_step_fails_in_time_for_rows_of_its_own_and_for_no_others`, in `crates/client/tests/session.rs`.
The real case now succeeds after 42 s, with that machine frozen or killed. A step that looks up a row of that machine ends 22 s after the fault, as before.

**Cost.** An unasked answer to a ping has a new field, with about 15 bytes for each absent shard of the session's tables, [up to a limit](bug-arriving_step_fails_beside_many_absent_shards.md).
