# A growth outlasts the backup that is put back

**How it showed.** In [the sixth check](../promise-check-6.md), a keyed table grew twice after a backup was taken. The cluster was stopped, and the backup put back. The workspace went back to
the backup's checkpoint, which has the table, and then had no such variable. The loss named it among its `undone_drops`, and the next `compile` made an empty one beside the checkpoint's other weights.
After one growth the grown variables stay instead, and give `CheckpointError`, since their first values went with the store.

**Cause.** `replace`, in the coordinator's `workspace/barriers.rs`, removes the old table by an ordinary drop, at the step of the save that `grow` has just made. A drop that directly follows a
checkpoint stands through a rollback to it (`variable_drops.rs` in the ledger). So the old table never comes back from a checkpoint of that step, such as the last night's final save.

**Fix.** The ledger records that the old variable was replaced, and such a drop never stands through a loss. A growth that has returned is in a checkpoint of its own, so only a
rollback past that one undoes it. A grown copy whose first value went with the store is also a reason to fall back to the backup, where it used to count as beyond help.

Letting any drop fall when its name's next variable cannot be loaded would have needed no new field. But a user who drops a variable and makes another of its name wants the first one gone.

**Test.** `tests/cluster/test_growth_and_backups.py`.
