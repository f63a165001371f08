# A slow write undoes a finished put-back

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** The write of `unfinished` landed 25 s late. The error said to run the command again, and that erased the saves since.

**Cause.** `identity` was written twice, with no condition.

**Fix.** Every write of it is a [compare-and-swap](../names-that-are-written-once.md). A second run also refuses an `unfinished` life if a cluster has used one that replaced it.

**Test.** The scenarios of `PutBack`, in `tests/cluster/test_late_requests.py`, and `test_a_second_run_deletes_the_firsts_life_only_if_no_cluster_has_used_it`, in `tests/cluster/test_store_evidence.py`.

**Cost.** `put-back` needs `If-Match` on PUT, or a line written by hand.
