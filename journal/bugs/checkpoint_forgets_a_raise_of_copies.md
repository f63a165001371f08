# A checkpoint forgets a raise of copies

**Found by** following a lead of the test pass on the fixes since `dd8ab6c7`.

**How it showed.** A variable was raised to two copies, saved and dropped. A fork of that checkpoint had one copy.

**Cause.** Only the catalog recorded a raise, so [the earlier fix](fork_forgets_a_raise_of_copies_and_loses_steps.md) needed the variable to exist. A restore had the same gap.

**Fix.** A raise changes the declaration, which later checkpoints keep. To put the number in at each save instead would copy a first value's list of parts for every checkpoint.
Two checkpoints that differ only in copies still count as alike, so a named save can be repeated after a raise.

**Test.** `test_a_checkpoint_keeps_a_raise_of_copies_though_its_variable_is_dropped` in `tests/cluster/test_operating.py`.

**Cost.** A new kind of record, in version 12 of the log. Raises from before that version stay in the catalog alone.
