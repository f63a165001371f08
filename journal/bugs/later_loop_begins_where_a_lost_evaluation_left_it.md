# A later loop began where a lost evaluation had left its dataset

**How it showed.** A program evaluated on a dataset and restarted it, and a rollback undid both. The next program's first loop, on other files, warned and went on. Its second trained on that dataset
from the saved position, and so left rows out. As the first loop it would have raised.

**Cause.** A loop [accepts the loss of evaluations](fit_raises_after_a_stop_that_lost_only_an_evaluation.md) that change none of its own variables, and acknowledges it for the whole run.

**Fix.** The session remembers whose evaluations only a loop has given up. A new loop that uses such a dataset or metric raises `StepsLost`, until the program acknowledges the loss itself, or
restarts, resets or sets it again. To evaluate on from where the loss left it is not enough. For a metric, only `session.write`, a drop or a `reset()` that has no condition counts, be it listed or brought in by `g.after`, and only if the step does not then change the counts by hand, which could put the old ones back. The reset is known by its key, so its answer need not have come. A dataset with new files begins afresh anyway. A still later program is not told again, as after any acknowledgement.

**Test.** `test_a_later_loop_does_not_begin_where_a_lost_evaluation_left_its_dataset` and the two after it, in `tests/client/test_fit_after_evaluations.py`.

**Cost.** Such a loop raises, though the position may have come back to the same place, or the program may have assigned to the counts by hand.
