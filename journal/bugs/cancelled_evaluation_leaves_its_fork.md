# A cancelled evaluation leaves its fork

**Found by** the test pass on fixes. It came of [an earlier fix](ctrl_c_in_an_evaluation_waits_for_a_silent_leader.md), so `dd8ab6c7` does not have it.

**How it showed.** An `asyncio.CancelledError` in `sw.evaluate` left the fork's workspace on a healthy cluster. So did Ctrl-C and an exit, in one try of five, on a store that took 0.6 s a request.

**Cause.** The fork was dropped after an `Exception`, Ctrl-C or `SystemExit`, and after nothing else. The wait for the drop was only 2 s.

**Fix.** Whatever is no `Exception` counts as an interrupt, and the wait is 6 s.

**Test.** `test_whatever_ends_an_evaluation_leaves_no_fork` in `tests/client/test_evaluate_interrupted.py`.

**Cost.** With a silent leader, Ctrl-C in a fork takes up to 8 s.
