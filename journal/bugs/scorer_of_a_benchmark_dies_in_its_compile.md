# A scorer of `bench online` dies in its compile

**Found by** `tests/bench/test_online.py` with faults, on an overloaded host. It ran into the limit of 600 s.

**Cause.** A scorer retried its scores, but not its compile or its first step. It started so late that the compile met the destroyed parameter machine, and raised `OutcomeUnknown`.
The benchmark raised that error from `on_result`, where `sw.fit` rightly retries that kind for its `patience` of 600 s.

**Fix.** The compile and every step go through one retry, which raises at its deadline. A failure of the server, the writer or a scorer reaches the loop as a `RuntimeError`.
