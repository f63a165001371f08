# `fit` repeated or lost a change that a function of the index made

**How it showed.** Random loops ran steps from `on_result` and from the source of their batches, while answers were lost and another session saved and restored. Nearly one in ten of those with a function of the index ended with other values than an undisturbed run.

**Cause.** The loop asks for the batches in flight again after any fault, as it says that it may. A batch that has committed is not applied twice, but a step that the function runs has a new key each time.
The same followed a rollback to a checkpoint that held the change and not its batch. And a step of the call that gave None was left to a second call, which never came.

**Fix.** If a call has made changes, the loop keeps its batch until a save holds it, and uses that for as long as all of those changes stand. A step of the last call is run again, as an iterator's is.
[A loop that resumes still asks again.](fit_resumes_and_repeats_a_batchs_change.md)

**Test.** In `tests/client/test_fit_callbacks.py`, `test_a_retry_does_not_repeat_the_change_of_a_function_of_the_index` and the two after it.

**Cost.** The loop keeps up to 1 GiB of such batches, besides those in flight. A function that makes no change costs nothing.
