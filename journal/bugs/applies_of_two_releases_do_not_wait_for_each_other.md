# The `apply` of two releases do not wait for each other

**Found by** the second test pass on the operator's tools, by reading, and then shown with a held lock.

**How it showed.** `apply` changed an export while the folder was locked as `dd8ab6c7` locks it. So a slow `apply` of that release could go on writing an older delta's rows over a newer one's.

**Cause.** That release locks the folder. This one had moved to a file in it, which NFS locks for all machines.

**Fix.** `apply` takes both locks. It costs nothing.

**Test.** `test_apply_waits_for_the_lock_of_an_earlier_release`, in `tests/cluster/test_export_destinations.py`.
