# A write lands in the mount point of a store that has just gone

**How it showed.** On a busy machine, `test_nothing_is_saved_to_an_empty_mount_point_and_the_save_ends_once_the_store_is_back` once found a manifest's mark in the empty folder that had taken the store's place.
The write was not believed, and nothing was lost.

**Cause.** A store proves its identity before each write, but in a call of its own, and the write then goes by path. There were some 20 ms between the two.

**Fix.** The thread that writes looks for the identity just before it makes its draft, and again just after. If that has gone, it takes back the draft and its empty folders. [The whole write now goes through one handle](folder_that_stands_in_for_a_moment_is_believed.md),
which keeps it out of another cluster's folder too. [A bucket can still be left such a file](write_lands_in_a_bucket_that_has_just_been_replaced.md).

**Test.** `a_store_that_goes_just_before_a_write_leaves_its_mount_point_empty`, in `crates/checkpoint/src/folder.rs`. The first test is unchanged.

**Cost.** Two more looks at a file's metadata for each write to a folder.
