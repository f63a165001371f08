# A fork fails after 50 seconds, and says that nothing changed

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** The only master froze just after the fork's variables had been made. The call raised `Unavailable` 50 s later, and the workspace was the fork.

**Cause.** `connect` and `forks.make`, in `python/stepwise/_session/remote.py` and `forks.py`, run under no `session._budget()`, so each of their requests has a patience of its own. `_await_loads` waits 25 s for a status and hides the error. `_check_is_fork` then waits 25 s more, and is not inside `following_up`.

A budget would not have been enough. The client charged it only with the stalls of stages that a leader answered, and not of one that it gave up itself.

**Fix.** `connect` is one call with one budget, to which a stage that fails is charged too. `_session/budgets.py` is now the one place that turns an error into `OutcomeUnknown` after a change.
Any step that commits within a call counts as one. That also mends `apply_pending`, and a dataset's `restart` and `resume`, which could raise `Unavailable` after their first step.

**Test.** `tests/cluster/test_late_stages.py`, and the client's `a_stage_that_has_failed_leaves_the_next_no_patience`.

**Cost.** None.
