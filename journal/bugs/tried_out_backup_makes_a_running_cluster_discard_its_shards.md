# A backup of another lineage makes a running cluster discard its shards

**Found by** the second test pass on the operator's tools, at `18a7ecbb`.

**How it showed.** A copy of a launch's data folder was tried out. The real store was later lost, and that copy's store was put back under the running cluster. It gave up its log and its shards, the only copy of nine saves.
So did one that had recovered from an older backup with no log, had saved since, and was then given a later backup.

**Cause.** A fence of the same log, or of masters at the same addresses, passed for the log's own lost future. That is right only for a log that may be old.

**Fix.** A whole log that keeps a checkpoint of its own making is never given up for a backup. The leader takes such a backup for a takeover, and waits for another. One that is copied in by hand counts as a store that has gone back.
We took a log with no such checkpoint to have nothing to lose, [which was wrong](later_backup_erases_what_a_cluster_with_no_save_confirmed.md).

**Test.** `a_whole_log_is_not_given_up_for_a_backup_of_another_lineage`, in the coordinator's `tests/backups.rs`.

**Cost.** To have such a backup in place of the cluster's own saves, an operator must start the masters on empty folders. The error says so.
