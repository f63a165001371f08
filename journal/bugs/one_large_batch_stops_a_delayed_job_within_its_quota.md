# One large batch stops a delayed job within its quota

**Found by** the test of the fix that [counts pending gradients](pending_gradients_escape_the_quota_and_task_memory.md), which caused it.

**How it showed.** A job that held 34 MB was counted as 45, and all its steps were refused under a quota of 42.

**Cause.** A task told of a shrinking shard only at a quarter of its size. One large batch goes through every stage, and so left each at its largest.

**Fix.** A task tells of every sparse shard when a watermark comes with no launch, which is within a second of steps stopping. A step waits 4 s for that before it is refused.

**Test.** `test_one_large_batch_counts_against_a_quota_only_where_it_is` in `tests/cluster/test_room_for_steps.py`.

**Cost.** A job that is near its quota may pause for a second after a large batch.
