# A change in a vector of remainders passes

**Found by** the test pass on the fixes of the clients, as a lead.

**How it showed.** `(ids % [500, 500])[:, 1]` became `(ids % [500, 499])[:, 1]` with no refusal.

**Cause.** A bare remainder was recorded only for a single number, since [most of a vector is other tables'](table_is_held_to_other_tables_remainders.md).

**Fix.** A table is held to the counts of the columns that it takes. A record that is full no longer refuses a count for having moved up into its 16 rows.

**Cost.** A table whose count there equals its rows gains rows only as a hashed one does.

**Test.** `tests/cluster/test_offsets.py`.
