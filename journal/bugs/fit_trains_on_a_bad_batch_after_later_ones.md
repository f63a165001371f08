# `fit` trains on a batch that it should have skipped, after later ones

**How it showed.** In [the fourth check](../promise-check-4.md), a loop with `skip_nonfinite=True` was fed ten batches, of which batch 5 was not finite at the weights that it met. Undisturbed, it skipped that one.
When the program crashed at batch 4 and was run again, the loop trained on batch 5 after batches 6 to 9, and skipped none. So it did in one call, when `on_result` raised an error that the loop retries.

**Cause.** The steps behind a failed one go on and commit. The loop notes a skip, and marks it in the history, only when that batch is the oldest in its window. If it is interrupted before then, `_drain` throws
the failure away, and the history has only a gap. The batch is then tried again on later weights, at which it may be finite. A batch that holds a NaN itself fails again, and a loop that reads a dataset leaves no gap.

**Fix.** With `skip_nonfinite=True`, batches run one at a time, unless the step reads a dataset and is not fed. So nothing commits behind a failed batch until its skip has, and a loop that resumes tries it on the same weights.
Taking a gap for a skip would have kept the steps in flight, but would leave out in silence a batch that had failed for another reason. A gap that an older loop has left is still filled by running its batch.

**Test.** `test_a_batch_that_failed_just_before_an_interruption_is_still_skipped`, in `tests/client/test_fit_skips.py`.

**Cost.** Such loops ignore `in_flight`. A loop of tiny fed steps, on a very busy machine, fell from over 1,500 steps a second to about 250.
