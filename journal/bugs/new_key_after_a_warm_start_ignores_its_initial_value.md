# After a warm start, a new key starts from whatever the source had in its free row, and not from `init` or `rest`

**Found** at `dd8ab6c7`, by the independent test pass on arithmetic.

**How it showed.** A new key started from what the source had in its free row.

**Cause.** A row that had never had a key was taken to hold this graph's initial value.

**Fix.** Every row that is taken is reset.

**Test.** `test_a_new_key_starts_from_init_whatever_its_free_row_holds` in `tests/cluster/test_table_upkeep.py`.

**Cost.** New keys get other random values than before, from the same distribution.
