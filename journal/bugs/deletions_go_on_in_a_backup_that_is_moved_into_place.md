# Deletions go on in a backup that is moved into the store's place

**Found by** a new reading of [the copy by hand](copy_by_hand_is_spoilt_by_requests_under_way.md), and then shown on real processes.

**How it showed.** A workspace was dropped by mistake. While the leader was deleting its files, the store's folder was swapped for a backup, as by two `mv`s. The rest of the deletions went to the backup.
Unlike a backup that is copied, one that is moved has no other copy, so the workspace was lost for good.

**Cause.** Each deletion opens the folder that is then in the store's place, and looks only at `identity`. A backup has the same.

**Fix.** The driver remembers the folder that it writes to, by device and inode, and the last manifest or fence that it created there. It deletes in another folder only if that has this record too.
So a whole store that has been moved or mounted again is swept, and a backup is not. At first any new manifest made a folder trusted, [which was too little](neighbours_save_lets_deletions_go_on_in_a_moved_backup.md).

**What is left.** Files that are copied over the store's own, and buckets, gain nothing.

**Test.** `test_a_backup_that_is_moved_into_place_loses_nothing_to_a_drop_that_is_under_way`, in `tests/cluster/test_moved_stores.py`.
