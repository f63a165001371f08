# A cache of missing names hides the next fence

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** Behind a model of NFS's cache, a cluster that was fenced out confirmed saves that were lost.

**Cause.** `ENOENT` for the next fence was believed, and that name is always in the cache.

**Fix.** No file is believed to be missing until its folders have been opened, which revalidates them, and it has been looked for again. Real NFS was not tried.

**Test.** `test_a_fence_is_seen_by_a_client_that_remembers_its_absence`, in `tests/cluster/test_store_evidence.py`.

**Cost.** A few more system calls for each missing file.
