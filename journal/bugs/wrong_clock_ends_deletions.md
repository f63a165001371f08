# A wrong clock ended deletions from a folder, in silence

**How it showed.** A master whose clock was 30 hours ahead removed [a bin](deletion_lands_in_a_backup.md) that had just been made. A deletion that is using such a bin deletes nothing more, and still reported success.
A save would then be acknowledged beside older manifests, which [pass for a backup's](missing_part_passes_for_a_backup.md).

**Cause.** A bin's age was the master's time less the file server's. Nothing asked whether a bin had lasted.

**Fix.** The time is read from the new bin. A deletion whose bin has gone says that it has spared files, so its save [waits for the next manifest](save_is_acknowledged_after_its_manifest_was_found_gone.md).

**Test.** `test_a_master_whose_clock_is_ahead_ends_no_other_deletion`, in `tests/cluster/test_stores.py`, and `a_backup_that_comes_back_after_the_last_look_loses_nothing`, in `checkpoint`.
