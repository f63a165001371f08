# A name is lost though the right backup has it

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** A named checkpoint was repaired into the wrong backup. When the right one came, the name stayed on the repair, and the whole checkpoint was deleted.

**Cause.** Only one checkpoint was taken from a backup's manifest, and only if the last save was damaged.

**Fix.** The manifest is also read if a named checkpoint or the end of a loop is damaged. A whole one of the same step that is kept for the same reason takes its place, by the same handover as a repair.

**Test.** `test_a_name_returns_to_the_checkpoint_that_the_right_backup_has`, in `tests/cluster/test_after_a_put_back.py`.

**Cost.** None.
