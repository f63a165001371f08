# A copy by hand is spoilt by requests that are under way

**Still open.** (lost data) A backup that is copied over a running cluster's store by hand can lose files to deletions that were under way, and until `stepwise store put-back` has run, losing a shard loses all that the copy lacks. Keep the backup, and use that command.

**Found by** the review of [the store's lives](../the-lives-of-a-store.md), at `dd8ab6c7`.

**How it showed.** A backup was copied over a running cluster's bucket. A deletion that had been sent already took its only manifest.

**Cause.** Such a copy has the very names and bytes of the life that is in use.

**Fix.** None is possible in a cluster that ever deletes a file. A copy by hand is many requests, in any order. Let its first be for a file that the backup has and that the cluster is about to delete.
The tool skips it, or writes the same bytes. The store is then just as it would be with no copy, so any rule that deletes the file without a copy deletes it now, and the tool never returns to it.

We weighed the condition that [made cleaning safe](clean_deletes_the_files_of_another_bucket_of_0_2.md) against that case: overwrite the garbage by a copy of a file that only the live store has, and then delete it by its ETag.
It spares a backup that replaces the bucket in one instant, as the test's does. It does not spare one that is really copied, since the live store's file is there until the tool gets to it. So it would pass the test,
triple the requests of every sweep, and leave the bug. It was not built. [No other condition](deletion_lands_in_a_backup.md) does better.

One case could be fixed, and it is the one in which no other copy of the backup is left: [a folder that is moved into place](deletions_go_on_in_a_backup_that_is_moved_into_place.md).

`put-back` avoids it by using a new life, and `store check` finds the damage. The backup itself is never touched.
Masters with no log still take such a copy for the store, and report a loss. A copy by hand beside a second cluster has not been tried.

**Test.** `test_a_deletion_that_is_under_way_spares_a_backup_that_is_copied_in_by_hand`, in `tests/cluster/test_after_a_put_back.py`.
