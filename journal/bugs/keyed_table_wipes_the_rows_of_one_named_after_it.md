# A table by key named "user" wipes trained rows of a second table by key named "user/country

**Found** at `dd8ab6c7`, by the independent test pass on arithmetic.

**How it showed.** Evictions in "user" reset rows of "user/country".

**Cause.** Any variable under the table's name with as many rows was taken for its state.

**Fix.** `tables.parts_of` leaves out other tables by key, for upkeep, growth and resharding. Upkeep also leaves out weights, and tables that other ids look up.

**Test.** `test_a_table_that_is_named_after_another_is_not_its_state` in `tests/cluster/test_table_upkeep.py`.
