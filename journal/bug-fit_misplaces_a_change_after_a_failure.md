# `fit` misplaces or loses a change that follows a failure which it was not told of

**How it showed.** Batch 5 was refused. An iterator then caught the error of an evaluation, and ran a step as it made batch 6. That step committed before batch 5.
Another iterator submitted its step and never looked at the future. The step failed with the batch, and the loop ended without it. Neither loop raised. `on_result` can do the same.

**Cause.** A session's steps fail behind a failed one until the program has looked at a failure. A program that catches one lets its next step pass the loop's batches in flight. A future's failure is left to its owner.

**Still open.** The loop now [looks for a failed batch before it asks for the next](bug-fit_runs_a_batch_at_a_later_batchs_rate.md), which mends a failure that was caught in an earlier call, and it asks a function of the index again, which mends a rate.
Neither helps a step that adds, or an iterator's, within one call. We tried nothing more. To raise would end loops whose changes do no harm out of place,
and to run a failed future's step again would repeat it for a program that does so itself.

**Test.** `test_an_iterators_change_keeps_its_place_after_a_failure`, in `tests/client/test_fit_callbacks.py`, is expected to fail.
