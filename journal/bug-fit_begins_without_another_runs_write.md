# `fit` begins without another run's write that was lost just before it

**How it showed.** In [the fourth check](promise-check-4.md), one run wrote a variable and did not save. Another had opened a session, and the write was lost before that one called `fit`. The loop acknowledged
the loss and trained without the write. Had the loss come a moment later, it would have raised. It warned, except in an unnamed run after a lost log.

**Cause.** A loop needs the last step that it finds in the history, whoever ran it. Of steps that were gone before it looked, it minded only those of its own run.

**Fix.** A new loop that hears of a loss before its first result raises `StepsLost` if that undid any run's earlier step, other than an evaluation, which has not committed again.
If the loss is not exact and the session has committed no step, an unnamed run now raises as a named one does.

**Still open.** If the masters' log is lost, nothing lists the write. A session whose own steps all stand then goes on, with a warning. It cannot tell this from a log that was lost between two of its loops
with nothing undone, and to raise would end every such job.

**Test.** `tests/client/test_fit_after_other_runs.py`. Its last test is expected to fail.

**Cost.** A new loop raises if the session has yet to hear of a loss of another run's steps, even if it does not depend on them.
