# `placement` is refused after a broken connection

**Found by** the test that takes every call through each fault.

**How it showed.** `step.placement()` raised `InvalidRequest` until the step had run again.

**Cause.** A leader knows a compiled step only on its connection, and only a submitted step was compiled again.

**Fix.** The call compiles the step again, unless one of its variables has been dropped.

**Test.** `test_when_an_answer_is_lost_with_its_connection` in `tests/cluster/test_every_call.py`.

**Cost.** None.
