# A cancelled key commits when its twin reconnects

**Still open.** (wrong answer) If two sessions of a run wait for the same key and one cancels it, `cancel()` returns True, but the step is still applied if the other's connection breaks just then. Cancel it in every session that has submitted it.

**How it showed.** [The thirteenth check](../promise-check-13.md) found it at `dd8ab6c7`. Two sessions waited for one key behind a long step, and one lost its connection while the other cancelled. The key committed in 3 runs of 3. It did not if the connection broke after the answer.

**Cause.** `cancel_duplicates` and `withdraw`, in the coordinator's `steps/cancel`, leave nothing in the log, and a new connection begins with no withdrawn keys. So the twin's call is admitted when it is sent again.

**A way out, not tried.** Record the cancel for each session that it takes a step from.

**Test.** `tests/open_bugs/test_open_copies_and_resends.py`.
