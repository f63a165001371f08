# An upgraded table by key needs the source of its warm start again

**Still open.** (other) If `dd8ab6c7` warm-started a table by key and that checkpoint has gone, the upgraded program cannot compile. Keep the source until it has compiled once.

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it. No fix has been tried.

**Cause.** `NAME/reused` and `STATE/resets` are new in 7e4f9a0c, and follow their table's warm start.

**Test.** The one marked with this name in `tests/open_bugs/test_open_tables.py`.
