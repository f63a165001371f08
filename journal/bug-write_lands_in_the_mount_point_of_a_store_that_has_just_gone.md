# A write lands in the mount point of a store that has just gone

**How it showed.** On a busy machine, `test_nothing_is_saved_to_an_empty_mount_point_and_the_save_ends_once_the_store_is_back` once found a manifest's mark in the empty folder that had taken the store's place.
The write was not believed, and nothing was lost.

**Cause.** A store proves its identity before each write, but in a call of its own, and the write then goes by path. There were some 20 ms between the two.

**Fix.** The thread that writes looks for the identity just before it makes its draft, and again just after. If that has gone, it takes back the draft and its empty folders. A store that comes after the second look
has no draft to publish. This sees only whether there is an identity, so another cluster's store, or a bucket, can still be left such a file. That write is not believed either.

**Test.** `a_store_that_goes_just_before_a_write_leaves_its_mount_point_empty`, in `crates/checkpoint/src/folder.rs`. The first test is unchanged.

**Cost.** Two more looks at a file's metadata for each write to a folder.
