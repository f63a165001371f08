# A write lands in a bucket that has just replaced the store

**How it showed.** A scripted S3 server became another cluster's just as a write arrived, and took it. The write was not believed.

**Cause.** A bucket proves its identity in a request of its own, and that proof serves for the writes and deletions of the next 5 s. Likewise, a bucket that stands in only between a read and the proof after it is believed.
An empty bucket is only littered. In another cluster's, a fence or a manifest can outrank that cluster's own, and a deletion can take its file of the same name. A part could also overwrite one, and two clusters that run the same program use the same names.

**Fix, in part.** A part is first written on condition that its name is free. If that is refused or fails, the bucket must prove its identity afresh before the part is written plainly. So a bucket that has replaced the store loses nothing to a write.

**Still open.** [A folder is held open](bug-folder_that_stands_in_for_a_moment_is_believed.md) for each operation, but in S3 [no read or deletion can depend on another object](bug-deletion_lands_in_a_backup.md). A deletion follows a listing and its proof, so only one that is then on its way goes astray.

One way was tried by hand, on SeaweedFS 4.48, and not built in:

- **A multipart upload can be held.** One is begun, the identity is proved, and then it is filled and completed. Another bucket refused both steps with `NoSuchUpload`, and kept its own file. A small write took 16 ms in place of 3, in four requests.
  But the upload is still begun in the other bucket, and our S3 library cannot complete one on condition that the name is free, as a fence or a manifest needs. A deletion that names the upload only ends it, so deletions and reads gain nothing.

The others were only weighed:

- **A proof before every write** narrows the 5 s to one round trip, and still fails the test, whose write follows its proof at once. A manifest's write already has one, with the read of the leader's fence.
  It would add rounds to [saves that are short of time](bug-small_saves_crawl_on_a_slow_store.md).
- **Taking the write back** when the next proof fails is a deletion from a store that is known to be someone else's. The write may have reached the right bucket, so the file of that name may be the other cluster's only copy.
- **The identity in every name** would keep two clusters' files apart, but not keep them out. It also changes the layout of every store.

**Test.** `nothing_is_written_to_a_bucket_that_has_just_replaced_the_store`, in `crates/checkpoint/tests/swaps.rs`, is expected to fail. `a_part_is_overwritten_in_the_store_but_not_in_such_a_bucket` passes.

**Cost.** A part that is there already, as in a repair, is sent twice. One that the server keeps refusing fails after 20 s in place of 10. A server that locks a name during a conditional write would hold up
the second copy of a slow one. SeaweedFS does not, and was no slower.
