# A range tombstone drops a copied workspace

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** After `store copy`, the drop of an unrelated workspace made the copy open empty.

**Cause.** A range tombstone drops all that it does not name, and the leader had not seen the copy.

**Fix.** The copy's mark stays, as [evidence](../evidence-in-the-store.md), until a cluster has written a whole manifest of its own. No range tombstone drops a marked manifest.

**Test.** `test_a_dropped_workspace_can_be_copied_back`, in `tests/cluster/test_copied_workspaces.py`.

**Cost.** None.
