# A late part outlives its dropped workspace

**How it showed.** In [the tenth check](../promise-check-10.md), a relay held the first write of each of a save's four parts. They were written again, the save was acknowledged, and the workspace was dropped.
Its folder was emptied. The held writes landed 6 s later, and the four files were still there after two minutes and a change of leader. `drop_workspace` says that it removes the checkpoints.
Nothing is lost, and the workspace does not come back. But rows that a user meant to delete stay in the store.

**Cause.** A late copy of a part is left to its workspace's next sweep. A dropped workspace has just one, after which `Change::FilesDeleted` makes the leader forget its folder.
By the code, this is older than [a task's repeats](small_saves_crawl_on_a_slow_store.md), since S3's driver already sent a slow write again.

**Still open.** A second sweep some minutes later would cover most cases, but no wait bounds a late write. The whole fix is to look now and then for folders that a tombstone covers.
That is a new reason to delete, which must spare backups, copied workspaces and leases, so it needs the simulator's scrutiny and was not hurried.

**Test.** `a_part_that_lands_after_its_workspace_was_dropped_is_deleted`, in the coordinator's `tests/checkpoints.rs`, is expected to fail.
