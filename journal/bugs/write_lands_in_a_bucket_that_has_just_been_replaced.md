# A write lands in a bucket that has just replaced the store

**How it showed.** A scripted S3 server became another cluster's just as a write arrived, and took it. The write was not believed.

**Cause.** A bucket proves its identity in a request of its own, and that proof serves for the writes and deletions of the next 5 s. Likewise, a bucket that stands in only between a read and the proof after it is believed.
An empty bucket is only littered. In another cluster's, a fence or a manifest can outrank that cluster's own, and a deletion can take its file of the same name. A part can also overwrite one, and two clusters that run the same program use the same names.

**Fixed** by [giving each file a life](../the-lives-of-a-store.md). What follows is what was tried before. [A folder is held open](folder_that_stands_in_for_a_moment_is_believed.md) for each operation, but S3 has nothing to hold, and [no request can depend on another object](deletion_lands_in_a_backup.md). A deletion follows a listing and its proof, so only one that is then on its way goes astray.

One way was built, and undone. **Each part was written on condition that its name was free**, and overwritten only after a new proof. That saved the other cluster's parts from writes, though not from fences,
manifests or deletions. But it made far likelier faults worse. These are saves of 8 MB by real processes, to SeaweedFS behind a proxy:

| Fault | Plain writes | Conditional writes |
|---|---|---|
| An upload stalls, and the server locks a name while it reads a conditional write | Saved in 5.5 s | **Failed** after 16 s |
| An answer is lost | Each part is sent twice | Three times |
| An answer is lost, and the server refuses a taken name by a reset | Saved in 1.5 s | Saved in 10.5 s, after over 40 tries a part |
| The store is down, or refuses parts | Failed after 12 s | Failed after 20 s |

The proxy played the lock and the reset. MinIO's source takes such a lock, and SeaweedFS does not. A plain second copy would be no way out, since it needs the same lock to finish.

Another way was tried by hand, on SeaweedFS 4.48, and not built in:

- **A multipart upload can be held.** One is begun, the identity is proved, and then it is filled and completed. Another bucket refused both steps with `NoSuchUpload`, and kept its own file. A small write took 16 ms in place of 3, in four requests.
  But the upload is still begun in the other bucket, and our S3 library cannot complete one on condition that the name is free, as a fence or a manifest needs. A deletion that names the upload only ends it, so deletions and reads gain nothing.

The others were only weighed:

- **A proof before every write** narrows the 5 s to one round trip, and still fails the test, whose write follows its proof at once. A manifest's write already has one, with the read of the leader's fence.
  It would add rounds to [saves that are short of time](small_saves_crawl_on_a_slow_store.md).
- **Taking the write back** when the next proof fails is a deletion from a store that is known to be someone else's. The write may have reached the right bucket, so the file of that name may be the other cluster's only copy.
- **The identity in every name** would keep two clusters' files apart, but not keep them out. It also changes the layout of every store.

**Test.** `nothing_is_written_to_a_bucket_that_has_just_replaced_the_store` and `a_part_is_overwritten_in_the_store_but_not_in_such_a_bucket`, in `crates/checkpoint/tests/swaps.rs`, are expected to fail.
`a_part_whose_upload_stalls_is_sent_again_to_a_server_that_locks_names`, beside them, guards against the first of those costs.

**Cost.** None.
