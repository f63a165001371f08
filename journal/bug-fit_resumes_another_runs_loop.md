# `fit` resumes another run's loop if their names join to the same text

**How it showed.** In [the fourth check](promise-check-4.md), the run `ranker/monday` ran a loop named `train`. In the same workspace the run `ranker` then ran other work, in a loop named `monday/train`.
That reported five steps, but ran only the last of its five batches, with no error and no warning. Steps that another run commits under keys of that form do the same.

**Cause.** A loop finds where it stands in `history()`, which does not say which run a key belongs to. Both loops' keys are `ranker/monday/train/INDEX`. The loop does submit the last batch again, to see that
it is the same work. But keys belong to runs, so that key is free in this one, and the batch commits as a new step.

**Still open.** No fix has been tried. `_check_is_same_work` could look at the step number that comes back, but by then the batch has been applied. Refusing a `/` in a loop's name would stop two loops from meeting so.

**Test.** `test_it_does_not_resume_another_runs_loop`, in `tests/client/test_fit_names.py`, is expected to fail.
