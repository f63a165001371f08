# A table is held to other tables' remainders

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it.

**Cause.** `id_sources` gives every element of a vector of moduli to each table, and 9cf7351b records bare remainders.

**Fix.** Of a vector of sizes, [only the table's own](changed_vector_of_remainders_passes.md) are recorded. A remainder for only some rows is recorded as it is, and does not keep them from growing.

**Test.** In `tests/cluster/test_table_records.py`.
