# The simulator's clients mended what the cluster had not

**How it showed.** With no save after the storm, 13 of the first 2,000 seeds of `backups` lost an acknowledged checkpoint. With one, none had.

**Cause.** Each client ended with a save, and no machine failed in that family. So the judge never saw whether the cluster repaired a store by itself.

**Fix.** The clients no longer save after the storm. The cluster gets 60 calm seconds, and then every machine restarts and the log is lost. A third of
the seeds add freezes and a third crashes. The judge lets a save be undone only by a loss that names the backup, only if that backup was made before
the save ended, and never after the calm. Two things are spared, since no leader could survive them: a deletion that was decided before the backup
came back, and, among crashes, a backup that lacks a workspace or a first value.

**Test.** `a_store_that_is_put_back_from_a_backup_is_mended`, in the simulator's `tests/seeds.rs`, which must also reach a rollback to a backup.
