# A warm start accepts a column that means something else

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** UUIDs, times and durations changed their type unseen.

**Cause.** Only the differences that an option mends were refused, in case the columns were unrelated.

**Fix.** Any difference from the source's dataset of the same name is refused.

**Test.** `test_no_column_changes_its_meaning_overnight`, in `tests/cluster/test_data_records.py`.

**Cost.** None.
