# A fork fails after 50 seconds, and says that nothing changed

**Still open.** (other) If the masters go silent during `sw.connect(..., fork=...)`, it can take 50 s to fail, and raise `Unavailable` though the fork was made. Call it again, or drop that workspace.

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** The only master froze just after the fork's variables had been made. The call raised `Unavailable` 50 s later, and the workspace was the fork.

**Likely cause.** `connect` and `forks.make`, in `python/stepwise/_session/remote.py` and `forks.py`, run under no `session._budget()`, so each of their requests has a patience of its own. `_await_loads` waits 25 s for a status and hides the error. `_check_is_fork` then waits 25 s more, and is not inside `following_up`.

**Test.** `test_a_fork_that_loses_its_leader_ends_in_time_and_does_not_deny_its_work` in `tests/open_bugs/test_open_late_forks.py`.
