# `fit` ends if its iterator meets a fault

**How it showed.** Iterators ran steps as they made their batches, while shards, the log or all nodes were lost. Thirteen of 140 loops of all kinds ended with `RuntimeError`, though `fit` promises to handle such faults. The others equalled an undisturbed run.

**Cause.** The error is raised inside the iterator, and a generator that has raised cannot go on. The loop ends on purpose, as in 0.2, since it would otherwise take the batches to have run out.

**Still open.** No fix was tried. The loop cannot ask an iterator again, so it would have to recover inside the iterator's own call, and hide the error from it.
A function of the index is asked again. A loop can also resume with a new iterator, if [its steps have keys](fit_resumes_and_repeats_a_batchs_change.md).

**Test.** `test_a_loop_outlives_a_fault_that_its_iterators_step_meets`, in `tests/client/test_fit_callbacks.py`, is expected to fail.
