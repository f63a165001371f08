# A normalized plain table starts from one by key

**Still open.** (wrong answer) A plain table that is scaled or normalized before its lookup can start from a table by key, and ids then get others' rows. Declare it by key.

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` has it too. No fix has been tried.

**Cause.** `kinds.refuse_other_kinds` knows a table only by an operation "gather from 'NAME'", and not by `row_ids`.

**Test.** The one marked with this name in `tests/open_bugs/test_open_tables.py`.
