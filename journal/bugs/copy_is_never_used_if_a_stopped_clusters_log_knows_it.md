# A log that knows a workspace never uses its copy

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** A backup lacked a workspace, which was copied in from another while the cluster was stopped. Every read then failed for a later save's parts.

**Cause.** A leader falls back only on a marked manifest, and the copy's mark had been deleted.

**Fix.** The copy's mark stays, as [evidence](../evidence-in-the-store.md), until a cluster has written a whole manifest of its own. It counts as a backup's mark does.

**Test.** `test_a_log_that_knows_the_workspace_falls_back_on_the_copy`, in `tests/cluster/test_copied_workspaces.py`.

**Cost.** None.
