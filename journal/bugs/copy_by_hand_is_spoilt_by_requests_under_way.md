# A copy by hand is spoilt by requests that are under way

**Still open.** (lost data) A backup that is copied over a running cluster's store by hand can lose files to deletions that were under way, and until `stepwise store put-back` has run, losing a shard loses all that the copy lacks. Keep the backup, and use that command.

**Found by** the review of [the store's lives](../the-lives-of-a-store.md), at `dd8ab6c7`.

**How it showed.** A backup was copied over a running cluster's bucket. A deletion that had been sent already took its only manifest.

**Cause.** Such a copy has the very names and bytes of the life that is in use.

**Fix.** None is possible in the cluster: [no condition on a request](deletion_lands_in_a_backup.md) tells the copy from the file that was meant. `put-back` avoids it by using a new life, and `store check` finds the damage.
Masters with no log still take such a copy for the store, and report a loss. A copy by hand beside a second cluster has not been tried.

**Test.** `test_a_deletion_that_is_under_way_spares_a_backup_that_is_copied_in_by_hand`, in `tests/cluster/test_after_a_put_back.py`.
