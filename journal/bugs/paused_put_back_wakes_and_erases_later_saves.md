# A paused put-back erases later saves

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** The command was paused and run again. When the first woke, it made its own copy the store.

**Cause.** Its last write of `identity` had no condition.

**Fix.** That is a [compare-and-swap](../names-that-are-written-once.md) from what the command read first, in a folder too.

**Test.** `test_a_put_back_that_wakes_after_another_leaves_a_folder_as_it_is`, in `tests/cluster/test_store_evidence.py`, and `pause`, in `tests/cluster/test_late_requests.py`.

**Cost.** None.
