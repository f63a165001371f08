# A step with a dead shard waited behind a long step

**How it showed.** A step whose shard was frozen had no error for as long as the steps ahead of it waited for another session's long step.

**Cause.** Only the step at the front of a queue was ever checked against the shards.

**Fix.** `Workspace::watch_queues` checks every queued step against the shards that are out of reach, by its ids if it is sparse. The first that needs one is stalled, and fails with those behind it. A save or a read that waits for its turn fails likewise, and alone.

**Test.** In the coordinator's `tests/stalls/queues.rs`, `a_step_or_a_save_whose_shard_is_gone_fails_in_time_however_far_back_it_is`.

**Cost.** A read that has waited 24 s behind its session's steps fails if any shard of the workspace is out of reach, since the leader does not yet know which variables it will ask for.
