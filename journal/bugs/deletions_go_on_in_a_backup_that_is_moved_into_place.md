# Deletions go on in a backup that is moved into the store's place

**Found by** a new reading of [the copy by hand](copy_by_hand_is_spoilt_by_requests_under_way.md), and then shown on real processes.

**How it showed.** A workspace was dropped by mistake. While the leader was deleting its files, the store's folder was swapped for a backup, as by two `mv`s. The rest of the deletions went to the backup.
Unlike a backup that is copied, one that is moved has no other copy, so the workspace was lost for good.

**Cause.** Each deletion opens the folder that is then in the store's place, and looks only at `identity`. A backup has the same.

**Fix.** The driver remembers the folder, by device and inode, in which it last created a manifest or a fence, and deletes in no other. A manifest is written only to a store that has the one before it.
So a whole store that has been moved or mounted again is swept from its next manifest on, and a backup is not.

**Cost.** After such a move, deletions fail until the cluster next writes a manifest.

**What is left.** A manifest that has passed its look can still land in the backup, in the moment of the swap. Files that are copied over the store's own, and buckets, gain nothing.

**Test.** `test_a_backup_that_is_moved_into_place_loses_nothing_to_a_drop_that_is_under_way`, in `tests/cluster/test_moved_stores.py`.
