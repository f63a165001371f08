# A copy that nobody has opened is not counted against a quota

**Still open.** (other) A workspace that `stepwise store copy` has brought counts against its owner's memory quota only once it has been opened, so the owner can fill the quota meanwhile and then have both. Open it after the copy.

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**Cause.** The command checks the quota, and the leader sums only the workspaces in its log. It refuses none that it takes in from the store, since that may be a recovery.

**Fix.** None has been built. To take each copy in at once restarts every workspace's steps, and still leaves the seconds until the leader's next listing.

**Test.** `test_a_copy_that_nobody_has_opened_counts_against_the_quota`, in `tests/open_bugs/test_open_backups_and_copies.py`.
