# `fit` misplaces or loses a change that follows a failure which it was not told of

**How it showed.** Batch 5 was refused. An iterator then caught the error of an evaluation, and ran a step as it made batch 6. That step committed before batch 5.
Another iterator submitted its step and never looked at the future. The step failed with the batch, and the loop ended without it. Neither loop raised. `on_result` can do the same.

**Cause.** A session's steps fail behind a failed one until the program has looked at a failure. A program that catches one lets its next step pass the loop's batches in flight. A future's failure is left to its owner.

**What was tried first.** Only in part. The loop [looks for a failed batch before it asks for the next](fit_runs_a_batch_at_a_later_batchs_rate.md), which mends a failure that was caught in an earlier call, and it asks a function of the index again, which mends a rate.
It no longer asks again if the function has added to a variable for a batch in flight, since that made the change twice.
It now also notes each step that updates one of its variables and that followed a caught failure, or whose future nobody has looked at. Once the batch or the last save behind that step has succeeded, it raises `RuntimeError` if the history lacks the step or has it too early.
To look any sooner ended loops that a rollback was about to put right. A skipped batch does not count, since it comes after the change in any case.
That ends some loops whose changes did no harm out of place, such as sums or a rate that is set to the value it has, and those of a program that would have looked at the future later.

Some cases are left, in which raising would end many loops that are right. A function of the index that only overwrites is asked again, which does not help if it sets a rate for some batches and not for others.
Its futures are left to it. So are the futures of a call that has seen some failure, and steps that update none of the loop's variables.

**Fix.** Now [a loop replays only its own batches](../fit-owns-its-session.md), and its session refuses such a change. `submit` raises at once, so no future hides that.

**Test.** `test_no_change_passes_a_batch_that_is_retried`, in `tests/client/test_fit_callbacks.py`.
