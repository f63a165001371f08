# A copy that nobody has opened is not counted against a quota

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**How it showed.** The owner filled the quota after the copy, then opened that, and had both.

**Cause.** The command checks the quota, and the leader sums only the workspaces in its log. It held none that it took in from the store to a quota, since that may be a recovery.

**Fix.** The mark tells a copy from a recovery. Its variables are placed like those whose drops were undone, in the room and the quota that others leave. To count a copy before it is opened would still leave the seconds until the leader's next listing.

**Cost.** A copy that no longer fits raises `Unavailable` until it does. The program that showed the bug expects the other workspace's new variable to be refused, and that still succeeds.

**Test.** `test_a_copy_waits_for_the_quota_that_its_owner_has_filled_since`, in `tests/cluster/test_copies_and_limits.py`.
