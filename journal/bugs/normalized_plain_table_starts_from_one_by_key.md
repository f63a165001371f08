# A normalized plain table starts from one by key

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` has it too.

**Cause.** `kinds.refuse_other_kinds` knows a table only by an operation "gather from 'NAME'", and not by `row_ids`.

**Fix.** Lookups of what is computed from a table count too.

**Test.** In `tests/cluster/test_table_records.py`.
