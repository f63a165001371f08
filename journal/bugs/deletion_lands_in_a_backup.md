# A deletion that is on its way lands in a backup

**How it showed.** A scripted store was put back from a backup between the leader's last look at it and a deletion. The backup's manifest was the one that was
deleted. The leader saves again from the shards, so a save is lost only if a shard or the log is lost too in the next seconds.

**Cause.** The leader deletes only after it has seen the newer manifest in the store. The store can be replaced between that answer and the deletion.

**Fix, for a folder.** Each deletion names the manifest that has made its files obsolete. The driver makes a folder with a random name at the store's root, looks for that manifest, and then moves each file
into that folder before it deletes it (`checkpoint::bin`). A backup lacks the folder, so once one has come back the file system refuses every move. That holds if the store is emptied or moved aside before the
backup is copied in. A disk that is too full for one more folder, or a file on another disk, has only the look.

**Fixed** by [giving each file a life](../the-lives-of-a-store.md), which replaced the bin and all that follows. Until then it was open in S3. A sweep looks for the manifest before each 256 objects, so at most that many of its deletions land in the backup. A bucket that keeps versions loses nothing to them.

S3 is atomic for one name only. So the request that destroys an object is safe only if the server tests something of that very object, in which the backup's copy is sure to differ. Nothing that it can test is:

| Condition | Amazon's documents | SeaweedFS 4.48, as tried | Does the backup's copy differ? |
|---|---|---|---|
| ETag (`If-Match`) | Honoured | Honoured | No. The same bytes give the same ETag, even after a copy onto itself |
| Size | Only in directory buckets | Ignored, and the object is deleted | No |
| Time of the last write | Only in directory buckets | Ignored, and the object is deleted | Yes |
| Version | Only where versions are kept | `null` deletes whatever is there | Only there |

- **The leader can change the ETag first,** harmlessly, by copying the object onto itself as a multipart upload of one part. It then looks for the manifest, and deletes on condition of the new ETag. A trial on SeaweedFS refused the late
  deletion of a backup that had been put back by a plain write. But that ETag too follows from the bytes alone, and a backup that was put back as such an upload had the same one. So this narrows the bug, on servers that honour the condition, and
  does not close it. It also writes all garbage once more: deleting a part of 32 MB took 190 to 400 ms in place of 2 ms, where writing it took 400 to 740. It was not built in.
- **A copy can depend on another object,** its source, and so could overwrite the garbage only while the store has some token. But the source is read before the target is written, and the backup can come between.
- **No order of deletions helps.** The backup needs its manifest and each of its parts, so any one deletion spoils it. Nor does a delay, since a backup can be of any age.
- **A copy that is kept to undo the deletion** goes with the bucket. The leader would have to download every part before it deleted it, and would lose those if it died, which is the second fault that a loss takes anyway.
  Doing that for manifests alone would pass the test. But it leaves the parts, and a manifest that is wrongly written again [passes for a backup's](missing_part_passes_for_a_backup.md).

In a bucket or a folder, no condition helps if the backup is put back by a tool that skips the files which are there already. The leader may rightly delete such a file after the tool has skipped it, and before anything else has changed.

The look can also be deceived. S3's driver sends a slow write again, so a second copy of the new manifest can land in a backup that has come back while its mark is written. The manifests are then just those
of a store that is well, so the backup's is deleted and the save is acknowledged. Only the next save or scrub finds that parts are missing, which took 79 s in a scripted case. A folder gets no second copy.

A backup that comes back after the mark was written [is now told by the want of it](manifest_in_a_backup_vouches_for_missing_files.md) at the next manifest. For the rest, one fix was tried. If a manifest's write had taken 2 s,
after which the driver repeats it, the leader listed the whole folder again after the mark, and deleted that mark if a part was missing. In a scripted case that spared the backup and did not acknowledge the save. But the test above
still failed, since a write that is repeated after a reset connection need not be slow. A log that was lost before the mark had gone left the workspace refused, and a sweep's look could still be deceived. It also adds a round to
[just the saves that are short of time](small_saves_crawl_on_a_slow_store.md). It was not run in the simulator, and not kept.

**Cost.** A deletion from a folder makes and removes one folder, and renames each file. A master that dies meanwhile leaves that folder for an hour.

**Test.** In the coordinator's `tests/repairs/late_requests.rs`, `a_deletion_that_is_on_its_way_spares_a_backup_that_comes_back` and `so_does_one_whose_manifest_lands_in_the_backup_a_second_time` are expected to fail, and `no_deletion_from_a_folder_lands_in_a_backup_that_comes_back` passes.
`a_backup_that_comes_back_after_the_last_look_loses_nothing`, in `checkpoint`, has a real folder.
The simulator leaves out just these deletions: those that reach the store after a backup has come back, if the leader's last listing of their files or of
their workspace's manifests was made before that. Every other deletion takes effect, unless a real master's own look at a bucket would spare it.
