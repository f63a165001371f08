# An erased workspace cannot be copied in once the cluster has started

**Still open.** (other) If a put-back has erased a workspace that the masters' log still has, `stepwise store copy` refuses its name once the masters have run. Stop them, put the backup back again, and copy before you start them, or export the workspace from its source.

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**Cause.** The leader writes a manifest for every workspace in its log, even one whose shards and parts are all gone. The command takes no name that has a manifest or a tombstone.

**Fix.** None has been built. The command cannot tell that workspace from one that the shards are about to save again. To let it follow a drop would let that drop's deletions take the copy's files, since the folder is the same.

**Test.** `test_a_workspace_that_a_put_back_erased_can_be_copied_in_after_a_start`, in `tests/open_bugs/test_open_backups_and_copies.py`.
