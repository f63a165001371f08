# A loop whose table gains state on its way cannot be resumed

**Still open.** (other) If a second optimizer for a table by key is first compiled while a loop runs, a rerun of that loop raises `KeyConflict`. Compile both steps before the loop.

**Found by** the test pass on tables, by reading, and since reproduced.

**Cause.** The loop's step is compiled again, so that it resets the new state of the rows that it takes. A rerun skips the batch that made that state, so its step is the earlier one.

**Why it is not accepted.** We weighed leaving the resets out of what a key is bound to. But the rerun really is other work: its graph lacks the second optimizer, so it would give rows to new keys and leave that state as it was. To rebuild the resets from the workspace, a client would need each variable's first value, which no request gives. The refusal is early and loses nothing.

**Test.** `tests/open_bugs/test_open_recompiled_loops.py`.
