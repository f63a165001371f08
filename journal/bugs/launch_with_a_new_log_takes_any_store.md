# A launch with a new log takes any store

**Found by** the second test pass on the operator's tools.

**How it showed.** With the masters' folders emptied, or with fewer masters, a launch trained from first values in a bare mount point, or from a stale copy of its store.

**Cause.** The remembered identity was heeded only if `master-0` existed, and a copy has the same identity.

**Fix.** The record binds a launch whatever has become of the logs. While the store shows at its old place, only the same masters may take it at another. `stepwise up` with no log also refuses the remembered place if the store is not there.

The tests then failed now and then, since a cluster can be up before its new store has an identity, and the folder asked only once. It now waits for that.

A stale copy is still taken if the user names it, the real store is away and the log is gone. Nothing is then left to tell them apart.

**Test.** `test_a_launch_that_begins_a_new_log_begins_no_store_in_a_bare_mount_point` and the two after it, in `tests/launch/test_later_launches.py`.

**Cost.** To begin afresh takes another data folder.
