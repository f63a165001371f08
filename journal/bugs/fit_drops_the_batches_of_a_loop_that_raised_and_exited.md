# Fit drops the batches of a loop that raised and exited

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** `fit` often accepted the loss of the batches of a loop that had raised.

**Cause.** That loop closed its session before the leader had heard of the exception.

**Fix.** It waits up to 2 s for the answer. If that does not come, it counts as killed, and so is passed over only if its run has a name.

**Test.** `tests/client/test_fit_beside_orphans.py`.

**Cost.** An exception leaves `fit` a round trip later, or 2 s with no leader.
