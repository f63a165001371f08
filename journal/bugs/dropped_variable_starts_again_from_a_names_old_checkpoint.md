# A dropped variable starts again from a name's old checkpoint

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it.

**Cause.** `sources.pinned` takes the student's checkpoint without a word if it is in `Notes.meanings`, which outlives graphs and drops.

**Fix.** The graph remembers what a name stood for, and not for a variable that was dropped.

**Test.** In `tests/cluster/test_table_records.py`.
