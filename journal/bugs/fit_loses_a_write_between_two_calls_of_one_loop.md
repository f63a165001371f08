# `fit` trained on after losing a write between two calls of one loop

**How it showed.** A program trained ten batches under a name, wrote a variable, and went on under that name. A rollback undid the write,
and `fit` replayed its batches without it.

**Cause.** A loop looked only at the steps before its first batch, even if an earlier call had run that batch.

**Fix.** Each call also saves the steps since the loop's last batch, and raises `StepsLost` if a rollback undoes one. A further call raises
too, until the program has acknowledged that loss.

**Test.** `test_it_raises_the_loss_of_a_step_between_two_calls_of_one_loop`, in `tests/client/fit_recovery/test_fit_rollbacks.py`.

**Cost.** A resumed loop waits for one save if unsaved steps have followed its last batch. It raises if a restore then undoes them.
