# An index that pandas kept as a range is read as nulls

**Still open.** (wrong answer) pandas keeps an evenly spaced index only in a Parquet file's footer, so a column of that name with a default or a `reserve` is read as nulls there. Write with `index=True`, or `reset_index()` first.

**Found by** the independent test pass on clients, at `dd8ab6c7`. No fix has been tried.

**How it showed.** Of two files written by `set_index("item").to_parquet`, the one with the items 5, 6 and 7 gave every row the id 0.

**Cause.** `Catalog::find` in `crates/data` calls the column absent, since nothing reads the footer's `index_columns`.

**Test.** Those marked with this name in `tests/open_bugs/test_clients.py`.
