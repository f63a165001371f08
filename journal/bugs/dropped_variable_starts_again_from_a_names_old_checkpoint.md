# A dropped variable starts again from a name's old checkpoint

**Still open.** (wrong answer) If two variables began from a checkpoint's name, which then moves, one that the same session drops and declares again gets the old values. Drop both.

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it. No fix has been tried.

**Cause.** `sources.pinned` takes the student's checkpoint without a word if it is in `Notes.meanings`, which outlives graphs and drops.

**Test.** The one marked with this name in `tests/open_bugs/test_open_tables.py`.
