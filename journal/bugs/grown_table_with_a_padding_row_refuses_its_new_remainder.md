# A grown table with a padding row refuses its new remainder

**Still open.** (other) After `grow(table, 2, reserve=1)`, a table that was looked up by `1 + x % n` refuses the right `1 + x % (2 * n)` with a `GraphError`. Call `session.drop("NAME/hashed")` after the growth.

**Found by** the test pass on the last fixes, at `389a993b`. `dd8ab6c7` runs the program, since it records no bare remainders.

**Cause.** `Hash.is_fixed` in `_graph/hashed_tables.py` takes any bare remainder other than the table's rows for one that stays as it is when they grow. No fix was tried, for lack of time.

**Test.** `tests/open_bugs/test_open_last_fixes.py`.
