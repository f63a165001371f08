# An export of `variables=["*.weight", "*.bias"]` lacks a table's keys, so the server takes keys for rows

**Found** at `dd8ab6c7`, by the independent test pass on leads.

**How it showed.** The server took keys for rows.

**Cause.** A pattern chose the table without its index.

**Fix.** `Selection` and `session.export` take the index with the table.

**Test.** `test_an_export_by_pattern_has_a_tables_keys` in `tests/cluster/test_table_kinds.py`.

**Cost.** Such an export from before must be made again, since deltas now have the index.
