# A lowered quota stops a delayed job for good

**Found by** the test of the fix that [counts pending gradients](pending_gradients_escape_the_quota_and_task_memory.md), which caused it.

**How it showed.** A quota was set below what its user held. A job with one pending row was then refused, and `apply_pending` did not help.

**Cause.** Any excess over a quota was blamed on pending gradients.

**Fix.** Steps are refused only while some shard's pending gradients count for more than they did when it was made.

**Test.** `test_a_lowered_quota_stops_no_job_whose_pending_gradients_are_small` in `tests/cluster/test_room_for_steps.py`.
