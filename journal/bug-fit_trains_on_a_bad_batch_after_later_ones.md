# `fit` trains on a batch that it should have skipped, after later ones

**How it showed.** In [the fourth check](promise-check-4.md), a loop with `skip_nonfinite=True` was fed ten batches, of which batch 5 was not finite at the weights that it met. Undisturbed, it skipped that one.
When the program crashed at batch 4 and was run again, the loop trained on batch 5 after batches 6 to 9, and skipped none. So it did in one call, when `on_result` raised an error that the loop retries.

**Cause.** The steps behind a failed one go on and commit. The loop notes a skip, and marks it in the history, only when that batch is the oldest in its window. If it is interrupted before then, `_drain` throws
the failure away, and the history has only a gap. The batch is then tried again on later weights, at which it may be finite. A batch that holds a NaN itself fails again, and a loop that reads a dataset leaves no gap.

**Still open.** No fix has been tried. `_drain` could note the skips that it sees, which would mend the second case. For the first, a resumed loop would have to take a gap before a committed batch for a skip,
though another fault of the batch's own leaves the same gap. Running such loops one batch at a time would close both.

**Test.** `test_a_batch_that_failed_just_before_an_interruption_is_still_skipped`, in `tests/client/test_fit_skips.py`, is expected to fail.
