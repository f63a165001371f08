# A growth outlasts the backup that is put back

**How it showed.** In [the sixth check](../promise-check-6.md), a keyed table grew twice after a backup was taken. The cluster was stopped, and the backup put back. The workspace went back to
the backup's checkpoint, which has the table, and then had no such variable. The loss named it among its `undone_drops`, and the next `compile` made an empty one beside the checkpoint's other weights.
After one growth the grown variables stay instead, and give `CheckpointError`, since their first values went with the store.

**Cause.** `replace`, in the coordinator's `workspace/barriers.rs`, removes the old table by an ordinary drop, at the step of the save that `grow` has just made. A drop that directly follows a
checkpoint stands through a rollback to it (`variable_drops.rs` in the ledger). So the old table never comes back from a checkpoint of that step, such as the last night's final save.

**Still open.** A drop that is part of a replacement should not stand when its successor cannot be loaded. The checkpoint is unharmed, and `session.restore` of it brings the table back.

**Test.** `test_the_rollback_brings_back_the_table_of_the_backup`, in `tests/cluster/test_growth_and_backups.py`, is expected to fail.
