# `fit` ends if its iterator meets a fault

**How it showed.** Iterators ran steps as they made their batches, while shards, the log or all nodes were lost. Thirteen of 140 loops of all kinds ended with `RuntimeError`, though `fit` promises to handle such faults. The others equalled an undisturbed run.

**Cause.** The error is raised inside the iterator, and a generator that has raised cannot go on. The loop ends on purpose, as in 0.2, since it would otherwise take the batches to have run out.

**What was tried first.** No fix was tried. The loop cannot ask an iterator again, so it would have to recover inside the iterator's own call, and hide the error from it.
A function of the index is asked again. A loop can also resume with a new iterator, if [its steps have keys](fit_resumes_and_repeats_a_batchs_change.md).

**Fix.** An iterator's first use of the session is refused, with or without a fault, and the error points to a function of the index. See [a loop replays only its own batches](../fit-owns-its-session.md).

**Test.** `test_an_iterator_may_not_use_the_session_and_a_function_outlives_the_fault`, in `tests/client/test_fit_callbacks.py`.
