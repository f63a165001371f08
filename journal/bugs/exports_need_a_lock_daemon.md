# Exports need a lock daemon

**Found by** the independent test pass on the fixes of the store.

**How it showed.** `export` to a folder and `apply` failed where `flock` gave `ENOLCK`, as on NFS with no lock daemon. That was modelled. `dd8ab6c7` needed no such lock.

**Fix.** An export treats such a folder as a bucket, and writes each name once. `apply` locks the folder itself, as `dd8ab6c7` did, which keeps out only its own machine's.

**Test.** `test_exports_and_deltas_need_no_lock_daemon`, in `tests/cluster/test_export_destinations.py`.
