# The first master, on an empty disk, founds a second cluster

**How it showed.** Found by the independent test pass on operating. In a cluster grown by `masters add`, it took the store and the agents from the two that had the log.

**Cause.** The fence named only its leader, which the master took for proof that it had been alone.

**Fix.** The fence names all the masters. See [knowing a cluster](../knowing-a-cluster.md).

**Test.** `test_a_first_master_on_an_empty_disk_waits_for_those_that_were_added` in `tests/cluster/test_operating.py`.

**Cost.** Going from one master to several, or back, restarts the running steps once. A fence that names several masters is in store format 8.
