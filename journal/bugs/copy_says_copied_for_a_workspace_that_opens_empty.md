# A remembered drop takes a copied workspace

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** A dropped workspace's tombstone went with a put-back. It was copied in again, and opened empty.

**Cause.** The log still had the drop, and repeated it.

**Fix.** The copy's mark stays, as [evidence](../evidence-in-the-store.md), until a cluster has written a whole manifest of its own. A drop is not repeated for a copy that was made in the present life. The copy's serial number is also at least the last leader's first, so it stays later than the drop in a backup.

**Test.** `test_a_dropped_workspace_can_be_copied_back`, in `tests/cluster/test_copied_workspaces.py`.

**Cost.** None.
