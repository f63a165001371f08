# A later backup erases what a cluster with no save had confirmed

**Found by** the test pass on the core and the operator's tools, at `4fbad071`. It is what was left of [the backup of another lineage](tried_out_backup_makes_a_running_cluster_discard_its_shards.md).

**How it showed.** A cluster was rebuilt from Monday's backup with no log. Users dropped a workspace, stopped sharing another, and made a third from an array. When Tuesday's backup was put back, all three were undone.

**Cause.** A whole log was given up for a backup unless it had a checkpoint of its own. But it also holds steps, first values, drops, lists of users and quotas.

**Fix.** A whole log that has held a token is never given up for a backup, unless it has never had a workspace or an allowance. We first left that exception out. Then masters that had begun in a store whose files were all away for a while refused it when they came back.

**Cost.** After a recovery from the wrong backup, the right one needs the masters started on empty folders, even if nobody has saved. The error says so.

**Test.** `nor_is_one_that_has_confirmed_only_a_step`, in the coordinator's `tests/backups.rs`.
The program that showed the bug no longer reaches its end, since no new session opens while the cluster refuses that backup.
