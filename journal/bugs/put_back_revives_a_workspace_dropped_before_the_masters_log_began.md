# A put-back revives a workspace that was dropped before the masters' log began

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** The drop outlasted the loss of the log, since the store had its tombstone. The backup was put back afterwards, with every node running.

**Cause.** Recovery did not read a tombstone that was alone, so the log never knew of that drop.

**Fix.** Once it has recovered, the leader reads each such tombstone that the log lacks, and remembers the drop.

**Test.** `test_a_put_back_undoes_no_drop_that_is_older_than_the_log`, in `tests/cluster/test_backups_beside_drops.py`.

**Cost.** Up to about 128 reads after a loss of the log, for which nothing waits. A drop whose tombstone had been compacted before the log and all agents were lost has left no name, and so cannot be remembered.
