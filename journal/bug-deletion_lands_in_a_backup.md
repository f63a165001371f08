# A deletion that is on its way lands in a backup

**How it showed.** A scripted store was put back from a backup between the leader's last look at it and a deletion. The backup's manifest was the one that was
deleted. The leader saves again from the shards, so a save is lost only if a shard or the log is lost too in the next seconds.

**Cause.** The leader deletes only after it has seen the newer manifest in the store. The store can be replaced between that answer and the deletion.

**Still open.** The window was the whole of a sweep's listing. A second look at the manifests, just before the deletion, has cut it to the deletion itself. No fix can close
it: neither S3 nor a folder deletes one object on the condition that another exists, and the backup's objects have the same names and bytes as those that are meant.
Deleting later only moves the window.

**Test.** `a_deletion_that_is_on_its_way_spares_a_backup_that_comes_back`, in the coordinator's `tests/repairs.rs`, is expected to fail.
The simulator leaves out just these deletions: those that reach the store after a backup has come back, if the leader's last listing of their files or of
their workspace's manifests was made before that. Every other deletion takes effect.
