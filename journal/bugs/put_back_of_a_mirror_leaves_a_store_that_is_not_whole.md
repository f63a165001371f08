# The put-back of a mirror is not whole

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** A mirror still had a workspace that was dropped long ago. In the new store that name was refused, and `check` failed.

**Cause.** The manifest that a range tombstone drops was left out, and its files were not.

**Fix.** They are left out with it.

**Test.** `test_a_mirror_brings_back_nothing_of_a_workspace_that_was_dropped_long_ago`, in `tests/cluster/test_store_evidence.py`.

**Cost.** None.
