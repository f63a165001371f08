# A killed launcher leaves its cluster if it has forked

**How it showed.** Found by the independent test pass on operating. A process pool's workers kept every node running, and the folder locked.

**Cause.** They inherited the keepers' pipes and the lock.

**Fix.** Forked children close both.

**Test.** `test_a_forked_child_does_not_keep_a_killed_launchers_cluster` in `tests/launch/test_signals.py`.
