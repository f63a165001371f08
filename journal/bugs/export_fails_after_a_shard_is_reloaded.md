# An export fails after a shard is reloaded

**Found by** the test pass on fixes, at `661df7c2`.

**How it showed.** A variable was written and saved during an export, and its only copy was then lost and [loaded again](saved_variable_that_no_step_has_changed_rolls_everything_back.md). The export raised `Unavailable` after 12 s, on a healthy cluster.

**Cause.** Its snapshot named an older version than the one that was loaded. The rollback had ended such snapshots.

**Fix.** A read whose version a task has lacked twice ends as one whose snapshot is gone, so its client starts again. That also covers a failover to a copy that is younger than the snapshot.

**Test.** `test_a_read_from_before_the_save_starts_again_once_its_shard_has_been_reloaded` in `tests/cluster/test_reloads.py`.
