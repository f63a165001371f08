# A call behind a step is not judged by its own shards

**How it showed.** With real processes, the machine that held one of two variables was frozen. A `read` of the other took 1 s, and a `save` with nothing new to write ended at once. Behind a feed of 6 MB at 1,200 kbit/s,
that read raised `Unavailable` after 25 s, and with the machine killed a save raised `OutcomeUnknown`. The step in front needed no such shard, and ended with `OutcomeUnknown` too.
A `move` of the frozen shard behind that feed had its error only after 54 s. Nothing is lost.

**Cause.** A read first asks for a snapshot, which names no variable, and what a save must write is known only at its turn. So both are charged for every shard while they wait
[in the leader's queues](step_with_a_dead_shard_waits_behind_a_long_step.md) or [behind an arriving step](read_behind_an_arriving_step_outlasts_its_shard.md). A `move` behind an arriving step is charged for none.

**Fix.** A read now names its rows when it asks for its snapshot, and is charged only for their shards. A large feed [goes around the leader](../parcels.md), so the calls behind it reach the leader at once.
A save is of the whole workspace, so it still counts as needing every shard. So does a read while it is itself on a thin link, which is [the arriving step's issue](arriving_step_fails_for_rows_that_it_leaves_alone.md).

**Test.** `a_read_behind_a_long_step_is_not_failed_by_another_variables_shard`, in the coordinator's `tests/stalls/bystanders.rs`.
