# A step that is still arriving can fail beside many absent shards

**How it showed.** With real processes, a client sent a feed of 8 MB at 1,200 kbit/s, for a step that looks up one row of a table with 4,000 shards. A machine with half of the others was killed, and the step raised `OutcomeUnknown` 22 s later. Nothing is lost.

**Cause.** The leader [lists the absent rows](bug-arriving_step_fails_for_rows_that_it_leaves_alone.md) of only about 250 shards, and a step is taken to need all shards of a variable that does not fit.
Likewise the client does not know how variables are divided now, so it takes two tables with as many rows to need the same ones.

**Still open.** A list with no bound was tried, and that step succeeded. But [a step that did need a shard then had its error late](bug-spared_arriving_step_has_its_error_late.md), which is worse.
The leader could send a long list once, and afterwards only its changes, along with which variables are divided alike. That was not tried.

**Test.** `an_arriving_step_is_not_stalled_by_many_shards_that_have_none_of_its_rows`, in the coordinator's `tests/stalls.rs`, is expected to fail.
