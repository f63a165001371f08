# A copy loses its checkpoints to a stopped log

**Found by** the independent test pass on the fixes of the store, at `5d729018`.

**How it showed.** `w` was saved as `a`, and a standby went on to `b` and `c`. The first cluster was stopped, its store got a backup without `w`, and `w` was copied back. It opened at `a`, with no other checkpoint. A log whose `w` was another, empty workspace opened that.

**Cause.** `Recovery::compare` read no manifest of a name that the log knew, unless its serial number showed the whole log to be old. But a copy's number is another store's.
The inspection then found the leader's own manifest whole, and retired the copy's unread. The first fix compared those numbers again, so its test passed or failed by how many manifests each store had had.

**Fix.** No numbers are compared. The command copies only where the name has no manifest, and no workspace opens before it has one of its own. So a copy that is the newest manifest in the present life is later than all
that the log knows of that name. The leader records that, and hands over. The next term forgets the log's workspace, deletes nothing, and takes the copy in. Its sessions get an error, or a loss that names the copy as its reason.
The first manifest after a put-back looks for such a copy too, in case it has come since the term began.

To recover the whole cluster from the store was simpler. But a running cluster would then lose the saves of other workspaces, which it can repair from its shards. It is done only while a master of 0.3 is left.

**Test.** `test_a_copy_keeps_its_checkpoints_though_a_stopped_log_knows_the_name` and `test_a_copy_replaces_only_its_own_workspace_in_a_running_cluster`, in `tests/cluster/test_copies_and_namesakes.py`.

**Cost.** One more change of leader, one listing for each workspace after a put-back, and a new change in version 12 of the log.
A running cluster still keeps its own workspace if the copy's manifest lands between that listing and the leader's write, as if the command had come a moment later and been refused.
