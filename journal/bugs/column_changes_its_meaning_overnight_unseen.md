# A column changes its meaning overnight unseen

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** A timestamp that was read twice went from milliseconds to microseconds, and an id with `ids="text"` from text to Parquet's UUID type.

**Cause.** Only a column's first reading was recorded, and `ids` excused any kind.

**Fix.** A meaning that the files decide is recorded before a stated one, and `ids` excuses only the kinds that it unifies.

**Test.** `test_no_column_changes_its_meaning_overnight`, in `tests/cluster/test_data_records.py`.

**Cost.** None.
