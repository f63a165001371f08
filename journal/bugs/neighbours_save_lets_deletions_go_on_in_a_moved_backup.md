# A neighbour's save lets deletions go on in a moved backup

**Found by** the test pass on the fixes to the store, at `bff728ca`. It is what was left of [the first fix](deletions_go_on_in_a_backup_that_is_moved_into_place.md).

**How it showed.** A backup was moved into the store's place during a drop. Another workspace saved, and the drop then emptied the backup.

**Cause.** Any manifest made the driver trust the new folder, but a manifest looks only for its own workspace's last one. Nor did the leader miss the tombstone of a drop that had not ended, so the next leader would have gone on too.

**Fix.** The driver deletes in another folder only if that has the last record that it wrote to the first, or once a leader has created a fence there. A store that lacks the tombstone of an unfinished drop counts as gone back.

**Test.** `test_a_backup_that_is_moved_into_place_loses_nothing_to_a_drop_that_is_under_way`, in `tests/cluster/test_moved_stores.py`, with a recent backup.
