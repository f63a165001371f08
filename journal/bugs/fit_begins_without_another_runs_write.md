# `fit` begins without another run's write that was lost just before it

**How it showed.** In [the fourth check](../promise-check-4.md), one run wrote a variable and did not save. Another had opened a session, and the write was lost before that one called `fit`. The loop acknowledged
the loss and trained without the write. Had the loss come a moment later, it would have raised. It warned, except in an unnamed run after a lost log.

**Cause.** A loop needs the last step that it finds in the history, whoever ran it. Of steps that were gone before it looked, it minded only those of its own run.

**Fix.** A new loop that hears of a loss before its first result raises `StepsLost` if that undid any run's earlier step, other than an evaluation, which has not committed again.
If the masters' log is lost, nothing lists the write: the loss is the same, field for field, with the write and without it. So a loop notes which losses the workspace had when it first read the history.
If one of those is not exact, and the session has yet to acknowledge it, the loop raises, though the session's own steps all stand. A loop that resumes after an error or a crash goes on as before.
So does one that had read the history before the loss, since it knows which steps it needs.

**Test.** `tests/client/test_fit_after_other_runs.py`.

**Cost.** A new loop raises if the session has yet to hear of a loss of another run's steps, even if it does not depend on them. It also raises if the log was lost between two loops with nothing undone,
as it already did between two programs, and as `docs/promises.md` says. Each call of `fit` makes one more request.
