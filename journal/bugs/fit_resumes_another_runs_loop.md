# `fit` resumes another run's loop if their names join to the same text

**How it showed.** In [the fourth check](../promise-check-4.md), the run `ranker/monday` ran a loop named `train`. In the same workspace the run `ranker` then ran other work, in a loop named `monday/train`.
That reported five steps, but ran only the last of its five batches, with no error and no warning. Steps that another run commits under keys of that form do the same.

**Cause.** A loop finds where it stands in `history()`, which does not say which run a key belongs to. Both loops' keys are `ranker/monday/train/INDEX`. The loop does submit the last batch again, to see that
it is the same work. But keys belong to runs, so that key is free in this one, and the batch commits as a new step.

**Fix.** Before a loop goes by batches in the history, it asks whether their keys are its run's. It submits a step that cannot commit under the key of the batch that it would resume after, and under that of the highest.
`KeyConflict` means that the run has the key. If the step runs, and so fails, the key is another run's, and `fit` raises `KeyConflict` with nothing changed. It asks again after a loss that is not exact,
since it then goes by the history once more. No key has changed, so unfinished loops resume as before.

**Test.** `test_it_does_not_resume_another_runs_loop` and the two after it, in `tests/client/test_fit_names.py`.

**Cost.** A loop that resumes compiles one more small step, and makes one or two more calls. The later of two such loops needs another name.
