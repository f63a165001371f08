# A deletion that is on its way lands in a backup

**How it showed.** A scripted store was put back from a backup between the leader's last look at it and a deletion. The backup's manifest was the one that was
deleted. The leader saves again from the shards, so a save is lost only if a shard or the log is lost too in the next seconds.

**Cause.** The leader deletes only after it has seen the newer manifest in the store. The store can be replaced between that answer and the deletion.

**Fix, for a folder.** Each deletion names the manifest that has made its files obsolete. The driver makes a folder with a random name at the store's root, looks for that manifest, and then moves each file
into that folder before it deletes it (`checkpoint::bin`). A backup lacks the folder, so once one has come back the file system refuses every move. That holds if the store is emptied or moved aside before the
backup is copied in. A disk that is too full for one more folder, or a file on another disk, has only the look.

**Still open.** In S3. A long deletion now looks for the manifest after each 256 objects, so at most that many land in the backup. No fix can close the rest:

- A deletion can depend only on its own object's ETag, and the backup's object has the same name and bytes as the one that is meant. S3 has no move, only a copy and then that deletion.
- A copy that is kept in the bucket, to undo the deletion, goes when the backup comes back. So the leader would have to download every part before it deleted it, and would lose those if it died, which is the second fault
  that a loss takes anyway.
- Doing that for manifests alone is cheap, and would pass the test. But it leaves the parts, and a manifest that is wrongly written again [passes for a backup's](bug-missing_part_passes_for_a_backup.md).

A bucket that keeps versions loses nothing to a deletion.

**Cost.** A deletion from a folder makes and removes one folder, and renames each file. A master that dies meanwhile leaves that folder for an hour.

**Test.** In the coordinator's `tests/repairs.rs`, `a_deletion_that_is_on_its_way_spares_a_backup_that_comes_back` is expected to fail, and `no_deletion_from_a_folder_lands_in_a_backup_that_comes_back` passes.
`a_backup_that_comes_back_after_the_last_look_loses_nothing`, in `checkpoint`, has a real folder.
The simulator leaves out just these deletions: those that reach the store after a backup has come back, if the leader's last listing of their files or of
their workspace's manifests was made before that. Every other deletion takes effect.
