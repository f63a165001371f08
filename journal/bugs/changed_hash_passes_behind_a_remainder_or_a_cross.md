# A changed hash passes behind a remainder or a cross

**Still open.** (wrong answer) If a table is looked up by `ids % n` of a `sw.data.hashed` column with more buckets than it has rows, a changed `n`, count or `reserve` gives ids other rows with no error. So does a changed count of a column inside `sw.hash`. Hash each column to its table's rows, and cross `sw.data.key` columns.

**Found** by the second test pass on the clients. `dd8ab6c7` does it too. No fix has been tried yet.

**Cause.** In `_graph/hashed_tables.py`, `_features` leaves out the remainder since the table has a proper hash, and `_fitting` leaves out that hash since its count is over the rows. Nothing is then recorded or compared. Columns inside `sw.hash` are not among the sources of a table's ids.

**Test.** `tests/open_bugs/test_open_hashes_and_warm_starts.py`.
