# `fit` accepts an inexact loss that undid an earlier program's write

**How it showed.** One program wrote weights and ended without saving. The masters' log was lost. A second program of the run called `fit`,
which acknowledged the loss and trained without the write. The loss was in its report.

**Cause.** An inexact loss may list no step. The loop cannot tell this from the loss of its own first batches, which it must run again.

**Fix.** Before its first batch, a loop of a named run has the manifest record its prefix, the last step before it, and where it will stop. A new session's loop that has no batch in the
history accepts an inexact loss only if that record is its own, and that step stands. One that had stopped, and is now to go further, does not accept a loss of what came after the stop. Otherwise `fit` raises
`StepsLost`. The loop does not wait for the record: it usually goes with the manifest that its first step needs anyway, and without it the next program only raises.

A step that another program ran after a loop had crashed is still taken for one of that loop's callbacks'.

**Test.** `test_the_loss_of_the_log_does_not_hide_that_of_an_earlier_programs_write` and the two after it, in `tests/client/fit_recovery/test_fit_rollbacks.py`.

**Cost.** Two requests and a field of the manifest. If the log is lost between two programs of a run, the second's new loop raises until the loss is acknowledged, even if all had been saved,
since nothing can show that. So does a loop that is lost with the log in its first second, if it began with unsaved steps in the workspace.
