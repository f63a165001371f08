# `StepsLost` listed steps that stood

**How it showed.** After a restore to an old checkpoint and one back to the new, `steps` listed steps that were in `history()`, and
`restored_step` was the old checkpoint's.

**Cause.** The error took the union of its losses' steps and the least of their restored steps, as if every rollback went backwards.

**Fix.** The leader says how many of each loss's steps a later restore has brought back, which are always its first ones. `steps` leaves
those out, and `restored_step` is the last loss's.

**Test.** `test_steps_that_a_restore_brought_back_are_not_said_to_be_undone`, in `tests/client/test_losses.py`.

**Cost.** The protocol's `Loss` has one more field.
