# A name in `new` is refused before its variable is declared

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it.

**Cause.** `WarmStarts.apply` takes the graph for complete at its first training step.

**Fix.** An unmatched pattern is a warning.

**Test.** In `tests/cluster/test_table_records.py`.
