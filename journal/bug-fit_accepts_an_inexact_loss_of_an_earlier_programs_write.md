# `fit` accepts an inexact loss that undid an earlier program's write

**How it showed.** One program wrote weights and ended without saving. The masters' log was lost. A second program of the run called `fit`,
which acknowledged the loss and trained without the write. The loss was in its report.

**Cause.** An inexact loss may list no step. The loop cannot tell this from the loss of its own first batches, which it must run again.

**Still open.** No fix has been tried. Raising here would stop a program from resuming after a full stop that came before its first save. To
tell the two apart, every loop would have to leave a mark in the store before its first batch.

**Test.** `test_the_loss_of_the_log_does_not_hide_that_of_an_earlier_programs_write`, in `tests/client/test_fit_recovery.py`.
