# A restore leaves pending gradients counted

**Found by** the test of the fix that [counts pending gradients](pending_gradients_escape_the_quota_and_task_memory.md), which caused it.

**How it showed.** For about 0.4 s after a restore, steps were refused for pending gradients that it had undone.

**Cause.** The ledger keeps a shard's last size until its task reports another.

**Fix.** The [wait for fresh sizes](one_large_batch_stops_a_delayed_job_within_its_quota.md) begins again in each generation.

**Test.** `test_pending_gradients_that_a_restore_has_undone_count_no_more` in `tests/cluster/test_room_for_steps.py`.
