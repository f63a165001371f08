# An election beside a copy rolls the others back

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** The leader was killed while it took a copy in. The next gave up a sound log.

**Cause.** The copy's serial number is another store's, and passed for a late write of this store's earlier cluster.

**Fix.** The copy's mark stays, as [evidence](../evidence-in-the-store.md), until a cluster has written a whole manifest of its own. A marked manifest is never taken for a late write.

**Test.** `test_an_election_while_a_copy_is_taken_in_loses_no_step`, in `tests/cluster/test_copied_workspaces.py`.

**Cost.** None.
