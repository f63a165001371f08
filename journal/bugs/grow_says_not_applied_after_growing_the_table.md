# `grow` says "not applied" after growing the table

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** `grow` raised `Unavailable` or `LimitExceeded` with the table grown, and a retry by name grew it again.

**Cause.** It passed on the error of its last save.

**Fix.** Any error of that save becomes `OutcomeUnknown`, which says that the table has grown. Only `StepsLost` passes, since it must be acknowledged.

**Cost.** None.

**Test.** In `tests/client/test_interrupted_growth.py`, `test_a_failure_of_the_last_save_does_not_deny_the_growth`.
