# An index that pandas kept as a range is read as nulls

**Found by** the independent test pass on clients, at `dd8ab6c7`.

**How it showed.** Of two files written by `set_index("item").to_parquet`, the one with the items 5, 6 and 7 gave every row the id 0.

**Cause.** `Catalog::find` in `crates/data` calls the column absent, since nothing reads the footer's `index_columns`.

**Fix.** The survey refuses a column that the footer's `pandas` entry has only as a range, and names `index=True`.

**Test.** `test_an_index_of_which_pandas_kept_only_the_range_is_not_read_as_nulls`, in `tests/cluster/test_data_values.py`.
