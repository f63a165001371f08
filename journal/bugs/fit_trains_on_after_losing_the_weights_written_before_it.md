# `fit` trained on after a rollback had undone the steps before it

**How it showed.** Weights were put in with `session.write`, and the workspace rolled back before the loop's first save. `fit` acknowledged
the loss and replayed its batches on the wrong start. If the masters' log was lost too, it did not even warn.

**Cause.** The loop acknowledged every loss for the whole run, though it can replay only its own steps.

**Fix.** `_fit/start.py` notes the last step before the loop, and the session's own newest, which a loss that is still to be told may have
undone. The loop saves them before it begins, unless `save_every` is None. If a rollback undoes one all the same, or undoes an earlier
session's steps of the run that come before the loop's, `fit` raises `StepsLost` and leaves it unacknowledged.

**Test.** `test_it_raises_the_loss_of_a_step_from_before_it` and `test_the_loss_of_the_log_does_not_hide_that_of_a_write_before_it`, in
`tests/client/fit_recovery/test_fit_rollbacks.py`.

**Cost.** A loop that follows unsaved steps waits for one save before its first batch.
