# A write lands in a bucket that has just replaced the store

**How it showed.** A scripted S3 server became another cluster's just as a write arrived, and took it. The write was not believed.

**Cause.** A bucket proves its identity in a request of its own, and that proof serves for the writes and deletions of the next 5 s. Likewise, a bucket that stands in only between a read and the proof after it is believed.
An empty bucket is only littered. In another cluster's, a fence or a manifest can outrank that cluster's own, and a deletion can take its file of the same name.

**Still open.** [A folder is held open](bug-folder_that_stands_in_for_a_moment_is_believed.md) for each operation, but S3 has nothing to hold, and [no request can depend on another object](bug-deletion_lands_in_a_backup.md). The other ways were weighed, and none was built:

- **A proof before every write** narrows the 5 s to one round trip, and still fails the test, whose write follows its proof at once. A manifest's write already has one, with the read of the leader's fence.
  It would add rounds to [saves that are short of time](bug-small_saves_crawl_on_a_slow_store.md).
- **Taking the write back** when the next proof fails is a deletion from a store that is known to be someone else's. The write may have reached the right bucket, so the file of that name may be the other cluster's only copy.
- **The identity in every name** would keep two clusters' files apart, but not keep them out. It also changes the layout of every store.

**Test.** `nothing_is_written_to_a_bucket_that_has_just_replaced_the_store`, in `crates/checkpoint/tests/swaps.rs`, is expected to fail.

**Cost.** None.
