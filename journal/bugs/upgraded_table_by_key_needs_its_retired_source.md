# An upgraded table by key needs the source of its warm start again

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it.

**Cause.** `NAME/reused` and `STATE/resets` are new in 7e4f9a0c, and follow their table's warm start.

**Fix.** A count of resets begins afresh if its variable exists already.

**Test.** In `tests/cluster/test_table_records.py`.
