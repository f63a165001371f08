# A full disk leaves a put-back unfinished for good

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** The disk filled in the last stage. The store stayed `unfinished`, a second run had no room, and `clean` refused.

**Cause.** The command wrote `identity` before it deleted its files, and never gave up after its last write. A second run kept the first's life.

**Fix.** The files go first, also if the last write has failed in a folder. A second run fences the first out and deletes its life, unless a cluster has used that. The first try at this left out the last write, and the reproduction still showed.

**Test.** `test_a_put_back_that_fills_the_disk_leaves_the_store_in_use` and the next, in `tests/cluster/test_store_evidence.py`.

**Cost.** None.
