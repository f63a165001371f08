# A warm table by key is called stale if it is evaluated first

**Found by** the last test pass on the clients, at `4fbad071`. `dd8ab6c7` runs the program.

**How it showed.** If a scoring step was compiled before the training step, a warm table that had ever evicted a key failed every training step, which blamed its optimizer's state.

**Cause.** `NAME/taken` began afresh if its table existed without it, which was meant for tables that an older release had trained. The state's count came from the source.

**Fix.** It begins afresh only if `NAME/step` exists without it. Only training makes that.

**Test.** `test_a_warm_table_by_key_may_be_looked_up_before_it_is_trained`, in `tests/cluster/test_table_kinds.py`.
