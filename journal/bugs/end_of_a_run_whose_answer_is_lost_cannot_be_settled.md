# The end of a run whose answer is lost cannot be settled

**Found by** the test that takes every call through each fault.

**How it showed.** One broken connection gave `end_run` an `OutcomeUnknown`, and making the call again raised `InvalidRequest`.

**Cause.** The session could not be opened again, since its run had ended.

**Fix.** The log remembers the call. A session that the log knows may come back, and gets that answer. Its other calls are refused as before.

**Test.** `test_when_an_answer_is_lost_with_its_connection` in `tests/cluster/test_every_call.py`.

**Cost.** None.
