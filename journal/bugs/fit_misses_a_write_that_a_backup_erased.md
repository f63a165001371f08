# `fit` misses a write that a backup erased

**How it showed.** In `nights` with seed 83, another session wrote a loop's variable just after a backup was taken. The masters then lost their log, and the backup was put back.
The loop returned without the write, and raised nothing. It must raise `StepsLost`. `77ade63e` does the same.

**Cause.** A loss that is not exact lists no keys, so the loop goes by the manifest's word on whether anyone else has written. The backup's manifest is older than the write.

**Fix.** A backup is taken to have been followed by such a write. That is noted wherever one comes in: when a workspace is recovered from a manifest with a backup's mark,
when a log follows its store into a new life, since that log may be as old as the backup, and when a workspace is copied to another store. The next rollback, or a save of a later step, ends the doubt.

**Rejected.** Counting every loop as forgotten would have made all later loops raise too. A check of the store's life in the client would not outlast a crash.

**Tests.** `tests/client/test_fit_across_a_backup.py`, and `a_backup_hides_a_write_from_a_log_that_is_lost_or_as_old` in the coordinator.
