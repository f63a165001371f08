# A loss broadcasts a varying length of 1

**Found by** the test pass on the fixes of memory, stores and calls, as a lead.

**How it showed.** `squared_error`, `huber` and `softmax_cross_entropy` took one target for a whole batch, or one column for all, if that length was declared as None. Fixed lengths were refused.

**Cause.** Only the declared shapes were compared.

**Fix.** The step compares each length that varies, as `sigmoid_cross_entropy` always did.

**Cost.** A check for each such axis. The step is other work than in `dd8ab6c7`, so its loops must end before their program is upgraded.

**Test.** `tests/graph/test_nothing_lost_in_silence.py`.
