# A name in `new` is refused before its variable is declared

**Still open.** (other) A training step is refused if `new` names a variable that the graph gets later. Declare it first.

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it. No fix has been tried.

**Cause.** `WarmStarts.apply` takes the graph for complete at its first training step.

**Test.** The one marked with this name in `tests/open_bugs/test_open_tables.py`.
